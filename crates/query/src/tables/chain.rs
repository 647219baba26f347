//! A table whose rows come from segments, cut off at the bound.

use super::morsels::{Morsels, stored};
use super::scan::{Reading, ScanExec, Source, sql_schema, with_leg};
use super::{located, selection};
use crate::bound::blocks_through;
use crate::{QueryError, Snapshot};
use async_trait::async_trait;
use corvid::{Height, Span};
use datafusion::arrow::datatypes::SchemaRef;
use datafusion::catalog::{Session, TableProvider};
use datafusion::common::Result;
use datafusion::logical_expr::{Expr, TableProviderFilterPushDown, TableType};
use datafusion::physical_plan::ExecutionPlan;
use locator::Spans;
use segment::{AnyOf, Table};
use std::{fmt, sync::Arc};

pub(crate) struct ChainTable {
    snapshot: Snapshot,
    table: Arc<Table>,
    schema: SchemaRef,
    legs: usize,
}

impl ChainTable {
    pub fn new(snapshot: Snapshot, table: Arc<Table>) -> Self {
        Self { snapshot, schema: sql_schema(&table), table, legs: 1 }
    }

    /// With each row once for each of `legs`. Its scans must ask for the leg's number last.
    pub(super) fn in_legs(&self, legs: usize) -> Option<Self> {
        let (snapshot, table) = (self.snapshot.clone(), self.table.clone());
        (self.legs == 1).then(|| Self { snapshot, table, schema: with_leg(&self.schema, legs), legs })
    }

    /// Provisional `blocks` lists every record, across holes too.
    fn is_unbounded(&self) -> bool {
        let ask = self.snapshot.ask;
        self.table.name == "blocks" && ask.provisional && ask.at.is_none() && !self.snapshot.view.is_restoring()
    }

    /// Whether the scan itself leaves only the rows that pass.
    fn applies(&self, filter: &Expr) -> bool {
        selection::blocks(filter).is_exact
            || (selection::times(filter).is_exact && !self.is_unbounded())
            || selection::values(filter, &self.table).is_some_and(|values| values.is_exact)
    }

    /// The blocks within the bound that `filters` leave.
    async fn spans(&self, filters: &[Expr]) -> Result<Spans, QueryError> {
        let narrow = |select: fn(&Expr) -> selection::Passing<Spans>| {
            filters.iter().fold(Spans::all(), |spans, filter| spans.intersect(&select(filter).values))
        };
        if self.is_unbounded() {
            return Ok(narrow(selection::blocks));
        }
        let end = self.snapshot.bound()?.block + 1;
        let mut timely = Vec::new();
        for times in narrow(selection::times).0 {
            timely.push(Span::new(
                self.blocks_before(times.start, end).await?,
                self.blocks_before(times.end, end).await?,
            ));
        }
        Ok(narrow(selection::blocks).intersect(&Spans::union(timely)))
    }

    async fn blocks_before(&self, time: u64, end: Height) -> Result<Height, QueryError> {
        let last_milli = i64::try_from(time).unwrap_or(i64::MAX) - 1;
        blocks_through(&self.snapshot.view, &*self.snapshot.store, end, last_milli).await
    }

    fn morsels(&self, spans: Spans) -> Result<Morsels, QueryError> {
        if let [span] = spans.0[..]
            && let Some(morsels) = Morsels::unlisted(&self.snapshot.view, span)
        {
            return Ok(morsels);
        }
        let mut morsels = Vec::new();
        for span in spans.0 {
            let first = morsels.len();
            morsels.extend(stored(&self.snapshot.view, span));
            if !self.is_unbounded()
                && morsels[first..].iter().map(|morsel| morsel.span.len()).sum::<u64>() != span.len()
            {
                return Err(QueryError::Unavailable(format!("some of the blocks {span} are not stored")));
            }
        }
        Ok(morsels.into_iter().collect())
    }
}

impl fmt::Debug for ChainTable {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(&self.table.name)
    }
}

#[async_trait]
impl TableProvider for ChainTable {
    fn schema(&self) -> SchemaRef {
        self.schema.clone()
    }

    fn table_type(&self) -> TableType {
        TableType::Base
    }

    fn supports_filters_pushdown(&self, filters: &[&Expr]) -> Result<Vec<TableProviderFilterPushDown>> {
        use TableProviderFilterPushDown::{Exact, Inexact};
        Ok(filters.iter().map(|filter| if self.applies(filter) { Exact } else { Inexact }).collect())
    }

    async fn scan(
        &self,
        session: &dyn Session,
        projection: Option<&[usize]>,
        filters: &[Expr],
        limit: Option<usize>,
    ) -> Result<Arc<dyn ExecutionPlan>> {
        let any_of = filters.iter().filter_map(|filter| selection::values(filter, &self.table));
        let any_of: Vec<AnyOf> = any_of.map(|passing| passing.values).collect();
        let spans = located::blocks(&self.snapshot, &self.table, self.spans(filters).await?, &any_of).await?;
        let mut columns =
            projection.map(<[usize]>::to_vec).unwrap_or_else(|| (0..self.schema.fields().len()).collect());
        columns.pop_if(|_| self.legs > 1);
        let reading = Reading {
            decoder: self.snapshot.decoder.version(),
            table: self.table.name.clone(),
            columns,
            legs: self.legs,
            any_of: any_of.into_iter().map(|filter| (filter.columns, filter.values)).collect(),
            order: None,
            wanted: limit,
            signed_end: self.snapshot.view.log.certified_end(),
        };
        let source = Source { store: self.snapshot.store.clone(), view: self.snapshot.view.clone() };
        let morsels = self.morsels(spans)?;
        let scan = ScanExec::new(source, reading, morsels, session.config().target_partitions())?;
        Ok(Arc::new(scan.searched_by(&self.snapshot.holders).counted().await?))
    }
}
