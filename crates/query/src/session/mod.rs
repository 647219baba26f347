//! Plans and runs one user's statements at one bound.

use crate::distributed::{Scattering, dynamic_filters::with_dynamic_filters};
use crate::engine::{QueryClass, Share};
use crate::exec::finished;
use crate::memory::Pool;
use crate::supervision::{Running, Supervisor};
use crate::tables::{Tables, index::Index, scan::work};
use crate::threads::{preemptible, produce_on, run_on};
use crate::{Answer, CATALOG, Engine, Extra, Param, ParamType, QueryError, SCHEMA, Snapshot, Stamp, Zone};
use admission::{Account, Held, Turn};
use datafusion::arrow::array::{RecordBatch, RecordBatchOptions, StringArray};
use datafusion::arrow::datatypes::{Field, Schema, SchemaRef};
use datafusion::catalog::{
    CatalogProvider, CatalogProviderList, MemTable, MemoryCatalogProvider, MemoryCatalogProviderList, SchemaProvider,
};
use datafusion::datasource::memory::MemorySourceConfig;
use datafusion::execution::{
    SessionState, SessionStateBuilder, TaskContext, context::SQLOptions, runtime_env::RuntimeEnv,
};
use datafusion::logical_expr::LogicalPlan;
use datafusion::physical_plan::{ExecutionPlan, displayable};
use datafusion::sql::{parser, sqlparser::ast::Statement};
use futures::{StreamExt, stream::BoxStream};
use ledger::User;
use sql::bind::{names, parameters, using};
use sql::lower::{announced, exactness, zones};
use sql::optimise::{passes, ties};
use sql::parse::size;
use sql::tables::calls::CallPlanner;
use sql::{bind, desugar, error::invalid, watermark};
use std::sync::Arc;
use tokio::sync::mpsc::Sender;
use tokio::time::{Instant, timeout_at};

type Batches = BoxStream<'static, Result<RecordBatch, QueryError>>;

/// One statement, as text or already parsed.
pub enum Sql {
    Text(String),
    Parsed(Box<Statement>),
}

impl Sql {
    /// The tree, and the memory for it unless it was parsed by a caller, who holds that.
    fn statement(self, memory: &Account) -> Result<(Statement, Option<Held>), QueryError> {
        let text = match self {
            Self::Parsed(statement) => return Ok((*statement, None)),
            Self::Text(text) => text,
        };
        let held = crate::hold_tree(&text, memory)?;
        match <[Statement; 1]>::try_from(crate::parse(&text)?) {
            Ok([statement]) => Ok((statement, held)),
            Err(all) => invalid!("one statement is needed, and {} were given", all.len()),
        }
    }
}

impl From<&str> for Sql {
    fn from(text: &str) -> Self {
        Self::Text(text.into())
    }
}

impl From<Statement> for Sql {
    fn from(statement: Statement) -> Self {
        Self::Parsed(Box::new(statement))
    }
}

struct Planned {
    logical: LogicalPlan,
    /// With one partition: splitting a plan costs more than a point query does.
    physical: Arc<dyn ExecutionPlan>,
    is_explained: bool,
    /// Whether it reads the clock or the open gaps.
    reads_present: bool,
    memory: Held,
}

/// Cheap to make, so make one for each statement or transaction.
#[derive(Clone)]
pub struct Session {
    engine: Arc<Engine>,
    share: Arc<Share>,
    /// The user's, as this session's statements use it.
    memory: Account,
    tables: Arc<Tables>,
    catalog: Arc<MemoryCatalogProvider>,
    state: Arc<SessionState>,
    zone: Zone,
    hex_is_text: bool,
}

impl Session {
    pub(crate) fn new(engine: Arc<Engine>, snapshot: Snapshot, user: &User) -> Self {
        let share = engine.share(&user.name);
        let (mut state, memory) = (share.state.clone(), share.memory.for_request());
        state.mark_start_execution();
        if let Some(source) = engine.config.holdings.clone() {
            let index = Index {
                source,
                home: share.cluster.node.home.clone(),
                snapshot: snapshot.clone(),
                user: user.clone(),
                memory: memory.clone(),
            };
            index.functions().into_iter().for_each(|(name, function)| state.register_udtf(name, function));
        }
        let (catalog, catalogs) = (Arc::new(MemoryCatalogProvider::new()), MemoryCatalogProviderList::new());
        catalogs.register_catalog(CATALOG.into(), catalog.clone());
        state.register_catalog_list(Arc::new(catalogs));
        let tables = Arc::new(Tables { snapshot, user: user.clone(), extra: Default::default() });
        let (state, zone) = (Arc::new(state), Zone::default());
        let session = Self { engine, share, memory, tables, catalog, state, zone, hex_is_text: false };
        session.add_schema(SCHEMA, session.tables.clone());
        session.in_zone(Zone::default())
    }

