//! Analysts' questions. Every answer names its bound, and is noted in the query log before it is sent.

mod totals;

use super::App;
use super::admitting::Pass;
use super::ahead::{self, Ahead};
use super::body::{Content, Received, parse_json, sha256};
use super::error::{ApiError, Result};
use super::export::Export;
use super::files::{FileParams, Unread, dated_in_unit};
use super::logging::{Entry, bounded};
use super::own_tables::{OwnTable, OwnTables, Summaries};
use super::parts::{self, JSON};
use super::question::{Question, Start};
use super::request::{Caller, NoParams, Params};
use super::series;
use crate::node::Node;
use crate::sql_holdings::as_of;
use api::rows::Narrowed;
use axum::extract::{FromRequest, Request, State};
use axum::http::{Version, header::CONTENT_TYPE};
use axum::response::Response;
use axum::{Extension, Json};
use base64::prelude::{BASE64_STANDARD, Engine};
use futures::TryStreamExt;
use holdings::{BalancesPage, Books, Cursor, Warnings};
use import::BooksFile;
use ledger::{Pin, warning};
use query::{Ask, Bound, Extent, Extra, Stamp};
use serde::{Deserialize, Serialize};
use std::sync::Arc;
use utoipa::ToSchema;
use utoipa_axum::{router::OpenApiRouter, routes};

const DEFAULT_PAGE_ROWS: usize = 1000;

/// A longer statement is not begun before its caller is confirmed.
const SHORT_BODY_BYTES: usize = 4 << 10;

/// A statement whose body comes so soon is first logged with its text, which saves the log's holders a call.
const PROMPT_BODY: std::time::Duration = std::time::Duration::from_millis(2);

pub fn routes() -> OpenApiRouter<Arc<Node>> {
    OpenApiRouter::new()
        .routes(routes!(sql))
        .routes(routes!(get_holdings))
        .routes(routes!(holdings_by_wallet))
        .routes(routes!(statement))
        .routes(routes!(movements))
        .routes(routes!(unexplained))
        .routes(routes!(unexplained_summary))
        .merge(super::reconcile::routes())
}

/// `body` as JSON, beside the fields that name its bound, and the words of its `counts`.
fn stamped(bound: &Bound, counts: &Warnings, body: impl Serialize) -> Result<Response> {
    Ok(with_warnings(bound.stamp(), warning::lines(counts.list()), body))
}

/// An answer that has only the warnings of its bound.
pub fn with_stamp(stamp: Stamp, body: impl Serialize) -> Response {
    with_warnings(stamp, Vec::new(), body)
}

pub fn with_warnings(stamp: Stamp, own: Vec<String>, body: impl Serialize) -> Response {
    #[derive(Serialize)]
    struct Stamped<'a, T> {
        #[serde(flatten)]
        stamp: &'a Stamp,
        #[serde(flatten)]
        body: T,
        warnings: Vec<String>,
    }
    let warnings = [warning::lines(warning::of_bound(&stamp)), own].concat();
    bounded(stamp, Json(Stamped { stamp: &stamp, body, warnings }))
}

/// How the query log names a request that came with a file.
pub fn with_file(request: impl std::fmt::Display, file: &[u8]) -> String {
    with_sha256(request, sha256(file))
}

pub fn with_sha256(request: impl std::fmt::Display, sha256: corvid::B256) -> String {
    format!("{request} (file with SHA-256 {sha256:x})")
}

