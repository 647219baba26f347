//! Runs a wide query on the nodes that hold its segments.
//!
//! A *fragment* is a run of steps that can be done for each *part* of the rows alone: for some blocks, or for some range
//! of hashes of a key. A *stage* runs a fragment on all parts, with a *task* for each node. Its rows are gathered by the
//! node that was asked, or stay where they are made as an *exchange*, from which the next stage fetches.
//!
//! `placing` and `joining` cut a plan into stages, and `shares`, `stage`, `exchange` and `exec` lead them. `task`,
//! `fragment` and `shuffle` are the other nodes' side.

mod codec;
mod distinct;
pub(crate) mod dynamic_filters;
mod either;
mod exchange;
mod exec;
mod filtered;
mod firsts;
mod fragment;
mod frames;
pub(crate) mod input;
mod joining;
mod output_buffer;
mod packing;
mod placing;
mod rows;
mod shares;
mod shuffle;
mod spread;
mod stage;
mod task;
mod unoptimized;

pub(crate) use task::RunTask;

use crate::exec::finished;
use crate::memory::spilling::Disk;
use crate::tables::{count::CountFromLedger, order::ReadInOrder, scan::Source};
use crate::threads::Threads;
use crate::{Config, QueryError};
use admission::{Limits, Turns};
use datafusion::arrow::array::RecordBatch;
use datafusion::common::Result;
use datafusion::execution::memory_pool::{MemoryConsumer, MemoryReservation};
use datafusion::execution::{SessionState, TaskContext};
use datafusion::logical_expr::LogicalPlan;
use datafusion::physical_optimizer::PhysicalOptimizerRule;
use datafusion::physical_plan::ExecutionPlan;
use futures::stream::BoxStream;
use ledger::{Ledger, NodeName, View};
use parking_lot::Mutex;
use std::{collections::BTreeSet, sync::Arc, time::Duration};
use store::Store;
use tokio::{runtime::Handle, sync::watch};

type Plan = Arc<dyn ExecutionPlan>;
type Batches = BoxStream<'static, Result<RecordBatch, QueryError>>;

/// One part computes while another waits for the disk or the network.
const TASKS_PER_THREAD: usize = 2;

/// This node's part in wide queries, its own and others'. Other nodes are taken to have the same settings.
#[derive(Clone)]
pub(crate) struct Node {
    ledger: Arc<dyn Ledger>,
    store: Arc<dyn Store>,
    pub disk: Arc<Disk>,
    peers: net::Peers,
    /// The node's own runtime, which has the sockets.
    pub home: Handle,
    workers: Handle,
    threads: usize,
    part_segments: usize,
    gathered_bytes: usize,
    broadcast_bytes: usize,
    memory_bytes: usize,
    optional_rules: bool,
    /// Bounds the parts that run at once, however many nodes send them.
    turns: Turns,
    outputs: shuffle::Outputs,
}

/// That part, in one user's queries.
#[derive(Clone)]
pub(crate) struct Cluster {
    pub node: Node,
    user: String,
    /// The functions that a fragment may name, and the memory that it may use.
    context: Arc<TaskContext>,
    /// Each part reads it while it runs, and one that must run alone writes it.
    parts: Arc<tokio::sync::RwLock<()>>,
    /// Lets a statement that was asked here wait until its parts have stopped.
    _statement: Option<watch::Receiver<()>>,
}

/// What the stages of one query share, on the node that was asked.
struct Job {
    cluster: Arc<Cluster>,
    source: Source,
    here: NodeName,
    /// Nodes that could not be reached, and are not waited for again.
    failed: Mutex<BTreeSet<NodeName>>,
}

/// Plans for all threads and all nodes.
pub(crate) struct Scattering {
    pub state: SessionState,
    /// No exchange is run, and their sizes are guessed. Such a plan can only be shown.
    pub is_explained: bool,
    job: Arc<Job>,
}

impl Scattering {
    pub fn new(mut state: SessionState, cluster: Arc<Cluster>, view: View) -> Self {
        state.config_mut().options_mut().execution.target_partitions = cluster.node.threads;
        let (here, source) =
            (cluster.node.ledger.vitals().node().clone(), Source { store: cluster.node.store.clone(), view });
        let job = Arc::new(Job { cluster, source, here, failed: Mutex::default() });
        Self { state, is_explained: false, job }
    }

    /// `plan` must have its types settled already.
    pub fn optimize(&self, plan: LogicalPlan) -> Result<LogicalPlan> {
        sql::optimise::passes::optimized(plan, &self.state)
    }

    /// Runs all stages but the last, and gives what is left to run here.
    pub async fn plan(&self, plan: LogicalPlan) -> Result<Plan> {
        let plan = finished(&self.optimize(plan)?)?;
        let plan = unoptimized::unoptimized(&plan, &self.state).await?;
        let config = self.state.config_options();
        let plan = CountFromLedger.optimize(ReadInOrder.optimize(plan, config)?, config)?;
        self.runnable(self.gather(self.place(plan).await?)?)
    }

    fn runnable(&self, plan: Plan) -> Result<Plan> {
        let (rules, config) = (self.state.physical_optimizers(), self.state.config_options());
        filtered::scatter(&self.job, rules.iter().try_fold(plan, |plan, rule| rule.optimize(plan, config))?)
    }
}

impl Node {
    pub fn new(
        config: &Config,
        ledger: Arc<dyn Ledger>,
        store: Arc<dyn Store>,
        disk: Arc<Disk>,
        peers: net::Peers,
        workers: &Threads,
        routes: &mut net::Routes,
    ) -> Self {
        let (threads, tasks) = (workers.count, TASKS_PER_THREAD * workers.count);
        let turns = Turns::new(
            "tasks",
            Limits { least: tasks, most: tasks, queue: 0, crowd: 0, patience: Duration::MAX, is_brief: false },
        );
        let (home, workers, outputs) = (Handle::current(), workers.handle.clone(), shuffle::Outputs::default());
        let serving = outputs.clone();
        routes.handle_stream(move |call: shuffle::Fetch| serving.serve(call));
        let &Config { part_segments, gathered_bytes, broadcast_share, memory_bytes, optional_rules, .. } = config;
        let broadcast_bytes = memory_bytes / broadcast_share;
        Self {
            ledger,
            store,
            disk,
            peers,
            home,
            workers,
            threads,
            part_segments,
            gathered_bytes,
            broadcast_bytes,
            memory_bytes,
            optional_rules,
            turns,
            outputs,
        }
    }

    pub fn for_user(&self, user: &str, context: Arc<TaskContext>) -> Arc<Cluster> {
        Arc::new(Cluster { node: self.clone(), user: user.into(), context, parts: Arc::default(), _statement: None })
    }
}

impl Cluster {
    /// A copy, which drops `statement` when the last stage or part that uses it has gone.
    pub fn for_statement(&self, statement: watch::Receiver<()>) -> Arc<Self> {
        Arc::new(Self { _statement: Some(statement), ..self.clone() })
    }

    fn reservation(&self) -> MemoryReservation {
        MemoryConsumer::new("rows between stages").register(self.context.memory_pool())
    }
}

impl Job {
    /// The nodes that take a share of the work.
    fn stores(&self) -> Vec<&NodeName> {
        let stores = self.source.view.nodes.iter().filter(|node| node.info.roles.store && node.health.up);
        stores.map(|node| &node.info.name).collect()
    }
}
