//! The query log, and the backup that holds it. Neither call keeps the whole log in memory.

use super::App;
use super::admin::note;
use super::error::{ApiError, Result};
use super::request::{Admin, Caller, Params};
use crate::node::Node;
use crate::query_log::Entry;
use crate::setup::Backup;
use axum::Json;
use axum::body::Body;
use axum::extract::State;
use axum::http::header::CONTENT_TYPE;
use axum::response::{IntoResponse, Response};
use futures::TryStreamExt;
use jiff::Timestamp;
use ledger::Ledger;
use serde::{Deserialize, Serialize};
use std::collections::BTreeSet;
use std::sync::Arc;
use utoipa::{IntoParams, ToSchema};
use utoipa_axum::{router::OpenApiRouter, routes};

/// The most entries in one reply, which is held whole: about 1 GB.
const MAX_ENTRIES: usize = 1_000_000;

pub fn routes() -> OpenApiRouter<Arc<Node>> {
    OpenApiRouter::new().routes(routes!(query_log)).routes(routes!(backup))
}

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
#[serde(deny_unknown_fields)]
struct Filter {
    user: Option<String>,
    /// Only entries at or after this RFC 3339 time.
    #[param(value_type = Option<String>)]
    since: Option<Timestamp>,
    /// Only entries before this one.
    #[param(value_type = Option<String>)]
    until: Option<Timestamp>,
    /// Only the newest so many.
    limit: Option<usize>,
}

impl Filter {
    fn admits(&self, entry: &Entry) -> bool {
        self.user.as_ref().is_none_or(|user| *user == entry.user)
            && self.since.is_none_or(|since| since <= entry.time)
            && self.until.is_none_or(|until| entry.time < until)
    }
}

#[derive(Serialize, ToSchema)]
struct Log {
    #[schema(value_type = Vec<Entry>)]
    entries: BTreeSet<Entry>,
    /// A note for each piece of the log that lost every copy, and may have held entries that were asked for.
    #[schema(value_type = Vec<Entry>)]
    losses: BTreeSet<Entry>,
}

/// Who asked what, at which bound, oldest first.
#[utoipa::path(get, path = "/v1/log", params(Filter), responses((status = OK, body = Log), ApiError))]
async fn query_log(State(node): App, _: Admin, Params(filter): Params<Filter>) -> Result<Json<Log>> {
    let mut batches = std::pin::pin!(node.query_log.entries().await.map_err(ApiError::unavailable)?);
    let (mut entries, mut losses) = (std::collections::BTreeMap::new(), BTreeSet::new());
    while let Some(batch) = batches.try_next().await.map_err(ApiError::unavailable)? {
        let (lost, asked): (Vec<_>, Vec<_>) = batch.into_iter().partition(Entry::is_loss);
        losses.extend(lost.into_iter().filter(|loss| filter.since.is_none_or(|since| since <= loss.time)));
        for entry in asked.into_iter().filter(|entry| filter.admits(entry)) {
            let kept = entries.entry((entry.time, entry.nonce)).or_insert_with(|| entry.clone());
            if kept.unfinished || entry.error.is_some() {
                *kept = entry;
            }
        }
        while filter.limit.is_some_and(|limit| entries.len() > limit) {
            entries.pop_first();
        }
        if entries.len() > MAX_ENTRIES {
            return Err(ApiError::limit(format!("over {MAX_ENTRIES} entries match: narrow `since` and `until`")));
        }
    }
    Ok(Json(Log { entries: entries.into_values().collect(), losses }))
}

/// What the chain cannot give again, for `ledgerproof restore`. It holds the signing key, so keep it secret.
#[utoipa::path(get, path = "/v1/backup", responses(
    (status = OK, body = Object, description = "A streamed file, whose transfer is broken off if a part cannot be read."),
    ApiError,
))]
async fn backup(State(node): App, Admin(Caller { user, .. }): Admin) -> Result<Response> {
    note(&node, &user, "take a backup".into()).await?;
    let query_log = node.query_log.entries().await.map_err(ApiError::unavailable)?;
    let genesis = node.ledger.view().genesis().expect("the caller was found in a founded ledger");
    Ok(([(CONTENT_TYPE, "application/json")], Body::from_stream(Backup::stream(genesis, query_log))).into_response())
}
