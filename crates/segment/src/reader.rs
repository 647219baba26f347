//! Reads a stored segment.

use crate::batch::{self, EventRow};
use crate::decode::types::address;
use crate::error::bad;
use crate::table::Rows;
use crate::{Damage, Decoder, Outcome, ReadError, Row, Table, Transfers, files, seal};
use arrow::array::RecordBatch;
use bytes::Bytes;
use corvid::{Address, B256, Block, Checkpoint, Header, Height, Millis, Position, Span, VerifiedBlock, body::Event};
use futures::stream::{self, BoxStream, StreamExt, TryStreamExt};
use ledger::{FileId, Segment, State, View};
use std::sync::Arc;
use store::Store;

/// Raw events behind one batch of a scan.
const BATCH_EVENTS: usize = 8192;

/// One block's entry in the ingest log.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Record {
    pub header: Header,
    pub hash: B256,
    /// Each transaction's committed event count, zeros included.
    pub counts: Vec<u32>,
    pub stored_events: u32,
    /// The chain's checkpoint at this block, if the segment was sealed with it.
    pub checkpoint: Option<Checkpoint>,
}

/// Reads one segment. A span is cut to the segment's own. Heavy work runs on the runtime's blocking threads.
#[derive(Clone, Copy)]
pub struct Reader<'a> {
    store: &'a dyn Store,
    view: &'a State,
    segment: &'a Segment,
}

async fn blocking<T: Send + 'static>(
    work: impl FnOnce() -> Result<T, Damage> + Send + 'static,
) -> Result<T, ReadError> {
    Ok(tokio::task::spawn_blocking(work).await.map_err(|_| bad("content"))??)
}

impl<'a> Reader<'a> {
    pub fn new(store: &'a dyn Store, view: &'a State, segment: &'a Segment) -> Self {
        Self { store, view, segment }
    }

    async fn file(self, id: FileId) -> Result<Bytes, ReadError> {
        let file = self.view.files.get(id).ok_or_else(|| ReadError::Invalid(format!("file {id} is not listed")))?;
        Ok(self.store.read_all(file).await?)
    }

    /// The record of one of the segment's blocks.
    pub async fn record(self, block: Height) -> Result<Record, ReadError> {
        let found = self.records(Span::single(block)).await?.pop();
        found.ok_or_else(|| ReadError::Invalid(format!("block {block} is not in {}", self.segment.span())))
    }

    pub async fn records(self, span: Span) -> Result<Vec<Record>, ReadError> {
        let file = self.file(self.segment.records).await?;
        let mut records = blocking(move || files::read_records(&file)).await?;
        if !records.iter().map(|record| record.header.height).eq(self.segment.span().heights()) {
            return Err(bad("records").into());
        }
        records.retain(|record| span.contains(record.header.height));
        Ok(records)
    }

    /// The segment's last block whose time is at most `time`.
    pub async fn record_at(self, time: Millis) -> Result<Option<Record>, ReadError> {
        Ok(self.records(self.segment.span()).await?.into_iter().rfind(|record| record.header.time <= time))
    }

    async fn bodies(self) -> Result<Vec<Vec<u8>>, ReadError> {
        let (file, span) = (self.file(self.segment.events).await?, self.segment.span());
        blocking(move || files::read_bodies(&file, span)).await
    }

    /// What the segment was sealed from.
    pub async fn blocks(self) -> Result<(Vec<VerifiedBlock>, Vec<Checkpoint>), ReadError> {
        let (records, bodies) = (self.records(self.segment.span()).await?, self.bodies().await?);
        let checkpoints = records.iter().filter_map(|record| record.checkpoint).collect();
        let block = |(Record { header, counts, .. }, body): (Record, Vec<u8>)| {
            Block { header, counts, body: body.into() }.verify().map_err(|_| bad("events"))
        };
        Ok((blocking(move || records.into_iter().zip(bodies).map(block).collect()).await?, checkpoints))
    }

