//! Who is asking, and with which parameters.

use super::error::{ApiError, Result};
use crate::node::Node;
use crate::sign_in::{self, RelyingParty};
use axum::extract::{FromRequestParts, Query};
use axum::http::{HeaderMap, header::AUTHORIZATION, request::Parts};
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
    if sign_in::is_access_token(token) && node.ledger.view().access.authenticate(token).is_none() {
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
        let view = {
            let _waiting = runtime::Activity::View.begin();
            node.ledger.confirmed_view().await?
        };
        let caller = Self::identify(view, &parts.headers)?;
        super::admitting::take_turn(node, parts, &caller).await.map(|()| caller)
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

/// Whose body it is, before that is received.
pub async fn sender(parts: &Parts, node: &Node) -> Result<User> {
    present(node, &parts.headers).await?;
    // Only a confirmed view can tell that a token is unknown: this node's may be older than the token.
    match Caller::identify(node.ledger.view(), &parts.headers) {
        Ok(caller) => Ok(caller.user),
        Err(_) => Ok(Caller::identify(node.ledger.confirmed_view().await?, &parts.headers)?.user),
    }
}