    /// Days begin at this zone's midnight, and a time that is written with no zone is in it.
    pub fn in_zone(mut self, zone: Zone) -> Self {
        let calls = Arc::new(CallPlanner(zone.clone()));
        Arc::make_mut(&mut self.state).register_relation_planner(calls).expect("a state takes any planner");
        Self { zone, ..self }
    }

    /// Addresses, hashes and bytes mean what their hex would as `text`, as a PostgreSQL server that imports them assumes.
    pub fn with_hex_as_text(self) -> Self {
        let planners = [&[Arc::new(announced::HexAsText) as _], self.state.expr_planners()].concat();
        let state = SessionStateBuilder::new_from_existing(Arc::unwrap_or_clone(self.state));
        Self { state: Arc::new(state.with_expr_planners(planners).build()), hex_is_text: true, ..self }
    }

    pub fn snapshot(&self) -> &Snapshot {
        &self.tables.snapshot
    }

    /// Each table in `public`, with its columns.
    pub fn tables(&self) -> Vec<(String, SchemaRef)> {
        let with_columns = |name: String| self.tables.get(&name).map(|table| (name, table.schema()));
        self.tables.table_names().into_iter().filter_map(with_columns).collect()
    }

    pub fn add_table(&self, Extra { name, rows }: Extra) -> Result<(), QueryError> {
        if self.tables.table_exist(&name) {
            return invalid!("there is a table named {name} already");
        }
        self.tables.extra.lock().insert(name, Arc::new(MemTable::try_new(rows.schema(), vec![vec![rows]])?));
        Ok(())
    }

    pub fn add_schema(&self, name: &str, schema: Arc<dyn SchemaProvider>) {
        self.catalog.register_schema(name, schema).expect("a catalog in memory takes any schema");
    }

    /// The types of `$1` and so on, given those that are declared. One has none if none of its uses asks for one.
    pub async fn parameter_types(
        &self,
        sql: impl Into<Sql>,
        declared: Vec<Option<ParamType>>,
    ) -> Result<Vec<Option<ParamType>>, QueryError> {
        let (state, memory, sql) = (self.state.clone(), self.memory.clone(), sql.into());
        let inferring = async move {
            let (mut statement, _tree) = sql.statement(&memory)?;
            sql::supported::syntax::check(&mut statement)?;
            bind::bind(&mut statement, &state).await?;
            parameters::infer(&mut statement, &state, declared).await
        };
        Ok(self.in_turn(&self.engine.quick, &self.supervisor(), inferring).await?.1)
    }

    /// A statement's columns, found without reading any data.
    pub async fn describe(&self, sql: impl Into<Sql>) -> Result<SchemaRef, QueryError> {
        let (session, sql) = (self.clone(), sql.into());
        let describing = async move {
            let (mut statement, _tree) = sql.statement(&session.memory)?;
            sql::supported::syntax::check(&mut statement)?;
            let (plan, _memory) = session.parse(statement, None).await?;
            Ok(shown(session.coerce(exactness::make_exact(plan)?)?.schema().as_arrow()))
        };
        Ok(self.in_turn(&self.engine.quick, &self.supervisor(), describing).await?.1)
    }

