//! Signing in and out, and short-lived tokens.

use super::App;
use super::admin::UserEntry;
use super::body::parse_json;
use super::change::{Change, note};
use super::error::{ApiError, Result};
use super::request::{Admin, Caller, NoParams, Params, bearer};
use crate::node::Node;
use crate::sign_in::{self, Failure, RelyingParty, Returned, Started};
use axum::extract::{Path, State};
use axum::http::{HeaderMap, StatusCode};
use axum::{Json, body::Body};
use jiff::{SignedDuration, Timestamp};
use ledger::{Command, Ledger, Session, SessionChange, ShortLived, Subject, User, View};
use serde::{Deserialize, Serialize, de::DeserializeOwned};
use std::{borrow::Cow, collections::BTreeSet, sync::Arc, time::Duration};
use utoipa::{IntoParams, ToSchema};
use utoipa_axum::{router::OpenApiRouter, routes};

/// What someone who is not known yet may send, and for how long.
const STRANGERS_BYTES: usize = 16 << 10;
const STRANGERS_TIME: Duration = Duration::from_secs(15);

/// How long a repeated sign-out waits for the archive, and how often it looks.
const RECORD_PATIENCE: Duration = Duration::from_secs(5);
const RECORD_INTERVAL: Duration = Duration::from_millis(100);

const USUAL_MINUTES: u16 = 60;
const MOST_MINUTES: u16 = 24 * 60;

pub fn routes() -> OpenApiRouter<Arc<Node>> {
    OpenApiRouter::new()
        .routes(routes!(identity_provider, start_login))
        .routes(routes!(finish_login))
        .routes(routes!(logout))
        .routes(routes!(make_password))
        .routes(routes!(list_sessions))
        .routes(routes!(end_sessions))
}

impl From<Failure> for ApiError {
    fn from(failure: Failure) -> Self {
        match failure {
            Failure::Refused(why) => Self::unauthorized(why),
            Failure::Unavailable(why) => Self::unavailable(why),
        }
    }
}

async fn from_stranger<T: DeserializeOwned>(body: Body) -> Result<T> {
    let read = tokio::time::timeout(STRANGERS_TIME, axum::body::to_bytes(body, STRANGERS_BYTES)).await;
    parse_json(&read.map_err(ApiError::invalid)?.map_err(ApiError::invalid)?)
}

/// Its holder, with a token that has just been made.
fn with_token(node: &Node, token: String) -> Result<Json<UserEntry>> {
    let view = node.ledger.view();
    let user = view.access.authenticate(&token).ok_or_else(|| ApiError::unauthorized("the sign-in has ended"))?;
    Ok(Json(UserEntry { token: Some(token), ..UserEntry::of(&user, &view.access) }))
}

#[derive(Serialize, ToSchema)]
struct IdentityProvider {
    /// Null if people cannot sign in.
    issuer: Option<String>,
}

/// Where people sign in.
#[utoipa::path(get, path = "/v1/login", security(()), responses((status = OK, body = IdentityProvider), ApiError))]
async fn identity_provider(State(node): App, _: Params<NoParams>) -> Result<Json<IdentityProvider>> {
    let view = node.ledger.confirmed_view().await?;
    Ok(Json(IdentityProvider { issuer: view.access.sign_in.as_ref().map(|it| it.issuer.clone()) }))
}

#[derive(Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
struct Departure {
    /// Where the provider is to send the browser back to. It must be on the provider's list for this client.
    redirect_uri: String,
}

/// Begins a sign-in.
#[utoipa::path(post, path = "/v1/login", security(()), request_body = Departure,
    responses((status = OK, body = Started), ApiError),
)]
async fn start_login(State(node): App, _: Params<NoParams>, body: Body) -> Result<Json<Started>> {
    let Departure { redirect_uri } = from_stranger(body).await?;
    Ok(Json(RelyingParty::confirmed(&node).await?.start(&redirect_uri).await?))
}

/// Trades the provider's code for a token.
#[utoipa::path(post, path = "/v1/login/finish", security(()), request_body = Returned,
    responses((status = OK, body = UserEntry), ApiError),
)]
async fn finish_login(State(node): App, _: Params<NoParams>, body: Body) -> Result<Json<UserEntry>> {
    let returned = from_stranger(body).await?;
    with_token(&node, RelyingParty::confirmed(&node).await?.finish(&returned).await?)
}

/// Ends the session or the short-lived token that asks. A token that an admin has given out stays.
#[utoipa::path(post, path = "/v1/logout", responses((status = NO_CONTENT), ApiError))]
async fn logout(
    State(node): App,
    caller: Result<Caller>,
    headers: HeaderMap,
    _: Params<NoParams>,
) -> Result<StatusCode> {
    let identified = match caller.map(drop) {
        Err(error) if error.code != "unauthorized" => return Err(error),
        identified => identified,
    };
    let (token, view) = (bearer(&headers)?, node.ledger.confirmed_view().await?);
    if let Some(end) = end_of(token, &node, &view).await? {
        let holder = view.access.listed_holder(User::hash_token(token)).map(Cow::into_owned);
        drop(view);
        node.ledger.submit(Command::Sessions(end)).await?;
        if let Some(holder) = holder {
            note(&node, &holder, "sign out".into()).await?;
        }
    } else if let Err(unknown) = identified {
        return until_recorded(&node, view).await.and(Err(unknown));
    }
    Ok(StatusCode::NO_CONTENT)
}

