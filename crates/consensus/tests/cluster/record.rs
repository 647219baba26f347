//! An archive that is slow, gone, damaged, rolled back or taken over.

use crate::older_disks::{put_all_back, take_images};
use crate::ownership::await_halt;
use crate::rig::{Cluster, eventually, has};
use archive::{Appended, Fault};
use consensus::{Halt, Record, StartError};
use ledger::{Command, Ledger, LedgerError, Revision, Urgency};
use std::time::{Duration, Instant};

pub fn block_on<T>(future: impl Future<Output = T>) -> T {
    tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap().block_on(future)
}

/// What `restore` would find.
pub fn read(cluster: &Cluster) -> Option<Record> {
    block_on(Record::read(&cluster.archive.archive())).ok().flatten()
}

fn entry(cluster: &Cluster, number: u64) -> String {
    cluster.archive.archive().log("record").name(number)
}

fn snapshots(cluster: &Cluster) -> Vec<String> {
    let names = block_on(cluster.archive.archive().list("snapshots")).unwrap();
    names.iter().map(|name| format!("snapshots/{name}")).collect()
}

pub fn settled(voters: usize) -> Cluster {
    let cluster = Cluster::running(voters);
    (0..voters).for_each(|n| cluster.await_own_vote(n));
    cluster
}

#[test]
fn every_acknowledged_change_is_in_the_record() {
    let cluster = settled(3);
    for fault in [Fault::None, Fault::Slow(Duration::from_millis(50)), Fault::None] {
        cluster.archive.set(fault);
        let mark = cluster.write(1);
        assert!(has(&read(&cluster).unwrap().state, mark));
    }
}

#[test]
fn an_entry_whose_reply_was_lost_is_found_again() {
    let cluster = settled(3);
    // Only one entry gets through, since a probe must pass before the next. It may be another than this change's.
    let mark = eventually("a commit with no reply", || {
        cluster.archive.set(Fault::None);
        cluster.write(0);
        cluster.archive.set(Fault::LosesReplies);
        cluster.try_write(0)
    });
    cluster.archive.set(Fault::None);
    assert!(has(&read(&cluster).unwrap().state, mark));
}

#[test]
fn without_the_archive_reads_and_commits_go_on_and_a_change_waits_unseen() {
    for fault in [Fault::Gone, Fault::Slow(Duration::from_secs(20))] {
        let mut cluster = settled(3);
        let (mark, version) = (cluster.write(0), cluster.read(0).funds.version);
        cluster.archive.set(fault);
        let node = cluster.node(0);
        let waiting = node.block_on(node.ledger.submit(Command::ImportFunds([("7".into(), Vec::new())].into())));
        assert!(matches!(&waiting, Err(LedgerError::Unavailable(why)) if why.contains("archive")), "{waiting:?}");

        // A voter can even restart.
        cluster.kill(2);
        cluster.start(2);
        cluster.await_voters(2, &[0, 1, 2]);
        let node = cluster.node(2);
        eventually("a commit", || node.block_on(node.ledger.submit(Command::RaiseReaderFloor(Revision(0)))).ok());
        (0..3).for_each(|n| cluster.assert_holds(n, &[mark]));
        assert_eq!(cluster.read(2).funds.version, version);

        cluster.archive.set(Fault::None);
        eventually("the change", || has(&cluster.read(2), 7).then_some(()));
    }
}

#[test]
fn a_bare_majority_confirms_a_read_only_with_the_archive() {
    let mut cluster = settled(5);
    let mark = cluster.write(0);
    cluster.archive.set(Fault::Gone);
    cluster.kill(4);
    cluster.assert_holds(0, &[mark]);
    cluster.kill(3);
    assert!(cluster.try_read(0).is_none());
    cluster.archive.set(Fault::None);
    cluster.assert_holds(0, &[mark]);
}

#[test]
fn a_cold_start_waits_for_the_archive_and_says_so() {
    let mut cluster = settled(3);
    let mark = cluster.write(0);
    cluster.kill_all();
    cluster.archive.set(Fault::Gone);
    cluster.start_all(0..3);
    cluster.await_problem(0, "cannot start: the archive");
    cluster.archive_of(2).set(Fault::Gone);
    cluster.archive.set(Fault::None);
    (0..3).for_each(|n| cluster.assert_holds(n, &[mark]));
}

