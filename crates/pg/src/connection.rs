//! Answers one client's messages, in the simple and the extended protocol.

use crate::error::{Error, Result};
use crate::execute::{Cursor, Started};
use crate::logging::Suspended;
use crate::params::{self, Parameter};
use crate::rows::{self, Columns};
use crate::server::Backend;
use crate::settings::{REPORTED, Settings};
use crate::statement::{self, Statement};
use crate::transaction::Transaction;
use crate::wire::{Bind, Formats, MAX_MESSAGE_BYTES, Reader, Request, Target, Writer};
use admission::{Account, Budget, Held};
use datafusion::sql::sqlparser::ast;
use pgwire::messages::data::{NoData, ParameterDescription};
use pgwire::messages::extendedquery::{BindComplete, CloseComplete, ParseComplete};
use pgwire::messages::response::{ReadyForQuery, TransactionStatus as Status};
use pgwire::messages::startup::ParameterStatus;
use query::{Param, QueryError};
use runtime::stopping::Open;
use std::collections::HashMap;
use std::sync::Arc;
use std::time::Duration;

/// Drivers keep a few hundred.
const MAX_PREPARED: usize = 2000;
/// Of all the SQL that one connection has prepared.
const MAX_PREPARED_BYTES: usize = 16 << 20;
/// Portals on one connection, and likewise cursors. Each may hold a running query.
pub const MAX_OPEN: usize = 32;
/// What a prepared statement takes beside its text, parameters and columns.
const PREPARED_BYTES: usize = 256;
/// The unnamed statement and portal are free up to this, so that a user who has no memory left can close the others.
const FREE_BYTES: usize = 64 << 10;
/// Drivers prepare `ROLLBACK` and its like under names too. A connection keeps this much for those that no other limit lets in.
const SPARE_BYTES: usize = 64 << 10;

/// The last description of any of a statement's portals. JDBC reads all later answers by it, without asking again.
type Heard = Arc<parking_lot::Mutex<Option<Columns>>>;

/// It is parsed again at each use, since its tree would take up to a hundred times its text.
pub struct Prepared {
    sql: Arc<str>,
    parameters: Vec<Parameter>,
    /// What the client was told that the statement gives.
    columns: Option<Columns>,
    heard: Heard,
    memory: Option<Held>,
}

impl Prepared {
    fn bytes(&self, name: &str) -> usize {
        let columns = self.columns.iter().flat_map(|all| all.iter().map(|it| size_of_val(it) + it.name.len()));
        PREPARED_BYTES + name.len() + self.sql.len() + size_of_val(&*self.parameters) + columns.sum::<usize>()
    }
}

/// A statement with its values.
pub struct Portal {
    /// As the query log shows it.
    pub request: Arc<str>,
    pub formats: Formats,
    pub promised: Option<Columns>,
    pub heard: Heard,
    pub stage: Stage,
    pub suspended: Suspended,
    /// How many savepoints were made before it.
    pub bound_after: u64,
    _memory: Option<Held>,
}

impl Portal {
    /// One that comes from no prepared statement.
    pub fn of(request: Arc<str>, statement: Statement) -> Self {
        let (formats, promised, heard, suspended, bound_after) = Default::default();
        Self {
            request,
            formats,
            promised,
            heard,
            suspended,
            bound_after,
            stage: Stage::Bound(statement, Vec::new()),
            _memory: None,
        }
    }
}

#[allow(clippy::large_enum_variant, reason = "nearly every portal is started")]
pub enum Stage {
    Bound(Statement, Vec<Param>),
    Started(Started),
    /// A row limit has suspended a `FETCH` from this cursor.
    Fetching(String),
}

pub struct Connection {
    pub backend: Backend,
    memory: Account,
    spare: Account,
    pub writer: Writer,
    pub transaction: Transaction,
    pub prepared: HashMap<String, Prepared>,
    pub portals: HashMap<String, Portal>,
    pub cursors: HashMap<String, Cursor>,
    /// What to log if the present message fails.
    pub request: Option<Arc<str>>,
    /// What the client was last told of each of [`REPORTED`].
    reported: [Option<String>; REPORTED.len()],
    /// Its entry in the query log instead, once that has been opened.
    pub answering: Option<query_log::Request>,
}

impl Connection {
    pub fn new(backend: Backend, settings: Settings, writer: Writer) -> Self {
        let (prepared, portals, cursors, request, answering, reported) = Default::default();
        Self {
            memory: backend.server.engine.memory(&backend.name),
            spare: Budget::new("spare memory", SPARE_BYTES).account(&backend.name),
            writer: writer.guarded_by(backend.rights_check()),
            backend,
            transaction: Transaction::new(settings),
            prepared,
            portals,
            cursors,
            request,
            answering,
            reported,
        }
    }

