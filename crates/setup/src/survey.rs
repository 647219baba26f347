//! What an archive lacks of all that must be kept, found by reading it, whatever its record says.

use super::papers::Rescue;
use super::predecessor::Predecessor;
use anyhow::Result;
use archive::Error;
use futures::{StreamExt, TryStreamExt, stream};
use jiff::Timestamp;
use ledger::keeping::Kind;
use ledger::workpapers::{Earlier, Paper, Part};
use ledger::{CopyName, File, FileId, State};
use std::collections::{BTreeSet, HashMap, HashSet};
use store::{OfflineStore, Store};

const FILES_AT_ONCE: usize = 16;

/// Reading more takes so long that the operator is told why.
const QUICKLY_READ_BYTES: u64 = 4 << 30;

/// It reads no file twice, so it can be asked again about a record that has grown.
pub struct Survey<'a> {
    pub old: &'a Predecessor,
    /// Whether each copy that it has read is whole.
    verdicts: HashMap<(FileId, CopyName), bool>,
}

impl<'a> Survey<'a> {
    pub fn of(old: &'a Predecessor) -> Self {
        Self { old, verdicts: HashMap::new() }
    }

    /// The certified blocks whose packs are absent. It only lists them.
    pub async fn unlisted_blocks(&self, state: &State) -> Result<u64> {
        let (packs, mut listed) = (self.old.archive.packs()?, HashSet::new());
        for folder in state.pack_folders.iter().filter(|folder| !folder.is_lent && !folder.epochs.is_empty()) {
            listed.extend(packs.list(&folder.name()).await?);
        }
        let is_there =
            |pack| state.pack_folder(pack).is_some_and(|it| it.is_lent) || listed.contains(&pack.to_string());
        Ok(count(state, Kind::Blocks, |file| file.archive_copy().is_none_or(|copy| !is_there(copy.pack))))
    }

    /// In words, all that the old cluster's disks may have, and that neither the archive nor the backup has. The operator
    /// has accepted the losses of the query log that end by `known_until`.
    pub async fn only_on_disks(&mut self, state: &State, known_until: Option<Timestamp>) -> Result<Vec<String>> {
        let mut lacking = Vec::new();
        for kind in Kind::all() {
            let count = match kind {
                // It was replayed.
                Kind::Record => 0,
                Kind::Blocks => self.only_on_stores(state, kind, HashSet::new()).await?,
                Kind::Registers => {
                    let whole = self.rescue(state).await?.whole;
                    let saved = whole.iter().filter_map(|paper| *state.workpapers.papers.get(paper)?).collect();
                    self.only_on_stores(state, kind, saved).await?
                }
                Kind::QueryLog => {
                    u64::from(state.lack(kind).unarchived > 0 || !self.has_query_log(state, known_until).await?)
                }
            };
            lacking.extend((count > 0).then(|| kind.describe(count)));
        }
        Ok(lacking)
    }

    async fn has_query_log(&self, state: &State, known_until: Option<Timestamp>) -> Result<bool> {
        let saved = self.old.backup.as_ref().and_then(|backup| backup.archive.as_ref()?.logged_until);
        // Every cluster writes a round as it starts. One that has just been upgraded may still have its log in the stores.
        let has_begun = state.log.watermark.is_some() && state.query_log.pieces.is_empty();
        query_log::is_whole_in(&self.old.archive, saved.or(has_begun.then_some(Timestamp::MIN)), known_until).await
    }

    /// What can be had of the files of the registers that the archive lacks.
    pub async fn rescue(&mut self, state: &State) -> Result<Rescue> {
        self.read(state, state.listed(Kind::Registers).flat_map(|(_, files)| files)).await?;
        let mut lacking = BTreeSet::from_iter(state.workpapers.unlisted_parts());
        for (&paper, id) in &state.workpapers.papers {
            let is_whole = match id {
                Some(id) => state.files.get(*id).is_some_and(|file| self.is_whole(file)),
                None => self.has_object(paper).await?,
            };
            lacking.extend((!is_whole).then_some(paper));
        }
        let mut rescue = Rescue::plan(lacking.clone(), &state.workpapers, self.old.backup.as_ref());
        for &Earlier { before, end, ref file } in state.workpapers.earlier.iter().rev() {
            let part = state.workpapers.parts.get(&before).filter(|_| lacking.contains(&Paper::Entries(before)));
            let adds = |part: &&Part| rescue.reach(before) < end.entries && end.entries < part.end.entries;
            let Some(part) = part.filter(adds) else { continue };
            self.read(state, [file].into_iter()).await?;
            if self.is_whole(file) {
                let bytes = OfflineStore::new(&self.old.archive, state)?.read_all(file).await?;
                rescue.add_earlier(before, Part { end, ..part.clone() }, bytes);
            }
        }
        Ok(rescue)
    }

    async fn has_object(&self, paper: Paper) -> Result<bool> {
        match self.old.archive.get(&paper.object()).await {
            Err(Error::Damaged { .. }) => Ok(false),
            object => Ok(object?.is_some()),
        }
    }

    /// Leaves out the files that are `saved` elsewhere.
    async fn only_on_stores(&mut self, state: &State, kind: Kind, saved: HashSet<FileId>) -> Result<u64> {
        let is_at_stake = |file: &File| !file.copies.is_empty() && !saved.contains(&file.id);
        self.read(state, state.listed(kind).flat_map(|(_, files)| files).filter(|file| is_at_stake(file))).await?;
        Ok(count(state, kind, |file| is_at_stake(file) && !self.is_whole(file)))
    }

    fn is_whole(&self, file: &File) -> bool {
        file.archive_copy().is_some_and(|copy| self.verdicts.get(&(file.id, copy.pack)) == Some(&true))
    }

    async fn read(&mut self, state: &State, files: impl Iterator<Item = &File>) -> Result<()> {
        let copies = files.filter_map(|file| Some((file, file.archive_copy()?)));
        let unread = Vec::from_iter(copies.filter(|(file, copy)| !self.verdicts.contains_key(&(file.id, copy.pack))));
        let bytes: u64 = unread.iter().map(|(file, _)| file.bytes).sum();
        if bytes > QUICKLY_READ_BYTES {
            eprintln!(
                "note: reading {} GiB of the archive, since other copies could still mend them. If the old disks are \
                 lost, --accept-missing-blocks skips the blocks",
                bytes >> 30
            );
        }
        let store = &OfflineStore::new(&self.old.archive, state)?;
        let reads = stream::iter(unread)
            .map(|(file, copy)| async move { anyhow::Ok(((file.id, copy.pack), store.is_whole(file, copy).await?)) });
        self.verdicts.extend(reads.buffer_unordered(FILES_AT_ONCE).try_collect::<Vec<_>>().await?);
        Ok(())
    }
}

/// The pieces of `kind` with a file that is lacking.
fn count(state: &State, kind: Kind, is_lacking: impl Fn(&File) -> bool) -> u64 {
    state.listed(kind).filter_map(|(count, files)| files.into_iter().any(&is_lacking).then_some(count)).sum()
}
