//! The plan node that starts a stage's tasks and gathers their rows on the node that was asked.

use super::input::{about, guessed_rows, unordered};
use super::shares::{Dealer, Task};
use super::stage::{Manner, Replies, Stage};
use super::{Batches, Job, Plan, TASKS_PER_THREAD, output_buffer::OutputBuffer, task::Progress};
use crate::QueryError;
use crate::tables::scan::{ScanExec, leaf_plan};
use datafusion::common::{Result, Statistics, tree_node::TreeNodeRecursion};
use datafusion::execution::{SendableRecordBatchStream, TaskContext};
use datafusion::physical_expr::PhysicalExpr;
use datafusion::physical_plan::stream::RecordBatchStreamAdapter;
use datafusion::physical_plan::{DisplayAs, DisplayFormatType, ExecutionPlan, PlanProperties};
use futures::{StreamExt, TryStreamExt, future::ready, stream, stream::FuturesUnordered};
use std::{collections::BTreeSet, fmt, sync::Arc};

/// Tasks under way for one scan that is taken morsel by morsel, over all nodes.
const MAX_TASKS: usize = 512;
/// Each round of a search for a few rows has this many times the tasks of the one before.
const ROUND_GROWTH: usize = 8;

/// How a partition takes the rows of its tasks.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum Gather {
    /// Every node works through its own share, at its own pace.
    AsDone,
    /// Morsel by morsel.
    InOrder,
    /// Morsel by morsel, starting with few at once.
    UntilEnough,
}

pub(super) struct ScatterExec {
    stage: Arc<Stage>,
    properties: Arc<PlanProperties>,
    rows: usize,
    gather: Gather,
    /// Of each partition.
    tasks: Vec<Vec<Task>>,
}

impl ScatterExec {
    /// The rows of all of a fragment's parts, in no order.
    pub fn of_parts(job: &Arc<Job>, fragment: &Plan, is_by_segment: bool) -> Result<Plan> {
        let stage = Stage::new(job, fragment, Manner { is_by_segment, ..Manner::default() })?;
        let tasks = stage.tasks()?;
        let partitions = tasks.len().clamp(1, job.cluster.node.threads);
        let (properties, tasks) = (unordered(fragment.schema(), partitions), dealt(tasks, partitions));
        Ok(Arc::new(Self { stage, properties, rows: guessed_rows(fragment), gather: Gather::AsDone, tasks }))
    }

    /// What stands in an optimised plan for `scan` with the filters above it.
    pub fn of_filtered(job: &Arc<Job>, fragment: &Plan, scan: &ScanExec, gather: Gather) -> Result<Plan> {
        let stage = Stage::new(job, fragment, Manner { is_optimized: true, is_by_segment: true, keys: None })?;
        let properties = fragment.properties().clone();
        let (partitions, mut dealer) = (properties.partitioning.partition_count(), Dealer::new(job, Vec::new()));
        let morselwise = |nth| scan.morsels_of(nth).iter().map(|morsel| dealer.single(morsel)).collect();
        let tasks = match gather {
            Gather::AsDone => dealt(stage.tasks()?, partitions),
            _ => (0..partitions).map(morselwise).collect(),
        };
        Ok(Arc::new(Self { stage, properties, rows: guessed_rows(fragment), gather, tasks }))
    }

    fn in_order(&self, tasks: Vec<Task>) -> Batches {
        let (job, partitions) = (&self.stage.job, self.tasks.len());
        let most = (MAX_TASKS / partitions).max(TASKS_PER_THREAD);
        let depth = (job.stores().len() * job.cluster.node.threads / partitions).clamp(1, most);
        let (mut size, mut tasks) =
            (if self.gather == Gather::UntilEnough { 1 } else { tasks.len() }, tasks.into_iter());
        let rounds = std::iter::from_fn(move || {
            let round: Vec<_> = tasks.by_ref().take(size).collect();
            size *= ROUND_GROWTH;
            (!round.is_empty()).then_some(round)
        });
        let stage = self.stage.clone();
        let start = move |task| ready(gathered(stage.clone(), vec![task]));
        stream::iter(rounds)
            .flat_map(move |round| stream::iter(round).map(start.clone()).buffered(depth))
            .flatten()
            .boxed()
    }
}

fn dealt(tasks: Vec<Task>, partitions: usize) -> Vec<Vec<Task>> {
    let mut dealt = vec![Vec::new(); partitions];
    tasks.into_iter().enumerate().for_each(|(nth, task)| dealt[nth % partitions].push(task));
    dealt
}

/// A task that has been started.
struct Call {
    task: Task,
    replies: Replies,
    done: BTreeSet<usize>,
}

impl Call {
    fn start(stage: &Arc<Stage>, task: Task) -> Self {
        Self { replies: stage.start(&task), task, done: BTreeSet::new() }
    }

    async fn next(mut self) -> Result<(Option<Progress>, Self), QueryError> {
        Ok((self.replies.try_next().await?, self))
    }

    fn unfinished(self) -> Task {
        let parts = self.task.parts.into_iter().enumerate().filter(|(nth, _)| !self.done.contains(nth));
        Task { parts: parts.map(|(_, part)| part).collect(), ..self.task }
    }
}

/// Starts `tasks` at once, and takes one ended part at a time, only when more rows are wanted. No row of a part is
/// given before all have arrived, so the parts of a failed task that are not done can be run again.
fn gathered(stage: Arc<Stage>, tasks: Vec<Task>) -> Batches {
    let waiting: FuturesUnordered<_> = tasks.into_iter().map(|task| Call::start(&stage, task).next()).collect();
    let header = stage.header.clone();
    let parts = stream::try_unfold((stage, waiting), |(stage, mut waiting)| async move {
        while let Some((mut reply, mut call)) = waiting.try_next().await? {
            let mut buffer = OutputBuffer::new(&stage.job.cluster);
            while let Some(Progress::Rows(frames)) = reply {
                buffer.push(frames)?;
                reply = call.replies.try_next().await?;
            }
            if let Some(Progress::Done(nth)) = reply {
                call.done.insert(nth);
                waiting.push(call.next());
                return Ok(Some((buffer.read_all(), (stage, waiting))));
            }
            let rest = call.unfinished();
            if !rest.parts.is_empty() {
                waiting.extend(stage.again(rest, reply)?.into_iter().map(|task| Call::start(&stage, task).next()));
            }
        }
        Ok::<_, QueryError>(None)
    });
    header.batches(parts.try_flatten().boxed())
}

impl fmt::Debug for ScatterExec {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "ScatterExec: {}", self.stage.description)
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
        let (stage, tasks) = (self.stage.clone(), self.tasks[partition].clone());
        let batches = match self.gather {
            Gather::AsDone => stream::once(async { gathered(stage, tasks) }).flatten().boxed(),
            _ => self.in_order(tasks),
        };
        Ok(Box::pin(RecordBatchStreamAdapter::new(self.schema(), batches.err_into())))
    }

    fn partition_statistics(&self, partition: Option<usize>) -> Result<Arc<Statistics>> {
        about(self, self.rows / partition.map_or(1, |_| self.tasks.len()))
    }
}
