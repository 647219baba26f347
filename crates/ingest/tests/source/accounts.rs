//! The runs of the index by account, held against the legs of the simulated chain.

use crate::decoders::Starved;
use crate::rig::{HISTORY, Rig, node};
use accounts::{Family, Leg, Upkeep, UpkeepConfig};
use bytes::Bytes;
use corvid::{Address, Span};
use ingest::Parts;
use ledger::runs::{RunChange, Summed};
use ledger::{Abi, Command, CopyName, DecoderVersion, File, Grant, Ledger, State, Task, Work};
use runs::MergePolicy;
use serde_json::json;
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::Duration;
use store::{MemoryStore, Priority, Store, StoreError};

pub const NEVER: Duration = Duration::from_secs(3600);
pub const BLOCKS: u64 = 1024;

/// A run for each segment, and no merges.
pub fn unmerged() -> UpkeepConfig {
    UpkeepConfig { run_weight: 1, quiet: NEVER, patience: NEVER, ..accounts::upkeep_config(1) }
}

fn eager() -> UpkeepConfig {
    let merges = MergePolicy { large_entries: 4000, growth: 3, urgent_runs: 20 };
    UpkeepConfig { quiet: Duration::ZERO, merges, ..unmerged() }
}

/// Runs ingest with an index whose files go to `store`.
fn run(rig: &Rig, config: UpkeepConfig, store: &Arc<MemoryStore>) {
    let accounts = Some(Upkeep::start(config, rig.ledger.clone(), store.clone()));
    Rig::run(Parts { accounts, ..rig.parts(rig.ledger.clone()) });
}

/// Sixteen segments.
pub async fn history() -> Rig {
    let mut rig = Rig::new(1, &format!("block_time_ms = 3_600_000\nhistory_blocks = {BLOCKS}")).await;
    (rig.sizes.range_events, rig.sizes.least_range_events) = (500, 500);
    rig
}

/// It has none of the events, so whatever its index covers has come from memory.
fn apart(rig: &Rig) -> Arc<MemoryStore> {
    MemoryStore::new(rig.ledger.clone())
}

pub fn covers(view: &State, end: u64) -> bool {
    let is_whole = |family| view.accounts.of(family).uncovered(Span::new(0, end)).next().is_none();
    view.log.watermark_end() >= end && view.families().into_keys().all(is_whole)
}

fn runs(view: &State) -> usize {
    view.accounts.of(Family::Balances).by_id.len()
}

/// Whether every block has a run, and no merge is under way or due, however small.
fn is_at_rest(view: &State) -> bool {
    covers(view, BLOCKS) && accounts::backlog(view) == 0 && runs::is_merged::<Upkeep>(view, &eager().merges)
}

/// Each run has exactly the legs that the chain has in its blocks.
pub async fn holds_the_chains_legs(rig: &Rig, store: &MemoryStore, view: &State) {
    for (family, runs) in view.accounts.iter() {
        let version = if let Family::Undecoded(version) = family { version } else { view.decoders.active };
        let (decoders, mut count) = ([segment::Decoder::of(&view.decoders, version).unwrap()], 0);
        for run in runs.by_id.values() {
            let [mut expected, mut stored]: [Vec<(Address, Leg)>; 2] = Default::default();
            for &span in &run.cover {
                let sealed = segment::seal(&Vec::from_iter(rig.sim.blocks(span)), &[], &decoders).unwrap();
                accounts::each_leg(&sealed.transfers, family, |account, leg| expected.push((*account, *leg)));
            }
            for &shard in &run.shards {
                let bytes = store.read_all(view.files.get(shard).unwrap()).await.unwrap();
                let take = |account: &Address, leg: &Leg| stored.push((*account, *leg));
                accounts::format::each_stored_leg(&bytes, &view.contracts, take).unwrap();
            }
            [&mut expected, &mut stored].into_iter().for_each(|legs| legs.sort_unstable());
            assert!(expected == stored, "{family:?} in {:?}", run.cover);
            count += stored.len();
        }
        assert!(count > 0, "{family:?}");
    }
}

