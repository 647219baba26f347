//! Keeping a disk and the ledger in step: what is listed and absent is reported, and what can never be read is removed.
//!
//! A copy goes only when one state shows that it is not listed here, that its file does not need it as a spare and that
//! no commit can list it any more, and the reader floor has passed every unlisting up to that state. Only this loop can
//! then have it listed again, so a node whose view is behind only collects later. No clock takes part.
//! A full disk does not wait for readers that can turn to the bucket.
//! What a lost ledger may have listed also waits for the query log: see `strays`.

use crate::archived::room::FULL;
use crate::changes::Seen;
use crate::disk::{Disk, Stored};
use crate::node::Local;
use crate::refill::Refill;
use crate::repair::GRACE;
use crate::spares::Spares;
use crate::{Chore, blocking};
use futures::future::{Fuse, FusedFuture, FutureExt};
use imbl::OrdMap;
use ledger::{Command, CopyName, Epoch, File, FileId, Incarnation, LedgerError, NodeName, Revision, State};
use std::collections::{BTreeMap, BTreeSet};
use std::sync::atomic::Ordering;
use std::{io, sync::Arc, time::Duration};
use tokio::time::{Instant, sleep, timeout};

const TICK: Duration = Duration::from_millis(500);

/// How often the folder is listed again, for what has come or gone behind the store's back.
const SWEEP_INTERVAL: Duration = Duration::from_secs(300);

/// How soon it is listed after a failed read, since a disk seldom loses one copy alone.
const SWEEP_AFTER_DAMAGE: Duration = Duration::from_secs(5);

/// A cold disk gives about 13,000 a second.
const MOST_SIZES_AT_START: usize = 2048;

/// Copies in one ledger entry, which keeps it under 100 KB.
const COPIES_PER_COMMAND: usize = 4096;

type Losses = BTreeSet<(FileId, CopyName)>;

struct Collector {
    node: NodeName,
    disk: Arc<Disk>,
    seen: Seen,
    listed: OrdMap<CopyName, Stored>,
    /// What may be on disk and is not listed. Once it never can be, with the reader floor that lets it go.
    unlisted: BTreeMap<CopyName, Option<Revision>>,
    listed_bytes: u64,
    /// Those of the unlisted whose files are in a bucket.
    evicted: BTreeMap<CopyName, File>,
    /// Those of the unlisted that may be copies of listed files.
    spares: Spares,
    /// Spares for which a request to list them went unanswered. It may be applied until this process is succeeded.
    offered: BTreeMap<CopyName, FileId>,
    lost: Losses,
    refill: Refill,
    /// The incarnation that the last sweep was for, and when the next is due.
    swept: Option<(Incarnation, Instant)>,
    /// The last epoch that a lost ledger may have used, as far as it has seen.
    lost_epoch: Epoch,
    unreadable_since: Option<Instant>,
}

pub(crate) async fn run(node: &Local, disk: &Arc<Disk>) {
    let mut collector = Collector::new(node.name().clone(), disk.clone());
    // It goes on between rounds, since reports of losses must not wait for a slow store or archive.
    let mut proving = std::pin::pin!(Fuse::terminated());
    loop {
        node.config.rounds.begin(Chore::Collection);
        let view = node.ledger.view();
        collector = blocking(move || {
            if let Err(error) = collector.step(&view) {
                tracing::warn!(%error, "cannot collect files");
            }
            collector
        })
        .await;
        *node.listed.lock() = collector.listed.clone();
        let known_bytes = collector.listed_bytes + collector.evicted.values().map(|file| file.bytes).sum::<u64>();
        node.unlisted_bytes.store(disk.health.held_bytes().saturating_sub(known_bytes), Ordering::Relaxed);
        let is_waiting = collector.refill.is_waiting();
        node.is_refilled.store(is_waiting == Some(false), Ordering::Relaxed);
        let problem = (is_waiting == Some(true)).then(|| "its store waits for lost copies to be made again".into());
        node.ledger.vitals().set_problem("refill", problem);
        report_lost(node, &Vec::from_iter(collector.lost.iter().copied())).await;
        // A clone, because a view would keep every node from collecting while this disk is slow to answer.
        let state = State::clone(&node.ledger.view());
        let whole = collector.spares.read_again(disk, &state).await;
        let regain = |node, incarnation, copies| Command::Regain { node, incarnation, copies };
        if let Err(LedgerError::Unavailable(_)) = report(node, "regained", &whole, regain).await {
            collector.offered.extend(whole.into_iter().map(|(file, name)| (name, file)));
        }
        if proving.is_terminated() {
            proving.set(prove(node, collector.spares.take_to_prove(&state)).fuse());
        }
        let (proven, ()) = tokio::join!(timeout(TICK, &mut proving), sleep(TICK));
        collector.spares.note_whole_elsewhere(&proven.unwrap_or_default());
    }
}