    pub async fn run(mut self, reader: Reader, mut open: Open) {
        if let Err(error) = self.converse(reader.charged_to(self.memory.clone()), &mut open).await {
            self.portals.values_mut().for_each(|portal| portal.suspended.fail(&error));
            self.writer.close(error).await;
        }
    }

    async fn converse(&mut self, mut reader: Reader, open: &mut Open) -> Result<()> {
        self.writer.send(ParameterStatus::new("session_authorization".into(), self.backend.name.to_string()))?;
        self.ready().await?;
        // After an error in the extended protocol, everything up to the next Sync is skipped.
        let (mut is_skipping, mut awaits_ready) = (false, true);
        loop {
            let is_idle = awaits_ready && self.transaction.status == Status::Idle;
            let mut frame = tokio::select! {
                () = open.until_closing(), if is_idle => {
                    return Err(Error::new("57P01", "unavailable", "this node is stopping: connect to another").fatal());
                }
                frame = reader.next(MAX_MESSAGE_BYTES) => frame?,
                never = self.transaction.expire() => match never {},
            };
            // The client waits to hear that we are ready, even if the message is faulty.
            awaits_ready = matches!(frame.tag, b'Q' | b'S' | b'F');
            is_skipping &= frame.tag != b'S';
            let outcome = match frame.decode() {
                Ok(Request::Terminate) => return Ok(()),
                Ok(Request::Sync) => Ok(()),
                Err(error) if error.is_fatal => Err(error),
                _ if is_skipping => continue,
                Ok(request) => self.interruptibly(request, &mut reader).await,
                Err(error) => Err(error),
            };
            drop(frame);
            let request = self.request.take();
            if let Err(error) = outcome {
                self.fail(error, request).await?;
                is_skipping = !awaits_ready;
            }
            if awaits_ready { self.ready().await? } else { self.writer.flush_if_full().await? }
        }
    }

    async fn interruptibly(&mut self, request: Request, reader: &mut Reader) -> Result<()> {
        // Each of a simple query's statements has a time limit of its own.
        let timeout = self.transaction.settings().timeout.filter(|_| !matches!(request, Request::Query(_)));
        let cancel = self.backend.cancel.clone();
        tokio::select! {
            biased;
            () = cancel.notified() => Err(cancelled("user request")),
            outcome = within(timeout, self.answer(request)) => outcome,
            gone = reader.closed() => Err(gone),
        }
    }

    async fn fail(&mut self, error: Error, request: Option<Arc<str>>) -> Result<()> {
        self.record_failure(request.as_deref(), &error).await;
        if error.is_fatal {
            return Err(error);
        }
        match self.transaction.status {
            Status::Idle => drop(self.end(false)),
            _ => self.transaction.status = Status::Error,
        }
        self.writer.error(&error)?;
        self.writer.flush().await
    }

    async fn ready(&mut self) -> Result<()> {
        if self.transaction.status == Status::Idle {
            self.end(true);
        }
        for (name, told) in REPORTED.into_iter().zip(&mut self.reported) {
            let (_, value) = self.transaction.settings().get(name)?;
            if told.as_deref() != Some(value) {
                self.writer.send(ParameterStatus::new(name.into(), told.insert(value.into()).clone()))?;
            }
        }
        self.writer.send(ReadyForQuery::new(self.transaction.status))?;
        self.writer.flush().await
    }

    /// Ends the transaction, and returns whether it committed.
    pub fn end(&mut self, commit: bool) -> bool {
        self.portals.clear();
        let commits = self.transaction.end(commit);
        self.cursors.retain(|_, cursor| cursor.declared_after.take().is_none() || commits && cursor.is_held);
        commits
    }

    async fn answer(&mut self, request: Request) -> Result<()> {
        match request {
            Request::Query(sql) => self.query(sql.into()).await,
            Request::Parse { name, sql, types } => self.parse(name, sql.into(), &types),
            Request::Bind(bind) => self.bind(bind).await,
            Request::Describe(Target::Statement(name)) => self.describe_statement(&name).await,
            Request::Describe(Target::Portal(name)) => {
                let portal = self.take_portal(&name)?;
                let portal = self.describe_portal(portal).await?;
                self.keep_portal(name, portal);
                Ok(())
            }
            Request::Execute { portal: name, max_rows } => {
                let portal = self.take_portal(&name)?;
                if let Some(portal) = self.execute(&name, portal, max_rows).await? {
                    self.keep_portal(name, portal);
                }
                Ok(())
            }
            Request::Close(target) => {
                match target {
                    Target::Statement(name) => drop(self.prepared.remove(&name)),
                    Target::Portal(name) => drop((self.portals.remove(&name), self.cursors.remove(&name))),
                }
                self.writer.send(CloseComplete::new())
            }
            Request::Copied => Ok(()),
            Request::Flush => self.writer.flush().await,
            Request::Password(_) | Request::Sync | Request::Terminate => {
                Err(Error::protocol("a stray message").fatal())
            }
        }
    }

