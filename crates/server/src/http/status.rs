//! W, the gaps, and the state of the cluster.

use super::App;
use super::error::{ApiError, Result};
use super::request::{self, Caller, NoParams, Params};
use super::stall::{archive_wait, stalled, watchers};
use crate::node::Node;
use crate::restorable::Keeping;
use api::status::{ArchiveStatus, LeaseStatus, NextDecoder, NodeStatus, Status, Watermark};
use axum::Json;
use axum::extract::State;
use axum::http::{HeaderMap, request::Parts};
use corvid::{Height, Span};
use ledger::{Ledger, Loss, SourceState, Task, keeping::Kind};
use serde::{Deserialize, Serialize};
use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;
use utoipa::IntoParams;
use utoipa_axum::{router::OpenApiRouter, routes};

/// How long status waits for a quorum before it reports that there is none.
const CONFIRM_TIMEOUT: Duration = Duration::from_secs(2);

/// The last part of that time, in which the members are asked whom they wait for.
const INQUIRY_TIME: Duration = Duration::from_secs(1);

const NO_QUORUM: &str = "this node cannot reach a quorum of the ledger";

const DEFAULT_GAP_ROWS: usize = 10_000;
const MAX_GAP_ROWS: usize = 100_000;

pub fn routes() -> OpenApiRouter<Arc<Node>> {
    OpenApiRouter::new().routes(routes!(watermark)).routes(routes!(status)).routes(routes!(gaps))
}

/// A restored cluster must not show a lower W than its predecessor did.
pub fn check_restored(view: &ledger::State) -> Result<()> {
    if !view.is_restoring() {
        return Ok(());
    }
    let mut goal = match view.restoring_to() {
        Some(block) => format!("block {block}"),
        None => "the chain's newest checkpoint, which not every endpoint has given yet".into(),
    };
    // The backup's own W is waited for in any case.
    if view.issued.is_none_or(|issued| issued.end() <= view.log.watermark_end()) && !view.log.gaps.is_empty() {
        goal += ". If the gap below it lasts, only a restore or resolve-conflict with --allow-lower-watermark ends the wait";
    }
    Err(ApiError::unavailable(format!("the cluster is being restored to {goal}")))
}

pub fn chain_id(view: &ledger::State) -> u64 {
    view.chain.unwrap_or_default().id
}

fn watermark_of(view: &ledger::State) -> Result<Watermark> {
    check_restored(view)?;
    let settled_tip = view.log.settled_tip().map(|checkpoint| checkpoint.height);
    let disputed_from = view.log.conflict.map(|_| view.log.certified_end());
    let chain_id = chain_id(view);
    let Some(watermark) = &view.log.watermark else {
        return Ok(Watermark { chain_id, settled_tip, disputed_from, ..Watermark::default() });
    };
    let time = i64::try_from(watermark.time).ok().and_then(|time| jiff::Timestamp::from_millisecond(time).ok());
    Ok(Watermark {
        chain_id,
        block: Some(watermark.checkpoint.height),
        block_hash: Some(watermark.checkpoint.hash),
        time: time.map(|time| time.to_string()),
        events: watermark.events,
        root: Some(watermark.tree.root()),
        settled_tip,
        disputed_from,
    })
}

/// Whoever asks how the node is. A node that cannot confirm the token says why, sooner than to a question.
pub async fn observer(node: &Node, request: &Parts) -> Result<Caller> {
    let caller = confirm(node, &request.headers).await?;
    super::admitting::take_turn(node, request, &caller).await.map(|()| caller)
}

async fn confirm(node: &Node, headers: &HeaderMap) -> Result<Caller> {
    request::present(node, headers).await?;
    let inquiry = async {
        tokio::time::sleep(CONFIRM_TIMEOUT - INQUIRY_TIME).await;
        tokio::join!(node.ledger.troubled_members(INQUIRY_TIME), tokio::time::sleep(INQUIRY_TIME)).0
    };
    let mut troubles = tokio::select! {
        biased;
        confirmed = node.ledger.confirmed_view() => match confirmed {
            Ok(view) => return Caller::identify(view, headers),
            Err(_) => Vec::new(),
        },
        troubles = inquiry => troubles,
    };
    troubles.extend(node.archive.problem());
    Err(ApiError::unavailable(match node.ledger.halt() {
        Some(halt) => halt.to_string(),
        None if troubles.is_empty() => NO_QUORUM.into(),
        None => format!("{NO_QUORUM}: {}", troubles.join("; ")),
    }))
}

