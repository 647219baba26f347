//! Reads morsels of segments as one table. Morsel `n` goes to partition `n` modulo their number.

use super::{holders::Holders, legs::leg_column, morsels::Morsels, signatures};
use crate::QueryError;
use crate::threads::run_on;
use corvid::{B256, Height, Millis, Span};
use datafusion::arrow::array::{
    ArrayRef, AsArray, Int64Array, RecordBatch, RecordBatchOptions, TimestampMicrosecondArray, UInt32Array,
};
use datafusion::arrow::compute::{SortOptions, concat_batches, take_record_batch};
use datafusion::arrow::datatypes::{DataType, Field, Int64Type, Schema, SchemaRef};
use datafusion::common::stats::Precision;
use datafusion::common::{Result, Statistics, tree_node::TreeNodeRecursion};
use datafusion::execution::{SendableRecordBatchStream, TaskContext};
use datafusion::physical_expr::{EquivalenceProperties, PhysicalExpr, PhysicalSortExpr, expressions::col};
use datafusion::physical_plan::execution_plan::{Boundedness, EmissionType};
use datafusion::physical_plan::limit::LimitStream;
use datafusion::physical_plan::metrics::{BaselineMetrics, ExecutionPlanMetricsSet};
use datafusion::physical_plan::stream::RecordBatchStreamAdapter;
use datafusion::physical_plan::{DisplayAs, DisplayFormatType, ExecutionPlan, Partitioning, PlanProperties};
use futures::{StreamExt, TryFutureExt, TryStreamExt, stream, stream::BoxStream};
use ledger::{DecoderVersion, Segment, View};
use segment::{AnyOf, Decoder, Kind, Reader, Table};
use serde::{Deserialize, Serialize};
use sql::error::invalid;
use sql::exact::{convert::strict_cast, time::instant_type};
use std::{fmt, sync::Arc};
use store::Store;
use tokio::{runtime::Handle, sync::OnceCell};

/// The last column of every table that has no time of its own. It is read from the records.
pub(crate) const BLOCK_TIME: &str = "block_time";
/// What opening a morsel costs, in rows read.
const MORSEL_COST: u64 = 2000;
/// A guess, for ordering joins, at how many rows there are for each that passes a filter on addresses.
const ROWS_PER_MATCH: u64 = 1000;

/// A morsel of no more events is a page or a few, as the locator names them. Waiting for it takes longer than reading it.
const SHORT_EVENTS: u64 = 16_384;
/// The short morsels of a search that are read at once.
const SHORT_AT_ONCE: usize = 16;
/// If their holders search them and send only rows, they go in groups of up to so many, and so many groups at once.
const GROUP_MORSELS: usize = 128;
const GROUPS_AT_ONCE: usize = 4;
/// The most addresses or hashes that are sent with each such morsel.
const MAX_VALUES_SENT: usize = 256;
/// What such a morsel costs, in rows read.
const HELD_COST: u64 = 500;
/// How many times cheaper it is to rule a row out by its address than to build it.
const SEARCH_SAVING: u64 = 8;

type Batches = BoxStream<'static, Result<RecordBatch, QueryError>>;

/// A table's columns as SQL sees them.
pub(crate) fn sql_schema(table: &Table) -> SchemaRef {
    let field = |column: &segment::Column| {
        let data_type = match column.kind {
            Kind::Time => instant_type(),
            other => other.data_type(),
        };
        Field::new(&column.name, data_type, column.nullable)
    };
    let has_time = table.columns.iter().any(|column| column.kind == Kind::Time || column.name == BLOCK_TIME);
    let time = (!has_time).then(|| Field::new(BLOCK_TIME, instant_type(), false));
    Arc::new(Schema::new(table.columns.iter().map(field).chain(time).collect::<Vec<_>>()))
}

/// The columns of a scan that has several legs.
pub(super) fn with_leg(schema: &Schema, legs: usize) -> SchemaRef {
    let leg = Arc::new(Field::new(leg_column(legs), DataType::Int64, false));
    Arc::new(Schema::new(schema.fields().iter().cloned().chain([leg]).collect::<Vec<_>>()))
}

