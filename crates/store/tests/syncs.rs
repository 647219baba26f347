//! A name lasts only if its folder is synced. Common file systems do that unasked when a new file is synced, so a power
//! cut would not show the omission, and the system calls are read instead.
//!
//! It needs `strace`: `cargo test --test syncs -- --ignored`.

#![allow(clippy::disallowed_methods)]

#[path = "store/cluster.rs"]
#[expect(dead_code, reason = "it is the other tests' fixture")]
mod cluster;

use cluster::{Cluster, noise};
use std::collections::BTreeSet;
use std::path::{Path, PathBuf};
use std::{env, fs, process::Command};
use store::{Priority, durable};

/// Set for the traced process, which runs the same test again.
const TRACED: &str = "LEDGERPROOF_TEST_TRACED";

/// The traced process tries to open this whenever all that it has done must be durable.
const PROMISE: &str = "/promise-of-durability";

fn promise() {
    assert!(fs::File::open(PROMISE).is_err());
}

#[tokio::main]
async fn write_in_every_way() {
    let folder = env::temp_dir().join("above/below");
    durable::create_dir(&folder).unwrap();
    promise();
    durable::write(&folder.join("snapshot"), b"kept").unwrap();
    promise();
    // The fixture's own scratch folder is not the product's to sync.
    let mut cluster = Cluster::of(&[]).await;
    durable::sync_dir(&env::temp_dir()).unwrap();
    for name in ["n1", "n2", "n3"] {
        cluster.start(name).await;
    }
    let grant = cluster.grant("n1").await;
    for (priority, sizes) in [(Priority::Tip, [9, 0]), (Priority::Bulk, [3 << 20, 9])] {
        let files = sizes.map(|size| (grant.next_name(), noise(size)));
        cluster.store("n1").put(files.into(), priority).await.unwrap();
        promise();
    }
}

#[test]
#[ignore = "needs strace"]
fn every_new_name_is_synced_with_its_folder_before_it_is_relied_on() {
    if env::var_os(TRACED).is_some() {
        return write_in_every_way();
    }
    let scratch = tempfile::tempdir().unwrap();
    let (root, trace) = (scratch.path().canonicalize().unwrap(), scratch.path().join("trace"));
    let mut strace = Command::new("strace");
    strace.args(["-f", "-y", "-e", "status=successful,failed", "-e", "trace=%file,fsync,fdatasync", "-o"]).arg(&trace);
    strace.arg(env::current_exe().unwrap()).arg("--ignored").env(TRACED, "1").env("TMPDIR", &root);
    assert!(strace.status().expect("strace is installed").success());

    let (mut unsynced, mut promises, mut copies) = (BTreeSet::<PathBuf>::new(), 0, 0);
    for line in fs::read_to_string(trace).unwrap().lines() {
        let call = line.split_whitespace().nth(1).unwrap_or("");
        let last_path = Path::new(line.rsplit('"').nth(1).unwrap_or(""));
        let is_file = call.starts_with("open") && line.contains("O_CREAT");
        if last_path == Path::new(PROMISE) {
            assert_eq!(unsynced, BTreeSet::new(), "at promise {promises}");
            promises += 1;
        } else if line.contains(" = -1 ") {
            continue;
        } else if call.starts_with("fsync(") || call.starts_with("fdatasync(") {
            unsynced.remove(Path::new(line.split(['<', '>']).nth(1).unwrap()));
        } else if is_file || call.starts_with("mkdir") || call.starts_with("rename") {
            // Chunk hashes can be made again, and are never synced.
            let Some(folder) = last_path.parent().filter(|folder| !folder.ends_with("sums")) else { continue };
            unsynced.extend([folder.to_owned()].into_iter().chain(is_file.then(|| last_path.to_owned())));
            copies += usize::from(folder.ends_with("files"));
        }
    }
    assert_eq!((promises, copies), (4, 12), "the trace was not understood");
}
