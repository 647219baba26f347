//! Carries out statements. Each is in the query log before any of its answer is sent.

use crate::catalog::{self, Rewritten};
use crate::connection::{Connection, MAX_OPEN, Portal, Stage, not_prepared};
use crate::error::{Error, Result};
use crate::params::check_copies;
use crate::rows::{Columns, Rows};
use crate::statement::Statement;
use crate::transaction::{check_undisputed, describe};
use crate::wire::Formats;
use datafusion::arrow::datatypes::SchemaRef;
use datafusion::sql::sqlparser::ast::Statement as Ast;
use pgwire::messages::extendedquery::PortalSuspended;
use pgwire::messages::response::{EmptyQueryResponse, TransactionStatus as Status};
use query::{Param, ParamType, Session, Stamp};

/// A statement whose rows are on their way.
pub struct Started {
    rows: Rows,
    bound: Option<Stamp>,
    /// Whether the client has been told its bound.
    is_announced: bool,
    is_show: bool,
}

pub struct Cursor {
    rows: Rows,
    bound: Option<Stamp>,
    /// It outlives its transaction.
    pub is_held: bool,
    /// How many savepoints were made before it, until its transaction has committed.
    pub declared_after: Option<u64>,
    /// The portal whose `FETCH` is suspended, and the rows that are left of it.
    owed: Option<(String, usize)>,
    /// Those that it was bound with, if it began as a portal.
    formats: Formats,
}

impl Cursor {
    pub fn portal(&self, name: &str) -> Portal {
        let mut portal =
            Portal::of(format!("FETCH ALL FROM {name}").into(), Statement::Fetch { cursor: name.into(), count: None });
        portal.formats = self.formats.clone();
        portal
    }
}

fn no_cursor(name: &str) -> Error {
    Error::invalid("34000", format_args!("there is no cursor {name:?}"))
}

impl Connection {
    fn check_not_failed(&self) -> Result<()> {
        let failed = || Error::invalid("25P02", "the transaction has failed, and takes nothing but ROLLBACK");
        (self.transaction.status != Status::Error).then_some(()).ok_or_else(failed)
    }

    pub fn check_allowed(&self, statement: &Statement) -> Result<()> {
        if statement.may_follow_failure() { Ok(()) } else { self.check_not_failed() }
    }

    /// Makes a cursor of the portal that a `FETCH` names, if it names one.
    async fn declare_portal(&mut self, name: &str) -> Result<()> {
        if self.cursors.contains_key(name) {
            return Ok(());
        }
        let Some(portal) = self.portals.remove(name) else { return Ok(()) };
        self.check_room_for_cursor()?;
        let Portal { stage, formats, bound_after, .. } = Box::pin(self.start(portal)).await?;
        if let Stage::Started(Started { rows, bound, is_announced, .. }) = stage {
            self.announce(bound.filter(|_| !is_announced))?;
            self.end_answer();
            let cursor = Cursor { rows, bound, is_held: false, declared_after: Some(bound_after), owed: None, formats };
            self.cursors.insert(name.into(), cursor);
        }
        Ok(())
    }

    fn check_room_for_cursor(&self) -> Result<()> {
        let full = || Error::limit(format_args!("a connection may have {MAX_OPEN} cursors open"));
        (self.cursors.len() < MAX_OPEN).then_some(()).ok_or_else(full)
    }

    /// Starts the portal's statement, if it is a query or `SHOW`.
    pub async fn start(&mut self, mut portal: Portal) -> Result<Portal> {
        let mut started = match portal.stage {
            Stage::Bound(Statement::Query(query), params) => self.run_query(*query, params, &portal.request).await?,
            Stage::Bound(Statement::Show(name), _) => {
                self.check_not_failed()?;
                let rows = self.show(&name)?;
                self.record(&portal.request, Ok(None)).await?;
                Started { rows, bound: None, is_announced: false, is_show: true }
            }
            Stage::Bound(Statement::Fetch { ref cursor, .. }, _) => {
                let name = cursor.clone();
                self.check_not_failed()?;
                return self.declare_portal(&name).await.map(|()| portal);
            }
            _ => return Ok(portal),
        };
        if let Some(promised) = portal.promised.take() {
            let names = |columns: &Columns| columns.iter().map(|column| column.name.clone()).collect::<Vec<_>>();
            if names(&promised) != names(&started.rows.columns) {
                return Err(Error::invalid("0A000", "cached plan must not change result type"));
            }
            started.rows.columns = promised;
        }
        portal.stage = Stage::Started(started);
        Ok(portal)
    }

