//! A spool whose folder the disk once refuses to sync.

#![cfg(target_os = "linux")]

use crate::failing_disk::SYNC_FAILS;
use crate::rig::{Cluster, eventually, of};
use anyhow::Result;
use parking_lot::Mutex;
use std::fs;
use std::path::PathBuf;

/// The next sync of each of these folders fails.
static UNSYNCABLE: Mutex<Vec<PathBuf>> = Mutex::new(Vec::new());

/// Has a collection meet a failed sync of `folder`. `n0` must then take no entry until its restart.
async fn fail_a_sync(mut cluster: Cluster, folder: PathBuf) -> Result<Cluster> {
    SYNC_FAILS.get_or_init(|| |path| UNSYNCABLE.lock().extract_if(.., |folder| folder == path).count() > 0);
    let folder = folder.canonicalize()?;
    UNSYNCABLE.lock().push(folder.clone());
    eventually("a sync", async || cluster.log(1).collect().await.is_ok() && !UNSYNCABLE.lock().contains(&folder)).await;
    // A spool that has missed a collection takes no entry in any case, until the next.
    cluster.summary().await?;
    let refusal = cluster.ask(0, "refused").await.expect_err("a spool took an entry after a failed sync");
    assert!(refusal.to_string().contains("a sync failed"), "{refusal}");
    cluster.restart(0, |_| Ok(())).await?;
    cluster.log(1).collect().await?;
    cluster.ask(0, "after").await.map(|()| cluster)
}

/// Two nodes, so that each entry needs both spools.
async fn having_one_entry() -> Result<Cluster> {
    let cluster = Cluster::of(2).await?;
    cluster.ask(0, "before").await.map(|()| cluster)
}

#[tokio::test(flavor = "multi_thread")]
async fn after_a_failed_sync_of_its_folder_in_a_collection_a_spool_takes_no_entry_until_a_restart() -> Result<()> {
    let cluster = having_one_entry().await?;
    let spool = cluster.spool(0);
    let (mut requests, losses) = fail_a_sync(cluster, spool).await?.summary().await?;
    requests.retain(|request| request != "refused");
    assert_eq!((requests, losses), of(&["before", "after"], &[]));
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn a_failed_sync_counts_too_when_a_lost_folder_is_made_again() -> Result<()> {
    let cluster = having_one_entry().await?;
    fs::remove_dir_all(cluster.spool(0))?;
    let above = cluster.dir.path().to_owned();
    fail_a_sync(cluster, above).await.map(drop)
}
