//! A scan for an aggregate that stands directly on it, and takes some columns [encoded](segment::Encoded).

use super::scan::{Morsel, Reading, ScanExec, Source};
use crate::QueryError;
use corvid::{Height, Millis};
use datafusion::arrow::array::{Int64Array, RecordBatch};
use datafusion::arrow::{compute::partition, datatypes::SchemaRef};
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
    /// A row for each run of [`Encoded::runs`], if any column is wanted so.
    pub runs: Option<RecordBatch>,
}

impl From<RecordBatch> for EncodedRows {
    fn from(plain: RecordBatch) -> Self {
        Self { plain, encoded: Encoded::default(), runs: None }
    }
}

pub(crate) struct EncodedScan {
    /// With all columns, and then with those of [`EncodedRows::plain`] and [`EncodedRows::runs`].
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

    /// Those of [`EncodedRows::plain`] and [`EncodedRows::runs`].
    pub fn schemas(&self) -> [&SchemaRef; 2] {
        [&self.plain.read_schema, &self.runs.read_schema]
    }

    /// `keys` are over [`EncodedRows::runs`]. A run may span any blocks for which they are all equal.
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
        let runs = self.encodings.runs.as_ref().map(|_| self.borders(&morsel, &times));
        let encodings = Encodings { runs, ..self.encodings };
        let found = segment::scan_encoded(store, view, morsel.segment.clone(), scan.clone(), encodings);
        let to_sql = move |found: Result<(RecordBatch, Encoded), _>| {
            let (batch, encoded) = found.map_err(QueryError::unavailable)?;
            let blocks = encoded.runs.iter().map(|&(block, _)| block);
            let runs = self.encodings.runs.as_ref().map(|_| self.rows_of(blocks, &morsel, &times)).transpose()?;
            Ok(EncodedRows { plain: self.plain.to_sql(&batch, &scan.projection, &morsel, &times)?, runs, encoded })
        };
        Ok(found.map(to_sql).boxed())
    }

    /// As [`EncodedRows::runs`] has them.
    fn rows_of(
        &self,
        blocks: impl Iterator<Item = Height>,
        morsel: &Morsel,
        times: &[Millis],
    ) -> Result<RecordBatch, QueryError> {
        let blocks = Arc::new(Int64Array::from_iter_values(blocks.map(|block| block as i64)));
        self.runs.to_sql(&RecordBatch::try_from_iter([("block", blocks as _)])?, &[0], morsel, times)
    }

    /// At least the blocks at which a key changes.
    fn borders(&self, morsel: &Morsel, times: &[Millis]) -> Vec<Height> {
        let changes = || {
            let all = self.rows_of(morsel.span.heights(), morsel, times).ok()?;
            let keys = self.keys.iter().map(|key| key.evaluate(&all).ok()?.into_array(all.num_rows()).ok());
            let runs = partition(&keys.collect::<Option<Vec<_>>>()?).ok()?.ranges();
            Some(runs.iter().map(|run| morsel.span.start + run.start as u64).collect())
        };
        // A key may fail for a block that has no row.
        changes().unwrap_or_else(|| morsel.span.heights().collect())
    }
}
