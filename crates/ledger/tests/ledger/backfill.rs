//! Ranges, gaps and W.

use crate::fixture::{Branch, Fixture, assert_invalid, chain, gap, segments_of, span};
use corvid::{B256, Chain};
use ledger::{Command, Genesis, Health, Refusal, SourceState, Summary, Task, Work};

#[test]
fn w_waits_for_the_lowest_range_and_then_passes_all_that_follow_it() {
    let mut ledger = Fixture::with_ranges(&[64, 192, 256, 512]);
    let holders: Vec<_> = (0..4).map(|_| ledger.next_range()).collect();
    for (nth, end) in [(3, 0), (1, 0), (0, 192), (2, 512)] {
        ledger.commit(&holders[nth], holders[nth].whole_range(&ledger.branch)).unwrap();
        assert_eq!(ledger.watermark_end(), end);
    }
    let watermark = ledger.state.log.watermark.unwrap();
    assert_eq!((watermark.events, watermark.tree), (5120, ledger.branch.tree(512)));
    assert_eq!(watermark.time, ledger.branch.0[511].time);
}

#[test]
fn a_range_may_be_committed_in_parts_and_a_revoked_one_returns_only_its_rest() {
    let mut ledger = Fixture::with_ranges(&[256]);
    let holder = ledger.next_range();
    ledger.commit(&holder, holder.range(&ledger.branch, &[span(0, 10), span(10, 64)], 64)).unwrap();
    assert_eq!(ledger.watermark_end(), 64);
    ledger.run(Command::Revoke(holder.epoch)).unwrap();
    assert_eq!(ledger.pending(), [(span(64, 256), false)]);
}

#[test]
fn only_a_pending_range_is_split_and_only_on_a_checkpoint_border() {
    let mut ledger = Fixture::with_ranges(&[128, 384]);
    let holder = ledger.next_range();
    ledger.run(Command::Split(vec![64, 128, 200, 256, 384, 448])).unwrap();
    assert_eq!(ledger.pending(), [(span(128, 256), false), (span(256, 384), false)]);
    assert_eq!(ledger.state.leases.get(holder.epoch).unwrap().task, Task::Range(span(0, 128)));
}

#[test]
fn stored_events_must_equal_the_commitments_in_count_and_content() {
    let mut ledger = Fixture::with_ranges(&[128]);
    let (holder, branch) = (ledger.next_range(), ledger.branch.clone());
    type Measured = fn(u64, u32, B256) -> (u32, B256);
    let faults: [Measured; 3] = [
        |block, count, hash| (count - u32::from(block == 5), hash),
        |block, count, hash| (count, if block == 5 { B256::ZERO } else { hash }),
        // The totals agree.
        |block, count, hash| (count - u32::from(block == 5) + u32::from(block == 6), hash),
    ];
    for measure in faults {
        let records = branch.0[..128].iter().map(|header| {
            let (count, hash) = measure(header.height, header.event_count, header.content_hash);
            (header, count, hash)
        });
        let mut work = holder.whole_range(&branch);
        segments_of(&mut work)[0].summary = Summary::of(records).unwrap();
        assert_invalid(ledger.commit(&holder, work), "not those that the chain committed to");
    }
}

#[test]
fn w_stops_where_time_falls() {
    let mut ledger = Fixture::with_ranges(&[192]);
    let holder = ledger.next_range();
    let mut work = holder.range(&ledger.branch, &[span(0, 64), span(64, 128), span(128, 192)], 192);
    segments_of(&mut work)[1].summary.first_time = ledger.branch.0[63].time;
    segments_of(&mut work)[2].summary.first_time = ledger.branch.0[127].time - 1;
    ledger.commit(&holder, work).unwrap();
    assert_eq!(ledger.watermark_end(), 128);
    assert_eq!(ledger.state.awaited().unwrap().cause, "it has an earlier time than its parent");
}

#[test]
fn outcomes_must_account_for_every_event() {
    let mut ledger = Fixture::with_ranges(&[128]);
    let holder = ledger.next_range();
    let mut work = holder.whole_range(&ledger.branch);
    segments_of(&mut work)[0].decodings.values_mut().for_each(|decoding| decoding.decoded -= 1);
    assert_invalid(ledger.commit(&holder, work), "every event");
}