#[test]
fn a_cold_start_loses_nothing_wherever_the_archive_goes_away_in_it() {
    let mut cluster = settled(3);
    let mut marks = vec![cluster.write(0)];
    let requests = |cluster: &Cluster| (0..3).map(|n| cluster.archive_of(n).requests()).sum::<usize>();
    for served in std::iter::successors(Some(1), |served| Some(served + 1 + served / 3)) {
        cluster.kill_all();
        // Otherwise many steps would pass between two looks.
        cluster.archive.set(Fault::Slow(Duration::from_millis(50)));
        let before = requests(&cluster);
        cluster.start_all(0..3);
        let has_started = || (0..3).all(|n| cluster.node(n).ledger.has_joined());
        eventually("the start to get so far", || {
            (requests(&cluster) - before >= served || has_started()).then_some(())
        });
        let is_too_late = has_started();
        cluster.archive.set(Fault::Gone);
        assert!(cluster.try_read(served % 3).is_none_or(|view| marks.iter().all(|&mark| has(&view, mark))));
        cluster.archive.set(Fault::None);
        marks.push(cluster.write(served % 3));
        (0..3).for_each(|n| cluster.assert_holds(n, &marks));
        if is_too_late {
            break;
        }
    }
}

#[test]
fn a_voter_that_missed_a_cold_start_joins_without_the_archive_though_the_founder_has_restarted() {
    let mut cluster = settled(5);
    cluster.kill_all();
    cluster.start_all(0..4);
    for n in 0..4 {
        (0..4).for_each(|n| eventually("it to join", || cluster.node(n).ledger.has_joined().then_some(())));
        cluster.kill(n);
        cluster.start(n);
    }
    eventually("it to join", || cluster.node(3).ledger.has_joined().then_some(()));
    let mark = cluster.write(0);
    cluster.archive.set(Fault::Gone);
    cluster.start(4);
    cluster.await_voters(4, &[0, 1, 2, 3, 4]);
    cluster.assert_holds(4, &[mark]);
}

#[test]
fn a_voter_that_missed_two_cold_starts_joins_without_the_archive() {
    let mut cluster = settled(3);
    for _ in 0..2 {
        cluster.kill_all();
        cluster.start_all(0..2);
        cluster.write(0);
    }
    cluster.archive.set(Fault::Gone);
    cluster.start(2);
    let ledger = &cluster.node(2).ledger;
    let waits = || ledger.vitals().problem("ledger").is_some_and(|it| it.contains("cannot start: the archive"));
    eventually("it to join or wait", || (ledger.has_joined() || waits()).then_some(()));
    assert!(ledger.has_joined(), "it waits for the archive");
}

#[test]
fn a_voter_with_a_better_log_that_comes_during_a_founding_founds_no_other() {
    let mut cluster = settled(3);
    let late = cluster.stop_with_a_tail();
    let recorded = |cluster: &Cluster| read(cluster).unwrap().state.record.generation;
    let before = recorded(&cluster);
    cluster.start_all((0..3).filter(|&n| n != late));
    let founded = eventually("a founding", || Some(recorded(&cluster)).filter(|it| *it != before));
    cluster.start(late);
    cluster.await_own_vote(late);
    assert_eq!(recorded(&cluster), founded);
}

#[test]
fn a_running_leader_mends_a_record_that_is_rolled_back_or_damaged() {
    let cluster = settled(3);
    let image = cluster.archive.image();
    let harms: [&dyn Fn(u64); 5] = [
        &|_| cluster.archive.roll_back(&image),
        &|last| cluster.archive.damage(&entry(&cluster, last)),
        &|last| cluster.archive.damage(&entry(&cluster, last - 1)),
        &|last| cluster.archive.remove(&entry(&cluster, last - 1)),
        &|_| snapshots(&cluster).iter().for_each(|name| cluster.archive.damage(name)),
    ];
    assert_eq!(cluster.read(0).record.mended_at, None);
    for harm in harms {
        let marks = [0, 1, 2].map(|n| cluster.write(n));
        harm(cluster.read(0).record.head.number);
        let is_whole = |record: &Record| marks.iter().all(|&mark| has(&record.state, mark));
        eventually("a whole record", || read(&cluster).filter(is_whole));
        assert!(cluster.read(0).record.mended_at.is_some());
    }
}

