//! Members come and go with the ledger's list of nodes.

use crate::rig::{Cluster, eventually};
use archive::Fault;
use ledger::{Command, Ledger, LedgerError};
use std::time::Duration;

fn remove(cluster: &Cluster, through: usize, n: usize) {
    submit_removal(cluster, through, n, false);
}

/// For a removal that leaves two members, which is refused otherwise.
fn force_removal(cluster: &Cluster, through: usize, n: usize) {
    submit_removal(cluster, through, n, true);
}

fn submit_removal(cluster: &Cluster, through: usize, n: usize, force: bool) {
    let node = cluster.node(through);
    eventually("the removal", || {
        let outcome = node.block_on(node.ledger.submit(Command::RemoveNode { node: cluster.name(n), force }));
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
    force_removal(&cluster, rest[0], gone);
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
    force_removal(&cluster, 0, 1);
    let marks: Vec<u64> = (0..200).map(|_| cluster.write(0)).collect();
    cluster.await_voters(0, &[0, 1, 2]);
    let has_left = |cluster: &Cluster| {
        let (node, name) = (cluster.node(0), cluster.name(1));
        let leaving = node.ledger.until_left(&name, node.ledger.view().revision);
        node.block_on(async { tokio::time::timeout(Duration::from_secs(1), leaving).await.is_ok() })
    };
    assert!(!has_left(&cluster));
    cluster.start(2);
    eventually("it has left", || has_left(&cluster).then_some(()));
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

#[test]
fn members_may_move_in_turn_each_as_soon_as_the_last_has_joined() {
    let mut cluster = Cluster::running(3);
    let mark = cluster.write(0);
    for n in [0, 1, 2, 0] {
        cluster.kill(n);
        cluster.move_to_new_port(n);
        cluster.start(n);
        let ledger = &cluster.node(n).ledger;
        eventually("it to join", || ledger.has_joined().then_some(()));
        assert_eq!(ledger.members()[n].address, cluster.address(n));
    }
    cluster.assert_holds(0, &[mark, cluster.write(1)]);
}

#[test]
fn either_of_two_voters_may_come_back_with_an_empty_or_older_disk() {
    let mut cluster = Cluster::running(3);
    cluster.kill(2);
    force_removal(&cluster, 0, 2);
    cluster.await_voters(0, &[0, 1]);
    cluster.kill(1);
    let older = cluster.back_up(1);
    cluster.start(1);
    let mut marks = Vec::new();
    for (n, disk) in [(1, Some(older)), (0, None), (1, None)] {
        marks.push(cluster.write(n));
        match disk {
            Some(older) => cluster.put_back(n, &older),
            None => cluster.wipe(n),
        }
        cluster.start(n);
        cluster.await_voters(n, &[0, 1]);
        cluster.assert_holds(n, &marks);
    }
}

/// The leader lists a node as down in the same round in which it changes the members.
fn await_leaders_round(cluster: &mut Cluster) {
    let marker = cluster.add(false);
    cluster.start(marker);
    cluster.write(marker);
    cluster.kill(marker);
    eventually("it to be listed as down", || (!cluster.read(0).nodes.is_up(&cluster.name(marker))).then_some(()));
}

#[test]
fn a_removed_voter_stays_until_a_new_member_can_share_the_ledger_with_the_last_one() {
    let mut cluster = Cluster::running(2);
    let new = cluster.add(true);
    cluster.start(new);
    cluster.deafen(new);
    cluster.await_registered();
    eventually("a learner", || (cluster.node(0).ledger.members().len() == 3).then_some(()));
    force_removal(&cluster, 0, 1);
    (0..2).for_each(|_| await_leaders_round(&mut cluster));
    assert_eq!(cluster.node(0).ledger.members().iter().filter(|member| member.voter).count(), 2);
    cluster.kill(new);
    cluster.start(new);
    cluster.await_voters(0, &[0, new]);
}

#[test]
fn restarted_voters_get_their_seats_back_while_another_change_of_voters_waits_for_the_archive() {
    let mut cluster = Cluster::running(5);
    let standby = cluster.add(true);
    cluster.start(standby);
    let votes = |cluster: &Cluster, n| {
        cluster.node(standby).ledger.members().iter().any(|member| member.voter && member.name == cluster.name(n))
    };
    let restart = |cluster: &mut Cluster, n| {
        cluster.start(n);
        eventually("it to join", || cluster.node(n).ledger.has_joined().then_some(()));
    };
    eventually("the standby", || cluster.node(standby).ledger.has_joined().then_some(()));
    let mark = cluster.write(0);
    cluster.archive.set(Fault::Gone);
    cluster.kill(0);
    eventually("the standby to vote", || (votes(&cluster, standby) && !votes(&cluster, 0)).then_some(()));
    restart(&mut cluster, 0);
    cluster.kill(1);
    // Node 0 is due that vote by then, which would be a second change past the record.
    std::thread::sleep(Duration::from_secs(17));
    for n in [2, 3] {
        cluster.kill(n);
        restart(&mut cluster, n);
    }
    cluster.assert_holds(standby, &[mark]);
}

#[test]
fn a_removed_nodes_keys_are_refused_under_any_name() {
    let mut cluster = Cluster::init(3);
    let authority = net::Authority::generate().unwrap();
    let start_with_keys_of = |cluster: &mut Cluster, n: usize, holder: usize| {
        cluster.credentials = authority.issue(cluster.name(holder).as_str(), &[]).unwrap();
        cluster.start(n);
    };
    let [leaver, impostor] = [false; 2].map(|is_member| cluster.add(is_member));
    (0..=leaver).for_each(|n| start_with_keys_of(&mut cluster, n, n));
    cluster.await_registered();
    cluster.read(leaver);
    remove(&cluster, 0, leaver);
    (0..3).for_each(|n| drop(cluster.read(n)));
    std::thread::sleep(consensus::REMOVAL_GRACE + Duration::from_secs(1));
    let is_refused = |cluster: &Cluster, n: usize| {
        let refusal = cluster.node(n).block_on(cluster.node(n).ledger.confirmed_view()).err();
        refusal.filter(|refusal| refusal.to_string().contains("removed"))
    };
    eventually("its connections to end", || is_refused(&cluster, leaver));

    start_with_keys_of(&mut cluster, impostor, leaver);
    eventually("another node with its keys to be refused", || is_refused(&cluster, impostor));
    let mark = cluster.write(0);
    assert!(cluster.read(0).nodes.get(&cluster.name(impostor)).is_none());
    assert!(!crate::rig::has(&cluster.node(leaver).ledger.view(), mark), "it is still fed");
}
