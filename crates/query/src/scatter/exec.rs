//! The plan node that hands out a fragment's tasks and gathers their rows.

use super::shares::{Task, assigned, queues, shares};
use super::{Cluster, TASKS_PER_THREAD, codec::Codec, task::Batches};
use crate::tables::scan::{ScanExec, leaf_plan};
use crate::{QueryError, threads::run_on};
use bytes::Bytes;
use datafusion::common::{Result, tree_node::TreeNodeRecursion};
use datafusion::execution::{SendableRecordBatchStream, TaskContext, memory_pool::MemoryConsumer};
use datafusion::physical_expr::PhysicalExpr;
use datafusion::physical_plan::aggregates::AggregateExec;
use datafusion::physical_plan::stream::RecordBatchStreamAdapter;
use datafusion::physical_plan::{DisplayAs, DisplayFormatType, ExecutionPlan, PlanProperties, displayable};
use futures::{StreamExt, TryStreamExt, future::BoxFuture, stream, stream::FuturesUnordered};
use ledger::NodeName;
use parking_lot::Mutex;
use std::collections::BTreeSet;
use std::{fmt, sync::Arc};

/// A task's rows are held back until it ends, so that it can be run again. Past this they flow, and it cannot.
const HELD_BYTES: usize = 16 << 20;
/// Tasks under way for one scan, over all nodes.
const MAX_TASKS: usize = 512;
/// Each round of a search for a few rows has this many times the tasks of the one before.
const ROUND_GROWTH: usize = 8;

/// How a partition takes the rows of its tasks.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum Gather {
    /// Every node works through its own share, at its own pace.
    AsDone,
    /// Piece by piece.
    InOrder,
    /// Piece by piece, starting with few at once.
    UntilEnough,
}

#[derive(Clone)]
pub(super) struct ScatterExec {
    cluster: Arc<Cluster>,
    scan: ScanExec,
    fragment: Bytes,
    description: Arc<str>,
    properties: Arc<PlanProperties>,
    gather: Gather,
    /// For each partition, queues whose tasks start in turn. Queues run side by side.
    queues: Arc<[Vec<Vec<Task>>]>,
    /// Nodes that could not be reached, and are not waited for again.
    failed: Arc<Mutex<BTreeSet<NodeName>>>,
}

impl ScatterExec {
    /// `None` if the fragment uses something that cannot be sent, or reads nothing: `ROLLUP` has a row even then.
    pub fn plan(
        cluster: &Arc<Cluster>,
        fragment: Arc<dyn ExecutionPlan>,
        properties: &Arc<PlanProperties>,
        scan: &ScanExec,
        gather: Gather,
    ) -> Option<Arc<dyn ExecutionPlan>> {
        let codec = Codec { source: scan.source.clone(), pieces: Arc::new([]) };
        let steps = described(&*fragment);
        let has_groups = fragment.downcast_ref::<AggregateExec>().is_some_and(|step| !step.group_expr().is_empty());
        let bytes = codec.encode(fragment).ok().filter(|_| !scan.pieces.is_empty())?;
        // The encoding can lose things without a word, such as the high bits of a limit.
        let decoded = codec.decode(&bytes, &cluster.context).ok()?;
        let is_same = described(&*decoded).split_last()?.1 == steps.split_last()?.1;
        if !is_same || decoded.schema() != *properties.eq_properties.schema() {
            return None;
        }
        let partitions = properties.partitioning.partition_count();
        let queues = match gather {
            Gather::AsDone => {
                queues(shares(scan, &scan.pieces, &BTreeSet::new()), partitions, cluster.node.task_pieces, has_groups)
            }
            _ => (0..partitions).map(|nth| vec![assigned(scan, &scan.pieces_of(nth), &BTreeSet::new())]).collect(),
        };
        Some(Arc::new(Self {
            cluster: cluster.clone(),
            scan: scan.clone(),
            fragment: bytes,
            description: steps.join(" <- ").into(),
            properties: properties.clone(),
            gather,
            queues: queues.into(),
            failed: Arc::default(),
        }))
    }

    /// The tasks that one partition may have under way.
    fn most_tasks(&self) -> usize {
        (MAX_TASKS / self.queues.len()).max(TASKS_PER_THREAD)
    }

    fn as_done(self: Arc<Self>, queues: Vec<Vec<Task>>) -> Batches {
        let most_queues = self.most_tasks() / TASKS_PER_THREAD;
        let start = move |task| self.start(task);
        let follow = move |queue| stream::iter(queue).map(start.clone()).buffer_unordered(TASKS_PER_THREAD).boxed();
        stream::iter(queues).flat_map_unordered(most_queues, follow).try_flatten().boxed()
    }

