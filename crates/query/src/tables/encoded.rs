//! A scan for an aggregate that stands directly on it, and takes some columns [encoded](segment::Encoded).

use super::scan::{Morsel, Reading, ScanExec, Source};
use crate::QueryError;
use corvid::{Height, Millis};
use datafusion::arrow::array::{ArrayRef, Int64Array, RecordBatch, UInt64Array};
use datafusion::arrow::{compute::partition, compute::take, datatypes::SchemaRef};
use datafusion::{common::Result, physical_expr::PhysicalExpr};
use futures::{StreamExt, TryStreamExt, stream, stream::BoxStream};
use segment::{Encoded, Encodings};
use std::{collections::BTreeSet, sync::Arc};

/// How a column can be had without a plain value for each row.
#[derive(Clone, Copy, PartialEq)]
pub(crate) enum Encoding {
    /// Once for each block.
    Runs,
    Contracts,
    Amounts,
}

/// Some rows of a scan.
pub(crate) struct EncodedRows {
    pub plain: RecordBatch,
    pub encoded: Encoded,
    /// The [scan's keys](EncodedScan::with_keys), with a value for each of [`Encoded::runs`].
    pub keys: Vec<ArrayRef>,
}

impl From<RecordBatch> for EncodedRows {
    fn from(plain: RecordBatch) -> Self {
        Self { plain, encoded: Encoded::default(), keys: Vec::new() }
    }
}

pub(crate) struct EncodedScan {
    /// With all columns, and then with those of [`EncodedRows::plain`] and of the runs.
    whole: ScanExec,
    plain: ScanExec,
    runs: ScanExec,
    encodings: Encodings,
    /// All that is made of the runs.
    keys: Vec<Arc<dyn PhysicalExpr>>,
}

impl ScanExec {
    /// That of each column. `None` if the scan does more than read events one morsel after another.
    pub fn encodings(&self) -> Option<Vec<Option<Encoding>>> {
        let Reading { columns, legs: 1, order: None, wanted: None, .. } = &*self.reading else { return None };
        let contracts = self.table.contracts().filter(|_| !self.morsels.iter().any(|it| self.is_read_ahead(it)))?;
        let encoding = |&nth: &usize| match nth {
            _ if nth == 0 || nth == self.table.columns.len() => Some(Encoding::Runs),
            _ if nth == contracts => Some(Encoding::Contracts),
            _ => (Some(nth) == self.table.amounts()).then_some(Encoding::Amounts),
        };
        Some(columns.iter().map(encoding).collect())
    }
}

impl EncodedScan {
    /// `plain` and `runs` are columns of `scan`, which must have [encodings](ScanExec::encodings).
    pub fn new(scan: &ScanExec, plain: &BTreeSet<usize>, runs: &BTreeSet<usize>, encodings: Encodings) -> Result<Self> {
        let only = |columns: &BTreeSet<usize>| {
            let columns = columns.iter().map(|&nth| scan.reading.columns[nth]).collect();
            let reading = Reading { columns, ..Reading::clone(&scan.reading) };
            ScanExec::new(scan.source.clone(), reading, scan.morsels.clone(), 1)
        };
        Ok(Self { whole: scan.clone(), plain: only(plain)?, runs: only(runs)?, encodings, keys: Vec::new() })
    }

    /// Those of [`EncodedRows::plain`] and of the runs.
    pub fn schemas(&self) -> [&SchemaRef; 2] {
        [&self.plain.read_schema, &self.runs.read_schema]
    }

    /// `keys` are over the runs' columns. A run may span any blocks for which they are all equal.
    pub fn with_keys(self, keys: Vec<Arc<dyn PhysicalExpr>>) -> Self {
        Self { keys, ..self }
    }

    pub fn execute(self, partition: usize) -> BoxStream<'static, Result<EncodedRows>> {
        let (morsels, this) = (self.whole.morsels_of(partition), Arc::new(self));
        stream::iter(morsels).then(move |morsel| this.clone().read(morsel)).try_flatten().err_into().boxed()
    }

    async fn read(
        self: Arc<Self>,
        morsel: Morsel,
    ) -> Result<BoxStream<'static, Result<EncodedRows, QueryError>>, QueryError> {
        let (Source { store, view }, scan) = (self.whole.source.clone(), Arc::new(self.plain.of_segment(&morsel)));
        let times = self.whole.times(&morsel).await?;
        // A key may fail for a block that has no row. Each block is then a run, and only those with rows get keys.
        let of_all = self.keys_of(morsel.span.heights(), &morsel, &times).ok();
        let runs = match &of_all {
            _ if self.keys.is_empty() => None,
            Some(keys) => {
                Some(partition(keys)?.ranges().iter().map(|run| morsel.span.start + run.start as u64).collect())
            }
            None => Some(morsel.span.heights().collect()),
        };
        let encodings = Encodings { runs, ..self.encodings };
        let found = segment::scan_encoded(store, view, morsel.segment.clone(), scan.clone(), encodings);
        let to_sql = move |found: Result<(RecordBatch, Encoded), _>| {
            let (batch, encoded) = found.map_err(QueryError::unavailable)?;
            let blocks = encoded.runs.iter().map(|&(block, _)| block);
            let keys = match &of_all {
                Some(keys) => {
                    let places = UInt64Array::from_iter_values(blocks.map(|block| block - morsel.span.start));
                    keys.iter().map(|key| take(key, &places, None)).collect::<Result<_, _>>()?
                }
                None => self.keys_of(blocks, &morsel, &times)?,
            };
            Ok(EncodedRows { plain: self.plain.to_sql(&batch, &scan.projection, &morsel, &times)?, keys, encoded })
        };
        Ok(found.map(to_sql).boxed())
    }

    fn keys_of(
        &self,
        blocks: impl Iterator<Item = Height>,
        morsel: &Morsel,
        times: &[Millis],
    ) -> Result<Vec<ArrayRef>, QueryError> {
        if self.keys.is_empty() {
            return Ok(Vec::new());
        }
        let blocks = Arc::new(Int64Array::from_iter_values(blocks.map(|block| block as i64)));
        let rows = self.runs.to_sql(&RecordBatch::try_from_iter([("block", blocks as _)])?, &[0], morsel, times)?;
        self.keys.iter().map(|key| Ok(key.evaluate(&rows)?.into_array(rows.num_rows())?)).collect()
    }
}
