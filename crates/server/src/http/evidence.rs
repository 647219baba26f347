//! Certificates and proofs. They are given for certified blocks only, and noted in the query log like any answer.

mod included;
mod issuer;
mod openings;
mod package;
mod packing;
mod report;
mod schedule;

pub use issuer::Issuer;

use super::App;
use super::admitting::Pass;
use super::books::BooksUpload;
use super::error::{ApiError, Result};
use super::files::FileParams;
use super::question::Question;
use super::reconcile::Compared;
use super::reconcile::policy::{Asked, PolicyParams};
use super::reconcile::transactions::{MatchParams, Matched};
use super::request::{Caller, NoParams, Params};
use crate::node::Node;
use crate::sql_holdings::as_of;
use axum::Extension;
use axum::extract::State;
use axum::http::header::CONTENT_TYPE;
use axum::response::{IntoResponse, Response};
use corvid::{Address, Height};
use evidence::{Dispute, Draft, Event, Head};
use holdings::long_work;
use issuer::{Content, CutOffs, Earlier, Form, Format};
use ledger::{Conflict, Pin};
use query::{Ask, At, Bound, Edge};
use serde::Deserialize;
use std::collections::BTreeSet;
use std::sync::Arc;
use utoipa::{IntoParams, ToSchema};
use utoipa_axum::{router::OpenApiRouter, routes};
use workpapers::EventId;

/// What a certificate's row takes as an answer, as a report, and in the file that is written and checked.
const ROW_BYTES: usize = 1 << 10;

/// Each comes with up to 64 headers.
const MAX_LINKED_BLOCKS: usize = 256;

pub fn routes(issuer: Arc<Issuer>) -> OpenApiRouter<Arc<Node>> {
    OpenApiRouter::new()
        .routes(routes!(certify, certify_books))
        .routes(routes!(package::package))
        .routes(routes!(certify_transactions))
        .routes(routes!(prove_event))
        .routes(routes!(prove_link))
        .routes(routes!(prove_dispute))
        .layer(Extension(issuer))
}

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
#[serde(deny_unknown_fields)]
struct Order {
    /// The fund. With books, every fund in them by default.
    fund: Option<String>,
    /// Any address, in place of a fund.
    #[param(value_type = Option<String>)]
    #[serde(default, deserialize_with = "corvid::address::optional")]
    wallet: Option<Address>,
    /// By default, holdings. Not with books.
    #[param(inline)]
    kind: Option<Kind>,
    /// The bound: a block, or a date or time with its zone. By default, W.
    at: Option<String>,
    /// A closed period. It gives the three versions, and is the default of `at`, `after` and `log_size`.
    #[param(value_type = Option<String>)]
    period: Option<ledger::PeriodName>,
    /// For a statement or transactions: where the opening balances stand, in the form of `at`. By default, before block 0.
    after: Option<String>,
    #[param(value_type = Option<String>)]
    funds_version: Option<Pin>,
    #[param(value_type = Option<String>)]
    tokens_version: Option<Pin>,
    #[param(value_type = Option<String>)]
    decoder_version: Option<Pin>,
    /// How many blocks of the log the signed root covers. By default, W + 1.
    log_size: Option<u64>,
    /// An earlier file's `log.size`, to add the proof that this log extends that one.
    since: Option<u64>,
    /// With `since`: the `until_block` of the earlier file, or of each certificate in its package, with commas between.
    until_blocks: Option<String>,
    #[serde(default)]
    #[param(inline)]
    format: Format,
    /// A name to print on the page. It is not in the signed file.
    preparer: Option<String>,
}

#[derive(Clone, Copy, PartialEq, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
enum Kind {
    Holdings,
    Statement,
}

impl Order {
    fn of_books(self, caller: &Caller) -> Result<(Question, Form)> {
        self.split(caller).map(|(question, _, form)| (question, form))
    }

    fn split(self, caller: &Caller) -> Result<(Question, Option<Kind>, Form)> {
        let Self {
            fund,
            wallet,
            kind,
            at,
            period,
            after,
            funds_version,
            tokens_version,
            decoder_version,
            log_size,
            since,
            until_blocks,
            format,
            preparer,
        } = self;
        let question = Question {
            fund,
            wallet,
            at,
            period,
            after,
            funds_version,
            tokens_version,
            decoder_version,
            ..Question::default()
        };
        let earlier = earlier(since, until_blocks, log_size)?;
        let log_size = log_size.or(question.period(caller).map(|period| period.log_size));
        Ok((question, kind, Form { log_size, earlier, format, preparer }))
    }
}