    /// Calls `work` with the events of `span`, each with its outcome.
    async fn with_rows<T: Send + 'static>(
        self,
        decoder: Option<Arc<Decoder>>,
        span: Span,
        work: impl FnOnce(Vec<(Row, Event<'_>)>) -> Result<T, Damage> + Send + 'static,
    ) -> Result<T, ReadError> {
        let (bodies, summary) = (self.bodies().await?, self.segment.summary.clone());
        let decoding = decoder.as_ref().and_then(|decoder| self.segment.decodings.get(&decoder.version()));
        let stored = match decoding {
            Some(decoding) => Some(self.file(decoding.outcomes).await?),
            None => None,
        };
        blocking(move || {
            let stored = stored.as_ref().map(files::read_outcomes).transpose()?;
            let mut rows = Vec::new();
            for (block, body) in summary.span().heights().zip(&bodies) {
                for event in files::events(body)? {
                    let outcome = match (&stored, &decoder) {
                        (Some(stored), _) => stored.get(rows.len()).ok_or_else(|| bad("outcomes"))?.outcome,
                        (None, Some(decoder)) => decoder.outcome(&event),
                        (None, None) => Outcome::NoAbi,
                    };
                    let position = Position { block, tx_index: event.tx_index, event_index: event.event_index };
                    rows.push((Row { position, outcome }, event));
                }
            }
            if rows.len() as u64 != summary.stored_events {
                return Err(bad("events"));
            }
            rows.retain(|(row, _)| span.contains(row.position.block));
            work(rows)
        })
        .await
    }

    /// The transfers and undecoded events in `span`: all of them, or those that name one of `wallets`.
    pub async fn transfers(
        self,
        decoder: &Arc<Decoder>,
        span: Span,
        wallets: Option<&[Address]>,
    ) -> Result<Transfers, ReadError> {
        let wallets: Option<foldhash::HashSet<[u8; 20]>> = wallets.map(|all| all.iter().map(|it| it.0.0).collect());
        let is_wanted = move |event: &Event<'_>| {
            wallets
                .as_ref()
                .is_none_or(|all| event.topics.iter().skip(1).filter_map(address).any(|it| all.contains(it)))
        };
        self.with_rows(Some(decoder.clone()), span, move |rows| {
            seal::gather(rows.into_iter().filter(|row| is_wanted(&row.1)))
        })
        .await
    }

    /// The transaction hash of the event at each of `positions`.
    pub async fn tx_hashes(self, positions: &[Position]) -> Result<Vec<B256>, ReadError> {
        let positions = positions.to_vec();
        let found = self.with_rows(None, self.segment.span(), move |rows| {
            let hash = |at| Some(B256::from(rows[rows.binary_search_by_key(at, |row| row.0.position).ok()?].1.tx_hash));
            Ok(positions.iter().map(hash).collect::<Option<_>>())
        });
        found.await?.ok_or_else(|| ReadError::Invalid("there is no event at that position".into()))
    }

    async fn batches(self, mut scan: Scan) -> Result<Vec<RecordBatch>, ReadError> {
        scan.filters.iter_mut().for_each(|filter| filter.values.sort_unstable());
        let kind = scan.table.rows;
        if matches!(kind, Rows::Blocks | Rows::Transactions) {
            let records = self.records(scan.span).await?;
            return blocking(move || Ok(vec![batch::of_records(&scan, &records)?])).await;
        }
        self.with_rows(Some(scan.decoder.clone()), scan.span, move |rows| {
            let belongs = |row: &EventRow<'_>| match kind {
                Rows::Decoded(table) => row.outcome == Outcome::Decoded(table),
                Rows::Undecoded => row.outcome.reason().is_some(),
                _ => true,
            };
            let row = |&(row, event): &(Row, _)| EventRow { block: row.position.block, event, outcome: row.outcome };
            rows.chunks(BATCH_EVENTS)
                .map(|rows| batch::of_events(&scan, rows.iter().map(row).filter(belongs).collect()))
                .collect()
        })
        .await
    }
}

/// Which rows and columns of a table to read. Its filters are exact.
#[derive(Clone, Debug)]
pub struct Scan {
    pub decoder: Arc<Decoder>,
    /// One of `decoder`'s.
    pub table: Arc<Table>,
    /// Indexes into the table's columns. If it is empty, batches have only a row count.
    pub projection: Vec<usize>,
    pub span: Span,
    /// A row must pass all of them.
    pub filters: Vec<AnyOf>,
}

/// Passes a row in which one of `columns` has one of `values`.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct AnyOf {
    /// Indexes of the table's [`Kind::Address`] or [`Kind::Hash`] columns, projected or not.
    pub columns: Vec<usize>,
    /// An address is given as [`Address::into_word`] makes it.
    pub values: Vec<B256>,
}

/// Reads a segment's part of a table, in chain order. Decoding runs on the runtime's blocking threads.
pub fn scan(
    store: Arc<dyn Store>,
    view: View,
    segment: Arc<Segment>,
    scan: Arc<Scan>,
) -> BoxStream<'static, Result<RecordBatch, ReadError>> {
    let batches = async move { Reader::new(&*store, &view, &segment).batches((*scan).clone()).await };
    stream::once(batches).map_ok(|batches| stream::iter(batches).map(Ok)).try_flatten().boxed()
}