#[derive(Clone)]
pub(crate) struct Source {
    pub store: Arc<dyn Store>,
    pub view: View,
}

/// Some of the blocks of a segment.
#[derive(Clone)]
pub(crate) struct Morsel {
    pub segment: Arc<Segment>,
    pub span: Span,
}

impl Morsel {
    /// The morsel that another node means. The hash of its segment's last block vouches for all before it, so any view
    /// will do that has the same, confirmed or not.
    pub fn listed(view: &View, span: Span, last_hash: B256) -> Result<Self, QueryError> {
        match view.log.segment_at(span.start) {
            Some(segment) if segment.summary.last_hash == last_hash && segment.span().covers(span) => {
                Ok(Self { segment: segment.clone(), span })
            }
            _ => Err(QueryError::Unavailable(format!("this node lists another segment for {span}"))),
        }
    }

    /// Splits off the last few blocks, for a query that reads backwards and may want no more.
    fn short_end_first(self) -> impl Iterator<Item = Self> {
        let (Span { start, end }, short) = (self.span, self.span.len().div_ceil(32));
        let spans = [Span::new(end - short, end), Span::new(start, end - short)];
        spans.into_iter().filter(|span| !span.is_empty()).map(move |span| Self { span, ..self.clone() })
    }

    /// About how much it takes to read, in rows.
    pub fn work(&self) -> u64 {
        MORSEL_COST + self.estimated_events()
    }

    fn is_short(&self) -> bool {
        self.estimated_events() <= SHORT_EVENTS
    }

    pub(super) fn estimated_events(&self) -> u64 {
        self.segment.summary.stored_events * self.span.len() / self.segment.span().len()
    }
}

/// A part of a scan.
enum Part {
    Unread(Morsel),
    Found(RecordBatch),
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) enum Order {
    Chain,
    Reversed,
}

/// What to read from each morsel.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Reading {
    pub decoder: DecoderVersion,
    pub table: String,
    /// Indexes into [`sql_schema`].
    pub columns: Vec<usize>,
    /// If it is above 1, each batch comes so many times, with a last column that numbers them. See [`super::legs`].
    pub legs: usize,
    /// The fields of each [`AnyOf`].
    pub any_of: Vec<(Vec<usize>, Vec<B256>)>,
    /// The order that each partition promises, if the plan relies on one.
    pub order: Option<Order>,
    /// The most rows that the plan will take from a partition, if it takes every row that it is given.
    pub wanted: Option<usize>,
    /// The end of the blocks that the asker holds to be certified.
    pub signed_end: Height,
}

#[derive(Clone)]
pub(crate) struct ScanExec {
    pub source: Source,
    pub reading: Arc<Reading>,
    pub morsels: Morsels,
    decoder: Arc<Decoder>,
    pub(super) table: Arc<Table>,
    /// Of the reading's columns.
    pub(super) read_schema: SchemaRef,
    holders: Option<Arc<Holders>>,
    properties: Arc<PlanProperties>,
    rows: Precision<usize>,
}