    async fn query(&mut self, sql: Arc<str>) -> Result<()> {
        self.request = Some(sql.clone());
        drop((self.prepared.remove(""), self.portals.remove("")));
        let _trees = query::hold_tree(&sql, &self.memory)?;
        let mut statements = statement::parse(&sql)?;
        if statements.is_empty() {
            statements.push((String::new(), Ok(Statement::Empty)));
        }
        for (text, statement) in statements {
            let request = self.request.insert(text.into()).clone();
            within(self.transaction.settings().timeout, self.simple_statement(request, statement?)).await?;
            self.writer.flush_if_full().await?;
        }
        Ok(())
    }

    async fn simple_statement(&mut self, request: Arc<str>, statement: Statement) -> Result<()> {
        let portal = self.start(Portal::of(request, statement)).await?;
        if let Some(columns) = self.columns_of(&portal)? {
            self.writer.send(rows::description(&columns, &portal.formats))?;
        }
        self.execute("", portal, None).await.map(drop)
    }

    fn parse(&mut self, name: String, sql: Arc<str>, types: &[u32]) -> Result<()> {
        self.request = Some(sql.clone());
        if name.is_empty() {
            self.prepared.remove("");
        }
        let bytes = || self.prepared.iter().map(|(name, prepared)| name.len() + prepared.sql.len()).sum::<usize>();
        if self.prepared.contains_key(&name) {
            return Err(Error::invalid("42P05", format_args!("the statement {name:?} is prepared already")));
        }
        let is_full = !name.is_empty() && (self.prepared.len() >= MAX_PREPARED || bytes() > MAX_PREPARED_BYTES);
        let full = is_full.then(|| Error::limit("this connection has too many prepared statements: close some"));
        let (mut statement, _tree) = self.parse_one(&sql)?;
        let parameters = params::declare(query_of(&mut statement), types);
        let mut prepared = Prepared { sql, parameters, columns: None, heard: Heard::default(), memory: None };
        prepared.memory = self.hold(&name, &statement, prepared.bytes(&name), full)?;
        self.prepared.insert(name, prepared);
        self.writer.send(ParseComplete::new())
    }

    /// The statement, and the memory for its tree.
    fn parse_one(&self, sql: &str) -> Result<(Statement, Option<Held>)> {
        let tree = query::hold_tree(sql, &self.memory)?;
        let mut statements = statement::parse(sql)?;
        let statement = statements.pop().map_or(Ok(Statement::Empty), |(_, statement)| statement)?;
        if !statements.is_empty() {
            return Err(Error::invalid("42601", "only one statement can be prepared at a time"));
        }
        self.check_allowed(&statement)?;
        Ok((statement, tree))
    }

    /// Charges for keeping a statement or a portal. `full` is the refusal if the connection has too many.
    fn hold(&self, name: &str, statement: &Statement, bytes: usize, full: Option<Error>) -> Result<Option<Held>> {
        let held = match full {
            Some(refusal) => Err(refusal),
            None if name.is_empty() && bytes <= FREE_BYTES => return Ok(None),
            None => self.memory.try_hold(self.memory.capped(bytes)).map_err(|busy| QueryError::from(busy).into()),
        };
        let starts_query = matches!(statement, Statement::Query(_) | Statement::Copy(..) | Statement::Declare { .. });
        match held {
            Err(_) if !starts_query && let Ok(spare) = self.spare.try_hold(bytes) => Ok(Some(spare)),
            held => held.map(Some),
        }
    }

    /// Gives a statement's parameters the types that were not declared, when it is first used.
    async fn infer_types(&mut self, name: &str) -> Result<()> {
        let prepared = self.prepared.get(name).ok_or_else(|| not_prepared(name))?;
        self.request = Some(prepared.sql.clone());
        if prepared.parameters.iter().all(Parameter::has_type) {
            return Ok(());
        }
        let (mut statement, _tree) = self.parse_one(&prepared.sql)?;
        let Some(query) = query_of(&mut statement).cloned() else { return Ok(()) };
        let declared = prepared.parameters.iter().map(Parameter::declared).collect();
        let found = self.parameter_types(query, declared).await?;
        let parameters = self.prepared.get_mut(name).into_iter().flat_map(|prepared| &mut prepared.parameters);
        parameters.zip(found).for_each(|(parameter, found)| parameter.infer(found));
        Ok(())
    }

