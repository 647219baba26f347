//! Random interleavings of workers, forks, checkpoints and lost leases, with the invariants checked at every step.

use crate::fixture::{Branch, Fixture, Holder, span};
use corvid::Span;
use ledger::{Command, State, Task, Work, stored::Versioned};
use proptest::{collection::vec, prelude::*};
use std::collections::BTreeSet;

const LAST_END: u64 = 896;

/// Does one thing that a node might, whether or not the ledger will take it. Holders never learn that they are fenced.
fn act(ledger: &mut Fixture, holders: &mut Vec<Holder>, (kind, choice): (u8, u64)) {
    let (branch, log) = (ledger.branch.clone(), ledger.state.log.clone());
    let settled_end = log.settled_tip().map_or(0, |checkpoint| checkpoint.end());
    let holder = holders.iter().rev().nth(choice as usize % 4);
    match (kind, holder) {
        (0, _) => _ = ledger.settle(branch.checkpoint(LAST_END.min(settled_end + 64 * (1 + choice % 4 / 3 * 2)))),
        (1, _) => holders.extend(ledger.try_acquire("a", Some(Task::Tip))),
        (2, _) => holders.extend(
            log.pending.get_min().and_then(|(_, next)| ledger.try_acquire("b", Some(Task::Range(next.span))).ok()),
        ),
        (3, _) => {
            let run: Vec<Span> =
                log.segments.values().skip(choice as usize % 5).take(2).map(|next| next.span()).collect();
            let whole = run.first().zip(run.last()).map(|(first, last)| span(first.start, last.end));
            holders.extend(whole.and_then(|whole| ledger.try_acquire("c", Some(Task::Rewrite(whole))).ok()));
        }
        (4, Some(holder)) => _ = ledger.run(Command::Revoke(holder.epoch)),
        (12, _) => _ = ledger.run(Command::Split(vec![choice % (LAST_END / 32) * 32])),
        (_, Some(holder)) => _ = ledger.commit(holder, work_for(holder, &ledger.state, &branch, choice / 4)),
        (_, None) => {}
    }
}

fn work_for(holder: &Holder, state: &State, branch: &Branch, choice: u64) -> Work {
    match *state.leases.get(holder.epoch).map_or(&holder.task, |lease| &lease.task) {
        Task::Range(blocks) => match choice % 3 {
            0 => holder.range(branch, &[span(blocks.start, blocks.start + 64)], blocks.start + 64),
            1 => holder.range(branch, &[span(blocks.end - 64, blocks.end)], blocks.end),
            _ => holder.range(branch, &[blocks], blocks.end),
        },
        Task::Rewrite(blocks) => Work::Rewrite(vec![holder.segment(branch, blocks)]),
        _ => {
            let stored_end = state.log.segments.get_max().map_or(0, |(_, last)| last.span().end);
            let is_rollback = choice.is_multiple_of(4);
            let start = LAST_END.min(if is_rollback { state.log.frontier } else { stored_end.max(state.log.frontier) });
            let blocks = span(start, (start + 1 + choice % 100).min(start / 64 * 64 + 64));
            let source = if choice % 5 == 1 { &branch.fork_at(start) } else { branch };
            holder.tip(source, is_rollback.then_some(start), &[blocks])
        }
    }
}