    fn in_order(self: Arc<Self>, tasks: Vec<Task>) -> Batches {
        let stores = self.scan.source.view.nodes.iter().filter(|node| node.info.roles.store && node.health.up);
        let depth = (stores.count() * self.cluster.node.threads / self.queues.len()).clamp(1, self.most_tasks());
        let (mut size, mut tasks) =
            (if self.gather == Gather::UntilEnough { 1 } else { tasks.len() }, tasks.into_iter());
        let rounds = std::iter::from_fn(move || {
            let round: Vec<_> = tasks.by_ref().take(size).collect();
            size *= ROUND_GROWTH;
            (!round.is_empty()).then_some(round)
        });
        let start = move |task| self.start(task);
        let follow = move |round| stream::iter(round).map(start.clone()).buffered(depth);
        stream::iter(rounds).flat_map(follow).try_flatten().boxed()
    }

    /// The pieces of a node that fails are shared out among their other holders. The last resort is this node, which
    /// reads whatever copies are left.
    fn run(self: Arc<Self>, Task { node, pieces }: Task) -> BoxFuture<'static, Result<Batches, QueryError>> {
        Box::pin(async move {
            let (cluster, source) = (&self.cluster, &self.scan.source);
            let elsewhere = node.filter(|name| name != cluster.node.ledger.vitals().node());
            let Some(node) = elsewhere.and_then(|name| source.view.nodes.get(&name)) else {
                return self.hold(cluster.clone().run_here(self.fragment.clone(), source.clone(), pieces).await?).await;
            };
            if !self.failed.lock().contains(&node.info.name) {
                match self.hold(cluster.run_at(&node.info.address, self.fragment.clone(), &pieces)).await {
                    Err(error @ (QueryError::Unavailable(_) | QueryError::Limit(_))) => {
                        tracing::debug!(node = %node.info.name, %error, "a task goes to other copies");
                        self.failed.lock().insert(node.info.name.clone());
                    }
                    outcome => return outcome,
                }
            }
            let shares = shares(&self.scan, &pieces, &self.failed.lock());
            let started: FuturesUnordered<_> = shares.into_iter().map(|task| self.start(task)).collect();
            Ok(started.try_flatten().boxed())
        })
    }

    fn start(self: &Arc<Self>, task: Task) -> impl Future<Output = Result<Batches, QueryError>> + use<> {
        run_on(&self.cluster.node.workers, self.clone().run(task))
    }

    /// Waits until `batches` has ended, or has given as much as can be held.
    async fn hold(&self, batches: Batches) -> Result<Batches, QueryError> {
        let memory = MemoryConsumer::new("ScatterExec").register(self.cluster.context.memory_pool());
        let (mut rest, mut held) = (batches.fuse(), Vec::new());
        while let Some(batch) = rest.try_next().await? {
            let has_room =
                memory.try_grow(datafusion::physical_plan::spill::get_record_batch_memory_size(&batch)).is_ok();
            held.push(Ok(batch));
            if !has_room || memory.size() > HELD_BYTES {
                break;
            }
        }
        Ok(stream::iter(held).chain(rest).inspect(move |_| _ = &memory).boxed())
    }
}

/// A line for each step of a fragment, the scan's last.
fn described(fragment: &dyn ExecutionPlan) -> Vec<String> {
    displayable(fragment).indent(false).to_string().lines().map(|line| line.trim().into()).collect()
}

impl fmt::Debug for ScatterExec {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "ScatterExec: {}", self.description)
    }
}

impl DisplayAs for ScatterExec {
    fn fmt_as(&self, _: DisplayFormatType, f: &mut fmt::Formatter) -> fmt::Result {
        write!(f, "{self:?}")
    }
}

impl ExecutionPlan for ScatterExec {
    leaf_plan!("ScatterExec");

    fn execute(&self, partition: usize, _: Arc<TaskContext>) -> Result<SendableRecordBatchStream> {
        let (scatter, queues) = (Arc::new(self.clone()), self.queues[partition].clone());
        let batches =
            if self.gather == Gather::AsDone { scatter.as_done(queues) } else { scatter.in_order(queues.concat()) };
        Ok(Box::pin(RecordBatchStreamAdapter::new(self.schema(), batches.err_into())))
    }
}
