//! A nested loop keeps its left side in memory, and that side is chosen by a guess. If it does not fit, the other is kept.
//!
//! DataFusion would spill it instead. Each partition then gives the unmatched rows for itself.

use super::{Fence, FenceExec, Plan, afresh};
use crate::memory::Copying;
use datafusion::arrow::array::RecordBatch;
use datafusion::common::tree_node::Transformed;
use datafusion::common::{DataFusionError, Result, internal_err};
use datafusion::execution::{SendableRecordBatchStream, TaskContext};
use datafusion::physical_expr::{Partitioning, expressions::UnKnownColumn};
use datafusion::physical_plan::ExecutionPlanProperties;
use datafusion::physical_plan::coalesce_partitions::CoalescePartitionsExec;
use datafusion::physical_plan::execution_plan::replace_children_if_necessary as over;
use datafusion::physical_plan::{joins::NestedLoopJoinExec, repartition::RepartitionExec};
use futures::{Stream, StreamExt, TryStreamExt, stream};
use parking_lot::Mutex;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};

/// What the partitions of one run of a fence share.
#[derive(Debug, Default)]
pub(super) struct Run {
    pub has_begun: AtomicBool,
    pub has_ended: AtomicBool,
    swapped: Mutex<Option<Plan>>,
}

pub(super) fn never_spilled(step: Plan) -> Result<Transformed<Plan>> {
    let Some(join) = step.downcast_ref::<NestedLoopJoinExec>() else { return Ok(Transformed::no(step)) };
    let sides = vec![fenced(join.left().clone(), Fence::Once), join.right().clone()];
    let is_swappable = join.join_type().supports_swap();
    let join = over(step, sides)?;
    Ok(Transformed::yes(if is_swappable { fenced(join, Fence::Swappable) } else { join }))
}

/// One partition of `join`, whose `batches` those are, or else of the join that keeps its other side.
///
/// No partition gives a row before the left side has ended, and all wait for the same reading of it. So if that fails,
/// all of them change over.
pub(super) fn either_way(
    join: Plan,
    run: Arc<Run>,
    mut batches: SendableRecordBatchStream,
    partition: usize,
    context: Arc<TaskContext>,
) -> impl Stream<Item = Result<RecordBatch>> {
    let choose = async move {
        let first = batches.next().await;
        let lacks_memory = matches!(&first, Some(Err(error))
            if matches!(error.find_root(), DataFusionError::ResourcesExhausted(_)));
        let kept = join.children()[0].downcast_ref::<FenceExec>();
        if !lacks_memory || kept.is_none_or(|kept| kept.run.has_ended.load(SeqCst)) {
            return Ok::<_, DataFusionError>(stream::iter(first).chain(batches).boxed());
        }
        drop(batches);
        let other = match &mut *run.swapped.lock() {
            Some(other) => other.clone(),
            none => none.insert(swapped(&join)?).clone(),
        };
        Ok(other.execute(partition, context)?.boxed())
    };
    stream::once(choose).try_flatten()
}

/// `join` with its sides swapped and not yet read. It has the same columns, and keeps to the same partitioning.
fn swapped(join: &Plan) -> Result<Plan> {
    let [left, right] = join.children()[..] else { return internal_err!("a join has two sides") };
    let partitioning = join.output_partitioning().clone();
    let dealt = Partitioning::RoundRobinBatch(partitioning.partition_count());
    let kept: Plan = Arc::new(CoalescePartitionsExec::new(afresh(bare(right))?));
    let passing: Plan = Arc::new(RepartitionExec::try_new(afresh(bare(left))?, dealt)?);
    let copied = Copying::of(join).into_iter().flatten().zip([kept, passing]);
    let mut sides: Vec<_> = copied.map(|(copying, side)| fenced(side, Fence::Copied(copying))).collect();
    sides[0] = fenced(sides[0].clone(), Fence::Once);
    sides.reverse();
    let join = over(join.clone(), sides)?;
    let Some(join) = join.downcast_ref::<NestedLoopJoinExec>() else { return internal_err!("it is no nested loop") };
    let rows = fenced(join.swap_inputs()?, Fence::Aside);
    match &partitioning {
        Partitioning::Hash(keys, 2..) if !keys.iter().any(|key| key.is::<UnKnownColumn>()) => {
            Ok(Arc::new(RepartitionExec::try_new(rows, partitioning)?))
        }
        _ => Ok(rows),
    }
}

/// A side without the fences that its place in the join gave it.
fn bare(side: &Plan) -> Plan {
    match side.downcast_ref::<FenceExec>() {
        Some(FenceExec { input, fence: Fence::Once | Fence::Copied(_), .. }) => bare(input),
        _ => side.clone(),
    }
}

fn fenced(input: Plan, fence: Fence) -> Plan {
    Arc::new(FenceExec::new(input, fence))
}
