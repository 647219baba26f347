//! One node's query engine: its threads, memory and admission.

use crate::distributed::{Cluster, RunTask};
use crate::memory::{Pool, spilling::Disk, waits::DiskWaits};
use crate::tables::holders::Holders;
use crate::threads::{HomeStore, Threads, run_on};
use crate::{Answer, Ask, Extra, HoldingsSource, QueryError, Session, Snapshot, distributed};
use admission::{Account, Budget, Congestion, Limits, Turns};
use datafusion::execution::runtime_env::{RuntimeEnv, RuntimeEnvBuilder};
use datafusion::execution::{SessionState, SessionStateBuilder, SessionStateDefaults as Defaults};
use datafusion::functions_aggregate::bool_and_or::bool_and_udaf;
use datafusion::logical_expr::{AggregateUDF, planner::ExprPlanner};
use datafusion::prelude::SessionConfig;
use ledger::{Ledger, User, View};
use parking_lot::Mutex;
use sql::bind::using::SharedColumns;
use sql::exact::{collecting::Collecting, distinct::CountDistinct, picking::Picking, spread::Spread, sum::Summing};
use sql::lower::functions::{ExactPlanner, deferred};
use sql::lower::{ctes::StepsAsFirstRows, values::TypedValues};
use sql::optimise::{keys::ForgetKeys, rules};
use sql::stop::CheckStopped;
use sql::tables::series::SeriesFunction;
use std::collections::HashMap;
use std::{io, path::PathBuf, sync::Arc, time::Duration};
use store::Store;
use tokio::runtime::Handle;

/// Planning and small queries give way to nothing but the node's own threads.
const QUICK_NICENESS: i32 = 1;
/// Wide scans take only what look-ups and ingest leave.
const WIDE_NICENESS: i32 = 15;
/// Small queries that may run at once for each thread, however long they take and however short. Most wait for a disk.
const QUICK_QUERIES: (usize, usize) = (4, 64);
/// Queries of either kind that may wait, however slowly the others end.
const QUEUE: usize = 64;
/// Small queries end slowly only on an overloaded node, so few users are left to wait for that.
const QUICK_CROWD: usize = 8;
/// What a query that is not being read is charged for each thread that runs it, beside its rows.
const QUICK_IDLE_BYTES: usize = 1 << 20;
const WIDE_IDLE_BYTES: usize = 8 << 20;
/// The rows that steps pass to each other at once.
pub(crate) const BATCH_ROWS: usize = 8192;

#[derive(Clone)]
pub struct Config {
    /// Where sorts and aggregates spill. What earlier processes left there is removed at the start.
    pub dir: PathBuf,
    /// For one user's plans, joins, sorts, aggregates, uploads and unread answers. All users have a quarter more.
    pub memory_bytes: usize,
    pub spill_bytes: u64,
    /// While it finds the disk of `dir` hung, other nodes run their queries without this one.
    pub spill_waits: DiskWaits,
    /// From a query's arrival until the client has taken its last row.
    pub time_limit: Duration,
    pub threads: usize,
    /// Wide queries that this node leads at once for one user. Others who come later may double that.
    pub wide_queries: usize,
    /// How long one more waits for its turn.
    pub queue_limit: Duration,
    /// The rows to be read from which a query counts as wide.
    pub wide_rows: u64,
    /// The segments that a wide query reads in one turn on a thread. More merge more groups, but others wait longer.
    pub part_segments: usize,
    /// Groups are finished on the node that was asked if they have no more bytes than this, and otherwise on all.
    pub gathered_bytes: usize,
    /// The small sides of joins go to every node while they fit this many times in `memory_bytes`.
    pub broadcast_share: usize,
    /// How long any other query may run before it counts as wide after all, unless it is a look-up.
    pub quick_time: Duration,
    /// The size of a JSON reply, which is held whole. CSV and Parquet stream, and have no limit.
    pub json_bytes: usize,
    /// Without the optional rules of the optimiser a query is slower, and must give the same rows. For tests.
    pub optional_rules: bool,
    /// Fewer rows in a batch must not change an answer either.
    pub batch_rows: usize,
    /// Without it there is no `holdings('fund')`.
    pub holdings: Option<Arc<dyn HoldingsSource>>,
    /// Without it a filter on addresses or hashes reads every page.
    pub locator: Option<Arc<locator::Locator>>,
    /// Without it one on senders or recipients does.
    pub accounts: Option<Arc<accounts::Reader>>,
    /// Without it, the list of gaps has only what the ledger holds.
    pub examine: Option<crate::Examine>,
    /// Without it there is no table `breaks`.
    pub breaks: Option<crate::BreaksSource>,
}

