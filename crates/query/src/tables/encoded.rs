//! A scan for an aggregate that stands directly on it, and takes some columns [encoded](segment::Encoded).

use super::scan::{Morsel, Reading, ScanExec, Source};
use crate::QueryError;
use datafusion::arrow::array::{Int64Array, RecordBatch};
use datafusion::{arrow::datatypes::SchemaRef, common::Result};
use futures::{StreamExt, TryStreamExt, stream, stream::BoxStream};
use segment::{Encoded, Encodings};
use std::{collections::BTreeSet, sync::Arc};
use tokio::sync::OnceCell;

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
    /// A row for each run of [`Encoded::blocks`], if any column is wanted so.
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
        Ok(Self { whole: scan.clone(), plain: only(plain)?, runs: only(runs)?, encodings })
    }

    /// Those of [`EncodedRows::plain`] and [`EncodedRows::runs`].
    pub fn schemas(&self) -> [&SchemaRef; 2] {
        [&self.plain.read_schema, &self.runs.read_schema]
    }

    pub fn execute(self, partition: usize) -> BoxStream<'static, Result<EncodedRows>> {
        let (morsels, this) = (self.whole.morsels_of(partition), Arc::new(self));
        stream::iter(morsels).flat_map(move |morsel| this.clone().read(morsel)).err_into().boxed()
    }

    fn read(self: Arc<Self>, morsel: Morsel) -> BoxStream<'static, Result<EncodedRows, QueryError>> {
        let (Source { store, view }, scan) = (self.whole.source.clone(), Arc::new(self.plain.of_segment(&morsel)));
        let found = segment::scan_encoded(store, view, morsel.segment.clone(), scan.clone(), self.encodings);
        let read = Arc::new((self, morsel, scan, OnceCell::new()));
        let to_sql = move |(batch, encoded): (RecordBatch, Encoded)| {
            let read = read.clone();
            async move {
                let (this, morsel, scan, times) = &*read;
                let times = times.get_or_try_init(|| this.whole.times(morsel)).await?;
                let runs = this.encodings.blocks.then(|| {
                    let blocks = Int64Array::from_iter_values(encoded.blocks.iter().map(|&(block, _)| block as i64));
                    let blocks = RecordBatch::try_from_iter([("block", Arc::new(blocks) as _)])?;
                    this.runs.to_sql(&blocks, &[0], morsel, times)
                });
                let plain = this.plain.to_sql(&batch, &scan.projection, morsel, times)?;
                Ok(EncodedRows { plain, runs: runs.transpose()?, encoded })
            }
        };
        found.map_err(QueryError::unavailable).and_then(to_sql).boxed()
    }
}
