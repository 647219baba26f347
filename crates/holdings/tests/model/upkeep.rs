//! What imports cost, and what the audit finds above a segment's own file.

use crate::naive::{self, Naive};
use crate::world::{HISTORY, Layout, World};
use crate::{FUNDS, Trial, ready};
use corvid::{Address, Span, U256};
use holdings::Subject;
use ledger::index::{Cohort, IndexTask, IndexWork, Part};
use ledger::patch::{Patch, Tile};
use ledger::{Command, FundsVersion, Ledger, Ownership, Task, Work};
use segment::{Decoder, Reader, Transfers, Undecoded};
use std::{sync::atomic::Ordering, time::Duration};
use store::{Priority, Store};

fn import_one(trial: &Trial, name: &str, wallets: &[Address]) {
    let stakes = wallets.iter().map(|&wallet| Ownership { wallet, from_block: 0, to_block: None });
    trial.world.ledger.apply(Command::ImportFunds([(name.to_owned(), stakes.collect())].into())).unwrap();
}

/// It leaves out the node with next to no memory, which cuts its files small.
async fn rolled_up(seed: u64, ranges: u64) -> Trial {
    let mut trial = Trial::of_layout(seed, true, Layout::Patient).await;
    trial.world.set_up("c", false);
    let wallets = trial.wallets.clone();
    import_one(&trial, "oak", &wallets);
    trial.world.backfill(ranges).await;
    trial.world.until_rolled_up().await;
    trial
}

#[tokio::test(flavor = "multi_thread")]
async fn an_import_is_indexed_although_its_worker_panics() {
    let mut trial = Trial::of_layout(120, true, Layout::Patient).await;
    trial.world.backfill(70).await;
    trial.world.until_rolled_up().await;
    trial.world.store.panics.store(true, Ordering::Relaxed);
    import_one(&trial, "oak", &trial.wallets);
    let panicked = async {
        while trial.world.store.panics.load(Ordering::Relaxed) {
            tokio::time::sleep(Duration::from_millis(10)).await;
        }
    };
    tokio::time::timeout(Duration::from_secs(120), panicked).await.expect("the import is written");
    // As a leader does with leases that no heartbeat names.
    for lease in trial.world.view().leases.iter().filter(|lease| matches!(lease.task, Task::Index(_))) {
        trial.world.ledger.apply(Command::Revoke(lease.epoch)).ok();
    }
    trial.world.until_rolled_up().await;
}

#[tokio::test(flavor = "multi_thread")]
async fn an_import_writes_a_file_or_two_however_many_came_before() {
    const IMPORTS: usize = 24;
    let mut trial = rolled_up(120, 70).await;
    let before = trial.world.view();
    for nth in 0..IMPORTS {
        let unpatched = trial.world.view().index.patches.clone();
        import_one(&trial, &format!("fund {}", nth % 20), &trial.wallets[nth..nth + 2]);
        let imported = trial.world.view();
        trial.world.until_rolled_up().await;
        let is_imported = |view, name: &str| holdings::is_being_imported(view, name);
        let (name, patched) = (format!("fund {}", nth % 20), trial.world.view());
        assert!(is_imported(&imported, &name) || imported.index.patches != unpatched);
        assert!(!is_imported(&imported, "oak") && !is_imported(&patched, &name));
        assert!(trial.world.view().index.patches.iter().count() <= 8);
    }
    let after = trial.world.view();
    assert!(after.index.levels == before.index.levels && after.log.segments == before.log.segments);
    assert!(after.files.all().len() <= before.files.all().len() + 8);
    assert!(
        after.revision.0 - before.revision.0 <= 6 * IMPORTS as u64,
        "{} commands",
        after.revision.0 - before.revision.0
    );

    trial.world.backfill(10).await;
    trial.world.until_rolled_up().await;
    assert_eq!(trial.world.view().index.patches, after.index.patches, "new segments have the funds themselves");
    let (as_of, transfers) =
        (trial.world.as_of(80 * 64 - 9, after.funds.version), naive::transfers(&trial.world.blocks));
    for (name, stakes) in after.funds.iter(after.funds.version).step_by(5) {
        trial.check_subject(&as_of, &Subject::Fund(name.into()), &Naive::new(&stakes, &transfers)).await;
    }
}

