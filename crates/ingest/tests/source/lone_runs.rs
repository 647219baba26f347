//! First runs during a backfill: those of a node that is lost, and the tip's.

use crate::accounts::{
    BLOCKS, NEVER, covers, covers_later_ranges as is_indexed, history, hold_first_range, holds_the_chains_legs,
    unmerged,
};
use crate::rig::{HISTORY, Rig, node};
use accounts::{Family, Upkeep, UpkeepConfig};
use bytes::Bytes;
use corvid::Span;
use ingest::Parts;
use ledger::runs::{RunChange, RunTask, Shape};
use ledger::{Command, CopyName, File, FileCopy, Grant, Health, Ledger, State, Task};
use runs::MergePolicy;
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::Duration;
use store::{MemoryStore, Priority, Store, StoreError};

const BALANCES: Family = Family::Balances;
const HOLDERS: [&str; 2] = ["x", "y"];

/// Puts interim files on the [`HOLDERS`] in turn, as far as those are up.
struct Stores {
    files: Arc<MemoryStore>,
    ledger: Arc<dyn Ledger>,
    turn: AtomicUsize,
    /// If it is set, only the first other write ends.
    writes: Option<AtomicUsize>,
}

#[async_trait::async_trait]
impl Store for Stores {
    async fn put(&self, files: Vec<(CopyName, Bytes)>, priority: Priority) -> Result<Vec<File>, StoreError> {
        if self.writes.as_ref().is_some_and(|writes| writes.fetch_add(1, Relaxed) > 0) {
            std::future::pending::<()>().await;
        }
        self.files.put(files, priority).await
    }

    async fn put_interim(&self, files: Vec<(CopyName, Bytes)>) -> Result<Vec<File>, StoreError> {
        let nodes = self.ledger.view().nodes.clone();
        let up = Vec::from_iter(HOLDERS.iter().filter_map(|&it| nodes.get(&it.into())).filter(|it| it.health.up));
        let is_balances = |name: CopyName| {
            matches!(self.ledger.view().leases.get(name.epoch).map(|it| &it.task), Some(Task::Accounts(BALANCES, _)))
        };
        let holder = up[self.turn.fetch_add(is_balances(files[0].0).into(), Relaxed) % up.len()];
        let copy = |name| FileCopy { node: holder.info.name.clone(), incarnation: holder.incarnation, name };
        let lone = |file: File| File { is_lone: true, copies: vec![copy(file.id)], ..file };
        Ok(self.files.put(files, Priority::Bulk).await?.into_iter().map(lone).collect())
    }

    async fn read(&self, file: &File, range: Range<u64>) -> Result<Bytes, StoreError> {
        self.files.read(file, range).await
    }
}

fn upkeep(rig: &Rig, config: UpkeepConfig, stops_merges: bool) -> Arc<Upkeep> {
    let writes = stops_merges.then(AtomicUsize::default);
    let stores = Stores { files: rig.store.clone(), ledger: rig.ledger.clone(), turn: 0.into(), writes };
    Upkeep::new(admission::JobMemory::of_workers(1), config, rig.ledger.clone(), Arc::new(stores))
}

