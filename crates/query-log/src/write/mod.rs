//! Puts a node's lines in three spools, and tells when two of different zones have synced each.
//!
//! It needs neither a leader nor the archive. When its holders fail or are slow, it opens another stream with others.

mod holders;
mod marks;
mod outgoing;
mod patience;
mod retractions;
mod task;

pub(crate) use retractions::Retraction;

use crate::links::Links;
use crate::stream::{Mark, StreamId};
use anyhow::{Context, Result};
use bytes::Bytes;
use marks::Marks;
use retractions::Retractions;
use serde::{Deserialize, Serialize};
use std::sync::Arc;
use task::Task;
use tokio::sync::{mpsc, oneshot};

/// Its task ends when it is dropped.
pub(crate) struct Writer {
    queue: mpsc::UnboundedSender<Message>,
    pub marks: Arc<Marks>,
    pub retractions: Arc<Retractions>,
    links: Arc<Links>,
}

enum Message {
    Line(Bytes, Option<Waiter>),
    Seal(oneshot::Sender<Sealed>),
}

/// The stream that will be opened next, and the marks of those before it.
type Sealed = (StreamId, Vec<(StreamId, Mark)>);

/// Told that a line counts, and in which stream.
type Waiter = oneshot::Sender<Result<StreamId>>;

/// What a writer says when it has sealed its streams.
#[derive(Serialize, Deserialize)]
pub(crate) struct Report {
    /// The stream that it will open next.
    pub next: StreamId,
    pub marks: Vec<(StreamId, Mark)>,
    pub retractions: Vec<Retraction>,
}

impl Writer {
    pub fn start(links: Arc<Links>, has_long_lines: bool) -> Self {
        let ((queue, queued), marks) = (mpsc::unbounded_channel(), Arc::<Marks>::default());
        let task = Task::new(links.clone(), marks.clone(), has_long_lines);
        let writer = Self { queue, marks: marks.clone(), retractions: Arc::default(), links: links.clone() };
        writer.links.home.spawn(net::supervisor::vital("writing the query log", async move {
            tokio::select! {
                () = links.thread.run(task.run(queued)) => {}
                () = marks.send(&links) => {}
                () = marks.tell_witnesses(&links) => {}
            }
        }));
        writer
    }

    /// The holders are given `line` at once, and sync it with the next line that is waited for, or soon.
    pub fn send(&self, line: Bytes) {
        self.queue.send(Message::Line(line, None)).ok();
    }

    /// Returns once `line` counts, and its stream is announced.
    pub async fn write(&self, line: Bytes) -> Result<()> {
        let (waiter, counted) = oneshot::channel();
        self.queue.send(Message::Line(line, Some(waiter))).ok();
        let stream = counted.await.context("the node is stopping")??;
        let announced = tokio::time::timeout(self.links.timeouts.announcement(), self.marks.await_announcement(stream));
        announced.await.context("the query log reaches neither the archive nor most of the voters")
    }

    /// Ends its streams, once they have the lines that it has been given so far.
    pub fn seal(&self) -> impl Future<Output = Option<Report>> + use<> {
        let (reply, report) = oneshot::channel();
        self.queue.send(Message::Seal(reply)).ok();
        let retractions = self.retractions.clone();
        async move {
            report.await.ok().map(|(next, marks)| Report { next, marks, retractions: retractions.for_collector() })
        }
    }
}
