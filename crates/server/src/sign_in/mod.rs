//! Sign-in through a firm's OpenID Connect provider. `docs/sign-in.md` describes it as users see it.
//!
//! The cluster is the provider's client. Whoever the provider vouches for gets a session in the ledger, and from then on
//! their token is checked as any user's is. `renewal` keeps asking the provider about them.

mod batches;
pub mod clock;
mod person;
mod provider;
pub mod renewal;

use crate::node::Node;
use base64::prelude::{BASE64_URL_SAFE_NO_PAD, Engine};
use jiff::{SignedDuration, Timestamp};
use ledger::{AccessToken, Command, Ledger, LedgerError, Revision, Sealed, Session, SessionChange, SignIn, User};
use parking_lot::Mutex;
use person::Person;
use provider::{Claims, Provider, Tokens, Valid};
use serde::{Deserialize, Serialize};
use setup::wrapping::WrappingKey;
use sha2::{Digest, Sha256};
use std::sync::Arc;
use tokio::sync::Semaphore;
use utoipa::ToSchema;

/// Anyone can send a code, and each makes this node call the provider.
const MOST_EXCHANGES: usize = 64;

/// How far the provider's clock may be ahead of this node's.
const CLOCK_SKEW: SignedDuration = SignedDuration::from_mins(1);

/// Entra ID dates its tokens back by this much. They are told by its own claim `uti`.
const ENTRA_BACKDATING: SignedDuration = SignedDuration::from_mins(5);

/// The parameters of an authorization request that the settings cannot replace.
pub const OWN_PARAMETERS: [&str; 8] = [
    "response_type",
    "client_id",
    "redirect_uri",
    "scope",
    "state",
    "nonce",
    "code_challenge",
    "code_challenge_method",
];

type Result<T> = std::result::Result<T, Failure>;

#[derive(Clone, Debug, thiserror::Error)]
pub enum Failure {
    /// The person has no access, and asking again will not change that.
    #[error("{0}")]
    Refused(String),
    /// Nothing was learnt of the person.
    #[error("{0}")]
    Unavailable(String),
}

fn refused(why: &str) -> Failure {
    Failure::Refused(why.into())
}

fn unavailable(error: impl std::fmt::Display) -> Failure {
    Failure::Unavailable(format!("{error:#}"))
}

impl From<LedgerError> for Failure {
    fn from(error: LedgerError) -> Self {
        if let LedgerError::Refused(refusal) = error { Self::Refused(refusal.to_string()) } else { unavailable(error) }
    }
}

/// What a node keeps between sign-ins.
pub struct Cache {
    provider: Mutex<Option<Arc<Provider>>>,
    exchanges: Semaphore,
}

impl Default for Cache {
    fn default() -> Self {
        Self { provider: Mutex::default(), exchanges: Semaphore::new(MOST_EXCHANGES) }
    }
}

/// The first step of a sign-in. No node keeps any of it, so another node can take the second.
#[derive(Serialize, ToSchema)]
pub struct Started {
    /// Where to send the browser.
    url: String,
    /// The browser must come back with this.
    state: String,
    /// Keep it secret, and send it with the code.
    verifier: String,
}

#[derive(Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct Returned {
    /// What the browser came back with.
    code: String,
    verifier: String,
    redirect_uri: String,
}

/// A node as the client of the provider that `settings` name.
pub struct RelyingParty<'a> {
    node: &'a Node,
    settings: Arc<SignIn>,
    provider: Arc<Provider>,
    /// That of the view which had these settings.
    revision: Revision,
}

fn sha256(text: &str) -> String {
    BASE64_URL_SAFE_NO_PAD.encode(Sha256::digest(text))
}

fn nonce(verifier: &str) -> String {
    sha256(&format!("nonce {verifier}"))
}

/// Whether a token has the form of a provider's, and not of the cluster's own.
pub fn is_access_token(token: &str) -> bool {
    token.contains('.')
}

/// Whether an OpenID Connect provider answers as `issuer`.
pub async fn check_issuer(issuer: &str) -> Result<()> {
    Provider::new(issuer)?.authorization_endpoint().await.map(drop)
}