    pub async fn run(&self, sql: impl Into<Sql>, params: Vec<Param>) -> Result<Answer, QueryError> {
        self.memory.check_node()?;
        let (engine, session, sql, supervisor) = (&self.engine, self.clone(), sql.into(), self.supervisor());
        let planning = async move { session.plan(sql, params).await };
        let (mut turn, planned) = self.in_turn(&engine.quick, &supervisor, planning).await?;
        let Planned { logical, mut physical, is_explained, reads_present, memory } = planned;
        let is_wide = work(&physical) >= engine.config.wide_rows;
        let class = if is_wide { &engine.wide } else { &engine.quick };
        let mut columns = shown(&sql::lower::numerics::results(&logical));
        let unspread = (!is_wide && !is_explained).then(|| logical.clone());
        if is_wide {
            drop(turn);
            (turn, physical) = self.in_turn(class, &supervisor, self.clone().spread(logical, is_explained)).await?;
        }
        if is_explained {
            physical = explanation(&*physical)?;
            columns = physical.schema();
        }
        let (session, schema, running) = (self.clone(), columns.clone(), self.running(class, turn));
        let threads = class.threads.handle.clone();
        let batches = produce_on(&engine.quick.threads.handle, |sender| {
            let (threads, outer) = (threads.clone(), supervisor.clone());
            let work = async move {
                let (_memory, batches) = (memory, session.execute(physical, schema.clone())?);
                match unspread {
                    Some(logical) => {
                        session.run_while_quick(running, supervisor, batches, logical, schema, sender).await
                    }
                    None => running.forward(batches, sender).await,
                }
            };
            outer.watch(async move { run_on(&threads, work).await })
        });
        let (json_bytes, memory) = (engine.config.json_bytes, self.memory.clone());
        // The same question would get other rows later.
        let bound = Stamp { certified: self.snapshot().stamp.certified && !reads_present, ..self.snapshot().stamp };
        Ok(Answer { bound, columns, batches, threads, json_bytes, memory })
    }

    fn supervisor(&self) -> Supervisor {
        let (ledger, user) = (self.engine.ledger.clone(), &self.tables.user);
        let is_listed = [&self.snapshot().view, &ledger.view()].iter().any(|view| view.access.is_current(user));
        Supervisor::start(ledger, is_listed.then(|| user.clone()), self.memory.clone(), self.engine.config.time_limit)
    }

