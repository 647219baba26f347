//! A chain that signs two histories.

use crate::fixture::{Fixture, span};
use ledger::{Conflict, Genesis};

#[test]
fn two_checkpoints_at_one_height_freeze_w_and_withdraw_the_disputed_blocks() {
    let mut ledger = Fixture::with_ranges(&[128, 192, 256]);
    (0..2).for_each(|_| ledger.store_next());
    let rival = ledger.branch.fork_at(170).checkpoint(192);
    ledger.settle(rival).unwrap();
    assert_eq!(ledger.state.log.conflict, Some(Conflict { lower: rival, other: ledger.branch.checkpoint(192) }));
    ledger.store_next();
    assert_eq!((ledger.watermark_end(), ledger.state.log.certified_end()), (192, 128));
}

#[test]
fn signed_ranges_that_do_not_link_are_a_conflict_in_either_order() {
    for order in [[0, 1], [1, 0]] {
        let mut ledger = Fixture::with_ranges(&[128, 256]);
        let (branch, rival) = (ledger.branch.clone(), ledger.branch.fork_at(100));
        let ranges = [(ledger.next_range(), &rival), (ledger.next_range(), &branch)];
        for (holder, source) in order.map(|nth| &ranges[nth]) {
            ledger.commit(holder, holder.whole_range(source)).unwrap();
        }
        let evidence = Conflict { lower: rival.checkpoint(128), other: branch.checkpoint(256) };
        assert_eq!(ledger.state.log.conflict, Some(evidence));
        assert!(ledger.watermark_end() <= 128 && ledger.state.log.certified_end() <= 64);
    }
}

#[test]
fn a_range_that_brings_a_rival_checkpoint_stores_nothing() {
    let mut ledger = Fixture::with_ranges(&[128]);
    let holder = ledger.next_range();
    ledger.commit(&holder, holder.whole_range(&ledger.branch.fork_at(100))).unwrap();
    assert!(ledger.state.log.conflict.is_some() && ledger.state.log.segments.is_empty());
    assert_eq!(ledger.pending(), [(span(0, 128), true)]);
}

#[test]
fn a_restored_ledger_keeps_the_dispute_and_certifies_what_lies_below_it_on_either_branch() {
    let mut ledger = Fixture::with_ranges(&[128, 192, 256]);
    (0..3).for_each(|_| ledger.store_next());
    let (stored, rival) = (ledger.branch.clone(), ledger.branch.fork_at(170));
    ledger.settle(rival.checkpoint(192)).unwrap();
    let backup = ledger.state.genesis().unwrap();

    for branch in [stored, rival] {
        let restored_from = |genesis| {
            let mut restored = Fixture { branch: branch.clone(), ..Fixture::founded(genesis) };
            restored.settle_with_cuts(&[320]);
            assert!(restored.state.is_restoring() && !restored.state.is_frozen());
            (0..2).for_each(|_| restored.store_next());
            restored
        };
        let restored = restored_from(backup.clone());
        assert!(!restored.state.is_restoring() && restored.state.is_frozen());
        assert_eq!((restored.state.log.conflict, restored.watermark_end()), (ledger.state.log.conflict, 128));
        let again = restored.state.genesis().unwrap();
        assert_eq!((again.issued, again.conflict), (backup.issued, backup.conflict));
        assert_eq!(restored_from(Genesis { conflict: None, ..backup.clone() }).watermark_end(), 320);
    }
}

#[test]
fn no_merge_takes_the_border_that_a_restore_must_bring_w_to() {
    let issued = Fixture::new().branch.checkpoint(128);
    let mut ledger = Fixture::founded(Genesis { issued: Some(issued), ..Fixture::new().state.genesis().unwrap() });
    ledger.settle_with_cuts(&[64, 192]);
    let _held_up = ledger.next_range();
    (0..2).for_each(|_| ledger.store_next());
    let holder = ledger.acquire(ledger::Task::Rewrite(span(64, 192)));
    let merged = ledger::Work::Rewrite(vec![holder.segment(&ledger.branch, span(64, 192))]);
    crate::fixture::assert_invalid(ledger.commit(&holder, merged), "crosses W");
}

#[test]
fn the_lowest_dispute_is_kept() {
    let mut ledger = Fixture::with_ranges(&[128, 192, 256]);
    (0..3).for_each(|_| ledger.store_next());
    let rival = ledger.branch.fork_at(100);
    for end in [192, 128, 256] {
        ledger.settle(rival.checkpoint(end)).unwrap();
    }
    assert_eq!(ledger.state.log.certified_end(), 64);
}

#[test]
fn the_tip_does_not_settle_over_a_checkpoint_that_contradicts_it() {
    let mut ledger = Fixture::with_ranges(&[128]);
    ledger.store_next();
    let owner = ledger.acquire(ledger::Task::Tip);
    ledger.commit(&owner, owner.tip(&ledger.branch, None, &[span(128, 192), span(192, 256)])).unwrap();
    let rival = ledger.branch.fork_at(170).checkpoint(192);
    ledger.settle(rival).unwrap();
    ledger.settle(ledger.branch.checkpoint(256)).unwrap();
    assert_eq!(ledger.watermark_end(), 128);
}