#[derive(Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
struct SqlRequest {
    sql: String,
    /// The bound: a block, or a date or time with its zone. By default, W.
    #[schema(value_type = Option<Value>)]
    at: Option<serde_json::Value>,
    provisional: Option<bool>,
    /// Allows any use of a block or a time on a table with no upper limit. Such an answer is not `final`.
    so_far: Option<bool>,
    /// A closed period. It gives the three versions, and is the default of `at`.
    #[schema(value_type = Option<String>)]
    period: Option<ledger::PeriodName>,
    #[schema(value_type = Option<Value>)]
    funds_version: Option<Pin>,
    #[schema(value_type = Option<Value>)]
    tokens_version: Option<Pin>,
    #[schema(value_type = Option<Value>)]
    decoder_version: Option<Pin>,
    /// The text of a books file, which the query can read as the table `books`.
    books: Option<String>,
    /// In place of `books`: the bytes of a books file, such as a workbook.
    books_base64: Option<String>,
    #[serde(default)]
    #[schema(inline)]
    books_options: FileParams,
    /// The user's own files, which the query can read as tables with these names.
    #[serde(default)]
    tables: std::collections::BTreeMap<String, OwnTable>,
    #[serde(default)]
    #[schema(inline)]
    format: Format,
    /// If false, a CSV or Parquet file is made whole before any of it is sent, so that a failure is an ordinary error.
    stream: Option<bool>,
    /// Gives a JSON answer `ending`: what a file would say of where its rows end.
    #[serde(default)]
    with_ending: bool,
}

impl SqlRequest {
    /// Whether it neither brings a file nor asks for one.
    fn is_plain(&self) -> bool {
        !self.has_files() && matches!(self.format, Format::Json)
    }

    fn has_files(&self) -> bool {
        self.books.is_some() || self.books_base64.is_some() || !self.tables.is_empty()
    }

    /// It blocks if it has files.
    fn read(self, caller: &Caller, entry: &Entry) -> Result<SqlQuery> {
        let Self { sql, at, period, books_options, format, .. } = self;
        entry.rename(sql.clone());
        entry.check()?;
        let books = match (self.books, self.books_base64) {
            (Some(text), None) => Some(text.into_bytes()),
            (None, Some(bytes)) => Some(BASE64_STANDARD.decode(bytes).map_err(ApiError::invalid)?),
            (None, None) if books_options == FileParams::default() => None,
            _ => return Err(ApiError::invalid("give one books file, as `books` or as `books_base64`")),
        };
        let tables = OwnTables::decode(self.tables)?;
        let named = books.as_ref().map_or_else(|| sql.clone(), |books| with_file(books_options.noted_on(&sql), books));
        entry.rename(tables.noted_on(named));
        let (mut tables, summaries) = tables.read()?;
        let [provisional, so_far] = [self.provisional, self.so_far].map(Option::unwrap_or_default);
        let ask = Ask { provisional, so_far, period, ..caller.ask() };
        let [_, end] = ask.edges(&caller.view, [None, at.as_ref().map(api::rows::text).as_deref()])?;
        let (at, written_at) = end.map(|end| (end.at, end.text)).unzip();
        let ask = Ask { at, ..ask }.pinned([self.funds_version, self.tokens_version, self.decoder_version]);
        let books =
            books.map(|file| books_options.books(caller, ask, None, import::Input::Memory(&file))).transpose()?;
        if let Some(file) = &books {
            tables.insert(0, books_table(&file.books)?);
        }
        Ok(SqlQuery {
            sql,
            ask,
            written_at,
            books,
            tables,
            summaries,
            format,
            is_streamed: self.stream.unwrap_or(true),
            with_ending: self.with_ending,
        })
    }
}

/// A request whose files have been read.
struct SqlQuery {
    sql: String,
    ask: Ask,
    written_at: Option<String>,
    books: Option<BooksFile>,
    tables: Vec<Extra>,
    summaries: Summaries,
    format: Format,
    is_streamed: bool,
    with_ending: bool,
}

#[derive(Default, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
enum Format {
    #[default]
    Json,
    Csv,
    Parquet,
}

/// One read-only SQL query.
#[utoipa::path(post, path = "/v1/sql", request_body = SqlRequest, responses(
    (status = OK, content((Object = "application/json"), (String = "text/csv"), ("application/vnd.apache.parquet")),
        description = "The bound, `columns`, `rows` and `warnings`; or a CSV or Parquet file. \
        `tables`, or a file's header `Own-Tables`, has the rows of each own table, and each column's type and sum. \
        A stream that fails ends with an `INCOMPLETE_EXPORT` line, and is broken off."),
    ApiError,
))]
async fn sql(
    State(node): App,
    version: Version,
    Extension(entry): Extension<Entry>,
    _: Params<NoParams>,
    request: Request,
) -> Result<Response> {
    let mut receiving = std::pin::pin!(Received::from_request(request, &node));
    let Received(mut request, body) = match tokio::time::timeout(PROMPT_BODY, &mut receiving).await {
        Ok(received) => received,
        Err(_) => (entry.stop_awaiting_body(), receiving.await).1,
    }?;
    let short = (body.length() <= SHORT_BODY_BYTES && entry.is_open()).then(|| body.short_json()?.ok()).flatten();
    let may_begin = short.as_ref().is_some_and(SqlRequest::is_plain);
    short.map_or_else(|| entry.stop_awaiting_body(), |short| entry.rename(short.sql));
    ahead::confirmed(&node, &mut request, may_begin, |caller| answer_sql(&node, version, &entry, caller, &body)).await
}