#[tokio::test]
async fn backfill_waits_for_memory_rather_than_read_its_legs_again_and_merging_keeps_every_one() {
    let rig = history().await;
    let store = apart(&rig);
    run(&rig, eager(), &store);
    let view = rig.until("merged", is_at_rest).await;
    // How many runs are left depends on how many each merge found. But none is left that a merge would triple.
    let mut sizes = Vec::from_iter(view.accounts.of(Family::Balances).by_id.values().map(|run| run.checksum.entries()));
    sizes.sort_unstable();
    assert!((0..sizes.len()).all(|nth| sizes[..=nth].iter().sum::<u64>() < 3 * sizes[nth]), "{sizes:?}");
    holds_the_chains_legs(&rig, &store, &view).await;
}

#[tokio::test]
async fn runs_that_are_all_there_when_merging_begins_become_one() {
    let rig = history().await;
    let store = apart(&rig);
    run(&rig, unmerged(), &store);
    assert_eq!(runs(&*rig.until("indexed history", |view| covers(view, BLOCKS)).await), 16);
    Upkeep::start(eager(), rig.ledger.clone(), store.clone());
    let view = rig.until("merged", is_at_rest).await;
    assert_eq!(runs(&view), 1);
    holds_the_chains_legs(&rig, &store, &view).await;
}

#[tokio::test]
async fn backfill_takes_no_range_while_the_index_has_no_room() {
    let rig = history().await;
    // A node that has no incarnation yet writes nothing.
    let idle = ledger::LocalLedger::new(node("idle", "", true));
    idle.vitals().set_incarnation(Default::default());
    let accounts = Upkeep::start(unmerged(), idle.clone(), apart(&rig));
    let collector = accounts::format::Collector::new(&Default::default(), DecoderVersion(0));
    let (mut collector, span) = (collector, Span::new(0, 64));
    let decoders = [segment::Decoder::of(&Default::default(), DecoderVersion(0)).unwrap()];
    collector.add(&segment::seal(&Vec::from_iter(rig.sim.blocks(span)), &[], &decoders).unwrap().transfers);
    let offers = collector.finish(span, None).map(|batch| accounts.offer(batch, Default::default()));
    Rig::run(Parts { accounts: Some(accounts), ..rig.parts(rig.ledger.clone()) });
    rig.until("made history pending", |view| view.log.frontier == BLOCKS).await;
    tokio::time::sleep(Duration::from_millis(500)).await;
    assert_eq!(rig.ledger.view().log.fresh_ranges().map(|range| range.len()).sum::<u64>(), BLOCKS);
    drop(offers);
    rig.certifies(BLOCKS).await;
}

/// The bulk writes with these numbers never end.
struct Stuck(Arc<MemoryStore>, Range<usize>, AtomicUsize);

#[async_trait::async_trait]
impl Store for Stuck {
    async fn put(&self, files: Vec<(CopyName, Bytes)>, priority: Priority) -> Result<Vec<File>, StoreError> {
        let is_stuck = priority == Priority::Bulk && self.1.contains(&self.2.fetch_add(1, Relaxed));
        if is_stuck { std::future::pending().await } else { self.0.put(files, priority).await }
    }

    async fn read(&self, file: &File, range: Range<u64>) -> Result<Bytes, StoreError> {
        self.0.read(file, range).await
    }
}

#[tokio::test]
async fn a_run_is_written_before_it_is_full_once_half_of_a_backfill_is_stored() {
    let rig = history().await;
    let merges = MergePolicy { growth: 1, ..unmerged().merges };
    let config = UpkeepConfig { run_weight: 1 << 40, least_run_weight: 1, longest_wait: NEVER, merges, ..unmerged() };
    let accounts = Some(Upkeep::start(config, rig.ledger.clone(), apart(&rig)));
    let store = Arc::new(Stuck(rig.store.clone(), 8..usize::MAX, 0.into()));
    Rig::run(Parts { accounts, store, ..rig.parts(rig.ledger.clone()) });
    assert!(rig.until("wrote a run", |view| runs(view) > 0).await.is_backfilling());
}