pub(crate) async fn report_lost(node: &Local, copies: &[(FileId, CopyName)]) {
    report(node, "lost", copies, |node, incarnation, copies| Command::Lose { node, incarnation, copies }).await.ok();
}

/// A report that fails is made again, since the ledger's list then still differs from the disk.
async fn report(
    node: &Local,
    what: &str,
    copies: &[(FileId, CopyName)],
    command: fn(NodeName, Incarnation, Vec<(FileId, CopyName)>) -> Command,
) -> Result<(), LedgerError> {
    for copies in copies.chunks(COPIES_PER_COMMAND) {
        tracing::warn!(copies = copies.len(), "reporting {what} copies");
        let command = command(node.name().clone(), node.ledger.vitals().incarnation(), copies.to_vec());
        node.ledger.submit(command).await.inspect_err(|error| tracing::warn!(%error, "cannot report {what} copies"))?;
    }
    Ok(())
}

/// Those of `files` that have a whole copy elsewhere than on this node.
async fn prove(node: &Local, files: Vec<File>) -> BTreeSet<FileId> {
    let leaving = Vec::from_iter(files.iter().map(|file| (file, std::slice::from_ref(node.name()))));
    node.whole_elsewhere(&leaving).await
}

/// A later upload has a lease of its own.
fn was_committed_with_its_pack(file: &File) -> bool {
    file.archived.is_some_and(|copy| copy.pack.epoch == file.id.epoch)
}

impl Collector {
    fn new(node: NodeName, disk: Arc<Disk>) -> Self {
        let (seen, listed, unlisted, spares, offered, lost, swept, lost_epoch, unreadable_since) = Default::default();
        let (refill, listed_bytes, evicted) = (Refill::new(disk.refill_mark()), 0, BTreeMap::new());
        Self {
            node,
            disk,
            seen,
            listed,
            unlisted,
            listed_bytes,
            evicted,
            spares,
            offered,
            lost,
            refill,
            swept,
            lost_epoch,
            unreadable_since,
        }
    }

    fn step(&mut self, state: &State) -> io::Result<()> {
        self.follow(state);
        self.note_on_disk(self.disk.take_created());
        self.note_damaged();
        self.lost.retain(|(_, name)| self.listed.contains_key(name));
        self.offered.retain(|_, file| state.files.get(*file).is_some());
        self.review_spares(state);
        // A node that has been removed may be about to register again, and keeps its files meanwhile.
        let Some(node) = state.nodes.get(&self.node) else { return Ok(()) };
        // Files that were waiting for their commit may turn out to be a lost ledger's.
        if std::mem::replace(&mut self.lost_epoch, state.accepted_losses.last_epoch) != self.lost_epoch {
            self.unlisted.clear();
            self.swept = None;
        }
        // The state that shows a registration lists every copy that earlier incarnations will ever have listed.
        if self.swept.is_none_or(|(incarnation, due)| incarnation != node.incarnation || due <= Instant::now()) {
            let rest = if self.is_in_a_hurry() { Duration::ZERO } else { SWEEP_INTERVAL };
            self.sweep(state)?;
            self.swept = Some((node.incarnation, Instant::now() + rest));
        }
        if self.lost.is_empty() {
            self.refill.end_if_repaired(&self.node, state, Instant::now().into());
        }
        self.collect(state)
    }

