//! The calls to an OpenID Connect provider, and the checks of the tokens that it signs.

use super::{Failure, Result};
use jsonwebtoken::{AlgorithmFamily, DecodingKey, Validation, errors::ErrorKind, jwk::Jwk};
use reqwest::{RequestBuilder, StatusCode, Url};
use serde::{Deserialize, de::DeserializeOwned};
use serde_json::Value;
use std::sync::Arc;
use std::time::{Duration, Instant};

const TIMEOUT: Duration = Duration::from_secs(20);
const MAX_REPLY_BYTES: usize = 1 << 20;

/// A key that the provider has withdrawn is trusted for so long.
const KEYS_LAST: Duration = Duration::from_secs(300);
/// Anyone can send a token that names an unknown key, so the keys are fetched no more often than this.
const FETCH_PAUSE: Duration = Duration::from_secs(1);

pub type Claims = serde_json::Map<String, Value>;

/// When a token must be valid.
#[derive(Clone, Copy, PartialEq)]
pub enum Valid {
    Now,
    NowOrLater,
}

pub struct Provider {
    pub issuer: String,
    client: reqwest::Client,
    fetched: tokio::sync::Mutex<Option<(Instant, Result<Arc<Metadata>>)>>,
}

#[derive(Deserialize)]
struct Metadata {
    issuer: String,
    authorization_endpoint: String,
    token_endpoint: String,
    userinfo_endpoint: Option<String>,
    jwks_uri: String,
    token_endpoint_auth_methods_supported: Option<Vec<String>>,
    #[serde(skip)]
    keys: Vec<Jwk>,
}

#[derive(Deserialize)]
pub struct Tokens {
    pub access_token: String,
    pub id_token: Option<String>,
    pub refresh_token: Option<String>,
}

/// Secrets are sent to it, so it must use TLS, unless the issuer is on this machine and so is it.
fn endpoint(text: &str, issuer: &str) -> Result<Url> {
    let is_local = |text| Url::parse(text).is_ok_and(|url| url.scheme() == "http" && ethereum_rpc::is_loopback(&url));
    let url = Url::parse(text).ok().filter(|url| url.scheme() == "https" || (is_local(text) && is_local(issuer)));
    url.ok_or_else(|| Failure::Unavailable(format!("the identity provider's address {text:?} is no https:// URL")))
}

impl Provider {
    pub fn new(issuer: &str) -> Result<Self> {
        // A provider may close an idle connection just as it is used again. A code or a refresh token cannot be sent twice.
        let builder = || reqwest::Client::builder().pool_max_idle_per_host(0);
        let client = ethereum_rpc::Http::new(endpoint(issuer, issuer)?, builder).client();
        Ok(Self { issuer: issuer.into(), client, fetched: Default::default() })
    }

    pub async fn authorization_endpoint(&self) -> Result<Url> {
        endpoint(&self.metadata(None).await?.authorization_endpoint, &self.issuer)
    }

    /// Trades a code or a refresh token, as the client with this ID and secret.
    pub async fn grant(&self, (id, secret): (&str, Option<&str>), grant: &[(&str, &str)]) -> Result<Tokens> {
        let (metadata, mut form) = (self.metadata(None).await?, grant.to_vec());
        let mut request = self.client.post(endpoint(&metadata.token_endpoint, &self.issuer)?);
        let methods = metadata.token_endpoint_auth_methods_supported.as_ref();
        let encoded = |text: &str| String::from_iter(form_urlencoded::byte_serialize(text.as_bytes()));
        match secret {
            Some(secret) if methods.is_none_or(|all| all.iter().any(|method| method == "client_secret_basic")) => {
                request = request.basic_auth(encoded(id), Some(encoded(secret)));
            }
            _ => form.extend([("client_id", id)].into_iter().chain(secret.map(|secret| ("client_secret", secret)))),
        }
        call(request.form(&form)).await
    }

    /// `None` if the provider has no such call.
    pub async fn user_info(&self, access_token: &str) -> Result<Option<Claims>> {
        let Some(url) = &self.metadata(None).await?.userinfo_endpoint else { return Ok(None) };
        call(self.client.get(endpoint(url, &self.issuer)?).bearer_auth(access_token)).await
    }

    /// The claims of a token that the provider has signed for `audience`.
    pub async fn verify(&self, token: &str, audience: &str, valid: Valid) -> Result<Claims> {
        let known = self.metadata(None).await?;
        if let Some(claims) = verify(token, &known.keys, &self.issuer, audience, valid)? {
            return Ok(claims);
        }
        let claims = verify(token, &self.metadata(Some(&known)).await?.keys, &self.issuer, audience, valid)?;
        claims.ok_or_else(|| Failure::Refused("the token is not signed with a key of the identity provider".into()))
    }

    /// What was fetched last, unless it is old or is the `outdated` one.
    async fn metadata(&self, outdated: Option<&Arc<Metadata>>) -> Result<Arc<Metadata>> {
        let mut fetched = self.fetched.lock().await;
        match &*fetched {
            Some((at, Ok(known))) if outdated.is_some_and(|outdated| Arc::ptr_eq(outdated, known)) => {
                tokio::time::sleep_until((*at + FETCH_PAUSE).into()).await;
            }
            Some((at, known)) if at.elapsed() < if known.is_ok() { KEYS_LAST } else { FETCH_PAUSE } => {
                return known.clone();
            }
            _ => {}
        }
        let metadata = self.discover().await.map_err(|failure| Failure::Unavailable(failure.to_string()));
        fetched.insert((Instant::now(), metadata.map(Arc::new))).1.clone()
    }

