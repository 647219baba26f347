//! The small tables that come from the ledger's state or with a request.

use super::selection;
use crate::{QueryError, Snapshot};
use async_trait::async_trait;
use corvid::{Asset, Height};
use datafusion::arrow::array::{Array, ArrayBuilder, BinaryBuilder, StringBuilder};
use datafusion::arrow::array::{ArrayRef, BinaryArray, Int64Array, RecordBatch, StringArray};
use datafusion::arrow::datatypes::{DataType, Field, FieldRef, Schema, SchemaRef};
use datafusion::catalog::{MemTable, Session, TableProvider};
use datafusion::common::{Result, tree_node::TreeNodeRecursion};
use datafusion::logical_expr::{Expr, LogicalPlan, TableProviderFilterPushDown, TableType};
use datafusion::physical_plan::ExecutionPlan;
use futures::{FutureExt, future::BoxFuture};
use ledger::User;
use segment::OtherTable;
use sql::exact::convert::{convert, strict_cast};
use sql::exact::{ADDRESS, HASH, NUMERIC};
use sql::tables::Kind;
use std::{fmt, sync::Arc};

pub(super) const FUND: &str = "fund";

/// More rows than this are not held in memory at once. `GET /v1/gaps` pages through any number.
const MAX_GAP_ROWS: usize = 5_000_000;

type Columns = Result<Vec<ArrayRef>, QueryError>;

/// A table whose rows are made only if a query reads it. They come in one order.
struct Lazy {
    schema: SchemaRef,
    /// It may leave out rows that do not pass the filters.
    columns: Box<Maker>,
}

type Maker = dyn Fn(&[Expr]) -> BoxFuture<'static, Columns> + Send + Sync;

pub(super) fn lazy(fields: &[(&str, DataType)], columns: Box<Maker>) -> Arc<dyn TableProvider> {
    Kind::Registry.table(Lazy { schema: schema(fields), columns })
}

pub(super) fn schema(fields: &[(&str, DataType)]) -> SchemaRef {
    let fields = fields.iter().map(|(name, data_type)| Field::new(*name, data_type.clone(), true));
    Arc::new(Schema::new(fields.collect::<Vec<_>>()))
}

/// Converts each column to its type in `schema`.
pub(super) fn batch(schema: SchemaRef, columns: Vec<ArrayRef>) -> Result<RecordBatch, QueryError> {
    let typed = |(column, field): (&ArrayRef, &FieldRef)| match column.data_type() {
        // These have their width already, which Arrow checks.
        DataType::Binary => strict_cast(column, field.data_type()),
        _ => convert(column, field.data_type()),
    };
    let columns = columns.iter().zip(schema.fields()).map(typed);
    Ok(RecordBatch::try_new(schema.clone(), columns.collect::<Result<_, _>>()?)?)
}

impl fmt::Debug for Lazy {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.schema.fmt(f)
    }
}

#[async_trait]
impl TableProvider for Lazy {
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
        let rows = batch(self.schema(), (self.columns)(filters).await?)?;
        MemTable::try_new(self.schema(), vec![vec![rows]])?.scan(session, projection, &[], limit).await
    }
}

/// Takes the filters that name funds.
pub(super) fn pushdown_by_fund(filters: &[&Expr]) -> Vec<TableProviderFilterPushDown> {
    use TableProviderFilterPushDown::{Inexact, Unsupported};
    filters.iter().map(|filter| selection::texts(filter, FUND).map_or(Unsupported, |_| Inexact)).collect()
}

pub(super) fn texts<T: AsRef<str>>(values: impl Iterator<Item = Option<T>>) -> ArrayRef {
    Arc::new(values.collect::<StringArray>())
}

pub(super) fn bytes<T: AsRef<[u8]>>(values: impl Iterator<Item = Option<T>>) -> ArrayRef {
    Arc::new(values.collect::<BinaryArray>())
}

/// No block is ever that high, so capping keeps every comparison with one right.
pub(super) fn integers(values: impl Iterator<Item = Option<Height>>) -> ArrayRef {
    Arc::new(values.map(|value| Some(i64::try_from(value?).unwrap_or(i64::MAX))).collect::<Int64Array>())
}

