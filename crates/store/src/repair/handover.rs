//! The files that wait for another holder's repair, and for how long that holder has got no further.

use ledger::{FileId, NodeName};
use std::collections::{BTreeMap, BTreeSet};
use std::time::{Duration, Instant};

/// How long a holder may leave its first file as it is before the next has a turn. It outlasts the largest round.
pub(super) const PATIENCE: Duration = Duration::from_secs(45);

/// By the holder that looks after them. Each works in the order of the files' IDs.
#[derive(Default)]
pub(super) struct Awaited {
    queues: BTreeMap<NodeName, BTreeSet<FileId>>,
    stalls: jobs::Stalls<NodeName, FileId>,
}

impl Awaited {
    pub fn insert(&mut self, holder: NodeName, file: FileId) {
        self.queues.entry(holder).or_default().insert(file);
    }

    pub fn remove(&mut self, file: FileId) {
        self.queues.values_mut().for_each(|files| _ = files.remove(&file));
    }

    pub fn note_progress(&mut self, now: Instant) {
        let heads = self.queues.iter().filter_map(|(holder, files)| Some((holder.clone(), *files.first()?)));
        self.stalls.observe(heads, now.into());
    }

    /// The files of the holders that have stood still for too long, each with that time.
    pub fn overdue(&self, now: Instant) -> impl Iterator<Item = (FileId, Duration)> {
        let queues = self.queues.iter().map(move |(holder, files)| (files, self.stalls.of(holder, now.into())));
        let late = queues.filter(|(_, stall)| *stall >= PATIENCE);
        late.flat_map(|(files, stall)| files.iter().map(move |&id| (id, stall)))
    }
}