    async fn bind(&mut self, Bind { portal, statement, formats, values, result_formats }: Bind) -> Result<()> {
        self.infer_types(&statement).await?;
        let prepared = self.prepared.get(&statement).ok_or_else(|| not_prepared(&statement))?;
        if portal.is_empty() {
            self.portals.remove("");
        }
        if self.portals.contains_key(&portal) || self.cursors.contains_key(&portal) {
            return Err(Error::invalid("42P03", format_args!("the portal {portal:?} exists already")));
        }
        let is_full = !portal.is_empty() && self.portals.len() >= MAX_OPEN;
        let full = is_full.then(|| Error::limit(format_args!("a connection may have {MAX_OPEN} portals open")));
        // A value is kept as it was sent, as it is read, and in the request.
        let value_bytes: usize = values.iter().flatten().map(|value| 3 * value.len()).sum();
        let (mut statement, mut parameters) = (self.parse_one(&prepared.sql)?.0, prepared.parameters.clone());
        let _memory =
            self.hold(&portal, &statement, query::tree_bytes(&prepared.sql) + portal.len() + value_bytes, full)?;
        let values = params::decode(&mut parameters, &formats, values)?;
        query_of(&mut statement).into_iter().for_each(|query| params::cast_uses(query, &parameters));
        let request =
            if values.is_empty() { prepared.sql.clone() } else { format!("{} -- {values:?}", prepared.sql).into() };
        let (promised, stage) = (prepared.columns.clone(), Stage::Bound(statement, values));
        let (heard, suspended, bound_after) = (prepared.heard.clone(), Suspended::default(), self.transaction.saves);
        self.portals.insert(
            portal,
            Portal { request, formats: result_formats, promised, heard, stage, suspended, bound_after, _memory },
        );
        self.writer.send(BindComplete::new())
    }

    fn take_portal(&mut self, name: &str) -> Result<Portal> {
        // A cursor is a portal too, and psycopg describes it as one.
        let of_cursor = || self.cursors.get(name).map(|cursor| cursor.portal(name));
        let portal = self.portals.remove(name).or_else(of_cursor);
        let mut portal = portal.ok_or_else(|| Error::invalid("34000", format_args!("there is no portal {name:?}")))?;
        (self.request, self.answering) = (Some(portal.request.clone()), portal.suspended.0.take());
        Ok(portal)
    }

    fn keep_portal(&mut self, name: String, mut portal: Portal) {
        portal.suspended.0 = self.answering.take();
        self.portals.insert(name, portal);
    }

    /// Starts the portal's query, so that it is planned only once.
    async fn describe_portal(&mut self, portal: Portal) -> Result<Portal> {
        let portal = self.start(portal).await?;
        let columns = self.columns_of(&portal)?;
        portal.heard.lock().clone_from(&columns);
        self.describe_rows(columns, &portal.formats)?;
        Ok(portal)
    }

    async fn describe_statement(&mut self, name: &str) -> Result<()> {
        self.infer_types(name).await?;
        let prepared = self.prepared.get(name).ok_or_else(|| not_prepared(name))?;
        let ((mut statement, _tree), mut parameters) = (self.parse_one(&prepared.sql)?, prepared.parameters.clone());
        let mut columns = self.fixed_columns(&statement)?;
        let gives_rows = matches!(statement, Statement::Query(_));
        if let Some(query) = query_of(&mut statement) {
            params::cast_uses(query, &parameters);
            params::stand_in(query, &parameters);
            let described = self.describe_query(query.clone()).await?;
            columns = Some(rows::columns(&described)?).filter(|_| gives_rows);
        }
        self.writer.send(ParameterDescription::new(parameters.iter_mut().map(Parameter::tell).collect()))?;
        if let Some(prepared) = self.prepared.get_mut(name) {
            (prepared.parameters, prepared.columns) = (parameters, columns.clone());
            let bytes = prepared.bytes(name);
            prepared.memory.iter_mut().for_each(|memory| memory.grow_to(bytes));
        }
        self.describe_rows(columns, &Formats::default())
    }

    fn describe_rows(&mut self, columns: Option<Columns>, formats: &Formats) -> Result<()> {
        match columns {
            Some(columns) => self.writer.send(rows::description(&columns, formats)),
            None => self.writer.send(NoData::new()),
        }
    }
}

/// The part of a statement that may have parameters.
fn query_of(statement: &mut Statement) -> Option<&mut ast::Statement> {
    match statement {
        Statement::Query(query) | Statement::Declare { query, .. } => Some(query),
        _ => None,
    }
}

fn cancelled(why: &str) -> Error {
    Error::new("57014", "cancelled", format_args!("canceling statement due to {why}"))
}

async fn within(timeout: Option<Duration>, work: impl Future<Output = Result<()>>) -> Result<()> {
    let Some(timeout) = timeout else { return work.await };
    tokio::time::timeout(timeout, work).await.unwrap_or_else(|_| Err(cancelled("statement timeout")))
}

pub fn not_prepared(name: &str) -> Error {
    Error::invalid("26000", format_args!("there is no prepared statement {name:?}"))
}
