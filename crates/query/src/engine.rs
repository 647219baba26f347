//! One node's query engine: its threads, memory and admission.

use crate::exact::{
    collecting::Collecting, distinct::CountDistinct, percentile::Percentile, picking::Picking, spread::Spread,
    sum::Summing,
};
use crate::memory::{MERGED_FILES, Pool};
use crate::plan::functions::{Planner, deferred};
use crate::plan::{keys::ForgetKeys, rules, scopes::BareNames, stars::SharedFirst};
use crate::scatter::Cluster;
use crate::tables::series::SeriesFunction;
use crate::threads::{HomeStore, Threads};
use crate::{Answer, Ask, Extra, HoldingsSource, QueryError, Session, Snapshot};
use datafusion::execution::disk_manager::{DiskManagerBuilder, DiskManagerMode};
use datafusion::execution::runtime_env::RuntimeEnvBuilder;
use datafusion::execution::{SessionState, SessionStateBuilder, SessionStateDefaults as Defaults};
use datafusion::functions_aggregate::bool_and_or::bool_and_udaf;
use datafusion::logical_expr::{AggregateUDF, planner::ExprPlanner};
use datafusion::prelude::SessionConfig;
use ledger::{Ledger, User, View};
use std::{fs, io, path::PathBuf, sync::Arc, time::Duration};
use store::Store;
use tokio::runtime::Handle;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

/// Planning and small queries give way to nothing but the node's own threads.
const QUICK_NICENESS: i32 = 1;
/// Wide scans take only what look-ups and ingest leave.
const WIDE_NICENESS: i32 = 15;
/// Small queries that may be open at once. Most of them wait for a client or a disk.
const QUICK_QUERIES: usize = 512;

#[derive(Clone)]
pub struct Config {
    /// Where sorts and aggregates spill. It is emptied at the start.
    pub dir: PathBuf,
    /// For the joins, sorts and aggregates of all queries on this node together.
    pub memory_bytes: usize,
    pub spill_bytes: u64,
    /// From a query's admission until the client has taken its last row.
    pub time_limit: Duration,
    pub threads: usize,
    /// Wide queries that this node leads at once.
    pub wide_queries: usize,
    /// How long one more waits for its turn.
    pub queue_limit: Duration,
    /// The rows to be read from which a query counts as wide.
    pub wide_rows: u64,
    /// The segments that a wide query reads in one turn on a thread. More merge more groups, but others wait longer.
    pub task_pieces: usize,
    /// How long any other query may run before it counts as wide after all.
    pub quick_time: Duration,
    /// The size of a JSON reply, which is held whole. CSV and Parquet stream, and have no limit.
    pub json_bytes: usize,
    /// Without it there is no `holdings('fund')`.
    pub holdings: Option<Arc<dyn HoldingsSource>>,
    /// Without it a filter on addresses or hashes reads every page.
    pub locator: Option<Arc<locator::Locator>>,
}

impl Config {
    pub fn new(dir: PathBuf) -> Self {
        let threads = std::thread::available_parallelism().map_or(1, usize::from).min(16);
        Self {
            dir,
            memory_bytes: (threads.max(4) * 256) << 20,
            spill_bytes: 16 << 30,
            time_limit: Duration::from_secs(600),
            threads,
            wide_queries: 4,
            queue_limit: Duration::from_secs(60),
            wide_rows: 500_000,
            task_pieces: 8,
            quick_time: Duration::from_secs(1),
            json_bytes: 256 << 20,
            holdings: None,
            locator: None,
        }
    }
}

/// Threads, and a limit on the queries that share them.
pub(crate) struct Lane {
    pub threads: Threads,
    turns: Arc<Semaphore>,
}

impl Lane {
    pub async fn admit(&self, patience: Duration) -> Result<OwnedSemaphorePermit, QueryError> {
        let turn = tokio::time::timeout(patience, self.turns.clone().acquire_owned()).await.ok().and_then(Result::ok);
        turn.ok_or_else(|| {
            QueryError::Unavailable("this node is busy with other queries: ask again, or ask another".into())
        })
    }
}

pub struct Engine {
    pub(crate) config: Config,
    /// Each session starts from a clone.
    pub(crate) state: SessionState,
    pub(crate) quick: Lane,
    pub(crate) wide: Lane,
    pub(crate) cluster: Arc<Cluster>,
    ledger: Arc<dyn Ledger>,
    store: Arc<dyn Store>,
}

impl Engine {
    /// Every node that keeps files starts one too, to run its share of other nodes' scans.
    pub fn start(
        config: Config,
        ledger: Arc<dyn Ledger>,
        store: Arc<dyn Store>,
        peers: net::Peers,
        routes: &mut net::Routes,
    ) -> io::Result<Arc<Self>> {
        if config.dir.exists() {
            fs::remove_dir_all(&config.dir)?;
        }
        fs::create_dir_all(&config.dir)?;
        let lane = |name, niceness, queries| {
            let threads = Threads::start(name, config.threads.max(2), niceness)?;
            io::Result::Ok(Lane { threads, turns: Arc::new(Semaphore::new(queries)) })
        };
        let quick = lane("sql-quick", QUICK_NICENESS, QUICK_QUERIES)?;
        let wide = lane("sql-wide", WIDE_NICENESS, config.wide_queries)?;
        let store: Arc<dyn Store> = Arc::new(HomeStore { store, home: Handle::current() });
        let plain = plain_state(&config).map_err(io::Error::other)?;
        let cluster = Cluster::start(
            ledger.clone(),
            store.clone(),
            peers,
            plain.task_ctx(),
            &wide.threads,
            config.task_pieces,
            routes,
        );
        Ok(Arc::new(Self { config, state: exact_state(plain), quick, wide, cluster, ledger, store }))
    }