#[test]
fn blocks_that_do_not_link_or_that_no_checkpoint_signs_are_refused() {
    let mut ledger = Fixture::with_ranges(&[128]);
    let (holder, branch) = (ledger.next_range(), ledger.branch.clone());
    let orphans = branch.fork_at(20);
    let mut unlinked = holder.range(&branch, &[span(0, 30), span(30, 128)], 128);
    segments_of(&mut unlinked)[0].summary = orphans.summary(span(0, 30));
    assert_invalid(ledger.commit(&holder, unlinked), "does not link");

    let mut unsigned = holder.whole_range(&branch);
    segments_of(&mut unsigned)[0].summary = orphans.summary(span(0, 128));
    assert_invalid(ledger.commit(&holder, unsigned), "no checkpoint signs");
    assert_invalid(ledger.commit(&holder, holder.range(&branch, &[span(0, 100)], 128)), "no checkpoint signs");
    assert_invalid(ledger.commit(&holder, holder.range(&branch, &[span(10, 128)], 128)), "no checkpoint signs");
}

#[test]
fn a_forged_checkpoint_or_another_chain_is_refused() {
    let mut ledger = Fixture::new();
    let forged = corvid::Checkpoint { hash: B256::ZERO, ..ledger.branch.checkpoint(128) };
    assert_invalid(ledger.settle(forged), "not signed");
    let other = Genesis { chain: Chain { id: 10, ..chain() }, ..Genesis::default() };
    assert_invalid(ledger.run(Command::Found(other.into())), "another chain");
}

#[test]
fn a_gap_stops_w_hides_no_other_and_clears_when_its_blocks_are_stored() {
    let mut ledger = Fixture::with_ranges(&[320]);
    let (holder, branch) = (ledger.next_range(), ledger.branch.clone());
    let mut work = holder.range(&branch, &[span(0, 64), span(128, 192), span(256, 320)], 320);
    let Work::Range { gaps, .. } = &mut work else { unreachable!() };
    gaps.extend([gap(span(70, 71)), gap(span(200, 201))]);
    ledger.commit(&holder, work).unwrap();
    assert_eq!((ledger.watermark_end(), ledger.gaps()), (64, vec![span(70, 71), span(200, 201)]));
    assert_eq!(ledger.pending(), [(span(64, 128), true), (span(192, 256), true)]);
    assert_eq!(ledger.try_acquire("a", None).unwrap_err(), Refusal::Taken);

    for (blocks, end, gaps) in [(span(64, 128), 192, 1), (span(192, 256), 320, 0)] {
        let holder = ledger.acquire(Task::Range(blocks));
        ledger.commit(&holder, holder.whole_range(&branch)).unwrap();
        assert_eq!((ledger.watermark_end(), ledger.gaps().len()), (end, gaps));
    }
}

#[test]
fn a_holder_lists_gaps_in_its_own_range_ahead_of_the_commit_that_replaces_them() {
    let mut ledger = Fixture::with_ranges(&[128, 256]);
    let holder = ledger.next_range();
    assert_invalid(ledger.commit(&holder, Work::Gaps(vec![gap(span(130, 131))])), "no gap");
    ledger.commit(&holder, Work::Gaps(vec![gap(span(70, 71))])).unwrap();
    assert_eq!((ledger.watermark_end(), ledger.gaps()), (0, vec![span(70, 71)]));
    ledger.commit(&holder, holder.range(&ledger.branch, &[span(0, 128)], 128)).unwrap();
    assert_eq!((ledger.watermark_end(), ledger.gaps()), (128, Vec::new()));
}

#[test]
fn no_gap_can_be_reported_in_stored_or_unleased_blocks() {
    let mut ledger = Fixture::with_ranges(&[128, 256]);
    let holder = ledger.next_range();
    for block in [5, 130] {
        let mut work = holder.range(&ledger.branch, &[span(0, 64)], 128);
        let Work::Range { gaps, .. } = &mut work else { unreachable!() };
        gaps.push(gap(span(block, block + 1)));
        assert_invalid(ledger.commit(&holder, work), "no gap");
    }
}