async fn answer_sql(node: &Node, version: Version, entry: &Entry, caller: Caller, body: &Content) -> Result<Response> {
    let SqlQuery { sql, ask, written_at, books, tables, summaries, format, is_streamed, with_ending } =
        match body.short_json::<SqlRequest>().transpose()?.filter(|request| !request.has_files()) {
            Some(request) => request.read(&caller, entry)?,
            None => body.read(|json| parse_json::<SqlRequest>(json)?.read(&caller, entry)).await?,
        };
    let (ask, unread) = match books {
        Some(file) => (dated_in_unit(node, &caller, ask, written_at.as_deref(), &file).await?, Unread::of(&file)),
        None => (ask, Unread::default()),
    };
    let view = caller.view.clone();
    let (content_type, write): (_, fn(query::Answer) -> _) = match format {
        Format::Json => {
            let (stamp, body) = if with_ending {
                let answer = node.engine.sql(view, &sql, ask, &caller.user, tables).await?;
                (answer.bound, answer.json_with_ending().await?)
            } else {
                node.engine.json(view, sql, ask, &caller.user, tables).await?
            };
            return Ok(unread.noted_on(bounded(stamp, ([(CONTENT_TYPE, JSON)], summaries.added_to(body)))));
        }
        Format::Csv => ("text/csv; charset=utf-8", query::Answer::csv),
        Format::Parquet => ("application/vnd.apache.parquet", query::Answer::parquet),
    };
    let answer = node.engine.sql(view, &sql, ask, &caller.user, tables).await?;
    let (stamp, parts) = (answer.bound, write(answer));
    let export = Export::prepare(parts.err_into(), version, is_streamed, &node.export_spool).await?;
    Ok(unread.noted_on(summaries.noted_on(bounded(stamp, export.send(content_type)))))
}

/// A page, which says so if its list is of one token, or starts after block 0.
fn stamped_page(bound: &Bound, cursor: &Cursor, counts: &Warnings, page: impl Serialize) -> Result<Response> {
    #[derive(Serialize)]
    struct Page<T> {
        #[serde(skip_serializing_if = "Option::is_none")]
        narrowed: Option<Narrowed>,
        #[serde(flatten)]
        page: T,
    }
    stamped(bound, counts, Page { narrowed: Narrowed::to(cursor.only, cursor.period_start), page })
}

fn books_table(books: &Books) -> Result<Extra> {
    let lines = books.funds.iter().flat_map(|(fund, balances)| {
        balances.totals().map(move |(token, amount)| (fund.clone(), token, amount.to_string()))
    });
    Ok(Extra::books(admission::Metered(lines))?)
}

