//! A call as a table. One about all funds reads only those that the query's conditions name.

use super::{Call, Owner, PARTITIONS, Partition};
use crate::tables::registries::{FUND, batch, pushdown_by_fund, schema};
use crate::tables::selection;
use crate::threads::run_on;
use async_trait::async_trait;
use datafusion::arrow::compute::concat_batches;
use datafusion::arrow::datatypes::SchemaRef;
use datafusion::catalog::{MemTable, Session, TableProvider, streaming::StreamingTable};
use datafusion::common::Result;
use datafusion::logical_expr::{Expr, TableProviderFilterPushDown, TableType};
use datafusion::physical_plan::ExecutionPlan;
use futures::TryStreamExt;
use sql::tables::Function;
use std::sync::Arc;

impl Call {
    /// Itself for the funds that pass `filters`. The one fund of a call is read in any case, so that a misspelt one is refused.
    pub(super) fn narrowed(&self, filters: &[Expr]) -> Self {
        let mut call = self.clone();
        for named in filters.iter().filter_map(|it| selection::texts(it, FUND)).filter(|_| self.owners.len() > 1) {
            call.owners.retain(|owner| matches!(owner, Owner::Fund(fund) if named.contains(fund.as_str())));
        }
        call
    }
}

#[async_trait]
impl TableProvider for Call {
    fn schema(&self) -> SchemaRef {
        schema(&self.fields())
    }

    fn table_type(&self) -> TableType {
        TableType::View
    }

    fn supports_filters_pushdown(&self, filters: &[&Expr]) -> Result<Vec<TableProviderFilterPushDown>> {
        Ok(pushdown_by_fund(filters))
    }

    async fn scan(
        &self,
        session: &dyn Session,
        projection: Option<&[usize]>,
        filters: &[Expr],
        limit: Option<usize>,
    ) -> Result<Arc<dyn ExecutionPlan>> {
        let (call, schema) = (Arc::new(self.narrowed(filters)), self.schema());
        // These are made while the query is planned, so that their size is known, and they can narrow the scans that they are joined to.
        if self.function == Function::Holdings {
            let parts = run_on(&self.index.home, call.rows(0).try_collect::<Vec<_>>()).await?;
            let parts = parts.into_iter().map(|part| batch(schema.clone(), part.columns));
            let rows = concat_batches(&schema, &parts.collect::<Result<Vec<_>, _>>()?)?;
            return MemTable::try_new(schema, vec![vec![rows]])?.scan(session, projection, &[], limit).await;
        }
        let part = |nth| Arc::new(Partition { call: call.clone(), schema: schema.clone(), nth }) as _;
        let partitions = (0..if self.is_one_list() { 1 } else { PARTITIONS }).map(part).collect();
        StreamingTable::try_new(schema, partitions)?.scan(session, projection, &[], limit).await
    }
}
