//! Runs a plan on one node: the rules that shape it, and the steps of ours that stand beside DataFusion's.

pub(crate) mod barriers;
mod groups;
mod recursion;
pub(crate) mod rules;

use crate::tables::legs::with_shared_scans;
use datafusion::{common::Result, logical_expr::LogicalPlan};

/// An optimised plan as it is given to the physical planner.
pub(crate) fn finished(plan: &LogicalPlan) -> Result<LogicalPlan> {
    sql::optimise::finish::finished(with_shared_scans(plan.clone())?)
}