    pub fn columns_of(&self, portal: &Portal) -> Result<Option<Columns>> {
        match &portal.stage {
            Stage::Started(started) => Ok(Some(started.rows.columns.clone())),
            Stage::Bound(statement, _) => self.fixed_columns(statement),
            Stage::Fetching(cursor) => Ok(self.cursors.get(cursor).map(|cursor| cursor.rows.columns.clone())),
        }
    }

    /// The columns of a statement that needs no planning.
    pub fn fixed_columns(&self, statement: &Statement) -> Result<Option<Columns>> {
        Ok(match statement {
            Statement::Show(name) => Some(self.show(name)?.columns),
            Statement::Fetch { cursor, .. } => self.cursors.get(cursor).map(|cursor| cursor.rows.columns.clone()),
            _ => None,
        })
    }

    fn show(&self, name: &str) -> Result<Rows> {
        let settings = self.transaction.settings();
        if name == "all" {
            let (names, values) = settings.all().unzip();
            return Rows::of_text([("name", names), ("setting", values)]);
        }
        let (name, value) = settings.get(name)?;
        Rows::of_text([(name, vec![value])])
    }

    /// The session to run `query` in, and whether its answer has a bound. `query` is made fit for the engine.
    /// Without `params`, it is only to be described.
    async fn session(&mut self, query: &mut Ast, params: Option<&[Param]>) -> Result<(Session, bool)> {
        self.check_not_failed()?;
        check_copies(query, params.unwrap_or_default())?;
        // The catalogue's types are read only in casts of single items.
        query::lists::spell_out(query, params.unwrap_or_default())?;
        let Rewritten { reads_catalog, has_bound } =
            catalog::rewrite(query, &self.backend, self.transaction.settings())?;
        let (mut snapshot, user) = match has_bound && params.is_some() {
            true => self.transaction.snapshot(&self.backend).await?,
            false => self.transaction.schema_snapshot(&self.backend).await?,
        };
        snapshot.so_far = self.transaction.settings().so_far;
        let session = self.backend.server.engine.session(snapshot, &user);
        let session = if self.transaction.settings().is_federated { session.with_hex_as_text() } else { session };
        let session = session.in_zone(self.transaction.settings().zone.clone());
        if reads_catalog {
            catalog::install(&session, self.transaction.settings())?;
        }
        Ok((session, has_bound))
    }

    pub async fn parameter_types(
        &mut self,
        mut query: Ast,
        declared: Vec<Option<ParamType>>,
    ) -> Result<Vec<Option<ParamType>>> {
        Ok(self.session(&mut query, None).await?.0.parameter_types(query, declared).await?)
    }

    pub async fn describe_query(&mut self, mut query: Ast) -> Result<SchemaRef> {
        Ok(self.session(&mut query, None).await?.0.describe(query).await?)
    }

    async fn run_query(&mut self, mut query: Ast, params: Vec<Param>, request: &str) -> Result<Started> {
        let zone = self.transaction.settings().zone.clone();
        self.open_entry(&if zone.is_utc() { request.into() } else { format!("{request} -- in {}", zone.name()) })?;
        let (session, has_bound) = self.session(&mut query, Some(&params)).await?;
        let answer = session.run(query, params).await?;
        let (bound, rows) = (has_bound.then_some(answer.bound), Rows::new(answer, zone)?);
        self.begin_answer(bound).await?;
        Ok(Started { rows, bound, is_announced: false, is_show: false })
    }

    fn announce(&mut self, bound: Option<Stamp>) -> Result<()> {
        match bound {
            Some(bound) if self.transaction.settings().wants_notices() => {
                self.writer.notice("NOTICE", "00000", &describe(&bound))
            }
            // Nothing else would mark the answer.
            Some(bound) if !bound.certified || !ledger::warning::of_bound(&bound).is_empty() => {
                self.writer.notice("WARNING", "01000", &describe(&bound))
            }
            _ => Ok(()),
        }
    }

