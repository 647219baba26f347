//! Takes a statement through the stages of the crate [`sql`].

use super::plan_cache::{Cached, LookUp};
use super::{Session, Sql};
use crate::tables::index::Findings;
use crate::threads::{preemptible, run_on, run_within};
use crate::{Param, ParamType, QueryError, Snapshot, exec::finished};
use admission::{Held, Turn};
use datafusion::arrow::datatypes::{Field, Schema, SchemaRef};
use datafusion::execution::{SessionState, context::SQLOptions};
use datafusion::logical_expr::LogicalPlan;
use datafusion::physical_plan::ExecutionPlan;
use datafusion::sql::{parser, sqlparser::ast::Statement};
use sql::bind::{self, names, parameters, using};
use sql::lower::{announced, exactness, numerics, zones};
use sql::optimise::{passes, ties};
use sql::{desugar, parse::size, watermark};
use std::sync::Arc;
use tokio::runtime::Handle;

/// Text that is no longer is parsed in less time than it takes to hand a thread's other tasks over, and its tree is free.
const SHORT_TEXT_BYTES: usize = 1000;

pub(super) struct Planned {
    /// As its limits were checked on it.
    pub written: LogicalPlan,
    pub logical: LogicalPlan,
    /// With one partition: splitting a plan costs more than a point query does.
    pub physical: Arc<dyn ExecutionPlan>,
    pub columns: SchemaRef,
    pub is_explained: bool,
    /// Whether the cache has it. Its work then follows the rows that it reads, and no step computes for long without yielding.
    pub is_look_up: bool,
    /// Whether it is a look-up that any thread's stack has room for.
    pub is_shallow: bool,
    /// Whether it reads the clock, the open gaps or the breaks.
    pub reads_present: bool,
    /// Whether later blocks cannot change what it reads of the chain.
    pub is_final: bool,
    /// Unless it calls no function of the holdings index.
    pub findings: Option<Arc<Findings>>,
    pub memory: Held,
}

impl Planned {
    async fn new(
        written: LogicalPlan,
        logical: LogicalPlan,
        state: &SessionState,
        memory: Held,
    ) -> Result<Self, QueryError> {
        let physical = state.query_planner().create_physical_plan(&finished(&logical)?, state).await?;
        let columns = shown(&numerics::results(&logical));
        let (is_explained, is_look_up, is_shallow, reads_present, is_final, findings) = Default::default();
        Ok(Self {
            written,
            logical,
            physical,
            columns,
            is_explained,
            is_look_up,
            is_shallow,
            reads_present,
            is_final,
            findings,
            memory,
        })
    }
}

impl Session {
    /// The types of `$1` and so on, given those that are declared. One has none if none of its uses asks for one.
    pub async fn parameter_types(
        &self,
        sql: impl Into<Sql>,
        declared: Vec<Option<ParamType>>,
    ) -> Result<Vec<Option<ParamType>>, QueryError> {
        let (session, sql) = (self.clone(), sql.into());
        let inferring = async move {
            let (mut statement, _tree) = sql.statement(&session.memory)?;
            sql::supported::syntax::check(&mut statement)?;
            bind::bind(&mut statement, session.state()).await?;
            parameters::infer(&mut statement, session.state(), declared).await
        };
        Ok(self.in_turn(&self.engine.quick, &self.supervisor(), preemptible(inferring)).await?.1)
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
        Ok(self.in_turn(&self.engine.quick, &self.supervisor(), preemptible(describing)).await?.1)
    }

    /// The plan, and the memory for it and for all that is made of it.
    pub(super) async fn parse(
        &self,
        mut statement: Statement,
        params: Option<&[Param]>,
    ) -> Result<(LogicalPlan, Held), QueryError> {
        bind::bind(&mut statement, self.state()).await?;
        desugar::prepare(&mut statement, params)?;
        let plan = self.state().statement_to_plan(parser::Statement::Statement(Box::new(statement))).await?;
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
        let plan = passes::analyzed(plan, self.state())?;
        exactness::check(&plan)?;
        Ok(plan)
    }

    /// Whether `text` is a look-up that is likely to be planned in the caller's task.
    pub(crate) fn knows(&self, text: &str) -> bool {
        self.engine.plans.of_text(text, &self.zone).is_some_and(|it| it.is_shallow)
    }

    /// What `sql` is, as far as that is told without parsing.
    fn look_up(&self, sql: &mut Sql, params: &[Param]) -> Option<LookUp> {
        match sql {
            _ if self.hex_is_text => None,
            Sql::Parsed(statement) => LookUp::of(statement, params, &self.zone),
            Sql::Text(text) => self.engine.plans.of_text(text, &self.zone).filter(|_| params.is_empty()),
        }
    }

