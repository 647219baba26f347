//! A node's side of a task: runs its parts side by side, and sends their rows or keeps them for an exchange.

use super::shuffle::{Packed, Sizes, Writer};
use super::{Cluster, TASKS_PER_THREAD, fragment::Runnable, frames, output_buffer::OutputBuffer, shares::Part};
use crate::tables::scan::Source;
use crate::threads::{produce_on, run_on};
use crate::{QueryError, exec::Combiner};
use admission::Account;
use bytes::Bytes;
use futures::{Stream, StreamExt, TryStreamExt, stream, stream::BoxStream};
use ledger::NodeName;
use serde::{Deserialize, Serialize};
use std::sync::{Arc, OnceLock};
use std::time::Duration;
use tokio::sync::mpsc::Sender;

/// How often a node that is working on a task shows that it is alive.
const PULSE: Duration = Duration::from_millis(250);
/// An output that is this many times smaller than what the node asked may gather is sent to it at once.
const PACKED_SHARE: usize = 32;

#[derive(Serialize, Deserialize)]
pub(crate) struct RunTask {
    /// Whose turns and memory it takes.
    pub user: String,
    pub(super) fragment: Bytes,
    /// For each exchange that the fragment reads.
    pub(super) locations: Vec<Vec<Location>>,
    pub(super) parts: Vec<Part>,
    /// The rows are to be kept, sorted by the hash of these columns.
    pub(super) keys: Option<Vec<usize>>,
}

/// The outputs of an exchange that one node keeps.
#[derive(Clone, Serialize, Deserialize)]
pub(super) struct Location {
    pub node: NodeName,
    pub address: String,
    pub outputs: Vec<u64>,
}

#[derive(Serialize, Deserialize)]
pub(crate) enum Progress {
    Working,
    /// Frames of a part that has ended. They count only once it is `Done`.
    Rows(Bytes),
    /// The nth part's rows have all been sent.
    Done(usize),
    /// Every part's rows are in one output.
    Written(Sizes, Written),
    /// This node, or the output that it kept, is out of reach, or its disk hangs.
    Lost(NodeName),
    Failed(QueryError),
}

#[derive(Serialize, Deserialize)]
pub(crate) enum Written {
    /// Under this number, until the caller hangs up.
    Kept(u64),
    Packed(Packed),
}

impl net::Call for RunTask {
    const NAME: &'static str = "query.task";
    type Reply = Progress;
}

impl Cluster {
    pub(crate) fn serve(self: Arc<Self>, call: RunTask, memory: Account) -> impl Stream<Item = Progress> {
        let source = Source { store: self.node.store.clone(), view: self.node.ledger.view() };
        let (waits, here) = (self.node.disk.waits.clone(), self.node.ledger.vitals().node().clone());
        // Parts that are stuck in the disk keep their turns, so a task that spills nothing may be held up as well.
        let pulse = move || if waits.is_hung() { Progress::Lost(here.clone()) } else { Progress::Working };
        // As unavailable, the task may be given to another node.
        let failed = |busy: admission::Busy| Progress::Failed(QueryError::Unavailable(busy.to_string()));
        let replies = match memory.check_node() {
            Ok(()) => {
                let running = (self.run(call, source), Box::pin(async move { memory.ended().await }));
                let next = stream::unfold(Some(running), move |running| async move {
                    let (mut replies, mut ended) = running?;
                    tokio::select! {
                        biased;
                        busy = &mut ended => Some((failed(busy), None)),
                        reply = replies.next() => Some((reply?, Some((replies, ended)))),
                    }
                });
                next.boxed()
            }
            Err(busy) => stream::iter([failed(busy)]).boxed(),
        };
        stream::unfold((replies, pulse), async |(mut replies, pulse)| {
            let reply = tokio::time::timeout(PULSE, replies.next()).await.unwrap_or_else(|_| Some(pulse()))?;
            Some((reply, (replies, pulse)))
        })
    }

    /// What only passes bytes on is done on the node's own runtime, where it does not wait behind the parts.
    pub(super) fn run(self: Arc<Self>, call: RunTask, source: Source) -> BoxStream<'static, Progress> {
        let lost = Arc::new(OnceLock::new());
        let noted = lost.clone();
        let replies = produce_on(&self.node.home.clone(), async move |sender| {
            let RunTask { fragment, locations, parts, keys, .. } = call;
            let fragment = Runnable::new(self.clone(), fragment, source, locations, noted);
            let fragment = Arc::new(run_on(&self.node.workers, fragment).await?);
            match keys {
                Some(keys) => self.keep_rows(fragment, parts, keys, sender).await,
                None => self.send_rows(fragment, parts, sender).await,
            }
        });
        let setback = move |error| lost.get().cloned().map_or(Progress::Failed(error), Progress::Lost);
        replies.map(move |reply| reply.unwrap_or_else(&setback)).boxed()
    }

    /// A part runs to its end before any of it is sent, so that no turn waits for a reader.
    async fn send_rows(
        &self,
        fragment: Arc<Runnable>,
        parts: Vec<Part>,
        sender: Sender<Progress>,
    ) -> Result<(), QueryError> {
        let start = |(nth, part)| {
            let (fragment, mut buffer) = (fragment.clone(), OutputBuffer::new(self));
            run_on(&self.node.workers, async move {
                fragment.run(part, None, |batch| buffer.push(frames::encode(&batch)?)).await?;
                Ok((nth, buffer))
            })
        };
        let at_once = TASKS_PER_THREAD * self.node.threads;
        let mut ended = stream::iter(parts).enumerate().map(start).buffer_unordered(at_once);
        while let Some((nth, buffer)) = ended.try_next().await? {
            let mut replies = buffer.read_all().map_ok(Progress::Rows).chain(stream::iter([Ok(Progress::Done(nth))]));
            while let Some(reply) = replies.try_next().await? {
                if sender.send(reply).await.is_err() {
                    return Ok(());
                }
            }
        }
        Ok(())
    }

    async fn keep_rows(
        &self,
        fragment: Arc<Runnable>,
        parts: Vec<Part>,
        keys: Vec<usize>,
        sender: Sender<Progress>,
    ) -> Result<(), QueryError> {
        let writer = Arc::new(Writer::new(self, fragment.schema(), keys));
        let combiner = Combiner::default();
        let start = |part| {
            let (fragment, writer, combiner) = (fragment.clone(), writer.clone(), combiner.clone());
            run_on(&self.node.workers, async move {
                fragment.run(part, Some(&combiner), move |batch| writer.push(batch)).await
            })
        };
        let at_once = TASKS_PER_THREAD * self.node.threads;
        stream::iter(parts).map(start).buffer_unordered(at_once).try_collect::<()>().await?;
        drop(fragment);
        let (outputs, most_packed) = (self.node.outputs.clone(), self.node.gathered_bytes / PACKED_SHARE);
        let finishing = async move {
            let mut combined = combiner.finish()?;
            while let Some(batch) = combined.try_next().await? {
                writer.push(batch)?;
            }
            let (output, sizes) = Arc::into_inner(writer).expect("every part has ended").finish()?;
            if sizes.total() <= most_packed {
                return Ok((Progress::Written(sizes, Written::Packed(output.pack()?)), None));
            }
            let kept = outputs.keep(output);
            Ok((Progress::Written(sizes, Written::Kept(kept.number)), Some(kept)))
        };
        let (written, kept) = run_on(&self.node.workers, finishing).await?;
        if sender.send(written).await.is_ok() && kept.is_some() {
            sender.closed().await;
        }
        Ok(())
    }
}
