//! Has the holders of located pages search them, so that a few rows travel, in one call to each, in place of the pages.

use super::scan::{Morsel, Reading, ScanExec, Source};
use crate::QueryError;
use crate::threads::{run_on, run_within};
use bytes::Bytes;
use corvid::{B256, Span};
use datafusion::arrow::ipc::{reader::StreamReader, writer::StreamWriter};
use datafusion::arrow::{array::RecordBatch, compute::concat_batches};
use futures::{FutureExt, StreamExt, TryFutureExt, TryStreamExt, future::BoxFuture, stream};
use ledger::{File, Ledger};
use serde::{Deserialize, Deserializer, Serialize, Serializer, de, ser};
use std::{sync::Arc, time::Duration};
use store::{Patience, Remote, RemoteError, RemoteTask, Store};
use tokio::runtime::Handle;

/// The silence after which a page's next holder is asked too.
const SILENCE: Duration = Duration::from_millis(100);
/// A morsel's rows of more bytes travel more cheaply as the page that they are in.
const MORSEL_BYTES: usize = 1 << 20;
/// A holder leaves the rest of its morsels to the caller once it has found so much.
const REPLY_BYTES: usize = 8 << 20;
/// The morsels of one call that are read at once. They wait mostly for a disk or the archive.
const READ_AT_ONCE: usize = 64;
/// So few morsels are searched here if this node has them. That fills a second cache, but costs less than a call.
const FEW_MORSELS: usize = 4;

/// A morsel's number in its search, its blocks, and the hash of its segment's last block, which vouches for all before it.
type Item = (usize, Span, B256);

#[derive(Serialize, Deserialize)]
struct Search {
    reading: Arc<Reading>,
    items: Vec<Item>,
}

#[derive(Serialize, Deserialize)]
struct Found {
    /// The number of each morsel that was searched, and how many of the rows are its own.
    counts: Vec<(usize, usize)>,
    #[serde(serialize_with = "write_rows", deserialize_with = "read_rows")]
    rows: RecordBatch,
}

impl net::Call for Search {
    const NAME: &'static str = "query.search";
    type Reply = Result<Vec<Found>, SearchError>;
}

#[derive(Debug, Serialize, Deserialize, thiserror::Error)]
#[error(transparent)]
struct SearchError(QueryError);

impl RemoteError for SearchError {
    /// The holder may have another view, or a damaged copy.
    fn is_final(&self) -> bool {
        false
    }
}

pub(crate) struct Holders {
    remote: Remote,
    /// The node's own runtime, which has the sockets.
    pub(super) home: Handle,
}

impl Holders {
    /// Other nodes' morsels are searched on `threads`, unless they are few.
    pub fn start(
        ledger: Arc<dyn Ledger>,
        store: Arc<dyn Store>,
        peers: net::Peers,
        threads: Handle,
        routes: &mut net::Routes,
    ) -> Arc<Self> {
        let remote = Remote::new(ledger.clone(), peers, [SILENCE; 2]);
        // It sends no pulses, so that a holder whose reads hang is gone round too.
        routes.handle(move |Search { reading, items }| {
            let source = Source { store: store.clone(), view: ledger.view() };
            let is_short = items.len() <= FEW_MORSELS;
            let serve = async move {
                let scan = ScanExec::new(source, Arc::unwrap_or_clone(reading), std::iter::empty().collect(), 1)?;
                search_here(Arc::new(scan), items).await
            };
            if is_short { serve.boxed() } else { run_on(&threads, serve).boxed() }.map_err(SearchError)
        });
        Arc::new(Self { remote, home: Handle::current() })
    }

