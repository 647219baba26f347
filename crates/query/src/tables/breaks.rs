//! The table `breaks`: every register's, as they stand now. Under a closed period, they are those of its package.
//!
//! A scan reads a step at a time, in the order of the IDs, and only when the plan asks for more.

use super::registries::{FUND, batch, bytes, integers, pushdown_by_fund, schema, texts};
use super::selection;
use crate::{QueryError, Snapshot};
use async_trait::async_trait;
use datafusion::arrow::array::{ArrayRef, TimestampMicrosecondArray, new_null_array};
use datafusion::arrow::datatypes::{DataType, SchemaRef, TimeUnit};
use datafusion::catalog::{Session, TableProvider, streaming::StreamingTable};
use datafusion::common::Result;
use datafusion::execution::{SendableRecordBatchStream, TaskContext, memory_pool::MemoryConsumer};
use datafusion::logical_expr::{Expr, TableProviderFilterPushDown, TableType};
use datafusion::physical_plan::{ExecutionPlan, stream::RecordBatchStreamAdapter, streaming::PartitionStream};
use futures::{future::BoxFuture, stream};
use jiff::Timestamp;
use ledger::{PeriodName, User, View};
use sql::exact::{ADDRESS, HASH, NUMERIC};
use sql::tables::Kind;
use std::{collections::BTreeSet, fmt, sync::Arc};
use workpapers::{Finding, Row, SCAN_STEP_BYTES, ScanCursor};

/// A step's rows, in a list that may have doubled, and their columns.
const RESERVED_BYTES: usize = 3 * SCAN_STEP_BYTES;

/// The breaks that a user may see in a view: of some funds, or of all.
#[derive(Clone)]
pub struct BreaksScan {
    pub view: View,
    pub user: User,
    pub funds: Option<Arc<BTreeSet<String>>>,
    pub period: Option<PeriodName>,
}

type Step = BoxFuture<'static, Result<(Vec<Row>, Option<ScanCursor>), QueryError>>;

/// Gives a scan's first or next rows, and where it goes on. It may be called on any runtime.
pub type BreaksSource = Arc<dyn Fn(BreaksScan, Option<ScanCursor>) -> Step + Send + Sync>;