pub async fn read(node: &Node, Caller { view, .. }: Caller, keeping: &Keeping) -> Status {
    let stalled = stalled(node, &view);
    let backlog = || accounts::backlog(&view) + accounts::emitters::tables_owed(&view) + locator::backlog(&view);
    let owed = || (backlog(), accounts::unindexed_events(&view));
    let (runs_owed, unindexed_events) = tokio::task::block_in_place(owed);
    let index_backlog = node.holdings.backlog().await + runs_owed + view.undecoded_segments();
    let Survey { nodes, inventory, losses, shortfall } = tokio::task::block_in_place(|| survey(node, &view));
    let (log, decoders) = (&view.log, &view.decoders);
    let certified_losses = &losses[..losses.partition_point(|(blocks, _)| blocks.start < log.watermark_end())];
    let reported_gaps = log.gaps.values().flatten().map(|gap| gap.events.map_or(1, |run| u64::from(run.count)));
    let own_problems = node.ledger.vitals().heartbeat(view.revision).problems;
    let mut problems = BTreeSet::from_iter(nodes.iter().flat_map(|node| node.problems.clone()).chain(own_problems));
    problems.extend(setup::zones::warnings(view.nodes.iter().map(|node| &node.info)));
    let leased_ranges = view.leases.iter().filter(|lease| matches!(lease.task, Task::Range(_))).count();
    let (leader, flaws) = (node.ledger.leader().map(|name| name.to_string()), keeping.flaws());
    Status {
        chain_id: chain_id(&view),
        chain_name: view.chain_kind.name(chain_id(&view)).map(String::from),
        node: node.ledger.vitals().node().to_string(),
        incarnation: node.ledger.vitals().incarnation().0,
        leader,
        tip_owner: view.leases.tip().map(|lease| lease.holder.to_string()),
        stalled,
        archive: ArchiveStatus {
            location: node.archive.location().into(),
            wait: archive_wait(node, &view),
            waiting_changes: view.record.waiting_changes(),
            waiting_files: inventory.unarchived.len(),
            waiting_bytes: inventory.unarchived_bytes,
            is_whole: flaws.is_empty(),
            flaws,
            missing_blocks: keeping.of(Kind::Blocks).unarchived,
            lacks_query_log: keeping.of(Kind::QueryLog).unarchived > 0,
            uncached_files: inventory.uncached.len(),
            lacking_bytes: shortfall.for_all,
            lacking_index_bytes: shortfall.for_indexes,
            lack_of_room: shortfall.describe(),
        },
        watermark: watermark_of(&view).ok(),
        restoring: check_restored(&view).err().map(|refusal| refusal.message),
        lag_blocks: lag(&view),
        provisional_tip: log.linked_end().checked_sub(1),
        under_replicated: inventory.under_replicated,
        query_log_under_replicated: keeping.of(Kind::QueryLog).unstored > 0,
        unstored: keeping.unstored(),
        gaps: reported_gaps.sum::<u64>() + (losses.len() + view.unreported_gaps().len()) as u64,
        lost_blocks: certified_losses.iter().map(|(blocks, _)| blocks.len()).sum(),
        first_lost_block: certified_losses.first().map(|(blocks, _)| blocks.start),
        segments: log.segments.len(),
        stored_events: log.stored_events,
        stored_bytes: view.files.bytes,
        ranges_left: log.pending.len() + leased_ranges,
        index_backlog,
        unindexed_events,
        fenced_commits: view.leases.fenced_commits,
        funds_version: view.funds.version.0,
        decoder_version: decoders.active.0,
        next_decoder: (decoders.active != decoders.newest())
            .then(|| NextDecoder { version: decoders.next().0, decoded_to: decoders.newest_decoded_to }),
        conflict: log.conflict,
        problems: problems.into_iter().collect(),
        nodes,
        leases: view.leases.iter().map(describe_lease).collect(),
    }
}

/// What the catalogue shows.
struct Survey {
    /// Each with what it holds.
    nodes: Vec<NodeStatus>,
    inventory: ledger::Inventory,
    /// The lost segments, in order.
    losses: Vec<(Span, Loss)>,
    shortfall: store::Shortfall,
}

fn survey(this: &Node, view: &ledger::State) -> Survey {
    let (members, inventory) = (this.ledger.members(), view.inventory());
    let describe = |node: &ledger::Node| {
        let (info, roles) = (&node.info, node.info.roles);
        let roles =
            [("ledger", roles.ledger), ("worker", roles.worker), ("store", roles.store), ("query", roles.query)];
        let usage = inventory.usage.get(&info.name).copied().unwrap_or_default();
        NodeStatus {
            name: info.name.to_string(),
            address: info.address.clone(),
            zone: info.zone.clone(),
            version: view.nodes.version(&info.name).map(String::from),
            roles: roles.iter().filter(|(_, has)| *has).map(|(name, _)| name.to_string()).collect(),
            up: node.health.up,
            writable: node.health.writable,
            draining: node.draining,
            voter: (!members.is_empty() || !info.roles.ledger)
                .then(|| members.iter().any(|member| member.voter && member.name == info.name)),
            files: usage.files,
            bytes: usage.bytes,
            problems: node.health.problems.clone(),
        }
    };
    let (nodes, losses) =
        (view.nodes.iter().map(describe).collect(), view.losses_in(Span::new(0, Height::MAX)).collect());
    let shortfall = if this.archive.is_bucket() { store::Shortfall::in_view(view) } else { Default::default() };
    Survey { nodes, inventory, losses, shortfall }
}

