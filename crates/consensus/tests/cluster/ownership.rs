//! A cluster has one archive, and an archive has one owner.

use crate::record::{block_on, read, settled};
use crate::rig::{Cluster, eventually, has};
use archive::{Fault, Key, Memory};
use consensus::{Halt, Record};
use futures::FutureExt;
use ledger::{Command, Ledger};
use std::time::Duration;

/// A stopped cluster whose archive has been moved, and the old copy. Node 0 still has that.
fn moved() -> (Cluster, Memory) {
    let [new, old] = [(); 2].map(|()| Memory::with_key(Key([1; 32])));
    let mut cluster = Cluster::init_on(3, new);
    cluster.start_all(0..3);
    (0..3).for_each(|n| cluster.await_own_vote(n));
    cluster.kill_all();
    old.roll_back(&cluster.archive.image());
    cluster.give_archive(0, &old);
    (cluster, old)
}

fn length(archive: &Memory) -> u64 {
    block_on(Record::length(&archive.archive())).unwrap()
}

fn is_stray(cluster: &Cluster, n: usize) -> bool {
    cluster.node(n).ledger.stray_archive().now_or_never().is_some()
}

#[test]
fn a_member_or_a_mirror_with_an_old_copy_of_the_archive_takes_no_part() {
    let (mut cluster, old) = moved();
    let mirror = cluster.add(false);
    cluster.give_archive(mirror, &old);
    cluster.start_all(1..3);
    cluster.write(1);
    for n in [0, mirror] {
        cluster.start(n);
        eventually("it to find that out", || is_stray(&cluster, n).then_some(()));
    }
    assert!(!is_stray(&cluster, 1) && !is_stray(&cluster, 2));
}

#[test]
fn voters_with_different_copies_of_the_archive_found_nothing() {
    let (mut cluster, old) = moved();
    let before = length(&old);
    cluster.start_all(0..2);
    eventually("one to say why", || {
        assert_eq!([&old, &cluster.archive].map(length), [before; 2]);
        (0..2).find_map(|n| cluster.node(n).ledger.vitals().problem("ledger").filter(|it| it.contains("another copy")))
    });
}

/// A node's process ends at its verdict. This one goes on, like one that came to lead before that.
#[test]
fn a_leader_does_not_mend_an_old_copy_of_the_archive() {
    let (mut cluster, old) = moved();
    let before = length(&old);
    cluster.start_all(1..3);
    cluster.write(1);
    cluster.archive_of(0).set(Fault::Gone);
    cluster.start(0);
    cluster.await_registered();
    eventually("it to join", || cluster.node(0).ledger.has_joined().then_some(()));
    // The leader hands over to the only voter that reaches an archive.
    cluster.archive.set(Fault::Gone);
    cluster.archive_of(0).set(Fault::None);
    eventually("it to lead", || {
        assert_eq!(cluster.try_write(1), None);
        (cluster.leader() == 0).then_some(())
    });
    cluster.archive.set(Fault::None);
    eventually("its verdict", || is_stray(&cluster, 0).then_some(()));
    cluster.kill(0);
    let mark = cluster.write(1);
    assert!(has(&read(&cluster).unwrap().state, mark));
    assert_eq!(length(&old), before);
}

fn founded() -> Cluster {
    let cluster = settled(3);
    let (node, found) = (cluster.node(0), Command::Found(Box::default()));
    eventually("the founding", || node.block_on(node.ledger.submit(found.clone())).ok());
    cluster
}

/// A cluster, and an image of its archive that lacks more entries than a successor writes here.
fn far_past_an_image() -> (Cluster, archive::Image) {
    let cluster = founded();
    let image = cluster.archive.image();
    (0..60).for_each(|_| _ = cluster.write(0));
    (cluster, image)
}

fn restore(old: &Cluster) -> Cluster {
    let record = read(old).unwrap();
    assert!(block_on(record.take_over(&old.archive.archive(), "second", record.state.genesis().unwrap())).unwrap());
    let mut new = Cluster::init_on(1, old.archive.clone());
    new.id = "second".into();
    new.start(0);
    new
}

pub fn await_halt(cluster: &Cluster, n: usize) -> Halt {
    eventually("a halt", || {
        assert!(cluster.try_read(n).is_none(), "it answers");
        cluster.node(n).ledger.halt().cloned()
    })
}

#[test]
fn a_replaced_cluster_begins_no_record_in_an_archive_that_was_made_anew_for_its_successor() {
    let mut old = founded();
    old.kill_all();
    let mut new = restore(&old);
    let mark = new.write(0);
    new.kill_all();
    old.archive.roll_back(&old.archive.emptied().image());
    block_on(consensus::Record::reserve(&old.archive.archive(), "second")).unwrap();
    old.start_all(0..3);
    eventually("a refusal", || {
        assert!(old.try_read(0).is_none(), "it answers");
        let problems = |nth| old.node(nth).ledger.vitals().heartbeat(Default::default());
        (0..3).any(|nth| format!("{:?}", problems(nth)).contains("made anew for another")).then_some(())
    });
    new.start(0);
    new.write(0);
    assert!(has(&read(&new).unwrap().state, mark));
}

