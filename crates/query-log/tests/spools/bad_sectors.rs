//! A spool with a sector that the disk refuses to read.

#![cfg(target_os = "linux")]

use crate::failing_disk::READ_FAILS;
use crate::rig::{Cluster, eventually};
use anyhow::Result;
use ledger::{Ledger, Revision};
use parking_lot::Mutex;
use std::fs;
use std::ops::Range;
use std::path::{Path, PathBuf};
use std::sync::atomic::Ordering::Relaxed;

/// The second sector of each file in this folder cannot be read.
static UNREADABLE: Mutex<Option<PathBuf>> = Mutex::new(None);

fn read_fails(file: &Path, bytes: Range<i64>) -> bool {
    bytes.start < 8192 && bytes.end > 4096 && UNREADABLE.lock().as_ref().is_some_and(|dir| file.starts_with(dir))
}

#[tokio::test(flavor = "multi_thread")]
async fn a_sector_that_stays_unreadable_is_reported_and_counts_as_damage_and_one_that_fails_once_does_not() -> Result<()>
{
    READ_FAILS.get_or_init(|| read_fails);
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
