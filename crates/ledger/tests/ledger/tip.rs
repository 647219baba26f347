//! The tip: rollback, settling, and the handover to backfill.

use crate::fixture::{Fixture, Holder, assert_invalid, gap, span};
use ledger::{Refusal, Task, Work};

/// W, the frontier and the tip's first block are at 128.
fn at_tip() -> (Fixture, Holder) {
    let mut ledger = Fixture::with_ranges(&[128]);
    ledger.store_next();
    let owner = ledger.acquire(Task::Tip);
    (ledger, owner)
}

#[test]
fn tip_blocks_are_provisional_until_a_checkpoint_signs_them() {
    let (mut ledger, owner) = at_tip();
    ledger.commit(&owner, owner.tip(&ledger.branch, None, &[span(128, 192), span(192, 200)])).unwrap();
    assert_eq!((ledger.watermark_end(), ledger.state.log.linked_end()), (128, 200));
    ledger.settle(ledger.branch.checkpoint(192)).unwrap();
    assert_eq!((ledger.watermark_end(), ledger.state.log.frontier), (192, 192));
}

#[test]
fn a_checkpoint_never_certifies_an_orphan_and_a_rollback_removes_it_with_its_files_and_gaps() {
    let (mut ledger, owner) = at_tip();
    let (branch, orphans) = (ledger.branch.clone(), ledger.branch.fork_at(162));
    ledger.commit(&owner, owner.tip(&orphans, None, &[span(128, 162), span(162, 192)])).unwrap();
    let reported = Work::Tip { rollback_from: None, segments: Vec::new(), gaps: vec![gap(span(192, 193))] };
    ledger.commit(&owner, reported).unwrap();
    let orphaned_file = ledger.state.log.segment_at(162).unwrap().events;
    ledger.settle(branch.checkpoint(192)).unwrap();
    assert_eq!((ledger.watermark_end(), ledger.state.log.conflict), (128, None));

    ledger.commit(&owner, owner.tip(&branch, Some(162), &[span(162, 192)])).unwrap();
    assert_eq!((ledger.state.log.stored_events, ledger.gaps()), (1920, Vec::new()));
    assert!(ledger.state.files.get(orphaned_file).is_none());
    assert_eq!(ledger.state.log.watermark.unwrap().tree, branch.tree(192));
}

#[test]
fn saved_blocks_that_an_unsigned_branch_displaces_are_kept_until_their_heights_are_settled_and_stored() {
    let (mut ledger, owner) = at_tip();
    let (branch, rival) = (ledger.branch.clone(), ledger.branch.fork_at(128));
    ledger.commit(&owner, owner.tip(&branch, None, &[span(128, 160)])).unwrap();
    let saved = ledger.state.log.segment_at(128).unwrap().clone();
    ledger.commit(&owner, owner.tip(&rival, Some(128), &[span(128, 130)])).unwrap();
    ledger.settle(branch.checkpoint(256)).unwrap();
    assert!(ledger.state.salvage.segments_in(span(159, 160)).eq([&saved]));
    assert!(ledger.state.files.get(saved.events).is_some());
    ledger.store_next();
    assert!(ledger.state.files.get(saved.events).is_none());
    assert_eq!(ledger.state.salvage, Default::default());
}

#[test]
fn settled_blocks_cannot_be_rolled_back_or_stored_again() {
    let (mut ledger, owner) = at_tip();
    let branch = ledger.branch.clone();
    assert_invalid(ledger.commit(&owner, owner.tip(&branch, Some(127), &[])), "settled");
    assert_invalid(ledger.commit(&owner, owner.tip(&branch, None, &[span(127, 128)])), "not the tip's");
}

#[test]
fn a_tip_segment_links_both_ways_repeats_nothing_and_crosses_no_checkpoint() {
    let (mut ledger, owner) = at_tip();
    let branch = ledger.branch.clone();
    ledger.commit(&owner, owner.tip(&branch, None, &[span(130, 140)])).unwrap();
    assert_eq!(ledger.state.log.linked_end(), 128);
    for (branch, blocks, words) in [
        (&branch.fork_at(127), span(128, 129), "does not link"),
        (&branch.fork_at(129), span(128, 130), "does not link"),
        (&branch, span(139, 141), "stored already"),
        (&branch, span(140, 193), "crosses a checkpoint"),
    ] {
        assert_invalid(ledger.commit(&owner, owner.tip(branch, None, &[blocks])), words);
    }
    ledger.commit(&owner, owner.tip(&branch, None, &[span(128, 130)])).unwrap();
    assert_eq!(ledger.state.log.linked_end(), 140);
}

#[test]
fn filling_part_of_a_gap_keeps_the_report_on_the_rest() {
    let (mut ledger, owner) = at_tip();
    let reported = Work::Tip { rollback_from: None, segments: Vec::new(), gaps: vec![gap(span(128, 140))] };
    ledger.commit(&owner, reported).unwrap();
    ledger.commit(&owner, owner.tip(&ledger.branch, None, &[span(130, 135)])).unwrap();
    assert_eq!(ledger.gaps(), [span(128, 130), span(135, 140)]);
}

