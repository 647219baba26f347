//! Who a provider's claims say that someone is.

use super::provider::Claims;
use super::{Failure, Result};
use jiff::Timestamp;
use ledger::{RefreshToken, Sealed, Session, SignIn};
use serde_json::Value;
use std::collections::BTreeSet;

/// That of an e-mail address.
const MAX_NAME_BYTES: usize = 254;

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

impl Person {
    pub fn of(claims: &Claims, settings: &SignIn) -> Result<Self> {
        let text = |name: &str| claim(claims, name)?.as_str();
        let subject = text("sub").unwrap_or_default();
        // A program's token has no address.
        let name = text(&settings.name_claim).unwrap_or(subject);
        if subject.is_empty() || name.is_empty() || name.len() > MAX_NAME_BYTES || name.contains(char::is_control) {
            return Err(Failure::Refused(format!("the claim {} is no usable name", settings.name_claim)));
        }
        // Some providers let a person type any address.
        if settings.name_claim == "email" && claims.get("email_verified").is_some_and(|it| it != true && it != "true") {
            return Err(Failure::Refused(format!("the identity provider has not verified the address {name}")));
        }
        let listed = claim(claims, &settings.groups_claim);
        let all = listed.map_or(&[][..], |value| value.as_array().map_or(std::slice::from_ref(value), Vec::as_slice));
        let groups = all.iter().filter_map(Value::as_str).filter(|group| settings.groups.contains_key(*group));
        let groups = BTreeSet::from_iter(groups.map(str::to_owned));
        if groups.is_empty() {
            let cause = match listed {
                Some(_) => "is in no group that has access".into(),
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
}