fn lag(view: &ledger::State) -> Option<u64> {
    let is_tip_confirmed = watchers(view).any(|node| node.health.source == SourceState::Current);
    Some(view.log.settled_tip().filter(|_| is_tip_confirmed)?.end() - view.log.watermark_end())
}

fn describe_lease(lease: &ledger::Lease) -> LeaseStatus {
    let (task, span) = match lease.task {
        Task::Range(span) => ("range", Some(span)),
        Task::Tip => ("tip", None),
        Task::Rewrite(span) => ("rewrite", Some(span)),
        Task::Decode(_, span) => ("decode", Some(span)),
        Task::Index(_) | Task::Accounts(..) | Task::Sums(_) | Task::Emitters(_) => ("index", None),
        Task::Locate(_) => ("locate", None),
        Task::Copy => ("copy", None),
        Task::Archive => ("archive", None),
        Task::Workpapers => ("workpapers", None),
        Task::Rest => ("rest", None),
    };
    let (from, to) = span.map(|span| (span.start, span.end)).unzip();
    LeaseStatus { epoch: lease.epoch.0, holder: lease.holder.to_string(), task: task.into(), from, to }
}

/// W. It never goes back, whichever nodes are asked.
#[utoipa::path(get, path = "/v1/watermark", responses((status = OK, body = Watermark), ApiError))]
async fn watermark(caller: Caller, _: Params<NoParams>) -> Result<Json<Watermark>> {
    watermark_of(&caller.view).map(Json)
}

/// Progress, nodes and leases, and why W is stalled if it is.
#[utoipa::path(get, path = "/v1/status", responses((status = OK, body = Status), ApiError))]
async fn status(State(node): App, request: Parts, _: Params<NoParams>) -> Result<Json<Status>> {
    let caller = observer(&node, &request).await?;
    let keeping = Keeping::witnessed(&node, &caller.view).await;
    Ok(Json(read(&node, caller, &keeping).await))
}

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
#[serde(deny_unknown_fields)]
struct GapParams {
    /// The `next` of the page before.
    after: Option<String>,
    /// 10,000 by default, and 100,000 at most.
    limit: Option<usize>,
}

#[derive(Serialize)]
struct Gaps {
    chain_id: u64,
    #[serde(flatten)]
    page: query::GapPage,
    #[serde(skip_serializing_if = "Option::is_none")]
    stalled: Option<String>,
}

/// Every open gap, in chain order.
#[utoipa::path(get, path = "/v1/gaps", params(GapParams), responses(
    (status = OK, body = Object, description = "`chain_id`. `gaps`: `block`, `tx_index`, `event_index`, `kind`, `last_block`, \
        `block_hash` and `note` of each. `next`: a cursor, if there are more. `stalled`: why W stands, if it does though there is no gap."),
    ApiError,
))]
async fn gaps(State(node): App, caller: Caller, Params(params): Params<GapParams>) -> Result<Json<Gaps>> {
    let after = params.after.map(|after| after.parse()).transpose()?;
    let limit = params.limit.unwrap_or(DEFAULT_GAP_ROWS).clamp(1, MAX_GAP_ROWS);
    // Finding the lost segments walks the catalogue.
    let page = node.engine.gaps(&caller.view, after, limit);
    let page = tokio::task::block_in_place(|| tokio::runtime::Handle::current().block_on(page));
    let has_none = after.is_none() && page.gaps.is_empty() && page.next.is_none();
    Ok(Json(Gaps {
        chain_id: chain_id(&caller.view),
        page,
        stalled: has_none.then(|| stalled(&node, &caller.view)).flatten(),
    }))
}

#[cfg(test)]
mod tests {
    use super::*;
    use ledger::{Command, LocalLedger, NodeInfo, Roles};

    #[test]
    fn a_kept_ledger_shows_no_w_though_it_never_had_a_backups() {
        let node = NodeInfo { name: "a".into(), address: String::new(), zone: None, roles: Roles::ALL };
        let ledger = LocalLedger::new(node);
        assert!(watermark_of(&ledger.view()).is_ok());
        ledger.apply(Command::AwaitSettledTip(true)).unwrap();
        assert!(watermark_of(&ledger.view()).is_err());
    }
}
