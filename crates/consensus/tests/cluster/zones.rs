//! Votes are spread over zones, and follow their loss and return.

use crate::rig::{Cluster, eventually};
use std::collections::BTreeSet;

/// A node for each letter of `zones`. The first five are the founders.
fn in_zones(zones: &str) -> Cluster {
    let mut cluster = Cluster::init(zones.len().min(5));
    for n in 0..zones.len() {
        if n >= 5 {
            cluster.add(true);
        }
        cluster.set_zone(n, &zones[n..=n]);
        cluster.start(n);
    }
    cluster.await_registered();
    cluster
}

/// Waits until every node that is up has taken its place, and finds the voters to be as `wanted`.
fn await_votes(cluster: &Cluster, wanted: impl Fn(&BTreeSet<usize>) -> bool) {
    let is_content = |n| {
        let ledger = &cluster.node(n).ledger;
        let voters = ledger.members().into_iter().filter(|member| member.voter);
        let voters = voters.filter_map(|member| (0..).find(|&n| cluster.name(n) == member.name));
        ledger.has_joined() && wanted(&voters.collect())
    };
    eventually("the expected votes", || cluster.up().into_iter().all(is_content).then_some(()));
}

fn zones_of(voters: &BTreeSet<usize>, zones: &str) -> String {
    let mut letters = Vec::from_iter(voters.iter().map(|&n| &zones[n..=n]));
    letters.sort_unstable();
    letters.concat()
}

#[test]
fn a_zone_that_was_given_three_votes_hands_enough_over_to_be_lost() {
    for (zones, votes) in [("aaabbc", "aabbc"), ("aaabc", "abc")] {
        let mut cluster = in_zones(zones);
        await_votes(&cluster, |voters| zones_of(voters, zones) == votes);
        let mark = cluster.write(0);
        (0..3).for_each(|n| cluster.kill(n));
        cluster.assert_holds(3, &[mark, cluster.write(4)]);
    }
}

#[test]
fn a_standby_fills_in_for_a_lost_zone_and_the_next_zone_may_go_once_that_is_back() {
    let zones = "aabbcbc";
    let mut cluster = in_zones(zones);
    await_votes(&cluster, |voters| zones_of(voters, zones) == "aabbc");
    [0, 1].into_iter().for_each(|n| cluster.kill(n));
    await_votes(&cluster, |voters| zones_of(voters, zones) == "abbcc");
    cluster.kill(4);
    let mark = cluster.write(2);

    [0, 1, 4].into_iter().for_each(|n| cluster.start(n));
    await_votes(&cluster, |voters| voters.len() == 5);
    [2, 3, 5].into_iter().for_each(|n| cluster.kill(n));
    cluster.assert_holds(0, &[mark, cluster.write(6)]);
}

#[test]
fn known_issue_a_node_never_takes_the_ledger_role_that_its_zone_lacks() {
    let mut cluster = in_zones("aaabb");
    // The first three to start found the ledger, and two of those may be in zone b.
    await_votes(&cluster, |voters| voters.range(..3).count() * 2 > voters.len());
    let mirror = cluster.add(false);
    cluster.set_zone(mirror, "c");
    cluster.start(mirror);
    let mark = cluster.write(mirror);
    (0..3).for_each(|n| cluster.kill(n));
    assert!(cluster.try_read(mirror).is_none());
    assert!(cluster.node(3).ledger.members().iter().all(|member| member.name != cluster.name(mirror)));
    cluster.start_all(0..3);
    cluster.assert_holds(mirror, &[mark]);
}
