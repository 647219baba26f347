//! A fragment that is ready to be sent: starts its tasks, and finds other nodes for those that fail.

use super::exchange::Exchange;
use super::fragment::{Fragment, Input, Reads};
use super::input::{InputExec, Origin, guessed_rows};
use super::shares::{Dealer, Named, Part, Task, ranges};
use super::shuffle::Sizes;
use super::task::{Progress, RunTask, Written};
use super::{Job, Plan, codec, frames::Header};
use crate::tables::scan::ScanExec;
use crate::{QueryError, threads::produce_on};
use bytes::Bytes;
use datafusion::common::tree_node::{Transformed, TreeNode};
use datafusion::common::{DataFusionError, Result, internal_err};
use datafusion::physical_plan::displayable;
use futures::{StreamExt, stream, stream::BoxStream};
use net::CallError;
use std::{sync::Arc, time::Duration};

/// The silence after which a node counts as lost.
const PATIENCE: Duration = Duration::from_secs(2);
/// A stage that moves many bytes delays its own calls. So it waits a second longer for each so many, up to a limit.
const BYTES_PER_SECOND: f64 = 50e6;
pub(super) const MOST_PATIENCE: Duration = Duration::from_secs(10);

/// Has no [`Progress::Working`]. An error ends the query.
pub(super) type Replies = BoxStream<'static, Result<Progress, QueryError>>;

/// How a fragment is run.
#[derive(Clone, Default)]
pub(super) struct Manner {
    /// It has been through the optimiser already.
    pub is_optimized: bool,
    /// It holds a part's rows, or gives about as many, so that a part is one segment.
    pub is_by_segment: bool,
    /// Its rows stay where they are made, sorted by the hash of these columns.
    pub keys: Option<Vec<usize>>,
}

pub(super) struct Stage {
    pub job: Arc<Job>,
    pub header: Header,
    pub description: String,
    manner: Manner,
    fragment: Bytes,
    morsels: Vec<Named>,
    exchanges: Vec<Arc<Exchange>>,
    /// Of the exchanges that are read by hash, if any is.
    shuffled: Option<Sizes>,
    patience: Duration,
}

/// A plan's steps on one line, with several inputs in brackets.
pub(super) fn described(plan: &Plan) -> String {
    let step = displayable(&**plan).one_line().to_string();
    match &plan.children().into_iter().map(described).collect::<Vec<_>>()[..] {
        [] => step.trim().into(),
        [input] => format!("{} <- {input}", step.trim()),
        inputs => format!("{} <- {{{}}}", step.trim(), inputs.join("} {")),
    }
}

impl Stage {
    /// Each step of `plan` must be one that [`codec::can_be_sent`].
    pub fn new(job: &Arc<Job>, plan: &Plan, manner: Manner) -> Result<Arc<Self>> {
        let (mut inputs, mut morsels, mut exchanges) = (Vec::new(), Vec::new(), Vec::new());
        let (mut shuffled, mut broadcast_bytes) = (None, 0);
        let number = |step: Plan| {
            let reads = match (step.downcast_ref::<ScanExec>(), InputExec::origin(&step)) {
                (Some(scan), _) => {
                    morsels.extend(scan.morsels.iter().map(|morsel| Named::new(inputs.len(), morsel)));
                    Reads::Scan(scan.reading.clone())
                }
                (_, Some(Origin::Exchange { exchange, is_whole })) => {
                    match is_whole {
                        true => broadcast_bytes += exchange.sizes.total(),
                        false => shuffled = Some(shuffled.take().unwrap_or(Sizes::even(0, 0)).add(&exchange.sizes)),
                    }
                    exchanges.push(exchange.clone());
                    Reads::Exchange { nth: exchanges.len() - 1, keys: (!is_whole).then(|| exchange.keys.clone()) }
                }
                _ if step.children().is_empty() => return internal_err!("{} cannot be sent", step.name()),
                _ => return Ok(Transformed::no(step)),
            };
            inputs.push(Input { reads, header: Header::of(&step.schema())?, rows: guessed_rows(&step) });
            Ok(Transformed::yes(InputExec::plan(step.schema(), 0, Origin::Nth(inputs.len() - 1))))
        };
        let encoded = codec::encode(plan.clone().transform_up(number)?.data)?;
        let fragment = Fragment { plan: encoded, inputs, is_optimized: manner.is_optimized };
        let fragment = postcard::to_stdvec(&fragment).map_err(|error| DataFusionError::External(error.into()))?;
        let moved = job.stores().len() * (fragment.len() + broadcast_bytes)
            + size_of_val(&morsels[..])
            + shuffled.as_ref().map_or(0, Sizes::total);
        Ok(Arc::new(Self {
            job: job.clone(),
            header: Header::of(&plan.schema())?,
            description: described(plan),
            manner,
            fragment: fragment.into(),
            morsels,
            exchanges,
            shuffled,
            patience: MOST_PATIENCE.min(PATIENCE + Duration::from_secs_f64(moved as f64 / BYTES_PER_SECOND)),
        }))
    }