/// Whether the plan reads `gaps` or `breaks`, whose rows are those of the moment, whatever the bound.
pub(crate) fn reads_present(plan: &LogicalPlan) -> Result<bool> {
    let mut reads = false;
    plan.apply_with_subqueries(|node| {
        if let LogicalPlan::TableScan(scan) = node {
            // A recursive query may have that name too.
            reads |= matches!(OtherTable::named(scan.table_name.table()), Some(OtherTable::Gaps | OtherTable::Breaks))
                && Kind::of(scan) == Some(Kind::Registry);
        }
        Ok(TreeNodeRecursion::Continue)
    })?;
    Ok(reads)
}

pub(crate) fn table(table: OtherTable, snapshot: &Snapshot, user: &User) -> Option<Arc<dyn TableProvider>> {
    use DataType::{Int64, Utf8};
    match table {
        OtherTable::Funds => Some(super::lists::funds(snapshot, user)),
        OtherTable::Tokens => Some(super::lists::tokens(snapshot)),
        OtherTable::Gaps => {
            let fields = [
                ("block", Int64),
                ("tx_index", Int64),
                ("event_index", Int64),
                ("kind", Utf8),
                ("last_block", Int64),
                ("block_hash", HASH),
                ("note", Utf8),
            ];
            let snapshot = snapshot.clone();
            Some(lazy(&fields, Box::new(move |_| gaps(snapshot.clone()).boxed())))
        }
        OtherTable::Breaks => super::breaks::table(snapshot, user),
        // It comes with a request.
        OtherTable::Books => None,
    }
}

async fn gaps(snapshot: Snapshot) -> Columns {
    let (mut gaps, mut after) = (Vec::new(), None);
    loop {
        let page = crate::gaps::gaps(&snapshot.view, snapshot.examine.as_ref(), after, MAX_GAP_ROWS - gaps.len()).await;
        gaps.extend(page.gaps);
        let Some(next) = page.next else { break };
        if gaps.len() == MAX_GAP_ROWS {
            return Err(QueryError::Limit(format!("there are over {MAX_GAP_ROWS} gaps: page through them over HTTP")));
        }
        after = Some(next.parse()?);
    }
    Ok(vec![
        integers(gaps.iter().map(|gap| Some(gap.block))),
        integers(gaps.iter().map(|gap| gap.tx_index.map(u64::from))),
        integers(gaps.iter().map(|gap| gap.event_index.map(u64::from))),
        texts(gaps.iter().map(|gap| Some(format!("{:?}", gap.kind).to_lowercase()))),
        integers(gaps.iter().map(|gap| Some(gap.last_block))),
        bytes(gaps.iter().map(|gap| gap.block_hash)),
        texts(gaps.iter().map(|gap| gap.note.as_ref())),
    ])
}

/// A table that one request brings along.
#[derive(Clone)]
pub struct Extra {
    pub name: String,
    pub rows: RecordBatch,
    /// If its headings could be a row of values: the refusal of a statement that reads it and names none of its columns.
    pub unless_named: Option<String>,
    /// Its columns that may not be ordered.
    pub guessed: Vec<sql::guessed_text::GuessedText>,
}

impl Extra {
    /// The table `books`, from each line's fund, asset and decimal amount.
    pub fn books(lines: impl IntoIterator<Item = (String, Asset, String)>) -> Result<Self, QueryError> {
        // A list of the lines would take several times the memory of their columns.
        let ([mut funds, mut amounts, mut ids], mut tokens): ([StringBuilder; 3], BinaryBuilder) = Default::default();
        for (fund, asset, amount) in lines {
            funds.append_value(fund);
            tokens.append_value(asset.token);
            amounts.append_value(amount);
            ids.append_option(asset.token_id.map(|id| id.to_string()));
        }
        let columns: [&mut dyn ArrayBuilder; 4] = [&mut funds, &mut tokens, &mut amounts, &mut ids];
        let mut columns = Vec::from(columns.map(ArrayBuilder::finish));
        columns.iter_mut().for_each(Array::shrink_to_fit);
        let schema =
            schema(&[("fund", DataType::Utf8), ("token", ADDRESS), ("amount", NUMERIC), ("token_id", NUMERIC)]);
        Ok(Self {
            name: OtherTable::Books.name().into(),
            rows: batch(schema, columns)?,
            unless_named: None,
            guessed: Vec::new(),
        })
    }
}
