//! The calls between the nodes' query logs, and how a node answers each.

use crate::QueryLog;
use crate::archived::Problem;
use crate::batch::Gatherer;
use crate::collect::Place;
use crate::overdue::{AskOldest, TakenOver};
use crate::spool::{Append, LastRound, Listing, Refusal, Spool};
use crate::stream::{Mark, StreamId};
use crate::write::Report;
use bytes::Bytes;
use futures::future::join_all;
use futures::{FutureExt, TryFutureExt};
use net::{Call, Routes};
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;
use std::future::ready;
use std::io;
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

impl Call for Append {
    const NAME: &'static str = "query-log/append";
    type Reply = Result<(), Refusal>;
}

/// Asks a node to keep a mark, in case the archive does not take it or loses it.
#[derive(Serialize, Deserialize)]
pub(crate) struct Witness(pub StreamId, pub Mark);

impl Call for Witness {
    const NAME: &'static str = "query-log/witness";
    type Reply = Result<(), String>;
}

/// Asks a node for the marks that it keeps as a [`Witness`].
#[derive(Serialize, Deserialize)]
pub(crate) struct Witnessed;

impl Call for Witnessed {
    const NAME: &'static str = "query-log/witnessed";
    type Reply = Result<Vec<(StreamId, Mark)>, String>;
}

/// Asks whether a node collects, or waits to, and whether it has trouble with the archive.
#[derive(Serialize, Deserialize)]
pub(crate) struct AskPlace;

impl Call for AskPlace {
    const NAME: &'static str = "query-log/place";
    type Reply = Option<(Place, bool)>;
}

/// Asks a node to end the streams that it writes, and to say how far they came.
#[derive(Serialize, Deserialize)]
pub(crate) struct Seal;

impl Call for Seal {
    const NAME: &'static str = "query-log/seal";
    type Reply = Vec<Report>;
}

/// For each writer that has answered a [`Seal`], the number of its next stream. Those from there on are left alone.
#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct NextStreams(pub BTreeMap<u64, u64>);

impl NextStreams {
    pub fn follow(&self, stream: &StreamId) -> bool {
        self.0.get(&stream.writer).is_none_or(|&next| stream.number < next)
    }
}

/// Asks a holder to seal and list its copies.
#[derive(Serialize, Deserialize)]
pub(crate) struct List(pub NextStreams);

impl Call for List {
    const NAME: &'static str = "query-log/list";
    type Reply = Result<Listing, String>;
}

#[derive(Serialize, Deserialize)]
pub(crate) struct Read(pub StreamId, pub Range<u64>);

impl Call for Read {
    const NAME: &'static str = "query-log/read";
    type Reply = Result<Bytes, String>;
}

/// Tells a node what it need not keep, now that a round is in the archive.
#[derive(Serialize, Deserialize)]
pub(crate) struct Release {
    /// `None` if the round could not list its spool.
    pub round: Option<LastRound>,
    /// Otherwise the node makes a round of its own when that is due.
    pub was_read: bool,
    /// Whether the stores have the round. Until then the node keeps everything, and remembers an earlier one.
    pub is_copied: bool,
    /// Each with the length that was listed.
    pub copies: Vec<(StreamId, u64)>,
    /// The streams whose marks the round has taken over.
    pub marks: Vec<StreamId>,
    /// Those of the node's that the round has.
    pub retractions: Vec<u64>,
}

impl Call for Release {
    const NAME: &'static str = "query-log/release";
    type Reply = Result<(), String>;
}

/// Asks whether a node's spool has no room for a short line.
#[derive(Serialize, Deserialize)]
pub(crate) struct IsFull;

impl Call for IsFull {
    const NAME: &'static str = "query-log/is-full";
    type Reply = bool;
}

impl QueryLog {
    pub(crate) fn serve(self: &Arc<Self>, routes: &mut Routes) {
        let log = self.clone();
        routes.handle_blocking("query-log", move |append| log.links.spool.run_here(|spool| spool.append(&append)));
        let log = self.clone();
        routes.handle(move |Seal| {
            join_all(log.writers.each_ref().map(|writer| writer.seal())).map(|all| all.into_iter().flatten().collect())
        });
        let log = self.clone();
        routes.handle(move |List(next)| log.on_disk(move |spool| spool.list(|stream| next.follow(stream))));
        let log = self.clone();
        routes.handle(move |Read(stream, range)| log.on_disk(move |spool| spool.read(stream, range)));
        let log = self.clone();
        routes.handle(move |Release { round, was_read, is_copied, copies, marks, retractions }| {
            if is_copied {
                for writer in &log.writers {
                    writer.marks.forget(&marks);
                    writer.retractions.forget(&retractions);
                }
            }
            Problem::Spooled.set(&log.links, !is_copied);
            log.has_failed.store(false, Relaxed);
            log.was_collected.fetch_or(was_read, Relaxed);
            log.unnoted_start.lock().take_if(|_| round.is_some());
            if round.is_some() {
                *log.taken_over.lock() = TakenOver(marks.iter().copied().collect());
            }
            let round = round.filter(|_| is_copied);
            log.on_disk(move |spool| round.map_or(Ok(()), |round| spool.release(&copies, &marks, round)))
        });
        let (gatherer, links) = (Gatherer::default(), self.links.clone());
        routes.handle(move |marks| gatherer.clone().gather(links.clone(), marks));
        let log = self.clone();
        routes.handle(move |AskPlace| ready(log.turns.place().zip(Some(log.has_archive_trouble()))));
        let log = self.clone();
        routes.handle(move |Witness(stream, mark)| log.on_disk(move |spool| spool.keep_mark(stream, &mark)));
        let log = self.clone();
        routes.handle(move |Witnessed| log.on_disk(Spool::marks));
        let log = self.clone();
        routes.handle(move |AskOldest| log.oldest_waiting());
        let log = self.clone();
        routes.handle(move |IsFull| ready(log.is_full.load(Relaxed)));
    }

    pub(crate) fn on_disk<T: Send + 'static, F: FnOnce(&Spool) -> io::Result<T> + Send + 'static>(
        &self,
        job: F,
    ) -> impl Future<Output = Result<T, String>> + use<T, F> {
        self.links.spool.clone().run(job).map_err(|error| error.to_string())
    }
}
