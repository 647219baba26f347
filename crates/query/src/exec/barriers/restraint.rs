//! Holds back the steps of a plan that would pass the limits on memory.

use super::{Barrier, BarrierExec, Plan};
use crate::memory::Copying;
use datafusion::common::tree_node::{Transformed, TreeNode};
use datafusion::common::{Result, config::ConfigOptions};
use datafusion::physical_optimizer::{PhysicalOptimizerRule, sanity_checker::check_plan_tree_sanity};
use sql::error::invalid;
use std::sync::Arc;

#[derive(Debug)]
pub(crate) struct Restrain;

impl PhysicalOptimizerRule for Restrain {
    fn optimize(&self, plan: Plan, config: &ConfigOptions) -> Result<Plan> {
        // It fails where DataFusion has lost track of an order, with the whole plan as its message.
        if check_plan_tree_sanity(&plan, &config.optimizer).is_err() {
            return invalid!(Unsupported: "rows cannot be ordered by this expression here: compute it in a subquery");
        }
        let restrain = |node: Plan| {
            let mut copyings = Copying::of(&node).into_iter();
            node.map_children(|input| match copyings.next().flatten() {
                Some(copying) => Ok(Transformed::yes(Arc::new(BarrierExec::new(input, Barrier::Copied(copying))) as _)),
                None => Ok(Transformed::no(input)),
            })
        };
        Ok(plan.transform_up(restrain)?.data)
    }

    fn name(&self) -> &str {
        "Restrain"
    }

    fn schema_check(&self) -> bool {
        true
    }
}
