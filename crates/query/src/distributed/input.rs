//! The leaves of a fragment that are not scans, and guesses at how much a fragment gives.

use super::{Batches, Plan, exchange::Exchange};
use crate::tables::scan::leaf_plan;
use datafusion::arrow::datatypes::{DataType, FieldRef, SchemaRef};
use datafusion::common::stats::Precision;
use datafusion::common::tree_node::{TreeNode, TreeNodeRecursion};
use datafusion::common::{Result, Statistics, internal_err};
use datafusion::execution::{SendableRecordBatchStream, TaskContext};
use datafusion::physical_expr::{EquivalenceProperties, PhysicalExpr};
use datafusion::physical_plan::aggregates::AggregateExec;
use datafusion::physical_plan::execution_plan::{Boundedness, EmissionType};
use datafusion::physical_plan::{DisplayAs, DisplayFormatType, ExecutionPlan, Partitioning, PlanProperties};
use datafusion::physical_plan::{StatisticsArgs, StatisticsContext, stream::RecordBatchStreamAdapter};
use datafusion::physical_plan::{filter::FilterExec, union::UnionExec};
use futures::TryStreamExt;
use std::{fmt, sync::Arc};

/// A guess at the size of a value whose type has none.
const VALUE_BYTES: usize = 32;

pub(super) enum Origin {
    /// While a fragment is planned. Each part reads its own hashes of the exchange, or else the whole.
    Exchange { exchange: Arc<Exchange>, is_whole: bool },
    /// While it is sent: the nth of its inputs.
    Nth(usize),
    /// While it runs.
    Rows(Box<dyn Fn() -> Batches + Send + Sync>),
}

pub(super) struct InputExec {
    pub origin: Origin,
    rows: usize,
    properties: Arc<PlanProperties>,
}

impl InputExec {
    pub fn plan(schema: SchemaRef, rows: usize, origin: Origin) -> Plan {
        Arc::new(Self { origin, rows, properties: unordered(schema, 1) })
    }

    pub fn origin(step: &Plan) -> Option<&Origin> {
        Some(&step.downcast_ref::<Self>()?.origin)
    }

    /// The sum of `measure` over those of `plan`.
    pub fn total(plan: &Plan, measure: impl Fn(&Origin) -> usize) -> usize {
        let mut total = 0;
        let visit = |step: &Plan| {
            total += Self::origin(step).map_or(0, &measure);
            Ok(TreeNodeRecursion::Continue)
        };
        plan.apply(visit).expect("the visit cannot fail");
        total
    }
}

/// The properties of a leaf that promises nothing.
pub(crate) fn unordered(schema: SchemaRef, partitions: usize) -> Arc<PlanProperties> {
    let (known, partitions) = (EquivalenceProperties::new(schema), Partitioning::UnknownPartitioning(partitions));
    Arc::new(PlanProperties::new(known, partitions, EmissionType::Incremental, Boundedness::Bounded))
}

pub(crate) fn about(plan: &dyn ExecutionPlan, rows: usize) -> Result<Arc<Statistics>> {
    Ok(Arc::new(Statistics::new_unknown(&plan.schema()).with_num_rows(Precision::Inexact(rows))))
}

/// Good only for telling which of two plans gives more.
pub(super) fn guessed_rows(plan: &Plan) -> usize {
    let inputs = plan.children().into_iter().map(guessed_rows);
    if plan.is::<UnionExec>() {
        return inputs.fold(0, usize::saturating_add);
    }
    let known =
        || StatisticsContext::new().compute(&**plan, &StatisticsArgs::new()).ok()?.num_rows.get_value().copied();
    let is_total = plan.downcast_ref::<AggregateExec>().is_some_and(|step| step.group_expr().is_true_no_grouping());
    let most = if is_total { Some(1) } else { plan.fetch() };
    let rows = inputs.max().or_else(known).unwrap_or(0).min(most.unwrap_or(usize::MAX));
    if plan.is::<FilterExec>() || plan.is::<AggregateExec>() { rows.div_ceil(2) } else { rows }
}

pub(super) fn guessed_bytes(plan: &Plan) -> usize {
    guessed_rows(plan).saturating_mul(row_bytes(plan))
}

pub(super) fn row_bytes(plan: &Plan) -> usize {
    let width = |field: &FieldRef| match *field.data_type() {
        DataType::FixedSizeBinary(bytes) => bytes as usize,
        ref other => other.primitive_width().unwrap_or(VALUE_BYTES),
    };
    1 + plan.schema().fields().iter().map(width).sum::<usize>()
}

impl fmt::Debug for InputExec {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match &self.origin {
            Origin::Exchange { exchange, is_whole: true } => write!(f, "Broadcast <- {}", exchange.description),
            Origin::Exchange { exchange, .. } => {
                write!(f, "Shuffle: by={:?} <- {}", exchange.keys, exchange.description)
            }
            Origin::Nth(_) | Origin::Rows(_) => f.write_str("InputExec"),
        }
    }
}

impl DisplayAs for InputExec {
    fn fmt_as(&self, _: DisplayFormatType, f: &mut fmt::Formatter) -> fmt::Result {
        write!(f, "{self:?}")
    }
}

impl ExecutionPlan for InputExec {
    leaf_plan!("InputExec");

    fn execute(&self, _: usize, _: Arc<TaskContext>) -> Result<SendableRecordBatchStream> {
        let Origin::Rows(rows) = &self.origin else { return internal_err!("an input runs only in a task") };
        Ok(Box::pin(RecordBatchStreamAdapter::new(self.schema(), rows().err_into())))
    }

    fn partition_statistics(&self, _: Option<usize>) -> Result<Arc<Statistics>> {
        about(self, self.rows)
    }
}
