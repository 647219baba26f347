//! The locator, held against a scan of the simulated chain.

use crate::rig::{HISTORY, Rig, node};
use corvid::{Height, Span, token::Form};
use ingest::Parts;
use ledger::runs::{RunChange, Shape};
use ledger::{Command, Ledger, LocalLedger, State, View};
use locator::{Config, Locator, Spans};
use segment::{Key, Transfers};
use serde_json::json;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;
use store::Store;

const NEVER: Duration = Duration::from_secs(3600);

/// Small runs, which are merged at once into several shards.
fn eager() -> Config {
    Config { builds: true, run_entries: 4000, growth: 3, quiet: Duration::ZERO, ..Config::default() }
}

fn start(config: Config, ledger: Arc<LocalLedger>, store: Arc<dyn Store>) -> Arc<Locator> {
    let peers = net::Peers::new(&net::testing::credentials()).unwrap();
    Locator::start(config, ledger, store, peers, &mut net::Routes::default())
}

/// Runs ingest with a locator.
fn run(rig: &Rig, config: Config) -> Arc<Locator> {
    let locator = start(config, rig.ledger.clone(), rig.store.clone());
    Rig::run(Parts { locator: Some(locator.clone()), ..rig.parts(rig.ledger.clone()) });
    locator
}

/// The blocks of each transaction, emitter and party to a transfer that is not ERC-20's.
fn scan(rig: &Rig, span: Span) -> BTreeMap<Key, BTreeSet<Height>> {
    let mut found = BTreeMap::<_, BTreeSet<_>>::new();
    for block in rig.sim.blocks(span) {
        for event in block.events().map(Result::unwrap) {
            let parties = event
                .movement()
                .into_iter()
                .filter(|it| it.form != Form::Transfer)
                .flat_map(|it| [it.sender, it.recipient]);
            let own = [Key::Transaction(event.tx_hash.into()), Key::Contract(event.contract.into())];
            for key in parties.map(|party| Key::Address(party.into())).chain(own) {
                found.entry(key).or_default().insert(block.header.height);
            }
        }
    }
    found
}

/// Looks up one key in `step`, and gives the share of the blocks that a look-up names.
async fn misses_nothing(rig: &Rig, locator: &Arc<Locator>, view: &View, step: usize) -> f64 {
    let span = Span::new(0, view.log.watermark_end());
    let (mut named, mut asked) = (0, 0);
    for (key, blocks) in scan(rig, span).into_iter().step_by(step) {
        let spans = Spans(locator.locate(view, &[key], span).await.spans);
        assert!(blocks.iter().all(|&block| spans.within(Span::single(block)).count() == 1), "{key:?}: {spans:?}");
        (named, asked) = (named + spans.0.iter().map(|it| it.len()).sum::<u64>(), asked + span.len());
    }
    named as f64 / asked as f64
}

fn covers(view: &State, end: Height) -> bool {
    view.log.watermark_end() >= end && view.locator.uncovered(Span::new(0, end)).next().is_none()
}

/// Sixteen segments.
async fn history() -> Rig {
    let mut rig = Rig::new(1, "block_time_ms = 3_600_000\nhistory_blocks = 1024").await;
    (rig.sizes.range_events, rig.sizes.least_range_events) = (500, 500);
    rig
}

#[tokio::test]
async fn sealed_keys_become_runs_with_no_read_and_merging_keeps_every_one() {
    let rig = history().await;
    // This store has none of the events.
    let apart = store::MemoryStore::new(rig.ledger.clone());
    let locator = start(eager(), rig.ledger.clone(), apart);
    Rig::run(Parts { locator: Some(locator.clone()), ..rig.parts(rig.ledger.clone()) });
    let is_merged = |view: &State| view.locator.by_id.values().any(|run| run.shards.len() > 1);
    let first = rig.until("merged", |view| covers(view, 1024) && is_merged(view)).await;
    assert_eq!(runs::holes::<Locator>(&first), 0);
    assert!(misses_nothing(&rig, &locator, &first, 1).await < 0.2);
    let view = rig.until("ended its merges", |view| locator::backlog(view) == 0).await;
    assert!(misses_nothing(&rig, &locator, &view, 1).await < 0.2);

    let (all, span) = (scan(&rig, Span::new(0, 1024)), Span::new(100, 900));
    let absent = locator.locate(&view, &[Key::Transaction([7; 32].into())], span).await;
    assert_eq!((absent.spans, absent.scanned_blocks), (Vec::new(), 0));
    let everything = locator.locate(&view, &all.into_keys().collect::<Vec<_>>(), span).await;
    assert_eq!((everything.spans, everything.scanned_blocks), (vec![span], span.len()));
}

