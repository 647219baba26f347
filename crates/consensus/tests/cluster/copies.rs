//! Which folders count as copies.

use crate::rig::Cluster;
use consensus::StartError;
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
#[should_panic(expected = "it passes for the original")]
fn known_issue_a_log_that_alone_is_overwritten_in_place_is_not_known_for_a_copy() {
    let (cluster, older) = member_and_older_copy();
    fs::write(cluster.dir(0).join("raft/log.redb"), fs::read(older.join("raft/log.redb")).unwrap()).unwrap();
    assert!(is_copy(&cluster.dir(0)), "it passes for the original");
}

#[test]
fn the_folder_of_an_earlier_version_is_told_from_its_copy() {
    let mut cluster = Cluster::running(1);
    std::thread::sleep(Duration::from_secs(2));
    cluster.write(0);
    cluster.kill(0);
    let original = cluster.dir(0);
    fs::rename(original.join("format-4"), original.join("format-2")).unwrap();
    fs::remove_file(original.join("raft/origin")).unwrap();
    let copy = cluster.back_up(0);
    let modified = fs::metadata(original.join("raft/log.redb")).unwrap().modified().unwrap();
    fs::File::open(copy.join("raft/log.redb")).unwrap().set_modified(modified).unwrap();
    assert_eq!([original, copy].map(|dir| is_copy(&dir)), [false, true]);
}
