//! Mirrors' own copies of the state.

use crate::replication::commit_until;
use crate::rig::{Cluster, DEADLINE, eventually};
use futures::StreamExt;
use ledger::{Generation, Ledger, Revision, State, stored::Versioned};
use std::{path::PathBuf, sync::mpsc, time::Duration};

/// A cluster of one member and a stopped mirror, node 1, which has saved a state with the mark in it.
fn with_a_saved_state(revision: u64) -> (Cluster, PathBuf, u64) {
    let mut cluster = Cluster::running(1);
    let (mirror, mark) = (cluster.add(false), cluster.write(0));
    commit_until(&cluster, revision);
    cluster.start(mirror);
    let path = cluster.dir(mirror).join("mirror");
    eventually("a saved state", || path.exists().then_some(()));
    cluster.kill(mirror);
    (cluster, path, mark)
}

fn assert_mirrors_the_member(cluster: &Cluster) {
    eventually("equal states", || (cluster.read(1) == cluster.read(0)).then_some(()));
}

#[test]
fn a_mirror_goes_on_from_its_saved_state_and_shows_none_of_it_before_it_has_caught_up() {
    // The member's next start is from a snapshot that is newer than the saved state.
    let (mut cluster, path, _) = with_a_saved_state(8_000);
    let path_of_snapshot = cluster.dir(0).join("raft/snapshot");
    let snapshot = || std::fs::read(&path_of_snapshot).unwrap();
    let first = snapshot();
    commit_until(&cluster, 11_000);
    eventually("a snapshot", || (snapshot() != first).then_some(()));
    let mark = cluster.write(0);
    cluster.kill(0);

    // Only the file can be where this comes from.
    let sealed = std::fs::read(&path).unwrap();
    let mut state = State::clone(Versioned::decode(&sealed).unwrap().current().unwrap());
    state.leases.fenced_commits = 77;
    let mut sealed = postcard::to_stdvec(&Versioned::from(state)).unwrap();
    sealed.extend(blake3::hash(&sealed).as_bytes());
    std::fs::write(&path, sealed).unwrap();

    cluster.start(1);
    assert!(cluster.try_read(1).is_none());
    assert_eq!(cluster.node(1).ledger.view().revision.0, 0);
    cluster.start(0);
    cluster.assert_holds(1, &[mark]);
    assert_eq!(cluster.read(1).leases.fenced_commits, 77);
}

#[test]
fn a_mirror_with_a_saved_state_starts_beside_a_bare_majority() {
    let mut cluster = Cluster::running(3);
    let (mirror, mark) = (cluster.add(false), cluster.write(0));
    cluster.start(mirror);
    eventually("a saved state", || cluster.dir(mirror).join("mirror").exists().then_some(()));
    cluster.kill_all();
    cluster.start_all([0, 1, mirror]);
    cluster.assert_holds(mirror, &[mark]);
}

#[test]
fn a_saved_state_that_is_damaged_or_of_another_log_is_never_shown() {
    let (_other, path, _) = with_a_saved_state(4_000);
    let foreign = std::fs::read(path).unwrap();
    let (mut cluster, path, mark) = with_a_saved_state(2_000);
    // The first is ahead of this log, and the second behind it.
    for (revision, file) in [(0, &foreign[..]), (6_000, &foreign[..]), (0, &foreign[1..])] {
        commit_until(&cluster, revision);
        std::fs::write(&path, file).unwrap();
        cluster.start(1);
        cluster.assert_holds(1, &[mark]);
        assert_mirrors_the_member(&cluster);
        cluster.kill(1);
    }
}

#[test]
fn new_mirrors_pass_a_snapshot_of_many_pieces_down_their_tree() {
    let mut cluster = Cluster::running(1);
    commit_until(&cluster, 32_000);
    let mirrors: Vec<usize> = (0..7).map(|_| cluster.add(false)).collect();
    mirrors.iter().for_each(|&n| cluster.start(n));
    mirrors.iter().for_each(|&n| eventually("equal states", || (cluster.read(n) == cluster.read(0)).then_some(())));
}

/// A mirror's call for a feed: its ID, what it has seen, what kind of node it asks, where it would pass a snapshot on,
/// and whether it is wary.
#[derive(serde::Serialize, serde::Deserialize)]
struct Follow(u64, Revision, Generation, Asks, String, bool);

#[derive(serde::Serialize, serde::Deserialize)]
enum Asks {
    Follower,
    Member,
    /// With a ticket's number, and whether a snapshot is needed.
    Relay(u128, bool),
}

impl net::Call for Follow {
    const NAME: &'static str = "ledger.follow";
    type Reply = (Vec<u8>, Ending);
}

#[derive(serde::Serialize, serde::Deserialize)]
enum Ending {
    More,
    Requests,
    /// With whether it is a snapshot, and the revisions that it goes from and to.
    Begins(bool, Revision, Revision),
    Snapshot,
    Referral,
}