#[tokio::test]
async fn a_small_cluster_writes_runs_during_its_backfill_but_too_few_for_a_large_merge() {
    let config = UpkeepConfig { run_weight: 1 << 40, least_run_weight: 1, longest_wait: NEVER, ..unmerged() };
    let rig = history().await;
    let accounts = Some(Upkeep::start(config.clone(), rig.ledger.clone(), apart(&rig)));
    let store = Arc::new(Stuck(rig.store.clone(), 8..usize::MAX, 0.into()));
    Rig::run(Parts { accounts, store, ..rig.parts(rig.ledger.clone()) });
    assert!(rig.until("wrote a run", |view| runs(view) > 0).await.is_backfilling());

    let (rig, all_large) = (history().await, MergePolicy { large_entries: 0, ..config.merges });
    let store = apart(&rig);
    run(&rig, config, &store);
    let view = rig.until("indexed history", |view| covers(view, BLOCKS)).await;
    assert!(runs::is_merged::<Upkeep>(&view, &all_large), "{} runs", runs(&view));
    holds_the_chains_legs(&rig, &store, &view).await;
}

#[tokio::test]
async fn one_family_is_written_while_a_run_of_the_other_is_held_up() {
    let rig = history().await;
    let accounts = Some(Upkeep::start(unmerged(), rig.ledger.clone(), Arc::new(Stuck(apart(&rig), 0..1, 0.into()))));
    Rig::run(Parts { accounts, ..rig.parts(rig.ledger.clone()) });
    rig.until("wrote a run", |view| view.accounts.iter().any(|(_, runs)| !runs.by_id.is_empty())).await;
}

#[tokio::test]
async fn a_worker_drops_the_legs_of_a_range_that_another_has_stored_in_its_place() {
    let rig = history().await;
    let accounts = Upkeep::start(UpkeepConfig { run_weight: 1 << 40, ..unmerged() }, rig.ledger.clone(), apart(&rig));
    let stuck = Arc::new(Stuck(rig.store.clone(), 0..usize::MAX, 0.into()));
    Rig::run(Parts { accounts: Some(accounts.clone()), store: stuck.clone(), ..rig.parts(rig.ledger.clone()) });
    // Both of its tasks.
    let view = rig.until("sealed two ranges", |_| stuck.2.load(Relaxed) == 2).await;
    for lease in view.leases.iter().filter(|it| matches!(it.task, Task::Range(_))) {
        rig.ledger.apply(Command::Revoke(lease.epoch)).unwrap();
    }
    Rig::run(rig.parts(rig.ledger.join(node("other", "", true))));
    let view = rig.certifies(BLOCKS).await;

    // These legs come later, so they are not written before the others would be.
    let last = view.log.segment_at(BLOCKS - 1).unwrap();
    let decoders = [segment::Decoder::of(&view.decoders, DecoderVersion(0)).unwrap()];
    let mut collector = accounts::format::Collector::new(&Default::default(), DecoderVersion(0));
    collector.add(&segment::seal(&Vec::from_iter(rig.sim.blocks(last.span())), &[], &decoders).unwrap().transfers);
    drop(collector.finish(last.span(), None).map(|batch| accounts.offer(batch, last.summary.last_hash)));
    let view = rig.until("wrote them", |view| !view.accounts.of(Family::Balances).is_uncovered(last.span())).await;
    assert!(view.accounts.of(Family::Balances).is_uncovered(Span::new(0, last.span().start)));
}

/// Ends the leases of so many writes, as a pause of its node would.
struct Fencing(Arc<MemoryStore>, Arc<ledger::LocalLedger>, AtomicUsize);