    /// Confirms the ledger's state with a quorum, and fixes the bound that `ask` names in it.
    pub async fn pin(&self, ask: Ask) -> Result<Snapshot, QueryError> {
        Snapshot::new(self.ledger.confirmed_view().await?, self.store.clone(), self.config.locator.clone(), ask).await
    }

    pub fn session(self: &Arc<Self>, snapshot: Snapshot, user: &User) -> Session {
        Session::new(self.clone(), snapshot, user)
    }

    /// Runs one statement. Errors that are known before the first row come from here, and the rest from the answer.
    ///
    /// `view` must come from [`Ledger::confirmed_view`], after the request did.
    pub async fn sql(
        self: &Arc<Self>,
        view: View,
        text: &str,
        ask: Ask,
        user: &User,
        extra: Vec<Extra>,
    ) -> Result<Answer, QueryError> {
        let session =
            self.session(Snapshot::new(view, self.store.clone(), self.config.locator.clone(), ask).await?, user);
        extra.into_iter().try_for_each(|table| session.add_table(table))?;
        session.run(text, Vec::new()).await
    }
}

/// What runs a fragment. It has no file formats or table factories: SQL has no way to name a file.
fn plain_state(config: &Config) -> datafusion::common::Result<SessionState> {
    let disk = DiskManagerBuilder::default()
        .with_mode(DiskManagerMode::Directories(vec![config.dir.clone()]))
        .with_max_spill_merge_fan_in(MERGED_FILES)
        .with_max_temp_directory_size(config.spill_bytes);
    let runtime = RuntimeEnvBuilder::new()
        .with_memory_pool(Arc::new(Pool::new(config.memory_bytes)))
        .with_disk_manager_builder(disk);
    let mut session = SessionConfig::new()
        .with_default_catalog_and_schema(crate::CATALOG, crate::SCHEMA)
        .with_create_default_catalog_and_schema(false)
        .with_information_schema(true)
        .with_target_partitions(1)
        // Scans are split by segment already, and a shuffle above one would keep its filters from being shipped.
        .with_round_robin_repartition(false);
    let options = session.options_mut();
    options.execution.time_zone = Some("UTC".into());
    // PostgreSQL keeps the order of `(select ... order by x) t limit 10`, and its users count on that.
    options.sql_parser.enable_subquery_sort_elimination = false;
    options.optimizer.enable_dynamic_filter_pushdown = false;
    options.optimizer.enable_join_dynamic_filter_pushdown = false;
    options.optimizer.enable_topk_dynamic_filter_pushdown = false;
    options.optimizer.enable_aggregate_dynamic_filter_pushdown = false;
    // A fragment names its aggregates, and the later of two with one name stands.
    let ours = [
        CountDistinct.into(),
        Percentile.into(),
        Picking::Percentile.into(),
        Picking::Mode.into(),
        Collecting::Text.into(),
        Collecting::Array.into(),
    ];
    Ok(SessionStateBuilder::new()
        .with_config(session)
        .with_runtime_env(runtime.build_arc()?)
        .with_scalar_functions(Defaults::default_scalar_functions())
        .with_aggregate_functions([Defaults::default_aggregate_functions(), ours.map(Arc::new).into()].concat())
        .with_window_functions(Defaults::default_window_functions())
        .with_table_function_list(Defaults::default_table_functions().into_iter().map(SeriesFunction::around).collect())
        .build())
}

/// `plain`, planning with exact numbers.
fn exact_state(plain: SessionState) -> SessionState {
    let scalars = deferred(Defaults::default_scalar_functions());
    let mut aggregates = Defaults::default_aggregate_functions();
    let summings = [Summing::Sum, Summing::Average].into_iter().chain(Spread::ALL.map(Summing::Spread));
    let every = AggregateUDF::clone(&bool_and_udaf()).with_aliases(["every"]);
    let ours = [Percentile.into(), Picking::Percentile.into(), Picking::Mode.into(), every];
    for function in summings.map(AggregateUDF::from).chain(ours) {
        aggregates.retain(|theirs| theirs.name() != function.name());
        aggregates.push(Arc::new(function));
    }
    let planners =
        [vec![Arc::new(BareNames) as Arc<dyn ExprPlanner>, Arc::new(Planner)], Defaults::default_expr_planners()]
            .concat();
    SessionStateBuilder::new_from_existing(plain)
        .with_scalar_functions(scalars)
        .with_aggregate_functions(aggregates)
        .with_expr_planners(planners)
        .with_type_planner(Arc::new(Planner))
        .with_relation_planners(vec![Arc::new(ForgetKeys), Arc::new(SharedFirst)])
        .with_optimizer_rules(rules::logical())
        .with_physical_optimizer_rules(rules::physical())
        .build()
}
