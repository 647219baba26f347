//! The query log, which is streamed, and backups.

use super::App;
use super::error::{ApiError, Result};
use super::request::{Admin, Caller, NoParams, Params};
use crate::node::Node;
use crate::restorable::archive_flaws;
use axum::body::Body;
use axum::extract::State;
use axum::http::header::CONTENT_TYPE;
use axum::response::{IntoResponse, Response};
use futures::{Stream, StreamExt};
use jiff::Timestamp;
use ledger::{Ledger, SigningSecret};
use query_log::{Entry, Filter, json};
use serde::Deserialize;
use setup::{Backup, NamedArchive};
use std::convert::Infallible;
use std::sync::Arc;
use tokio::task::block_in_place;
use utoipa::{IntoParams, ToSchema};
use utoipa_axum::{router::OpenApiRouter, routes};

pub fn routes() -> OpenApiRouter<Arc<Node>> {
    OpenApiRouter::new().routes(routes!(query_log)).routes(routes!(backup))
}

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
#[serde(deny_unknown_fields)]
struct Selection {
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

#[derive(ToSchema)]
#[expect(dead_code, reason = "it describes a reply that is never held whole")]
struct Log {
    entries: Vec<Entry>,
    /// Where entries of the period asked for may be missing: `node` (null for any), `since` (null from the start),
    /// `until` and `error` of each.
    #[schema(value_type = Vec<Object>)]
    losses: Vec<query_log::Loss>,
}

/// Who asked what, at which bound, oldest first.
#[utoipa::path(get, path = "/v1/log", params(Selection), responses((status = OK, body = Log), ApiError))]
async fn query_log(State(node): App, admin: Admin, Params(selection): Params<Selection>) -> Result<Response> {
    drop(admin);
    let Selection { user, since, until, limit } = selection;
    let reading = node.query_log.read(Filter { user, since, until }, limit).await.map_err(ApiError::unavailable)?;
    Ok(send(json::write(reading)))
}

/// A file for `ledgerproof restore`. It holds the signing key and the keys to the archive, so keep it secret.
#[utoipa::path(get, path = "/v1/backup", responses(
    (status = OK, body = Object, description = "A file. The archive is whole only if there are no `archive_flaws`, and no `losses` of the query log."),
    ApiError,
))]
async fn backup(State(node): App, Admin(Caller { user, view }): Admin, _: Params<NoParams>) -> Result<Response> {
    drop(view);
    let (losses, files) =
        tokio::join!(node.query_log.back_up(&user.name), store::check_archive(&*node.ledger, &node.peers));
    let flaws = archive_flaws(&node, &files).await;
    let view = node.ledger.view();
    let mut genesis = ingest::genesis(&view, &*node.store).await.expect("the caller was found in a founded ledger");
    genesis.access.signing_key = SigningSecret::Plain(node.signing_secret(&view).map_err(ApiError::unavailable)?);
    genesis.workpapers = Some(view.workpapers.for_backup()).filter(|head| !head.parts.is_empty());
    let mut backup = Backup::new(genesis);
    backup.has_shared_secret = matches!(view.access.signing_key, SigningSecret::Plain(_));
    (backup.losses, backup.archive_flaws) = (losses.map_err(ApiError::unavailable)?, flaws);
    let archive = NamedArchive::new(&node.archive, &node.keys, &view, node.query_log.last_round_time().await);
    backup.archive = Some(archive.map_err(ApiError::unavailable)?);
    let papers = futures::stream::iter(Vec::from_iter(view.workpapers.papers.keys().copied())).then(move |paper| {
        let (node, view) = (node.clone(), view.clone());
        async move { (paper, node.workpapers.file(&view, paper).await.ok()) }
    });
    Ok(send(block_in_place(|| backup.stream(papers.boxed()))))
}

/// It cannot fail midway: a piece that cannot be read becomes one of the losses.
fn send(text: impl Stream<Item = Vec<u8>> + Send + 'static) -> Response {
    ([(CONTENT_TYPE, "application/json")], Body::from_stream(text.map(Ok::<_, Infallible>))).into_response()
}
