//! What an admin sets of sign-in: the provider, and what each group may do.

use super::App;
use super::admin::Rights;
use super::body::Upload;
use super::change::Change;
use super::error::{ApiError, Result};
use super::request::{Admin, NoParams, Params};
use crate::node::Node;
use crate::sign_in::{OWN_PARAMETERS, check_issuer, clock};
use axum::{Json, extract::State, http::StatusCode};
use futures::future::OptionFuture;
use ledger::{Command, Role, Sealed, SessionChange, SignIn, Subject};
use serde::{Deserialize, Serialize};
use serde_json::Value;
use setup::wrapping::WrappingKey;
use std::{collections::BTreeMap, sync::Arc};
use utoipa::ToSchema;
use utoipa_axum::{router::OpenApiRouter, routes};

const GOOGLE: &str = "https://accounts.google.com";
const ENTRA_ID: [&str; 2] = ["https://login.microsoftonline.com/", "https://sts.windows.net/"];

pub fn routes() -> OpenApiRouter<Arc<Node>> {
    OpenApiRouter::new().routes(routes!(get_sign_in, put_sign_in, remove_sign_in))
}

#[derive(Clone, Serialize, Deserialize, ToSchema)]
#[serde(default, deny_unknown_fields)]
struct SignInSettings {
    issuer: String,
    client_id: String,
    /// It is never shown. If it is left out, the same issuer and client keep theirs. Null or empty means none.
    #[serde(skip_serializing_if = "Option::is_none")]
    client_secret: Option<String>,
    scopes: Vec<String>,
    /// Further parameters of the authorization request.
    parameters: BTreeMap<String, String>,
    /// The provider's access tokens for this audience are accepted as bearer tokens.
    audience: Option<String>,
    name_claim: String,
    groups_claim: String,
    /// A person who is disabled at the provider loses access within this time.
    revocation_seconds: u32,
    session_hours: u16,
    /// An analysts' group must have `funds`. Null means all.
    groups: BTreeMap<String, Rights>,
}

impl Default for SignInSettings {
    fn default() -> Self {
        Self::of(&SignIn {
            scopes: ["openid", "email", "profile", "offline_access"].map(Into::into).into(),
            // Without it, the standard has a provider ignore `offline_access`.
            parameters: [("prompt".into(), "consent".into())].into(),
            name_claim: "email".into(),
            groups_claim: "groups".into(),
            revocation_seconds: 300,
            session_hours: 12,
            ..SignIn::default()
        })
    }
}

impl SignInSettings {
    fn of(stored: &SignIn) -> Self {
        let stored = stored.clone();
        let groups = stored.groups.into_iter().map(|(name, it)| (name, Rights { role: it.role, funds: it.funds }));
        Self {
            issuer: stored.issuer,
            client_id: stored.client_id,
            client_secret: None,
            scopes: stored.scopes,
            parameters: stored.parameters,
            audience: stored.audience,
            name_claim: stored.name_claim,
            groups_claim: stored.groups_claim,
            revocation_seconds: stored.revocation_seconds,
            session_hours: stored.session_hours,
            groups: groups.collect(),
        }
    }

    /// Two providers depart from the standard. `written` is the request, whose own values stay.
    fn fit_defaults(&mut self, written: &Value) {
        let [has_scopes, has_parameters] = ["scopes", "parameters"].map(|name| written.get(name).is_some());
        let is_google = self.issuer == GOOGLE;
        // Google refuses the scope, and gives a refresh token for a parameter instead.
        self.scopes.retain(|scope| has_scopes || !is_google || scope != "offline_access");
        if is_google && !has_parameters {
            self.parameters.insert("access_type".into(), "offline".into());
        }
        // Entra ID needs no prompt, and at one it stops everyone whom their firm does not let consent.
        if ENTRA_ID.iter().any(|start| self.issuer.starts_with(start)) && !has_parameters {
            self.parameters.clear();
        }
    }

    /// Why they cannot be used. `written` is the request, which tells what was left out.
    fn fault(&self, written: &Value) -> Option<String> {
        let of_group = |(name, rights): (&String, &Rights)| match rights.role {
            Role::Admin if rights.funds.is_some() => Some(format!("the admins' group {name:?} cannot have funds")),
            Role::Analyst if written["groups"][name].get("funds").is_none() => {
                Some(format!("the group {name:?} needs `funds`: a list, or \"all\" (null in JSON)"))
            }
            _ => None,
        };
        let faults = [
            (self.issuer.is_empty() || self.client_id.is_empty(), "`issuer` and `client_id` are needed"),
            (!self.scopes.iter().any(|scope| scope == "openid"), "`scopes` must have openid"),
            (
                OWN_PARAMETERS.iter().any(|name| self.parameters.contains_key(*name)),
                "`parameters` has one that the cluster sets itself",
            ),
            (
                self.audience.as_ref() == Some(&self.client_id),
                "`audience` must differ from `client_id`, or an ID token would pass for an access token",
            ),
            (
                !(5..=SignIn::MOST_REVOCATION_SECONDS).contains(&self.revocation_seconds),
                "`revocation_seconds` is from 5 to 86400",
            ),
            (!(1..=720).contains(&self.session_hours), "`session_hours` is from 1 to 720"),
        ];
        let general = faults.into_iter().find_map(|(is_so, fault)| is_so.then(|| fault.into()));
        general.or_else(|| self.groups.iter().find_map(of_group))
    }
}

