//! The certified blocks that an archive lacks, whatever its record says.

use anyhow::Result;
use archive::Archive;
use futures::{StreamExt, TryStreamExt, stream};
use ledger::{CopyName, File, FileId, State};
use std::collections::HashSet;
use store::OfflineStore;

const FILES_AT_ONCE: usize = 16;

/// Reading more takes so long that the operator is told why.
const QUICKLY_READ_BYTES: u64 = 4 << 30;

/// It lists the packs, since the record does not know of those that were lost after its end.
pub async fn unlisted(archive: &Archive, state: &State) -> Result<u64> {
    let (packs, mut listed) = (archive.packs()?, HashSet::new());
    for folder in state.pack_folders.iter().filter(|folder| !folder.is_lent && !folder.epochs.is_empty()) {
        listed.extend(packs.list(&folder.name()).await?);
    }
    let is_there = |pack| state.pack_folder(pack).is_some_and(|it| it.is_lent) || listed.contains(&pack.to_string());
    Ok(count_blocks(state, |file| file.archive_copy().is_none_or(|copy| !is_there(copy.pack))))
}

/// How many files of the workpapers the archive lacks. It reads them all.
pub async fn lost_workpapers(archive: &Archive, state: &State) -> Result<usize> {
    let store = &OfflineStore::new(archive, state)?;
    let reads = stream::iter(workpapers(state)).map(|file| async move {
        let Some(copy) = file.archive_copy() else { return Ok(1) };
        anyhow::Ok(usize::from(!store.is_whole(file, copy).await?))
    });
    reads.buffer_unordered(FILES_AT_ONCE).try_fold(0, async |sum, lost| Ok(sum + lost)).await
}

/// The archive's copies that are not whole, of the files that some store has too.
pub struct Damage(HashSet<(FileId, CopyName)>);

impl Damage {
    pub async fn find(archive: &Archive, state: &State) -> Result<Self> {
        let stored = certified(state)
            .flat_map(|(_, files)| files)
            .chain(workpapers(state))
            .filter(|file| !file.copies.is_empty());
        let files = Vec::from_iter(stored.filter_map(|file| Some((file, file.archive_copy()?))));
        let bytes: u64 = files.iter().map(|(file, _)| file.bytes).sum();
        if bytes > QUICKLY_READ_BYTES {
            eprintln!(
                "note: reading {} GiB of the archive, since the old disks could still mend them. If those are lost, \
                 --accept-missing-blocks skips this",
                bytes >> 30
            );
        }
        let store = &OfflineStore::new(archive, state)?;
        let reads = stream::iter(files).map(|(file, copy)| async move {
            anyhow::Ok((!store.is_whole(file, copy).await?).then_some((file.id, copy.pack)))
        });
        let found: Vec<_> = reads.buffer_unordered(FILES_AT_ONCE).try_collect().await?;
        Ok(Self(found.into_iter().flatten().collect()))
    }

    pub fn blocks_only_on_disks(&self, state: &State) -> u64 {
        count_blocks(state, |file| self.is_only_on_disks(file))
    }

    pub fn workpapers_only_on_disks(&self, state: &State) -> usize {
        workpapers(state).filter(|file| self.is_only_on_disks(file)).count()
    }

    fn is_only_on_disks(&self, file: &File) -> bool {
        !file.copies.is_empty() && file.archive_copy().is_none_or(|copy| self.0.contains(&(file.id, copy.pack)))
    }
}

fn workpapers(state: &State) -> impl Iterator<Item = &File> {
    state.workpapers.files().filter_map(|id| state.files.get(id))
}

fn count_blocks(state: &State, is_lacking: impl Fn(&File) -> bool) -> u64 {
    certified(state).filter_map(|(blocks, mut files)| files.any(&is_lacking).then_some(blocks)).sum()
}

/// The number of blocks and the files of each segment through W.
fn certified(state: &State) -> impl Iterator<Item = (u64, impl Iterator<Item = &File>)> {
    let segments = state.log.segments.range(..state.log.watermark_end());
    segments.map(|(_, segment)| (segment.span().len(), segment.files().filter_map(|id| state.files.get(id))))
}
