//! Members come and go with the ledger's list of nodes.

use crate::rig::{Cluster, eventually};
use ledger::{Command, Ledger, LedgerError};

fn remove(cluster: &Cluster, through: usize, n: usize) {
    let node = cluster.node(through);
    eventually("the removal", || {
        let outcome = node.block_on(node.ledger.submit(Command::RemoveNode { node: cluster.name(n), force: false }));
        // After an attempt that timed out and still landed, the next one is refused.
        let is_removed = cluster.read(through).nodes.is_removed(&cluster.name(n));
        assert!(is_removed || matches!(outcome, Err(LedgerError::Unavailable(_))), "{outcome:?}");
        is_removed.then_some(())
    });
}

#[test]
fn one_member_grows_to_five_voters_and_a_sixth_stands_by_until_a_dead_one_is_removed() {
    let mut cluster = Cluster::running(1);
    let mark = cluster.write(0);
    for _ in 0..4 {
        let n = cluster.add(true);
        cluster.start(n);
    }
    cluster.await_voters(4, &[0, 1, 2, 3, 4]);
    let sixth = cluster.add(true);
    cluster.start(sixth);
    let members = eventually("a sixth", || Some(cluster.node(sixth).ledger.members()).filter(|all| all.len() == 6));
    assert_eq!(members.iter().filter(|member| member.voter).count(), 5);

    cluster.kill(0);
    remove(&cluster, 1, 0);
    cluster.await_voters(sixth, &[1, 2, 3, 4, 5]);
    [1, 2].into_iter().for_each(|n| cluster.kill(n));
    cluster.assert_holds(sixth, &[mark, cluster.write(sixth)]);
}

#[test]
fn a_removed_leader_leaves_and_does_not_come_back() {
    let mut cluster = Cluster::running(3);
    let gone = cluster.leader();
    let rest: Vec<usize> = (0..3).filter(|&n| n != gone).collect();
    remove(&cluster, rest[0], gone);
    cluster.await_voters(rest[0], &rest);
    cluster.kill(gone);
    cluster.start(gone);
    cluster.write(gone);
    assert!(cluster.read(rest[1]).nodes.get(&cluster.name(gone)).is_none());
    assert_eq!(cluster.node(gone).ledger.vitals().incarnation().0, 0);
    cluster.await_voters(rest[1], &rest);
}

#[test]
fn a_removed_voter_stays_while_the_others_could_not_do_without_it() {
    let mut cluster = Cluster::running(3);
    cluster.kill(2);
    eventually("it is listed as down", || (!cluster.read(0).nodes.is_up(&cluster.name(2))).then_some(()));
    remove(&cluster, 0, 1);
    let marks: Vec<u64> = (0..200).map(|_| cluster.write(0)).collect();
    cluster.await_voters(0, &[0, 1, 2]);
    cluster.start(2);
    cluster.await_voters(0, &[0, 2]);
    cluster.assert_holds(2, &marks);
}

#[test]
fn a_member_may_move_to_another_address() {
    let mut cluster = Cluster::running(3);
    cluster.kill(2);
    cluster.move_to_new_port(2);
    cluster.start(2);
    cluster.await_own_vote(2);
    cluster.kill(0);
    cluster.assert_holds(2, &[cluster.write(1)]);
}
