//! Users, keys, nodes and checks.

use super::App;
use super::body::Upload;
use super::change::{Change, note};
use super::error::{ApiError, Result};
use super::request::{Admin, Caller, NoParams, Params, bearer};
use crate::node::Node;
use axum::Json;
use axum::extract::{Path, State};
use axum::http::{HeaderMap, StatusCode};
use corvid::B256;
use ledger::{Access, Command, Ledger, NodeName, Outcome, Role, Subject, User};
use serde::{Deserialize, Serialize};
use setup::{new_token, wrapping::WrappingKey};
use std::collections::BTreeSet;
use std::{sync::Arc, time::Duration};
use utoipa::{IntoParams, ToSchema};
use utoipa_axum::{router::OpenApiRouter, routes};

const MAX_NAME_BYTES: usize = 63;

/// How long a removal waits for the other members to take over. It outlasts an election.
const LEAVING_PATIENCE: Duration = Duration::from_secs(10);

pub fn routes() -> OpenApiRouter<Arc<Node>> {
    OpenApiRouter::new()
        .routes(routes!(me))
        .routes(routes!(list_users))
        .routes(routes!(put_user, remove_user))
        .routes(routes!(set_funds))
        .routes(routes!(list_keys, rotate_key))
        .routes(routes!(drain_node, undrain_node))
        .routes(routes!(remove_node))
        .routes(routes!(check))
        .merge(super::change::routes())
}

#[derive(Serialize, ToSchema)]
pub struct UserEntry {
    pub name: String,
    #[serde(flatten)]
    pub rights: Rights,
    /// When the token stops working, if it is a session's or a short-lived one.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub expires: Option<String>,
    /// Shown once, when it is made.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub token: Option<String>,
    /// After a change, those of `funds` that are not registered. They may be misspelt.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub unknown_funds: Vec<String>,
}

#[derive(Clone, Serialize, Deserialize, ToSchema)]
pub struct Rights {
    /// `analyst` or `admin`.
    #[schema(value_type = String)]
    pub role: Role,
    /// The only funds that an analyst may see. Null means all.
    pub funds: Option<BTreeSet<String>>,
}

#[derive(Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
struct NewUser {
    /// `analyst` or `admin`.
    #[schema(value_type = String)]
    role: Role,
    /// The only funds that an analyst may see. Null means all.
    funds: Option<BTreeSet<String>>,
    /// `lp_` and 64 random hex digits. By default the node makes it, and gives the same to a repeat with the same revision.
    token: Option<String>,
    /// If false, a name that is taken is refused.
    replace: Option<bool>,
}

impl UserEntry {
    pub fn of(user: &User, access: &Access) -> Self {
        let expires = access.sessions.expiry(&user.token_hash).map(|time| format!("{time:.0}"));
        Self {
            name: user.name.clone(),
            rights: Rights { role: user.role, funds: user.funds.clone() },
            expires,
            token: None,
            unknown_funds: Vec::new(),
        }
    }

    /// The reply to a change that makes `user`.
    fn of_changed(user: &User, view: &ledger::State) -> Self {
        let unknown = user.funds.iter().flatten().filter(|fund| view.funds.since(fund, view.funds.version).is_none());
        Self { unknown_funds: unknown.cloned().collect(), ..Self::of(user, &view.access) }
    }
}

/// Whose token this is.
#[utoipa::path(get, path = "/v1/me", responses(
    (status = OK, body = UserEntry, headers(("Ledger-Revision" = u64, description = "Send it with a change, which then \
        cannot undo any made after this reply."))),
    ApiError,
))]
async fn me(caller: Caller, _: Params<NoParams>) -> Json<UserEntry> {
    Json(UserEntry::of(&caller.user, &caller.view.access))
}

#[derive(Serialize, ToSchema)]
struct UserList {
    users: Vec<UserEntry>,
}

/// Every user.
#[utoipa::path(get, path = "/v1/users", responses((status = OK, body = UserList), ApiError))]
async fn list_users(Admin(caller): Admin, _: Params<NoParams>) -> Json<UserList> {
    let access = &caller.view.access;
    Json(UserList { users: access.users.values().map(|user| UserEntry::of(user, access)).collect() })
}

