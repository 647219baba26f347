//! Registers of breaks: lists, explanations and approvals. Runs are [saved](super::reconcile) by a reconciliation.

use super::App;
use super::admitting::Pass;
use super::body::{Sender, Upload, sha256};
use super::change::parse_id;
use super::error::{ApiError, Result};
use super::evidence::{Issuer, find_event};
use super::logging::Entry;
use super::request::{Admin, Caller, NoParams, Params};
use crate::node::Node;
use api::CHANGE_ID;
use axum::extract::{FromRequestParts, Path, State};
use axum::http::header::{CONTENT_DISPOSITION, CONTENT_TYPE, X_CONTENT_TYPE_OPTIONS};
use axum::http::request::Parts;
use axum::response::{IntoResponse, Response};
use axum::{Extension, Json};
use base64::{Engine, prelude::BASE64_STANDARD};
use bytes::Bytes;
use corvid::B256;
use holdings::MAX_PAGE_ROWS;
use ledger::workpapers::Paper;
use ledger::{ChangeId, PeriodName};
use serde::{Deserialize, Serialize};
use std::{collections::BTreeMap, sync::Arc};
use tokio::task::block_in_place;
use utoipa::{IntoParams, ToSchema};
use utoipa_axum::{router::OpenApiRouter, routes};
use workpapers::{Attachment, BreakId, EventId, Explanation, Filter, GivenUp, History, InPeriod, Named};
use workpapers::{Reader, RegisterRow, Request, Row};

const DEFAULT_PAGE_ROWS: usize = 1000;

pub fn routes(issuer: Arc<Issuer>) -> OpenApiRouter<Arc<Node>> {
    OpenApiRouter::new()
        .routes(routes!(list_registers))
        .routes(routes!(list_breaks))
        .routes(routes!(show_break))
        .routes(routes!(attachment))
        .routes(routes!(explain))
        .routes(routes!(approve))
        .routes(routes!(give_up))
        .layer(Extension(issuer))
}

pub fn register_name(text: &str) -> Result<PeriodName> {
    text.parse().map_err(|why: String| ApiError::invalid(why.replace("a period's", "a register's")))
}

fn break_id(text: &str) -> Result<BreakId> {
    text.parse().map_err(ApiError::invalid)
}

/// A request that may add an entry, whoever has sent it.
pub struct Addition {
    id: Option<String>,
    /// Of the call, and then of its body too.
    digest: B256,
    pub entry: Entry,
}

impl<S: Sync> FromRequestParts<S> for Addition {
    type Rejection = ApiError;

    async fn from_request_parts(parts: &mut Parts, _: &S) -> Result<Self> {
        Ok(Self {
            id: parts.headers.get(CHANGE_ID).map(|text| text.to_str().unwrap_or_default().into()),
            digest: ledger::digest(&(parts.uri.path(), parts.uri.query())),
            entry: parts.extensions.get::<Entry>().expect("every route is admitted").clone(),
        })
    }
}

impl Addition {
    /// Nothing else tells a repeat, by a client or a proxy, from a second request with the same words.
    pub fn id(&self) -> Result<ChangeId> {
        parse_id(self.id.as_deref().ok_or_else(|| {
            ApiError::invalid(
                "send the header Change-Id, with 32 random hex digits that only repeats of this request share",
            )
        })?)
    }

    pub fn request(&self, Caller { user, view }: &Caller, body: &impl Serialize) -> Result<Request> {
        if view.access.sessions.short_lived.contains_key(&user.token_hash) {
            return Err(ApiError::forbidden("a short-lived password only asks questions: use your own token for this"));
        }
        Ok(Request { author: user.clone(), id: self.id()?, digest: ledger::digest(&(self.digest, body)) })
    }
}

/// The sender of a body, and its SHA-256.
struct Author(Caller, B256);

impl FromRequestParts<Arc<Node>> for Author {
    type Rejection = ApiError;