    /// A reader with an earlier view may have looked for a copy that was since evicted. That is no damage.
    fn note_damaged(&mut self) {
        for ((file, name), cause) in self.disk.take_damaged() {
            if self.listed.contains_key(&name) {
                tracing::warn!(copy = %name, cause, "a copy is absent, unreadable or damaged");
                self.lost.insert((file, name));
                self.swept =
                    self.swept.map(|(incarnation, due)| (incarnation, due.min(Instant::now() + SWEEP_AFTER_DAMAGE)));
            }
        }
    }

    /// A copy here that is about to be reported lost does not stand in for a spare.
    fn review_spares(&mut self, state: &State) {
        let is_here =
            |file: &File| file.copy_on(&self.node).is_some_and(|own| !self.lost.contains(&(file.id, own.name)));
        self.spares.review(state, is_here);
    }

    fn follow(&mut self, state: &State) {
        self.seen.advance(&state.files, |old, new| {
            if let Some(copy) = old.and_then(|file| Stored::on(&self.node, file)) {
                self.listed.remove(&copy.name);
                self.unlisted.insert(copy.name, None);
                self.spares.add(copy.name, copy.file, self.lost.contains(&(copy.file, copy.name)));
                self.listed_bytes -= copy.bytes;
                self.evicted.extend(new.filter(|file| file.is_in_bucket()).map(|file| (copy.name, file.clone())));
            }
            if let Some(copy) = new.and_then(|file| Stored::on(&self.node, file)) {
                self.unlisted.remove(&copy.name);
                self.evicted.remove(&copy.name);
                self.spares.remove(copy.name);
                self.listed.insert(copy.name, copy);
                self.listed_bytes += copy.bytes;
            }
        });
    }

    fn note_on_disk(&mut self, names: impl IntoIterator<Item = CopyName>) {
        for name in names.into_iter().filter(|name| !self.listed.contains_key(name)) {
            self.unlisted.entry(name).or_default();
        }
    }

    /// The node is not ready until its first sweep has ended. So on a large disk that one reads only the listed copies'
    /// names, and the next one their sizes.
    fn is_in_a_hurry(&self) -> bool {
        self.refill.is_waiting().is_none() && self.listed.len() > MOST_SIZES_AT_START
    }

    /// Whatever is listed was synced before the folder is read here, so its absence is a loss.
    ///
    /// A folder that cannot be listed has the grace of a node that is down, and then each copy is looked for by name.
    fn sweep(&mut self, state: &State) -> io::Result<()> {
        let is_in_a_hurry = self.is_in_a_hurry();
        let assumed = |name| self.listed.get(&name).filter(|_| is_in_a_hurry).map(|copy| copy.bytes);
        let inventory = self.disk.inventory(assumed).inspect_err(|_| {
            if self.unreadable_since.get_or_insert_with(Instant::now).elapsed() > GRACE {
                let absent = self.listed.values().filter(|copy| self.disk.size(copy.name) != Some(copy.bytes));
                self.lost.extend(absent.map(|copy| (copy.file, copy.name)));
            }
        })?;
        self.unreadable_since = None;
        let absent = self.listed.values().filter(|copy| inventory.get(&copy.name) != Some(&Some(copy.bytes)));
        self.lost.extend(absent.map(|copy| (copy.file, copy.name)));
        self.refill.begin(inventory.is_empty(), !self.lost.is_empty());
        let is_known = |name| self.listed.contains_key(&name) || self.unlisted.contains_key(&name);
        let copies = inventory.iter().filter_map(|(&name, &bytes)| Some((name, bytes?)));
        let strangers = Vec::from_iter(copies.filter(|&(name, _)| !is_known(name) && !state.leases.can_publish(name)));
        self.spares.add_strangers(&strangers, state);
        self.review_spares(state);
        for &(name, _) in strangers.iter().filter(|(name, _)| name.epoch <= self.lost_epoch) {
            self.disk.strays.hold(name, self.disk.path(name));
        }
        self.note_on_disk(inventory.into_keys());
        Ok(())
    }

