//! The tables `funds` and `tokens`. A list may have millions of rows, so a long one is read in steps.

use super::registries::{FUND, batch, bytes, integers, pushdown_by_fund, schema, texts};
use super::{scan::leaf_plan, selection};
use crate::Snapshot;
use crate::distributed::input::{about, unordered};
use async_trait::async_trait;
use corvid::Address;
use datafusion::arrow::array::{ArrayRef, RecordBatch};
use datafusion::arrow::datatypes::{DataType::Int64, DataType::Utf8, SchemaRef};
use datafusion::catalog::{MemTable, Session, TableProvider};
use datafusion::common::{Result, Statistics, tree_node::TreeNodeRecursion};
use datafusion::execution::{SendableRecordBatchStream, TaskContext};
use datafusion::logical_expr::{Expr, TableProviderFilterPushDown, TableType};
use datafusion::physical_plan::{DisplayAs, DisplayFormatType, ExecutionPlan, PhysicalExpr, PlanProperties};
use datafusion::physical_plan::{coop::cooperative, stream::RecordBatchStreamAdapter};
use ledger::{Ownership, Token, User};
use sql::{exact::ADDRESS, tables::Kind};
use std::{fmt, sync::Arc};

/// Up to so many rows are made while the query is planned, which then knows their exact number.
const WHOLE_ROWS: usize = 1 << 17;
const STEP_ROWS: usize = 1 << 13;

type Rows<R> = Box<dyn Iterator<Item = R> + Send>;
/// It may leave out rows that do not pass the filters. They come in one order.
type Reader<R> = dyn Fn(&[Expr]) -> Rows<R> + Send + Sync;

#[derive(Clone)]
struct List<R> {
    schema: SchemaRef,
    rows: Arc<Reader<R>>,
    columns: fn(&[R]) -> Vec<ArrayRef>,
    /// About the number of rows, for the choice of a plan. It counts no fund that the user may not see.
    most_rows: Arc<dyn Fn() -> usize + Send + Sync>,
}

struct ListExec {
    steps: Box<dyn Fn() -> Rows<Result<RecordBatch>> + Send + Sync>,
    most_rows: usize,
    properties: Arc<PlanProperties>,
}

pub(super) fn funds(snapshot: &Snapshot, user: &User) -> Arc<dyn TableProvider> {
    let (list, version, user) = (snapshot.view.funds.clone(), snapshot.stamp.funds_version, Arc::new(user.clone()));
    let (counted, reader) = (list.clone(), user.clone());
    let most_rows =
        Arc::new(move || counted.iter(version).filter(|(fund, _)| reader.may_see(fund)).map(|it| it.1.len()).sum());
    let rows = move |filters: &[Expr]| -> Rows<(Arc<str>, Ownership)> {
        let (list, user) = (list.clone(), user.clone());
        let funds: Rows<_> = match filters.iter().find_map(|filter| selection::texts(filter, FUND)) {
            Some(names) => {
                let names = Vec::from_iter(names.into_iter().map(String::from));
                Box::new(names.into_iter().filter_map(move |name| list.get(&name, version).map(|it| (name, it.1))))
            }
            None => Box::new(list.into_listed(version)),
        };
        Box::new(funds.filter(move |(fund, _)| user.may_see(fund)).flat_map(|(fund, wallets)| {
            let fund = Arc::<str>::from(fund);
            (0..wallets.len()).map(move |nth| (fund.clone(), wallets[nth]))
        }))
    };
    let columns = |rows: &[(Arc<str>, Ownership)]| {
        vec![
            texts(rows.iter().map(|(fund, _)| Some(fund))),
            bytes(rows.iter().map(|(_, held)| Some(held.wallet))),
            integers(rows.iter().map(|(_, held)| Some(held.from_block))),
            integers(rows.iter().map(|(_, held)| held.to_block)),
        ]
    };
    let schema = schema(&[(FUND, Utf8), ("wallet", ADDRESS), ("from_block", Int64), ("to_block", Int64)]);
    Kind::Registry.table(List { schema, rows: Arc::new(rows), columns, most_rows })
}

pub(super) fn tokens(snapshot: &Snapshot) -> Arc<dyn TableProvider> {
    let (list, version) = (snapshot.view.tokens.clone(), snapshot.stamp.tokens_version);
    let counted = list.clone();
    let most_rows = Arc::new(move || counted.iter(version).count());
    let rows = move |_: &[Expr]| -> Rows<_> { Box::new(list.clone().into_listed(version)) };
    let columns = |rows: &[(Address, Token)]| {
        vec![
            bytes(rows.iter().map(|(address, _)| Some(address))),
            texts(rows.iter().map(|(_, token)| Some(&token.symbol))),
            integers(rows.iter().map(|(_, token)| Some(token.decimals.into()))),
        ]
    };
    let schema = schema(&[("token", ADDRESS), ("symbol", Utf8), ("decimals", Int64)]);
    Kind::Registry.table(List { schema, rows: Arc::new(rows), columns, most_rows })
}

impl<R> List<R> {
    fn batch(&self, rows: &[R]) -> Result<RecordBatch> {
        Ok(batch(self.schema.clone(), (self.columns)(rows))?)
    }
}

impl<R> fmt::Debug for List<R> {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.schema.fmt(f)
    }
}

#[async_trait]
impl<R: Clone + Send + 'static> TableProvider for List<R> {
    fn schema(&self) -> SchemaRef {
        self.schema.clone()
    }

    fn table_type(&self) -> TableType {
        TableType::Base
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
        let first = Vec::from_iter((self.rows)(filters).take(WHOLE_ROWS + 1));
        if first.len() <= WHOLE_ROWS {
            let table = MemTable::try_new(self.schema(), vec![vec![self.batch(&first)?]])?;
            return table.scan(session, projection, &[], limit).await;
        }
        let read = projection.map_or_else(|| Arc::from_iter(0..self.schema.fields().len()), Arc::<[_]>::from);
        let properties = unordered(self.schema.project(&read)?.into(), 1);
        let (list, filters) = (self.clone(), filters.to_vec());
        let steps = move || -> Rows<_> {
            let (list, read, mut rows) = (list.clone(), read.clone(), (list.rows)(&filters).fuse());
            Box::new(std::iter::from_fn(move || {
                let step = Vec::from_iter(rows.by_ref().take(STEP_ROWS));
                (!step.is_empty()).then(|| Ok(list.batch(&step)?.project(&read)?))
            }))
        };
        Ok(Arc::new(ListExec { steps: Box::new(steps), most_rows: (self.most_rows)(), properties }))
    }
}

impl fmt::Debug for ListExec {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("ListExec")
    }
}

impl DisplayAs for ListExec {
    fn fmt_as(&self, _: DisplayFormatType, f: &mut fmt::Formatter) -> fmt::Result {
        write!(f, "{self:?}")
    }
}

impl ExecutionPlan for ListExec {
    leaf_plan!("ListExec");

    fn execute(&self, _: usize, _: Arc<TaskContext>) -> Result<SendableRecordBatchStream> {
        Ok(Box::pin(cooperative(RecordBatchStreamAdapter::new(self.schema(), futures::stream::iter((self.steps)())))))
    }

    fn partition_statistics(&self, _: Option<usize>) -> Result<Arc<Statistics>> {
        about(self, self.most_rows)
    }
}
