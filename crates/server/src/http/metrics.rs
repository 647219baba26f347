//! Prometheus metrics: the cluster's status as this node sees it, and this node's requests.

use super::App;
use super::error::{ApiError, Result};
use super::request::Caller;
use super::status::{self, observer};
use crate::node::{Node, VERSION};
use crate::restorable::Keeping;
use api::status::Status;
use axum::Extension;
use axum::extract::{MatchedPath, Request, State};
use axum::http::{StatusCode, header::CONTENT_TYPE, request::Parts};
use axum::middleware::Next;
use axum::response::{IntoResponse, Response};
use ledger::Ledger;
use prometheus_client::metrics::counter::ConstCounter;
use prometheus_client::metrics::family::Family;
use prometheus_client::metrics::gauge::ConstGauge;
use prometheus_client::metrics::histogram::{Histogram, exponential_buckets};
use prometheus_client::metrics::info::Info;
use prometheus_client::registry::Registry;
use std::sync::Arc;
use std::time::{Duration, Instant};
use utoipa_axum::{router::OpenApiRouter, routes};

const OPEN_METRICS: &str = "application/openmetrics-text; version=1.0.0; charset=utf-8";

pub fn routes() -> OpenApiRouter<Arc<Node>> {
    OpenApiRouter::new().routes(routes!(metrics))
}

/// The time to each reply's first byte, by path and status.
pub struct Requests(Family<[(&'static str, String); 2], Histogram>);

impl Default for Requests {
    fn default() -> Self {
        Self(Family::new_with_constructor(|| Histogram::new(exponential_buckets(0.001, 2.5, 12))))
    }
}

impl Requests {
    pub fn count(&self, path: &str, status: StatusCode, took: Duration) {
        let labels = [("path", path.to_owned()), ("status", status.as_str().to_owned())];
        self.0.get_or_create(&labels).observe(took.as_secs_f64());
    }
}

pub async fn observe(
    State(requests): State<Arc<Requests>>,
    path: MatchedPath,
    request: Request,
    next: Next,
) -> Response {
    let started = Instant::now();
    let (mut response, timing) = runtime::timed(next.run(request)).await;
    // A stranger is told nothing that could help to guess a token.
    if response.status().is_success() {
        response.headers_mut().insert("server-timing", timing.to_string().try_into().expect("it is ASCII"));
    }
    requests.count(path.as_str(), response.status(), started.elapsed());
    response
}

/// Metrics for Prometheus. A node that cannot confirm the token gives only `stalled`, `has_quorum`, `ledger_conflict`
/// and `archive_problem`.
#[utoipa::path(get, path = "/metrics", responses(
    (status = OK, body = String, content_type = "application/openmetrics-text"),
    ApiError,
))]
async fn metrics(State(node): App, Extension(requests): Extension<Arc<Requests>>, request: Parts) -> Result<Response> {
    let status = match observer(&node, &request).await {
        Ok(caller) => {
            // Alerts need only bad news, and a bucket would charge for a look at every scrape.
            let keeping = Keeping::known(&node, &caller.view);
            Some(status::read(&node, caller, &keeping).await)
        }
        Err(error) if error.is_busy() => return Err(error),
        Err(error)
            if error.code == "unavailable"
                && Caller::identify(node.ledger.last_known_view(), &request.headers).is_ok() =>
        {
            None
        }
        Err(error) => return Err(error),
    };
    let chain = ("chain_id".into(), status::chain_id(&node.ledger.last_known_view()).to_string().into());
    let mut registry = Registry::with_prefix_and_labels("ledgerproof", [chain].into_iter());
    let is_stalled = status.as_ref().is_none_or(|status| status.stalled.is_some());
    for (name, help, holds) in [
        ("stalled", "1 if W cannot advance, or blocks below it are lost", is_stalled),
        ("has_quorum", "1 if this node reaches a quorum of the ledger", status.is_some()),
        (
            "ledger_conflict",
            "1 if nodes disagree on what was committed",
            node.ledger.halt().is_some_and(|halt| *halt != consensus::Halt::TakenOver),
        ),
        ("archive_problem", "1 if this node finds the archive slow or unusable", node.archive.problem().is_some()),
    ] {
        registry.register(name, help, ConstGauge::new(u64::from(holds)));
    }
    if let Some(status) = status {
        register_status(&mut registry, &status);
        let build = Info::new([("node", status.node.clone()), ("version", VERSION.to_owned())]);
        registry.register("build", "This node's name, and its version of LedgerProof", build);
        let allowed = ConstGauge::new(node.ledger.view().chain_kind.oldest_watermark_seconds(status.chain_id));
        registry.register(
            "watermark_allowed_age_seconds",
            "The age that W stays under while its chain is healthy",
            allowed,
        );
        register_traffic(&mut registry, node.store.archive_traffic());
        registry.register("http_request_seconds", "Time to a reply's first byte", requests.0.clone());
    }
    let mut text = String::new();
    prometheus_client::encoding::text::encode(&mut text, &registry).map_err(ApiError::unavailable)?;
    Ok(([(CONTENT_TYPE, OPEN_METRICS)], text).into_response())
}

