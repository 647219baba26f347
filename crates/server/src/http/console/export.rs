//! All pages of a list as one CSV file, the same that the command line writes.

use crate::http::App;
use crate::http::admitting::Pass;
use crate::http::error::{ApiError, Result};
use crate::http::export::Export;
use crate::http::logging::bounded;
use crate::http::question::{Question, Start};
use crate::http::request::{Caller, Params};
use crate::node::Node;
use crate::sql_holdings::as_of;
use api::rows::{MOVEMENT_COLUMNS, Narrowed, Rows, WALLET_COLUMNS};
use axum::Extension;
use axum::extract::State;
use axum::http::Version;
use axum::response::Response;
use bytes::Bytes;
use futures::{Stream, StreamExt, TryStreamExt, stream};
use holdings::{Cursor, MAX_PAGE_ROWS, Movement};
use query::{Bound, Csv};
use serde_json::json;
use std::sync::Arc;
use tokio::task::block_in_place;
use utoipa_axum::{router::OpenApiRouter, routes};

/// What a row of the page under way takes, mostly as a JSON value and as cells.
const ROW_BYTES: usize = 4 << 10;

pub fn routes() -> OpenApiRouter<Arc<Node>> {
    OpenApiRouter::new().routes(routes!(export_movements)).routes(routes!(wallets))
}

/// Every movement from `after` through `at`.
#[utoipa::path(get, path = "/v1/console/movements.csv", params(Question), responses(
    (status = OK, body = String, content_type = "text/csv"),
    ApiError,
))]
async fn export_movements(
    State(node): App,
    Extension(pass): Extension<Pass>,
    caller: Caller,
    Params(question): Params<Question>,
) -> Result<Response> {
    let (bound, first) = question.page(&node, &caller, Start::OfPeriod).await?;
    let lines = |rows: &[Movement]| {
        let mut csv = Csv::continued();
        block_in_place(|| Movement::add_to(rows, &mut csv));
        csv.take()
    };
    let pages = node.holdings.clone().all_movements(as_of(&bound), first.clone(), pass.memory(), lines);
    file(&node, &pass, &bound, MOVEMENT_COLUMNS, &first, pages.err_into()).await
}

/// Every balance of a fund's wallets.
#[utoipa::path(get, path = "/v1/console/wallets.csv", params(Question), responses(
    (status = OK, body = String, content_type = "text/csv"),
    ApiError,
))]
async fn wallets(
    State(node): App,
    Extension(pass): Extension<Pass>,
    caller: Caller,
    Params(question): Params<Question>,
) -> Result<Response> {
    let (bound, first) = question.page_by_wallet(&node, &caller).await?;
    let (service, as_of) = (node.holdings.clone(), as_of(&bound));
    let pages = stream::try_unfold((service, as_of, Some(first.clone())), async |(service, as_of, cursor)| {
        let Some(cursor) = cursor else { return Ok(None) };
        let page = service.holdings_by_wallet(&as_of, &cursor, MAX_PAGE_ROWS).await?;
        let lines = block_in_place(|| Rows::pick(&json!(page.holdings), WALLET_COLUMNS).add_to(&mut Csv::continued()));
        Ok(Some((lines, (service, as_of, page.next.as_deref().map(str::parse).transpose()?))))
    });
    file(&node, &pass, &bound, WALLET_COLUMNS, &first, pages).await
}

/// It is made whole before any of it is sent, so that a failure reaches the browser with its reason.
async fn file(
    node: &Node,
    pass: &Pass,
    bound: &Bound,
    columns: &'static str,
    first: &Cursor,
    pages: impl Stream<Item = Result<Bytes>> + Send + 'static,
) -> Result<Response> {
    pass.memory().try_take(MAX_PAGE_ROWS * ROW_BYTES)?;
    let part = Narrowed::to(first.only, first.period_start).unwrap_or_default().in_heading();
    let heading = Csv::narrowed(columns.split(' '), Some(bound.stamp()), &part).take();
    let parts = stream::iter([Ok(heading)]).chain(pages);
    let export = Export::prepare(parts, Version::HTTP_11, false, &node.export_spool).await?;
    Ok(bounded(bound.stamp(), export.send("text/csv; charset=utf-8")))
}
