//! Keeping a disk and the ledger in step: what is listed and absent is reported, and what can never be read is removed.
//!
//! A copy goes only when one state shows that it is not listed here and that no commit can list it any more, and the
//! reader floor has passed every unlisting up to that state. All three stay true once true, so a node whose view is
//! behind only collects later. No clock takes part.

use crate::blocking;
use crate::changes::Seen;
use crate::disk::{Disk, Stored};
use crate::node::Local;
use ledger::{Command, CopyName, FileId, Incarnation, NodeName, Revision, State};
use std::collections::{BTreeMap, BTreeSet};
use std::{io, sync::Arc, time::Duration};
use tokio::time::{Instant, sleep};

const TICK: Duration = Duration::from_millis(500);

/// How often the folder is listed again, for what has come or gone behind the store's back.
const SWEEP_INTERVAL: Duration = Duration::from_secs(300);

/// Losses in one ledger entry, which keeps it under 100 KB.
const LOSSES_PER_COMMAND: usize = 4096;

type Losses = BTreeSet<(FileId, CopyName)>;

struct Collector {
    node: NodeName,
    disk: Arc<Disk>,
    seen: Seen,
    listed: BTreeMap<CopyName, Stored>,
    /// What may be on disk and is not listed. Once it never can be, with the reader floor that lets it go.
    unlisted: BTreeMap<CopyName, Option<Revision>>,
    lost: Losses,
    last_sweep: Option<(Incarnation, Instant)>,
}

pub(crate) async fn run(node: &Local, disk: &Arc<Disk>) {
    let (seen, listed, unlisted, lost, last_sweep) = Default::default();
    let mut collector =
        Collector { node: node.name().clone(), disk: disk.clone(), seen, listed, unlisted, lost, last_sweep };
    loop {
        let view = node.ledger.view();
        collector = blocking(move || {
            if let Err(error) = collector.step(&view) {
                tracing::warn!(%error, "cannot collect files");
            }
            collector
        })
        .await;
        report_lost(node, collector.lost.iter().copied().collect()).await;
        sleep(TICK).await;
    }
}

/// A report that fails is made again, since the copies are then still listed.
async fn report_lost(node: &Local, copies: Vec<(FileId, CopyName)>) {
    for copies in copies.chunks(LOSSES_PER_COMMAND) {
        tracing::warn!(copies = copies.len(), "reporting lost copies");
        let incarnation = node.ledger.vitals().incarnation();
        let lose = Command::Lose { node: node.name().clone(), incarnation, copies: copies.to_vec() };
        if let Err(error) = node.ledger.submit(lose).await {
            return tracing::warn!(%error, "cannot report lost copies");
        }
    }
}

impl Collector {
    fn step(&mut self, state: &State) -> io::Result<()> {
        self.follow(state);
        self.note_on_disk(self.disk.take_created());
        self.lost.extend(self.disk.take_damaged());
        self.lost.retain(|(_, name)| self.listed.contains_key(name));
        // A node that has been removed may be about to register again, and keeps its files meanwhile.
        let Some(node) = state.nodes.get(&self.node) else { return Ok(()) };
        // The state that shows a registration lists every copy that earlier incarnations will ever have listed.
        if self.last_sweep.is_none_or(|(swept, at)| swept != node.incarnation || at.elapsed() > SWEEP_INTERVAL) {
            self.sweep()?;
            self.last_sweep = Some((node.incarnation, Instant::now()));
        }
        self.collect(state)
    }

    fn follow(&mut self, state: &State) {
        self.seen.advance(&state.files, |old, new| {
            if let Some(copy) = old.and_then(|file| Stored::on(&self.node, file)) {
                self.listed.remove(&copy.name);
                self.unlisted.insert(copy.name, None);
            }
            if let Some(copy) = new.and_then(|file| Stored::on(&self.node, file)) {
                self.unlisted.remove(&copy.name);
                self.listed.insert(copy.name, copy);
            }
        });
    }

    fn note_on_disk(&mut self, names: impl IntoIterator<Item = CopyName>) {
        for name in names.into_iter().filter(|name| !self.listed.contains_key(name)) {
            self.unlisted.entry(name).or_default();
        }
    }

    /// Whatever is listed was synced before the folder is read here, so its absence is a loss.
    fn sweep(&mut self) -> io::Result<()> {
        let inventory = self.disk.inventory()?;
        let absent = self.listed.values().filter(|copy| inventory.get(&copy.name) != Some(&Some(copy.bytes)));
        self.lost.extend(absent.map(|copy| (copy.file, copy.name)));
        self.note_on_disk(inventory.into_keys());
        Ok(())
    }

    fn collect(&mut self, state: &State) -> io::Result<()> {
        let mut result = Ok(());
        self.unlisted.retain(|&name, floor| {
            if state.leases.can_publish(name) {
                return true;
            }
            // It may have been listed and unlisted between two of our looks, so even a stranger waits for readers.
            let is_held = state.files.reader_floor < *floor.get_or_insert(state.files.last_unlisted);
            is_held || self.disk.remove(name).map_err(|error| result = Err(error)).is_err()
        });
        result
    }
}