fn register_traffic(registry: &mut Registry, traffic: store::Traffic) {
    for (name, help, count) in [
        ("file_reads", "Reads of stored files by this node", traffic.file_reads),
        ("file_cache_misses", "Those that went to the archive", traffic.cache_misses),
        ("archive_file_reads", "Requests to read files from the archive", traffic.reads),
        ("archive_file_read_bytes", "The bytes that they asked for", traffic.read_bytes),
        ("archive_file_writes", "Objects of files written to the archive", traffic.writes),
        ("archive_file_written_bytes", "Their size", traffic.written_bytes),
    ] {
        registry.register(name, help, ConstCounter::new(count));
    }
}

fn register_status(registry: &mut Registry, status: &Status) {
    let count = |n: usize| n as u64;
    let watermark = status.watermark.as_ref();
    let watermark_time = watermark.and_then(|it| it.time.as_ref()?.parse::<jiff::Timestamp>().ok());
    let watermark_time = watermark_time.and_then(|time| u64::try_from(time.as_second()).ok());
    let gauges = [
        ("watermark_block", "W", watermark.and_then(|watermark| watermark.block)),
        ("watermark_events", "Events through W", watermark.map(|watermark| watermark.events)),
        ("watermark_time_seconds", "The Unix time of block W", watermark_time),
        ("settled_tip_block", "The newest checkpoint seen", watermark.and_then(|watermark| watermark.settled_tip)),
        ("provisional_tip_block", "The last block that a provisional answer can use", status.provisional_tip),
        ("lag_blocks", "Blocks from W to the settled tip. Absent while unknown", status.lag_blocks),
        ("conflict", "1 if two signed checkpoints conflict", Some(status.conflict.is_some().into())),
        ("archive_wait", "1 if changes and W wait for the archive", Some(status.archive.wait.is_some().into())),
        ("archive_waiting_bytes", "The size of the files that the archive lacks", Some(status.archive.waiting_bytes)),
        ("archive_missing_blocks", "Blocks through W that the archive lacks", Some(status.archive.missing_blocks)),
        ("archive_flaws", "Known reasons why a restore would lack something", Some(count(status.archive.flaws.len()))),
        ("unstored_kinds", "Kinds of data that the stores have too few copies of", Some(count(status.unstored.len()))),
        ("uncached_files", "Files that are read from the archive", Some(count(status.archive.uncached_files))),
        ("lacking_bytes", "Room that the stores lack to lose a zone", Some(status.archive.lacking_bytes)),
        ("lacking_index_bytes", "The same for the indexes alone", Some(status.archive.lacking_index_bytes)),
        ("is_leader", "1 on the ledger's leader", Some((status.leader.as_ref() == Some(&status.node)).into())),
        ("gaps", "Open gaps", Some(status.gaps)),
        ("lost_blocks", "Blocks through W that cannot be read", Some(status.lost_blocks)),
        ("under_replicated_files", "Files with too few copies up", Some(count(status.under_replicated))),
        ("stored_events", "Events stored, certified or not", Some(status.stored_events)),
        ("stored_bytes", "The size of one copy of everything", Some(status.stored_bytes)),
        ("segments", "Segments in the catalogue", Some(count(status.segments))),
        ("ranges_left", "Ranges that backfill has yet to store", Some(count(status.ranges_left))),
        ("index_backlog", "Background work that the indexes owe", Some(status.index_backlog)),
        ("nodes_down", "Nodes listed as down", Some(count(status.nodes.iter().filter(|node| !node.up).count()))),
        ("node_problems", "Distinct complaints from nodes", Some(count(status.problems.len()))),
    ];
    for (name, help, value) in gauges {
        value.into_iter().for_each(|value| registry.register(name, help, ConstGauge::new(value)));
    }
    registry.register(
        "fenced_commits",
        "Commits refused because their lease had ended",
        ConstCounter::new(status.fenced_commits),
    );
}