impl Config {
    pub fn new(dir: PathBuf) -> Self {
        let threads = runtime::cores().min(16);
        Self {
            dir,
            memory_bytes: (threads.max(4) * 256) << 20,
            spill_bytes: 16 << 30,
            spill_waits: DiskWaits::new(Duration::from_secs(10)),
            time_limit: Duration::from_secs(600),
            threads,
            wide_queries: 4,
            queue_limit: Duration::from_secs(60),
            wide_rows: 500_000,
            part_segments: 8,
            gathered_bytes: 2 << 20,
            broadcast_share: 12,
            quick_time: Duration::from_secs(1),
            json_bytes: 256 << 20,
            optional_rules: true,
            batch_rows: BATCH_ROWS,
            holdings: None,
            locator: None,
            accounts: None,
            examine: None,
            breaks: None,
        }
    }
}

/// Threads, and a limit on the queries that share them.
pub(crate) struct QueryClass {
    pub threads: Threads,
    pub turns: Turns,
    pub idle_bytes: usize,
}

/// What one user's statements are planned and run with, and those that other nodes run here for that user.
pub(crate) struct Share {
    /// Each session starts from a clone.
    pub state: SessionState,
    pub cluster: Arc<Cluster>,
    pub memory: Account,
    pub wide: crate::session::Company,
}

