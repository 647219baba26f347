//! The console's files, and the calls that only it makes.

mod chart;
mod export;
mod map;

use super::App;
use super::error::{ApiError, Result};
use super::logging::bounded;
use super::question::Question;
use super::request::{Caller, NoParams, Params};
use crate::node::Node;
use axum::Json;
use axum::extract::State;
use axum::http::header::{CACHE_CONTROL, CONTENT_SECURITY_POLICY, CONTENT_TYPE, X_CONTENT_TYPE_OPTIONS};
use axum::http::request::Parts;
use axum::response::Response;
use axum::routing::get;
use base64::prelude::{BASE64_STANDARD, Engine};
use query::{Ask, Extent};
use serde::Serialize;
use sha2::{Digest, Sha256};
use std::sync::Arc;
use tokio::task::block_in_place;
use utoipa::ToSchema;
use utoipa_axum::{router::OpenApiRouter, routes};

macro_rules! files {
    ($content_type:literal: $($name:literal),*) => {
        [$((concat!("/console/", $name), $content_type, include_str!(concat!("../../console/app/", $name)))),*]
    };
}

pub fn routes() -> OpenApiRouter<Arc<Node>> {
    // A certificate's page opens under the console's policy.
    let policy = format!(
        "default-src 'none'; script-src 'self'; style-src 'self' 'sha256-{}'; img-src 'self'; connect-src 'self'; \
         base-uri 'none'; form-action 'none'; frame-ancestors 'none'; require-trusted-types-for 'script'",
        BASE64_STANDARD.encode(Sha256::digest(evidence::PAGE_STYLE))
    );
    let page = [("/", "text/html; charset=utf-8", include_str!("../../console/app/index.html"))];
    let icon = files!("image/svg+xml": "icon.svg");
    let styles = files!("text/css; charset=utf-8": "base.css", "parts.css", "figures.css");
    let scripts = files!("text/javascript; charset=utf-8":
        "access.js", "account.js", "api.js", "bound.js", "certificate.js", "changes.js", "chart.js", "cluster.js",
        "comparison.js", "dom.js", "export.js", "find.js", "format.js", "fund.js", "funds.js", "gaps.js", "holdings.js",
        "import.js", "links.js", "login.js", "main.js", "map.js", "matching.js", "materiality.js", "movements.js",
        "overview.js", "paging.js", "picker.js", "progress.js", "reconcile.js", "route.js", "sharing.js", "sql.js",
        "sqlfiles.js", "statement.js", "states.js", "table.js", "transaction.js", "unexplained.js", "values.js",
        "wallets.js", "intervals.js", "period.js", "periods.js", "warnings.js", "breaks.js", "confirmation.js",
        "saving.js", "signoff.js"
    );
    let mut router = OpenApiRouter::new()
        .routes(routes!(chain))
        .routes(routes!(tables))
        .routes(routes!(balances))
        .merge(export::routes());
    for (path, content_type, text) in page.into_iter().chain(icon).chain(styles).chain(scripts) {
        let fixed = [(CONTENT_TYPE, content_type), (X_CONTENT_TYPE_OPTIONS, "nosniff"), (CACHE_CONTROL, "no-cache")];
        router = router.route(path, get((fixed, [(CONTENT_SECURITY_POLICY, policy.clone())], text)));
    }
    router
}

/// The state of every block, in a bounded number of cells, and the latest forks.
#[utoipa::path(get, path = "/v1/console/chain", responses((status = OK, body = map::ChainMap), ApiError))]
async fn chain(State(node): App, request: Parts, _: Params<NoParams>) -> Result<Json<map::ChainMap>> {
    let Caller { view, .. } = super::status::observer(&node, &request).await?;
    Ok(Json(block_in_place(|| map::ChainMap::of(&view))))
}

#[derive(Serialize, ToSchema)]
struct Table {
    name: String,
    /// Each column's name and SQL type.
    columns: Vec<(String, String)>,
}

/// The tables that SQL can read.
#[utoipa::path(get, path = "/v1/console/tables", responses((status = OK, body = Vec<Table>), ApiError))]
async fn tables(State(node): App, caller: Caller, _: Params<NoParams>) -> Result<Json<Vec<Table>>> {
    let session = node.engine.session(node.engine.pin(Ask::default()).await?, &caller.user);
    let tables = session.tables().into_iter().map(|(name, schema)| {
        let columns = schema.fields().iter().map(|it| (it.name().clone(), query::type_name(it.data_type()).into()));
        Table { name, columns: columns.collect() }
    });
    Ok(Json(tables.collect()))
}

/// The balance of one `token` at evenly spaced blocks, from `after` through `at`.
#[utoipa::path(get, path = "/v1/console/balances", params(Question), responses(
    (status = OK, body = Object, description = "`symbol`, `decimals`, and `points`: `block`, `time` and `amount` of each."),
    ApiError,
))]
async fn balances(State(node): App, caller: Caller, Params(question): Params<Question>) -> Result<Response> {
    let subject = question.subject(&caller)?;
    let Extent { from_block, bound, .. } = question.extent(&node, &caller).await?;
    let asset = question.asset(&caller, bound.tokens_version)?.ok_or_else(|| ApiError::invalid("name a token"))?;
    let series = chart::Series::read(&node, &bound, &subject, asset, from_block.saturating_sub(1)).await?;
    Ok(bounded(bound.stamp(), Json(series)))
}