#[test]
fn a_tip_two_checkpoints_behind_is_fenced_and_backfill_takes_each_block_once() {
    let (mut ledger, owner) = at_tip();
    let branch = ledger.branch.clone();
    ledger.commit(&owner, owner.tip(&branch, None, &[span(128, 150)])).unwrap();
    ledger.settle(branch.checkpoint(192)).unwrap();
    assert!(ledger.pending().is_empty());
    ledger.settle(branch.checkpoint(256)).unwrap();
    assert_eq!(ledger.commit(&owner, owner.tip(&branch, None, &[span(150, 151)])), Err(Refusal::Fenced(owner.epoch)));
    assert_eq!(ledger.pending(), [(span(128, 192), false), (span(192, 256), false)]);

    let successor = ledger.acquire(Task::Tip);
    ledger.commit(&successor, successor.tip(&branch, None, &[span(256, 320)])).unwrap();
    ledger.settle(branch.checkpoint(320)).unwrap();
    assert_eq!(ledger.watermark_end(), 128);
    (0..2).for_each(|_| ledger.store_next());
    assert_eq!((ledger.state.log.stored_events, ledger.state.files.all().len()), (3200, 12));
    assert_eq!(ledger.state.log.watermark.unwrap().tree, branch.tree(320));
}

#[test]
fn a_fork_is_remembered_but_blocks_stored_again_are_not() {
    let (mut ledger, owner) = at_tip();
    let (branch, orphans) = (ledger.branch.clone(), ledger.branch.fork_at(140));
    ledger.commit(&owner, owner.tip(&orphans, None, &[span(128, 140), span(140, 145), span(145, 150)])).unwrap();
    ledger.commit(&owner, owner.tip(&branch, Some(128), &[span(128, 140), span(140, 151)])).unwrap();
    ledger.commit(&owner, owner.tip(&branch, Some(140), &[span(140, 151)])).unwrap();
    let forks: Vec<_> = ledger.state.forks.iter().map(|fork| (fork.orphaned, fork.events)).collect();
    assert_eq!(forks, [(span(140, 150), 110)]);
}

#[test]
fn a_handover_keeps_the_tip_blocks_that_a_checkpoint_signs_or_that_follow_it() {
    let (mut ledger, owner) = at_tip();
    let stored = [span(128, 130), span(131, 192), span(192, 200), span(200, 256), span(256, 280)];
    ledger.commit(&owner, owner.tip(&ledger.branch, None, &stored)).unwrap();
    ledger.settle(ledger.branch.checkpoint(192)).unwrap();
    ledger.settle(ledger.branch.checkpoint(256)).unwrap();
    let kept: Vec<_> = ledger.state.log.segments_in(span(128, 320)).map(|segment| segment.span()).collect();
    assert_eq!(kept, stored[2..]);
    assert_eq!(ledger.watermark_end(), 128);
    ledger.store_next();
    assert_eq!((ledger.watermark_end(), ledger.state.log.linked_end()), (256, 280));
    assert!(ledger.state.log.pending.is_empty());
}

#[test]
fn a_handover_drops_the_tip_blocks_that_a_checkpoint_contradicts() {
    let (mut ledger, owner) = at_tip();
    let doomed = ledger.branch.fork_at(240);
    ledger.commit(&owner, owner.tip(&doomed, None, &[span(192, 256), span(256, 270)])).unwrap();
    ledger.settle(ledger.branch.checkpoint(256)).unwrap();
    assert_eq!(ledger.state.log.segments_in(span(128, 320)).count(), 0);
}

#[test]
fn a_range_is_not_taken_for_faulty_on_the_tips_word() {
    let (mut ledger, owner) = at_tip();
    let report = Work::Tip { rollback_from: None, segments: Vec::new(), gaps: vec![gap(span(150, 151))] };
    ledger.commit(&owner, report).unwrap();
    ledger.settle(ledger.branch.checkpoint(256)).unwrap();
    ledger.next_range();
    let epoch = ledger.state.leases.iter().next().unwrap().epoch;
    ledger.run(ledger::Command::Revoke(epoch)).unwrap();
    assert_eq!(ledger.pending(), [(span(128, 256), false)]);
}

#[test]
fn the_tips_segments_are_merged_only_whole_and_within_a_window() {
    let (mut ledger, owner) = at_tip();
    let branch = ledger.branch.clone();
    let stored = [span(128, 130), span(130, 192), span(192, 200), span(201, 210)];
    ledger.commit(&owner, owner.tip(&branch, None, &stored)).unwrap();
    let merged = |branch, blocks| Work::Rewrite(vec![owner.segment(branch, blocks)]);
    for blocks in [span(128, 140), span(129, 192), span(192, 210)] {
        assert_eq!(ledger.commit(&owner, merged(&branch, blocks)), Err(Refusal::Taken), "{blocks}");
    }
    assert_invalid(ledger.commit(&owner, merged(&branch, span(130, 200))), "crosses a checkpoint");
    let fork = branch.fork_at(150);
    assert_invalid(ledger.commit(&owner, merged(&fork, span(128, 192))), "other blocks");
    ledger.commit(&owner, merged(&branch, span(128, 192))).unwrap();
    assert_eq!((ledger.state.log.segments_in(span(128, 192)).count(), ledger.state.log.linked_end()), (1, 200));
    ledger.settle(branch.checkpoint(192)).unwrap();
    assert_eq!(ledger.watermark_end(), 192);
}
