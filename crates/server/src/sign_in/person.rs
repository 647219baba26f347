//! Who a provider's claims say that someone is.

use super::provider::Claims;
use super::{Failure, Result};
use jiff::Timestamp;
use ledger::{RefreshToken, Sealed, Session, SignIn, User};
use serde_json::Value;
use std::collections::BTreeSet;

/// That of an e-mail address.
const MAX_NAME_BYTES: usize = 254;

/// The claims that say whether `email` is verified: the standard's, and Entra ID's.
const VERIFIED: [&str; 2] = ["email_verified", "xms_edov"];

#[derive(Debug)]
pub struct Person {
    pub name: String,
    pub subject: String,
    /// Only those that have rights. There is at least one.
    pub groups: BTreeSet<String>,
}

/// The claim with this name, or else at this path with dots, as in `realm_access.roles`.
pub fn claim<'a>(claims: &'a Claims, name: &str) -> Option<&'a Value> {
    let mut path = name.split('.');
    claims.get(name).or_else(|| {
        let outermost = claims.get(path.next()?)?;
        path.try_fold(outermost, |value, step| value.get(step))
    })
}

/// Whether the provider has verified the address, if it says.
fn is_verified(claims: &Claims) -> Option<bool> {
    VERIFIED.iter().filter_map(|name| claims.get(*name)).map(|it| it == true || it == "true").min()
}

/// Whether a person's name or rights come from their address.
fn rests_on_address(settings: &SignIn) -> bool {
    settings.name_claim == "email" || settings.groups_claim == "email"
}

/// Whether the claims say all that [`Person::of`] looks for.
pub fn are_complete(claims: &Claims, settings: &SignIn) -> bool {
    [&settings.name_claim, &settings.groups_claim].iter().all(|name| claim(claims, name).is_some())
        && (!rests_on_address(settings) || is_verified(claims).is_some())
}

/// The claims of an ID token, and those of UserInfo that it lacks. Each vouches only for the address that it gives.
pub fn merge(mut id_token: Claims, mut user_info: Claims) -> Claims {
    let [own, other] = [&id_token, &user_info].map(|claims| claims.get("email").and_then(Value::as_str));
    let beside_the_point = match (own, other) {
        (Some(own), Some(other)) if !User::is_one_name(own, other) => Some(&mut user_info),
        (None, _) => Some(&mut id_token),
        _ => (is_verified(&user_info) == Some(false)).then_some(&mut id_token),
    };
    beside_the_point.into_iter().for_each(|claims| claims.retain(|name, _| !VERIFIED.contains(&name.as_str())));
    user_info.into_iter().chain(id_token).collect()
}

/// A refresh need bring no ID token. If only that would have had the groups, nothing was learnt of the person.
pub fn check_user_info_suffices(user_info: &Claims, SignIn { groups_claim, .. }: &SignIn) -> Result<()> {
    claim(user_info, groups_claim).map(drop).ok_or_else(|| {
        Failure::Unavailable(format!(
            "the identity provider's refresh brings no ID token, and its UserInfo has no claim {groups_claim}"
        ))
    })
}

/// Some providers let a person type any address.
fn check_address(claims: &Claims, address: &str) -> Result<()> {
    match is_verified(claims) {
        Some(true) => Ok(()),
        Some(false) => Err(Failure::Refused(format!("the identity provider has not verified the address {address}"))),
        None => Err(Failure::Refused(format!(
            "the identity provider does not say that it has verified the address {address}: it must send the claim \
             email_verified, or an admin must set name_claim and groups_claim to claims that people cannot change"
        ))),
    }
}

impl Person {
    pub fn of(claims: &Claims, settings: &SignIn) -> Result<Self> {
        let text = |name: &str| claim(claims, name)?.as_str();
        let subject = text("sub").unwrap_or_default();
        // A program's token has no address.
        let name = text(&settings.name_claim).unwrap_or(subject);
        if subject.is_empty() || name.is_empty() || name.len() > MAX_NAME_BYTES || name.contains(char::is_control) {
            return Err(Failure::Refused(format!("the claim {} is no usable name", settings.name_claim)));
        }
        if let Some(address) = claims.get("email").filter(|it| rests_on_address(settings) && !it.is_null()) {
            check_address(claims, address.as_str().unwrap_or(name))?;
        }
        let listed = claim(claims, &settings.groups_claim);
        let all = listed.map_or(&[][..], |value| value.as_array().map_or(std::slice::from_ref(value), Vec::as_slice));
        let groups = all.iter().filter_map(Value::as_str).filter(|group| settings.groups.contains_key(*group));
        let groups = BTreeSet::from_iter(groups.map(str::to_owned));
        if groups.is_empty() {
            let cause = match listed {
                Some(_) => "is in no group that has access".into(),
                None if claims.get("_claim_names").is_some_and(|names| names.get(&settings.groups_claim).is_some()) => {
                    "is in too many groups for the identity provider to list in a token: its admin must have it send \
                     only the groups that are assigned to this application"
                        .into()
                }
                None => format!("has no claim {} from the identity provider", settings.groups_claim),
            };
            return Err(Failure::Refused(format!("{name} {cause}")));
        }
        Ok(Self { name: name.into(), subject: subject.into(), groups })
    }