#[test]
fn a_running_cluster_fills_no_archive_that_was_made_anew_for_another() {
    let mut cluster = founded();
    let reserve =
        |archive: &archive::Memory, id: &str| block_on(consensus::Record::reserve(&archive.archive(), id)).unwrap();
    let remade = cluster.archive.emptied();
    reserve(&remade, "second");
    cluster.archive.roll_back(&remade.image());
    let node = cluster.node(0);
    let change = ledger::Command::RemoveUser("nobody".into());
    assert!(matches!(node.block_on(node.ledger.submit(change)), Err(ledger::LedgerError::Unavailable(_))));
    assert_eq!(block_on(consensus::Record::length(&cluster.archive.archive())), Ok(0));

    reserve(&cluster.archive, &cluster.id);
    cluster.write(0);
    cluster.kill_all();
    restore(&cluster);
    assert!(!cluster.archive.contains("made-for"), "it would keep the successor from beginning a lost record anew");
}

#[test]
fn disks_that_have_no_more_than_an_older_copy_give_up_what_it_lacks() {
    for (is_older, is_wiped) in [(false, true), (true, false), (true, true)] {
        let mut cluster = founded();
        cluster.write(0);
        cluster.kill_all();
        if is_older {
            block_on(consensus::Record::note_cut_short(&cluster.archive.archive())).unwrap();
        }
        (0..3).filter(|_| is_wiped).for_each(|nth| cluster.wipe(nth));
        cluster.start_all(0..3);
        let view = eventually("a read", || cluster.try_read(0));
        assert_eq!(view.is_restoring(), is_older);
    }
}

#[test]
fn disks_that_are_ahead_of_an_older_copy_give_up_what_may_have_come_later_still() {
    let (mut cluster, image) = far_past_an_image();
    cluster.kill_all();
    cluster.archive.roll_back(&image);
    block_on(consensus::Record::note_cut_short(&cluster.archive.archive())).unwrap();
    cluster.start_all(0..3);
    assert!(cluster.read(0).is_restoring());
}

#[test]
fn new_disks_do_not_show_that_the_last_old_one_has_all_that_a_lost_archive_had() {
    for (wiped, may_lack) in [(1, false), (2, true)] {
        let mut cluster = founded();
        (0..3).for_each(|n| cluster.await_own_vote(n));
        cluster.write(0);
        cluster.kill_all();
        let remade = cluster.archive.emptied();
        cluster.archive.roll_back(&remade.image());
        (0..wiped).for_each(|n| cluster.wipe(n));
        cluster.start_all(0..3);
        assert_eq!(cluster.read(2).is_restoring(), may_lack);
    }
}

#[test]
fn a_replaced_cluster_that_remembers_more_than_its_successor_has_recorded_stays_down() {
    let (mut old, image) = far_past_an_image();
    old.kill_all();
    old.archive.roll_back(&image);
    let mut new = restore(&old);
    let mark = new.write(0);
    new.kill_all();
    // As after a restore by 0.5.0.
    old.archive.remove("owner");
    old.start_all(0..3);
    assert_eq!(await_halt(&old, 0), Halt::TakenOver);
    assert!(has(&read(&new).unwrap().state, mark));
}

#[test]
fn a_successor_mends_an_archive_from_before_the_restore_and_can_be_kept_if_its_predecessor_ran_there() {
    let mut old = founded();
    old.kill_all();
    let (image, mut new) = (old.archive.image(), restore(&old));
    let mark = new.write(0);
    new.kill_all();
    new.archive.roll_back(&image);
    new.start(0);
    new.assert_holds(0, &[mark]);

    new.kill_all();
    new.archive.roll_back(&image);
    old.start_all(0..3);
    old.write(0);
    old.kill_all();
    new.start(0);
    assert!(matches!(await_halt(&new, 0), Halt::Conflict { .. }));
    new.kill_all();
    new.stopped(0, async |member| member.keep("second", true).await).unwrap();
    new.start(0);
    new.assert_holds(0, &[mark]);
    old.start_all(0..3);
    assert_eq!(await_halt(&old, 0), Halt::TakenOver);
}

#[test]
fn a_cluster_that_was_frozen_during_a_restore_stops_though_no_entry_follows_its_last() {
    let (old, image) = far_past_an_image();
    let pauses = [0, 1, 2].map(|n| old.pause(n));
    old.archive.roll_back(&image);
    // No restore is quicker.
    std::thread::sleep(Duration::from_secs(11));
    restore(&old).write(0);
    drop(pauses);
    assert_eq!(await_halt(&old, 0), Halt::TakenOver);
}

#[test]
fn a_take_over_stops_a_busy_cluster_that_is_nearer_to_the_archive() {
    let cluster = founded();
    let far = cluster.archive.view();
    far.set(Fault::Slow(Duration::from_millis(300)));
    let stopping = std::thread::spawn(move || block_on(Record::stop(&far.archive(), "heir")));
    let mut marks = Vec::new();
    eventually("the take-over", || {
        marks.extend(cluster.try_write(0));
        stopping.is_finished().then_some(())
    });
    stopping.join().unwrap().unwrap();
    assert_eq!(await_halt(&cluster, 0), Halt::TakenOver);
    let state = read(&cluster).unwrap().state;
    assert!(marks.iter().all(|&mark| has(&state, mark)));
}