    /// Waits for a turn and plans in it. Only a look-up whose plan is kept is planned in the caller's task.
    pub(super) async fn plan(self, mut sql: Sql, params: Vec<Param>) -> Result<(Turn, Planned), QueryError> {
        let turn = self.engine.quick.turns.admit(&self.tables.user.name).await?;
        let (mut look_up, quick) = (self.look_up(&mut sql, &params), self.engine.quick.threads.handle.clone());
        let is_shallow = look_up.as_ref().is_some_and(|it| it.is_shallow);
        run_within(
            &if is_shallow { Handle::current() } else { quick.clone() },
            Box::pin(async move {
                if let (Sql::Text(text), None) = (&sql, &look_up)
                    && text.len() <= SHORT_TEXT_BYTES
                {
                    let text = text.clone();
                    sql = sql.statement(&self.memory)?.0.into();
                    look_up = self.look_up(&mut sql, &params);
                    if let Some(look_up) = look_up.as_ref().filter(|_| params.is_empty()) {
                        self.engine.plans.insert_text(&text, &self.zone, look_up);
                    }
                }
                if let Some((cached, logical)) = look_up.as_ref().and_then(|it| self.engine.plans.get(it, &self.tables))
                {
                    let memory = self.memory.try_hold(cached.bytes)?;
                    let is_final = self.check_watermark(&cached.written, &self.share.state)?;
                    let planned = Planned::new(cached.written.clone(), logical, &self.share.state, memory).await?;
                    return Ok((turn, Planned { is_look_up: true, is_shallow, is_final, ..planned }));
                }
                // The turn lasts until the planner has stopped, even if nobody waits for that.
                let planning =
                    async move { self.plan_afresh(sql, params, look_up).await.map(|planned| (turn, planned)) };
                run_on(&quick, preemptible(Box::pin(planning))).await
            }),
        )
        .await
    }

    async fn plan_afresh(&self, sql: Sql, params: Vec<Param>, look_up: Option<LookUp>) -> Result<Planned, QueryError> {
        let (mut statement, _tree) = sql.statement(&self.memory)?;
        let reads_clock = sql::supported::syntax::check(&mut statement)?;
        let (plan, memory) = self.parse(statement, Some(&params)).await?;
        sql::guessed_text::check(&plan, &self.tables.guessed.lock())?;
        let reads_present = reads_clock || crate::tables::registries::reads_present(&plan)?;
        let plan = exactness::make_exact(plan)?;
        let plan = zones::localize(plan, &self.zone)?.data;
        let (plan, is_explained) = match self.coerce(plan)? {
            LogicalPlan::Explain(explain) => (Arc::unwrap_or_clone(explain.plan), true),
            other => (other, false),
        };
        zones::check(&plan, &self.zone)?;
        let (is_final, written) = (self.check_watermark(&plan, self.state())?, plan.clone());
        let logical = passes::optimized(ties::broken(plan)?, self.state())?;
        let mut is_look_up = false;
        if let Some(look_up) = look_up {
            let plans =
                Cached { bytes: size::planning_bytes(&written)?, written: written.clone(), optimized: logical.clone() };
            is_look_up = self.engine.plans.insert(look_up, plans).is_some();
        }
        let findings = if is_explained { None } else { Findings::of(&written, &logical, self.state()).await? };
        let planned = Planned::new(written, logical, self.state(), memory).await?;
        Ok(Planned { is_explained, is_look_up, reads_present, is_final, findings, ..planned })
    }

    /// Gives whether the answer is final.
    fn check_watermark(&self, plan: &LogicalPlan, state: &SessionState) -> Result<bool, QueryError> {
        let &Snapshot { horizon, so_far, .. } = self.snapshot();
        let checked = horizon.map_or(Ok(false), |horizon| watermark::check(plan, horizon, so_far, state));
        let advice = ". To go past W, ask later, or for provisional data";
        checked.map_err(|error| crate::bound::with_outlook(error.into(), &self.snapshot().view, None, advice))
    }
}

/// The columns under the names that a client sees.
fn shown(schema: &Schema) -> SchemaRef {
    let field = |field: &Arc<Field>| Field::clone(field).with_name(names::shown(field.name())).with_nullable(true);
    Arc::new(Schema::new(schema.fields().iter().map(field).collect::<Vec<_>>()))
}