    async fn from_request_parts(parts: &mut Parts, node: &Arc<Node>) -> Result<Self> {
        Ok(Self(Caller::from_request_parts(parts, node).await?, B256::ZERO))
    }
}

impl Sender for Author {
    fn with_body(self, sha256: impl FnOnce() -> B256) -> Self {
        Self(self.0, sha256())
    }
}

#[derive(Serialize)]
struct RegisterList {
    registers: Vec<RegisterRow>,
}

/// The registers that have compared a fund which the user may see.
#[utoipa::path(get, path = "/v1/registers", responses(
    (status = OK, body = Object, description = "`registers`: `register`, `runs`, `last_run`, and how many breaks are `open`, \
        `explained`, `approved` and `cleared`."),
    ApiError,
))]
async fn list_registers(State(node): App, caller: Caller, _: Params<NoParams>) -> Result<Json<RegisterList>> {
    let registers = node.workpapers.read(&caller.view, &caller.user, |reader| reader.registers()).await?;
    Ok(Json(RegisterList { registers }))
}

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
#[serde(deny_unknown_fields)]
struct Listing {
    register: String,
    /// `open`, `explained`, `approved`, `set_aside`, `superseded` or `cleared`.
    #[param(value_type = Option<String>)]
    state: Option<workpapers::State>,
    /// Only the breaks that the last run added or reopened. That is the last of `fund` and `period`, if they are named.
    #[serde(default)]
    new: bool,
    fund: Option<String>,
    /// The breaks as the package of this closed period has them.
    #[param(value_type = Option<String>)]
    period: Option<PeriodName>,
    /// The `next` of the page before. Repeat the other parameters.
    cursor: Option<String>,
    /// The rows in a page. 1,000 by default, and 10,000 at most.
    limit: Option<usize>,
}

/// A page of a register's breaks, by ID.
#[utoipa::path(get, path = "/v1/breaks", params(Listing), responses(
    (status = OK, body = Object, description = "`last_run`, `next`, `warnings`, and `breaks`: `id`, `fund`, `token`, `kind`, `books`, \
        `chain`, `difference`, `state`, `version`, `note`, `events`, `files`, `explained_by` and `approved_by` of each."),
    ApiError,
))]
async fn list_breaks(
    State(node): App,
    Extension(pass): Extension<Pass>,
    caller: Caller,
    Params(Listing { register, state, new, fund, period, cursor, limit }): Params<Listing>,
) -> Result<Response> {
    let (register, limit) = (register_name(&register)?, limit.unwrap_or(DEFAULT_PAGE_ROWS));
    if !(1..=MAX_PAGE_ROWS).contains(&limit) {
        return Err(ApiError::invalid(format!("a page has 1 to {MAX_PAGE_ROWS} rows")));
    }
    if let Some(fund) = &fund {
        caller.check_fund(fund)?;
        if !caller.view.funds.has_had(fund) {
            return Err(holdings::HoldingsError::UnknownFund {
                name: fund.clone(),
                version: caller.view.funds.version,
            }
            .into());
        }
    }
    let (filter, cursor) =
        (Filter { state, is_new: new, fund: fund.as_deref(), period }, cursor.map(|it| it.parse()).transpose()?);
    let page = node.workpapers.read(&caller.view, &caller.user, |it| it.page(register, filter, cursor, limit)).await?;
    pass.memory().try_grow(2 * page.breaks.iter().map(Row::bytes).sum::<usize>())?;
    Ok(block_in_place(|| Json(page).into_response()))
}

#[derive(Serialize)]
struct Shown {
    #[serde(flatten)]
    row: Row,
    periods: Vec<InPeriod>,
    warnings: Vec<String>,
    #[serde(skip_serializing_if = "Vec::is_empty")]
    history: Vec<History>,
}

