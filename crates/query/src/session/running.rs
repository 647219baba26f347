//! Runs a statement by its plan for one thread, by its plan for all nodes, or by one after the other.

use super::company::{Alone, Member};
use super::{Session, Sql, planning::Planned};
use crate::distributed::{Scattering, dynamic_filters::with_dynamic_filters};
use crate::exec::{bare_context, barriers, finished};
use crate::render::{Ending, Warnings};
use crate::supervision::{Running, Supervisor};
use crate::tables::index::Findings;
use crate::threads::{preemptible, produce_on, run_on, run_within};
use crate::{Answer, Param, QueryError, Stamp, engine::QueryClass, memory::Pool, tables::scan::work};
use admission::Turn;
use datafusion::arrow::array::{RecordBatch, RecordBatchOptions, StringArray};
use datafusion::arrow::datatypes::SchemaRef;
use datafusion::datasource::memory::MemorySourceConfig;
use datafusion::execution::runtime_env::RuntimeEnv;
use datafusion::logical_expr::LogicalPlan;
use datafusion::physical_plan::{ExecutionPlan, displayable};
use futures::{FutureExt, StreamExt, TryStreamExt, future::Either, stream, stream::BoxStream};
use sql::bind::names;
use std::{sync::Arc, time::Duration};
use tokio::runtime::Handle;
use tokio::sync::{mpsc::Sender, watch};
use tokio::time::{Instant, timeout_at};

/// A look-up that reads no more rows, or a few located pages, runs on its caller's threads. Changing them would cost more.
const SMALL_ROWS: u64 = 4000;

type Batches = BoxStream<'static, Result<RecordBatch, QueryError>>;
type Plan = Arc<dyn ExecutionPlan>;
type Started = Result<(Turn, Batches), QueryError>;
type Place = Either<Member, Alone>;

impl Session {
    pub async fn run(&self, sql: impl Into<Sql>, params: Vec<Param>) -> Result<Answer, QueryError> {
        let (held, limit) = (self.memory.used(), self.memory.limit());
        let explained = move |error| with_held_memory(error, held, limit);
        let answer = self.start(sql.into(), params).await.map_err(explained)?;
        Ok(Answer { batches: answer.batches.map_err(explained).boxed(), ..answer })
    }

    async fn start(&self, sql: Sql, params: Vec<Param>) -> Result<Answer, QueryError> {
        self.memory.check_node()?;
        let (engine, supervisor) = (&self.engine, self.supervisor());
        let (mut turn, planned) = supervisor.clone().watch(self.clone().plan(sql, params)).await?;
        let Planned {
            written,
            logical,
            mut physical,
            columns,
            is_explained,
            is_look_up,
            is_shallow,
            reads_present,
            is_final,
            findings,
            memory,
        } = planned;
        let columns = if is_explained { LogicalPlan::explain_schema() } else { columns };
        let (session, parts) = (self.clone(), watch::Sender::new(()));
        let run = Arc::new(Run { session, supervisor: supervisor.clone(), logical, columns: columns.clone(), parts });
        let rows = work(&physical);
        let is_wide = rows >= engine.config.wide_rows;
        let is_small = is_shallow && !is_wide && rows <= SMALL_ROWS;
        let class = if is_wide { &engine.wide } else { &engine.quick };
        let mut place = None;
        if is_wide {
            drop(turn);
            let spread = run.spread_somehow(is_explained).await?;
            (place, (turn, physical)) = (Some(spread.0), spread.1);
        }
        if is_explained {
            physical = explanation(&*physical)?;
        }
        let (running, threads) = (run.running(class, turn), class.threads.handle.clone());
        // A late look-up is waiting for a busy node or archive. Beginning it again would add to their load.
        let quick_time = if is_look_up { engine.config.time_limit } else { engine.config.quick_time };
        let warnings = findings.map(|findings| self.warnings(findings, supervisor.clone())).unwrap_or_default();
        let supervising = if is_small { Handle::current() } else { engine.quick.threads.handle.clone() };
        let batches = produce_on(&supervising, |sender| {
            let threads = if is_small { supervising.clone() } else { threads.clone() };
            let work = Box::pin(async move {
                let (_memory, batches) = (memory, run.execute(physical)?);
                match place {
                    Some(place) => run.settled(run.while_wide(place, running, batches, sender).await).await,
                    None if is_explained => running.forward(batches, sender).await,
                    None => run.settled(run.while_quick(quick_time, running, batches, sender).await).await,
                }
            });
            supervisor.watch(async move {
                if is_look_up { run_within(&threads, work).await } else { run_on(&threads, work).await }
            })
        });
        let (json_bytes, memory) = (engine.config.json_bytes, self.memory.clone());
        // The same question would get other rows later.
        let certified = self.snapshot().stamp.certified && !reads_present;
        let bound = Stamp { certified, is_final: certified && is_final, ..self.snapshot().stamp };
        let session = self.clone();
        let ending = async move { Ending::of(bound, &written, session.snapshot(), &session.share.state).await }.boxed();
        Ok(Answer { bound, columns, batches, warnings, ending, threads, is_small, json_bytes, memory })
    }