/// Adds or replaces a user, with a new token. An earlier token stops working. If `funds` is left out, an analyst keeps an earlier limit.
#[utoipa::path(put, path = "/v1/users/{name}", request_body = NewUser, responses((status = OK, body = UserEntry), ApiError))]
async fn put_user(
    State(node): App,
    Path(name): Path<String>,
    _: Params<NoParams>,
    headers: HeaderMap,
    Upload(change, body): Upload<Change>,
) -> Result<Json<UserEntry>> {
    let NewUser { role, funds, token, replace } = body.json().await?;
    let mut rights = Rights { role, funds };
    if name.len() > MAX_NAME_BYTES || !name.chars().all(|c| c.is_alphanumeric() || "._-@".contains(c)) {
        return Err(ApiError::invalid(format!("a name has up to {MAX_NAME_BYTES} bytes of letters, digits and ._-@")));
    }
    if rights.role == Role::Admin && rights.funds.is_some() {
        return Err(ApiError::invalid("an admin cannot be limited to funds"));
    }
    let coming = change.view.coming_access();
    if rights.role == Role::Analyst && body.json::<serde_json::Value>().await?.get("funds").is_none() {
        rights.funds = coming.users.get(&name).and_then(|earlier| earlier.funds.clone());
    }
    let asked = (bearer(&headers)?, name.as_str(), body.sha256());
    let make = || repeatable_token(&node, &change, asked).unwrap_or_else(new_token);
    let token = token_for(&name, token, &coming, make)?;
    let request = format!("set the user {name}: {}", serde_json::json!(rights));
    let user = User { name, role: rights.role, funds: rights.funds, token_hash: User::hash_token(&token) };
    check_name_is_free(&user, replace.unwrap_or(true), &change.view.access)?;
    let entry = UserEntry { token: Some(token), ..UserEntry::of_changed(&user, &change.view) };
    change.make(&node, request, vec![Subject::user(&user.name)], Command::PutUser(user)).await.map(|_| Json(entry))
}

#[derive(Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
struct NewFunds {
    /// The only funds that the analyst may see. Null means all. It cannot be left out.
    #[serde(deserialize_with = "Option::deserialize")]
    funds: Option<BTreeSet<String>>,
}

/// Replaces an analyst's funds, and keeps their token. What they have under way ends if they lose a fund.
#[utoipa::path(put, path = "/v1/users/{name}/funds", request_body = NewFunds,
    responses((status = OK, body = UserEntry), ApiError),
)]
async fn set_funds(
    State(node): App,
    Path(name): Path<String>,
    _: Params<NoParams>,
    Upload(change, body): Upload<Change>,
) -> Result<Json<UserEntry>> {
    let NewFunds { funds } = body.json().await?;
    let analyst = change.view.coming_access().users.remove(&name).filter(|user| user.role == Role::Analyst);
    let user =
        User { funds, ..analyst.ok_or_else(|| ApiError::not_found(format!("there is no analyst named {name:?}")))? };
    let entry = UserEntry::of_changed(&user, &change.view);
    let request = format!("set the funds of {name}: {}", serde_json::json!(user.funds));
    change.make(&node, request, vec![Subject::user(&name)], Command::PutUser(user)).await.map(|_| Json(entry))
}

/// Refuses to put `user` in the place of another without the admin's word, or beside one whose name differs only in case.
fn check_name_is_free(user: &User, may_replace: bool, access: &Access) -> Result<()> {
    match access.user_named(&user.name) {
        Some(User { name, .. }) if *name != user.name => {
            Err(ApiError::exists(format!("{} is listed as {name}: use that spelling, or another name", user.name)))
        }
        // One with the same token comes of an earlier attempt at this change.
        Some(listed) if !may_replace && listed != user => Err(ApiError::exists(format!(
            "there is already a user named {}: `users set` changes their funds, and `users add --replace` their token and role",
            listed.name
        ))),
        None if !may_replace && access.is_signed_in(&user.name) => Err(ApiError::exists(format!(
            "{} is signed in through the identity provider, and a user of that name would shut them out: choose another name",
            user.name
        ))),
        _ => Ok(()),
    }
}

/// A token that a repeat of the request gets again. To work it out takes both the wrapping key and the admin's own token.
fn repeatable_token(node: &Node, change: &Change, request: (&str, &str, B256)) -> Option<String> {
    let purpose = ledger::digest(&("a user's token", change.named?, request));
    Some(format!("lp_{:x}", WrappingKey::load(&node.keys).ok()?.derive(purpose.as_slice())))
}

