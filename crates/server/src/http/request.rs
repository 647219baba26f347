//! Who is asking, and what they sent. A body is kept only after its sender is known.

use super::MAX_BODY_BYTES;
use super::connections::IDLE_TIME;
use super::error::{ApiError, Result};
use crate::node::Node;
use crate::sign_in::RelyingParty;
use admission::{Account, Held};
use axum::body::{Body, BodyDataStream, HttpBody};
use axum::extract::{FromRequest, FromRequestParts, Query, Request};
use axum::http::{HeaderMap, header::AUTHORIZATION, request::Parts};
use bytes::Bytes;
use futures::TryStreamExt;
use ledger::{Ledger, Role, User, View};
use serde::de::DeserializeOwned;
use std::sync::Arc;
use std::time::Duration;

/// How long the sender of a refused body may go on sending it.
const DISCARD_TIMEOUT: Duration = Duration::from_secs(60);

/// A body is charged as itself and as what it is parsed into.
const BODY_COPIES: usize = 2;

/// A known user, and a view that was confirmed after the request arrived: a revoked token stops working at once.
pub struct Caller {
    pub user: User,
    pub view: View,
}

impl Caller {
    pub fn identify(view: View, headers: &HeaderMap) -> Result<Self> {
        let (token, view) = (bearer(headers)?, founded(view)?);
        let user = view.access.authenticate(token).map(std::borrow::Cow::into_owned);
        Ok(Self { user: user.ok_or_else(|| ApiError::unauthorized(view.access.why_refused(token)))?, view })
    }

    /// W and the current versions. Every bound that a reply names starts from this.
    pub fn ask(&self) -> query::Ask {
        query::Ask { reader: Some(self.user.token_hash), ..Default::default() }
    }

    /// The funds of a version that the user may see, in order.
    pub fn visible_funds(&self, version: ledger::FundsVersion) -> impl Iterator<Item = String> {
        self.view.funds.names(version).filter(|(name, _)| self.user.may_see(name)).map(|(name, _)| name.into())
    }

    pub fn check_fund(&self, fund: &str) -> Result<()> {
        if self.user.may_see(fund) {
            return Ok(());
        }
        Err(ApiError::forbidden(format!("{} may not see the fund {fund:?}", self.user.name)))
    }
}

pub fn bearer(headers: &HeaderMap) -> Result<&str> {
    let header = headers.get(AUTHORIZATION).and_then(|header| header.to_str().ok()?.split_once(' '));
    let token = header.filter(|(scheme, _)| scheme.eq_ignore_ascii_case("bearer")).map(|(_, token)| token.trim());
    token.ok_or_else(|| ApiError::unauthorized("send the header `Authorization: Bearer TOKEN`"))
}

/// Requires a token. An access token of the identity provider's gets a session when it is first seen.
pub async fn present(node: &Node, headers: &HeaderMap) -> Result<()> {
    let token = bearer(headers)?;
    if token.contains('.') && node.ledger.view().access.authenticate(token).is_none() {
        Box::pin(async { RelyingParty::confirmed(node).await?.adopt(token).await }).await?;
    }
    Ok(())
}

pub fn founded(view: View) -> Result<View> {
    view.chain.map(|_| view).ok_or_else(|| ApiError::unavailable("this node has not reached the ledger yet"))
}

impl FromRequestParts<Arc<Node>> for Caller {
    type Rejection = ApiError;

    async fn from_request_parts(parts: &mut Parts, node: &Arc<Node>) -> Result<Self> {
        present(node, &parts.headers).await?;
        let caller = Self::identify(node.ledger.confirmed_view().await?, &parts.headers)?;
        super::admitting::take_turn(node, parts, &caller.user).await.map(|()| caller)
    }
}

pub struct Admin(pub Caller);

impl FromRequestParts<Arc<Node>> for Admin {
    type Rejection = ApiError;

    async fn from_request_parts(parts: &mut Parts, node: &Arc<Node>) -> Result<Self> {
        let caller = Caller::from_request_parts(parts, node).await?;
        match caller.user.role {
            Role::Admin => Ok(Self(caller)),
            Role::Analyst => Err(ApiError::forbidden("only an admin may do that")),
        }
    }
}

/// The query string.
pub struct Params<T>(pub T);

impl<T: DeserializeOwned, S: Sync> FromRequestParts<S> for Params<T> {
    type Rejection = ApiError;

    async fn from_request_parts(parts: &mut Parts, _: &S) -> Result<Self> {
        super::taken::check(parts)?;
        Ok(Self(Query::try_from_uri(&parts.uri)?.0))
    }
}

/// For a call whose caller might expect a parameter to count, such as `at`.
#[derive(serde::Deserialize)]
#[serde(deny_unknown_fields)]
pub struct NoParams {}