#[tokio::test]
async fn runs_that_many_will_follow_are_cut_for_their_owners_only_when_they_are_merged() {
    let rig = history().await;
    ["third", "fourth"].into_iter().for_each(|name| _ = rig.ledger.join(node(name, "", false)));
    let shards = |view: &State| BTreeSet::from_iter(view.locator.by_id.values().map(|run| run.shards.len()));
    let locator = run(&rig, Config { run_entries: 1, growth: 2, quiet: NEVER, ..eager() });
    let view = rig.until("indexed history", |view| covers(view, 1024)).await;
    assert_eq!(shards(&view), [1, 4].into());
    assert!(misses_nothing(&rig, &locator, &view, 3).await < 0.2);

    start(eager(), rig.ledger.clone(), rig.store.clone());
    let view = rig.until("merged", |view| !shards(view).contains(&1)).await;
    assert!(misses_nothing(&rig, &locator, &view, 3).await < 0.2);
}

#[tokio::test]
async fn what_nobody_indexed_is_scanned_until_it_is_built_from_the_stored_events() {
    let rig = history().await;
    let reader = run(&rig, Config::default());
    let view = rig.certifies(1024).await;
    assert_eq!(
        (misses_nothing(&rig, &reader, &view, 50).await, locator::backlog(&view)),
        (1.0, view.log.segments.range(..1024).count() as u64)
    );
    rig.control_all("down", json!({})).await;
    start(eager(), rig.ledger.clone(), rig.store.clone());
    let view = rig.until("indexed history", |view| covers(view, 1024)).await;
    assert!(misses_nothing(&rig, &reader, &view, 3).await < 0.2);
}

#[tokio::test]
async fn a_run_that_cannot_be_read_is_scanned_and_a_lost_one_is_built_again() {
    let rig = history().await;
    let locator = run(&rig, Config { quiet: NEVER, ..eager() });
    let view = rig.until("indexed history", |view| covers(view, 1024)).await;
    let victim = *view.locator.by_id.keys().next().unwrap();
    rig.store.lose(victim);
    assert!(misses_nothing(&rig, &locator, &view, 20).await > 0.06);
    rig.lose(victim);
    let after = rig.until("rebuilt it", |view| !view.locator.by_id.contains_key(&victim) && covers(view, 1024)).await;
    assert!(after.files.get(victim).is_none());
    assert!(misses_nothing(&rig, &locator, &after, 3).await < 0.2);
}

#[tokio::test]
async fn a_merge_that_is_begun_is_owed() {
    let rig = history().await;
    let locator = run(&rig, Config { quiet: NEVER, growth: 2, ..eager() });
    let view = rig.until("indexed history", |view| covers(view, 1024)).await;
    assert!(misses_nothing(&rig, &locator, &view, 3).await < 0.2);

    let pages = view.locator.by_id.values().map(|run| run.shape.pages).sum();
    let (inputs, shape) = (view.locator.by_id.keys().copied().collect(), Shape { pages, shard_bits: 10, row_bits: 0 });
    rig.ledger.apply(Command::Locator(RunChange::Merge { inputs, shape })).unwrap();
    assert!(locator::backlog(&rig.ledger.view()) > 0);
}

#[tokio::test]
async fn a_forking_tip_is_covered_as_it_settles_and_its_runs_stay_few() {
    let rig = Rig::new(1, "block_time_ms = 10\nfork_rate = 0.05").await;
    let locator = run(&rig, Config { patience: Duration::from_secs(2), ..eager() });
    for windows in 1..=9 {
        let view = rig.certifies(HISTORY + 64 * windows).await;
        misses_nothing(&rig, &locator, &view, 200).await;
    }
    let has_few = |view: &State| covers(view, HISTORY + 64 * 9) && view.locator.by_id.len() <= 4;
    // On a busy machine new runs come faster than they are merged, so the source is down during each merge.
    for merges in 0.. {
        assert!(merges < 100, "the runs stay many");
        rig.release().await;
        let mut view = rig.until("began a merge", |view| has_few(view) || !view.locator.merges.is_empty()).await;
        if !has_few(&view) {
            rig.control_all("down", json!({})).await;
            view = rig.until("ended its merges", |view| has_few(view) || view.locator.merges.is_empty()).await;
        }
        if has_few(&view) {
            misses_nothing(&rig, &locator, &view, 5).await;
            break;
        }
    }
}

