//! The files that wait for another holder's repair, and for how long that holder has got no further.

use ledger::{FileId, NodeName};
use std::collections::{BTreeMap, BTreeSet};
use std::time::{Duration, Instant};

/// How long a holder may leave its first file as it is before the next has a turn. It outlasts the largest round.
pub(super) const PATIENCE: Duration = Duration::from_secs(45);

/// By the holder that looks after them. Each works in the order of the files' IDs.
#[derive(Default)]
pub(super) struct Awaited(BTreeMap<NodeName, Queue>);

#[derive(Default)]
struct Queue {
    files: BTreeSet<FileId>,
    /// The lowest of them, and since when. A file's own age would not do: a holder that is well may have hours of work.
    first: Option<(FileId, Instant)>,
}

impl Awaited {
    pub fn insert(&mut self, holder: NodeName, file: FileId) {
        self.0.entry(holder).or_default().files.insert(file);
    }

    pub fn remove(&mut self, file: FileId) {
        self.0.values_mut().for_each(|queue| _ = queue.files.remove(&file));
    }

    pub fn note_progress(&mut self, now: Instant) {
        for Queue { files, first } in self.0.values_mut() {
            *first = files.first().map(|&lowest| first.filter(|(id, _)| *id == lowest).unwrap_or((lowest, now)));
        }
    }

    /// The files of the holders that have stood still for too long, each with that time.
    pub fn overdue(&self, now: Instant) -> impl Iterator<Item = (FileId, Duration)> {
        let queues = self.0.values().filter_map(move |queue| Some((&queue.files, now - queue.first?.1)));
        let late = queues.filter(|(_, standstill)| *standstill >= PATIENCE);
        late.flat_map(|(files, standstill)| files.iter().map(move |&id| (id, standstill)))
    }
}
