//! A spool with a sector that the disk refuses to read.

#![cfg(target_os = "linux")]

use crate::rig::{Cluster, eventually};
use anyhow::Result;
use ledger::{Ledger, Revision};
use parking_lot::Mutex;
use std::ffi::{c_int, c_void};
use std::fs;
use std::path::PathBuf;
use std::sync::atomic::Ordering::Relaxed;

const EIO: c_int = 5;

/// The second sector of each file in this folder cannot be read.
static UNREADABLE: Mutex<Option<PathBuf>> = Mutex::new(None);

#[allow(unsafe_code)]
unsafe extern "C" {
    fn __errno_location() -> *mut c_int;
    fn preadv(descriptor: c_int, parts: *const [usize; 2], count: c_int, offset: i64) -> isize;
}

/// Takes the place of the C library's, in this test's program only.
#[allow(unsafe_code)]
#[unsafe(no_mangle)]
unsafe extern "C" fn pread64(descriptor: c_int, bytes: *mut c_void, length: usize, offset: i64) -> isize {
    let file = || fs::read_link(format!("/proc/self/fd/{descriptor}")).unwrap_or_default();
    let is_hit = offset < 8192 && offset + length as i64 > 4096;
    let fails = is_hit && UNREADABLE.lock().as_ref().is_some_and(|dir| file().starts_with(dir));
    // SAFETY: each thread has a valid place for its error number. An `iovec` is an address and a length, and the caller
    // vouches for these.
    unsafe {
        if fails {
            *__errno_location() = EIO;
            return -1;
        }
        preadv(descriptor, &[bytes as usize, length], 1, offset)
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_sector_that_stays_unreadable_is_reported_and_counts_as_damage_and_one_that_fails_once_does_not() -> Result<()>
{
    let cluster = Cluster::of(2).await?;
    let dir = cluster.spool(0).canonicalize()?;
    let files = |start: &str| {
        let files = fs::read_dir(&dir).unwrap().flatten();
        let named = files.filter(|file| file.file_name().to_string_lossy().starts_with(start));
        named.filter(|file| file.metadata().is_ok_and(|it| it.len() > 0)).count()
    };
    let is_reported = || cluster.ledgers[&0].vitals().heartbeat(Revision(0)).problems.concat().contains("cannot read");
    let (mut asked, mut running) = (Vec::new(), tokio::task::JoinSet::new());
    for is_lasting in [false, true] {
        for nth in 0..20 {
            asked.push(format!("{is_lasting} {nth:01000}"));
            cluster.ask(0, asked.last().unwrap()).await?;
        }
        *UNREADABLE.lock() = Some(dir.clone());
        cluster.log(1).collect().await?;
        if is_lasting {
            // So that the file stays until it has been reported.
            cluster.store.is_full.store(true, Relaxed);
            running.spawn(cluster.log(0).clone().maintain());
            eventually("a report", async || is_reported()).await;
            cluster.store.is_full.store(false, Relaxed);
        } else {
            *UNREADABLE.lock() = None;
        }
        eventually("a collection", async || cluster.log(1).collect().await.is_ok() && files("entries-") == 0).await;
        eventually("no report", async || !is_reported()).await;
        running.shutdown().await;
        assert_eq!(cluster.summary().await?, (asked.clone(), Vec::new()));
        assert_eq!(files("unreadable-"), usize::from(is_lasting));
    }
    Ok(())
}