#[async_trait::async_trait]
impl Store for Fencing {
    async fn put(&self, files: Vec<(CopyName, Bytes)>, priority: Priority) -> Result<Vec<File>, StoreError> {
        if self.2.fetch_update(Relaxed, Relaxed, |left| left.checked_sub(1)).is_ok() {
            self.1.apply(Command::Revoke(files[0].0.epoch)).unwrap();
        }
        self.0.put(files, priority).await
    }

    async fn read(&self, file: &File, range: Range<u64>) -> Result<Bytes, StoreError> {
        self.0.read(file, range).await
    }
}

#[tokio::test]
async fn a_run_whose_lease_has_ended_is_stored_again_from_memory() {
    let rig = history().await;
    let store = Arc::new(Fencing(apart(&rig), rig.ledger.clone(), 1.into()));
    let accounts = Some(Upkeep::start(unmerged(), rig.ledger.clone(), store.clone()));
    Rig::run(Parts { accounts, ..rig.parts(rig.ledger.clone()) });
    let view = rig.until("indexed history", |view| covers(view, BLOCKS)).await;
    holds_the_chains_legs(&rig, &store.0, &view).await;
}

/// The backfill of sixteen ranges lasts for as long as the lease of the first does.
pub async fn hold_first_range(rig: &Rig) -> Grant {
    let cuts = Vec::from_iter((64..BLOCKS).step_by(64));
    rig.ledger.apply(Command::Settle { checkpoints: vec![rig.sim.checkpoint(BLOCKS - 1)], cuts }).unwrap();
    Grant::acquire(&(rig.ledger.clone() as Arc<dyn Ledger>), None).await.unwrap()
}

pub fn covers_later_ranges(view: &State) -> bool {
    view.families().into_keys().all(|it| view.accounts.of(it).uncovered(Span::new(64, BLOCKS)).next().is_none())
}

#[tokio::test]
async fn a_worker_that_restarts_during_a_backfill_reads_at_once_what_it_had_in_memory() {
    let rig = history().await;
    let _first_range = hold_first_range(&rig).await;
    rig.start();
    rig.until("stored the rest", |view| ledger::runs::is_settled(&view.log, Span::new(64, BLOCKS))).await;
    Upkeep::start(unmerged(), rig.ledger.clone(), rig.store.clone());
    let view = rig.until("indexed the rest", covers_later_ranges).await;
    assert!(view.is_backfilling());
    holds_the_chains_legs(&rig, &rig.store, &view).await;
}

#[tokio::test]
async fn a_worker_that_could_not_write_a_run_reads_its_blocks_again_at_once() {
    let rig = history().await;
    let _first_range = hold_first_range(&rig).await;
    // Both attempts of each family's first run.
    let store = Arc::new(Fencing(rig.store.clone(), rig.ledger.clone(), 4.into()));
    let accounts = Some(Upkeep::start(unmerged(), rig.ledger.clone(), store.clone()));
    Rig::run(Parts { accounts, ..rig.parts(rig.ledger.clone()) });
    let view = rig.until("indexed the rest", covers_later_ranges).await;
    assert!(view.is_backfilling());
    holds_the_chains_legs(&rig, &store.0, &view).await;
}

#[tokio::test]
async fn the_last_legs_of_a_backfill_do_not_wait_for_more() {
    let rig = history().await;
    let store = apart(&rig);
    run(&rig, UpkeepConfig { run_weight: 1 << 40, longest_wait: NEVER, ..unmerged() }, &store);
    let view = rig.until("indexed history", |view| covers(view, BLOCKS)).await;
    assert_eq!(runs(&view), 1);
    holds_the_chains_legs(&rig, &store, &view).await;
}