fn token_for(name: &str, given: Option<String>, access: &Access, make: impl FnOnce() -> String) -> Result<String> {
    let is_only_admin = access.users.values().all(|user| user.role != Role::Admin || user.name == name);
    let is_token = |text: &str| text.strip_prefix("lp_").is_some_and(|it| it.len() == 64 && it.parse::<B256>().is_ok());
    match given {
        None if is_only_admin => Err(ApiError::invalid(
            "a lost reply would lock out the only admin: draw the new token yourself, and send it as `token`",
        )),
        None => Ok(make()),
        Some(token) if is_token(&token) && access.authenticate(&token).is_none_or(|user| user.name == name) => {
            Ok(token)
        }
        Some(_) => Err(ApiError::invalid("a token is lp_ and 64 random hex digits, and is one user's alone")),
    }
}

/// Removes a user, whose token stops working at once.
#[utoipa::path(delete, path = "/v1/users/{name}", responses((status = NO_CONTENT), ApiError))]
async fn remove_user(
    State(node): App,
    change: Change,
    Path(name): Path<String>,
    _: Params<NoParams>,
) -> Result<StatusCode> {
    // Only this spelling: a cluster of an earlier release may have another user whose name differs in case alone.
    let subjects = vec![Subject::user(&name)];
    change.make(&node, format!("remove the user {name}"), subjects, Command::RemoveUser(name)).await.map(no_content)
}

fn no_content(_: Outcome) -> StatusCode {
    StatusCode::NO_CONTENT
}

#[derive(Serialize, ToSchema)]
struct Keys {
    chain_id: u64,
    #[schema(value_type = String)]
    chain_key: B256,
    /// Oldest first. The last one signs, and what the others signed stays valid.
    #[schema(value_type = Vec<String>)]
    cluster_keys: Vec<B256>,
}

impl Keys {
    fn of(view: &ledger::State) -> Json<Self> {
        let chain = view.chain.unwrap_or_default();
        Json(Self { chain_id: chain.id, chain_key: chain.key, cluster_keys: view.access.cluster_keys.clone() })
    }
}

/// The public keys that certificates are checked with.
#[utoipa::path(get, path = "/v1/keys", responses((status = OK, body = Keys), ApiError))]
async fn list_keys(caller: Caller, _: Params<NoParams>) -> Json<Keys> {
    Keys::of(&caller.view)
}

/// Makes a new signing key.
#[utoipa::path(post, path = "/v1/keys", responses((status = OK, body = Keys), ApiError))]
async fn rotate_key(State(node): App, change: Change, _: Params<NoParams>) -> Result<Json<Keys>> {
    let (secret, public) =
        WrappingKey::load(&node.keys).map_err(ApiError::needs_operator)?.wrap(&B256::new(rand::random()));
    crate::rotation::check(&node, &change.view, &secret).await.map_err(ApiError::needs_operator)?;
    let command = Command::RotateSigningKey { secret, public };
    change.make(&node, "rotate the signing key".into(), vec![Subject::SigningKey], command).await?;
    Ok(Keys::of(&node.ledger.view()))
}

/// Starts moving a node's copies to the others. Status shows how many it still has.
#[utoipa::path(put, path = "/v1/nodes/{name}/drain", responses((status = NO_CONTENT), ApiError))]
async fn drain_node(
    State(node): App,
    change: Change,
    Path(name): Path<String>,
    _: Params<NoParams>,
) -> Result<StatusCode> {
    let command = Command::SetDraining { node: name.as_str().into(), draining: true };
    change
        .make(&node, format!("drain {name}"), vec![Subject::Node(name.as_str().into())], command)
        .await
        .map(no_content)
}

/// Lets a drained node take copies again.
#[utoipa::path(delete, path = "/v1/nodes/{name}/drain", responses((status = NO_CONTENT), ApiError))]
async fn undrain_node(
    State(node): App,
    change: Change,
    Path(name): Path<String>,
    _: Params<NoParams>,
) -> Result<StatusCode> {
    let command = Command::SetDraining { node: name.as_str().into(), draining: false };
    change
        .make(&node, format!("stop draining {name}"), vec![Subject::Node(name.as_str().into())], command)
        .await
        .map(no_content)
}

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
#[serde(deny_unknown_fields)]
struct Removal {
    /// Even if it leaves too few nodes of some role, or is down and may hold the last copies of something. Lost blocks are fetched again.
    #[serde(default)]
    force: bool,
}

