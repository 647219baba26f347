//! Who is asking, and what they sent. A body is read only after its sender is known.

use super::error::{ApiError, Result};
use crate::node::Node;
use axum::extract::{FromRequest, FromRequestParts, Query, Request};
use axum::http::{HeaderMap, header::AUTHORIZATION, request::Parts};
use bytes::Bytes;
use ledger::{Ledger, Role, User, View};
use serde::de::DeserializeOwned;
use std::sync::Arc;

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

/// The body, whatever its content type.
pub struct Body(pub Bytes);

impl Body {
    pub fn json<T: DeserializeOwned>(&self) -> Result<T> {
        serde_json::from_slice(&self.0).map_err(|error| ApiError::invalid(format!("the JSON body is wrong: {error}")))
    }
}

impl<S: Send + Sync> FromRequest<S> for Body {
    type Rejection = ApiError;

    async fn from_request(request: Request, state: &S) -> Result<Self> {
        Ok(Self(Bytes::from_request(request, state).await?))
    }
}
