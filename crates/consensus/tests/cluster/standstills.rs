//! Cases in which the rule for founding has sound members wait for ever.

use consensus::rule::{Activity, Decision, Head, Obstacle, Reading, Standing, Survey, names};
use ledger::{Generation, NodeName};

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

/// The restarted member gets its seat only by a commit, which needs the log that stands still.
#[test]
fn known_issue_a_voter_whose_log_stands_still_counts_towards_a_quorum() {
    let [leader, restarted, hung] =
        [member(1, 3, Activity::Led, 5000), member(2, 3, Activity::Waiting, 5000), member(3, 3, Activity::Led, 10)];
    let members = [leader, restarted, hung];
    assert_eq!([0, 1].map(|nth| decision(&members, nth)), [Decision::Stay, Decision::Join(FIRST)]);
    assert_eq!(decision(&members[..2], 0), Decision::Leave, "a dead voter would hold up nobody");
}

#[test]
fn known_issue_all_wait_for_the_best_log_though_its_voter_cannot_found() {
    let members = Vec::from_iter((1..=5).map(|n| member(n, 5, Activity::Waiting, 10 + n)));
    // The last answers the others, and cannot call them.
    assert!(matches!(decision(&members[4..], 0), Decision::Wait(Obstacle::Voters(_))));
    (0..4).for_each(|nth| assert_eq!(decision(&members, nth), Decision::Wait(Obstacle::Others)));
    assert!(matches!(decision(&members[..4], 3), Decision::Found(_)), "a dead voter would hold up nobody");
}

#[test]
fn known_issue_a_standby_with_the_only_folder_founds_no_cluster() {
    let with_the_folder_at = |holder| {
        Vec::from_iter((1..=6).map(|n| {
            let (generation, it) = (Generation { number: 0, id: 0 }, member(n, 5, Activity::Waiting, 0));
            let (last, seats) = if n == holder { (Some((0, 0, 0)), it.seats.clone()) } else { (None, Vec::new()) };
            Standing { generation, last, seats, remembered: 0, ..it }
        }))
    };
    (0..6).for_each(|nth| assert_eq!(decision(&with_the_folder_at(6), nth), Decision::Wait(Obstacle::Others)));
    assert!(matches!(decision(&with_the_folder_at(1), 0), Decision::Found(_)));
}