/// A relay to which node 0 sends the next new mirror. It repeats `piece` for good, and passes on each call that it gets.
fn useless_relay(cluster: &Cluster, piece: fn() -> (Vec<u8>, Ending)) -> (net::Server, mpsc::Receiver<Follow>) {
    let (seen, calls) = mpsc::channel();
    cluster.node(0).block_on(async {
        let ((listener, address), mut routes) = (net::testing::listener().await, net::Routes::default());
        routes.handle_stream(move |call: Follow| {
            seen.send(call).ok();
            futures::stream::repeat(()).then(move |()| async move {
                tokio::time::sleep(Duration::from_millis(10)).await;
                piece()
            })
        });
        let relay = routes.serve(listener, &cluster.credentials).unwrap();
        let first = Follow(0, Revision(0), Generation::default(), Asks::Member, address, false);
        let mut feed = net::Peers::new(&cluster.credentials).unwrap().stream(&cluster.address(0), &first, DEADLINE);
        while !matches!(feed.next().await.unwrap().unwrap(), (_, Ending::Begins(..) | Ending::Referral)) {}
        (relay, calls)
    })
}

/// Starts a new mirror, node 1, until it is sent to a [`useless_relay`], and gives its ticket.
fn send_to_relay(cluster: &mut Cluster, piece: fn() -> (Vec<u8>, Ending)) -> (net::Server, u128) {
    loop {
        let (relay, calls) = useless_relay(cluster, piece);
        cluster.start(1);
        // That is longer than a relay's places stay open, or the next mirror would be sent to this one when it is gone.
        match calls.recv_timeout(Duration::from_secs(15)) {
            Ok(Follow(_, _, _, Asks::Relay(ticket, _), ..)) => return (relay, ticket),
            // On a starved machine the relay's place may have run out first, or the mirror's patience with its member.
            _ => cluster.wipe(1),
        }
    }
}

fn assert_a_mirror_leaves(piece: fn() -> (Vec<u8>, Ending)) {
    let mut cluster = Cluster::running(1);
    let (mirror, mark) = (cluster.add(false), cluster.write(0));
    let _relay = send_to_relay(&mut cluster, piece);
    cluster.assert_holds(mirror, &[mark]);
}

#[test]
fn a_mirror_leaves_a_relay_that_only_ever_begins_a_snapshot() {
    assert_a_mirror_leaves(|| (Vec::new(), Ending::Begins(true, Revision(0), Revision(1))));
}

#[test]
fn a_mirror_leaves_a_relay_that_trickles() {
    assert_a_mirror_leaves(|| (vec![0; 2500], Ending::More));
}

#[test]
fn a_waiting_mirror_keeps_only_later_tickets_waiting() {
    let mut cluster = Cluster::running(1);
    cluster.add(false);
    // On a starved machine the relay falls behind its pace, and the mirror no longer waits for it.
    eventually("a mirror that turns two of three away", || {
        let (_relay, own) = send_to_relay(&mut cluster, || (vec![0; 256 << 10], Ending::More));
        let first_piece = async |ticket| {
            let call = Follow(1, Revision(0), Generation::default(), Asks::Relay(ticket, true), String::new(), false);
            let mut feed = net::Peers::new(&cluster.credentials).unwrap().stream(&cluster.address(1), &call, DEADLINE);
            feed.next().await.transpose().unwrap()
        };
        let pieces = cluster.node(0).block_on(futures::future::join_all([own - 1, own, own + 1].map(first_piece)));
        cluster.wipe(1);
        matches!(pieces[..], [None, None, Some((_, Ending::More))]).then_some(())
    });
}

#[test]
fn a_relay_sends_no_whole_state_to_a_mirror_whose_member_has_the_requests() {
    let mut cluster = Cluster::running(1);
    let (mirror, before) = (cluster.add(false), cluster.read(0));
    let mark = cluster.write(0);
    // It begins with a snapshot, and so lacks the requests before that.
    cluster.start(mirror);
    cluster.assert_holds(mirror, &[mark]);
    let is_sent = |needs_snapshot| {
        let call =
            Follow(1, before.revision, before.record.generation, Asks::Relay(0, needs_snapshot), String::new(), false);
        cluster.node(0).block_on(async {
            let feed = net::Peers::new(&cluster.credentials).unwrap().stream(&cluster.address(mirror), &call, DEADLINE);
            feed.any(async |piece| matches!(piece, Ok((_, Ending::Begins(true, ..))))).await
        })
    };
    assert_eq!([false, true].map(is_sent), [false, true]);
}

#[test]
fn beside_a_bare_majority_a_member_looks_at_the_record_for_a_mirror() {
    let mut cluster = Cluster::running(3);
    let mirror = cluster.add(false);
    cluster.start(mirror);
    cluster.await_voters(0, &[0, 1, 2]);
    cluster.write(mirror);
    cluster.kill(2);
    cluster.archive_of(mirror).set(archive::Fault::Gone);
    cluster.assert_holds(mirror, &[cluster.write(0)]);
}