    /// This node's own view may be older than a revocation or a dispute, so it will do only for a statement that confirms a view
    /// as it starts, and for the end of a transaction, which gives nothing away and must work without a quorum.
    async fn check_standing(&mut self, portal: &mut Portal) -> Result<()> {
        use Statement::{Copy, Declare, Empty, End, Query, RollBackTo};
        let view = match portal.stage {
            Stage::Bound(Query(_) | Copy(..) | Declare { .. } | End { .. } | RollBackTo(_) | Empty, _) => {
                self.backend.server.ledger.view()
            }
            _ => self.backend.server.confirmed_view().await?,
        };
        self.backend.user(&view)?;
        let bound_of = |portal: &Portal| if let Stage::Started(started) = &portal.stage { started.bound } else { None };
        let bound = match &portal.stage {
            Stage::Bound(Statement::Fetch { cursor: name, .. }, _) | Stage::Fetching(name) => {
                self.cursors.get(name).map_or_else(|| self.portals.get(name).and_then(bound_of), |cursor| cursor.bound)
            }
            _ => bound_of(portal),
        };
        check_undisputed(bound, &view)
    }

    /// Returns the portal if it may have more rows.
    pub async fn execute(&mut self, name: &str, mut portal: Portal, max_rows: Option<usize>) -> Result<Option<Portal>> {
        self.check_standing(&mut portal).await?;
        portal.promised = portal.promised.or_else(|| portal.heard.lock().clone());
        let mut portal = self.start(portal).await?;
        match portal.stage {
            Stage::Started(ref mut started) => {
                self.check_not_failed()?;
                self.announce(started.bound.filter(|_| !std::mem::replace(&mut started.is_announced, true)))?;
                let count = started.rows.send(&portal.formats, max_rows, &mut self.writer).await?;
                if Some(count) == max_rows {
                    self.writer.send(PortalSuspended::new())?;
                } else {
                    self.end_answer();
                    self.writer.complete(if started.is_show { "SHOW".into() } else { format!("SELECT {count}") })?;
                }
                Ok(Some(portal))
            }
            Stage::Bound(Statement::Fetch { .. }, _) | Stage::Fetching(_) => self.fetch(name, portal, max_rows).await,
            Stage::Bound(Statement::Empty, _) => self.writer.send(EmptyQueryResponse::new()).map(|()| None),
            Stage::Bound(statement, params) => {
                self.check_allowed(&statement)?;
                let tag = self.carry_out(statement, params, &portal.request).await?;
                self.end_answer();
                self.writer.complete(tag).map(|()| None)
            }
        }
    }

    /// A `FETCH` moves its cursor by its whole count, even if a row limit suspends it and it is never resumed. We keep
    /// no rows for it: the cursor's next `FETCH` skips them.
    async fn fetch(&mut self, name: &str, mut portal: Portal, max_rows: Option<usize>) -> Result<Option<Portal>> {
        self.check_not_failed()?;
        let (from, count) = match portal.stage {
            Stage::Bound(Statement::Fetch { ref cursor, count }, _) => {
                (cursor.clone(), Some(count.unwrap_or(usize::MAX)))
            }
            Stage::Fetching(ref cursor) => (cursor.clone(), None),
            _ => return Err(Error::unsupported("this statement")),
        };
        // It is out of the map while it runs, so a fetch that fails cannot be followed by one that skips rows.
        let mut cursor = self.cursors.remove(&from).ok_or_else(|| no_cursor(&from))?;
        let left = match (count, cursor.owed.take()) {
            (Some(count), owed) => {
                self.open_entry(&portal.request)?;
                self.begin_answer(cursor.bound).await?;
                cursor.rows.skip(owed.map_or(0, |(_, left)| left)).await?;
                count
            }
            (None, Some((owner, left))) if owner == name => left,
            (None, _) => return Err(Error::invalid("55000", "the cursor has moved on since this FETCH was suspended")),
        };
        let limit = max_rows.map_or(left, |most| most.min(left));
        let sent = cursor.rows.send(&portal.formats, Some(limit), &mut self.writer).await?;
        let is_suspended = Some(sent) == max_rows;
        // A cursor that is run as a portal moves only by the rows that it sends.
        if is_suspended && name != from {
            (cursor.owed, portal.stage) = (Some((name.into(), left - sent)), Stage::Fetching(from.clone()));
        }
        self.cursors.insert(from, cursor);
        if is_suspended {
            return self.writer.send(PortalSuspended::new()).map(|()| Some(portal));
        }
        self.end_answer();
        self.writer.complete(format!("FETCH {sent}")).map(|()| None)
    }