    fn collect(&mut self, state: &State) -> io::Result<()> {
        let mut result = Ok(());
        let is_full = self.disk.health.held_bytes() as f64 > FULL * self.disk.health.capacity_bytes() as f64;
        self.unlisted.retain(|&name, floor| {
            let is_wanted =
                self.spares.is_needed(name) || self.offered.contains_key(&name) || self.disk.strays.contains(name);
            if state.leases.can_publish(name) || is_wanted {
                return true;
            }
            // It may have been listed and unlisted between two of our looks, so even a stranger waits for readers.
            let is_held = state.files.reader_floor < *floor.get_or_insert(state.files.last_unlisted);
            let gives_way = is_full && self.evicted.get(&name).is_some_and(was_committed_with_its_pack);
            let stays = (is_held && !gives_way) || self.disk.remove(name).map_err(|error| result = Err(error)).is_err();
            if !stays {
                self.spares.remove(name);
            }
            stays
        });
        self.evicted.retain(|name, _| self.unlisted.contains_key(name));
        result
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use std::fs;

    #[tokio::test(start_paused = true)]
    async fn copies_are_lost_with_their_folder_after_the_grace_and_never_with_their_chunk_hashes() {
        let (dir, node, state) = (tempfile::tempdir().unwrap(), NodeName::from("n1"), State::default());
        let mut collector = Collector::new(node.clone(), Arc::new(Disk::open(dir.path(), &node, &state).unwrap()));
        let home = fs::read_dir(dir.path()).unwrap().next().unwrap().unwrap().path();
        let name = CopyName { epoch: ledger::Epoch(1), seq: 0 };
        fs::write(home.join("files/1-0"), "x").unwrap();
        collector.listed.insert(name, Stored { file: name, name, hash: Default::default(), bytes: 1 });

        fs::remove_dir(home.join("sums")).unwrap();
        collector.sweep(&state).unwrap();
        fs::rename(home.join("files"), home.join("away")).unwrap();
        assert!(collector.sweep(&state).is_err() && collector.lost.is_empty());
        sleep(GRACE + TICK).await;
        assert!(collector.sweep(&state).is_err());
        assert_eq!(collector.lost, Losses::from([(name, name)]));
    }

    #[tokio::test(start_paused = true)]
    async fn a_read_of_an_absent_copy_is_taken_for_damage_only_while_the_copy_is_listed() {
        for is_listed in [true, false] {
            let (dir, node, state) = (tempfile::tempdir().unwrap(), NodeName::from("n1"), State::default());
            let disk = Arc::new(Disk::open(dir.path(), &node, &state).unwrap());
            let (mut collector, name) = (Collector::new(node, disk.clone()), CopyName { epoch: Epoch(1), seq: 0 });
            let copy = Stored { file: name, name, hash: Default::default(), bytes: 1 };
            let usual = Some((Incarnation(1), Instant::now() + SWEEP_INTERVAL));
            collector.listed.extend(is_listed.then_some((name, copy)));
            collector.swept = usual;
            assert!(disk.read(copy, 0..1).await.is_err());
            collector.step(&state).unwrap();
            assert_eq!([!collector.lost.is_empty(), collector.swept != usual], [is_listed; 2]);
        }
    }

    #[tokio::test]
    async fn a_large_disk_shows_absent_copies_at_its_first_sweep_and_cut_ones_at_the_second() {
        let (dir, node, state) = (tempfile::tempdir().unwrap(), NodeName::from("n1"), State::default());
        let disk = Arc::new(Disk::open(dir.path(), &node, &state).unwrap());
        let mut collector = Collector::new(node, disk.clone());
        for seq in 0..=MOST_SIZES_AT_START as u64 {
            let name = CopyName { epoch: Epoch(1), seq };
            collector.listed.insert(name, Stored { file: name, name, hash: Default::default(), bytes: 2 });
            if seq > 0 {
                fs::write(disk.path(name), if seq == 1 { "x" } else { "xx" }).unwrap();
            }
        }
        for lost in [1, 2] {
            collector.sweep(&state).unwrap();
            assert_eq!(collector.lost.len(), lost);
        }
    }
}
