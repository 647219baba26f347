//! Members that are not where the others look for them.

use crate::rig::{Cluster, eventually};
use ledger::Ledger;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::SeqCst};
use tokio::net::TcpStream;

/// Each member is known by a port that stands for its host's name: a connection stays with whomever that led to at first.
#[test]
fn members_whose_names_led_to_each_other_for_a_while_find_each_other() {
    let (mut cluster, runtime) = (Cluster::init(3), tokio::runtime::Runtime::new().unwrap());
    let places = Arc::new([0, 1, 2].map(|n| cluster.address(n)));
    let (shift, connections) = (Arc::new(AtomicUsize::new(1)), Arc::new([0; 3].map(AtomicUsize::new)));
    for n in 0..3 {
        let (listener, address) = runtime.block_on(net::testing::listener());
        cluster.advertise(n, address);
        let (places, shift, connections) = (places.clone(), shift.clone(), connections.clone());
        runtime.spawn(async move {
            while let Ok((mut caller, _)) = listener.accept().await {
                let Ok(mut callee) = TcpStream::connect(&places[(n + shift.load(SeqCst)) % 3]).await else { continue };
                connections[n].fetch_add(1, SeqCst);
                [&caller, &callee].iter().for_each(|stream| _ = stream.set_nodelay(true));
                tokio::spawn(async move { tokio::io::copy_bidirectional(&mut caller, &mut callee).await });
            }
        });
    }
    (0..3).for_each(|n| cluster.start(n));
    let waits = |n| cluster.node(n).ledger.vitals().problem("ledger").is_some_and(|it| it.contains("waiting for"));
    eventually("all to be misled", || (0..3).all(|n| connections[n].load(SeqCst) >= 2 && waits(n)).then_some(()));
    shift.store(0, SeqCst);
    (0..3).for_each(|n| cluster.await_voters(n, &[0, 1, 2]));
    cluster.assert_holds(0, &[cluster.write(1)]);
}

/// Moves each of the running members, with nobody's configuration changed. None of them can be spared.
fn move_each(cluster: &mut Cluster, voters: &[usize]) {
    let mut marks = Vec::new();
    for n in cluster.up() {
        cluster.up().into_iter().for_each(|n| cluster.await_voters(n, voters));
        marks.push(cluster.write(n));
        cluster.kill(n);
        let configured = cluster.founders.clone();
        cluster.move_to_new_port(n);
        cluster.founders = configured;
        cluster.start(n);
        cluster.await_voters(n, voters);
        assert_eq!(cluster.node(n).ledger.members()[n].address, cluster.address(n));
        cluster.assert_holds(n, &marks);
    }
}

#[test]
fn either_of_two_voters_may_move() {
    move_each(&mut Cluster::running(2), &[0, 1]);
}

#[test]
fn any_of_four_voters_may_move_while_one_is_down() {
    let mut cluster = Cluster::running(4);
    cluster.kill(3);
    move_each(&mut cluster, &[0, 1, 2, 3]);
}

#[test]
fn a_voter_that_moves_while_the_only_other_is_down_is_found_by_that_one() {
    let mut cluster = Cluster::running(2);
    let configured = cluster.founders.clone();
    let mark = cluster.write(0);
    (0..2).for_each(|n| cluster.kill(n));
    cluster.move_to_new_port(1);
    cluster.founders = configured;
    (0..2).for_each(|n| cluster.start(n));
    (0..2).for_each(|n| cluster.await_voters(n, &[0, 1]));
    cluster.assert_holds(1, &[mark, cluster.write(0)]);
}

/// Member 2 starts on another machine, from a copy that may predate its last start, and its old process lives on.
fn move_and_leave_running(is_copy_older: bool) {
    let (mut cluster, all) = (Cluster::running(3), [0, 1, 2]);
    (0..3).for_each(|n| cluster.await_own_vote(n));
    cluster.kill(2);
    let older = cluster.back_up(2);
    cluster.start(2);
    cluster.await_own_vote(2);
    let copy = if is_copy_older { older } else { cluster.back_up_paused(2) };
    let twin = cluster.add_twin(2, copy);
    cluster.start(twin);
    cluster.await_displaced(2);
    cluster.await_voters(twin, &all);
    let mark = cluster.write(twin);

    cluster.assert_holds(2, &[mark]);

    // The old process is no worse than any older disk.
    cluster.kill(twin);
    let listed = || cluster.node(0).ledger.members().into_iter().nth(2);
    eventually("it to come back", || listed().filter(|member| member.address == cluster.address(2)));
    cluster.await_voters(2, &all);
    cluster.assert_holds(2, &[mark, cluster.write(2)]);
}

#[test]
fn a_member_stands_aside_once_a_copy_of_it_has_started() {
    move_and_leave_running(false);
}

#[test]
fn a_member_stands_aside_once_a_copy_from_before_its_start_has_started() {
    move_and_leave_running(true);
}