impl ScanExec {
    pub fn new(source: Source, reading: Reading, morsels: Morsels, partitions: usize) -> Result<Self> {
        let decoder = Decoder::of(&source.view.decoders, reading.decoder).map_err(QueryError::unavailable)?;
        let Some(table) = decoder.table(&reading.table).cloned() else {
            return invalid!("there is no table {}", reading.table);
        };
        let read_schema = Arc::new(sql_schema(&table).project(&reading.columns)?);
        let schema = if reading.legs > 1 { with_leg(&read_schema, reading.legs) } else { read_schema.clone() };
        let ordering = reading.order.map(|order| {
            let options = SortOptions::new(order == Order::Reversed, order == Order::Reversed);
            let keys = ["block", "tx_index", "event_index"].into_iter().map_while(|name| col(name, &schema).ok());
            keys.map(|key| PhysicalSortExpr::new(key, options)).collect::<Vec<_>>()
        });
        // A search for a few rows is led by one partition, which widens it only as it has to.
        let partitions = if reading.wanted.is_some() && !reading.any_of.is_empty() { 1 } else { partitions };
        let properties = Arc::new(PlanProperties::new(
            EquivalenceProperties::new_with_orderings(schema, ordering),
            Partitioning::UnknownPartitioning(partitions.min(morsels.size.morsels as usize).max(1)),
            EmissionType::Incremental,
            Boundedness::Bounded,
        ));
        let (reading, rows) = (Arc::new(reading), Precision::Absent);
        let mut scan = Self { source, reading, morsels, decoder, table, read_schema, holders: None, properties, rows };
        let per_match = if scan.reading.any_of.is_empty() { 1 } else { ROWS_PER_MATCH };
        scan.rows = Precision::Inexact((scan.rows_read() / per_match) as usize * scan.reading.legs + 1);
        Ok(scan)
    }

    pub fn ordered(&self, order: Order, wanted: Option<usize>) -> Result<Self> {
        let reading = Reading { order: Some(order), wanted, ..Reading::clone(&self.reading) };
        let partitions = self.properties.partitioning.partition_count();
        let scan = Self::new(self.source.clone(), reading, self.morsels.clone(), partitions)?;
        Ok(Self { holders: self.holders.clone(), ..scan })
    }

    /// Leaves the short morsels of a search to the nodes that have them.
    pub(super) fn searched_by(self, holders: &Arc<Holders>) -> Self {
        let values = self.reading.any_of.iter().map(|(_, values)| values.len()).sum();
        Self { holders: (1..=MAX_VALUES_SENT).contains(&values).then(|| holders.clone()), ..self }
    }

    /// For `count(*)`: takes the rows of whole segments from the ledger, which checked them, and counts the rest.
    pub async fn counted(mut self) -> Result<Self> {
        /// The two ends of one span.
        const MAX_MORSELS_COUNTED: usize = 2;
        let listed = |morsel: &Morsel| {
            let summary = (morsel.span == morsel.segment.span()).then_some(&morsel.segment.summary);
            match self.table.name.as_str() {
                "blocks" => Some(morsel.span.len()),
                "events" => Some(summary?.stored_events),
                "undecoded" => {
                    summary.and(morsel.segment.decodings.get(&self.reading.decoder)).map(|d| d.no_abi + d.failed)
                }
                _ => None,
            }
        };
        let unlisted = || self.morsels.iter().filter(|morsel| listed(morsel).is_none());
        if self.schema().fields().is_empty()
            && self.reading.any_of.is_empty()
            && unlisted().count() <= MAX_MORSELS_COUNTED
        {
            let rows = self.morsels.iter().filter_map(listed).sum::<u64>() as usize;
            let batches = self.read_all(unlisted().cloned().collect());
            self.rows =
                Precision::Exact(batches.try_fold(rows, async |rows, batch| Ok(rows + batch.num_rows())).await?);
        }
        Ok(self)
    }

    fn rows_read(&self) -> u64 {
        if self.table.name == "blocks" { self.morsels.size.blocks } else { self.morsels.size.events }
    }

    /// About how much it takes to run, in rows read.
    fn work(&self) -> u64 {
        if self.reading.any_of.is_empty() {
            let all = self.rows_read() + MORSEL_COST * self.morsels.size.morsels;
            return self.reading.wanted.map_or(all, |wanted| all.min(wanted as u64));
        }
        let (short, long): (Vec<&Morsel>, _) = self.morsels.iter().partition(|morsel| morsel.is_short());
        // Most located pages have a row that passes.
        let short = short.into_iter().take(self.reading.wanted.unwrap_or(usize::MAX));
        let searched = short.map(|morsel| match self.holders {
            Some(_) => HELD_COST,
            None => MORSEL_COST + morsel.estimated_events() / SEARCH_SAVING,
        });
        searched.chain(long.into_iter().map(Morsel::work)).sum()
    }

