//! A physical plan as it is before any rule has added steps for the threads of one node.

use super::Plan;
use datafusion::common::{Result, config::ConfigOptions, internal_datafusion_err};
use datafusion::execution::{SessionState, SessionStateBuilder};
use datafusion::logical_expr::LogicalPlan;
use datafusion::physical_optimizer::PhysicalOptimizerRule;
use datafusion::physical_plan::empty::EmptyExec;
use parking_lot::Mutex;
use std::sync::Arc;

/// DataFusion's planner refuses to give a plan that could not run yet. So its only rule takes the plan from it.
pub(super) async fn unoptimized(plan: &LogicalPlan, state: &SessionState) -> Result<Plan> {
    let taken = Arc::new(Take::default());
    let state = SessionStateBuilder::new_from_existing(state.clone());
    let state = state.with_physical_optimizer_rules(vec![taken.clone()]).build();
    state.query_planner().create_physical_plan(plan, &state).await?;
    taken.0.lock().take().ok_or_else(|| internal_datafusion_err!("the planner ran no rule"))
}

#[derive(Debug, Default)]
struct Take(Mutex<Option<Plan>>);

impl PhysicalOptimizerRule for Take {
    fn optimize(&self, plan: Plan, _: &ConfigOptions) -> Result<Plan> {
        Ok(Arc::new(EmptyExec::new(self.0.lock().insert(plan).schema())))
    }

    fn name(&self) -> &str {
        "Take"
    }

    fn schema_check(&self) -> bool {
        false
    }
}
