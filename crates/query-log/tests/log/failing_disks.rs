//! A spool whose disk refuses a sync or a read.

#![cfg(target_os = "linux")]

use crate::failing_disk::{READ_FAILS, SYNC_FAILS};
use crate::rig::{Cluster, KEEP, of};
use anyhow::Result;
use parking_lot::Mutex;
use std::path::PathBuf;

/// The next sync of each of these folders fails.
static UNSYNCABLE: Mutex<Vec<PathBuf>> = Mutex::new(Vec::new());

/// No file in these folders can be read.
static UNREADABLE: Mutex<Vec<PathBuf>> = Mutex::new(Vec::new());

#[tokio::test(flavor = "multi_thread")]
async fn after_a_failed_sync_a_spool_takes_no_entry_until_a_restart_and_still_gives_those_that_it_has() -> Result<()> {
    SYNC_FAILS.get_or_init(|| |path| UNSYNCABLE.lock().extract_if(.., |folder| folder == path).count() > 0);
    // Two nodes, so that each entry needs both spools.
    let mut cluster = Cluster::of(2).await?;
    cluster.ask(0, "before").await?;
    // The folder is synced with the first line of each stream, and a reading ends this one.
    cluster.archive.set(archive::Fault::Gone);
    cluster.summary().await?;
    cluster.archive.set(archive::Fault::None);
    UNSYNCABLE.lock().push(cluster.spool(0).canonicalize()?);
    for _ in 0..2 {
        let refusal = cluster.ask(0, "refused").await.expect_err("a spool took an entry after a failed sync");
        assert!(refusal.to_string().contains("a sync failed"), "{refusal}");
    }
    cluster.restart([1], crate::rig::WIPE).await?;
    assert_eq!(cluster.summary().await?.0[0], "before");
    cluster.restart([0], KEEP).await?;
    cluster.ask(0, "after").await
}

#[tokio::test(flavor = "multi_thread")]
async fn copies_that_cannot_be_read_are_named_and_kept_until_one_can() -> Result<()> {
    READ_FAILS.get_or_init(|| |file, _| UNREADABLE.lock().iter().any(|dir| file.starts_with(dir)));
    let cluster = Cluster::of(2).await?;
    cluster.ask(0, "on bad sectors").await?;
    UNREADABLE.lock().extend([cluster.spool(0).canonicalize()?, cluster.spool(1).canonicalize()?]);
    assert_eq!(cluster.summary().await?, of(&[], &["n0"]));
    UNREADABLE.lock().pop();
    assert_eq!(cluster.summary().await?, of(&["on bad sectors"], &[]));
    cluster.reader().collect().await?;
    UNREADABLE.lock().pop();
    assert!(cluster.holders("on bad sectors").is_empty());
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn a_line_that_passes_its_checksum_and_is_no_entry_is_named() -> Result<()> {
    let cluster = Cluster::of(2).await?;
    for question in ["before", "spoilt", "after"] {
        cluster.ask(0, question).await?;
    }
    let spoil = |line: &str| match line.find('{').filter(|_| line.contains("spoilt")) {
        Some(start) => {
            let text = line[start..].replace("nonce", "?????");
            format!("{:08x} {:016x} {text}", text.len(), xxhash_rust::xxh3::xxh3_64(text.as_bytes()))
        }
        None => line.into(),
    };
    (0..2).try_for_each(|nth| {
        cluster.alter(nth, "spoilt", |all| Vec::from_iter(all.split('\n').map(spoil)).join("\n"))
    })?;
    assert_eq!(cluster.summary().await?, of(&["before", "after"], &["n0"]));
    Ok(())
}