/// What ends `token` for good, if it works now or could later. The provider may come back, and the settings may change.
async fn end_of(token: &str, node: &Node, view: &ledger::State) -> Result<Option<SessionChange>> {
    let (token_hash, sessions) = (User::hash_token(token), &view.access.sessions);
    if sessions.has(&token_hash) {
        let adopted = sessions.people.get(&token_hash).and_then(|session| session.access_token);
        return Ok(Some(adopted.map_or(SessionChange::Close(token_hash), SessionChange::Void)));
    } else if !sign_in::is_access_token(token) {
        return Ok(None);
    }
    match async { RelyingParty::new(node, view)?.recognise(token).await }.await {
        Ok(known) => Ok((!sessions.signed_out.contains_key(&known.claims_hash)).then_some(SessionChange::Void(known))),
        Err(Failure::Refused(_)) => Ok(None),
        Err(unavailable) => Err(unavailable.into()),
    }
}

/// Waits until the archive has every change that `view` shows. Only then is a token that it lacks gone for good.
async fn until_recorded(node: &Node, mut view: View) -> Result<()> {
    let Some(last) = view.record.last_awaited() else { return Ok(()) };
    let recorded = async {
        while view.recorded_result(last).is_none() {
            tokio::time::sleep(RECORD_INTERVAL).await;
            view = node.ledger.confirmed_view().await?;
        }
        Ok(())
    };
    let unsafe_yet = "the token is refused, but the archive may not have its end yet: sign out again later";
    tokio::time::timeout(RECORD_PATIENCE, recorded).await.unwrap_or_else(|_| Err(ApiError::unavailable(unsafe_yet)))
}

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
#[serde(deny_unknown_fields)]
struct Lifetime {
    /// 60 by default, and 1,440 at most. It ends sooner if the token that asks does.
    minutes: Option<u16>,
}

/// Makes a short-lived token, as a password for PostgreSQL. It can ask what the caller can, and change nothing.
#[utoipa::path(post, path = "/v1/password", params(Lifetime), responses((status = OK, body = UserEntry), ApiError))]
async fn make_password(
    State(node): App,
    Caller { user, view }: Caller,
    Params(Lifetime { minutes }): Params<Lifetime>,
) -> Result<Json<UserEntry>> {
    let (minutes, parent) = (minutes.unwrap_or(USUAL_MINUTES), user.token_hash);
    if !(1..=MOST_MINUTES).contains(&minutes) {
        return Err(ApiError::invalid(format!("a password lasts from 1 to {MOST_MINUTES} minutes")));
    }
    let latest = view.access.sessions.expiry(&parent).unwrap_or(Timestamp::MAX);
    let (token, expires) =
        (setup::new_token(), latest.min(Timestamp::now() + SignedDuration::from_mins(minutes.into())));
    let change = SessionChange::AddShortLived(User::hash_token(&token), ShortLived { parent, expires });
    node.ledger.submit(Command::Sessions(change)).await?;
    note(&node, &user, format!("make a password that lasts until {expires:.0}")).await?;
    with_token(&node, token)
}

#[derive(Serialize, ToSchema)]
struct SessionList {
    sessions: Vec<SessionEntry>,
}

#[derive(Serialize, ToSchema, PartialEq, Eq, PartialOrd, Ord)]
struct SessionEntry {
    name: String,
    /// The provider's ID of the person.
    subject: String,
    /// Those that have rights here.
    groups: BTreeSet<String>,
    /// When the provider last vouched for the person.
    confirmed: String,
    expires: String,
}

/// Who is signed in.
#[utoipa::path(get, path = "/v1/sessions", responses((status = OK, body = SessionList), ApiError))]
async fn list_sessions(Admin(caller): Admin, _: Params<NoParams>) -> Json<SessionList> {
    let entry = |Session { name, subject, groups, confirmed, expires, .. }| {
        let [confirmed, expires] = [confirmed, expires].map(|time| format!("{time:.0}"));
        SessionEntry { name, subject, groups, confirmed, expires }
    };
    let mut sessions = Vec::from_iter(caller.view.access.sessions.people.values().map(|it| entry(Session::clone(it))));
    sessions.sort();
    Json(SessionList { sessions })
}

/// Ends a person's sessions at once, and voids the access tokens that they have been issued. They can sign in again unless the provider has disabled them.
#[utoipa::path(delete, path = "/v1/sessions/{name}", responses((status = NO_CONTENT), ApiError))]
async fn end_sessions(
    State(node): App,
    change: Change,
    Path(name): Path<String>,
    _: Params<NoParams>,
) -> Result<StatusCode> {
    let is_signed_in = change.view.access.is_signed_in(&name);
    let (request, subject) = (format!("sign {name} out"), Subject::user(&name));
    if change.earlier_receipt().is_some() {
        // A repeat must not void the tokens that were issued since the first attempt.
        change.make(&node, request, vec![subject], Command::Sessions(SessionChange::SignOut(name))).await?;
        return Ok(StatusCode::NO_CONTENT);
    }
    let now = sign_in::clock::median(&node).await;
    let next_second = sign_in::clock::second_after(now);
    let command = Command::Sessions(SessionChange::SignOutAt(name.clone(), now));
    let ended = if is_signed_in {
        change.make(&node, request, vec![subject], command).await.map(|_| StatusCode::NO_CONTENT)
    } else {
        let unknown = format!("nobody named {name:?} is signed in. Any access token of that name is void now");
        Err(change.find_nothing(&node, request, (subject, command), ApiError::not_found(unknown)).await)
    };
    next_second.await;
    ended
}
