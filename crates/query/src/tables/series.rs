//! `generate_series` and `range`, with their ends kept where the check of limits can find them.

use crate::error::invalid;
use crate::exact::time::{INTERVAL, WALL_TIME, instant_type};
use crate::plan::times::{common_type, converted};
use async_trait::async_trait;
use datafusion::arrow::datatypes::{DataType, SchemaRef, TimeUnit};
use datafusion::catalog::{Session, TableFunction, TableFunctionArgs, TableFunctionImpl, TableProvider};
use datafusion::common::{Result, ScalarValue};
use datafusion::logical_expr::{Expr, TableType, cast, lit};
use datafusion::physical_plan::ExecutionPlan;
use std::sync::Arc;

#[derive(Debug)]
pub(crate) struct SeriesFunction(Arc<TableFunction>);

impl SeriesFunction {
    pub fn around(function: Arc<TableFunction>) -> Arc<TableFunction> {
        Arc::new(TableFunction::new(function.name().into(), Arc::new(Self(function))))
    }
}

impl TableFunctionImpl for SeriesFunction {
    fn call_with_args(&self, args: TableFunctionArgs) -> Result<Arc<dyn TableProvider>> {
        let mut written = with_one_type(args.exprs())?;
        if written.iter().any(goes_both_ways) {
            return invalid!("the parts of a series' step must have one sign: subtract from its values instead");
        }
        let rows = self.0.function().call_with_args(TableFunctionArgs::new(&written, args.session()))?;
        written.truncate(2);
        let data_type = rows.schema().field(0).data_type().clone();
        let mut ends: Vec<Expr> = written.into_iter().map(|end| cast(end, data_type.clone())).collect();
        // A range stops short of its last end.
        if let Some(last) = ends.last_mut().filter(|_| self.0.name() == "range") {
            *last = cast(cast(last.clone(), DataType::Int64) - lit(1i64), data_type);
        }
        Ok(Arc::new(Series { rows, ends }))
    }
}

/// DataFusion takes a series with a step such as `1 month -1 day` to fall, and so gives no rows.
fn goes_both_ways(step: &Expr) -> bool {
    let Some(ScalarValue::IntervalMonthDayNano(Some(step))) = step.as_literal() else { return false };
    let parts = [step.months.into(), step.days.into(), step.nanoseconds];
    parts.iter().any(|&part| part < 0) && parts.iter().any(|&part| part > 0)
}

/// A series of dates is one of times with a zone, as in PostgreSQL. DataFusion's take times only in nanoseconds.
fn with_one_type(args: &[Expr]) -> Result<Vec<Expr>> {
    let types: Vec<_> = args.iter().filter_map(Expr::as_literal).map(ScalarValue::data_type).collect();
    let Some(common) = types.get(..2).and_then(common_type).filter(|_| types.len() == args.len()) else {
        return Ok(args.to_vec());
    };
    let (time, zone) = if common == WALL_TIME { (common, None) } else { (instant_type(), Some("UTC".into())) };
    let in_nanoseconds = DataType::Timestamp(TimeUnit::Nanosecond, zone);
    let typed = |(nth, arg): (usize, &Expr)| {
        let (read_as, to) = if nth < 2 { (&time, &in_nanoseconds) } else { (&INTERVAL, &INTERVAL) };
        let read = converted(arg.clone(), &types[nth], read_as)?;
        read.as_literal().or(arg.as_literal()).map_or(Ok(arg.clone()), |value| value.cast_to(to).map(lit))
    };
    args.iter().enumerate().map(typed).collect()
}

#[derive(Debug)]
pub(crate) struct Series {
    rows: Arc<dyn TableProvider>,
    /// Constants, between which all its values lie.
    pub ends: Vec<Expr>,
}

#[async_trait]
impl TableProvider for Series {
    fn schema(&self) -> SchemaRef {
        self.rows.schema()
    }

    fn table_type(&self) -> TableType {
        self.rows.table_type()
    }

    async fn scan(
        &self,
        session: &dyn Session,
        projection: Option<&Vec<usize>>,
        filters: &[Expr],
        limit: Option<usize>,
    ) -> Result<Arc<dyn ExecutionPlan>> {
        self.rows.scan(session, projection, filters, limit).await
    }
}
