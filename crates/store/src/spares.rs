//! Copies that are off the ledger's list and may yet be needed.
//!
//! No failed read proves that the bytes are gone: a cable, a mount or a permission may come right again, and may have
//! failed on every holder at once. So a reported copy is kept for as long as its file is short of copies. It is read
//! again now and then, and is listed again if it has the file's hash.

use crate::disk::Disk;
use ledger::{CopyName, File, FileId, State};
use std::collections::BTreeMap;
use std::{ops::RangeInclusive, sync::Arc, time::Duration};
use tokio::time::Instant;

/// A spare rests between two readings for half of its age, within these bounds.
const REST: RangeInclusive<Duration> = Duration::from_secs(1)..=Duration::from_secs(60);

/// The time after which a round starts no more readings, since reports of new losses wait for it.
const ROUND_TIME: Duration = Duration::from_secs(2);

struct Spare {
    /// What it may be a copy of.
    files: Vec<FileId>,
    since: Instant,
    due: Instant,
}

#[derive(Default)]
pub(crate) struct Spares(BTreeMap<CopyName, Spare>);

impl Spares {
    pub fn add(&mut self, name: CopyName, files: Vec<FileId>) {
        let since = Instant::now();
        self.0.insert(name, Spare { files, since, due: since + *REST.start() });
    }

    /// Adds copies, given with their sizes, that this process has neither written nor seen listed.
    ///
    /// Only a file's first copies bear its ID. Any other name may be a later copy of any file of that size.
    pub fn add_strangers(&mut self, strangers: &[(CopyName, u64)], state: &State, is_short: impl Fn(&File) -> bool) {
        if strangers.is_empty() {
            return;
        }
        let mut by_size = BTreeMap::<u64, Vec<FileId>>::new();
        for file in state.files.all().values().filter(|file| is_short(file)) {
            by_size.entry(file.bytes).or_default().push(file.id);
        }
        for &(name, bytes) in strangers {
            let older = by_size.get(&bytes).into_iter().flatten().copied().filter(|id| *id < name);
            self.add(name, if state.files.get(name).is_some() { vec![name] } else { older.collect() });
        }
    }

    pub fn remove(&mut self, name: CopyName) {
        self.0.remove(&name);
    }

    pub fn contains(&self, name: CopyName) -> bool {
        self.0.contains_key(&name)
    }

    /// Lets go of those whose files have gone, or are no longer short.
    pub fn keep_needed(&mut self, state: &State, is_short: impl Fn(&File) -> bool) {
        self.0.retain(|_, spare| {
            spare.files.retain(|&id| state.files.get(id).is_some_and(&is_short));
            !spare.files.is_empty()
        });
    }

    /// Reads those that are due, last copies first, and returns the ones that are whole.
    pub async fn read_again(&mut self, disk: &Arc<Disk>, state: &State) -> Vec<(FileId, CopyName)> {
        let started = Instant::now();
        let copies_up = |id: &FileId| state.files.get(*id).map(|file| file.copies_up(&state.nodes));
        let mut due: Vec<_> = self.0.iter_mut().filter(|(_, spare)| spare.due <= started).collect();
        due.sort_by_cached_key(|(_, spare)| spare.files.iter().filter_map(copies_up).min());
        // Files with the same bytes get a spare each.
        let mut whole = BTreeMap::new();
        for (&name, spare) in due.into_iter().take_while(|_| started.elapsed() < ROUND_TIME) {
            let hash = disk.hash(name).await.ok();
            spare.due = Instant::now() + (spare.since.elapsed() / 2).clamp(*REST.start(), *REST.end());
            let mut files = spare.files.iter().filter_map(|&id| state.files.get(id));
            let file = files.find(|file| Some(file.hash) == hash && !whole.contains_key(&file.id));
            whole.extend(file.map(|file| (file.id, name)));
        }
        whole.into_iter().collect()
    }
}