/// Takes a node, running or dead, out of the cluster and out of the ledger's voters. Its name cannot be used again.
#[utoipa::path(delete, path = "/v1/nodes/{name}", params(Removal), responses((status = NO_CONTENT), ApiError))]
async fn remove_node(
    State(node): App,
    change: Change,
    Path(name): Path<String>,
    Params(Removal { force }): Params<Removal>,
) -> Result<StatusCode> {
    let (name, nodes) = (NodeName::from(name.as_str()), &change.view.nodes);
    let is_member = node.ledger.members().iter().any(|member| member.name == name);
    if nodes.get(&name).is_none() && !nodes.is_removed(&name) && !is_member {
        return Err(ApiError::not_found(format!("there is no node named {name}")));
    }
    // A node that is up can still hand on what only it has.
    let accepts_loss = force && !nodes.is_up(&name);
    if !accepts_loss {
        check_other_copies(&node, &name).await?;
    }
    // Its spool is read no more once it is removed, so this archives it first.
    match node.query_log.depends_on(&name).await {
        Ok(true) if !accepts_loss => {
            return Err(ApiError::invalid(format!(
                "{name} may have the last copies of entries of the query log: start it if it is down, and try again"
            )));
        }
        Err(error) if !accepts_loss => return Err(ApiError::unavailable(error)),
        _ => {}
    }
    let subjects = vec![Subject::Node(name.clone()), Subject::Membership];
    change.make(&node, format!("remove {name}"), subjects, Command::RemoveNode { node: name.clone(), force }).await?;
    let removed = node.ledger.view().revision;
    if tokio::time::timeout(LEAVING_PATIENCE, node.ledger.until_left(&name, removed)).await.is_err() {
        return Err(ApiError::unavailable(format!(
            "{name} is removed, but the ledger still needs its vote: keep it running, start the other members, and remove it again"
        )));
    }
    Ok(StatusCode::NO_CONTENT)
}

/// Succeeds once another copy of each file on `holder` has been read whole.
async fn check_other_copies(node: &Node, holder: &NodeName) -> Result<()> {
    let Some(&id) = node.store.last_copies_on(holder).await.first() else { return Ok(()) };
    let view = node.ledger.view();
    let may_have_another = view.files.get(id).is_none_or(|file| {
        file.archive_copy().is_some() || file.copies.iter().any(|it| it.node != *holder && view.nodes.is_up(&it.node))
    });
    let advice = if view.nodes.is_up(holder) { "drain it" } else { "start it, or wait if the file can be made again" };
    let reason = format!("{holder} holds the only copy of file {id} that may be read: {advice}");
    Err(if may_have_another { ApiError::unavailable(reason) } else { ApiError::invalid(reason) })
}

#[derive(Serialize, ToSchema)]
struct CheckReport {
    /// False if anything was wrong, even if it has been put right since.
    clean: bool,
    #[schema(value_type = Object)]
    copies: store::CheckReport,
    #[schema(value_type = Object)]
    segments: ingest::AuditReport,
    #[schema(value_type = Object)]
    query_log: query_log::Audit,
    /// Why a restore from the archive would fail, or lack blocks.
    archive_flaws: Vec<String>,
}

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
#[serde(deny_unknown_fields)]
struct CheckParams {
    /// Parts of the query log that have no copy left are no fault if they end by this RFC 3339 time.
    #[param(value_type = Option<String>)]
    known_losses_until: Option<jiff::Timestamp>,
}

/// Reads the archive and every copy of every file, and recomputes every record and anti-join on a node other than the writer.
#[utoipa::path(post, path = "/v1/check", params(CheckParams), responses((status = OK, body = CheckReport), ApiError))]
async fn check(
    State(node): App,
    Admin(Caller { user, view }): Admin,
    Params(CheckParams { known_losses_until }): Params<CheckParams>,
) -> Result<Json<CheckReport>> {
    drop(view);
    let consent = known_losses_until.map(|time| format!(", accepting losses of the query log until {time}"));
    note(&node, &user, format!("check everything{}", consent.unwrap_or_default())).await?;
    let copies = store::check(&*node.ledger, &node.peers).await?;
    let segments = ingest::audit(&*node.ledger, &node.peers).await?;
    let query_log = node.query_log.check().await.accepting_losses_until(known_losses_until);
    let mut archive_flaws = crate::restorable::archive_flaws(&node, &copies.archive).await;
    archive_flaws.extend(match node.workpapers.lost_objects(&node.archive).await.map(|lost| lost.len()) {
        Ok(0) => None,
        Ok(count) => Some(format!("it has lost {count} files of the registers of breaks that a restore left there")),
        Err(error) => Some(error.to_string()),
    });
    let clean = copies.is_clean() && segments.is_clean() && query_log.is_clean() && archive_flaws.is_empty();
    Ok(Json(CheckReport { clean, copies, segments, query_log, archive_flaws }))
}
