//! Lines which say that a request got no answer after all, though a spool may have its entry as answered.
//!
//! A writer gives up any other line after a few seconds. These it keeps until two holders have synced them, or a round has them.

use super::Writer;
use bytes::Bytes;
use futures::future::join_all;
use parking_lot::Mutex;
use std::collections::BTreeMap;
use std::time::Duration;

/// The most that a collector is given at once. Past it, no entry is written as answered before the spools are seen to work.
const MANY_BYTES: usize = 1 << 20;

const RETRY_INTERVAL: Duration = Duration::from_millis(500);

/// A line, with a random number by which it is known.
pub(crate) type Retraction = (u64, Bytes);

#[derive(Default)]
pub(crate) struct Retractions(Mutex<Kept>);

#[derive(Default)]
struct Kept {
    lines: BTreeMap<u64, Bytes>,
    bytes: usize,
}

impl Retractions {
    pub fn are_many(&self) -> bool {
        self.0.lock().bytes > MANY_BYTES
    }

    /// As many as fit in a reply.
    pub(super) fn for_collector(&self) -> Vec<Retraction> {
        let mut room = MANY_BYTES;
        let fits = |(_, line): &Retraction| room.checked_sub(line.len()).map(|left| room = left).is_some();
        self.all().into_iter().filter(fits).collect()
    }

    pub fn forget(&self, ids: &[u64]) {
        let kept = &mut *self.0.lock();
        kept.bytes -= ids.iter().filter_map(|id| kept.lines.remove(id)).map(|line| line.len()).sum::<usize>();
    }

    fn all(&self) -> Vec<Retraction> {
        self.0.lock().lines.iter().map(|(&id, line)| (id, line.clone())).collect()
    }
}

impl Writer {
    /// [`Self::send`] for a line that must not be given up.
    pub fn retract(&self, line: Bytes) {
        let mut kept = self.retractions.0.lock();
        kept.bytes += line.len();
        kept.lines.insert(rand::random(), line.clone());
        self.send(line);
    }

    /// Writes the kept lines again. One goes ahead, since each try fills any spool that still works. It never returns.
    pub async fn repeat_retractions(&self) {
        let write = async |(id, line): Retraction| self.write(line).await.map(|()| self.retractions.forget(&[id]));
        loop {
            tokio::time::sleep(RETRY_INTERVAL).await;
            let mut lines = self.retractions.all();
            lines.sort_by_key(|(_, line)| std::cmp::Reverse(line.len()));
            if let Some(shortest) = lines.pop()
                && write(shortest).await.is_ok()
            {
                join_all(Vec::from_iter(lines.into_iter().map(write))).await;
            }
        }
    }
}