/// Backfill lasts throughout, and every patience is endless, so nothing here comes from a timer.
#[tokio::test]
async fn lost_runs_are_rebuilt_at_once_their_merge_keeps_its_shard_and_none_stays_lone() {
    let rig = history().await;
    let x = HOLDERS.map(|name| rig.ledger.join(node(name, "", false)))[0].vitals().incarnation();
    let first_range = hold_first_range(&rig).await;
    let merges = MergePolicy { growth: 1, ..unmerged().merges };
    let writer = upkeep(&rig, UpkeepConfig { merges, ..unmerged() }, true);
    let writing = tokio::spawn(writer.clone().run());
    Rig::run(Parts { accounts: Some(writer), ..rig.parts(rig.ledger.clone()) });
    let view = rig.until("wrote the first runs", is_indexed).await;
    let runs = &view.accounts.of(BALANCES).by_id;
    assert!(runs.len() >= 12 && runs.values().all(|run| view.is_lone(run)));

    // Each holder has some of the merge's inputs, and some other runs.
    let (inputs, shape) = (runs.keys().copied().take(8).collect(), Shape { pages: 0, shard_bits: 2, row_bits: 0 });
    rig.ledger.apply(Command::Accounts(BALANCES, RunChange::Merge { inputs, shape })).unwrap();
    let shard =
        |view: &State| view.accounts.of(BALANCES).merges.values().find_map(|it| it.shards.values().next()).copied();
    let finished = shard(&*rig.until("finished a shard", |view| shard(view).is_some()).await).unwrap();
    writing.abort();
    writing.await.ok();
    for lease in rig.ledger.view().leases.iter().filter(|it| matches!(it.task, Task::Accounts(..))) {
        rig.ledger.apply(Command::Revoke(lease.epoch)).unwrap();
    }
    rig.ledger.apply(Command::SetHealth { node: "x".into(), incarnation: x, health: Health::DOWN }).unwrap();
    assert!(!is_indexed(&rig.ledger.view()));

    // No run is ever full, and no merge is worth its cost.
    let merges = MergePolicy { large_entries: 0, growth: 100, urgent_runs: 100 };
    let config = UpkeepConfig { run_weight: 1 << 40, longest_wait: NEVER, quiet: Duration::ZERO, merges, ..unmerged() };
    tokio::spawn(upkeep(&rig, config, false).run());
    let is_merged = |view: &State| is_indexed(view) && view.accounts.of(BALANCES).merges.is_empty();
    let view = rig.until("rebuilt and merged", is_merged).await;
    assert!(view.accounts.of(BALANCES).by_id.values().any(|run| run.shards.contains(&finished)));
    assert!(view.is_backfilling() && view.files.all().values().any(|file| file.is_lone));

    first_range.release().await;
    let view = rig.until("owed nothing", |view| covers(view, BLOCKS) && accounts::backlog(view) == 0).await;
    assert!(view.files.all().values().all(|file| !file.is_lone));
    holds_the_chains_legs(&rig, &rig.store, &view).await;
}

#[tokio::test]
async fn the_tips_legs_do_not_wait_in_a_run_of_history() {
    let rig = Rig::live(1).await;
    let checkpoints = vec![rig.sim.checkpoint(HISTORY - 1)];
    rig.ledger.apply(Command::Settle { checkpoints, cuts: vec![64] }).unwrap();
    let _first_range = Grant::acquire(&(rig.ledger.clone() as Arc<dyn Ledger>), None).await.unwrap();
    let config = UpkeepConfig { run_weight: 1 << 40, longest_wait: NEVER, ..unmerged() };
    let accounts = Some(Upkeep::start(config, rig.ledger.clone(), rig.store.clone()));
    Rig::run(Parts { accounts, ..rig.parts(rig.ledger.clone()) });
    let view = rig.until("wrote a run", |view| !view.accounts.of(BALANCES).by_id.is_empty()).await;
    assert!(view.accounts.of(BALANCES).is_uncovered(Span::new(0, HISTORY)));
}

#[tokio::test]
async fn after_backfill_the_legs_of_a_sealer_that_is_down_do_not_wait_for_the_other_runs() {
    let rig = history().await;
    rig.start();
    rig.certifies(BLOCKS).await;
    let [x, _] = HOLDERS.map(|name| rig.ledger.join(node(name, "", name == "x")) as Arc<dyn Ledger>);
    let _endless_run = Grant::acquire(&x, Some(Task::Accounts(BALANCES, RunTask::Build))).await.unwrap();
    let incarnation = rig.ledger.vitals().incarnation();
    rig.ledger.apply(Command::SetHealth { node: "worker".into(), incarnation, health: Health::DOWN }).unwrap();
    Upkeep::start(unmerged(), x, rig.store.clone());
    rig.until("indexed history", |view| covers(view, BLOCKS)).await;
}