    async fn discover(&self) -> Result<Metadata> {
        let get = |url: &str| Ok::<_, Failure>(self.client.get(endpoint(url, &self.issuer)?));
        let document = format!("{}/.well-known/openid-configuration", self.issuer.trim_end_matches('/'));
        let metadata: Metadata = call(get(&document)?).await?;
        if metadata.issuer != self.issuer {
            return Err(Failure::Unavailable(format!("the identity provider's issuer is {:?}", metadata.issuer)));
        }
        let set: Value = call(get(&metadata.jwks_uri)?).await?;
        // One key of a kind that the library lacks must not hide the others.
        let keys = set["keys"].as_array().into_iter().flatten().filter_map(|key| Jwk::deserialize(key).ok());
        Ok(Metadata { keys: keys.collect(), ..metadata })
    }
}

async fn call<T: DeserializeOwned>(request: RequestBuilder) -> Result<T> {
    let failed = |what: String| Failure::Unavailable(format!("the identity provider {what}"));
    let unreachable = |error| failed(format!("cannot be reached: {}", anyhow::Error::from(error).root_cause()));
    let (mut response, mut body) = (request.timeout(TIMEOUT).send().await.map_err(unreachable)?, Vec::new());
    while let Some(part) = response.chunk().await.map_err(unreachable)? {
        body.extend_from_slice(&part);
        if body.len() > MAX_REPLY_BYTES {
            return Err(failed("sends too much".into()));
        }
    }
    let status = response.status();
    if status.is_success() {
        // The parser's error could quote a token.
        return serde_json::from_slice(&body).map_err(|_| failed("does not answer as OpenID Connect requires".into()));
    }
    Err(match serde_json::from_slice::<Value>(&body).unwrap_or_default()["error"].as_str() {
        Some("invalid_client" | "unauthorized_client") => failed("refuses the cluster's client ID or secret".into()),
        Some(code) if is_verdict(status, code) => {
            Failure::Refused(format!("the identity provider refuses it: {code:.100}"))
        }
        _ => failed(format!("answers {status}")),
    })
}

/// Whether an error is the provider's word on a person. Others are about the request, the client or a gateway.
fn is_verdict(status: StatusCode, code: &str) -> bool {
    const VERDICTS: [&str; 7] = [
        "invalid_grant",
        "invalid_token",
        "access_denied",
        "unauthorized",
        "interaction_required",
        "login_required",
        "consent_required",
    ];
    matches!(status, StatusCode::BAD_REQUEST | StatusCode::UNAUTHORIZED | StatusCode::FORBIDDEN)
        && VERDICTS.contains(&code)
}

/// `None` if none of `keys` has signed it.
fn verify(token: &str, keys: &[Jwk], issuer: &str, audience: &str, valid: Valid) -> Result<Option<Claims>> {
    let refused = |error: jsonwebtoken::errors::Error| {
        Failure::Refused(match error.kind() {
            ErrorKind::ExpiredSignature => "the token has expired".into(),
            ErrorKind::ImmatureSignature => "the token is not valid yet".into(),
            ErrorKind::InvalidIssuer => format!("the token's issuer is not {issuer}"),
            ErrorKind::InvalidAudience => format!("the token's audience is not {audience}"),
            ErrorKind::MissingRequiredClaim(claim) => format!("the token lacks the claim {claim}"),
            _ => "the token is malformed".into(),
        })
    };
    let header = jsonwebtoken::decode_header(token).map_err(refused)?;
    let mut validation = Validation::new(header.alg);
    validation.set_issuer(&[issuer]);
    validation.set_audience(&[audience]);
    // The library checks only the claims that a token has, and no `nbf`, unless it is told to.
    validation.set_required_spec_claims(&["iss", "aud", "sub", "exp"]);
    validation.validate_nbf = valid == Valid::Now;
    let named = keys.iter().filter(|key| header.kid.is_none() || key.common.key_id == header.kid);
    // Anyone can read the keys, so a symmetric one proves nothing.
    let fits = |key: &DecodingKey| key.family() == header.alg.family() && key.family() != AlgorithmFamily::Hmac;
    for key in named.filter_map(|key| DecodingKey::from_jwk(key).ok()).filter(fits) {
        match jsonwebtoken::decode(token, &key, &validation) {
            Err(error) if matches!(error.kind(), ErrorKind::InvalidSignature) => {}
            decoded => return decoded.map(|token| Some(token.claims)).map_err(refused),
        }
    }
    Ok(None)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_outage_is_no_verdict_on_a_person() {
        let is_verdict = |(status, code)| is_verdict(StatusCode::from_u16(status).unwrap(), code);
        assert_eq!([(400, "invalid_grant"), (401, "invalid_token"), (403, "unauthorized")].map(is_verdict), [true; 3]);
        let outages = [(400, "temporarily_unavailable"), (403, "Forbidden"), (404, "not_found"), (429, "slow_down")];
        assert_eq!(outages.map(is_verdict), [false; 4]);
        let of_requests = [(403, "invalid_request"), (400, "unsupported_grant_type"), (400, "unknown_error")];
        assert_eq!(of_requests.map(is_verdict), [false; 3]);
    }

    #[test]
    fn a_secret_goes_only_over_tls_or_to_a_provider_on_this_machine() {
        let (local, remote) = ("http://127.0.0.1:9", "https://login.example");
        for (url, issuer, is_used) in [
            (remote, remote, true),
            (local, local, true),
            (local, remote, false),
            ("http://login.example", local, false),
        ] {
            assert_eq!(endpoint(url, issuer).is_ok(), is_used, "{url} of {issuer}");
        }
    }
}