/// Only a period's own log may be shorter than the earlier file's, and not a `log_size` that was asked for.
fn earlier(since: Option<u64>, until_blocks: Option<String>, log_size: Option<u64>) -> Result<Option<Earlier>> {
    if let Some(size) = log_size.filter(|&size| since > Some(size)) {
        return Err(ApiError::invalid(format!("the earlier log's size is from 1 to {size}")));
    }
    let blocks = until_blocks.iter().flat_map(|list| list.split_terminator(','));
    let horizons: Option<BTreeSet<Height>> = blocks.map(|block| block.trim().parse().ok()).collect();
    match horizons.filter(|it| it.len() <= MAX_LINKED_BLOCKS && (since.is_some() || it.is_empty())) {
        Some(horizons) => Ok(since.map(|log_size| Earlier { log_size, horizons })),
        None => Err(ApiError::invalid(format!(
            "`until_blocks` needs `since`, and has up to {MAX_LINKED_BLOCKS} block numbers with commas between"
        ))),
    }
}

/// A certificate of holdings or of a statement.
#[utoipa::path(get, path = "/v1/certificate", params(Order), responses(
    (status = OK, content((Object = "application/json"), (String = "text/html")),
        description = "The signed file (docs/internals/certificate-format.md), or its page."),
    ApiError,
))]
async fn certify(
    State(node): App,
    Extension(issuer): Extension<Arc<Issuer>>,
    Extension(pass): Extension<Pass>,
    caller: Caller,
    Params(order): Params<Order>,
) -> Result<Response> {
    let (question, kind, form) = order.split(&caller)?;
    if question.after.is_some() && kind != Some(Kind::Statement) {
        return Err(ApiError::invalid("only a statement has an `after`"));
    }
    let (subject, extent) = (question.subject(&caller)?, question.extent(&node, &caller).await?);
    let from_block = (kind == Some(Kind::Statement)).then_some(extent.from_block);
    let (cut_offs, bound) = (CutOffs::of(&extent, from_block), extent.bound);
    if from_block > Some(bound.block) {
        return Err(ApiError::invalid("a certified statement needs a block: `after` must be below `at`"));
    }
    let figures = report::Figures::read(&node.holdings, &as_of(&bound), &subject, from_block).await?;
    charge_rows(&pass, &bound, figures.len())?;
    let own = bound.clone();
    let report = long_work(figures.len(), move || figures.report(&own, subject, true)).await;
    issuer.issue(&node, &bound, Content::Report(report.into(), cut_offs), form).await
}

/// A certificate of a reconciliation.
#[utoipa::path(post, path = "/v1/certificate", params(Order, FileParams, PolicyParams),
    request_body(content((String = "text/csv"), (Object = "multipart/form-data")), description = "As for /v1/reconcile."),
    responses(
        (status = OK, content((Object = "application/json"), (String = "text/html")),
            description = "The signed file, or its page."),
        ApiError,
    ),
)]
async fn certify_books(
    State(node): App,
    Extension(issuer): Extension<Arc<Issuer>>,
    Extension(pass): Extension<Pass>,
    order: Asked<Order>,
    upload: BooksUpload,
) -> Result<Response> {
    let (asked, form) = order.split(|order| order.of_books(&upload.caller))?;
    let Compared { bound, books, named_wallets, as_of, unread, result } =
        Compared::new(&node, &asked, &upload, &pass.memory()).await?;
    let ends = [asked.question.end(&upload.caller)?, as_of.and_then(|text| text.parse().ok())];
    let cut_offs = CutOffs { opening: None, bound: ends.iter().flatten().find_map(Edge::cut_off) };
    charge_rows(&pass, &bound, result.breaks.len())?;
    let is_all = asked.question.fund.is_none();
    let (own, sha256, rows) = (bound.clone(), upload.sha256, result.breaks.len() + result.matched as usize);
    let report =
        long_work(rows, move || report::of_reconciliation(&own, sha256, (&books, named_wallets), is_all, result)).await;
    let reply = issuer.issue(&node, &bound, Content::Report(report.into(), cut_offs), form).await?;
    Ok(unread.noted_on(reply))
}

/// A certificate of a reconciliation of transactions.
#[utoipa::path(post, path = "/v1/certificate/transactions", params(Order, FileParams, PolicyParams, MatchParams),
    request_body(content((String = "text/csv"), (Object = "multipart/form-data")),
        description = "As for /v1/reconcile/transactions."),
    responses(
        (status = OK, content((Object = "application/json"), (String = "text/html")),
            description = "The signed file, or its page."),
        ApiError,
    ),
)]
async fn certify_transactions(
    State(node): App,
    Extension(issuer): Extension<Arc<Issuer>>,
    Extension(pass): Extension<Pass>,
    order: Asked<Order>,
    upload: BooksUpload,
) -> Result<Response> {
    let (asked, form) = order.split(|order| order.of_books(&upload.caller))?;
    let mut matched = Matched::new(&node, &asked, upload, &pass.memory()).await?;
    let [after, at] = matched.cut_offs;
    let cut_offs = CutOffs { opening: matched.question.terms.from_block.checked_sub(1).zip(Some(after)), bound: at };
    let rows = matched.question.entries.values().map(Vec::len).sum::<usize>() + 2 * matched.answer.result.rows.len();
    charge_rows(&pass, &matched.bound, rows)?;
    let until_hash = certified(&node, &matched.caller, Some(matched.answer.until_block)).await?.block_hash;
    let (bound, unread) = (matched.bound.clone(), std::mem::take(&mut matched.unread));
    let is_all = asked.question.fund.is_none();
    let report = long_work(rows, move || report::of_transactions(matched, until_hash, is_all)).await;
    let reply = issuer.issue(&node, &bound, Content::Report(report.into(), cut_offs), form).await?;
    Ok(unread.noted_on(reply))
}

