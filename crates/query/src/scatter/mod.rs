//! Runs the bottom of a wide plan on the nodes that hold its segments.
//!
//! A fragment is a scan with the filters, projections and partial aggregate or top-N above it. Its output for
//! different pieces can simply be concatenated, so each task runs it on a few pieces, anywhere and as often as need be.

mod codec;
mod exec;
mod merge;
mod shares;
mod task;

pub(crate) use task::RunFragment;

use crate::{plan::finish::finished, tables::scan::ScanExec, threads::Threads};
use admission::{Limits, Turns};
use datafusion::common::Result;
use datafusion::common::tree_node::{Transformed, TreeNode, TreeNodeRecursion};
use datafusion::execution::{SessionState, TaskContext};
use datafusion::logical_expr::LogicalPlan;
use datafusion::physical_plan::aggregates::{AggregateExec, AggregateMode};
use datafusion::physical_plan::execution_plan::replace_children_if_necessary;
use datafusion::physical_plan::{ExecutionPlan, coop::CooperativeExec, filter::FilterExec};
use datafusion::physical_plan::{limit::LocalLimitExec, projection::ProjectionExec, sorts::sort::SortExec};
use exec::{Gather, ScatterExec};
use ledger::Ledger;
use std::{sync::Arc, time::Duration};
use store::Store;
use tokio::runtime::Handle;

/// One task computes while another waits for the disk, or for the node that sent it.
const TASKS_PER_THREAD: usize = 2;

/// This node's part in scattered scans, its own and others'.
#[derive(Clone)]
pub(crate) struct Node {
    ledger: Arc<dyn Ledger>,
    store: Arc<dyn Store>,
    peers: net::Peers,
    /// The node's own runtime, which has the sockets.
    pub home: Handle,
    workers: Handle,
    /// Of `workers`. Other nodes are taken to have as many.
    threads: usize,
    task_pieces: usize,
    /// Bounds the segments that are open for tasks, however many nodes send them.
    turns: Turns,
}

/// That part, in one user's scans.
pub(crate) struct Cluster {
    pub node: Node,
    user: String,
    /// The functions that a fragment may name, and the memory that it may use.
    context: Arc<TaskContext>,
}

/// Plans for all threads and all nodes.
pub(crate) struct Scattering {
    pub state: SessionState,
    pub cluster: Arc<Cluster>,
}

impl Scattering {
    /// `plan` must have its types settled already.
    pub fn optimize(&self, plan: LogicalPlan) -> Result<LogicalPlan> {
        self.state.optimizer().optimize(plan, &self.state, |_, _| {})
    }

    pub async fn plan(&self, plan: LogicalPlan) -> Result<Arc<dyn ExecutionPlan>> {
        let plan = finished(&self.optimize(plan)?)?;
        self.cluster.scatter(self.state.query_planner().create_physical_plan(&plan, &self.state).await?)
    }
}

impl Node {
    pub fn new(
        ledger: Arc<dyn Ledger>,
        store: Arc<dyn Store>,
        peers: net::Peers,
        workers: &Threads,
        task_pieces: usize,
    ) -> Self {
        let (threads, tasks) = (workers.count, TASKS_PER_THREAD * workers.count);
        let turns = Turns::new("tasks", Limits { least: tasks, most: tasks, queue: 0, patience: Duration::MAX });
        let (home, workers) = (Handle::current(), workers.handle.clone());
        Self { ledger, store, peers, home, workers, threads, task_pieces, turns }
    }

    pub fn for_user(&self, user: &str, context: Arc<TaskContext>) -> Arc<Cluster> {
        Arc::new(Cluster { node: self.clone(), user: user.into(), context })
    }
}

impl Cluster {
    /// Replaces each fragment that leaves less than it reads. Whole rows travel more cheaply as the files they are in.
    fn scatter(self: &Arc<Self>, plan: Arc<dyn ExecutionPlan>) -> Result<Arc<dyn ExecutionPlan>> {
        let replace = |node: Arc<dyn ExecutionPlan>| {
            let scattered = self.scattered(&node)?;
            Ok(scattered.map_or(Transformed::no(node), |plan| Transformed::new(plan, true, TreeNodeRecursion::Jump)))
        };
        Ok(plan.transform_down(replace)?.data)
    }

    /// What replaces `node`, if it is the top of a fragment.
    fn scattered(self: &Arc<Self>, node: &Arc<dyn ExecutionPlan>) -> Result<Option<Arc<dyn ExecutionPlan>>> {
        let unordered =
            |input| Rows::of(input).filter(|rows| rows.scan.reading.order.is_none() && rows.limit.is_none());
        if let Some(sort) = node.downcast_ref::<SortExec>().filter(|sort| sort.fetch().is_some()) {
            let top = Arc::new(SortExec::new(sort.expr().clone(), sort.input().clone()).with_fetch(sort.fetch()));
            let tops = unordered(sort.input())
                .and_then(|rows| ScatterExec::plan(self, top, sort.input().properties(), rows.scan, Gather::AsDone));
            return tops.map(|tops| replace_children_if_necessary(node.clone(), vec![tops])).transpose();
        }
        if let Some(aggregate) = node.downcast_ref::<AggregateExec>() {
            let is_partial =
                *aggregate.mode() == AggregateMode::Partial && node.properties().output_ordering().is_none();
            let rows = unordered(aggregate.input()).filter(|_| is_partial);
            return Ok(rows
                .and_then(|rows| ScatterExec::plan(self, node.clone(), node.properties(), rows.scan, Gather::AsDone)));
        }
        let Some(rows) = Rows::of(node).filter(|rows| rows.is_filtered) else { return Ok(None) };
        let gather = match (rows.limit.or(rows.scan.reading.wanted), rows.scan.reading.order) {
            (Some(_), _) => Gather::UntilEnough,
            (None, Some(_)) => Gather::InOrder,
            (None, None) => Gather::AsDone,
        };
        let gathered = ScatterExec::plan(self, node.clone(), node.properties(), rows.scan, gather);
        // Each task applies the limit by itself.
        Ok(gathered.map(|gathered| {
            rows.limit.map_or(gathered.clone(), |limit| Arc::new(LocalLimitExec::new(gathered, limit)))
        }))
    }
}

/// A scan, with nothing above it that takes more than a row at a time.
struct Rows<'a> {
    scan: &'a ScanExec,
    is_filtered: bool,
    /// On the rows of each partition.
    limit: Option<usize>,
}

impl<'a> Rows<'a> {
    fn of(plan: &'a Arc<dyn ExecutionPlan>) -> Option<Self> {
        if let Some(scan) = plan.downcast_ref::<ScanExec>() {
            Some(Self { scan, is_filtered: !scan.reading.any_of.is_empty(), limit: None })
        } else if plan.is::<FilterExec>() {
            let below = Self::of(plan.children()[0]).filter(|below| below.limit.is_none())?;
            Some(Self { is_filtered: true, limit: plan.fetch(), ..below })
        } else if plan.is::<ProjectionExec>() || plan.is::<CooperativeExec>() {
            Self::of(plan.children()[0])
        } else {
            None
        }
    }
}