    /// Waits for a turn and plans in it. The turn lasts until the planner has stopped, even if nobody waits for that.
    async fn in_turn<T: Send + 'static>(
        &self,
        class: &QueryClass,
        supervisor: &Supervisor,
        planning: impl Future<Output = Result<T, QueryError>> + Send + 'static,
    ) -> Result<(Turn, T), QueryError> {
        let work = async {
            let turn = class.turns.admit(&self.tables.user.name).await?;
            run_on(&class.threads.handle, async { preemptible(planning).await.map(|plan| (turn, plan)) }).await
        };
        supervisor.clone().watch(work).await
    }

    fn running(&self, class: &QueryClass, turn: Turn) -> Running {
        Running { turn, memory: self.memory.clone(), idle_bytes: class.idle_bytes, batch_bytes: 0 }
    }

    fn execute(&self, plan: Arc<dyn ExecutionPlan>, columns: SchemaRef) -> Result<Batches, QueryError> {
        let rename = move |batch: RecordBatch| {
            let options = RecordBatchOptions::new().with_row_count(Some(batch.num_rows()));
            Ok(RecordBatch::try_new_with_options(columns.clone(), batch.columns().to_vec(), &options)?)
        };
        let memory_pool = Arc::new(Pool(self.memory.clone()));
        let runtime = RuntimeEnv { memory_pool, ..RuntimeEnv::clone(self.state.runtime_env()) };
        let context = TaskContext::from(&*self.state).with_runtime(Arc::new(runtime));
        Ok(crate::exec::barriers::execute(plan, Arc::new(context))?.map(move |batch| rename(batch?)).boxed())
    }

    /// Joins, series and recursion can make much work of few rows. Such a query ends on the low-priority threads. If it
    /// has given no row yet, it waits for a turn there and starts again, so that the tasks it spawned move too.
    async fn run_while_quick(
        self,
        mut running: Running,
        supervisor: Supervisor,
        mut batches: Batches,
        logical: LogicalPlan,
        columns: SchemaRef,
        sender: Sender<RecordBatch>,
    ) -> Result<(), QueryError> {
        let (engine, mut has_rows) = (self.engine.clone(), false);
        let deadline = Instant::now() + engine.config.quick_time;
        while let Ok(next) = timeout_at(deadline, batches.next()).await {
            let Some(batch) = next.transpose()? else { return Ok(()) };
            has_rows |= batch.num_rows() > 0;
            let Some(still_running) = running.send(batch, &sender).await else { return Ok(()) };
            running = still_running;
            if Instant::now() > deadline {
                break;
            }
        }
        let threads = &engine.wide.threads.handle;
        if has_rows {
            return run_on(threads, running.forward(batches, sender)).await;
        }
        drop((batches, running));
        let (turn, plan) = self.in_turn(&engine.wide, &supervisor, self.clone().spread(logical, false)).await?;
        let running = self.running(&engine.wide, turn);
        run_on(threads, async move { running.forward(self.execute(plan, columns)?, sender).await }).await
    }

    /// The plan, and the memory for it and for all that is made of it.
    async fn parse(
        &self,
        mut statement: Statement,
        params: Option<&[Param]>,
    ) -> Result<(LogicalPlan, Held), QueryError> {
        bind::bind(&mut statement, &self.state).await?;
        desugar::prepare(&mut statement, params)?;
        let plan = self.state.statement_to_plan(parser::Statement::Statement(Box::new(statement))).await?;
        let plan = sql::lower::lookups::with_lateral_columns(plan)?;
        size::check_plan(&plan)?;
        let memory = self.memory.try_hold(size::planning_bytes(&plan)?)?;
        SQLOptions::new()
            .with_allow_ddl(false)
            .with_allow_dml(false)
            .with_allow_statements(false)
            .verify_plan(&plan)?;
        let plan = if self.hex_is_text { announced::with_hex_as_text(plan)? } else { plan };
        Ok((using::with_keys(plan)?, memory))
    }

    fn coerce(&self, plan: LogicalPlan) -> Result<LogicalPlan, QueryError> {
        let plan = passes::analyzed(plan, &self.state)?;
        exactness::check(&plan)?;
        Ok(plan)
    }

    async fn plan(&self, sql: Sql, params: Vec<Param>) -> Result<Planned, QueryError> {
        let (mut statement, _tree) = sql.statement(&self.memory)?;
        let reads_clock = sql::supported::syntax::check(&mut statement)?;
        let (plan, memory) = self.parse(statement, Some(&params)).await?;
        let reads_present = reads_clock || crate::tables::registries::reads_gaps(&plan)?;
        let plan = exactness::make_exact(plan)?;
        let plan = zones::localize(plan, &self.zone)?.data;
        let (plan, is_explained) = match self.coerce(plan)? {
            LogicalPlan::Explain(explain) => (Arc::unwrap_or_clone(explain.plan), true),
            other => (other, false),
        };
        zones::check(&plan, &self.zone)?;
        if let Some(horizon) = self.snapshot().horizon {
            watermark::check(&plan, horizon, &self.state)?;
        }
        let logical = passes::optimized(ties::broken(plan)?, &self.state)?;
        let physical = self.state.query_planner().create_physical_plan(&finished(&logical)?, &*self.state).await?;
        Ok(Planned { logical, physical, is_explained, reads_present, memory })
    }

    /// Plans a wide query again, for all threads and all nodes. Unless it is only to be explained, this runs its first stages.
    async fn spread(self, plan: LogicalPlan, is_explained: bool) -> Result<Arc<dyn ExecutionPlan>, QueryError> {
        let view = self.snapshot().view.clone();
        let mut planner = Scattering::new(Arc::unwrap_or_clone(self.state), self.share.cluster.clone(), view);
        let plan = with_dynamic_filters(plan, &planner).await?;
        planner.is_explained = is_explained;
        Ok(planner.plan(plan).await?)
    }
}

/// A row for each line of the plan.
fn explanation(plan: &dyn ExecutionPlan) -> Result<Arc<dyn ExecutionPlan>, QueryError> {
    let text = names::without_numbers(&displayable(plan).indent(false).to_string());
    let lines: Vec<&str> = text.lines().collect();
    let columns = [vec!["physical_plan"; lines.len()], lines].map(|column| Arc::new(StringArray::from(column)) as _);
    let rows = RecordBatch::try_new(LogicalPlan::explain_schema(), columns.into())?;
    Ok(MemorySourceConfig::try_new_exec(&[vec![rows]], LogicalPlan::explain_schema(), None)?)
}

/// The columns under the names that a client sees.
fn shown(schema: &Schema) -> SchemaRef {
    let field = |field: &Arc<Field>| Field::clone(field).with_name(names::shown(field.name())).with_nullable(true);
    Arc::new(Schema::new(schema.fields().iter().map(field).collect::<Vec<_>>()))
}
