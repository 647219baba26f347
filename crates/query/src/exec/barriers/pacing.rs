//! Keeps any step from holding a thread that other queries need, or going on once its own has ended.
//!
//! A query stops, and others get its thread, only where it yields. So each step that can give batches one after another
//! yields between them by the clock. A join can also compare pairs for long and give nothing. That one is run beside the
//! runtime's threads, and its condition looks whether it has been stopped.

use super::{Barrier, BarrierExec, Plan};
use crate::engine::BATCH_ROWS;
use crate::threads::{forward, preemptible, produce_on};
use datafusion::arrow::{array::RecordBatch, datatypes::Schema};
use datafusion::common::tree_node::Transformed;
use datafusion::common::{JoinType, Result};
use datafusion::execution::{SendableRecordBatchStream, TaskContext};
use datafusion::logical_expr::ColumnarValue;
use datafusion::physical_expr::{PhysicalExpr, expressions::lit};
use datafusion::physical_plan::joins::{
    HashJoinExec, NestedLoopJoinExec, NestedLoopJoinExecBuilder, utils::JoinFilter,
};
use datafusion::physical_plan::{coop::CooperativeExec, filter::FilterExec, projection::ProjectionExec};
use datafusion::physical_plan::{metrics::SplitMetrics, stream::BatchSplitStream};
use futures::{Stream, StreamExt, stream};
use sql::stop;
use std::time::{Duration, Instant};
use std::{fmt, sync::Arc};
use tokio::runtime::Handle;

const TIME_SLICE: Duration = Duration::from_millis(5);

pub(super) fn paced(step: Plan) -> Result<Transformed<Plan>> {
    let follows_input = step.is::<ProjectionExec>()
        || step.is::<FilterExec>()
        || step.is::<BarrierExec>()
        || step.is::<CooperativeExec>();
    let (step, barrier) = match with_stoppable_condition(&step)? {
        Some(join) => (join, Barrier::Aside),
        None if follows_input => return Ok(Transformed::no(step)),
        None => (step, Barrier::Yielding),
    };
    Ok(Transformed::yes(Arc::new(BarrierExec::new(step, barrier))))
}

/// `step`, if it is a join that does not give every pair that it looks at.
fn with_stoppable_condition(step: &Plan) -> Result<Option<Plan>> {
    let stoppable = |kind: &JoinType, condition: Option<&JoinFilter>| {
        let gives_pairs = matches!(kind, JoinType::Inner | JoinType::Left | JoinType::Right | JoinType::Full);
        let always = || JoinFilter::new(lit(true), Vec::new(), Arc::new(Schema::empty()));
        let condition = condition.cloned().or_else(|| (!gives_pairs).then(always))?;
        let test = Arc::new(Stoppable([condition.expression().clone()]));
        Some(JoinFilter::new(test, condition.column_indices().into(), condition.schema().clone()))
    };
    if let Some(join) = step.downcast_ref::<HashJoinExec>()
        && let Some(condition) = stoppable(join.join_type(), join.filter())
    {
        join.builder().with_filter(Some(condition)).build_exec().map(Some)
    } else if let Some(join) = step.downcast_ref::<NestedLoopJoinExec>()
        && let Some(condition) = stoppable(join.join_type(), join.filter())
    {
        Ok(Some(Arc::new(NestedLoopJoinExecBuilder::from(join).with_filter(Some(condition)).build()?)))
    } else {
        Ok(None)
    }
}

/// Scans and lists choose their own batches. These are cut only where [`Config::batch_rows`](crate::Config) is lowered.
pub(super) fn cut(batches: SendableRecordBatchStream, context: &TaskContext) -> SendableRecordBatchStream {
    match context.session_config().batch_size() {
        BATCH_ROWS.. => batches,
        rows => Box::pin(BatchSplitStream::new(batches, rows, SplitMetrics::new(&Default::default(), 0))),
    }
}

pub(crate) fn yielding<S: Stream + Unpin>(batches: S) -> impl Stream<Item = S::Item> {
    stream::unfold((batches, Instant::now()), async |(mut batches, mut slice_began)| {
        if slice_began.elapsed() > TIME_SLICE {
            tokio::task::yield_now().await;
            slice_began = Instant::now();
        }
        Some((batches.next().await?, (batches, slice_began)))
    })
}

/// Makes `batches` in a task of its own, from when the first is asked for until the stream is dropped.
pub(super) fn aside(batches: SendableRecordBatchStream) -> impl Stream<Item = Result<RecordBatch>> {
    let make = |sender| preemptible(forward(yielding(batches).map(Ok), sender));
    // The parts of a fragment share the build side of a join, so it must not end with the part that first asked for it.
    let made = stream::once(async { stop::unscoped(|| produce_on(&Handle::current(), make)) });
    made.flatten().map(|batch| batch?)
}

/// A condition that fails once nobody waits for its join.
#[derive(Debug, PartialEq, Eq, Hash)]
struct Stoppable([Arc<dyn PhysicalExpr>; 1]);

impl fmt::Display for Stoppable {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        self.0[0].fmt(f)
    }
}

impl PhysicalExpr for Stoppable {
    fn evaluate(&self, pairs: &RecordBatch) -> Result<ColumnarValue> {
        stop::check()?;
        self.0[0].evaluate(pairs)
    }

    fn children(&self) -> Vec<&Arc<dyn PhysicalExpr>> {
        self.0.iter().collect()
    }

    fn with_new_children(self: Arc<Self>, mut children: Vec<Arc<dyn PhysicalExpr>>) -> Result<Arc<dyn PhysicalExpr>> {
        Ok(Arc::new(Self([children.remove(0)])))
    }

    fn fmt_sql(&self, f: &mut fmt::Formatter) -> fmt::Result {
        self.0[0].fmt_sql(f)
    }
}
