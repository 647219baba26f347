//! Keeping three copies of every file: repair, draining, dropping surplus and rebalancing are all one kind of step.
//!
//! A holder pushes its own checked copy, under a new name from a lease of its own, and commits a round at a time.

mod plan;
#[cfg(test)]
mod tests;

use crate::Priority;
use crate::calls::{Confirm, Write};
use crate::disk::{Disk, Stored, blocking};
use crate::node::Local;
use crate::put::Parcel;
use futures::future::join_all;
use ledger::{File, FileId, Grant, LedgerError, NodeName, Nodes, Replica, Task, Work};
use net::Pulse;
use plan::{Planner, Step};
use std::collections::{BTreeMap, BTreeSet};
use std::time::{Duration, Instant};
use std::{collections::VecDeque, sync::Arc};
use tokio::time::{sleep, sleep_until};

/// The rest when there is nothing to do, and after a round that achieved nothing.
const IDLE_REST: Duration = Duration::from_secs(1);
const FAILED_REST: Duration = Duration::from_secs(3);

/// The most that a node sends for repair, which leaves it more than half of a gigabit link.
const BYTES_PER_MICROSECOND: u64 = 50;

/// What one upload may carry, unless it is of one larger file. It is held in memory, and synced in one go.
const PARCEL_BYTES: u64 = 16 << 20;
const PARCEL_FILES: usize = 32;

const CONFIRM_TIMEOUT: Duration = Duration::from_secs(10);

pub(crate) async fn run(node: &Local, disk: &Arc<Disk>) {
    let mut planner = Planner::new(node.name().clone());
    loop {
        let (view, steps);
        view = node.ledger.view();
        (steps, planner) = blocking(move || (planner.plan(&view, Instant::now()), planner)).await;
        if steps.is_empty() {
            sleep(IDLE_REST).await;
            continue;
        }
        match round(node, disk, &mut planner, &steps).await {
            Ok(done) if done >= steps.len() => {}
            Ok(_) => sleep(FAILED_REST).await,
            Err(error) => {
                tracing::warn!(%error, "a round of repair was not committed");
                sleep(FAILED_REST).await;
            }
        }
    }
}

/// Returns how many of the steps it carried out in full.
async fn round(node: &Local, disk: &Arc<Disk>, planner: &mut Planner, steps: &[Step]) -> Result<usize, LedgerError> {
    let nodes = node.ledger.view().nodes.clone();
    let grant = Grant::acquire(&node.ledger, Some(Task::Copy)).await?;
    let mut by_target = BTreeMap::<&NodeName, VecDeque<&File>>::new();
    for step in steps {
        step.add.iter().for_each(|target| by_target.entry(target).or_default().push_back(&step.file));
    }
    let mut added = BTreeMap::new();
    for (target, mut files) in by_target {
        let Some(address) = nodes.get(target).map(|store| &store.info.address) else { continue };
        while !files.is_empty() {
            let started = tokio::time::Instant::now();
            let parcel = pack(node, disk, &grant, &mut files).await;
            match node.send(address, &parcel, &Pulse::default()).await {
                Ok(incarnation) => added.extend(
                    (parcel.write.copies.iter())
                        .map(|copy| (copy.file, Replica { node: target.clone(), incarnation, name: copy.name })),
                ),
                Err(error) => {
                    tracing::warn!(%target, error, "cannot add copies");
                    planner.shun(target.clone(), Instant::now());
                    break;
                }
            }
            sleep_until(started + Duration::from_micros(parcel.size() / BYTES_PER_MICROSECOND)).await;
        }
    }
    let is_added = |step: &&Step| step.add.is_none() || added.contains_key(&step.file.id);
    let ready: Vec<&Step> = steps.iter().filter(is_added).collect();
    let dropped = safe_drops(node, &nodes, &ready).await;
    let done = ready.iter().filter(|step| step.drop.is_none()).count() + dropped.len();
    tracing::info!(added = added.len(), dropped = dropped.len(), "moving copies");
    match grant.commit(Vec::new(), Work::Copy { added: added.into_iter().collect(), dropped }).await {
        Ok(()) => Ok(done),
        Err(error) => {
            grant.release().await;
            Err(error)
        }
    }
}

/// Reads a parcel's worth of `files`. One that fails is left out: its loss is reported, and another holder takes over.
async fn pack(node: &Local, disk: &Arc<Disk>, grant: &Grant, files: &mut VecDeque<&File>) -> Parcel {
    let mut parcel = Parcel { write: Write { copies: Vec::new(), priority: Priority::Bulk }, bytes: Vec::new() };
    while parcel.size() < PARCEL_BYTES
        && parcel.bytes.len() < PARCEL_FILES
        && let Some(file) = files.pop_front()
    {
        if let Some(own) = Stored::on(node.name(), file)
            && let Ok(bytes) = disk.read(own, 0..own.bytes).await
        {
            parcel.write.copies.push(Stored::named(grant.next_name(), file));
            parcel.bytes.push(bytes);
        }
    }
    parcel
}

/// The drops whose files' other holders say that they have them. The ledger's word is not enough: a node that is
/// back with an empty disk is listed as up a moment before it reports its losses.
async fn safe_drops(node: &Local, nodes: &Nodes, steps: &[&Step]) -> Vec<(FileId, NodeName)> {
    let drops = steps.iter().filter_map(|step| Some((&step.file, step.drop.as_ref()?)));
    let mut relied_on = BTreeMap::<&NodeName, Vec<Stored>>::new();
    for (file, dropped) in drops.clone() {
        for other in file.copies.iter().filter(|other| other.node != *dropped && nodes.is_up(&other.node)) {
            relied_on.entry(&other.node).or_default().push(Stored::named(other.name, file));
        }
    }
    let doubts = relied_on.into_iter().map(|(holder, copies)| async move {
        let (address, confirm) = (&nodes.get(holder).expect("it is up").info.address, Confirm(copies));
        let reply = node.peers.call(address, &confirm, CONFIRM_TIMEOUT).await;
        if reply == Ok(Ok(())) { Vec::new() } else { confirm.0 }
    });
    let doubted: BTreeSet<FileId> = join_all(doubts).await.iter().flatten().map(|copy| copy.file).collect();
    drops.filter(|(file, _)| !doubted.contains(&file.id)).map(|(file, dropped)| (file.id, dropped.clone())).collect()
}
