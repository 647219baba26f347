//! `generate_series`, with its ends kept where the check of limits can find them.

use crate::error::invalid;
use crate::exact::time::{INTERVAL, WALL_TIME, added, instant_type};
use crate::exact::{WHOLE, is_whole, zone::Zone};
use crate::lower::times::{common_type, converted, text_of};
use crate::lower::{widths::is_int4, zones::localize_expr};
use async_trait::async_trait;
use datafusion::arrow::array::{RecordBatch, TimestampNanosecondArray};
use datafusion::arrow::datatypes::{DataType, SchemaRef, TimeUnit};
use datafusion::catalog::{MemTable, Session, TableFunction, TableFunctionArgs, TableFunctionImpl, TableProvider};
use datafusion::common::{DFSchema, Result, ScalarValue};
use datafusion::logical_expr::{Expr, ExprSchemable, TableType, cast, lit};
use datafusion::physical_plan::ExecutionPlan;
use std::sync::Arc;

pub(super) const NAME: &str = "generate_series";
/// The ends and the step. [`with_one_type`] may add the name of a zone.
const MAX_ARGUMENTS: usize = 3;

#[derive(Debug)]
pub struct SeriesFunction(Arc<TableFunction>);

impl SeriesFunction {
    pub fn around(function: Arc<TableFunction>) -> Arc<TableFunction> {
        Arc::new(TableFunction::new(function.name().into(), Arc::new(Self(function))))
    }
}

impl TableFunctionImpl for SeriesFunction {
    fn call_with_args(&self, args: TableFunctionArgs) -> Result<Arc<dyn TableProvider>> {
        let mut written = args.exprs().to_vec();
        let zone = written.split_off(written.len().min(MAX_ARGUMENTS)).pop();
        if written.iter().any(|arg| arg.as_literal().is_none()) {
            return invalid!(Unsupported: "the ends and the step of a series must be constants that can be worked out");
        } else if written.iter().any(goes_both_ways) {
            return invalid!(
                Unsupported: "the parts of a series' step must have one sign: subtract from its values instead"
            );
        }
        // DataFusion takes no NULL that has the type of an integer.
        written
            .iter_mut()
            .filter(|arg| **arg == lit(ScalarValue::Int64(None)))
            .for_each(|arg| *arg = lit(ScalarValue::Null));
        let rows = self.0.function().call_with_args(TableFunctionArgs::new(&written, args.session()))?;
        let zone = zone.as_ref().and_then(text_of);
        let times = match zone {
            Some(zone) => on_calendar(&written, &Zone::new(zone)?)?,
            None => on_calendar(&written, &Zone::new("UTC")?).unwrap_or(None),
        };
        // The last step may fall well short of the written end.
        if let Some(&last) = times.iter().flatten().last()
            && let Expr::Literal(ScalarValue::TimestampNanosecond(end, _), _) = &mut written[1]
        {
            *end = Some(last);
        }
        let rows = match times.filter(|_| zone.is_some()) {
            Some(times) => table_of(times, rows.schema())?,
            None => rows,
        };
        written.truncate(2);
        let data_type = rows.schema().field(0).data_type().clone();
        let ends: Vec<Expr> = written.into_iter().map(|end| cast(end, data_type.clone())).collect();
        Ok(Arc::new(Series { rows, ends }))
    }
}

/// DataFusion takes a series with a step such as `1 month -1 day` to fall, and so gives no rows.
fn goes_both_ways(step: &Expr) -> bool {
    let Some(ScalarValue::IntervalMonthDayNano(Some(step))) = step.as_literal() else { return false };
    let parts = [step.months.into(), step.days.into(), step.nanoseconds];
    parts.iter().any(|&part| part < 0) && parts.iter().any(|&part| part > 0)
}

/// A series of days or months of a zone, which has at most the 213,504 days that nanoseconds span. DataFusion's would end at
/// the first time that the clocks skip or repeat.
fn on_calendar(args: &[Expr], zone: &Zone) -> Result<Option<Vec<i64>>> {
    use ScalarValue::{IntervalMonthDayNano as Step, TimestampNanosecond as End};
    let values: Vec<_> = args.iter().filter_map(Expr::as_literal).collect();
    let [&End(Some(first), _), &End(Some(last), _), &Step(Some(step))] = values[..] else { return Ok(None) };
    let sign = i64::from(step.months.signum() + step.days.signum()).signum();
    if sign == 0 {
        return Ok(None);
    }
    let (mut times, mut time) = (Vec::new(), first / 1000);
    while (last / 1000 - time) * sign >= 0 {
        times.push(time * 1000);
        time = match added(time, step, 1, zone) {
            Ok(next) if (next - time) * sign > 0 => next,
            _ => return invalid!(Unsupported: "a series cannot take this step in {}", zone.name()),
        };
    }
    Ok(Some(times))
}

fn table_of(times: Vec<i64>, schema: SchemaRef) -> Result<Arc<dyn TableProvider>> {
    let times = TimestampNanosecondArray::from(times).with_data_type(schema.field(0).data_type().clone());
    let rows = RecordBatch::try_new(schema.clone(), vec![Arc::new(times)])?;
    Ok(Arc::new(MemTable::try_new(schema, vec![vec![rows]])?))
}

/// The arguments as DataFusion takes them, and the type that PostgreSQL gives to the values, if that is another.
/// A series of dates is one of times with a zone.
pub(super) fn with_one_type(args: Vec<Expr>, zone: &Zone) -> Result<(Vec<Expr>, Option<DataType>)> {
    let schema = DFSchema::empty();
    let local = |arg| localize_expr(arg, zone, &schema).map(|arg| arg.data);
    let types = args.iter().map(|arg| arg.get_type(&schema)).collect::<Result<Vec<_>>>()?;
    let Some(common) = types.get(..2).and_then(common_type) else {
        let narrow = args.iter().all(|arg| is_int4(arg, &[])).then_some(DataType::Int32);
        let widened = |(arg, from)| local(if is_whole(from) { cast(arg, DataType::Int64) } else { arg });
        let args = args.into_iter().zip(&types).map(widened).collect::<Result<_>>()?;
        return Ok((args, types.contains(&WHOLE).then_some(WHOLE).or(narrow)));
    };
    let time = if common == WALL_TIME { WALL_TIME } else { instant_type() };
    let stepped = DataType::Timestamp(TimeUnit::Nanosecond, (time != WALL_TIME).then(|| "UTC".into()));
    let typed = |(nth, arg): (usize, Expr)| match nth {
        0 | 1 => Ok(cast(local(converted(arg, &types[nth], &time)?)?, stepped.clone())),
        _ => local(converted(arg, &types[nth], &INTERVAL)?),
    };
    let zone = (time != WALL_TIME && !zone.is_utc() && args.len() == MAX_ARGUMENTS).then(|| Ok(lit(zone.name())));
    Ok((args.into_iter().enumerate().map(typed).chain(zone).collect::<Result<_>>()?, Some(time)))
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
        projection: Option<&[usize]>,
        filters: &[Expr],
        limit: Option<usize>,
    ) -> Result<Arc<dyn ExecutionPlan>> {
        self.rows.scan(session, projection, filters, limit).await
    }
}
