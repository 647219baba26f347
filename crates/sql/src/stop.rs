//! Stops work that does not yield, such as planning, a join or a regular expression, when its query has ended.
//!
//! Dropping a task stops it only at its next `await`. So each task also has a scope, within that of the task that
//! started it, and long loops [`check`] it.

use crate::QueryError;
use datafusion::common::runtime::{JoinSetTracer, set_join_set_tracer};
use datafusion::common::{Result, config::ConfigOptions};
use datafusion::physical_optimizer::PhysicalOptimizerRule;
use datafusion::physical_plan::ExecutionPlan;
use futures::{FutureExt, future::BoxFuture};
use std::any::Any;
use std::sync::{Arc, OnceLock};

tokio::task_local! {
    static CURRENT: Option<Arc<Scope>>;
}

pub(crate) struct Scope {
    stopped: OnceLock<QueryError>,
    parent: Option<Arc<Scope>>,
}

fn current() -> Option<Arc<Scope>> {
    CURRENT.try_with(Clone::clone).ok().flatten()
}

/// Stops its scope if it is dropped before [`Guard::finish`].
pub struct Guard(Option<Arc<Scope>>);

/// `work` in a new scope within the caller's.
pub fn scoped<F: Future>(work: F) -> (Guard, impl Future<Output = F::Output>) {
    let scope = Arc::new(Scope { stopped: OnceLock::new(), parent: current() });
    (Guard(Some(scope.clone())), CURRENT.scope(Some(scope), work))
}

/// Scopes that `start` makes are not within the caller's.
pub fn unscoped<T>(start: impl FnOnce() -> T) -> T {
    CURRENT.sync_scope(None, start)
}

impl Guard {
    /// What the work started and handed over, such as a stream, goes on.
    pub fn finish(mut self) {
        self.0 = None;
    }
}

impl Drop for Guard {
    fn drop(&mut self) {
        if let Some(scope) = &self.0 {
            scope.stopped.get_or_init(|| QueryError::Unavailable("the query was stopped".into()));
        }
    }
}

/// Fails if nobody waits for this task's work any more.
pub fn check() -> Result<(), QueryError> {
    let reason = CURRENT.try_with(|scope| {
        let mut scopes = std::iter::successors(scope.as_deref(), |scope| scope.parent.as_deref());
        scopes.find_map(|scope| scope.stopped.get().cloned())
    });
    reason.ok().flatten().map_or(Ok(()), Err)
}

/// Gives the tasks that DataFusion starts the scope of the task that starts them.
pub fn pass_to_datafusion() {
    // It fails only if this process has done it before.
    set_join_set_tracer(&Inherit).ok();
}

struct Inherit;

type Output = Box<dyn Any + Send>;

impl JoinSetTracer for Inherit {
    fn trace_future(&self, work: BoxFuture<'static, Output>) -> BoxFuture<'static, Output> {
        CURRENT.scope(current(), work).boxed()
    }

    fn trace_block(&self, work: Box<dyn FnOnce() -> Output + Send>) -> Box<dyn FnOnce() -> Output + Send> {
        work
    }
}

/// Stands between the physical optimiser's rules.
#[derive(Debug)]
pub struct CheckStopped;

impl PhysicalOptimizerRule for CheckStopped {
    fn optimize(&self, plan: Arc<dyn ExecutionPlan>, _: &ConfigOptions) -> Result<Arc<dyn ExecutionPlan>> {
        Ok(check().map(|()| plan)?)
    }

    fn name(&self) -> &str {
        "CheckStopped"
    }

    fn schema_check(&self) -> bool {
        false
    }
}
