//! Sending the archive the files that were committed without it.
//!
//! A file's first holder sends it, and the others stand in if that gets no further. The blocks of a checkpoint go as one pack
//! as soon as the last is stored. The chain signs them only later, so W seldom waits.

use super::{Archived, Setback};
use crate::chunks::Sums;
use crate::disk::Stored;
use crate::node::Local;
use crate::{blocking, holders};
use bytes::Bytes;
use corvid::CHECKPOINT_INTERVAL;
use futures::{StreamExt, stream};
use jobs::{Leases, Runner, Stalls, Worker, falls_to};
use ledger::{File, FileId, Grant, NodeName, State, Task, Work};
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;
use tokio::time::{Instant, sleep, timeout};

/// The least time between two plans, and the most.
const PLAN_SPACING: Duration = Duration::from_millis(20);
const PLAN_INTERVAL: Duration = Duration::from_millis(250);

/// The segments above W, and the other files, that one plan looks at.
const SEGMENTS_AHEAD: usize = 512;
const FILES_AHEAD: usize = 1024;

/// A pack is held in memory, and is closed once it has this much.
const PACK_BYTES: u64 = 32 << 20;
const PACK_FILES: usize = 1024;

/// The packs that a node sends at once, of each kind, and their size. Small ones spend their time in round trips.
const PACKS_AT_ONCE: usize = 32;
const BYTES_AT_ONCE: u64 = 4 * PACK_BYTES;

const READS_AT_ONCE: usize = 4;

/// How long a holder may get no further before the next stands in: if W waits for it, and otherwise.
const URGENT_PATIENCE: Duration = Duration::from_secs(2);
const PATIENCE: Duration = Duration::from_secs(30);

#[derive(Clone, PartialEq)]
struct Pack {
    /// Whether W needs its files.
    is_urgent: bool,
    files: BTreeSet<FileId>,
    bytes: u64,
}

struct Uploader<'a> {
    node: &'a Local,
    archived: &'a Archived,
}

pub(crate) async fn run(node: &Local, archived: &Archived) {
    let uploader = Uploader { node, archived };
    let (runner, mut stalls) = (Runner::new(&uploader, node.ledger.clone(), "uploading"), Stalls::default());
    let planner = async {
        loop {
            // Hundreds of workers may have no copies, and need not follow the catalogue.
            while !node.config.keeps_files && node.listed.lock().is_empty() {
                sleep(PATIENCE).await;
            }
            let view = node.ledger.view();
            // The first holder's link is probably as narrow, and a second upload of its pack would only take from that.
            let urgent_patience = if archived.do_writes_crawl() { PATIENCE } else { URGENT_PATIENCE };
            runner.offer(plan(&view, node.name(), &mut stalls, urgent_patience));
            let seen = view.revision;
            drop(view);
            _ = tokio::join!(
                sleep(PLAN_SPACING),
                timeout(PLAN_INTERVAL, async { _ = node.ledger.view_after(seen).await })
            );
        }
    };
    runner.run(planner).await;
}

/// The packs that fall to `node`, most urgent first.
fn plan(
    view: &State,
    node: &NodeName,
    stalls: &mut Stalls<(bool, NodeName), FileId>,
    urgent_patience: Duration,
) -> Vec<Pack> {
    let now = Instant::now();
    let with_holders = |(is_urgent, file)| {
        let order = Vec::from_iter(holders(&view.nodes, file).into_iter().map(|holder| &holder.info.name));
        Some(((is_urgent, (*order.first()?).clone()), file, order))
    };
    let due = Vec::from_iter(due(view).into_iter().filter_map(with_holders));
    stalls.observe(due.iter().map(|(queue, file, _)| (queue.clone(), file.id)), now);
    let (mut packs, mut open) = (Vec::<Pack>::new(), BTreeMap::new());
    for (queue @ (is_urgent, _), file, order) in &due {
        if !falls_to(node, order, stalls.of(queue, now), if *is_urgent { urgent_patience } else { PATIENCE }) {
            continue;
        }
        // The files of one lease are replaced together, so a pack of them is seldom kept for a small part of it.
        let nth = *open.entry((queue, file.id.epoch)).or_insert(packs.len());
        if nth == packs.len() {
            packs.push(Pack { is_urgent: *is_urgent, files: BTreeSet::new(), bytes: 0 });
        }
        packs[nth].files.insert(file.id);
        packs[nth].bytes += file.bytes;
        if packs[nth].bytes >= PACK_BYTES || packs[nth].files.len() >= PACK_FILES {
            open.remove(&(queue, file.id.epoch));
        }
    }
    packs
}