type Column = (&'static str, DataType, fn(&[Row]) -> ArrayRef);

fn text<T: ToString>(rows: &[Row], cell: impl Fn(&Row) -> Option<T>) -> ArrayRef {
    texts(rows.iter().map(|row| cell(row).map(|it| it.to_string())))
}

fn lower_case(name: impl std::fmt::Debug) -> Option<String> {
    Some(format!("{name:?}").to_lowercase())
}

fn times(rows: &[Row], cell: fn(&Row) -> Option<Timestamp>) -> ArrayRef {
    let times = TimestampMicrosecondArray::from_iter(rows.iter().map(|row| cell(row).map(Timestamp::as_microsecond)));
    Arc::new(times.with_timezone("UTC"))
}

fn found(rows: &[Row]) -> impl Iterator<Item = &Finding> {
    rows.iter().map(|row| &row.finding)
}

fn columns() -> [Column; 23] {
    use DataType::{Int64, Utf8};
    let time = || DataType::Timestamp(TimeUnit::Microsecond, Some("UTC".into()));
    [
        ("id", Utf8, |rows| text(rows, |it| Some(it.id))),
        ("register", Utf8, |rows| text(rows, |it| Some(it.register))),
        ("compared", Utf8, |rows| text(rows, |it| lower_case(it.compared))),
        ("run_block", Int64, |rows| integers(rows.iter().map(|it| Some(it.run_block)))),
        ("period", Utf8, |rows| text(rows, |it| it.period)),
        (FUND, Utf8, |rows| texts(found(rows).map(|it| Some(&it.fund)))),
        ("token", ADDRESS, |rows| bytes(found(rows).map(|it| Some(it.token)))),
        ("token_id", NUMERIC, |rows| text(rows, |it| it.finding.token_id.as_deref().copied())),
        ("wallet", ADDRESS, |rows| bytes(found(rows).map(|it| it.wallet))),
        ("kind", Utf8, |rows| texts(found(rows).map(|it| Some(&it.kind)))),
        ("state", Utf8, |rows| text(rows, |it| Some(it.state.name()))),
        ("books", NUMERIC, |rows| text(rows, |it| Some(it.finding.books.clone()))),
        ("chain", NUMERIC, |rows| text(rows, |it| Some(it.finding.chain.clone()))),
        ("difference", NUMERIC, |rows| text(rows, |it| Some(it.finding.difference.clone()))),
        ("tx_hash", HASH, |rows| bytes(found(rows).map(|it| it.tx_hash.as_deref()))),
        ("version", Int64, |rows| integers(rows.iter().map(|it| Some(it.version)))),
        ("opened_at", time(), |rows| times(rows, |it| Some(it.opened_at))),
        ("note", Utf8, |rows| texts(rows.iter().map(|it| it.note.as_ref()))),
        ("files", Int64, |rows| integers(rows.iter().map(|it| Some(it.files.len() as u64)))),
        ("explained_by", Utf8, |rows| texts(rows.iter().map(|it| it.explained_by.as_ref()))),
        ("explained_at", time(), |rows| times(rows, |it| it.explained_at)),
        ("approved_by", Utf8, |rows| texts(rows.iter().map(|it| it.approved_by.as_ref()))),
        ("approved_at", time(), |rows| times(rows, |it| it.approved_at)),
    ]
}

pub(crate) fn table(snapshot: &Snapshot, user: &User) -> Option<Arc<dyn TableProvider>> {
    let scan = BreaksScan { view: snapshot.view.clone(), user: user.clone(), funds: None, period: snapshot.ask.period };
    let schema = schema(&columns().map(|(name, data_type, _)| (name, data_type)));
    Some(Kind::Registry.table(Breaks { source: snapshot.breaks.clone()?, scan, schema, projection: None }))
}

#[derive(Clone)]
struct Breaks {
    source: BreaksSource,
    scan: BreaksScan,
    schema: SchemaRef,
    /// The other columns are left empty.
    projection: Option<Arc<[usize]>>,
}

impl fmt::Debug for Breaks {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("the breaks")
    }
}

impl Breaks {
    fn columns_of(&self, rows: &[Row]) -> Vec<ArrayRef> {
        let column = |(nth, (_, data_type, make)): (usize, Column)| {
            let is_read = self.projection.as_ref().is_none_or(|read| read.contains(&nth));
            if is_read { make(rows) } else { new_null_array(&data_type, rows.len()) }
        };
        columns().into_iter().enumerate().map(column).collect()
    }
}

#[async_trait]
impl TableProvider for Breaks {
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
        let mut narrowed = Self { projection: projection.map(Arc::from), ..self.clone() };
        let funds = filters.iter().find_map(|filter| selection::texts(filter, FUND));
        narrowed.scan.funds = funds.map(|funds| Arc::new(funds.into_iter().map(String::from).collect()));
        StreamingTable::try_new(self.schema.clone(), vec![Arc::new(narrowed)])?
            .scan(session, projection, &[], limit)
            .await
    }
}

impl PartitionStream for Breaks {
    fn schema(&self) -> &SchemaRef {
        &self.schema
    }

    fn execute(&self, task: Arc<TaskContext>) -> SendableRecordBatchStream {
        let memory = MemoryConsumer::new("breaks").register(task.memory_pool());
        let steps = stream::try_unfold(Some((self.clone(), memory, None)), async |state| {
            let Some((this, memory, cursor)) = state else { return Ok(None) };
            memory.try_resize(RESERVED_BYTES)?;
            let (rows, next) = (this.source)(this.scan.clone(), cursor).await?;
            let rows = batch(this.schema.clone(), this.columns_of(&rows))?;
            Ok(Some((rows, next.map(|next| (this, memory, Some(next))))))
        });
        Box::pin(RecordBatchStreamAdapter::new(self.schema.clone(), steps))
    }
}