    pub fn session(self, confirmed: Timestamp, expires: Timestamp, refresh_token: Option<Sealed>) -> Session {
        Session {
            name: self.name,
            subject: self.subject,
            groups: self.groups,
            confirmed,
            expires,
            refresh_token: refresh_token.map(RefreshToken::Here),
            claimed: None,
            opened: Some(confirmed),
            has_lapsed: false,
            access_token: None,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use serde_json::json;

    #[test]
    fn groups_are_found_wherever_a_provider_puts_them() {
        for (groups_claim, mut claims) in [
            ("groups", json!({"groups": ["other", 7, "audit"]})),
            ("role", json!({"role": "audit"})),
            ("realm_access.roles", json!({"realm_access": {"roles": ["audit"]}})),
            ("https://firm.example/groups", json!({"https://firm.example/groups": ["audit"]})),
        ] {
            let groups = [("audit".into(), ledger::Rights { role: ledger::Role::Analyst, funds: None })].into();
            let settings = SignIn { groups_claim: groups_claim.into(), groups, ..SignIn::default() };
            claims["sub"] = "7".into();
            assert_eq!(Person::of(claims.as_object().unwrap(), &settings).unwrap().groups, ["audit".into()].into());
        }
    }

    /// Why someone is refused whose ID token and UserInfo have these claims, beside `sub`.
    fn refusal(id_token: &Value, user_info: &Value) -> Option<String> {
        let groups = [("audit".into(), ledger::Rights { role: ledger::Role::Admin, funds: None })].into();
        let settings =
            SignIn { name_claim: "email".into(), groups_claim: "groups".into(), groups, ..SignIn::default() };
        let [mut claims, more] = [id_token, user_info].map(|it| it.as_object().unwrap().clone());
        claims.insert("sub".into(), "7".into());
        let claims = if are_complete(&claims, &settings) { claims } else { merge(claims, more) };
        Person::of(&claims, &settings).err().map(|failure| failure.to_string())
    }

    #[test]
    fn an_address_is_a_name_only_if_the_provider_says_that_it_has_verified_that_address() {
        let of = |email: &str, verified: bool| json!({"email": email, "email_verified": verified});
        for (mut id_token, user_info, is_taken) in [
            (of("ann@a", true), json!({}), true),
            (json!({"email": "ann@a"}), of("Ann@a", true), true),
            (json!({"email": "ann@a", "xms_edov": true}), json!({}), true),
            (json!({}), of("ann@a", true), true),
            (json!({}), json!({}), true),
            (json!({"email": "ann@a"}), of("ann@a", false), false),
            (json!({"email": "ann@a"}), json!({"email": "ann@a"}), false),
            (json!({"email": "ann@a"}), of("mal@a", true), false),
            (json!({"email_verified": true}), json!({"email": "ann@a"}), false),
            (of("ann@a", false), of("ann@a", true), false),
        ] {
            id_token["groups"] = "audit".into();
            let refusal = refusal(&id_token, &user_info);
            assert_eq!(refusal.is_none(), is_taken, "{id_token} {user_info}");
            assert!(refusal.is_none_or(|why| why.contains("verified the address")));
        }
    }

    #[test]
    fn an_address_is_a_group_only_if_it_is_verified() {
        let groups = [("ann@a".into(), ledger::Rights { role: ledger::Role::Admin, funds: None })].into();
        let settings = SignIn { name_claim: "sub".into(), groups_claim: "email".into(), groups, ..SignIn::default() };
        for verified in [Some(true), Some(false), None] {
            let mut claims = Claims::from_iter([("sub".into(), "7".into()), ("email".into(), "ann@a".into())]);
            claims.extend(verified.map(|it| ("email_verified".into(), it.into())));
            assert_eq!(Person::of(&claims, &settings).is_ok(), verified == Some(true));
            assert_eq!(are_complete(&claims, &settings), verified.is_some());
        }
    }

    #[test]
    fn a_refresh_that_says_nothing_of_the_groups_is_no_verdict() {
        let settings = SignIn { groups_claim: "groups".into(), ..SignIn::default() };
        let check = |user_info: Value| check_user_info_suffices(user_info.as_object().unwrap(), &settings);
        assert!(matches!(check(json!({"sub": "7"})), Err(Failure::Unavailable(why)) if why.contains("no ID token")));
        assert!(check(json!({"sub": "7", "groups": []})).is_ok());
    }

    #[test]
    fn someone_whose_groups_do_not_fit_in_a_token_is_told_so() {
        let why = refusal(&json!({"_claim_names": {"groups": "src1"}}), &json!({})).unwrap();
        assert!(why.contains("too many groups"), "{why}");
    }
}