    /// The morsels of one partition, in the order in which they are read.
    pub fn morsels_of(&self, partition: usize) -> Vec<Morsel> {
        let mine = self.morsels.iter().skip(partition).step_by(self.properties.partitioning.partition_count()).cloned();
        let is_reversed = self.reading.order == Some(Order::Reversed);
        let mut mine: Vec<Morsel> = if is_reversed { mine.rev().collect() } else { mine.collect() };
        let is_split = |first: &&Morsel| is_reversed && self.reading.wanted.is_some() && !self.is_read_ahead(first);
        if let Some(first) = mine.first().filter(is_split).cloned() {
            mine.splice(..1, first.short_end_first());
        }
        mine
    }

    pub(super) fn is_read_ahead(&self, morsel: &Morsel) -> bool {
        !self.reading.any_of.is_empty() && morsel.is_short()
    }

    fn read_all(&self, morsels: Vec<Morsel>) -> Batches {
        let scan = Arc::new(self.clone());
        let size = self.reading.wanted.unwrap_or(GROUP_MORSELS).clamp(SHORT_AT_ONCE, GROUP_MORSELS);
        let at_once = self.reading.wanted.map_or(GROUPS_AT_ONCE, |wanted| (wanted / size).clamp(1, GROUPS_AT_ONCE));
        let groups = morsels.chunk_by(|a, b| self.is_read_ahead(a) == self.is_read_ahead(b));
        let groups = Vec::from_iter(groups.flat_map(|it| it.chunks(size)).map(|it| (scan.clone(), it.to_vec())));
        let read = move |parts: Vec<Part>| {
            let scan = scan.clone();
            stream::iter(parts).map(move |part| scan.clone().begin(part)).buffered(SHORT_AT_ONCE).try_flatten()
        };
        stream::iter(groups).map(|(scan, group)| scan.parts(group)).buffered(at_once).map_ok(read).try_flatten().boxed()
    }

    /// Has the holders search a group of short morsels.
    async fn parts(self: Arc<Self>, morsels: Vec<Morsel>) -> Result<Vec<Part>, QueryError> {
        let Some(holders) = self.holders.clone().filter(|_| self.is_read_ahead(&morsels[0])) else {
            return Ok(morsels.into_iter().map(Part::Unread).collect());
        };
        let found = Vec::from_iter(holders.search(self.clone(), &morsels).await?.into_iter().zip(morsels));
        let join = |found: &[(Option<RecordBatch>, Morsel)]| match found {
            [(None, morsel)] => Ok(Part::Unread(morsel.clone())),
            _ => Ok(Part::Found(concat_batches(&self.read_schema, found.iter().flat_map(|(rows, _)| rows))?)),
        };
        found.chunk_by(|a, b| a.0.is_some() && b.0.is_some()).map(join).collect()
    }

    /// Reads a short morsel whole, in a task of its own.
    async fn begin(self: Arc<Self>, part: Part) -> Result<Batches, QueryError> {
        let whole = match part {
            Part::Found(rows) => Vec::from_iter((rows.num_rows() > 0).then_some(rows)),
            Part::Unread(morsel) if !self.is_read_ahead(&morsel) => return Ok(self.read(morsel)),
            Part::Unread(morsel) => run_on(&Handle::current(), self.read(morsel).try_collect()).await?,
        };
        Ok(stream::iter(whole).map(Ok).boxed())
    }

