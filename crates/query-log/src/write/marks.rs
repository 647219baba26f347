//! Tells the archive how far a writer's streams have come, so that their loss is noticed whatever becomes of the disks.
//!
//! No answer rests on a stream until it is *announced*: the archive or a quorum of the voters knows of it.

use crate::calls::Witness;
use crate::links::{Links, running};
use crate::roster::{is_quorum, voters};
use crate::stream::{Mark, StreamId};
use futures::StreamExt;
use futures::stream::FuturesUnordered;
use ledger::NodeName;
use parking_lot::Mutex;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};
use std::time::Duration;
use tokio::sync::{Notify, watch};
use tokio::time::{Instant, sleep, sleep_until, timeout};

/// A stream is marked again after this time for each node, so a busy cluster of any size writes four marks a second.
const INTERVAL_PER_NODE: Duration = Duration::from_millis(250);

/// The marks of one writer's streams that no round has taken over.
#[derive(Default)]
pub(crate) struct Marks {
    kept: Mutex<BTreeMap<StreamId, Kept>>,
    changed: Notify,
    /// Told of a stream that the archive has not been sent.
    opened: Notify,
    /// Told that answers may be waiting for witnesses.
    needs_witnesses: Notify,
    is_late: AtomicBool,
}

struct Kept {
    mark: Mark,
    is_due: bool,
    was_sent: bool,
    is_announced: watch::Sender<bool>,
    /// The mark that each witness has synced.
    witnesses: BTreeMap<NodeName, Mark>,
}

impl Kept {
    fn is_new(&self) -> bool {
        self.is_due && !self.was_sent
    }
}

impl Marks {
    /// The archive is told only if `is_due`. A stream in which no line counts has nothing to lose.
    pub(super) fn update(&self, stream: StreamId, mark: &Mark, is_due: bool) {
        let (mut kept, is_due) = (self.kept.lock(), is_due && mark.counted() > 0);
        let kept = kept.entry(stream).or_insert_with(|| {
            let (was_sent, is_announced, witnesses) = Default::default();
            Kept { mark: mark.clone(), is_due, was_sent, is_announced, witnesses }
        });
        kept.mark.synced.clone_from(&mark.synced);
        (kept.mark.is_final, kept.is_due) = (mark.is_final, kept.is_due || is_due);
        if is_due {
            self.changed.notify_one();
        }
        if kept.is_new() {
            self.opened.notify_waiters();
        }
        if self.is_late() && !*kept.is_announced.borrow() {
            self.needs_witnesses.notify_one();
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
        self.is_late.load(SeqCst)
    }

    /// A stream that has been forgotten is in a round, which announces it too.
    pub(super) async fn await_announcement(&self, stream: StreamId) {
        let Some(mut news) = self.kept.lock().get(&stream).map(|kept| kept.is_announced.subscribe()) else { return };
        news.wait_for(|&is_announced| is_announced).await.ok();
    }

    /// It never returns.
    pub(super) async fn send(&self, links: &Links) {
        loop {
            self.changed.notified().await;
            let opened = self.opened.notified();
            let due = Vec::from_iter(self.kept.lock().iter().filter(|(_, it)| it.is_due).map(|(&stream, _)| stream));
            for stream in due.into_iter().rev() {
                // Answers wait for a new stream's mark, so it does not queue behind a backlog.
                if !self.send_one(links, stream).await || self.kept.lock().range(stream..).any(|(_, it)| it.is_new()) {
                    self.changed.notify_one();
                    break;
                }
            }
            timeout(interval(links), opened).await.ok();
        }
    }

    /// While the archive is late, the nodes that have none of a stream keep its marks. It never returns.
    ///
    /// It runs beside [`Self::send`], which an archive that hangs holds up.
    pub(super) async fn tell_witnesses(&self, links: &Links) {
        let (mut calls, mut under_way, mut next) = (FuturesUnordered::new(), BTreeSet::new(), Instant::now());
        let tell = async |node: NodeName, witness: Witness| {
            (links.call(&node, &witness, links.timeouts.write).await.flatten(), node, witness)
        };
        loop {
            let news = tokio::select! {
                Some((reply, node, Witness(stream, mark))) = calls.next() => {
                    under_way.remove(&(stream, NodeName::clone(&node)));
                    if let (Ok(()), Some(kept)) = (reply, self.kept.lock().get_mut(&stream)) {
                        kept.witnesses.insert(node, mark);
                    }
                    Vec::new()
                }
                () = self.needs_witnesses.notified() => self.news(links, |kept| !*kept.is_announced.borrow()),
                () = sleep_until(next) => {
                    next = Instant::now() + interval(links);
                    self.news(links, |_| true)
                }
            };
            let news = news.into_iter().filter(|(node, witness)| under_way.insert((witness.0, node.clone())));
            calls.extend(news.map(|(node, witness)| tell(node, witness)));
            self.count_witnesses(links);
        }
    }

    /// What the witnesses lack of the streams that `is_wanted` picks.
    fn news(&self, links: &Links, is_wanted: impl Fn(&Kept) -> bool) -> Vec<(NodeName, Witness)> {
        let (view, mut news) = (links.ledger.view(), Vec::new());
        for (&stream, kept) in self.kept.lock().iter().filter(|(_, kept)| self.is_witnessed(kept) && is_wanted(kept)) {
            let lacks = |node: &&NodeName| !kept.mark.is_on(node) && kept.witnesses.get(*node) != Some(&kept.mark);
            let nodes = running(&view).map(|node| &node.info.name).filter(lacks);
            news.extend(nodes.map(|node| (node.clone(), Witness(stream, kept.mark.clone()))));
        }
        news
    }

    fn is_witnessed(&self, kept: &Kept) -> bool {
        self.is_late() && kept.mark.counted() > 0
    }

    fn count_witnesses(&self, links: &Links) {
        let view = links.ledger.view();
        for kept in self.kept.lock().values().filter(|kept| self.is_witnessed(kept) && !*kept.is_announced.borrow()) {
            if is_quorum(&voters(&view), |node| kept.mark.is_on(node) || kept.witnesses.contains_key(node)) {
                kept.is_announced.send_replace(true);
            }
        }
    }

    /// Returns whether the archive took it.
    async fn send_one(&self, links: &Links, stream: StreamId) -> bool {
        let take = |kept: &mut Kept| {
            (kept.is_due, kept.was_sent) = (false, true);
            serde_json::to_vec(&kept.mark).expect("it is plain data")
        };
        let Some(text) = self.kept.lock().get_mut(&stream).map(take) else { return true };
        let name = stream.mark_name();
        let mut put = std::pin::pin!(links.archive.put(&name, text.into()));
        let prompt = tokio::select! {
            result = &mut put => Some(result),
            () = sleep(links.timeouts.mark) => None,
        };
        self.is_late.store(!matches!(prompt, Some(Ok(()))), SeqCst);
        self.needs_witnesses.notify_one();
        let is_taken = match prompt {
            Some(result) => result.is_ok(),
            None => put.await.is_ok(),
        };
        match self.kept.lock().get_mut(&stream) {
            Some(kept) if is_taken => _ = kept.is_announced.send_replace(true),
            Some(kept) => kept.is_due = true,
            None => {}
        }
        is_taken
    }
}

fn interval(links: &Links) -> Duration {
    INTERVAL_PER_NODE * running(&links.ledger.view()).count().max(2) as u32
}