#[test]
fn totals_pass_two_to_the_thirty_two() {
    let mut ledger = Fixture { branch: Branch::with_events_per_block(u32::MAX), ..Fixture::new() };
    ledger.settle_with_cuts(&[64, 256]);
    (0..2).for_each(|_| ledger.store_next());
    let total = 256 * u64::from(u32::MAX);
    assert_eq!((ledger.state.log.stored_events, ledger.state.log.watermark.unwrap().events), (total, total));
}

#[test]
fn a_rewrite_replaces_files_and_must_hold_the_same_blocks() {
    let mut ledger = Fixture::with_ranges(&[64, 128, 192]);
    (0..2).for_each(|_| ledger.store_next());
    assert_eq!(ledger.try_acquire("a", Some(Task::Rewrite(span(0, 192)))).unwrap_err(), Refusal::Taken);
    let (holder, branch) = (ledger.acquire(Task::Rewrite(span(0, 128))), ledger.branch.clone());
    let rewrite = |branch, blocks| Work::Rewrite(vec![holder.segment(branch, blocks)]);
    let other = branch.fork_at(127);
    assert_invalid(ledger.commit(&holder, rewrite(&other, span(0, 128))), "other blocks");
    assert_invalid(ledger.commit(&holder, rewrite(&branch, span(0, 64))), "does not cover");

    let before = ledger.state.clone();
    ledger.commit(&holder, rewrite(&branch, span(0, 128))).unwrap();
    let after = &ledger.state;
    assert_eq!((&after.log.watermark, after.log.stored_events), (&before.log.watermark, 1280));
    assert!(after.files.all().keys().all(|file| file.epoch == holder.epoch));
    assert_eq!((after.files.bytes, after.files.last_unlisted), (300, after.revision));
    ledger.store_next();
    assert_eq!(ledger.state.log.watermark.unwrap().tree, branch.tree(192));
}

#[test]
fn a_restored_cluster_is_restoring_until_w_is_back_where_it_was() {
    let mut old = Fixture::with_ranges(&[128]);
    old.store_next();
    let mut ledger = Fixture::founded(old.state.genesis().unwrap());
    ledger.settle_with_cuts(&[64, 256]);
    for is_restoring in [true, true, false] {
        assert_eq!(ledger.state.is_restoring(), is_restoring);
        assert_eq!(ledger.state.genesis().unwrap().issued, Some(ledger.branch.checkpoint(128)));
        ledger.store_next();
    }
}

#[test]
fn a_ledger_that_went_back_is_restoring_until_w_is_at_a_checkpoint_that_a_node_found_the_newest() {
    let mut old = Fixture::with_ranges(&[128]);
    old.store_next();
    let mut ledger = Fixture::founded(Genesis { awaits_settled_tip: true, ..old.state.genesis().unwrap() });
    let find_current = |ledger: &mut Fixture| {
        let findings = std::iter::once(SourceState::Current).chain(std::iter::repeat(SourceState::Quiet));
        let watchers = Vec::from_iter(ledger.state.nodes.iter().filter(|node| node.info.roles.ledger).cloned());
        assert!(watchers.len() > 1);
        for (node, source) in watchers.into_iter().zip(findings) {
            assert!(ledger.state.awaits_settled_tip(), "{} is still listening", node.info.name);
            let health = Health { source, ..node.health };
            ledger.run(Command::SetHealth { node: node.info.name, incarnation: node.incarnation, health }).unwrap();
        }
    };
    ledger.settle_with_cuts(&[128, 256]);
    ledger.store_next();
    assert!(ledger.state.is_restoring() && ledger.watermark_end() == 128);
    find_current(&mut ledger);
    assert_eq!(ledger.state.restoring_to(), Some(255));
    ledger.settle_with_cuts(&[512]);
    ledger.store_next();
    assert!(!ledger.state.is_restoring() && ledger.watermark_end() == 256);

    ledger.run(Command::AwaitSettledTip(true)).unwrap();
    ledger.store_next();
    assert!(ledger.state.is_restoring(), "what the node found is from before");
    find_current(&mut ledger);
    assert!(!ledger.state.is_restoring());
}
