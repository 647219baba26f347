//! Who is asking, and what they sent. A body is kept only after its sender is known.

use super::MAX_BODY_BYTES;
use super::error::{ApiError, Result};
use crate::node::Node;
use axum::body::HttpBody;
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

/// A known user, and a view that was confirmed after the request arrived: a revoked token stops working at once.
pub struct Caller {
    pub user: User,
    pub view: View,
}

impl Caller {
    pub fn identify(view: View, headers: &HeaderMap) -> Result<Self> {
        let (token, view) = (bearer(headers)?, founded(view)?);
        let user = view.access.authenticate(token).cloned();
        Ok(Self { user: user.ok_or_else(|| ApiError::unauthorized("the token is unknown or revoked"))?, view })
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

pub fn founded(view: View) -> Result<View> {
    view.chain.map(|_| view).ok_or_else(|| ApiError::unavailable("this node has not reached the ledger yet"))
}

impl FromRequestParts<Arc<Node>> for Caller {
    type Rejection = ApiError;

    async fn from_request_parts(parts: &mut Parts, node: &Arc<Node>) -> Result<Self> {
        bearer(&parts.headers)?;
        Self::identify(node.ledger.confirmed_view().await?, &parts.headers)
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
        let (mut parts, body) = request.into_parts();
        if let Err(refusal) = admit(&mut parts, body.size_hint().lower(), node).await {
            // Many clients read no reply until they have sent everything, and would see only a broken connection.
            let discarded = body.into_data_stream().try_for_each(async |_| Ok(()));
            tokio::spawn(tokio::time::timeout(DISCARD_TIMEOUT, discarded));
            return Err(refusal);
        }
        let body = Bytes::from_request(Request::from_parts(parts.clone(), body), node).await?;
        Ok(Self(Sender::from_request_parts(&mut parts, node).await?, body))
    }
}

/// Refuses a stranger's body, and one that is declared too large.
async fn admit(parts: &mut Parts, declared_bytes: u64, node: &Arc<Node>) -> Result<()> {
    // Only a confirmed view can tell that a token is unknown: this node's may be older than the token.
    if Caller::identify(node.ledger.view(), &parts.headers).is_err() {
        Caller::from_request_parts(parts, node).await?;
    }
    if declared_bytes > MAX_BODY_BYTES as u64 {
        return Err(ApiError::too_large("a request", MAX_BODY_BYTES));
    }
    Ok(())
}

pub fn parse_json<T: DeserializeOwned>(body: &[u8]) -> Result<T> {
    serde_json::from_slice(body).map_err(|error| ApiError::invalid(format!("the JSON body is wrong: {error}")))
}
