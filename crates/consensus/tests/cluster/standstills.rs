//! Members that answer and get nothing done, for which the sound ones must not wait.

use crate::rig::{Cluster, eventually};
use archive::Fault;
use consensus::rule::{Activity, Decision, Head, Obstacle, Reading, Standing, Survey, names};
use ledger::{Generation, NodeName};
use std::{thread::sleep, time::Duration};

const FIRST: Generation = Generation { number: 1, id: 1 };

fn name(n: u64) -> NodeName {
    format!("n{n}").as_str().into()
}

/// Node `n`, whose log seats the first processes of so many `voters`. One that waits has been started again.
fn member(n: u64, voters: u64, activity: Activity, last: u64) -> Standing {
    Standing {
        name: name(n),
        id: if activity == Activity::Waiting { 100 + n } else { n },
        generation: FIRST,
        last: Some((1, 1, last)),
        seats: vec![(1..=voters).map(|n| (n, name(n))).collect()],
        remembered: 1,
        follows: Vec::new(),
        ended: 0,
        activity,
        missed_turns: 0,
    }
}

/// What the `nth` of `members` decides once it has heard the others and waited for the rest.
fn decision(members: &[Standing], nth: usize) -> Decision {
    let mut others = members.to_vec();
    let own = &others.remove(nth);
    let head = Head { generation: FIRST, voters: names(&own.seats), overrules: 0 };
    let head = Some(head).filter(|_| own.generation == FIRST);
    let record = Reading { last: head.is_some().into(), head, contradicts: false };
    Survey { own, others: &others, record: Some(&record), has_waited: true }.decide()
}

/// All three voters start again, and the one with the best log in the way that `start_best` has it.
fn assert_the_others_start(start_best: impl FnOnce(&mut Cluster, usize)) {
    let mut cluster = Cluster::running(3);
    let mark = cluster.write(0);
    let best = cluster.stop_with_a_tail();
    start_best(&mut cluster, best);
    cluster.await_problem(best, "waiting for");
    let others = [1, 2].map(|nth| (best + nth) % 3);
    cluster.start_all(others);
    cluster.assert_holds(others[0], &[mark, cluster.write(others[1])]);
}

#[test]
fn the_others_start_if_the_best_log_is_with_a_voter_that_cannot_write_the_archive() {
    assert_the_others_start(|cluster, best| {
        cluster.archive_of(best).set(Fault::Full);
        cluster.start(best);
    });
}

#[test]
fn the_others_start_if_the_best_log_is_with_a_voter_that_cannot_call_them() {
    assert_the_others_start(Cluster::start_mute);
}

#[test]
fn the_best_log_is_passed_over_only_while_a_majority_is_left_without_it() {
    let founder = |missed: [u32; 5]| {
        let waiting = |(n, missed_turns)| Standing { missed_turns, ..member(n, 5, Activity::Waiting, 10 + n) };
        let members = Vec::from_iter((1..).zip(missed).map(waiting));
        Vec::from_iter((0..5).filter(|&nth| matches!(decision(&members, nth), Decision::Found(_))))
    };
    let missed = [[0, 0, 0, 0, 0], [0, 0, 0, 0, 1], [0, 0, 0, 1, 1], [0, 0, 1, 1, 1], [0, 0, 1, 1, 2]];
    assert_eq!(missed.map(founder), [[4], [3], [2], [4], [3]]);
}

#[test]
fn known_issue_a_bare_majority_waits_for_its_best_log_though_that_voter_cannot_found() {
    let best = Standing { missed_turns: 5, ..member(2, 3, Activity::Waiting, 20) };
    assert_eq!(decision(&[member(1, 3, Activity::Waiting, 10), best], 0), Decision::Wait(Obstacle::Others));
}

#[test]
fn an_operators_word_passes_over_no_voter_that_answers() {
    let best = Standing { missed_turns: 5, ..member(2, 3, Activity::Waiting, 20) };
    let members = [Standing { activity: Activity::Trusted, ..member(1, 3, Activity::Waiting, 10) }, best];
    assert_eq!(decision(&members, 0), Decision::Wait(Obstacle::Others));
}

/// Node `n` of a cluster that has no record yet. With no `last` entry, its folder is empty.
fn before_the_record(n: u64, voters: u64, last: Option<u64>) -> Standing {
    let it = member(n, voters, Activity::Waiting, 0);
    let (generation, seats) = (Generation { number: 0, id: 0 }, last.map_or(Vec::new(), |_| it.seats.clone()));
    Standing { generation, last: last.map(|index| (0, 0, index)), seats, remembered: 0, ..it }
}

#[test]
fn new_folders_never_pass_over_the_log_of_a_release_that_had_no_record() {
    let old = Standing { missed_turns: 5, ..before_the_record(3, 3, Some(900)) };
    let members = [before_the_record(1, 3, Some(0)), before_the_record(2, 3, Some(0)), old];
    (0..2).for_each(|nth| assert_eq!(decision(&members, nth), Decision::Wait(Obstacle::Others)));
}

#[test]
fn a_standby_founds_a_new_cluster_if_it_alone_has_its_folder() {
    let founders = |holders: &[u64]| {
        let members = Vec::from_iter((1..=6).map(|n| before_the_record(n, 5, holders.contains(&n).then_some(0))));
        Vec::from_iter((1..=6).filter(|&n| matches!(decision(&members, n - 1), Decision::Found(_))))
    };
    assert_eq!([founders(&[6]), founders(&[1, 6])], [[6], [1]]);
}

#[test]
fn members_that_are_all_starved_of_cpu_wait_longer_for_their_leader() {
    let cluster = Cluster::running(3);
    (0..3).for_each(|n| cluster.await_own_vote(n));
    for n in 0..3 {
        cluster.node(n).runtime.spawn(async {
            loop {
                sleep(Duration::from_millis(600));
                tokio::time::sleep(Duration::from_millis(20)).await;
            }
        });
    }
    let terms = || [0, 1, 2].map(|n| cluster.node(n).ledger.term());
    // It takes them a moment to notice their starvation.
    eventually("a leader that outlasts its pause", || {
        sleep(Duration::from_secs(5));
        let (leader, before) = (cluster.leader(), terms());
        cluster.while_paused(leader, || sleep(Duration::from_secs(4)));
        sleep(Duration::from_secs(4));
        (cluster.leader() == leader && terms() == before).then_some(())
    });
}