/// The balances of a fund or a wallet: all of them, one `token`'s, or a page if there is a `limit` or a `cursor`.
#[utoipa::path(get, path = "/v1/holdings", params(Question), responses(
    (status = OK, body = Object, description = "The bound, `holdings` (`token`, `token_id`, `amount` and perhaps `negative` of each), \
        `warnings`, their counts `negative_balances`, `undecoded` and `unexplained`, and in a page `next`. A long answer is streamed, and broken off if it fails."),
    ApiError,
))]
async fn get_holdings(
    State(node): App,
    ahead: Ahead,
    caller: Caller,
    version: Version,
    Params(question): Params<Question>,
) -> Result<Response> {
    #[derive(Serialize)]
    struct Marked<T> {
        #[serde(flatten)]
        rest: T,
        #[serde(skip_serializing_if = "std::ops::Not::not")]
        omits_items: bool,
    }
    #[derive(Serialize)]
    struct Next {
        next: Option<String>,
    }
    if question.totals {
        return Box::pin(totals::of_holdings(&node, &caller, &question)).await;
    }
    let omits_items = question.items == Some(false);
    if omits_items && (question.every.is_some() || question.token.is_some()) {
        return Err(ApiError::invalid("`items=false` cannot be used with `every` or `token`"));
    }
    match question.every {
        Some(every) => {
            return Box::pin(series::reply::<holdings::Holding>(&node, &caller, version, &question, every)).await;
        }
        None if question.after.is_some() => {
            return Err(ApiError::invalid("holdings have an `after` only with `every`"));
        }
        None => {}
    }
    let is_paged = question.is_paged()?;
    let (bound, cursor) = match &question.cursor {
        Some(_) => question.page(&node, &caller, Start::OfHistory).await?,
        None => {
            let (subject, bound) = (question.subject(&caller)?, question.bound(&node, &caller).await?);
            let as_of = as_of(&bound);
            if let Some(asset) = question.asset(&caller, bound.tokens_version)? {
                let balances = node.holdings.holding(&as_of, &subject, asset).await?;
                return stamped(&bound, &balances.warnings, &balances);
            }
            if !is_paged {
                let (stamp, rows) = (bound.stamp(), ahead.rows(&node, &as_of, &subject, omits_items));
                let reply = parts::reply(
                    (stamp, Marked { rest: (), omits_items }),
                    "holdings",
                    rows.await?,
                    version,
                    &node.export_spool,
                    (&caller.user.name, node.engine.memory(&caller.user.name)),
                )
                .await?;
                return Ok(bounded(stamp, reply));
            }
            let first = Cursor::first_of_holdings(&as_of, subject).so_far_unless(bound.is_final);
            (bound, if omits_items { first.without_items() } else { first })
        }
    };
    let limit = question.limit.unwrap_or(DEFAULT_PAGE_ROWS);
    let BalancesPage { holdings, next, warnings } = node.holdings.holdings_page(&as_of(&bound), &cursor, limit).await?;
    let own = Marked { rest: Next { next }, omits_items: cursor.omits_items() };
    Ok(bounded(bound.stamp(), parts::page_of_balances((bound.stamp(), own), holdings, warnings)))
}

/// A page of a fund's balances by wallet, of one `token` or all.
#[utoipa::path(get, path = "/v1/holdings/wallets", params(Question), responses(
    (status = OK, body = Object, description = "The bound, `holdings` (`wallet`, `token` and `amount` of each), \
        the marks and `warnings` of holdings, and `next`: a cursor, or null."),
    ApiError,
))]
async fn holdings_by_wallet(State(node): App, caller: Caller, Params(question): Params<Question>) -> Result<Response> {
    let (bound, cursor) = question.page_by_wallet(&node, &caller).await?;
    let limit = question.limit.unwrap_or(DEFAULT_PAGE_ROWS);
    let page = node.holdings.holdings_by_wallet(&as_of(&bound), &cursor, limit).await?;
    stamped_page(&bound, &cursor, &page.warnings, &page)
}