#[test]
fn the_record_starts_anew_even_if_the_stores_have_listed_the_archive_before_the_leader_looks() {
    let cluster = settled(3);
    let (node, before) = (cluster.node(0), snapshots(&cluster));
    let submit = |command: Command| eventually("a commit", || node.block_on(node.ledger.submit(command.clone())).ok());
    // The leader is busy with this change for as long as the archive is gone.
    cluster.archive.set(Fault::Gone);
    assert_eq!(cluster.try_write(0), None);
    submit(Command::Record(ledger::RecordStep::Mend));
    submit(Command::ReportArchive(ledger::ArchiveReport::Listed(cluster.read(0).revision)));
    cluster.archive.set(Fault::None);
    eventually("a new snapshot", || Some(snapshots(&cluster)).filter(|now| now.iter().any(|it| !before.contains(it))));
}

#[test]
fn a_start_on_a_record_that_lacks_something_needs_every_voter_and_mends_it() {
    let mut cluster = settled(3);
    let image = cluster.archive.image();
    for is_rolled_back in [true, false] {
        let mark = cluster.write(0);
        let last = eventually("an idle record", || {
            let (last, known) =
                (read(&cluster)?.position.number, [0, 1, 2].map(|n| cluster.read(n).record.head.number));
            cluster.archive.set(Fault::Gone);
            let is_idle = known == [last; 3] && cluster.read(0).record.cuts().next().is_none();
            is_idle.then(|| cluster.kill_all()).or_else(|| {
                cluster.archive.set(Fault::None);
                None
            })?;
            Some(last)
        });
        cluster.archive.set(Fault::None);
        if is_rolled_back {
            cluster.archive.roll_back(&image)
        } else {
            cluster.archive.damage(&entry(&cluster, last))
        }
        cluster.start_all(0..2);
        cluster.await_problem(0, "waiting for n2: the archive's record lacks");
        cluster.start(2);
        (0..3).for_each(|n| cluster.await_own_vote(n));
        assert!(has(&read(&cluster).unwrap().state, mark));
        assert!(cluster.read(0).record.mended_at.is_some());
    }
}

#[test]
fn older_disks_never_go_on_from_a_damaged_record() {
    let mut cluster = Cluster::running(3);
    let images = take_images::<3>(&mut cluster);
    let marks = [cluster.write(0), cluster.write(0)];
    cluster.kill_all();
    put_all_back(&mut cluster, &images);
    let (whole, last) = (cluster.archive.image(), read(&cluster).unwrap().position.number);
    for number in [last, last - 1] {
        cluster.archive.roll_back(&whole);
        cluster.archive.damage(&entry(&cluster, number));
        snapshots(&cluster).iter().for_each(|name| cluster.archive.damage(name));
        cluster.start_all(0..3);
        let problem = |n| cluster.node(n).ledger.vitals().problem("ledger");
        eventually("the reason", || (0..3).filter_map(problem).find(|it| it.contains("damaged")));
        assert!(cluster.try_read(0).is_none());
        cluster.kill_all();
    }
    cluster.archive.roll_back(&whole);
    cluster.start_all(0..3);
    cluster.assert_holds(0, &marks);
}