    /// A task for each node that has a share in the stage.
    pub fn tasks(&self) -> Result<Vec<Task>, QueryError> {
        let ranges = self.shuffled.iter().flat_map(|sizes| ranges(&self.job, sizes));
        self.deal(ranges.chain([Part::Blocks(self.morsels.clone())]).collect(), Vec::new())
    }

    pub fn deal(&self, parts: Vec<Part>, refused: Vec<ledger::NodeName>) -> Result<Vec<Task>, QueryError> {
        let segments = if self.manner.is_by_segment { 1 } else { self.job.cluster.node.part_segments };
        Dealer::new(&self.job, refused).deal(parts, segments, self.shuffled.as_ref().unwrap_or(&Sizes::even(0, 0)))
    }

    /// The tasks that replace one which ended with `last` and still has these parts to do.
    pub fn again(&self, mut task: Task, last: Option<Progress>) -> Result<Vec<Task>, QueryError> {
        let here = &self.job.here;
        match last {
            Some(Progress::Lost(node)) if node != *here || task.node != *here => {
                // A node that cannot reach this one is of no use to it.
                let lost = if node == *here { task.node.clone() } else { node };
                tracing::debug!(node = %lost, "a query goes on without a node");
                self.job.failed.lock().insert(lost.clone());
                if lost != task.node {
                    return Ok(vec![task]);
                }
            }
            Some(Progress::Failed(error @ (QueryError::Unavailable(_) | QueryError::Limit(_))))
                if task.node != *here =>
            {
                tracing::debug!(node = %task.node, %error, "a task goes to other nodes");
                task.refused.push(task.node);
            }
            Some(Progress::Failed(error)) => return Err(error),
            _ => return Err(QueryError::Unavailable("a part of the query was cut short".into())),
        }
        self.deal(task.parts, task.refused)
    }

    /// Starts `task` at once. Dropping the replies stops it, and frees what it has written.
    pub fn start(self: &Arc<Self>, task: &Task) -> Replies {
        let (stage, Task { node, parts, .. }) = (self.clone(), task.clone());
        produce_on(&self.job.cluster.node.home, async move |sender| {
            let mut locations = Vec::new();
            for exchange in &stage.exchanges {
                locations.push(exchange.locations().await?);
            }
            let (user, keys) = (stage.job.cluster.user.clone(), stage.manner.keys.clone());
            let mut replies =
                stage.call(node, RunTask { user, fragment: stage.fragment.clone(), locations, parts, keys });
            while let Some(reply) = replies.next().await {
                let is_kept = matches!(reply, Progress::Written(_, Written::Kept(_)));
                if !matches!(reply, Progress::Working) && (sender.send(reply).await.is_err() || is_kept) {
                    // From here on the open call only keeps the output, and its silence means nothing.
                    sender.closed().await;
                    break;
                }
            }
            Ok(())
        })
    }

    fn call(&self, node: ledger::NodeName, call: RunTask) -> BoxStream<'static, Progress> {
        let Job { cluster, source, here, failed } = &*self.job;
        if node == *here {
            return cluster.clone().run(call, source.clone());
        }
        let Some(listed) = source.view.nodes.get(&node).filter(|_| !failed.lock().contains(&node)) else {
            return stream::iter([Progress::Lost(node)]).boxed();
        };
        let setback = move |error| match error {
            CallError::Invalid(problem) => Progress::Failed(QueryError::Unavailable(problem)),
            _ => Progress::Lost(node.clone()),
        };
        let replies = cluster.node.peers.stream(&listed.info.callee(), &call, self.patience);
        replies.map(move |reply| reply.unwrap_or_else(&setback)).boxed()
    }
}
