//! Keeping three copies of every file: repair, draining, dropping surplus and rebalancing are all one kind of step.
//!
//! A holder pushes its own checked copy, under a new name from a lease of its own, and commits a round at a time.

mod balance;
mod handover;
mod plan;
mod space;
#[cfg(test)]
mod tests;

pub(crate) use plan::GRACE;

use crate::calls::AskTurn;
use crate::disk::{Disk, Stored};
use crate::node::Local;
use crate::put::Parcel;
use crate::{Chore, Priority, blocking};
use futures::{StreamExt, stream};
use ledger::{COPIES, File, FileCopy, FileId, Grant, LedgerError, NodeName, Nodes, Task, Work};
use parking_lot::Mutex;
use plan::{RepairPlanner, Step};
use std::collections::{BTreeMap, BTreeSet};
use std::time::{Duration, Instant};
use std::{ops::RangeInclusive, sync::Arc};
use tokio::time::{sleep, sleep_until};

/// The rest when there is nothing to do, and after a round that achieved nothing.
const IDLE_REST: Duration = Duration::from_millis(250);
const FAILED_REST: Duration = Duration::from_secs(3);

/// The most that a node sends for each core, if files are short of copies. Only two nodes can rebuild a lost one.
/// Look-ups rank above the threads that do it, and need the rest of the link.
const URGENT_BYTES_PER_MICROSECOND: u64 = 80;
const URGENT_CORES: RangeInclusive<u64> = 1..=4;

/// The most that a node sends for other files.
const CALM_BYTES_PER_MICROSECOND: u64 = 40;

/// How long a store may take to say when it has time for other files.
const TURN_PATIENCE: Duration = Duration::from_secs(3);

/// Uploads under way at once, so that a store that is slow to take one does not hold up the rest.
const UPLOADS: usize = 6;

/// What one upload may carry, unless it is of one larger file. It is held in memory, and synced in one go.
const PARCEL_BYTES: u64 = 16 << 20;
const PARCEL_FILES: usize = 32;

pub(crate) async fn run(node: &Local, disk: &Arc<Disk>) {
    let mut planner = RepairPlanner::new(node.name().clone());
    loop {
        node.config.rounds.begin(Chore::Repair);
        // Held through the round, so that no copy that it reads or asks about is collected meanwhile.
        let view = node.ledger.view();
        let (state, steps);
        state = view.clone();
        (steps, planner) = blocking(move || (planner.plan(&state, Instant::now()), planner)).await;
        let problem = || format!("{} has files that need another copy, and no store has room: add stores", node.name());
        node.ledger.vitals().set_problem("repair", (!planner.space.waiting.is_empty()).then(problem));
        let rest = if steps.is_empty() {
            IDLE_REST
        } else {
            let work = async |grant: &Grant| round(node, disk, grant, &mut planner, &steps).await;
            match jobs::leased(&node.ledger, Task::Copy, work).await {
                Ok(done) if done >= steps.len() => continue,
                Ok(_) => FAILED_REST,
                Err(error) => {
                    tracing::warn!(%error, "a round of repair was not committed");
                    FAILED_REST
                }
            }
        };
        drop(view);
        sleep(rest).await;
    }
}

/// Returns how many of the steps it carried out in full.
async fn round(
    node: &Local,
    disk: &Arc<Disk>,
    grant: &Grant,
    planner: &mut RepairPlanner,
    steps: &[Step],
) -> Result<usize, LedgerError> {
    let nodes = node.ledger.view().nodes.clone();
    let (added, failed) = add_copies(node, disk, &nodes, grant, steps).await;
    failed.into_iter().for_each(|store| planner.shun(store, Instant::now()));
    let is_added = |step: &&Step| step.add.iter().all(|store| added.contains_key(&(step.file.id, store.clone())));
    let ready: Vec<&Step> = steps.iter().filter(is_added).collect();
    let dropped = safe_drops(node, &nodes, ready.clone()).await;
    let is_done = |step: &&&Step| step.drop.is_empty() || dropped.iter().any(|(file, _)| *file == step.file.id);
    let done = ready.iter().filter(is_done).count();
    tracing::info!(added = added.len(), dropped = dropped.len(), "moving copies");
    let added = added.into_iter().map(|((file, _), receipt)| (file, receipt)).collect();
    grant.commit(Vec::new(), Work::Copy { added, dropped }).await.map(|()| done)
}