impl Shown {
    fn new(reader: Reader, id: BreakId, period: Option<PeriodName>) -> workpapers::Result<Self> {
        let warnings = reader.warnings_of_break(id, period)?;
        Ok(Self { row: reader.row(id, period)?, periods: reader.in_periods(id), warnings, history: Vec::new() })
    }

    fn signed_off(reader: Reader, Named { id, period, .. }: Named) -> workpapers::Result<Self> {
        let mut shown = Self::new(reader, id, period)?;
        shown.warnings.extend(reader.warning_of_sign_off(&shown.row));
        Ok(shown)
    }
}

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
#[serde(deny_unknown_fields)]
struct Showing {
    /// The break as it stands in this closed period. By default, in the last run that has compared it.
    #[param(value_type = Option<String>)]
    period: Option<PeriodName>,
}

/// A break, and all that has happened to it.
#[utoipa::path(get, path = "/v1/breaks/{id}", params(Showing), responses(
    (status = OK, body = Object, description = "The break, as it is listed, its `state` in each of the closed `periods` \
        that have it, and its `history`: the `step`, `by` and `time` of each entry, with the break as that left it."),
    ApiError,
))]
async fn show_break(
    State(node): App,
    caller: Caller,
    Path(id): Path<String>,
    Params(Showing { period }): Params<Showing>,
) -> Result<Json<Shown>> {
    let id = break_id(&id)?;
    let show = |reader: Reader| Ok(Shown { history: reader.history(id)?, ..Shown::new(reader, id, period)? });
    Ok(Json(node.workpapers.read(&caller.view, &caller.user, show).await?))
}

/// A file that was attached to a break: the one with this SHA-256, or else the last with this name.
#[utoipa::path(get, path = "/v1/breaks/{id}/files/{name}", params(Showing), responses(
    (status = OK, content_type = "application/octet-stream", description = "Its bytes."),
    ApiError,
))]
async fn attachment(
    State(node): App,
    caller: Caller,
    Path((id, name)): Path<(String, String)>,
    Params(Showing { period }): Params<Showing>,
) -> Result<Response> {
    let id = break_id(&id)?;
    let file = node.workpapers.read(&caller.view, &caller.user, |reader| reader.attachment(id, period, &name)).await?;
    // No browser may show it as a page of this origin.
    let headers = [
        (CONTENT_TYPE, "application/octet-stream"),
        (CONTENT_DISPOSITION, "attachment"),
        (X_CONTENT_TYPE_OPTIONS, "nosniff"),
    ];
    Ok((headers, node.workpapers.file(&caller.view, Paper::Attachment(file)).await?).into_response())
}

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
#[serde(deny_unknown_fields)]
struct Seen {
    /// The break's `version` as the user read it. The request is refused if the break has changed since.
    version: Option<u64>,
    /// The break as it stands in this closed period. By default, in the last run that has compared it.
    #[param(value_type = Option<String>)]
    period: Option<PeriodName>,
}

impl Seen {
    /// With the words for the query log.
    fn name(self, id: &str) -> Result<(Named, String)> {
        let (id, Self { version, period }) = (break_id(id)?, self);
        let words = format!("the break {id}{}", period.map(|it| format!(" of the period {it}")).unwrap_or_default());
        Ok((Named { id, period, version }, words))
    }
}

#[derive(Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
struct Explaining {
    note: String,
    /// Certified events, each as `BLOCK/TX_INDEX/EVENT_INDEX`.
    #[serde(default)]
    events: Vec<String>,
    #[serde(default)]
    #[schema(inline)]
    files: Vec<SentFile>,
}

#[derive(Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
struct SentFile {
    name: String,
    base64: String,
}

impl SentFile {
    fn decode(self) -> Result<(Attachment, Bytes)> {
        let refuse = |why| ApiError::invalid(format!("the file {:?} is not in base64: {why}", self.name));
        let bytes = block_in_place(|| BASE64_STANDARD.decode(&self.base64)).map_err(refuse)?;
        Ok((Attachment { name: self.name, bytes: bytes.len() as u64, sha256: sha256(&bytes) }, bytes.into()))
    }
}