/// The settings of sign-in, without the client's secret.
#[utoipa::path(get, path = "/v1/sign-in", responses((status = OK, body = SignInSettings), ApiError))]
async fn get_sign_in(Admin(caller): Admin, _: Params<NoParams>) -> Result<Json<SignInSettings>> {
    let stored = caller.view.access.sign_in.as_ref().ok_or_else(|| ApiError::not_found("sign-in is off"))?;
    Ok(Json(SignInSettings::of(stored)))
}

/// Replaces the settings of sign-in. The groups' new rights apply at once to those who are signed in.
#[utoipa::path(put, path = "/v1/sign-in", request_body = SignInSettings,
    responses((status = OK, body = SignInSettings), ApiError),
)]
async fn put_sign_in(
    State(node): App,
    _: Params<NoParams>,
    Upload(change, body): Upload<Change>,
) -> Result<Json<SignInSettings>> {
    let (mut settings, written): (SignInSettings, Value) = (body.json().await?, body.json().await?);
    settings.fit_defaults(&written);
    settings.fault(&written).map_or(Ok(()), |fault| Err(ApiError::invalid(fault)))?;
    let coming = change.view.coming_access();
    let earlier = coming.sign_in.clone().filter(|earlier| earlier.issuer == settings.issuer);
    let is_listed = |name: &String| earlier.as_ref().is_some_and(|earlier| earlier.groups.contains_key(name));
    if let Some(name) =
        settings.groups.keys().find(|name| (name.is_empty() || name.trim() != *name) && !is_listed(name))
    {
        return Err(ApiError::invalid(format!("the name of the group {name:?} is empty, or has a space at one end")));
    }
    // A group's rights can be taken away while the provider is down.
    if earlier.is_none() {
        check_issuer(&settings.issuer).await.map_err(ApiError::invalid)?;
    }
    let kept = earlier.filter(|it| it.client_id == settings.client_id).and_then(|it| it.client_secret.clone());
    let key = WrappingKey::load(&node.keys).map_err(ApiError::needs_operator)?;
    let client_secret = match settings.client_secret.take().filter(|secret| !secret.is_empty()) {
        None => kept.filter(|_| written.get("client_secret").is_none()),
        // A repeat of this request must be the same change.
        Some(secret) => {
            let is_same = |kept: &Sealed| key.unseal(kept).as_ref() == Some(&secret);
            Some(kept.filter(is_same).unwrap_or_else(|| key.seal(&secret)))
        }
    };
    let shown = serde_json::json!(settings);
    let mut stored = SignIn { client_secret, ..SignIn::deserialize(&shown).expect("it has the same fields") };
    let is_back = stored.audience_id().is_some_and(|it| coming.sessions.former_audiences.contains(&it));
    let same = coming.sign_in.filter(|it| it.audience_id() == stored.audience_id());
    let back_at = if is_back && same.is_none() { Some(clock::median(&node).await) } else { None };
    stored.tokens_since = same.map_or(back_at, |same| same.tokens_since);
    let next_second = back_at.map(clock::second_after);
    configure(&node, change, format!("set sign-in: {shown}"), Some(stored.into())).await?;
    OptionFuture::from(next_second).await;
    Ok(Json(settings))
}

/// Turns sign-in off, and ends every session. Users with tokens stay.
#[utoipa::path(delete, path = "/v1/sign-in", responses((status = NO_CONTENT), ApiError))]
async fn remove_sign_in(State(node): App, change: Change, _: Params<NoParams>) -> Result<StatusCode> {
    configure(&node, change, "turn sign-in off".into(), None).await.map(|()| StatusCode::NO_CONTENT)
}

async fn configure(node: &Node, change: Change, request: String, settings: Option<Arc<SignIn>>) -> Result<()> {
    let command = Command::Sessions(SessionChange::Configure(settings));
    change.make(node, request, vec![Subject::SignIn], command).await.map(drop)
}

#[cfg(test)]
mod tests {
    use super::*;
    use serde_json::json;

    #[test]
    fn google_and_entra_id_are_asked_for_a_refresh_token_in_their_own_ways() {
        let consent = json!({"prompt": "consent"});
        let entra = "https://login.microsoftonline.com/tenant/v2.0";
        for (written, has_scope, parameters) in [
            (json!({"issuer": "https://login.firm.example"}), true, &consent),
            (json!({"issuer": GOOGLE}), false, &json!({"prompt": "consent", "access_type": "offline"})),
            (json!({"issuer": entra}), true, &json!({})),
            (json!({"issuer": entra, "parameters": consent}), true, &consent),
        ] {
            let mut settings = SignInSettings::deserialize(&written).unwrap();
            settings.fit_defaults(&written);
            let found = (settings.scopes.contains(&"offline_access".into()), &json!(settings.parameters));
            assert_eq!(found, (has_scope, parameters), "{written}");
        }
    }
}