/// A roll-forward from `after` through `at`: of each token, of one `token`, or a page if there is a `limit` or a `cursor`.
#[utoipa::path(get, path = "/v1/statement", params(Question), responses(
    (status = OK, body = Object, description = "The bound, `from_block`, the marks and `warnings` of holdings, and `lines`: \
        `token`, `opening`, `in`, `out`, `joined`, `left`, `closing` and `internal` of each."),
    ApiError,
))]
async fn statement(
    State(node): App,
    caller: Caller,
    version: Version,
    Params(question): Params<Question>,
) -> Result<Response> {
    #[derive(Serialize)]
    struct Head {
        from_block: corvid::Height,
    }
    if question.totals {
        return Box::pin(totals::of_statement(&node, &caller, &question)).await;
    } else if let Some(every) = question.every {
        return Box::pin(series::reply::<holdings::StatementLine>(&node, &caller, version, &question, every)).await;
    }
    if question.is_paged()? {
        let (bound, mut cursor) = question.page(&node, &caller, Start::OfPeriod).await?;
        if question.cursor.is_none() {
            cursor = Cursor::first_of_statement(&as_of(&bound), question.subject(&caller)?, cursor.from_block)
                .so_far_unless(bound.is_final);
        }
        let limit = question.limit.unwrap_or(DEFAULT_PAGE_ROWS);
        let page = node.holdings.statement_page(&as_of(&bound), &cursor, limit).await?;
        return stamped(&bound, &page.statement.warnings, &page);
    }
    let subject = question.subject(&caller)?;
    let Extent { from_block, bound, .. } = question.extent(&node, &caller).await?;
    let stamp = bound.stamp();
    if let Some(asset) = question.asset(&caller, bound.tokens_version)? {
        let line = node.holdings.statement_of_token(&as_of(&bound), &subject, from_block, asset).await?;
        return stamped(&bound, &line.warnings, &line);
    }
    let lines = node.holdings.statement_in_parts(&as_of(&bound), &subject, from_block, parts::render).await?;
    Ok(bounded(
        stamp,
        parts::reply(
            (stamp, Head { from_block }),
            "lines",
            lines,
            version,
            &node.export_spool,
            (&caller.user.name, node.engine.memory(&caller.user.name)),
        )
        .await?,
    ))
}

/// A page of movements with running balances, from `after` through `at`. Any node can give the next page.
#[utoipa::path(get, path = "/v1/movements", params(Question), responses(
    (status = OK, body = Object, description = "The bound, `movements` (each with its key, `movement_id`), the marks and \
        `warnings` of holdings, and `next`: a cursor, or null."),
    ApiError,
))]
async fn movements(
    State(node): App,
    Extension(pass): Extension<Pass>,
    caller: Caller,
    Params(question): Params<Question>,
) -> Result<Response> {
    let (bound, cursor) = question.page(&node, &caller, Start::OfPeriod).await?;
    let limit = question.limit.unwrap_or(DEFAULT_PAGE_ROWS);
    let page = node.holdings.movements(&as_of(&bound), &cursor, limit, &pass.memory()).await?;
    stamped_page(&bound, &cursor, &page.warnings, &page)
}

/// The unexplained events by contract and by event: of a fund, a wallet or a token, or else of all the user's funds.
#[utoipa::path(get, path = "/v1/unexplained/summary", params(Question), responses(
    (status = OK, body = Object, description = "The bound, `events`, `by_event` and `by_contract`. Each group has its \
        `event`, `topic0`, `cause`, number of `events`, and the `rule` that would explain it, or null."),
    ApiError,
))]
async fn unexplained_summary(
    State(node): App,
    Extension(pass): Extension<Pass>,
    caller: Caller,
    Params(question): Params<Question>,
) -> Result<Response> {
    let (bound, first) = question.page(&node, &caller, Start::OfHistory).await?;
    let as_of = as_of(&bound);
    let of_fund = |fund| Cursor::first(&as_of, Some(holdings::Subject::Fund(fund)), first.from_block, None);
    let lists = match (&first.subject, first.only) {
        (None, None) => caller.visible_funds(bound.funds_version).map(of_fund).collect(),
        _ => vec![first.clone()],
    };
    let summary = node.holdings.summarise(&as_of, lists, &pass.memory()).await?;
    stamped_page(&bound, &first, &Warnings::default(), summary)
}

/// A page of the events behind the mark `unexplained`: those that name a fund or wallet, those of a token, or both.
#[utoipa::path(get, path = "/v1/unexplained", params(Question), responses(
    (status = OK, body = Object, description = "The bound, `next`, and `events`: `block`, `tx_index`, `event_index`, \
        `tx_hash`, `token`, `topics` and `data` of each."),
    ApiError,
))]
async fn unexplained(State(node): App, caller: Caller, Params(question): Params<Question>) -> Result<Response> {
    let (bound, cursor) = question.page(&node, &caller, Start::OfHistory).await?;
    let limit = question.limit.unwrap_or(DEFAULT_PAGE_ROWS);
    let page = node.holdings.unexplained(&as_of(&bound), &cursor, limit).await?;
    stamped_page(&bound, &cursor, &Warnings::default(), page)
}