    /// Whatever the statement has left unread by then is read in a turn of its own.
    fn warnings(&self, findings: Arc<Findings>, supervisor: Supervisor) -> Warnings {
        let (session, come_last) = (self.clone(), findings.is_long);
        let own = async move {
            if !findings.is_complete() {
                session.in_turn(&session.engine.quick, &supervisor, findings.clone().complete()).await?;
            }
            Ok(findings.warnings())
        };
        Warnings { own: Some(own.boxed()), come_last }
    }
}

/// Names the cause of a lack of room, if other work `held` much of the user's memory when the statement began. That is not
/// waited for, since whoever has a cursor open may be waiting for this statement.
fn with_held_memory(error: QueryError, held: usize, limit: usize) -> QueryError {
    if !error.lacks_room() || held < limit / 8 {
        return error;
    }
    QueryError::Limit(format!(
        "{error}. Your other statements held {} of your {} MiB on this node: close their cursors, or let them end",
        held >> 20,
        limit >> 20
    ))
}

/// One run of a statement.
struct Run {
    session: Session,
    supervisor: Supervisor,
    logical: LogicalPlan,
    columns: SchemaRef,
    /// It has receivers while any stage of the statement is at work on this node.
    parts: watch::Sender<()>,
}

impl Run {
    fn running(&self, class: &QueryClass, turn: Turn) -> Running {
        Running { turn, memory: self.session.memory.clone(), idle_bytes: class.idle_bytes, batch_bytes: 0 }
    }

    fn execute(&self, plan: Plan) -> Result<Batches, QueryError> {
        let (columns, state) = (self.columns.clone(), &self.session.share.state);
        let rename = move |batch: RecordBatch| {
            let options = RecordBatchOptions::new().with_row_count(Some(batch.num_rows()));
            Ok(RecordBatch::try_new_with_options(columns.clone(), batch.columns().to_vec(), &options)?)
        };
        let memory_pool = Arc::new(Pool(self.session.memory.clone()));
        let context =
            bare_context(state.config(), RuntimeEnv { memory_pool, ..RuntimeEnv::clone(state.runtime_env()) });
        Ok(barriers::execute(plan, context)?.map(move |batch| rename(batch?)).boxed())
    }

    /// A lack of room is reported only once the other parts have stopped, so that the user's next statement has their memory.
    async fn settled<T>(&self, outcome: Result<T, QueryError>) -> Result<T, QueryError> {
        if outcome.as_ref().is_err_and(QueryError::lacks_room) {
            self.parts.closed().await;
        }
        outcome
    }

    /// Plans it again, for all threads and all nodes. Unless it is only to be explained, this runs its first stages.
    async fn spread(&self, is_explained: bool) -> Result<(Turn, Plan), QueryError> {
        let (session, plan) = (self.session.clone(), self.logical.clone());
        let cluster = session.share.cluster.for_statement(self.parts.subscribe());
        let planning = preemptible(async move {
            let mut planner = Scattering::new(session.state().clone(), cluster, session.snapshot().view.clone());
            let plan = with_dynamic_filters(plan, &planner).await?;
            planner.is_explained = is_explained;
            Ok(planner.plan(plan).await?)
        });
        let planned = self.session.in_turn(&self.session.engine.wide, &self.supervisor, Box::pin(planning)).await;
        self.supervisor.clone().watch(self.settled(planned)).await
    }

