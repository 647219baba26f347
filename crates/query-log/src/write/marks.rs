//! Tells the archive how far a writer's streams have come, so that their loss is noticed whatever becomes of the disks.

use crate::calls::Witness;
use crate::links::{Links, running};
use crate::spool::Append;
use crate::stream::{Header, Mark, StreamId};
use crate::{WRITE_TIMEOUT, line};
use futures::future::join_all;
use parking_lot::Mutex;
use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;
use tokio::sync::{Notify, watch};
use tokio::time::{sleep, timeout};

/// How long a stream's first answers wait for its mark. An archive that takes longer is late.
const PATIENCE: Duration = Duration::from_millis(250);

/// A stream is marked again after this time for each node, so a busy cluster of any size writes four marks a second.
const INTERVAL_PER_NODE: Duration = Duration::from_millis(250);

/// A witness that takes longer is told again with the next marks.
const WITNESS_TIMEOUT: Duration = Duration::from_secs(1);

/// The marks of one writer's streams that no round has taken over.
#[derive(Default)]
pub(crate) struct Marks {
    kept: Mutex<BTreeMap<StreamId, Kept>>,
    changed: Notify,
    /// Told of a stream that has not been announced.
    opened: Notify,
    /// The highest number of a stream that is known beyond its holders.
    announced: watch::Sender<u64>,
    is_late: AtomicBool,
}

struct Kept {
    mark: Mark,
    is_due: bool,
    is_announced: bool,
}

impl Marks {
    /// The archive is told only if `is_due`. A stream in which no line counts has nothing to lose.
    pub(super) fn update(&self, stream: StreamId, mark: &Mark, is_due: bool) {
        let (mut kept, is_due) = (self.kept.lock(), is_due && mark.counted() > 0);
        let kept = kept.entry(stream).or_insert_with(|| Kept { mark: mark.clone(), is_due, is_announced: false });
        kept.mark.synced.clone_from(&mark.synced);
        (kept.mark.is_final, kept.is_due) = (mark.is_final, kept.is_due || is_due);
        if is_due {
            self.changed.notify_one();
        }
        if is_due && !kept.is_announced {
            self.opened.notify_waiters();
        }
    }

    pub fn all(&self) -> Vec<(StreamId, Mark)> {
        self.kept.lock().iter().map(|(&stream, kept)| (stream, kept.mark.clone())).collect()
    }

    pub fn is_empty(&self) -> bool {
        self.kept.lock().is_empty()
    }

    pub fn forget(&self, streams: &[StreamId]) {
        self.kept.lock().retain(|stream, kept| !kept.mark.is_final || !streams.contains(stream));
    }

    /// Whether the archive failed or was slow to take the last mark.
    pub(super) fn is_late(&self) -> bool {
        self.is_late.load(Relaxed)
    }

    pub(super) async fn await_announcement(&self, stream: StreamId) {
        if !self.is_late() {
            let mut announced = self.announced.subscribe();
            timeout(PATIENCE, announced.wait_for(|&number| number >= stream.number)).await.map(drop).ok();
        }
    }

    /// It never returns.
    pub(super) async fn send(&self, links: &Arc<Links>) {
        loop {
            self.changed.notified().await;
            let opened = self.opened.notified();
            let due = Vec::from_iter(self.kept.lock().iter().filter(|(_, it)| it.is_due).map(|(&stream, _)| stream));
            for stream in due.into_iter().rev() {
                if !self.send_one(links, stream).await {
                    self.changed.notify_one();
                    break;
                }
            }
            timeout(interval(links), opened).await.ok();
        }
    }

    /// While the archive is late, the nodes that do not hold a stream keep its marks. It never returns.
    ///
    /// It runs beside [`Self::send`], which an archive that hangs holds up.
    pub(super) async fn tell_witnesses(&self, links: &Links) {
        let mut told = BTreeMap::new();
        loop {
            sleep(interval(links)).await;
            let marks = if self.is_late() { self.all() } else { Vec::new() };
            let (others, mut calls) = (links.others(), Vec::new());
            for (stream, mark) in marks.iter().filter(|(_, mark)| mark.counted() > 0) {
                let news = (mark.synced.clone(), mark.is_final);
                for node in others.iter().filter(|node| !mark.header.is_held_by(node)) {
                    if told.get(&(*stream, node.clone())) != Some(&news) {
                        let (witness, news) = (Witness(*stream, mark.clone()), news.clone());
                        calls.push(async move {
                            links.call(node, &witness, WITNESS_TIMEOUT).await.flatten().ok()?;
                            Some(((witness.0, node.clone()), news))
                        });
                    }
                }
            }
            told.extend(join_all(calls).await.into_iter().flatten());
            told.retain(|(stream, _), _| self.kept.lock().contains_key(stream));
        }
    }

    /// Returns whether the archive took it.
    async fn send_one(&self, links: &Arc<Links>, stream: StreamId) -> bool {
        let take = |kept: &mut Kept| {
            kept.is_due = false;
            (kept.mark.clone(), !std::mem::replace(&mut kept.is_announced, true))
        };
        let Some((mark, is_first)) = self.kept.lock().get_mut(&stream).map(take) else { return true };
        let (name, text) = (stream.mark_name(), serde_json::to_vec(&mark).expect("it is plain data"));
        let mut put = std::pin::pin!(links.archive.put(&name, text.into()));
        let prompt = tokio::select! {
            result = &mut put => Some(result),
            () = sleep(links.timeouts.mark) => None,
        };
        let is_late = !matches!(prompt, Some(Ok(())));
        self.is_late.store(is_late, Relaxed);
        if is_late && is_first {
            links.home.spawn(tell_all_nodes(links.clone(), stream, mark.header));
        }
        self.announced.send_modify(|number| *number = stream.number.max(*number));
        let is_taken = match prompt {
            Some(result) => result.is_ok(),
            None => put.await.is_ok(),
        };
        self.kept.lock().entry(stream).and_modify(|kept| kept.is_due |= !is_taken);
        is_taken
    }
}

fn interval(links: &Links) -> Duration {
    INTERVAL_PER_NODE * running(&links.ledger.view()).count().max(2) as u32
}

/// Gives a stream's header to the nodes that do not hold it. If all its holders are lost, they show that it existed.
async fn tell_all_nodes(links: Arc<Links>, stream: StreamId, header: Header) {
    let append = Append { stream, offset: 0, bytes: line::encode(&header).into(), syncs: true, has_long_lines: false };
    let mut others = links.others();
    others.retain(|node| !header.is_held_by(node));
    join_all(others.iter().map(|node| links.call(node, &append, WRITE_TIMEOUT))).await;
}