/// A log that ends between a cut and its `Recorded` may be an image, and the entry may hold more than the cut.
#[test]
fn a_damaged_entry_after_an_open_cut_waits_for_an_operator_since_it_may_hold_more() {
    let mut cluster = settled(1);
    let first = cluster.write(0);
    cluster.archive.set(Fault::Gone);
    let commit = |cluster: &Cluster, mark: u64| {
        let (node, waiting) = (cluster.node(0), || cluster.node(0).ledger.view().record.waiting_changes());
        let (ledger, before) = (node.ledger.clone(), waiting());
        let import = Command::ImportFunds([(mark.to_string(), Vec::new())].into());
        node.block_on(async { drop(tokio::spawn(async move { ledger.submit(import).await })) });
        let is_cut = || node.ledger.view().record.cuts().next().is_some();
        eventually("a commit and a cut", || (waiting() > before && is_cut()).then_some(()));
    };
    commit(&cluster, 7);
    let (image, next) = (cluster.back_up_paused(0), cluster.node(0).ledger.view().record.head.number + 1);
    commit(&cluster, 8);
    cluster.kill_all();
    cluster.archive.set(Fault::None);
    cluster.start(0);
    cluster.assert_holds(0, &[7, 8]);
    cluster.kill_all();
    (next + 1..=read(&cluster).unwrap().position.number).for_each(|it| cluster.archive.remove(&entry(&cluster, it)));
    assert!(has(&read(&cluster).unwrap().state, 8));

    cluster.put_back(0, &image);
    cluster.archive.damage(&entry(&cluster, next));
    cluster.start(0);
    cluster.await_problem(0, "no member at hand has all of it");
    cluster.kill_all();
    cluster.stopped(0, async |member| member.keep("first", true).await).unwrap();
    cluster.start(0);
    cluster.assert_holds(0, &[first, 7]);
    assert!(!has(&cluster.read(0), 8));
}

#[test]
fn the_leader_does_not_read_a_large_entry_again_each_second() {
    let cluster = settled(1);
    let funds = (0..40_000).map(|nth| (format!("{nth:060}"), Vec::new())).collect();
    let (node, import) = (cluster.node(0), Command::ImportFunds(funds));
    eventually("the import", || node.block_on(node.ledger.submit(import.clone())).ok());
    cluster.write(0);
    // The import has under 3 MiB, but on a slow machine it is sent, and recorded, more than once.
    let (log, mib) = (cluster.archive.archive().log("record"), |bytes: usize| bytes as f64 / f64::from(1 << 20));
    let recorded = mib((1..).map_while(|number| block_on(log.get(number)).unwrap()).map(|it| it.content.len()).sum());
    let (before, began) = (cluster.archive.bytes_read(), Instant::now());
    let scrubbed = || mib(cluster.archive.bytes_read() - before);
    eventually("the entry to be read", || (scrubbed() > 2.0).then_some(()));
    std::thread::sleep(Duration::from_secs(5));
    // One reading may have been under way.
    assert!(scrubbed() < 2.0 * recorded + began.elapsed().as_secs_f64() / 3.0, "{} MiB", scrubbed());
}

/// Machines that are resumed from images of their memory find the entries that they wrote after those were taken.
#[test]
fn an_idle_generation_ends_at_an_entry_of_its_own_that_it_does_not_know() {
    let cluster = settled(3);
    let log = cluster.archive.archive().log("record");
    eventually("a foreign entry", || {
        let view = Some(cluster.read(0)).filter(|view| view.urgency() == Urgency::None)?;
        let last = block_on(log.get(view.record.head.number)).unwrap().unwrap();
        let (mut content, lineage) = (last.content.to_vec(), view.record.head.lineage);
        let at = content.windows(32).position(|bytes| bytes == lineage.as_slice()).unwrap();
        content[at] ^= 1;
        matches!(block_on(log.append(last.position, content.into())).unwrap(), Appended::Done(_)).then_some(())
    });
    (0..3).for_each(|n| cluster.await_problem(n, "its ledger member"));
    assert!(cluster.try_read(0).is_none());
}

#[test]
fn empty_disks_name_a_damaged_end_of_the_record_and_none_of_them_can_be_kept() {
    let mut cluster = settled(3);
    let mark = cluster.write(0);
    cluster.kill_all();
    (0..3).for_each(|n| cluster.wipe(n));
    let (whole, last) = (cluster.archive.image(), read(&cluster).unwrap().position.number);
    cluster.archive.damage(&entry(&cluster, last));
    cluster.start_all(0..3);
    cluster.await_problem(0, "no member at hand has all of it");
    cluster.kill_all();
    let kept = cluster.stopped(0, async |member| member.keep("first", true).await);
    assert!(matches!(kept, Err(StartError::NothingToKeep)), "{kept:?}");

    cluster.archive.roll_back(&whole);
    cluster.start_all(0..3);
    cluster.assert_holds(0, &[mark]);
}