    /// What to ask of a morsel's segment.
    pub(super) fn of_segment(&self, morsel: &Morsel) -> segment::Scan {
        let stored = self.table.columns.len();
        // The block's time is looked up by the block's number, which is column 0.
        let mut projection: Vec<usize> =
            self.reading.columns.iter().map(|&nth| if nth < stored { nth } else { 0 }).collect();
        // So is a signature that its record lacks.
        projection.extend(self.reading.columns.iter().any(|&nth| self.is_signature(nth)).then_some(0));
        projection.sort_unstable();
        projection.dedup();
        let filters = self.reading.any_of.iter().cloned().map(|(columns, values)| AnyOf { columns, values }).collect();
        let (decoder, table) = (self.decoder.clone(), self.table.clone());
        let is_limited = self.reading.wanted.is_some() && self.reading.order != Some(Order::Reversed);
        segment::Scan { decoder, table, projection, span: morsel.span, filters, is_limited }
    }

    pub(super) fn read(self: Arc<Self>, morsel: Morsel) -> Batches {
        let (Source { store, view }, scan) = (self.source.clone(), Arc::new(self.of_segment(&morsel)));
        let is_reversed = self.reading.order == Some(Order::Reversed);
        let (found, this) = (segment::scan(store, view, morsel.segment.clone(), scan.clone()), self);
        // Most morsels have no row that passes a filter, so times wait for the first.
        let read = Arc::new((this, morsel, scan, OnceCell::new()));
        let batches = found.map_err(QueryError::unavailable).and_then(move |batch| {
            let read = read.clone();
            async move {
                let (this, morsel, scan, times) = &*read;
                this.to_sql(&batch, &scan.projection, morsel, times.get_or_try_init(|| this.times(morsel)).await?)
            }
        });
        if !is_reversed {
            return batches.boxed();
        }
        let reverse = |batch: RecordBatch| {
            Ok(take_record_batch(&batch, &UInt32Array::from_iter_values((0..batch.num_rows() as u32).rev()))?)
        };
        let reversed =
            batches.try_collect::<Vec<_>>().map_ok(move |all| stream::iter(all.into_iter().rev().map(reverse)));
        reversed.try_flatten_stream().boxed()
    }

    /// The time of each of a morsel's blocks, if a column needs them.
    pub(super) async fn times(&self, morsel: &Morsel) -> Result<Vec<Millis>, QueryError> {
        if !self.reading.columns.contains(&self.table.columns.len()) {
            return Ok(Vec::new());
        }
        Reader::new(&*self.source.store, &self.source.view, &morsel.segment)
            .times(morsel.span)
            .await
            .map_err(QueryError::unavailable)
    }

    fn is_signature(&self, column: usize) -> bool {
        self.table.name == "blocks"
            && self.table.columns.get(column).is_some_and(|it| it.name == "checkpoint_signature")
    }

    /// `batch` has the table's columns in `projection`, and `times` one entry for each block of the morsel.
    pub(super) fn to_sql(
        &self,
        batch: &RecordBatch,
        projection: &[usize],
        morsel: &Morsel,
        times: &[Millis],
    ) -> Result<RecordBatch, QueryError> {
        let column = |&nth: &usize| -> Result<ArrayRef, QueryError> {
            let Some(column) = self.table.columns.get(nth) else {
                return Ok(block_times(batch.column(0).as_primitive::<Int64Type>().values(), morsel.span.start, times));
            };
            let values = batch.column(projection.partition_point(|&read| read < nth));
            match column.kind {
                Kind::Time => strict_cast(values, &instant_type()),
                _ if self.is_signature(nth) => {
                    let (log, signed_end) = (&self.source.view.log, self.reading.signed_end);
                    signatures::completed(values, batch.column(0), &morsel.segment, log, signed_end)
                }
                _ => Ok(values.clone()),
            }
        };
        let columns = self.reading.columns.iter().map(column).collect::<Result<_, _>>()?;
        let options = RecordBatchOptions::new().with_row_count(Some(batch.num_rows()));
        Ok(RecordBatch::try_new_with_options(self.read_schema.clone(), columns, &options)?)
    }

