//! A call as a table. One about all funds reads only those that the query's conditions name.

use super::{Call, Owner, PARTITIONS, Partition};
use crate::tables::registries::{FUND, pushdown_by_fund, schema};
use crate::tables::selection;
use async_trait::async_trait;
use datafusion::arrow::datatypes::SchemaRef;
use datafusion::catalog::{Session, TableProvider, streaming::StreamingTable};
use datafusion::common::Result;
use datafusion::logical_expr::{Expr, TableProviderFilterPushDown, TableType};
use datafusion::physical_plan::ExecutionPlan;
use std::sync::Arc;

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
        let mut call = self.clone();
        // The one fund of a call is read in any case, so that a misspelt one is refused.
        for named in filters.iter().filter_map(|it| selection::texts(it, FUND)).filter(|_| self.owners.len() > 1) {
            call.owners.retain(|owner| matches!(owner, Owner::Fund(fund) if named.contains(fund.as_str())));
        }
        let (call, schema) = (Arc::new(call), self.schema());
        let part = |nth| Arc::new(Partition { call: call.clone(), schema: schema.clone(), nth }) as _;
        let partitions = (0..if self.is_one_list() { 1 } else { PARTITIONS }).map(part).collect();
        StreamingTable::try_new(schema, partitions)?.scan(session, projection, &[], limit).await
    }
}