    /// The rows of each of some short morsels, unless they are too many.
    pub(super) async fn search(
        self: Arc<Self>,
        scan: Arc<ScanExec>,
        morsels: &[Morsel],
    ) -> Result<Vec<Option<RecordBatch>>, QueryError> {
        let item = |(nth, morsel): (usize, &Morsel)| (nth, morsel.span, morsel.segment.summary.last_hash);
        let is_here = |morsel: &Morsel| {
            scan.source.view.files.get(morsel.segment.events).is_some_and(|it| it.copy_on(self.remote.here()).is_some())
        };
        let items = morsels.iter().enumerate().map(item).collect();
        let replies = if morsels.len() <= FEW_MORSELS && morsels.iter().all(is_here) {
            search_here(scan, items).await?
        } else {
            let searching = Searching { scan, threads: Handle::current() };
            run_within(&self.home.clone(), async move {
                let replies = store::on_holders(&self.remote, &searching.scan.source.view, &searching, items);
                replies.try_concat().await.map_err(|error| error.0)
            })
            .await?
        };
        let mut found = vec![None; morsels.len()];
        for Found { counts, rows } in replies {
            counts.into_iter().fold(0, |start, (nth, count)| {
                found[nth] = Some(rows.slice(start, count));
                start + count
            });
        }
        Ok(found)
    }
}

struct Searching {
    scan: Arc<ScanExec>,
    threads: Handle,
}

impl RemoteTask for Searching {
    type Item = Item;
    type Result = Found;
    type Error = SearchError;
    type Call = Search;

    fn file<'a>(&'a self, (_, span, _): &'a Item) -> Option<(&'a File, usize)> {
        let view = &self.scan.source.view;
        store::usual_holder(view, view.log.segment_at(span.start)?.events)
    }

    fn patience(&self) -> Patience {
        Patience::LookUp
    }

    /// A statement that waits for a second starts again as a wide one, which costs far more than fetching a few pages.
    fn last_resort_silence(&self) -> Duration {
        Duration::ZERO
    }

    fn call(&self, items: Vec<Item>) -> Search {
        Search { reading: self.scan.reading.clone(), items }
    }

    fn here(&self, items: Vec<Item>) -> BoxFuture<'_, Result<Vec<Found>, SearchError>> {
        run_on(&self.threads, search_here(self.scan.clone(), items)).map_err(SearchError).boxed()
    }
}

async fn search_here(scan: Arc<ScanExec>, items: Vec<Item>) -> Result<Vec<Found>, QueryError> {
    let read = |(nth, span, last_hash)| few_rows(scan.clone(), span, last_hash).map_ok(move |rows| (nth, rows));
    let mut reads = stream::iter(items).map(read).buffer_unordered(READ_AT_ONCE).boxed();
    let (mut counts, mut batches, mut bytes) = (Vec::new(), Vec::new(), 0);
    while bytes < REPLY_BYTES
        && let Some((nth, rows)) = reads.try_next().await?
    {
        if let Some(rows) = rows {
            counts.push((nth, rows.iter().map(RecordBatch::num_rows).sum()));
            bytes += memory(&rows);
            batches.extend(rows);
        }
    }
    Ok(vec![Found { counts, rows: concat_batches(&scan.read_schema, &batches)? }])
}

/// `None` if they are many.
async fn few_rows(scan: Arc<ScanExec>, span: Span, last_hash: B256) -> Result<Option<Vec<RecordBatch>>, QueryError> {
    let morsel = Morsel::listed(&scan.source.view, span, last_hash)?;
    let (mut batches, mut rows) = (scan.read(morsel), Vec::new());
    while let Some(batch) = batches.try_next().await? {
        rows.push(batch);
        if memory(&rows) > MORSEL_BYTES {
            return Ok(None);
        }
    }
    Ok(Some(rows))
}

fn memory(batches: &[RecordBatch]) -> usize {
    batches.iter().map(RecordBatch::get_array_memory_size).sum()
}

/// In Arrow's stream format.
fn write_rows<S: Serializer>(rows: &RecordBatch, to: S) -> Result<S::Ok, S::Error> {
    let write = |mut writer: StreamWriter<_>| writer.write(rows).and_then(|()| writer.into_inner());
    to.serialize_bytes(
        &StreamWriter::try_new(Vec::new(), rows.schema_ref()).and_then(write).map_err(ser::Error::custom)?,
    )
}

fn read_rows<'a, D: Deserializer<'a>>(from: D) -> Result<RecordBatch, D::Error> {
    let bytes = Bytes::deserialize(from)?;
    let rows = StreamReader::try_new(&bytes[..], None).and_then(|mut reader| reader.next().transpose());
    rows.map_err(de::Error::custom)?.ok_or_else(|| de::Error::custom("there are no rows"))
}
