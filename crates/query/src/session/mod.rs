//! Plans and runs one user's statements at one bound.

mod company;
mod headings;
mod plan_cache;
mod planning;
mod running;

pub(crate) use {company::Company, plan_cache::PlanCache};

use crate::engine::{QueryClass, Share};
use crate::supervision::Supervisor;
use crate::tables::{Tables, index::Index};
use crate::threads::run_on;
use crate::{CATALOG, Engine, Extra, QueryError, SCHEMA, Snapshot, Zone};
use admission::{Account, Held, Turn};
use datafusion::arrow::datatypes::SchemaRef;
use datafusion::catalog::{
    CatalogProvider, CatalogProviderList, MemTable, MemoryCatalogProvider, MemoryCatalogProviderList, SchemaProvider,
};
use datafusion::execution::{SessionState, SessionStateBuilder};
use datafusion::sql::sqlparser::ast::Statement;
use ledger::User;
use sql::{error::invalid, lower::announced::HexAsText, tables::calls::CallPlanner};
use std::sync::{Arc, OnceLock};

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

/// Cheap to make, so make one for each statement or transaction.
#[derive(Clone)]
pub struct Session {
    engine: Arc<Engine>,
    share: Arc<Share>,
    /// The user's, as this session's statements use it.
    memory: Account,
    tables: Arc<Tables>,
    catalog: Arc<MemoryCatalogProvider>,
    /// Made when it is first needed, which it is not for a cached plan.
    state: Arc<OnceLock<SessionState>>,
    zone: Zone,
    hex_is_text: bool,
}

impl Session {
    pub(crate) fn new(engine: Arc<Engine>, snapshot: Snapshot, user: &User) -> Self {
        let share = engine.share(&user.name);
        let memory = share.memory.for_request();
        let tables =
            Arc::new(Tables { snapshot, user: user.clone(), extra: Default::default(), guessed: Default::default() });
        let (catalog, state, zone) = Default::default();
        let session = Self { engine, share, memory, tables, catalog, state, zone, hex_is_text: false };
        session.add_schema(SCHEMA, session.tables.clone());
        session
    }

    /// Days begin at this zone's midnight, and a time that is written with no zone is in it.
    pub fn in_zone(self, zone: Zone) -> Self {
        Self { zone, state: Arc::default(), ..self }
    }

    /// Addresses, hashes and bytes mean what their hex would as `text`, as a PostgreSQL server that imports them assumes.
    pub fn with_hex_as_text(self) -> Self {
        Self { hex_is_text: true, state: Arc::default(), ..self }
    }

    fn state(&self) -> &SessionState {
        self.state.get_or_init(|| {
            let mut state = self.share.state.clone();
            if self.hex_is_text {
                let planners = [&[Arc::new(HexAsText) as _], state.expr_planners()].concat();
                state = SessionStateBuilder::new_from_existing(state).with_expr_planners(planners).build();
            }
            state.mark_start_execution();
            if let Some(source) = self.engine.config.holdings.clone() {
                let index = Index {
                    source,
                    home: self.share.cluster.node.home.clone(),
                    snapshot: self.snapshot().clone(),
                    user: self.tables.user.clone(),
                    memory: self.memory.clone(),
                };
                index.functions().into_iter().for_each(|(name, function)| state.register_udtf(name, function));
            }
            let catalogs = MemoryCatalogProviderList::new();
            catalogs.register_catalog(CATALOG.into(), self.catalog.clone());
            state.register_catalog_list(Arc::new(catalogs));
            state
                .register_relation_planner(Arc::new(CallPlanner(self.zone.clone())))
                .expect("a state takes any planner");
            state
        })
    }

    pub fn snapshot(&self) -> &Snapshot {
        &self.tables.snapshot
    }

    /// Each table in `public`, with its columns.
    pub fn tables(&self) -> Vec<(String, SchemaRef)> {
        let with_columns = |name: String| self.tables.get(&name).map(|table| (name, table.schema()));
        self.tables.table_names().into_iter().filter_map(with_columns).collect()
    }

    pub fn add_table(&self, Extra { name, rows, guessed, .. }: Extra) -> Result<(), QueryError> {
        if !self.tables.is_free(&name) {
            return invalid!("there is a table named {name} already");
        }
        self.tables.guessed.lock().extend(guessed);
        self.tables.extra.lock().insert(name, Arc::new(MemTable::try_new(rows.schema(), vec![vec![rows]])?));
        Ok(())
    }

    pub fn add_schema(&self, name: &str, schema: Arc<dyn SchemaProvider>) {
        self.catalog.register_schema(name, schema).expect("a catalog in memory takes any schema");
    }

    fn supervisor(&self) -> Supervisor {
        let (ledger, user) = (self.engine.ledger.clone(), &self.tables.user);
        let is_listed = [&self.snapshot().view, &ledger.view()].iter().any(|view| view.access.lists(user));
        Supervisor::start(ledger, is_listed.then(|| user.clone()), self.memory.clone(), self.engine.config.time_limit)
    }

    /// Waits for a turn and plans in it. The turn lasts until the planner has stopped, even if nobody waits for that.
    ///
    /// Whatever can take long in `planning` must be [preemptible](crate::threads::preemptible).
    async fn in_turn<T: Send + 'static>(
        &self,
        class: &QueryClass,
        supervisor: &Supervisor,
        planning: impl Future<Output = Result<T, QueryError>> + Send + 'static,
    ) -> Result<(Turn, T), QueryError> {
        let work = async {
            let turn = class.turns.admit(&self.tables.user.name).await?;
            run_on(&class.threads.handle, async { planning.await.map(|plan| (turn, plan)) }).await
        };
        supervisor.clone().watch(work).await
    }
}