/// Node `a` takes the import for a long scan. Whichever node begins a series decides, so the others are down until then.
#[tokio::test(flavor = "multi_thread")]
async fn a_large_import_is_made_in_strips_that_are_joined_as_the_rollups_are() {
    let mut trial = Trial::new(127, true).await;
    trial.import(&FUNDS[..1]);
    trial.world.backfill(140).await;
    trial.world.until_rolled_up().await;
    ["b", "c"].iter().for_each(|name| trial.world.set_up(name, false));
    import_one(&trial, "giant", &trial.wallets);
    let mut view = trial.world.view();
    while view.index.patches.iter().count() == 0 {
        view = trial.world.ledger.view_after(view.revision).await;
    }
    assert_eq!(view.index.patches.iter().next().unwrap().strips, Some(0));
    ["b", "c"].iter().for_each(|name| trial.world.set_up(name, true));

    let (as_of, transfers) =
        (trial.world.as_of(140 * 64 - 9, view.funds.version), naive::transfers(&trial.world.blocks));
    let (subject, (_, stakes)) = (Subject::Fund("giant".into()), view.funds.get("giant", as_of.funds).unwrap());
    trial.check_subject(&as_of, &subject, &Naive::new(&stakes, &transfers)).await;
    trial.world.until_rolled_up().await;
    let after = trial.world.view();
    for rollup in after.index.levels[1].values() {
        let patch = after.index.patches.at(None, as_of.funds, rollup.span.start).unwrap();
        assert!(patch.sums.iter().any(|tile| tile.span == rollup.span), "no sum of {}", rollup.span);
    }
    assert_eq!(trial.world.audit_above().await, []);
    trial.check_subject(&trial.world.as_of(as_of.block, as_of.funds), &subject, &Naive::new(&stakes, &transfers)).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn patches_are_dropped_once_most_funds_have_changed_and_the_rollups_have_them() {
    let mut trial = rolled_up(121, 20).await;
    trial.import(&FUNDS[1..2]);
    trial.world.until_rolled_up().await;
    assert_eq!(trial.world.view().index.patches.iter().count(), 1);
    let names: Vec<String> = (0..70).map(|nth| format!("fund {nth}")).collect();
    trial.import(&names.iter().map(String::as_str).collect::<Vec<_>>());
    trial.world.until_rolled_up().await;
    assert_eq!(trial.world.view().index.patches.iter().count(), 0);
    trial.check().await;
}

#[tokio::test(flavor = "multi_thread")]
async fn the_audit_finds_a_rollup_of_a_wrong_file_that_has_been_replaced() {
    let changes: [fn(&mut Transfers); 3] = [
        |transfers| transfers.rows.iter_mut().for_each(|row| row.amount += U256::from(1)),
        |transfers| transfers.undecoded.iter_mut().for_each(|event| event.parties = Default::default()),
        |transfers| transfers.undecoded[0].contract = Address::repeat_byte(7),
    ];
    // The lowest rollups have no lists of emitters.
    for (change, level, more) in itertools::izip!(changes, [0, 0, 1], [6, 6, 62]) {
        let mut trial = rolled_up(122, 7).await;
        let span = Span::new(64, 6 * 64);
        trial.world.compact(span).await;
        trial.world.misindex(span, change).await;
        trial.world.backfill(more).await;
        trial.world.until_rolled_up().await;
        assert_eq!(trial.world.audit_above().await, []);
        trial.world.compact(span).await;
        assert_eq!(trial.world.audit_above().await, [trial.world.view().index.levels[level][&0].span]);
    }
}

const MISINDEXED: Span = Span { start: 64, end: 6 * 64 };

/// Its first rollup has summed a file that was made from changed transfers.
async fn with_wrong_rollup(change: fn(&mut Transfers)) -> Trial {
    let mut trial = rolled_up(122, 7).await;
    trial.world.compact(MISINDEXED).await;
    trial.world.misindex(MISINDEXED, change).await;
    trial.world.backfill(6).await;
    trial.world.until_rolled_up().await;
    trial
}

async fn check_first_rollup_fails(trial: &Trial) {
    trial.world.compact(MISINDEXED).await;
    assert_eq!(trial.world.audit_above().await, [trial.world.view().index.levels[0][&0].span]);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_sum_whose_input_is_lost_does_not_pass_the_audit() {
    let world = rolled_up(122, 13).await.world;
    assert_eq!(world.audit(None).await, (vec![], vec![]));
    let view = world.view();
    let [first, second] = [0, 64].map(|start| &view.log.segments[&start]);
    // Without its events, the index cannot be made again meanwhile.
    world.lose(second.events);
    world.lose(second.index.as_ref().unwrap().file);
    assert_eq!(world.audit(None).await, (vec![], vec![first.span()]));
}

/// A page of movements skips the blocks before that one.
#[tokio::test(flavor = "multi_thread")]
async fn the_audit_finds_a_sum_whose_first_block_is_wrong() {
    let trial = with_wrong_rollup(|it| it.rows.iter_mut().for_each(|row| row.position.block = MISINDEXED.last())).await;
    check_first_rollup_fails(&trial).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn the_audit_finds_a_wrong_sum_of_a_definition_that_has_been_replaced() {
    let trial = with_wrong_rollup(|it| it.rows.iter_mut().for_each(|row| row.amount += U256::from(1))).await;
    import_one(&trial, "oak", &trial.wallets[..1]);
    check_first_rollup_fails(&trial).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn the_audit_finds_wrong_counts_under_an_earlier_decoder_version() {
    let trial =
        with_wrong_rollup(|it| it.undecoded.iter_mut().for_each(|event| event.parties = Default::default())).await;
    trial.add_abi().await;
    assert_eq!(trial.world.audit_above().await, [MISINDEXED]);
    check_first_rollup_fails(&trial).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn the_audit_finds_an_emitter_too_many_in_a_recount() {
    let (trial, span) = (rolled_up(125, 4).await, Span::new(0, 4 * 64));
    trial.world.compact(span).await;
    trial.add_abi().await;
    trial.world.until_rolled_up().await;
    let (world, view) = (&trial.world, trial.world.view());
    let recount = view.index.patches.iter().find(|patch| patch.series.recount.is_some()).unwrap();
    let decoder = Decoder::of(&view.decoders, recount.decoder).unwrap();
    let reader = Reader::new(&*world.store, &view, &view.log.segments[&0]);
    let undecoded = reader.transfers(&decoder, span, None).await.unwrap().undecoded;
    let mut transfers = Transfers { undecoded, ..Transfers::default() };
    for failed in [vec![], vec![span]] {
        let grant = world.grant(Some(Task::Index(IndexTask::Patch { series: recount.series, span }))).await;
        let indexed = holdings_index::Indexer::new(&view).index(span, recount.decoder, &transfers, None).unwrap();
        let file = grant.next_name();
        let patch = Patch { legs: vec![Tile { span, file }], sums: Vec::new(), ..Patch::clone(recount) };
        let files = world.store.put(vec![(file, indexed.bytes)], Priority::Bulk).await.unwrap();
        grant.commit(files, Work::Index(IndexWork::Patch(Box::new(patch)))).await.unwrap();
        assert_eq!(world.audit_above().await, failed);
        let position = transfers.undecoded.last().unwrap().position;
        transfers.undecoded.push(Undecoded {
            position,
            contract: Address::repeat_byte(7),
            parties: Default::default(),
        });
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn the_audit_finds_an_omitted_emitter_though_earlier_blocks_have_no_file() {
    let event = serde_json::json!({"block": 70, "address": Address::repeat_byte(7), "topics": [], "data": "0x"});
    let (mut world, second) = (World::new(129, &format!("{event}\n"), false).await, Span::new(64, 128));
    world.backfill(2).await;
    world.lose(world.view().log.segments[&0].index.as_ref().unwrap().file);
    assert_eq!(world.audit_lists().await, []);
    world.misindex(second, |it| it.undecoded.retain(|event| event.contract != Address::repeat_byte(7))).await;
    assert_eq!(world.audit_lists().await, [second]);
}

/// The chain has 20 contracts of each kind, so a later file need list few of its own.
#[tokio::test(flavor = "multi_thread")]
async fn the_audit_finds_an_emitter_that_no_list_has_in_time() {
    let omissions: [fn(&mut Transfers); 3] =
        [|it| it.undecoded.clear(), |it| it.irregular.clear(), |it| (it.rows, it.contracts) = Default::default()];
    for omit in omissions {
        let (mut trial, first) = (Trial::new(128, false).await, Span::new(0, 64));
        trial.world.backfill(HISTORY / 64).await;
        trial.world.misindex(Span::new(HISTORY - 64, HISTORY), omit).await;
        assert_eq!(trial.world.audit_lists().await, [], "earlier blocks list them all");
        trial.world.misindex(first, omit).await;
        assert_eq!(trial.world.audit_lists().await.first(), Some(&first));
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn the_audit_finds_a_patch_that_lacks_a_funds_legs() {
    let mut trial = rolled_up(123, 4).await;
    for (name, wallets) in [("yew", &trial.wallets[..]), ("ash", &trial.wallets[..1])] {
        import_one(&trial, name, wallets);
        trial.world.until_rolled_up().await;
    }
    let (world, view) = (&trial.world, trial.world.view());
    assert_eq!(world.audit_above().await, []);
    let [yew, ash] = view.index.patches.iter().collect::<Vec<_>>()[..] else { panic!("each import has a patch") };
    let task = Task::Index(IndexTask::Patch { series: yew.series, span: yew.span() });
    let grant = world.grant(Some(task.clone())).await;
    let (file, bytes) =
        (grant.next_name(), world.store.read_all(view.files.get(ash.legs[0].file).unwrap()).await.unwrap());
    let wrong = Patch { legs: vec![Tile { span: yew.span(), file }], sums: Vec::new(), ..Patch::clone(yew) };
    let files = world.store.put(vec![(file, bytes)], Priority::Bulk).await.unwrap();
    grant.commit(files, Work::Index(IndexWork::Patch(Box::new(wrong)))).await.unwrap();
    assert_eq!(world.audit_above().await.len(), 4);

    // The compacted segment has every fund, so only this lease keeps a worker from retiring the patch.
    let lease = world.grant(Some(task)).await;
    trial.world.backfill(2).await;
    trial.world.compact(Span::new(0, 6 * 64)).await;
    assert_eq!(trial.world.audit_above().await.len(), 1, "the patch ends within the segment");

    lease.release().await;
    trial.world.until_rolled_up().await;
    assert_eq!(trial.world.view().index.patches.iter().count(), 0);
    assert_eq!(trial.world.audit_above().await, []);
}

/// The recount has all blocks. Some in the middle have counts of their own, and are planned together with lost files.
#[tokio::test(flavor = "multi_thread")]
async fn an_event_that_a_recount_and_a_newer_file_both_have_is_counted_once() {
    let trial = rolled_up(124, 16).await;
    trial.add_abi().await;
    trial.world.until_rolled_up().await;
    trial.world.compact(Span::new(9 * 64, 14 * 64)).await;
    let (view, span) = (trial.world.view(), Span::new(0, 16 * 64));
    let mut leases = Vec::new();
    for task in [IndexTask::Segment(span), IndexTask::Rollup { level: 0, span }] {
        leases.push(trial.world.grant(Some(Task::Index(task))).await);
    }
    let of_segments = view.log.segments.values().take(8).map(|segment| segment.index.as_ref().unwrap().file);
    let of_rollups = view.index.levels[0].values().flat_map(|rollup| rollup.part.file_ids());
    of_segments.chain(of_rollups).for_each(|file| trial.world.lose(file));

    let (as_of, node) = (trial.world.as_of(span.last(), view.funds.version), &trial.world.nodes[0]);
    let statement = ready(async || node.statement(&as_of, &Subject::Fund("oak".into()), 0).await).await;
    let (_, stakes) = view.funds.get("oak", as_of.funds).unwrap();
    assert_eq!(statement.warnings.undecoded.wallet_events, trial.skipped(&as_of).naming(&stakes));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_fund_that_is_removed_and_comes_back_is_right_in_every_version() {
    let mut trial = Trial::new(1, true).await;
    trial.import(&FUNDS[..3]);
    for name in &FUNDS[..2] {
        trial.world.backfill(25).await;
        trial.world.ledger.apply(Command::RemoveFund(name.to_string())).unwrap();
        trial.world.backfill(25).await;
        trial.world.until_rolled_up().await;
        trial.check().await;
        trial.revert();
        trial.check().await;
    }
    trial.world.until_rolled_up().await;
    assert_eq!(trial.world.audit_above().await, []);
}

#[tokio::test]
async fn no_rollup_is_made_in_which_one_fund_could_outgrow_a_file() {
    for (bytes, jobs) in [(64 << 20, 1), (65 << 20, 0)] {
        let mut world = World::new(2, "", false).await;
        for span in world.open_ranges(8) {
            world.store_range(span).await;
            let grant = world.grant(Some(ledger::Task::Index(IndexTask::Rollup { level: 0, span }))).await;
            let (name, cohort) =
                (grant.next_name(), Cohort { at: FundsVersion(0), since: FundsVersion(1)..FundsVersion(1) });
            let mut files = world.store.put(vec![(name, "sums".into())], store::Priority::Bulk).await.unwrap();
            files[0].bytes = bytes;
            let part = Part { cohort, decoder: None, files: vec![(0, name)] };
            grant.commit(files, ledger::Work::Index(IndexWork::Rollup(part))).await.unwrap();
        }
        assert_eq!(world.backlog().await, jobs);
    }
}