#[tokio::test]
async fn segments_without_fingerprints_are_measured_and_indexed_with_no_source() {
    let rig = history().await;
    rig.start();
    let sealed = rig.certifies(BLOCKS).await;
    rig.control_all("down", json!({})).await;
    let settled = |view: &State| Vec::from_iter(view.log.segments_in(Span::new(0, BLOCKS)).cloned());
    for segment in settled(&sealed) {
        rig.ledger.apply(Command::DiscardIndex { span: segment.span(), file: Some(segment.events) }).unwrap();
    }
    assert_eq!(accounts::backlog(&rig.ledger.view()), 2 * settled(&sealed).len() as u64);
    assert_eq!(accounts::unindexed_events(&rig.ledger.view()), sealed.log.watermark.as_ref().unwrap().events);
    Upkeep::start(unmerged(), rig.ledger.clone(), rig.store.clone());
    let view = rig.until("indexed history", |view| covers(view, BLOCKS)).await;
    assert_eq!(settled(&view), settled(&sealed), "the stored events measure as the sealed ones did");
    holds_the_chains_legs(&rig, &rig.store, &view).await;
}

#[tokio::test]
async fn a_worker_that_is_up_and_does_nothing_has_its_segments_indexed_by_another() {
    let rig = history().await;
    rig.start();
    rig.certifies(BLOCKS).await;
    let config = UpkeepConfig { patience: Duration::ZERO, longest_wait: Duration::ZERO, ..unmerged() };
    Upkeep::start(config, rig.ledger.join(node("z-other", "", true)), rig.store.clone());
    rig.until("indexed history", |view| covers(view, BLOCKS)).await;
}

#[tokio::test]
async fn a_worker_that_is_up_and_does_nothing_has_its_shards_merged_by_another() {
    let rig = history().await;
    let config = UpkeepConfig { patience: Duration::ZERO, longest_wait: Duration::ZERO, ..unmerged() };
    run(&rig, config, &rig.store);
    let view = rig.until("indexed history", |view| covers(view, BLOCKS)).await;
    rig.ledger.join(node("idle", "", true));
    // Each of the two has one of the shards.
    let inputs = Vec::from_iter(view.accounts.of(Family::Balances).by_id.keys().copied());
    let shape = ledger::runs::Shape { pages: 0, shard_bits: 1, row_bits: 0 };
    rig.ledger.apply(Command::Accounts(Family::Balances, RunChange::Merge { inputs, shape })).unwrap();
    let view = rig.until("merged", |view| view.accounts.of(Family::Balances).merges.is_empty()).await;
    assert!(covers(&view, BLOCKS) && runs(&view) == 1);
    holds_the_chains_legs(&rig, &rig.store, &view).await;
}

#[tokio::test]
async fn a_lost_run_is_built_again_although_compaction_has_joined_its_blocks_to_others() {
    let rig = history().await;
    run(&rig, unmerged(), &rig.store);
    let before = rig.until("indexed history", |view| covers(view, BLOCKS)).await;
    let parts = Vec::from_iter(before.log.segments.values().take(3).map(|it| it.span()));
    let (span, decoder) = (Span::new(0, parts[2].end), segment::Decoder::of(&before.decoders, DecoderVersion(0)));
    let sealed = segment::seal(&Vec::from_iter(rig.sim.blocks(span)), &[], &[decoder.unwrap()]).unwrap();
    let grant = Grant::acquire(&(rig.ledger.clone() as Arc<dyn Ledger>), Some(Task::Rewrite(span))).await.unwrap();
    let rewrite = |files: &mut store::NewFiles<'_>| {
        let (summary, records, events) =
            (sealed.summary.clone(), files.add(&sealed.records), files.add(&sealed.events));
        let decodings = [(DecoderVersion(0), sealed.outcomes[0].decoding(events))].into();
        Work::Rewrite(vec![ledger::Segment { summary, records, events, decodings, index: None, legs: None }])
    };
    (rig.store.clone() as Arc<dyn Store>).publish(&grant, Priority::Bulk, &[], rewrite).await.unwrap();

    // Two holes in one segment, and one between them in the other family.
    let over = |part| before.accounts.of(Family::Balances).by_id.iter().find(|it| it.1.cover == [part]).unwrap().0;
    let lost = [*over(parts[0]), *over(parts[2])];
    lost.into_iter().for_each(|run| rig.lose(run));
    rig.ledger.apply(Command::Accounts(Family::Undecoded(DecoderVersion(0)), RunChange::Discard(parts[1]))).unwrap();
    let is_rebuilt = |view: &State| covers(view, BLOCKS) && lost.iter().all(|&id| view.files.get(id).is_none());
    let after = rig.until("rebuilt them", is_rebuilt).await;
    assert_eq!(after.index_generation, before.index_generation);
    holds_the_chains_legs(&rig, &rig.store, &after).await;
}