/// Returns the receipts, and the stores that failed.
async fn add_copies(
    node: &Local,
    disk: &Arc<Disk>,
    nodes: &Nodes,
    grant: &Grant,
    steps: &[Step],
) -> (BTreeMap<(FileId, NodeName), FileCopy>, BTreeSet<NodeName>) {
    let is_urgent = is_urgent(steps, nodes);
    let cores = runtime::cores() as u64;
    let urgent_pace = URGENT_BYTES_PER_MICROSECOND * cores.clamp(*URGENT_CORES.start(), *URGENT_CORES.end());
    let pace = if is_urgent { urgent_pace } else { CALM_BYTES_PER_MICROSECOND };
    let (added, failed) = (Mutex::new(BTreeMap::new()), Mutex::new(BTreeSet::new()));
    let busy = Mutex::new(BTreeSet::new());
    let next_start = Mutex::new(tokio::time::Instant::now());
    let upload = async |(target, files): (NodeName, Vec<File>)| {
        let is_free = |_: &_| !failed.lock().contains(&target) && !busy.lock().contains(&target);
        let Some(store) = nodes.get(&target).filter(is_free) else { return };
        let (address, bytes) = (store.info.callee(), files.iter().map(|file| file.bytes).sum::<u64>());
        let (start, end) = book(&mut next_start.lock(), Duration::from_micros(bytes / pace));
        sleep_until(start).await;
        if !is_urgent {
            match node.peers.call(&address, &AskTurn(bytes), TURN_PATIENCE + node.config.slack).await {
                Ok(Some(wait)) => sleep(wait).await,
                refusal => {
                    if refusal.is_ok() { &busy } else { &failed }.lock().insert(target);
                    return;
                }
            }
        }
        let parcel = pack(node, disk, grant, &files).await;
        match node.send_while_heard(&address, &parcel).await {
            Ok(incarnation) => added.lock().extend((parcel.copies.iter()).map(|copy| {
                ((copy.file, target.clone()), FileCopy { node: target.clone(), incarnation, name: copy.name })
            })),
            Err(error) => {
                tracing::warn!(store = %target, error, "cannot add copies");
                failed.lock().insert(target);
            }
        }
        sleep_until(end).await;
    };
    stream::iter(parcels(steps)).for_each_concurrent(UPLOADS, upload).await;
    (added.into_inner(), failed.into_inner())
}

/// While a whole zone is down, every store sends and receives at once, and has that zone's questions too. Only last copies hurry then.
fn is_urgent(steps: &[Step], nodes: &Nodes) -> bool {
    let stores = || nodes.iter().filter(|node| node.info.roles.store && node.info.zone.is_some());
    let up = BTreeSet::from_iter(stores().filter(|store| store.health.up).map(|store| &store.info.zone));
    let has_lost_zone = stores().any(|store| !up.contains(&store.info.zone));
    let is_last = |file: &File| file.copies_up(nodes) == 1 && file.archive_copy().is_none();
    steps.iter().any(|Step { file, .. }| file.is_under_replicated(nodes) && (!has_lost_zone || is_last(file)))
}

/// Takes the next `time` that is free, and returns its start and end.
fn book(free_from: &mut tokio::time::Instant, time: Duration) -> (tokio::time::Instant, tokio::time::Instant) {
    let start = tokio::time::Instant::now().max(*free_from);
    *free_from = start + time;
    (start, *free_from)
}

/// The files to send, with their targets, in lots of a parcel's worth.
fn parcels(steps: &[Step]) -> Vec<(NodeName, Vec<File>)> {
    let (mut parcels, mut open) = (Vec::new(), BTreeMap::<NodeName, Vec<File>>::new());
    for (target, file) in steps.iter().flat_map(|step| step.add.iter().map(|target| (target, &step.file))) {
        let files = open.entry(target.clone()).or_default();
        files.push(file.clone());
        if files.len() == PARCEL_FILES || files.iter().map(|file| file.bytes).sum::<u64>() >= PARCEL_BYTES {
            parcels.extend(open.remove_entry(target));
        }
    }
    parcels.into_iter().chain(open).collect()
}

/// A file that cannot be read is left out: its loss is reported, and another holder takes over.
async fn pack(node: &Local, disk: &Arc<Disk>, grant: &Grant, files: &[File]) -> Parcel {
    let mut parcel = Parcel::empty(Priority::Bulk, node.config.slack);
    for file in files {
        if let Some(own) = Stored::on(node.name(), file)
            && let Ok(bytes) = disk.read(own, 0..own.bytes).await
        {
            parcel.copies.push(Stored::named(grant.next_name(), file));
            parcel.bytes.push(bytes);
        }
    }
    parcel
}

/// The drops that may follow the additions of `steps`. A new copy was checked as it was written.
async fn safe_drops(node: &Local, nodes: &Nodes, mut steps: Vec<&Step>) -> Vec<(FileId, NodeName)> {
    let staying = |step: &Step| {
        step.file.copies.iter().filter(|copy| nodes.is_up(&copy.node) && !step.drop.contains(&copy.node)).count()
    };
    let leans_on_archive = |step: &Step| staying(step) + step.add.len() < step.file.copies_up(nodes).min(COPIES);
    steps.retain(|step| !step.drop.is_empty());
    if let Some(archived) = node.archived.as_ref().filter(|_| steps.iter().any(|step| leans_on_archive(step)))
        && !archived.is_there().await
    {
        steps.retain(|step| !leans_on_archive(step));
    }
    let leaving = Vec::from_iter(steps.iter().map(|step| (&step.file, &step.drop[..])));
    let whole = node.whole_on_other_stores(&leaving).await;
    steps.retain(|step| whole.contains(&step.file.id) || (staying(step) == 0 && !step.add.is_empty()));
    steps.iter().flat_map(|step| step.drop.iter().map(|holder| (step.file.id, holder.clone()))).collect()
}
