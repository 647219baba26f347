//! Which folders count as copies.

use crate::rig::Cluster;
use consensus::{Keeping, StartError};
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::{fs, time::Duration};

fn is_copy(dir: &Path) -> bool {
    match consensus::trust_disk(dir) {
        Err(StartError::Copy { .. }) => true,
        trusted => trusted.map(|()| false).unwrap(),
    }
}

fn files(dir: &Path) -> impl Iterator<Item = PathBuf> {
    fs::read_dir(dir.join("raft")).unwrap().map(|entry| entry.unwrap().path())
}

/// A stopped member, and a copy of its folder that lacks a write.
fn member_and_older_copy() -> (Cluster, PathBuf) {
    let mut cluster = Cluster::running(1);
    cluster.kill(0);
    let older = cluster.back_up(0);
    cluster.start(0);
    cluster.write(0);
    cluster.kill(0);
    (cluster, older)
}

#[test]
fn setting_the_permissions_of_files_makes_them_no_copies() {
    let (cluster, _) = member_and_older_copy();
    for file in files(&cluster.dir(0)) {
        fs::set_permissions(&file, fs::metadata(&file).unwrap().permissions()).unwrap();
    }
    assert!(!is_copy(&cluster.dir(0)));
}

#[test]
fn a_copy_is_known_if_only_the_files_that_differ_are_written_back_in_place() {
    let (cluster, older) = member_and_older_copy();
    for file in files(&older) {
        let (bytes, target) = (fs::read(&file).unwrap(), cluster.dir(0).join(file.strip_prefix(&older).unwrap()));
        if !fs::read(&target).is_ok_and(|present| present == bytes) {
            fs::write(target, bytes).unwrap();
        }
    }
    assert!(is_copy(&cluster.dir(0)));
}

#[test]
fn a_log_that_alone_is_overwritten_in_place_is_known() {
    let (cluster, older) = member_and_older_copy();
    fs::write(cluster.dir(0).join("raft/log.redb"), fs::read(older.join("raft/log.redb")).unwrap()).unwrap();
    assert!(is_copy(&cluster.dir(0)));
    for _ in 0..2 {
        cluster.stopped(0, async |_| ());
        assert!(is_copy(&cluster.dir(0)));
    }
    consensus::trust_copy(&cluster.dir(0)).unwrap();
    cluster.stopped(0, async |_| ());
    assert!(!is_copy(&cluster.dir(0)));
}

#[test]
fn a_copy_from_just_before_the_last_write_is_known_if_it_is_written_back_in_place() {
    for deletes_the_rest in [false, true] {
        let mut cluster = Cluster::running(1);
        cluster.kill(0);
        let (older, dir) = (cluster.back_up(0), cluster.dir(0));
        // This writes to the log, and leaves the anchor.
        let keeping = Keeping { accept_loss: true, ..Keeping::default() };
        cluster.stopped(0, async |member| member.keep(keeping).await).unwrap();
        let twin = |file: &Path, from: &Path, to: &Path| to.join(file.strip_prefix(from).unwrap());
        let extra = files(&dir).filter(|file| deletes_the_rest && !twin(file, &dir, &older).exists());
        Vec::from_iter(extra).into_iter().for_each(|file| fs::remove_file(file).unwrap());
        // A file system's clock may tick only once a second.
        std::thread::sleep(Duration::from_millis(1100));
        files(&older).for_each(|file| fs::write(twin(&file, &older, &dir), fs::read(&file).unwrap()).unwrap());
        assert!(is_copy(&dir));
    }
}

#[test]
fn a_copy_of_a_running_member_that_missed_the_tally_is_known() {
    let (cluster, _) = member_and_older_copy();
    let dir = cluster.dir(0);
    let tally = || files(&dir).find(|file| file.file_name().unwrap().to_string_lossy().starts_with("tally-")).unwrap();
    // The file that a start finds is kept, so a crash at no moment of it leaves none.
    let second_name = dir.join("link");
    fs::hard_link(tally(), &second_name).unwrap();
    cluster.stopped(0, async |_| ());
    assert_eq!(fs::metadata(second_name).unwrap().nlink(), 2);
    assert!(!is_copy(&dir));

    fs::remove_file(tally()).unwrap();
    assert!(is_copy(&dir));
    cluster.stopped(0, async |_| ());
    assert!(is_copy(&dir), "the new tally hides it");
    consensus::trust_copy(&dir).unwrap();
    assert!(!is_copy(&dir));
}

#[test]
fn the_folder_of_an_earlier_version_is_told_from_its_copy() {
    let mut cluster = Cluster::running(1);
    std::thread::sleep(Duration::from_secs(2));
    cluster.write(0);
    cluster.kill(0);
    let original = cluster.dir(0);
    fs::rename(original.join("format-5"), original.join("format-2")).unwrap();
    fs::remove_file(original.join("raft/origin")).unwrap();
    let copy = cluster.back_up(0);
    let modified = fs::metadata(original.join("raft/log.redb")).unwrap().modified().unwrap();
    fs::File::open(copy.join("raft/log.redb")).unwrap().set_modified(modified).unwrap();
    assert_eq!([original, copy].map(|dir| is_copy(&dir)), [false, true]);
}
