//! What the front end knows of a table beside its columns, and the functions that give tables.

pub mod calls;
pub mod series;

use crate::watermark::End;
use async_trait::async_trait;
use datafusion::arrow::datatypes::SchemaRef;
use datafusion::catalog::{Session, TableProvider, default_table_source::source_as_provider};
use datafusion::logical_expr::{Expr, TableProviderFilterPushDown, TableScan, TableType};
use datafusion::{common::Result, physical_plan::ExecutionPlan};
use std::sync::Arc;

/// One that reads the holdings index.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Function {
    Holdings,
    FundBalances,
    WalletBalances,
    Statement,
    Movements,
}

pub const FUNCTIONS: [(&str, Function); 5] = [
    ("holdings", Function::Holdings),
    ("fund_balances", Function::FundBalances),
    ("wallet_balances", Function::WalletBalances),
    ("statement", Function::Statement),
    ("movements", Function::Movements),
];

pub fn is_index_function(name: &str) -> bool {
    FUNCTIONS.iter().any(|&(own, _)| own == name)
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Kind {
    /// Its rows come from blocks, and begin with their position.
    Chain,
    /// Its rows come from the holdings index. Its `block` may no more be limited past W than that of the chain's tables.
    Index {
        /// Only then do its rows come in one order. Several lists are read at once.
        is_one_list: bool,
        /// Where the call says that its rows end, so that later blocks cannot change them.
        end: Option<End>,
    },
    /// One fund's balances at the bound, which are made while the query is planned. They are few, and come in one order.
    Holdings,
    /// Its rows are few, and come in one order.
    Registry,
}

impl Kind {
    pub fn of(scan: &TableScan) -> Option<Self> {
        Some(source_as_provider(&scan.source).ok()?.downcast_ref::<Table>()?.kind)
    }

    pub fn table(self, rows: impl TableProvider) -> Arc<dyn TableProvider> {
        Arc::new(Table { kind: self, rows: Box::new(rows) })
    }
}

#[derive(Debug)]
pub struct Table {
    kind: Kind,
    pub rows: Box<dyn TableProvider>,
}

#[async_trait]
impl TableProvider for Table {
    fn schema(&self) -> SchemaRef {
        self.rows.schema()
    }

    fn table_type(&self) -> TableType {
        self.rows.table_type()
    }

    fn supports_filters_pushdown(&self, filters: &[&Expr]) -> Result<Vec<TableProviderFilterPushDown>> {
        self.rows.supports_filters_pushdown(filters)
    }

    async fn scan(
        &self,
        session: &dyn Session,
        projection: Option<&[usize]>,
        filters: &[Expr],
        limit: Option<usize>,
    ) -> Result<Arc<dyn ExecutionPlan>> {
        self.rows.scan(session, projection, filters, limit).await
    }
}