impl<'a> RelyingParty<'a> {
    pub fn new(node: &'a Node, view: &ledger::State) -> Result<Self> {
        let off = || Failure::Refused("this cluster has no identity provider: ask an admin for a token".into());
        let (settings, mut known) = (view.access.sign_in.clone().ok_or_else(off)?, node.sign_in.provider.lock());
        let provider = match &*known {
            Some(provider) if provider.issuer == settings.issuer => provider.clone(),
            _ => known.insert(Provider::new(&settings.issuer)?.into()).clone(),
        };
        Ok(Self { node, settings, provider, revision: view.revision })
    }

    /// With the settings that the cluster has now.
    pub async fn confirmed(node: &'a Node) -> Result<Self> {
        Self::new(node, &*node.ledger.confirmed_view().await?)
    }

    /// Begins the authorization code flow, with PKCE. The provider checks `redirect_uri` against its own list.
    pub async fn start(&self, redirect_uri: &str) -> Result<Started> {
        let [state, verifier] = rand::random::<[[u8; 32]; 2]>().map(|bytes| BASE64_URL_SAFE_NO_PAD.encode(bytes));
        let (SignIn { client_id, scopes, parameters, .. }, challenge) = (&*self.settings, sha256(&verifier));
        let own = ["code", client_id, redirect_uri, &scopes.join(" "), &state, &nonce(&verifier), &challenge, "S256"];
        let mut url = self.provider.authorization_endpoint().await?;
        url.query_pairs_mut().extend_pairs(OWN_PARAMETERS.into_iter().zip(own)).extend_pairs(parameters);
        Ok(Started { url: url.into(), state, verifier })
    }

    /// Ends that flow, and gives the new session's token.
    pub async fn finish(&self, Returned { code, verifier, redirect_uri }: &Returned) -> Result<String> {
        let busy = |_| unavailable("too many people are signing in at once: try again");
        let (_turn, asked) = (self.node.sign_in.exchanges.try_acquire().map_err(busy)?, Timestamp::now());
        let grant = [
            ("grant_type", "authorization_code"),
            ("code", code),
            ("code_verifier", verifier),
            ("redirect_uri", redirect_uri),
        ];
        let tokens = self.grant(&grant).await?;
        let claims = self.id_claims(&tokens).await?;
        if claims.get("nonce") != Some(&nonce(verifier).into()) {
            return Err(Failure::Refused("the identity provider gave no ID token for this sign-in".into()));
        }
        let person = self.person(claims, &tokens).await?;
        let lacking = "the identity provider gave no refresh token, so it could not be asked about you again: \
            its admin must allow the scope offline_access";
        let refresh_token = self.seal(&tokens)?.ok_or_else(|| Failure::Refused(lacking.into()))?;
        let (token, life) = (setup::new_token(), self.settings.session_time());
        self.open(&token, person.session(asked, asked + life, Some(refresh_token))).await.map(|()| token)
    }

    /// Opens a session whose token is one of the provider's own access tokens.
    pub async fn adopt(&self, token: &str) -> Result<()> {
        let (claims, issued, access_token) = self.read_access_token(token, Valid::Now).await?;
        let expires = access_token.expires;
        let (now, limit) = (Timestamp::now(), self.settings.revocation_time());
        let is_backdated = claims.contains_key("uti") && issued + ENTRA_BACKDATING <= now + CLOCK_SKEW.min(limit);
        let issued = if is_backdated { issued + ENTRA_BACKDATING } else { issued };
        if issued > now + CLOCK_SKEW.min(limit) {
            return Err(refused("the token is not valid yet"));
        } else if expires <= now {
            return Err(refused("the token has expired"));
        } else if issued + limit <= now {
            let seconds = limit.as_secs();
            return Err(refused(&format!("the token is older than revocation_seconds, {seconds}: get a new one")));
        }
        let session = Person::of(&claims, &self.settings)?.session(issued, expires.min(issued + limit), None);
        self.open(token, Session { access_token: Some(access_token), ..session }).await
    }