/// A body of any content type, and its sender: a [`Caller`] or an [`Admin`].
///
/// The sender is confirmed once the body is here. A view taken before would outlive a revocation, and keep replaced
/// files from being collected, for as long as the upload lasted.
pub struct Upload<Sender>(pub Sender, pub Bytes);

impl<Sender: FromRequestParts<Arc<Node>, Rejection = ApiError>> FromRequest<Arc<Node>> for Upload<Sender> {
    type Rejection = ApiError;

    async fn from_request(request: Request, node: &Arc<Node>) -> Result<Self> {
        let Received(mut parts, body) = Received::from_request(request, node).await?;
        Ok(Self(Sender::from_request_parts(&mut parts, node).await?, body))
    }
}

/// An [`Upload`] whose sender is yet to be confirmed.
pub struct Received(pub Parts, pub Bytes);

impl FromRequest<Arc<Node>> for Received {
    type Rejection = ApiError;

    async fn from_request(request: Request, node: &Arc<Node>) -> Result<Self> {
        let (parts, body) = request.into_parts();
        let declared_bytes = body.size_hint().lower();
        let mut chunks = body.into_data_stream();
        let received = async {
            let memory = node.engine.memory(&sender(&parts, node).await?.name);
            receive(&mut chunks, declared_bytes, &memory).await
        };
        let body = received.await.inspect_err(|_| discard(Body::from_stream(chunks)))?;
        Ok(Self(parts, body))
    }
}

/// Refuses a stranger's body.
pub async fn sender(parts: &Parts, node: &Node) -> Result<User> {
    present(node, &parts.headers).await?;
    // Only a confirmed view can tell that a token is unknown: this node's may be older than the token.
    match Caller::identify(node.ledger.view(), &parts.headers) {
        Ok(caller) => Ok(caller.user),
        Err(_) => Ok(Caller::identify(node.ledger.confirmed_view().await?, &parts.headers)?.user),
    }
}

/// The whole body, which is charged to its sender's memory for as long as it is kept.
pub async fn receive(chunks: &mut BodyDataStream, declared_bytes: u64, memory: &Account) -> Result<Bytes> {
    struct Charged(Vec<u8>, Held);
    impl AsRef<[u8]> for Charged {
        fn as_ref(&self) -> &[u8] {
            &self.0
        }
    }
    let too_large = || ApiError::too_large("a request", MAX_BODY_BYTES);
    if declared_bytes > MAX_BODY_BYTES as u64 {
        return Err(too_large());
    }
    let mut body = Charged(Vec::new(), memory.hold(0));
    while let Some(chunk) = next_chunk(chunks).await? {
        let bytes = body.0.len() + chunk.len();
        if bytes > MAX_BODY_BYTES {
            return Err(too_large());
        }
        body.1.try_grow_to(bytes * BODY_COPIES)?;
        body.0.reserve((declared_bytes as usize).saturating_sub(body.0.len()));
        body.0.extend_from_slice(&chunk);
    }
    Ok(Bytes::from_owner(body))
}

/// A sender that has vanished closes nothing, and would keep its user's memory for good.
pub async fn next_chunk(chunks: &mut BodyDataStream) -> Result<Option<Bytes>> {
    let silent = |_| ApiError::invalid(format!("no more of the body came for {} minutes", IDLE_TIME.as_secs() / 60));
    tokio::time::timeout(IDLE_TIME, chunks.try_next()).await.map_err(silent)?.map_err(ApiError::invalid)
}

/// Many clients read no reply until they have sent everything, and would see only a broken connection.
pub fn discard(body: Body) {
    if !body.is_end_stream() {
        let discarded = body.into_data_stream().try_for_each(async |_| Ok(()));
        tokio::spawn(tokio::time::timeout(DISCARD_TIMEOUT, discarded));
    }
}

pub fn parse_json<T: DeserializeOwned>(body: &[u8]) -> Result<T> {
    serde_json::from_slice(body).map_err(|error| ApiError::invalid(format!("the JSON body is wrong: {error}")))
}

#[cfg(test)]
mod tests {
    use super::*;
    use futures::{StreamExt, stream};
    use tokio::time::{Instant, sleep, timeout};

    #[tokio::test(start_paused = true)]
    async fn an_upload_may_be_slow_but_one_that_falls_silent_gives_its_memory_back() {
        let (memory, began) = (admission::Budget::new("memory", 1000).account("ann"), Instant::now());
        let slow = stream::iter(0..4).then(async |_| (sleep(IDLE_TIME / 2).await, Ok::<_, String>("part")).1);
        let mut chunks = Body::from_stream(slow.chain(stream::pending())).into_data_stream();
        let outcome = timeout(IDLE_TIME * 100, receive(&mut chunks, 100, &memory)).await.expect("it is given up");
        assert!(outcome.unwrap_err().message.contains("11 minutes"));
        assert_eq!((began.elapsed(), memory.used()), (IDLE_TIME * 3, 0));
    }
}