    fn in_legs(&self, batches: Batches) -> Batches {
        let (schema, legs) = (self.schema(), self.reading.legs as i64);
        if legs == 1 {
            return batches;
        }
        let repeat = move |batch: RecordBatch| {
            let schema = schema.clone();
            stream::iter(0..legs).map(move |leg| {
                let number: ArrayRef = Arc::new(Int64Array::from_value(leg, batch.num_rows()));
                Ok(RecordBatch::try_new(schema.clone(), [batch.columns(), &[number]].concat())?)
            })
        };
        batches.map_ok(repeat).try_flatten().boxed()
    }
}

/// The time of each of `blocks`, which rise. `times` begins with that of block `first`.
fn block_times(blocks: &[i64], first: Height, times: &[Millis]) -> ArrayRef {
    let mut micros = Vec::with_capacity(blocks.len());
    while let Some(&block) = blocks.get(micros.len()) {
        let time = (times[(block as u64 - first) as usize] as i64).saturating_mul(1000);
        match blocks.get(micros.len() + 1) == Some(&block) {
            true => micros.resize(blocks.partition_point(|&other| other <= block), time),
            false => micros.push(time),
        }
    }
    Arc::new(TimestampMicrosecondArray::from(micros).with_timezone("UTC"))
}

/// About how much the scans of a plan read, in rows.
pub(crate) fn work(plan: &Arc<dyn ExecutionPlan>) -> u64 {
    plan.downcast_ref::<ScanExec>().map_or_else(|| plan.children().into_iter().map(work).sum(), ScanExec::work)
}

impl fmt::Debug for ScanExec {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let blocks = self.morsels.size.blocks;
        let Reading { table, any_of, order, legs, .. } = &*self.reading;
        write!(f, "ScanExec: {table}, segments={}, blocks={blocks}, filters={}", self.morsels.len(), any_of.len())?;
        if *legs > 1 {
            write!(f, ", legs={legs}")?;
        }
        order.map_or(Ok(()), |order| write!(f, ", order={order:?}"))
    }
}

/// The methods of [`ExecutionPlan`] that are the same for every leaf with `properties` and a `Debug` line.
macro_rules! leaf_plan {
    ($name:literal) => {
        fn name(&self) -> &str {
            $name
        }

        fn properties(&self) -> &Arc<PlanProperties> {
            &self.properties
        }

        fn children(&self) -> Vec<&Arc<dyn ExecutionPlan>> {
            Vec::new()
        }

        fn with_new_children(self: Arc<Self>, _: Vec<Arc<dyn ExecutionPlan>>) -> Result<Arc<dyn ExecutionPlan>> {
            Ok(self)
        }

        fn apply_expressions(
            &self,
            _: &mut dyn FnMut(&Arc<dyn PhysicalExpr>) -> Result<TreeNodeRecursion>,
        ) -> Result<TreeNodeRecursion> {
            Ok(TreeNodeRecursion::Continue)
        }
    };
}
pub(crate) use leaf_plan;

impl DisplayAs for ScanExec {
    fn fmt_as(&self, _: DisplayFormatType, f: &mut fmt::Formatter) -> fmt::Result {
        write!(f, "{self:?}")
    }
}

impl ExecutionPlan for ScanExec {
    leaf_plan!("ScanExec");

    fn execute(&self, partition: usize, _: Arc<TaskContext>) -> Result<SendableRecordBatchStream> {
        let batches = self.in_legs(self.read_all(self.morsels_of(partition)));
        let batches = RecordBatchStreamAdapter::new(self.schema(), batches.err_into());
        let unreported = BaselineMetrics::new(&ExecutionPlanMetricsSet::new(), partition);
        Ok(Box::pin(LimitStream::new(Box::pin(batches), 0, self.reading.wanted, unreported)))
    }

    fn partition_statistics(&self, partition: Option<usize>) -> Result<Arc<Statistics>> {
        let share = |rows| Precision::Inexact(rows / self.properties.partitioning.partition_count());
        let rows = if partition.is_none() { self.rows } else { self.rows.get_value().map_or(Precision::Absent, share) };
        Ok(Arc::new(Statistics::new_unknown(&self.schema()).with_num_rows(rows)))
    }
}
