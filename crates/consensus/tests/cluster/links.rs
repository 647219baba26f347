//! Single links that are cut. Each node has an authority of its own, and reaches only the nodes whose authorities it trusts.

use crate::replication::import_of;
use crate::rig::{Cluster, eventually};
use archive::Fault;
use ledger::Ledger;
use net::Authority;
use std::time::Duration;

const MEMBERS: usize = 5;

/// Five members, and a mirror that has not started.
struct Mesh {
    cluster: Cluster,
    authorities: Vec<Authority>,
}

impl Mesh {
    fn new() -> Self {
        let authorities = (0..=MEMBERS).map(|_| Authority::generate().unwrap()).collect();
        let mut mesh = Self { cluster: Cluster::init(MEMBERS), authorities };
        mesh.cluster.add(false);
        (0..MEMBERS).for_each(|n| mesh.start(n, None));
        mesh.cluster.await_registered();
        mesh
    }

    fn start(&mut self, n: usize, cut_from: Option<usize>) {
        let trusted = self.authorities.iter().enumerate().filter(|(other, _)| Some(*other) != cut_from);
        self.cluster.start_trusting(n, &self.authorities[n], trusted.map(|(_, authority)| authority));
    }

    /// Node `n` commits, reads what others commit, and has its heartbeats heard.
    fn assert_takes_part(&self, n: usize, leader: usize) {
        let (cluster, name) = (&self.cluster, self.cluster.name(n));
        cluster.assert_holds(n, &[cluster.write(n), cluster.write(leader)]);
        cluster.node(n).ledger.vitals().set_problem("test", Some("a sign of life".into()));
        eventually("its heartbeat is heard", || {
            let health = cluster.read(leader).nodes.get(&name)?.health.clone();
            (health.up && health.problems.iter().any(|problem| problem.contains("a sign of life"))).then_some(())
        });
    }
}

#[test]
fn a_mirror_that_is_cut_from_the_leader_alone_takes_part_through_any_other_member() {
    let mut mesh = Mesh::new();
    let leader = mesh.cluster.leader();
    mesh.start(MEMBERS, Some(leader));
    mesh.assert_takes_part(MEMBERS, leader);
    for member in (0..MEMBERS).filter(|&member| member != leader) {
        mesh.cluster.while_paused(member, || mesh.cluster.write(MEMBERS));
    }
}

#[test]
fn a_member_that_is_cut_from_the_leader_alone_takes_part() {
    let mut mesh = Mesh::new();
    let leader = mesh.cluster.leader();
    let member = (leader + 1) % MEMBERS;
    mesh.cluster.kill(member);
    mesh.start(member, Some(leader));
    mesh.assert_takes_part(member, leader);
}

#[test]
fn a_leader_that_alone_cannot_reach_the_archive_hands_over() {
    for fault in [Fault::Gone, Fault::Slow(Duration::from_secs(20))] {
        let cluster = Cluster::running(3);
        (0..3).for_each(|n| cluster.await_own_vote(n));
        let leader = cluster.leader();
        cluster.archive_of(leader).set(fault);
        let mark = cluster.write(leader);
        cluster.assert_holds(leader, &[mark]);
    }
}

#[test]
fn a_leader_that_is_cut_from_a_distant_archive_hands_over() {
    let cluster = Cluster::running(3);
    (0..3).for_each(|n| cluster.await_own_vote(n));
    let leader = cluster.leader();
    let fault = |n| if n == leader { Fault::Gone } else { Fault::Slow(Duration::from_millis(600)) };
    (0..3).for_each(|n| cluster.archive_of(n).set(fault(n)));
    cluster.assert_holds(leader, &[cluster.write(leader)]);
}

#[test]
fn a_leader_whose_short_requests_alone_reach_the_archive_hands_over() {
    let cluster = Cluster::running(3);
    (0..3).for_each(|n| cluster.await_own_vote(n));
    let leader = cluster.leader();
    let (node, archive) = (cluster.node(leader), cluster.node(leader).archive.clone());
    cluster.archive_of(leader).set(Fault::Narrow(1));
    node.runtime.spawn(async move {
        while archive.put("short", "".into()).await.is_ok() {
            tokio::time::sleep(Duration::from_millis(20)).await;
        }
    });
    node.block_on(node.ledger.submit(import_of(10_000))).ok();
    cluster.assert_holds(leader, &[cluster.write(leader)]);
}