fn check(ledger: &Fixture) {
    let State { log, leases, files, .. } = &ledger.state;
    let leased =
        leases.iter().filter_map(|lease| if let Task::Range(blocks) = lease.task { Some(blocks) } else { None });
    let settled = || log.segments_in(span(0, log.frontier));
    let mut cover: Vec<Span> = settled().map(|segment| segment.span()).chain(leased).collect();
    cover.extend(log.pending.values().map(|pending| pending.span));
    cover.sort_unstable();
    let covered_to = cover.iter().try_fold(0, |at, next| (next.start == at).then_some(next.end));
    assert_eq!(covered_to, Some(log.frontier), "each settled block is stored, pending or leased, and only one of them");

    assert!(
        settled().all(|segment| segment.summary.last_hash == ledger.branch.0[segment.span().last() as usize].hash())
    );
    let first_hole = settled().fold(0, |at, next| if next.span().start == at { next.span().end } else { at });
    assert_eq!((log.watermark_end(), log.conflict), (first_hole, None));
    let salvage = || ledger.state.salvage.segments_in(span(0, u64::MAX));
    assert!(salvage().all(|kept| settled().all(|segment| !segment.span().overlaps(kept.span()))));
    let referred: BTreeSet<_> = log.segments.values().chain(salvage()).flat_map(|segment| segment.files()).collect();
    assert!(files.all().keys().eq(&referred));
    assert_eq!(log.stored_events, log.segments.values().map(|segment| segment.summary.stored_events).sum::<u64>());
}

/// The totals that follow differences must be those of a pass over everything.
fn check_inventory(state: &State) {
    let (inventory, files) = (state.inventory(), || state.files.all().values());
    assert_eq!(inventory.under_replicated, files().filter(|file| file.copies_up(&state.nodes) < 3).count());
    assert!(inventory.lost.into_iter().eq(files().filter_map(|file| Some((file.id, file.loss(&state.nodes)?)))));
    for name in state.nodes.iter().map(|node| &node.info.name) {
        let held = || files().filter(|file| file.copy_on(name).is_some());
        let usage =
            ledger::Usage { files: held().count() as u64, bytes: held().map(|file| file.bytes).sum(), lone_bytes: 0 };
        assert_eq!(inventory.usage.get(name).copied().unwrap_or_default(), usage);
    }
    let lost = state.log.segments.values().filter_map(|it| Some((it.span(), state.segment_loss(it)?)));
    assert!(state.losses_in(span(0, u64::MAX)).eq(lost));
}

/// A copy of `state` in which the nodes that `choice` picks are down, or have lost their copies.
fn with_failures(state: &State, choice: u64) -> State {
    let mut failing = state.clone();
    for (nth, node) in state.nodes.iter().enumerate() {
        let (node, incarnation) = (node.info.name.clone(), node.incarnation);
        let copies = state.files.all().values().filter_map(|file| Some((file.id, file.copy_on(&node)?.name))).collect();
        let command = match choice >> (2 * nth) & 3 {
            0 => ledger::Command::SetHealth { node, incarnation, health: ledger::Health::DOWN },
            1 | 2 => ledger::Command::Lose { node, incarnation, copies },
            _ => continue,
        };
        failing.apply(ledger::Request { id: u128::MAX - nth as u128, command }).unwrap();
    }
    failing
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(64))]

    #[test]
    fn w_is_always_the_end_of_the_true_blocks_each_counted_once(steps in vec((0..13u8, 0..100_000u64), 300)) {
        let (mut ledger, mut holders) = (Fixture::new(), Vec::new());
        for step in steps {
            act(&mut ledger, &mut holders, step);
            check(&ledger);
            check_inventory(&ledger.state);
            if step.1 % 7 == 0 {
                check_inventory(&with_failures(&ledger.state, step.1));
            }
        }
        if let Some(watermark) = &ledger.state.log.watermark {
            let end = watermark.checkpoint.end();
            prop_assert_eq!((watermark.events, &watermark.tree), (end * 10, &ledger.branch.tree(end)));
        }
    }

    #[test]
    fn a_state_that_is_cut_short_is_refused(steps in vec((0..13u8, 0..100_000u64), 60), cuts in vec(any::<prop::sample::Index>(), 40)) {
        let (mut ledger, mut holders) = (Fixture::new(), Vec::new());
        steps.into_iter().for_each(|step| act(&mut ledger, &mut holders, step));
        let bytes = postcard::to_stdvec(&Versioned::from(ledger.state.clone())).unwrap();
        prop_assert!(Versioned::decode(&bytes).unwrap().current() == Some(&ledger.state));
        prop_assert!(cuts.iter().all(|cut| Versioned::decode(&bytes[..cut.index(bytes.len())]).is_err()));
    }
}
