//! A nested loop keeps its left side in memory, and that side is chosen by a guess. If it does not fit, the other is kept.
//!
//! DataFusion would spill it instead, and then compare two large sides for hours. So the join is given no disk.

use super::{Barrier, BarrierExec, Plan, afresh};
use crate::memory::Copying;
use datafusion::arrow::array::RecordBatch;
use datafusion::common::tree_node::{Transformed, TreeNode};
use datafusion::common::{DataFusionError, Result, internal_err};
use datafusion::execution::disk_manager::{DiskManager, DiskManagerBuilder, DiskManagerMode};
use datafusion::execution::{SendableRecordBatchStream, TaskContext, runtime_env::RuntimeEnv};
use datafusion::physical_expr::{Partitioning, expressions::UnKnownColumn};
use datafusion::physical_plan::ExecutionPlanProperties;
use datafusion::physical_plan::coalesce_partitions::CoalescePartitionsExec;
use datafusion::physical_plan::execution_plan::replace_children_if_necessary as over;
use datafusion::physical_plan::{joins::NestedLoopJoinExec, repartition::RepartitionExec};
use futures::{Stream, StreamExt, TryStreamExt, stream};
use parking_lot::Mutex;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};

/// What the partitions of one run of a barrier share.
#[derive(Debug, Default)]
pub(super) struct Run {
    pub has_ended: AtomicBool,
    swapped: Mutex<Option<Plan>>,
}

pub(super) fn never_spilled(step: Plan, disk: &Arc<DiskManager>) -> Result<Transformed<Plan>> {
    let Some(join) = step.downcast_ref::<NestedLoopJoinExec>() else { return Ok(Transformed::no(step)) };
    let is_swappable = join.join_type().supports_swap();
    let sides = vec![with_barrier(on_disk(join.left(), disk), Barrier::Kept), on_disk(join.right(), disk)];
    let join = with_barrier(over(step, sides)?, Barrier::Disk(None));
    Ok(Transformed::yes(if is_swappable { with_barrier(join, Barrier::Swappable) } else { join }))
}

/// The steps below a join may spill, though it may not.
fn on_disk(side: &Plan, disk: &Arc<DiskManager>) -> Plan {
    with_barrier(side.clone(), Barrier::Disk(Some(disk.clone())))
}

pub(super) fn with_disk(context: &TaskContext, disk: Option<Arc<DiskManager>>) -> Result<Arc<TaskContext>> {
    let none = || DiskManagerBuilder::default().with_mode(DiskManagerMode::Disabled).build().map(Arc::new);
    let runtime = RuntimeEnv { disk_manager: disk.map_or_else(none, Ok)?, ..RuntimeEnv::clone(&context.runtime_env()) };
    Ok(crate::exec::bare_context(context.session_config(), runtime))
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
        let join = bare(&join);
        let first = batches.next().await;
        let lacks_memory = matches!(&first, Some(Err(error))
            if matches!(error.find_root(), DataFusionError::ResourcesExhausted(_)));
        let kept = join.children()[0].downcast_ref::<BarrierExec>();
        if !lacks_memory || kept.is_none_or(|kept| kept.run.has_ended.load(SeqCst)) {
            return Ok::<_, DataFusionError>(stream::iter(first).chain(batches).boxed());
        }
        drop(batches);
        let other = match &mut *run.swapped.lock() {
            Some(other) => other.clone(),
            none => none.insert(swapped(&join, &context.runtime_env().disk_manager)?).clone(),
        };
        Ok(other.execute(partition, context)?.boxed())
    };
    stream::once(choose).try_flatten()
}

/// `join` with its sides swapped and not yet read. It has the same columns, and keeps to the same partitioning.
fn swapped(join: &Plan, disk: &Arc<DiskManager>) -> Result<Plan> {
    let [left, right] = join.children()[..] else { return internal_err!("a join has two sides") };
    let partitioning = join.output_partitioning().clone();
    let dealt = Partitioning::RoundRobinBatch(partitioning.partition_count());
    let kept: Plan = Arc::new(CoalescePartitionsExec::new(again(right)?));
    let passing: Plan = Arc::new(RepartitionExec::try_new(again(left)?, dealt)?);
    let copied = Copying::of(join).into_iter().flatten().zip([kept, passing]);
    let mut sides: Vec<_> =
        copied.map(|(copying, side)| with_barrier(on_disk(&side, disk), Barrier::Copied(copying))).collect();
    sides.reverse();
    let join = over(join.clone(), sides)?;
    let Some(join) = join.downcast_ref::<NestedLoopJoinExec>() else { return internal_err!("it is no nested loop") };
    let rows = with_barrier(with_barrier(join.swap_inputs()?, Barrier::Disk(None)), Barrier::Aside);
    match &partitioning {
        Partitioning::Hash(keys, 2..) if !keys.iter().any(|key| key.is::<UnKnownColumn>()) => {
            Ok(Arc::new(RepartitionExec::try_new(rows, partitioning)?))
        }
        _ => Ok(rows),
    }
}

/// `side`, to be read once more. Its own joins stay swapped, or each level of them would double the tries.
fn again(side: &Plan) -> Result<Plan> {
    let as_it_ran = |step: Plan| {
        let swapped = step.downcast_ref::<BarrierExec>().and_then(|it| it.run.swapped.lock().clone());
        Ok(swapped.map_or(Transformed::no(step), Transformed::yes))
    };
    afresh(bare(side).transform_down(as_it_ran)?.data)
}

/// A join or one of its sides, without the barriers that it got as such.
fn bare(side: &Plan) -> Plan {
    match side.downcast_ref::<BarrierExec>() {
        Some(BarrierExec { input, barrier: Barrier::Kept | Barrier::Disk(_) | Barrier::Copied(_), .. }) => bare(input),
        _ => side.clone(),
    }
}

fn with_barrier(input: Plan, barrier: Barrier) -> Plan {
    Arc::new(BarrierExec::new(input, barrier))
}