#[tokio::test]
async fn a_new_decoder_gets_its_runs_from_decoding_and_the_old_ones_go() {
    let rig = history().await;
    let store = apart(&rig);
    run(&rig, unmerged(), &store);
    let before = rig.until("indexed history", |view| covers(view, BLOCKS)).await;
    let (name, json) = rig.sim.abis().remove(0);
    rig.ledger.apply(Command::AddAbi(Abi { name, json: json.into() })).unwrap();
    let after = rig.until("took over", |view| view.decoders.active == DecoderVersion(1) && covers(view, BLOCKS)).await;
    assert!(after.accounts.iter().map(|it| it.0).eq([Family::Balances, Family::Undecoded(DecoderVersion(1))]));
    assert_eq!(after.accounts.of(Family::Balances), before.accounts.of(Family::Balances));
    holds_the_chains_legs(&rig, &store, &after).await;
}

#[tokio::test]
async fn a_forking_tip_is_covered_from_memory_as_it_settles_and_its_runs_stay_few() {
    let rig = Rig::new(1, "block_time_ms = 10\nfork_rate = 0.05").await;
    let (store, end) = (apart(&rig), HISTORY + 64 * 9);
    let accounts =
        Some(Upkeep::start(UpkeepConfig { run_weight: 1 << 30, ..eager() }, rig.ledger.clone(), store.clone()));
    // Compaction, which would bring the same legs, gets no core.
    let (parts, core) = (rig.parts(rig.ledger.clone()), Arc::new(tokio::sync::RwLock::new(())));
    let _taken = core.write().await;
    Rig::run(Parts { accounts, cpu: Arc::new(Starved(parts.cpu, core.clone(), &[ingest::Class::Upkeep])), ..parts });
    rig.until("covered the tip", |view| covers(view, end)).await;
    rig.control_all("down", json!({})).await;
    let view = rig.until("merged", |view| covers(view, end) && runs(view) <= 5).await;
    holds_the_chains_legs(&rig, &store, &view).await;
}

#[tokio::test]
async fn a_wrong_fingerprint_is_reported_and_holds_up_neither_other_segments_nor_a_lost_ones_return() {
    let rig = history().await;
    rig.start();
    let first = rig.certifies(BLOCKS).await.log.segments[&0].clone();
    let (span, family) = (first.span(), Family::Undecoded(DecoderVersion(0)));
    rig.ledger.apply(Command::DiscardIndex { span, file: Some(first.events) }).unwrap();
    rig.decode_again(0, |it| it.legs = Some(accounts::Fingerprint { count: 1, sum: 1 })).await;
    Upkeep::start(UpkeepConfig { run_weight: 1 << 30, ..unmerged() }, rig.ledger.clone(), rig.store.clone());
    let is_reported = || rig.problems().iter().any(|it| it.contains(&format!("blocks {span} do not add up")));
    let lacks_just_that = |view: &State| view.accounts.of(family).uncovered(Span::new(0, BLOCKS)).eq([span]);
    rig.until("reported it", |view| lacks_just_that(view) && is_reported()).await;

    rig.lose(first.events);
    let view = rig.until("stored it again", |view| view.log.segments[&0].events != first.events).await;
    rig.ledger.apply(Command::DiscardIndex { span, file: Some(view.log.segments[&0].events) }).unwrap();
    let view = rig.until("indexed it", |view| covers(view, BLOCKS) && !is_reported()).await;
    assert_eq!(view.log.segments[&0].fingerprint(family), first.fingerprint(family));
}