pub struct Engine {
    /// The node's other questions share it.
    pub congestion: Congestion,
    pub(crate) config: Config,
    pub(crate) quick: QueryClass,
    pub(crate) wide: QueryClass,
    pub(crate) ledger: Arc<dyn Ledger>,
    pub(crate) plans: crate::session::PlanCache,
    store: Arc<dyn Store>,
    holders: Arc<Holders>,
    scattering: distributed::Node,
    runtime: RuntimeEnv,
    memory: Budget,
    shares: Mutex<HashMap<String, Arc<Share>>>,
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
        sql::stop::pass_to_datafusion();
        let threads = config.threads.max(2);
        let watched = ledger.clone();
        let congestion = Congestion::new(move || watched.vitals().retries.are_disks_behind());
        let class = |name, niceness, what, (least, most), (crowd, is_brief), idle_bytes| {
            let limits = Limits { least, most, queue: QUEUE, crowd, patience: config.queue_limit, is_brief };
            let turns = Turns::sharing(what, limits, congestion.clone());
            io::Result::Ok(QueryClass { threads: Threads::start(name, threads, niceness)?, turns, idle_bytes })
        };
        let (quick, wide) = ((QUICK_QUERIES.0 * threads, QUICK_QUERIES.1 * threads), config.wide_queries);
        let quick = class("sql-quick", QUICK_NICENESS, "queries", quick, (QUICK_CROWD, true), QUICK_IDLE_BYTES)?;
        let wide =
            class("sql-wide", WIDE_NICENESS, "wide queries", (wide, wide), (QUEUE, false), WIDE_IDLE_BYTES * threads)?;
        let store: Arc<dyn Store> = Arc::new(HomeStore { store, home: Handle::current() });
        let disk = Disk::new(&config.dir, config.spill_bytes, config.spill_waits.clone());
        let runtime = RuntimeEnvBuilder::new().build()?;
        #[expect(clippy::disallowed_methods, reason = "it ends with the engine")]
        quick.threads.handle.spawn(Disk::keep_opening(Arc::downgrade(&disk)));
        let holders =
            Holders::start(ledger.clone(), store.clone(), peers.clone(), quick.threads.handle.clone(), routes);
        let scattering =
            distributed::Node::new(&config, ledger.clone(), store.clone(), disk, peers, &wide.threads, routes);
        let (memory, shares) = (Budget::new("memory for questions and answers", config.memory_bytes), Mutex::default());
        let plans = Default::default();
        let engine = Arc::new(Self {
            congestion,
            config,
            quick,
            wide,
            ledger,
            plans,
            store,
            holders,
            scattering,
            runtime,
            memory,
            shares,
        });
        let serving = engine.clone();
        routes.handle_stream(move |call: RunTask| {
            let share = serving.share(&call.user);
            share.cluster.clone().serve(call, share.memory.for_request())
        });
        Ok(engine)
    }

    /// The user's part of this node's one memory budget, which questions other than SQL are charged to as well.
    pub fn memory(&self, user: &str) -> Account {
        self.memory.account(user)
    }

    /// The whole of it, for a backstop to act on.
    pub fn budget(&self) -> Budget {
        self.memory.clone()
    }

    /// Refuses a user whose statements fill their queue, before anything is spent on another.
    pub fn check_admission(&self, user: &str) -> Result<(), admission::Busy> {
        self.quick.turns.check(user)
    }

    pub(crate) fn share(&self, user: &str) -> Arc<Share> {
        if let Some(share) = self.shares.lock().get(user) {
            return share.clone();
        }
        let memory = self.memory(user);
        let (memory_pool, disk_manager) =
            (Arc::new(Pool(memory.clone())), self.scattering.disk.share_of(user).manager());
        let runtime = RuntimeEnv { memory_pool, disk_manager, ..self.runtime.clone() };
        let plain = plain_state(runtime, &self.config);
        let cluster = self.scattering.for_user(user, plain.task_ctx());
        let share =
            Arc::new(Share { state: exact_state(plain, &self.config), cluster, memory, wide: Default::default() });
        self.shares.lock().insert(user.into(), share.clone());
        share
    }

    /// Confirms the ledger's state with a quorum, and fixes the bound that `ask` names in it.
    pub async fn pin(&self, ask: Ask) -> Result<Snapshot, QueryError> {
        self.snapshot(self.ledger.confirmed_view().await.map_err(QueryError::unavailable)?, ask).await
    }

    async fn snapshot(&self, view: View, ask: Ask) -> Result<Snapshot, QueryError> {
        Snapshot::new(view, self.store.clone(), &self.config, self.holders.clone(), ask).await?.charged(&self.memory)
    }

    /// The page of the list of gaps that follows `after`.
    pub async fn gaps(&self, view: &ledger::State, after: Option<crate::GapCursor>, limit: usize) -> crate::GapPage {
        crate::gaps::gaps(view, self.config.examine.as_ref(), after, limit).await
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
        self.session_with(view, text, ask, user, extra).await?.run(text, Vec::new()).await
    }

    /// [`Engine::sql`] and then [`Answer::json`]. A quick question changes threads once, and a small look-up never.
    pub async fn json(
        self: &Arc<Self>,
        view: View,
        text: String,
        ask: Ask,
        user: &User,
        extra: Vec<Extra>,
    ) -> Result<(crate::Stamp, Vec<u8>), QueryError> {
        let session = self.session_with(view, &text, ask, user, extra).await?;
        let is_known = session.knows(&text);
        let answering = async move {
            let answer = session.run(crate::Sql::Text(text), Vec::new()).await?;
            Ok((answer.bound, answer.json().await?))
        };
        if is_known { Box::pin(answering).await } else { run_on(&self.quick.threads.handle, answering).await }
    }

    async fn session_with(
        self: &Arc<Self>,
        view: View,
        text: &str,
        ask: Ask,
        user: &User,
        extra: Vec<Extra>,
    ) -> Result<Session, QueryError> {
        let session = self.session(self.snapshot(view, ask).await?, user);
        extra.iter().try_for_each(|table| session.add_table(table.clone()))?;
        for table in &extra {
            session.confirm_headings(text, table).await?;
        }
        Ok(session)
    }
}

