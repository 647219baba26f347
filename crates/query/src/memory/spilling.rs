//! The disk that sorts and aggregates spill to, which never includes the reserve that the ledger needs.

use datafusion::common::Result;
use datafusion::execution::disk_manager::{DiskManager, DiskManagerBuilder, DiskManagerMode};
use std::path::{Path, PathBuf};
use std::sync::Weak;
use std::time::Duration;

/// The spilled files that one step merges at once. With no limit, a sort's merge takes all that is free.
const MERGED_FILES: usize = 16;
/// How soon room that others took or gave back is noticed.
const MEASURING_INTERVAL: Duration = Duration::from_millis(500);

pub(crate) fn disk(dir: &Path) -> DiskManagerBuilder {
    DiskManagerBuilder::default()
        .with_mode(DiskManagerMode::Directories(vec![dir.into()]))
        .with_max_spill_merge_fan_in(MERGED_FILES)
}

/// Limits what is spilled to `most_bytes`, and to what `dir` has room for now. A disk that cannot tell has none.
pub(crate) fn limit(disk: &DiskManager, dir: &Path, most_bytes: u64) -> Result<()> {
    let used = disk.used_disk_space();
    disk.set_max_temp_directory_size(most_bytes.min(used + store::room_on_disk(dir).unwrap_or(0)))
}

/// Keeps that limit up to date for as long as the disk is used.
pub(crate) async fn follow_room(disk: Weak<DiskManager>, dir: PathBuf, most_bytes: u64) -> Result<()> {
    while let Some(disk) = disk.upgrade() {
        let dir = dir.clone();
        store::blocking(move || limit(&disk, &dir, most_bytes)).await?;
        tokio::time::sleep(MEASURING_INTERVAL).await;
    }
    Ok(())
}