fn sealed(rig: &Rig, span: Span) -> segment::Sealed {
    let blocks: Vec<_> = rig.sim.blocks(span).collect();
    let decoder = segment::Decoder::of(&rig.ledger.view().decoders, Default::default()).unwrap();
    segment::seal(&blocks, &[], &[decoder]).unwrap()
}

#[tokio::test]
async fn the_keys_of_blocks_that_were_sealed_and_not_committed_cover_nothing() {
    let rig = history().await;
    rig.start();
    let span = rig.certifies(1024).await.log.segments[&0].span();
    let (mut summary, locator) = (sealed(&rig, span).summary, start(eager(), rig.ledger.clone(), rig.store.clone()));
    summary.last_hash = [1; 32].into();
    locator.offer(&summary, &[segment::PageKeys { span, fingerprints: vec![1], parties: Vec::new() }]);
    let view = rig.until("indexed history", |view| covers(view, 1024)).await;
    misses_nothing(&rig, &locator, &view, 3).await;
}

/// Has the first segment's keys changed by `spoil` on their way into a run, which `check` must find and mend.
async fn check_finds(config: Config, spoil: impl Fn(&Rig, &mut segment::Sealed)) {
    let rig = history().await;
    rig.start();
    let span = rig.certifies(1024).await.log.segments[&0].span();
    let (mut wrong, locator) = (sealed(&rig, span), start(config.clone(), rig.ledger.clone(), rig.store.clone()));
    spoil(&rig, &mut wrong);
    locator.offer(&wrong.summary, &wrong.keys);
    let is_merged = |view: &State| config.quiet == NEVER || view.locator.by_id.values().any(|run| run.shards.len() > 1);
    let before = rig.until("indexed history", |view| covers(view, 1024) && is_merged(view)).await;

    let (listener, address) = net::testing::listener().await;
    let ledger = rig.ledger.join(node("z-auditor", &address, true));
    let checker = Some(start(eager(), ledger.clone(), rig.store.clone()));
    let (mut routes, credentials) = (net::Routes::default(), net::testing::credentials());
    ingest::Ingest::new(Parts { locator: checker, ..rig.parts(ledger) }).serve_audits(&mut routes);
    routes.serve(listener, &credentials).unwrap();
    let peers = net::Peers::new(&credentials).unwrap();
    let report = ingest::audit(&*rig.ledger, &peers).await.unwrap();
    assert!(matches!(&report.findings[..], [it] if it.blocks == span && it.rewritten), "{report:?}");

    let after = rig.until("indexed history again", |view| covers(view, 1024)).await;
    assert!(after.index_generation > before.index_generation);
    assert!(ingest::audit(&*rig.ledger, &peers).await.unwrap().is_clean());
    misses_nothing(&rig, &locator, &after, 1).await;
}

#[tokio::test]
async fn the_audit_finds_a_run_that_lacks_one_key_and_has_it_built_again() {
    check_finds(eager(), |_, wrong| {
        let lacking = wrong.keys[0].fingerprints[0];
        wrong.keys.iter_mut().for_each(|page| page.fingerprints.retain(|&it| it != lacking));
    })
    .await;
}

#[tokio::test]
async fn the_audit_finds_one_missing_entry_among_millions() {
    check_finds(Config { quiet: NEVER, ..eager() }, |_, wrong| {
        let keys = &mut wrong.keys[0].fingerprints;
        let lacking = keys[0];
        keys.retain(|&it| it != lacking);
        keys.extend((1..8u64 << 20).map(|nth| nth.wrapping_mul(0x9e37_79b9_7f4a_7c15)));
    })
    .await;
}