/// Explains a break, in place of any earlier explanation. It needs the header `Change-Id`.
#[utoipa::path(post, path = "/v1/breaks/{id}/explanation", params(Seen), request_body = Explaining, responses(
    (status = OK, body = Object, description = "The break, as it is listed, its `periods` and `warnings`."),
    ApiError,
))]
async fn explain(
    State(node): App,
    Extension(issuer): Extension<Arc<Issuer>>,
    Path(id): Path<String>,
    Params(seen): Params<Seen>,
    addition: Addition,
    Upload(Author(caller, body_sha256), body): Upload<Author>,
) -> Result<Json<Shown>> {
    let Explaining { note, events, files } = body.json().await?;
    let ((named, what), request) = (seen.name(&id)?, addition.request(&caller, &body_sha256)?);
    Explanation::check_counts(events.len(), files.len())?;
    let (files, contents): (Vec<_>, Vec<_>) = files.into_iter().map(SentFile::decode).collect::<Result<_>>()?;
    Explanation::check(&note, &files)?;
    let events = events.iter().map(|it| it.parse().map_err(ApiError::invalid)).collect::<Result<Vec<EventId>>>()?;
    for event in &events {
        find_event(&node, &issuer, &caller, *event).await?;
    }
    let with_files = String::from_iter(files.iter().map(|it| format!(", {:?} with SHA-256 {:x}", it.name, it.sha256)));
    let words = format!("explain {what}: a note with SHA-256 {:x}{with_files}", sha256(note.as_bytes()));
    drop(caller);
    addition.entry.note(&node, &request.author.name, words).await?;
    let contents = files.iter().map(|it| it.sha256).zip(contents).collect();
    let decide = |reader: Reader, _: &_| reader.explain(named, Explanation { note, events, files });
    Ok(Json(node.workpapers.add(&request, contents, decide, |it| Shown::signed_off(it, named)).await?))
}

/// Approves another person's explanation. It needs the header `Change-Id`.
#[utoipa::path(post, path = "/v1/breaks/{id}/approval", params(Seen), responses(
    (status = OK, body = Object, description = "The break, as it is listed, its `periods` and `warnings`."),
    ApiError,
))]
async fn approve(
    State(node): App,
    caller: Caller,
    Path(id): Path<String>,
    Params(seen): Params<Seen>,
    addition: Addition,
) -> Result<Json<Shown>> {
    let ((named, what), request) = (seen.name(&id)?, addition.request(&caller, &())?);
    drop(caller);
    addition.entry.note(&node, &request.author.name, format!("approve {what}")).await?;
    let decide = |reader: Reader, _: &_| reader.approve(named);
    Ok(Json(node.workpapers.add(&request, BTreeMap::new(), decide, |it| Shown::signed_off(it, named)).await?))
}

/// Accepts the loss of the files of entries and the attachments that no store and no archive has. It needs the header `Change-Id`.
#[utoipa::path(post, path = "/v1/registers/losses", responses(
    (status = OK, body = Object, description = "`given_up`: the `first_entry` and the `last_entry` of each file of entries. `attachments`: the SHA-256 of each."),
    ApiError,
))]
async fn give_up(
    State(node): App,
    Admin(caller): Admin,
    _: Params<NoParams>,
    addition: Addition,
) -> Result<Json<serde_json::Value>> {
    let request = addition.request(&caller, &())?;
    drop(caller);
    addition.entry.note(&node, &request.author.name, "give up the lost files of the registers".into()).await?;
    let range = |(first, last)| serde_json::json!({"first_entry": first, "last_entry": last});
    let GivenUp { entries, attachments } = node.workpapers.give_up(&request, &node.archive).await?;
    let given_up = Vec::from_iter(entries.into_iter().map(range));
    Ok(Json(serde_json::json!({"given_up": given_up, "attachments": attachments})))
}