/// What runs a fragment. It has no file formats or table factories: SQL has no way to name a file.
fn plain_state(runtime: RuntimeEnv, config: &Config) -> SessionState {
    let mut session = SessionConfig::new()
        .with_default_catalog_and_schema(crate::CATALOG, crate::SCHEMA)
        .with_create_default_catalog_and_schema(false)
        .with_information_schema(true)
        .with_target_partitions(1)
        .with_batch_size(config.batch_rows)
        // Scans are split by segment already, and a shuffle above one would keep its filters from being shipped.
        .with_round_robin_repartition(false);
    let options = session.options_mut();
    options.execution.time_zone = Some("UTC".parse().expect("UTC is a time zone"));
    // PostgreSQL keeps the order of `(select ... order by x) t limit 10`, and its users count on that.
    options.sql_parser.enable_subquery_sort_elimination = false;
    // It fails a query if only the logical plan can tell that a column has no NULL.
    options.execution.skip_physical_aggregate_schema_check = true;
    // Dynamic filters are off. They let a scan skip rows that a join or a top-N cannot use, which `dynamic_filters` does for
    // ours. A join that swaps its sides reads one again, and a filter left from the first reading would lose rows. Turn
    // them on only for a scan that takes them, in plans that read nothing twice. See journal/optimiser-rules.md.
    options.optimizer.enable_dynamic_filter_pushdown = false;
    options.optimizer.enable_join_dynamic_filter_pushdown = false;
    options.optimizer.enable_topk_dynamic_filter_pushdown = false;
    options.optimizer.enable_aggregate_dynamic_filter_pushdown = false;
    // A fragment names its aggregates, and the later of two with one name stands.
    let ours = [
        CountDistinct.into(),
        Picking::Interpolated.into(),
        Picking::Percentile.into(),
        Picking::Mode.into(),
        Collecting::Text.into(),
        Collecting::Array.into(),
    ];
    SessionStateBuilder::new()
        .with_config(session)
        .with_runtime_env(Arc::new(runtime))
        .with_scalar_functions(Defaults::default_scalar_functions())
        .with_aggregate_functions([Defaults::default_aggregate_functions(), ours.map(Arc::new).into()].concat())
        .with_window_functions(Defaults::default_window_functions())
        .with_table_function_list(Defaults::default_table_functions().into_iter().map(SeriesFunction::around).collect())
        .build()
}

/// `plain`, planning with exact numbers.
fn exact_state(plain: SessionState, config: &Config) -> SessionState {
    let scalars = deferred(Defaults::default_scalar_functions());
    let mut aggregates = Defaults::default_aggregate_functions();
    let summings = [Summing::Sum, Summing::Average].into_iter().chain(Spread::ALL.map(Summing::Spread));
    let every = AggregateUDF::clone(&bool_and_udaf()).with_aliases(["every"]);
    let ours = [Picking::Interpolated.into(), Picking::Percentile.into(), Picking::Mode.into(), every];
    for function in summings.map(AggregateUDF::from).chain(ours) {
        aggregates.retain(|theirs| theirs.name() != function.name());
        aggregates.push(Arc::new(function));
    }
    let planners = [
        vec![Arc::new(SharedColumns) as Arc<dyn ExprPlanner>, Arc::new(ExactPlanner)],
        Defaults::default_expr_planners(),
    ]
    .concat();
    SessionStateBuilder::new_from_existing(plain)
        .with_scalar_functions(scalars)
        .with_aggregate_functions(aggregates)
        .with_expr_planners(planners)
        .with_type_planner(Arc::new(ExactPlanner))
        .with_relation_planners(vec![Arc::new(ForgetKeys), Arc::new(StepsAsFirstRows), Arc::new(TypedValues)])
        .with_optimizer_rules(rules::logical(config.optional_rules))
        .with_physical_optimizer_rules(
            crate::exec::rules::physical(config.optional_rules)
                .into_iter()
                .flat_map(|rule| [Arc::new(CheckStopped), rule])
                .collect(),
        )
        .build()
}