    /// An access token that the provider has signed for this cluster, even if today's settings refuse it.
    pub async fn recognise(&self, token: &str) -> Result<AccessToken> {
        self.read_access_token(token, Valid::NowOrLater).await.map(|(.., access_token)| access_token)
    }

    /// Its claims, when it says that it was issued, and what the ledger keeps of it.
    async fn read_access_token(&self, token: &str, valid: Valid) -> Result<(Claims, Timestamp, AccessToken)> {
        let audience = self.settings.audience.as_ref();
        let audience = audience.ok_or_else(|| refused("this cluster takes no access tokens: it has no `audience`"))?;
        let claims = self.provider.verify(token, audience, valid).await?;
        let time = |name| Timestamp::from_second(claims.get(name)?.as_f64()? as i64).ok();
        let (issued, expires) = time("iat").zip(time("exp")).ok_or_else(|| refused("the token lacks the claim iat"))?;
        // No settings take it for longer.
        let longest = SignedDuration::from_secs(SignIn::MOST_REVOCATION_SECONDS.into()) + ENTRA_BACKDATING;
        let expires = issued.checked_add(longest).map_or(expires, |latest| expires.min(latest));
        let claims_hash = User::hash_token(token.rsplit_once('.').map_or(token, |(signed, _)| signed));
        Ok((claims, issued, AccessToken { claims_hash, expires }))
    }

    fn key(&self) -> Result<WrappingKey> {
        WrappingKey::load(&self.node.keys).map_err(unavailable)
    }

    fn seal(&self, tokens: &Tokens) -> Result<Option<Sealed>> {
        tokens.refresh_token.as_ref().map(|token| Ok(self.key()?.seal(token))).transpose()
    }

    fn unseal(&self, secret: &Sealed) -> Result<String> {
        let other = "a secret of sign-in is under another wrapping.key: an admin must set the client's secret again";
        self.key()?.unseal(secret).ok_or_else(|| unavailable(other))
    }

    async fn grant(&self, grant: &[(&str, &str)]) -> Result<Tokens> {
        let secret = self.settings.client_secret.as_ref().map(|secret| self.unseal(secret)).transpose()?;
        self.provider.grant((&self.settings.client_id, secret.as_deref()), grant).await
    }

    /// A refresh need bring no ID token.
    async fn id_claims(&self, tokens: &Tokens) -> Result<Claims> {
        let Some(token) = &tokens.id_token else { return Ok(Claims::new()) };
        self.provider.verify(token, &self.settings.client_id, Valid::Now).await
    }

    /// Some providers put the name, the groups and whether the address is verified in the ID token. Others give them only when asked.
    async fn person(&self, mut claims: Claims, tokens: &Tokens) -> Result<Person> {
        if !person::are_complete(&claims, &self.settings)
            && let Some(more) = self.provider.user_info(&tokens.access_token).await?
        {
            if claims.get("sub").is_some_and(|subject| more.get("sub") != Some(subject)) {
                return Err(unavailable("the identity provider answers about another person"));
            }
            claims = person::merge(claims, more);
        }
        if tokens.id_token.is_none() {
            person::check_user_info_suffices(&claims, &self.settings)?;
        }
        Person::of(&claims, &self.settings)
    }

    /// The query log has the provider's ID of the person before the token works.
    async fn open(&self, token: &str, session: Session) -> Result<()> {
        let (Session { name, subject, groups, .. }, issuer) = (&session, &self.settings.issuer);
        let request = format!("sign in as {subject:?} of {issuer}, in the groups {:?}", Vec::from_iter(groups));
        let mut entry = self.node.query_log.request(name, request);
        entry.begin(None).await.map_err(unavailable)?;
        let (token_hash, identity) = (User::hash_token(token), self.settings.identity());
        let change =
            SessionChange::Open { token_hash, session: session.into(), identity, checked_at: Some(self.revision) };
        let opened = self.node.ledger.submit(Command::Sessions(change)).await.map(drop).map_err(Failure::from);
        entry.end(opened.clone().map_err(|failure| failure.to_string()));
        opened
    }
}
