//! Runs a plan on one node: the rules that shape it, and the steps of ours that stand beside DataFusion's.

pub(crate) mod barriers;
mod groups;
mod recursion;
pub(crate) mod rules;

pub(crate) use groups::Combiner;

use crate::tables::legs::with_shared_scans;
use datafusion::execution::{TaskContext, config::SessionConfig, runtime_env::RuntimeEnv};
use datafusion::{common::Result, logical_expr::LogicalPlan};
use std::sync::Arc;

/// An optimised plan as it is given to the physical planner.
pub(crate) fn finished(plan: &LogicalPlan) -> Result<LogicalPlan> {
    sql::optimise::finish::finished(with_shared_scans(plan.clone())?)
}

/// A context with no functions, whose lists are slow to copy. A plan holds its own, and looks none up as it runs.
pub(crate) fn bare_context(config: &SessionConfig, runtime: RuntimeEnv) -> Arc<TaskContext> {
    let (scalars, higher_order, aggregates, windows) = Default::default();
    TaskContext::new(None, String::new(), config.clone(), scalars, higher_order, aggregates, windows, runtime.into())
        .into()
}