#[test]
fn a_start_reads_nothing_from_before_the_latest_snapshot() {
    let mut cluster = settled(1);
    let first = snapshots(&cluster);
    let mut marks = Vec::new();
    // Each write makes an entry, and the first snapshot goes after about a thousand.
    while snapshots(&cluster).contains(&first[0]) {
        assert!(marks.len() < 3000, "older snapshots stay");
        marks.push(cluster.write(0));
    }
    cluster.wipe(0);
    (1..100).for_each(|number| cluster.archive.remove(&entry(&cluster, number)));
    cluster.start(0);
    cluster.assert_holds(0, &marks);
}

#[test]
fn a_cluster_that_is_taken_over_stops_for_good_and_its_successor_has_every_change() {
    let mut old = settled(3);
    let mirror = old.add(false);
    old.start(mirror);
    let node = old.node(0);
    let genesis = ledger::Genesis::default();
    eventually("the founding", || node.block_on(node.ledger.submit(Command::Found(genesis.clone().into()))).ok());
    let (mark, revision) = (old.write(mirror), old.read(0).revision);

    let archive = old.archive.archive();
    block_on(Record::stop(&archive, "second")).unwrap();
    let await_stopped = |old: &Cluster| {
        (0..4).for_each(|n| assert_eq!(eventually("a halt", || old.node(n).ledger.halt()), &Halt::TakenOver));
    };
    await_stopped(&old);
    let record = read(&old).unwrap();
    assert!(block_on(record.take_over(&archive, "second", record.state.genesis().unwrap())).unwrap());

    let mut new = Cluster::init_on(2, old.archive.clone());
    new.id = "second".into();
    new.start_all(0..2);
    new.assert_holds(1, &[mark]);
    assert!(new.read(1).revision > revision);
    old.kill_all();
    old.start_all(0..4);
    await_stopped(&old);
    new.write(0);
}

fn await_rest(cluster: &Cluster) {
    let requests = || (0..3).map(|n| cluster.archive_of(n).requests()).sum::<usize>();
    eventually("a second without a request", || {
        let before = requests();
        std::thread::sleep(Duration::from_secs(1));
        (requests() == before).then_some(())
    });
}

#[test]
fn a_member_that_rests_learns_of_a_take_over_when_it_next_listens_for_a_roll_call() {
    let cluster = settled(3);
    await_rest(&cluster);
    block_on(Record::stop(&cluster.archive.archive(), "heir")).unwrap();
    let has_stopped = |n| {
        let node = cluster.node(n);
        node.block_on(node.ledger.heed_roll_call());
        node.ledger.halt() == Some(&Halt::TakenOver)
    };
    assert!((0..3).any(has_stopped));
}

#[test]
fn members_rest_while_nothing_is_read_and_look_before_they_vouch_again() {
    let cluster = settled(3);
    await_rest(&cluster);
    cluster.read(1);
    await_rest(&cluster);
    block_on(Record::stop(&cluster.archive.archive(), "heir")).unwrap();
    // A successor shows nothing for so long.
    std::thread::sleep(consensus::VOUCHES_FOR);
    assert_eq!(await_halt(&cluster, 1), Halt::TakenOver);
}

#[test]
fn a_record_starts_anew_on_another_nodes_word_that_it_is_flawed() {
    let cluster = settled(3);
    let mark = cluster.write(0);
    let snapshots = || block_on(cluster.archive.archive().list("snapshots")).unwrap();
    let (before, node) = (snapshots(), cluster.node((cluster.leader() + 1) % 3));
    eventually("the report", || node.block_on(node.ledger.submit(Command::Record(ledger::RecordStep::Mend))).ok());
    let marks = [mark, cluster.write(0), cluster.write(0)];
    assert!(snapshots().last() > before.last(), "a replay still needs the earlier entries");
    before.iter().for_each(|name| cluster.archive.remove(&format!("snapshots/{name}")));
    let state = read(&cluster).unwrap().state;
    assert!(marks.iter().all(|&mark| has(&state, mark)));
}
