//! A segment's part of any table, as Arrow batches.

use super::Reader;
use super::encoded::{Encoded, Encodings, Gathered};
use super::search::{Keep, Picked, Query, Search};
use super::sieve::{Sieve, Wanted, Words};
use crate::batch;
use crate::decode::types::{Scalar, Type};
use crate::events::Needs;
use crate::table::{Rows, Source};
use crate::{Damage, Decoder, Kind, ReadError, Table};
use arrow::array::RecordBatch;
use async_stream::try_stream;
use corvid::{B256, Span};
use futures::{StreamExt, TryStreamExt, stream::BoxStream};
use ledger::{Segment, View};
use std::sync::Arc;
use store::{Store, blocking};

/// Blocks in one batch of `blocks` or `tx_counts`.
const BATCH_BLOCKS: u64 = 2048;
/// The most events in one batch. Only a page with an outsized block has more.
const BATCH_EVENTS: usize = 16_384;

type Batches<T = RecordBatch> = BoxStream<'static, Result<T, ReadError>>;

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
    /// Whether the reader may well stop after a few rows, so that little should be read ahead.
    pub is_limited: bool,
}

/// Passes a row in which one of `columns` has one of `values`.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct AnyOf {
    /// Indexes of the table's [`Kind::Address`] or [`Kind::Hash`] columns, projected or not.
    pub columns: Vec<usize>,
    /// An address is given as `Address::into_word` makes it.
    pub values: Vec<B256>,
}

impl Scan {
    /// The filters, once the scan is found valid.
    fn wanted(&self) -> Result<Vec<Wanted>, ReadError> {
        let columns = &self.table.columns;
        let is_key =
            |&nth: &usize| columns.get(nth).is_some_and(|column| matches!(column.kind, Kind::Address | Kind::Hash));
        if self.decoder.table(&self.table.name).is_none_or(|own| own.rows != self.table.rows)
            || self.projection.iter().any(|&nth| nth >= columns.len())
            || !self.filters.iter().flat_map(|filter| &filter.columns).all(is_key)
        {
            return Err(ReadError::Invalid(format!("{} has no such columns to read or filter by", self.table.name)));
        }
        let wanted = |filter: &AnyOf| Wanted {
            sources: filter.columns.iter().map(|&nth| columns[nth].source.clone()).collect(),
            values: Arc::new(Words::new(filter.values.iter().map(|value| value.0))),
        };
        Ok(self.filters.iter().map(wanted).collect())
    }

    fn needs(&self, encodings: &Encodings) -> Needs {
        let mut needs = Needs::default();
        for &nth in self.projection.iter().chain(self.filters.iter().flat_map(|filter| &filter.columns)) {
            match &self.table.columns[nth].source {
                Source::Block => needs.blocks = true,
                Source::TxIndex | Source::EventIndex => needs.positions = true,
                Source::TxHash => needs.tx_hash = true,
                Source::Contract => needs.contract = true,
                Source::Topic(0, _) => needs.shape = true,
                Source::Topic(1 | 2, Scalar::Address) => needs.addresses = true,
                Source::Field { .. } if self.table.rows == Rows::Decoded(0) => needs.numbers = true,
                Source::Topic(..) => (needs.addresses, needs.numbers) = (true, true),
                Source::Field { hops, kind: Type::Scalar(_), .. } if hops.is_empty() => {
                    (needs.addresses, needs.numbers) = (true, true)
                }
                Source::Data | Source::Field { .. } => {
                    (needs.positions, needs.addresses, needs.numbers) = (true, true, true)
                }
                Source::Reason | Source::Record(_) => {}
            }
        }
        Needs {
            contract: needs.contract || encodings.contracts,
            numbers: needs.numbers || encodings.amounts,
            skips_shared: !needs.contract,
            ..needs
        }
    }
}

/// Reads a segment's part of a table, in chain order. Events are decoded by the thread that polls, a page at a time.
pub fn scan(store: Arc<dyn Store>, view: View, segment: Arc<Segment>, scan: Arc<Scan>) -> Batches {
    scan_encoded(store, view, segment, scan, Encodings::default()).map_ok(|(batch, _)| batch).boxed()
}

/// As [`scan`], with some more columns beside each batch. Only a table of events can have any.
pub fn scan_encoded(
    store: Arc<dyn Store>,
    view: View,
    segment: Arc<Segment>,
    scan: Arc<Scan>,
    encodings: Encodings,
) -> Batches<(RecordBatch, Encoded)> {
    Box::pin(try_stream! {
        let reader = Reader::new(&*store, &view, &segment);
        let wanted: Arc<[Wanted]> = scan.wanted()?.into();
        let span = Span::new(scan.span.start.max(segment.span().start), scan.span.end.min(segment.span().end));
        let keep = match scan.table.rows {
            Rows::Blocks | Rows::Transactions => {
                for start in span.heights().step_by(BATCH_BLOCKS as usize) {
                    let records = reader.records(Span::new(start, span.end.min(start + BATCH_BLOCKS))).await?;
                    let (scan, wanted) = (scan.clone(), wanted.clone());
                    yield (blocking(move || batch::of_records(&scan, &wanted, &records)).await?, Encoded::default());
                }
                return;
            }
            Rows::Events => None,
            Rows::Undecoded => Some((scan.decoder.clone(), Keep::Skipped)),
            Rows::Decoded(table) => Some((scan.decoder.clone(), Keep::Table(table))),
        };
        let sieves = wanted.iter().filter_map(Sieve::of).collect();
        let wanted = wanted.iter().filter(|it| !it.is_exact_by_id()).cloned().collect();
        let borders = encodings.runs.clone().unwrap_or_default();
        let query = Query { span, borders, keep, needs: scan.needs(&encodings), sieves, is_limited: scan.is_limited };
        let (mut search, mut gathered) = (Search::start(reader, query).await?, Gathered::new(scan, wanted, encodings));
        while let Some(mut step) = search.next().await? {
            tokio::task::coop::consume_budget().await;
            let mut ready = Vec::new();
            while step.visit_next(|picked| gather(picked, &mut gathered, &mut ready))? {
                for rows in std::mem::take(&mut ready) {
                    yield rows;
                }
                tokio::task::coop::consume_budget().await;
            }
        }
        if gathered.rows > 0 {
            yield gathered.take()?;
        }
    })
}

fn gather(picked: Picked<'_>, gathered: &mut Gathered, ready: &mut Vec<(RecordBatch, Encoded)>) -> Result<(), Damage> {
    for numbers in picked.numbers.chunks(BATCH_EVENTS) {
        gathered.add(Picked { numbers, ..picked })?;
        if gathered.is_enough() {
            ready.push(gathered.take()?);
        }
    }
    Ok(())
}