    /// Spreads it beside the user's other wide queries, or else by itself.
    async fn spread_somehow(&self, is_explained: bool) -> Result<(Place, (Turn, Plan)), QueryError> {
        let (company, supervisor) = (&self.session.share.wide, || self.supervisor.clone());
        let member = supervisor().watch(company.join().map(Ok)).await?;
        match self.spread(is_explained).await {
            Err(error) if error.lacks_room() && member.has_met_others() => drop(member),
            spread => return Ok((Either::Left(member), spread?)),
        }
        let alone = supervisor().watch(company.alone().map(Ok)).await?;
        Ok((Either::Right(alone), self.spread(is_explained).await?))
    }

    async fn while_wide(
        &self,
        place: Place,
        running: Running,
        batches: Batches,
        sender: Sender<RecordBatch>,
    ) -> Result<(), QueryError> {
        let started = begun(batches).await.map(|batches| (running.turn, batches));
        let (turn, batches) = self.or_else_alone(started, place).await?;
        self.running(&self.session.engine.wide, turn).forward(batches, sender).await
    }

    /// Starts it again by itself, if it has lacked room beside the user's other wide queries.
    async fn or_else_alone(&self, started: Started, place: Place) -> Started {
        let started = self.settled(started).await;
        let has_met_others = matches!(&place, Either::Left(member) if member.has_met_others());
        drop(place);
        if !has_met_others || !started.as_ref().is_err_and(QueryError::lacks_room) {
            return started;
        }
        let _alone = self.session.share.wide.alone().await;
        self.settled(self.until_first_batch().await).await
    }

    /// Joins, series and recursion can make much work of few rows. Such a query ends on the low-priority threads. If it
    /// has given no row yet, it waits for a turn there and starts again, so that the tasks it spawned move too.
    ///
    /// Either plan may need more memory than the other. So that the clock does not decide whether a query is refused,
    /// one that lacks room before its first row is refused only if it does so by both.
    async fn while_quick(
        self: &Arc<Self>,
        quick_time: Duration,
        mut running: Running,
        mut batches: Batches,
        sender: Sender<RecordBatch>,
    ) -> Result<(), QueryError> {
        let (engine, mut has_rows, mut may_fit) = (&self.session.engine, false, true);
        let deadline = Instant::now() + quick_time;
        while let Ok(next) = timeout_at(deadline, batches.next()).await {
            let batch = match next {
                None => return Ok(()),
                Some(Err(error)) if error.lacks_room() && !has_rows => {
                    may_fit = false;
                    break;
                }
                Some(batch) => batch?,
            };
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
        run_on(threads, Box::pin(self.clone().again(may_fit, sender))).await
    }

    /// On all nodes, or else on one thread after all, if it `may_fit` there.
    async fn again(self: Arc<Self>, may_fit: bool, sender: Sender<RecordBatch>) -> Result<(), QueryError> {
        let member = Either::Left(self.session.share.wide.join().await);
        let (turn, batches) = match self.or_else_alone(self.until_first_batch().await, member).await {
            Err(error) if error.lacks_room() && may_fit => {
                let (session, logical) = (self.session.clone(), self.logical.clone());
                let planning = preemptible(async move {
                    Ok(session
                        .state()
                        .query_planner()
                        .create_physical_plan(&finished(&logical)?, session.state())
                        .await?)
                });
                let (turn, plan) = self.session.in_turn(&self.session.engine.wide, &self.supervisor, planning).await?;
                (turn, self.execute(plan)?)
            }
            started => started?,
        };
        self.running(&self.session.engine.wide, turn).forward(batches, sender).await
    }

    async fn until_first_batch(&self) -> Started {
        let (turn, plan) = self.spread(false).await?;
        Ok((turn, begun(self.execute(plan)?).await?))
    }
}

/// `batches`, once the first has come.
async fn begun(mut batches: Batches) -> Result<Batches, QueryError> {
    let first = batches.next().await.transpose()?;
    Ok(stream::iter(first.map(Ok)).chain(batches).boxed())
}

/// A row for each line of the plan.
fn explanation(plan: &dyn ExecutionPlan) -> Result<Plan, QueryError> {
    let text = names::without_numbers(&displayable(plan).indent(false).to_string());
    let lines: Vec<&str> = text.lines().collect();
    let columns = [vec!["physical_plan"; lines.len()], lines].map(|column| Arc::new(StringArray::from(column)) as _);
    let rows = RecordBatch::try_new(LogicalPlan::explain_schema(), columns.into())?;
    Ok(MemorySourceConfig::try_new_exec(&[vec![rows]], LogicalPlan::explain_schema(), None)?)
}