/// The first files that the archive should have by now, each with whether W needs it.
fn due(view: &State) -> Vec<(bool, &File)> {
    let (inventory, log) = (view.inventory(), &view.log);
    if inventory.unarchived.is_empty() {
        return Vec::new();
    }
    let stored_end = log.segments.get_max().map_or(0, |(_, last)| last.span().end);
    let end = log.frontier.max(stored_end - stored_end % CHECKPOINT_INTERVAL);
    let start = view.first_owed_block().unwrap_or(log.watermark_end());
    let awaited = log.segments.range(start..end).take(SEGMENTS_AHEAD).flat_map(|(_, it)| it.files());
    let urgent = Vec::from_iter(awaited.filter(|id| inventory.unarchived.contains(id)));
    let (is_urgent, tip) = (BTreeSet::from_iter(&urgent), view.leases.tip().map(|lease| lease.epoch));
    let is_due = |id: &&FileId| Some(id.epoch) != tip && !is_urgent.contains(id) && !inventory.lost.contains_key(*id);
    // What cannot be made again goes before the indexes.
    let originals = &inventory.unarchived_originals;
    let others = originals.iter().chain(inventory.unarchived.iter().filter(|id| !originals.contains(*id)));
    let others = others.filter(is_due).take(FILES_AHEAD).map(|id| (false, id));
    let all = urgent.iter().map(|id| (true, id)).chain(others);
    all.filter_map(|(is_urgent, id)| Some((is_urgent, view.files.get(*id)?))).collect()
}

impl Worker for Uploader<'_> {
    type Job = Pack;
    type Error = Setback;

    const LONGEST_PAUSE: Duration = Duration::from_secs(1);

    fn has_room(&self, pack: &Pack, running: &[Pack]) -> bool {
        let sizes = || running.iter().filter(|other| other.is_urgent == pack.is_urgent).map(|other| other.bytes);
        sizes().count() < PACKS_AT_ONCE && sizes().sum::<u64>() < BYTES_AT_ONCE
    }

    async fn perform(&self, pack: Pack, leases: &Leases) -> Result<(), Setback> {
        // During an outage this saves reading the files, and two entries of the ledger.
        if self.archived.is_troubled() {
            self.archived.archive.check().await?;
        }
        leases.hold(Task::Copy, async |grant| self.send(grant, &pack).await).await
    }

    fn problem(_: &Pack, error: &Setback) -> Option<String> {
        matches!(error, Setback::Archive(_)).then(|| error.to_string())
    }

    fn is_same(a: &Pack, b: &Pack) -> bool {
        !a.files.is_disjoint(&b.files)
    }
}

impl Uploader<'_> {
    /// A file that cannot be read is left out, so that it holds up no other.
    async fn send(&self, grant: &Grant, pack: &Pack) -> Result<(), Setback> {
        let (view, name) = (self.node.ledger.view(), grant.next_name());
        let files = pack.files.iter().filter_map(|id| view.files.get(*id)).filter(|it| it.archive_copy().is_none());
        let reads = Vec::from_iter(files.map(|file| async move {
            self.node.read(file, 0..file.bytes).await.map(|bytes| (Stored::named(name, file), bytes))
        }));
        let reads: Vec<_> = stream::iter(reads).buffered(READS_AT_ONCE).collect().await;
        drop(view);
        let unread = reads.iter().find_map(|read| read.clone().err());
        let with_sums = |(file, bytes): (Stored, Bytes)| {
            let sums = Sums::of(&bytes);
            (sums.file_hash() == file.hash).then_some((file, bytes, sums))
        };
        let files = blocking(move || Vec::from_iter(reads.into_iter().flatten().filter_map(with_sums))).await;
        if !files.is_empty() {
            let ids = Vec::from_iter(files.iter().map(|(file, ..)| file.file));
            let copies = self.archived.write(name, files, Default::default()).await?;
            grant.commit(Vec::new(), Work::Upload(ids.into_iter().zip(copies).collect())).await?;
        }
        unread.map_or(Ok(()), |error| Err(error.into()))
    }
}