/// Those of the answer, and one for each rule that the certificate lists.
fn charge_rows(pass: &Pass, bound: &Bound, rows: usize) -> Result<()> {
    let rows = rows + report::rules(bound)?.count();
    let memory = pass.memory();
    Ok(memory.try_take(memory.capped(rows * ROW_BYTES).saturating_sub(memory.used_by_request()))?)
}

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
#[serde(deny_unknown_fields)]
struct EventOrder {
    block: Height,
    tx_index: u32,
    event_index: u32,
    /// A certificate's `log.size`, to prove the event under that certificate's root. By default, W + 1.
    log_size: Option<u64>,
    #[serde(default)]
    #[param(inline)]
    format: Format,
}

/// The proof that an event is in the chain and in the log.
#[utoipa::path(get, path = "/v1/proof/event", params(EventOrder), responses(
    (status = OK, content((Object = "application/json"), (String = "text/html")),
        description = "The signed file, or its page."),
    ApiError,
))]
async fn prove_event(
    State(node): App,
    Extension(issuer): Extension<Arc<Issuer>>,
    caller: Caller,
    Params(EventOrder { block, tx_index, event_index, log_size, format }): Params<EventOrder>,
) -> Result<Response> {
    let (bound, event) = find_event(&node, &issuer, &caller, EventId { block, tx_index, event_index }).await?;
    issuer.issue(&node, &bound, Content::Event(event), Form { log_size, format, ..Form::default() }).await
}

/// A certified event, and the bound at its block.
pub async fn find_event(node: &Node, issuer: &Issuer, caller: &Caller, id: EventId) -> Result<(Bound, Event)> {
    let EventId { block, tx_index, event_index } = id;
    let bound = certified(node, caller, Some(block)).await?;
    let stored = issuer.block(&*node.store, &bound).await?;
    let absent = || ApiError::not_found(format!("block {block} has no event {event_index} in transaction {tx_index}"));
    Ok((bound, Event::of(&stored, tx_index, event_index).ok_or_else(absent)?))
}

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
#[serde(deny_unknown_fields)]
struct LinkOrder {
    /// The earlier file's `log.size`.
    since: u64,
    /// The `until_block` of the earlier file, or of each certificate in its package, with commas between.
    until_blocks: Option<String>,
    /// The later file's. By default, W + 1.
    log_size: Option<u64>,
}

/// The proof that the log at one size extends the log at another.
#[utoipa::path(get, path = "/v1/proof/link", params(LinkOrder), responses(
    (status = OK, body = Object, description = "The signed file."),
    ApiError,
))]
async fn prove_link(
    State(node): App,
    Extension(issuer): Extension<Arc<Issuer>>,
    caller: Caller,
    Params(LinkOrder { since, until_blocks, log_size }): Params<LinkOrder>,
) -> Result<Response> {
    let bound = certified(&node, &caller, log_size.and_then(|size| size.checked_sub(1))).await?;
    let form = Form { log_size, earlier: earlier(Some(since), until_blocks, log_size)?, ..Form::default() };
    issuer.issue(&node, &bound, Content::Link, form).await
}

/// The proof that the chain's key has signed two histories. `verify` then rejects the certificates of the disputed blocks.
#[utoipa::path(get, path = "/v1/proof/dispute", responses((status = OK, body = Object, description = "The signed file."), ApiError))]
async fn prove_dispute(State(node): App, Caller { view, .. }: Caller, _: Params<NoParams>) -> Result<Response> {
    let (chain, Conflict { lower, other }) =
        view.chain.zip(view.log.conflict).ok_or_else(|| ApiError::not_found("the cluster knows of no dispute"))?;
    let draft =
        Draft { kind: view.chain_kind, dispute: Some(Dispute { lower, other }), ..Draft::new(chain, Head::empty()) };
    Ok(([(CONTENT_TYPE, "application/json")], draft.issue(&issuer::secret(&node, &view)?)?.0).into_response())
}

/// The bound at `block`, or else at W.
async fn certified(node: &Node, caller: &Caller, block: Option<Height>) -> Result<Bound> {
    let ask = Ask { at: block.map(At::Block), ..caller.ask() };
    Ok(Bound::resolve(caller.view.clone(), &*node.store, ask).await?)
}