    /// Returns the statement's tag.
    async fn carry_out(&mut self, statement: Statement, params: Vec<Param>, request: &str) -> Result<String> {
        match statement {
            Statement::Copy(query, delimited) => {
                let Started { rows, bound, .. } = self.run_query(*query, params, request).await?;
                self.announce(bound)?;
                let count = match delimited {
                    Some(delimited) => rows.copy(delimited, &mut self.writer).await?,
                    None => rows.copy_binary(&mut self.writer).await?,
                };
                Ok(format!("COPY {count}"))
            }
            Statement::Declare { cursor, query, is_held } => {
                if self.cursors.contains_key(&cursor) || self.portals.contains_key(&cursor) {
                    return Err(Error::invalid("42P03", format_args!("the cursor {cursor:?} exists already")));
                }
                self.check_room_for_cursor()?;
                if !is_held {
                    self.transaction.check_explicit("a cursor without WITH HOLD")?;
                }
                let Started { rows, bound, .. } = self.run_query(*query, params, request).await?;
                self.announce(bound)?;
                let declared_after = Some(self.transaction.saves);
                self.cursors.insert(
                    cursor,
                    Cursor { rows, bound, is_held, declared_after, owed: None, formats: Formats::default() },
                );
                Ok("DECLARE CURSOR".into())
            }
            other => {
                let tag = self.change_state(other)?;
                self.record(request, Ok(None)).await?;
                Ok(tag.into())
            }
        }
    }

    fn change_state(&mut self, statement: Statement) -> Result<&'static str> {
        let transaction = &mut self.transaction;
        match statement {
            Statement::Set { name, value, is_local, tag } => {
                transaction.set(&name, value.as_deref(), is_local)?;
                if is_local && transaction.status == Status::Idle {
                    self.writer.notice("WARNING", "25P01", "SET LOCAL lasts only for a transaction: BEGIN first")?;
                }
                Ok(tag)
            }
            Statement::ResetAll => transaction.reset_all().map(|()| "RESET"),
            Statement::Begin => {
                transaction.begin();
                Ok("BEGIN")
            }
            Statement::End { commit, chain } => {
                if chain {
                    transaction.check_explicit("AND CHAIN")?;
                }
                let has_committed = self.end(commit);
                if chain {
                    self.transaction.begin();
                }
                Ok(if has_committed { "COMMIT" } else { "ROLLBACK" })
            }
            Statement::Savepoint(name) => transaction.save(&name).map(|()| "SAVEPOINT"),
            Statement::Release(name) => transaction.release(&name).map(|()| "RELEASE"),
            Statement::RollBackTo(name) => {
                let saves = transaction.roll_back_to(&name)?;
                self.cursors.retain(|_, cursor| cursor.declared_after.is_none_or(|after| after < saves));
                self.portals.retain(|_, portal| portal.bound_after < saves);
                Ok("ROLLBACK")
            }
            Statement::Close(Some(name)) => {
                let was_open = self.cursors.remove(&name).is_some() | self.portals.remove(&name).is_some();
                was_open.then_some("CLOSE CURSOR").ok_or_else(|| no_cursor(&name))
            }
            Statement::Close(None) => {
                self.cursors.clear();
                self.portals.clear();
                Ok("CLOSE CURSOR ALL")
            }
            Statement::Deallocate(Some(name)) => {
                self.prepared.remove(&name).map(|_| "DEALLOCATE").ok_or_else(|| not_prepared(&name))
            }
            Statement::Deallocate(None) => {
                self.prepared.retain(|name, _| name.is_empty());
                Ok("DEALLOCATE ALL")
            }
            Statement::DiscardAll if transaction.status != Status::Idle => {
                Err(Error::invalid("25001", "DISCARD ALL cannot run in a transaction"))
            }
            Statement::DiscardAll => {
                transaction.reset_all()?;
                self.prepared.retain(|name, _| name.is_empty());
                self.cursors.clear();
                Ok("DISCARD ALL")
            }
            Statement::Granted(tag) => Ok(tag),
            _ => Err(Error::unsupported("this statement")),
        }
    }
}