/// As 0.6.0 made them.
fn with_parties(sealed: &mut segment::Sealed) {
    let Transfers { rows, accounts, .. } = &sealed.transfers;
    for page in &mut sealed.keys {
        page.fingerprints.retain(|&it| it != Key::Transfers.fingerprint());
        let parties =
            rows.iter().filter(|it| page.span.contains(it.position.block)).flat_map(|it| [it.sender, it.recipient]);
        page.fingerprints.extend(parties.map(|it| Key::Address(accounts[it as usize]).fingerprint()));
    }
}

#[tokio::test]
async fn the_audit_finds_a_page_that_neither_has_all_its_transfers_parties_nor_says_so() {
    check_finds(eager(), |_, wrong| {
        let others = wrong.keys[0].fingerprints.clone();
        with_parties(wrong);
        let lacking = *wrong.keys[0].fingerprints.iter().find(|it| !others.contains(it)).unwrap();
        wrong.keys[0].fingerprints.retain(|&it| it != lacking);
    })
    .await;
}

#[tokio::test]
async fn a_page_may_have_its_transfers_parties_and_then_those_lead_to_it() {
    let rig = history().await;
    rig.start();
    let segment = rig.certifies(1024).await.log.segments[&0].clone();
    let (mut old, locator) = (sealed(&rig, segment.span()), start(eager(), rig.ledger.clone(), rig.store.clone()));
    with_parties(&mut old);
    locator.offer(&old.summary, &old.keys);
    let view = rig.until("indexed history", |view| covers(view, 1024) && locator::backlog(view) == 0).await;
    let keys = segment::Reader::new(&*rig.store, &view, &segment).keys().await.unwrap();
    assert_eq!(locator.audit_sample(&view, keys.clone()).await, Ok(()));
    assert_eq!(locator.audit_fully(&view, &segment, keys).await, Ok(()));
    for (party, spans) in [(old.transfers.accounts[0], 1), ([7; 20].into(), 0)] {
        let found = locator.locate(&view, &[Key::Address(party), Key::Transfers], segment.span()).await;
        assert_eq!(found.spans.len(), spans);
    }
}

/// Compaction leaves such a run. The key still leads to the stored page, but not to all of its blocks there.
#[tokio::test]
async fn the_audit_finds_a_missing_entry_in_a_run_whose_pages_are_not_the_segments() {
    check_finds(eager(), |rig, wrong| {
        let span = wrong.keys[0].span;
        let middle = span.start + span.len() / 2;
        let [mut first, second] =
            [Span::new(span.start, middle), Span::new(middle, span.end)].map(|half| sealed(rig, half).keys.remove(0));
        let shared = *first.fingerprints.iter().find(|it| second.fingerprints.contains(it)).unwrap();
        first.fingerprints.retain(|&it| it != shared);
        wrong.keys.splice(..1, [first, second]);
    })
    .await;
}

#[tokio::test]
async fn the_audit_by_sample_tries_every_key_of_a_small_run() {
    let rig = history().await;
    let locator = run(&rig, eager());
    let view = rig.until("indexed history", |view| covers(view, 1024) && locator::backlog(view) == 0).await;
    let mut keys = sealed(&rig, view.log.segments[&0].span()).keys;
    assert_eq!(locator.audit_sample(&view, keys.clone()).await, Ok(()));
    keys[0].fingerprints.push(Key::Transaction([7; 32].into()).fingerprint());
    assert_eq!(locator.audit_sample(&view, keys.clone()).await, Err(locator::AuditError::Missed(keys[0].span)));
}

#[tokio::test]
async fn many_workers_merge_without_waiting_for_the_index_by_account() {
    let rig = history().await;
    run(&rig, Config { quiet: NEVER, run_entries: 1, ..eager() });
    let runs = rig.until("indexed history", |view| covers(view, 1024)).await.locator.by_id.len();
    let _others = ["z1", "z2"].map(|name| rig.ledger.join(node(name, "", true)));
    let task = ledger::Task::Accounts(accounts::Family::Balances, ledger::runs::RunTask::Build);
    rig.ledger.apply(Command::Acquire { node: "z1".into(), task: Some(task) }).unwrap();

    tokio::time::pause();
    let (quiet, began) = (Duration::from_secs(10), tokio::time::Instant::now());
    start(Config { quiet, ..eager() }, rig.ledger.clone(), rig.store.clone());
    rig.until("began a merge", |view| !view.locator.merges.is_empty() || view.locator.by_id.len() < runs).await;
    assert!(began.elapsed() < 2 * quiet, "{:?}", began.elapsed());
}
