//! Tells the archive how far a writer's streams have come, so that their loss is noticed whatever becomes of the disks.
//!
//! No answer rests on a stream until it is *announced*: the archive or a quorum of the voters knows of it. Its writer
//! saves its first mark, and tells the voters too. Later marks go in a `batch` with those of other nodes, if that works.

use crate::batch::{Gather, Gathered, interval};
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

/// After two batches in a row have failed or were slow, a writer saves its own marks for so long.
const UNBATCHED: Duration = Duration::from_secs(10);

/// While the archive is late, so many nodes witness a stream beside the voters. If all did, each would call every other.
const FURTHER_WITNESSES: usize = 3;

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
    /// Whether the archive has an object of its own for the stream.
    is_archived: bool,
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
            let (was_sent, is_archived, is_announced, witnesses) = Default::default();
            Kept { mark: mark.clone(), is_due, was_sent, is_archived, is_announced, witnesses }
        });
        kept.mark.synced.clone_from(&mark.synced);
        (kept.mark.is_final, kept.is_due) = (mark.is_final, kept.is_due || is_due);
        if is_due {
            self.changed.notify_one();
        }
        if kept.is_new() {
            self.opened.notify_waiters();
        }
        if kept.is_new() || (self.is_late() && !*kept.is_announced.borrow()) {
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
        let (mut unbatched_until, mut failed_batches) = (Instant::now(), 0_u64);
        loop {
            self.changed.notified().await;
            let mut opened = std::pin::pin!(self.opened.notified());
            let are_known = self.kept.lock().values().all(|kept| kept.is_archived || !kept.is_due);
            if are_known && !self.is_late() && Instant::now() >= unbatched_until {
                let is_saved = tokio::select! {
                    is_saved = self.send_in_batch(links) => is_saved,
                    () = &mut opened => continue,
                };
                failed_batches = if is_saved { 0 } else { failed_batches + 1 };
                match failed_batches {
                    0 => continue,
                    1 => {}
                    _ => unbatched_until = Instant::now() + UNBATCHED,
                }
            }
            let due = Vec::from_iter(self.kept.lock().iter().filter(|(_, it)| it.is_due).map(|(&stream, _)| stream));
            for stream in due.into_iter().rev() {
                // Answers wait for a new stream's mark, so it does not queue behind a backlog.
                if !self.send_one(links, stream).await || self.kept.lock().range(stream..).any(|(_, it)| it.is_new()) {
                    self.changed.notify_one();
                    break;
                }
            }
            if self.is_late() || Instant::now() < unbatched_until {
                timeout(interval(links), opened).await.ok();
            }
        }
    }

    /// Returns whether the archive took the marks that are due. It may be dropped at any point.
    async fn send_in_batch(&self, links: &Links) -> bool {
        let first = running(&links.ledger.view()).next().map(|node| node.info.name.clone());
        let gatherer = first.as_ref().unwrap_or(links.name());
        for has_waited in [false, true] {
            let due = |(&stream, kept): (&StreamId, &Kept)| kept.is_due.then(|| (stream, kept.mark.clone()));
            let gather = Gather {
                marks: self.kept.lock().iter().filter(|it| it.1.is_archived).filter_map(due).collect(),
                has_waited,
            };
            if gather.marks.is_empty() {
                return true;
            }
            match links.call(gatherer, &gather, links.timeouts.mark).await {
                Ok(Gathered::ComeBackIn(time)) => sleep(time).await,
                Ok(Gathered::Saved) => {
                    for (stream, mark) in gather.marks {
                        self.kept.lock().entry(stream).and_modify(|kept| kept.is_due &= kept.mark != mark);
                    }
                    return true;
                }
                Ok(Gathered::Failed) | Err(_) => break,
            }
        }
        false
    }

    /// The voters that have none of a stream keep its first mark. While the archive is late, they and a few other
    /// nodes keep its newest. It never returns.
    ///
    /// It runs beside [`Self::send`], which an archive that hangs holds up.
    pub(super) async fn tell_witnesses(&self, links: &Links) {
        let (mut calls, mut under_way, mut next) = (FuturesUnordered::new(), BTreeSet::new(), Instant::now());
        let tell = async |node: NodeName, witness: Witness| {
            (links.call(&node, &witness, links.timeouts.announcement()).await.flatten(), node, witness)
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
                () = self.needs_witnesses.notified() => {
                    self.news(links, |kept| !*kept.is_announced.borrow() || kept.witnesses.is_empty())
                }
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
        let view = links.ledger.view();
        let (voters, mut news) = (voters(&view), Vec::new());
        let votes = |node: &NodeName| voters.iter().any(|set| set.contains(node));
        let (voting, mut others): (Vec<_>, Vec<_>) =
            running(&view).map(|node| &node.info.name).partition(|it| votes(it));
        // Each writer begins with the nodes after it, which spreads the calls.
        others.sort_by_key(|node| *node < links.name());
        for (&stream, kept) in self.kept.lock().iter().filter(|(_, kept)| kept.mark.counted() > 0 && is_wanted(kept)) {
            let is_holder = |node: &NodeName| kept.mark.header.holders.iter().any(|holder| holder.node == *node);
            let lacks = |node: &&NodeName| match kept.witnesses.get(*node) {
                known if self.is_late() => !kept.mark.is_on(node) && known != Some(&kept.mark),
                known => known.is_none() && !is_holder(node) && votes(node),
            };
            let further = others.iter().filter(|node| !is_holder(node)).take(FURTHER_WITNESSES);
            let holders = others.iter().filter(|node| is_holder(node));
            let nodes = voting.iter().chain(further).chain(holders).copied().filter(lacks);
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
            Some(kept) if is_taken => {
                kept.is_archived = true;
                kept.is_announced.send_replace(true);
            }
            Some(kept) => kept.is_due = true,
            None => {}
        }
        is_taken
    }
}
