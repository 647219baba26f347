//! Answers `ORDER BY block`, either way up, by reading segments in that order instead of sorting.

use super::scan::{Order, ScanExec};
use datafusion::common::tree_node::{Transformed, TreeNode};
use datafusion::common::{Result, config::ConfigOptions};
use datafusion::physical_optimizer::PhysicalOptimizerRule;
use datafusion::physical_plan::execution_plan::replace_children_if_necessary;
use datafusion::physical_plan::{ExecutionPlan, ExecutionPlanProperties};
use datafusion::physical_plan::{filter::FilterExec, projection::ProjectionExec, sorts::sort::SortExec};
use std::sync::Arc;

/// Makes the scan below a sort promise the sort's order if it can. DataFusion then drops the sort.
#[derive(Debug)]
pub(crate) struct ReadInOrder;

impl PhysicalOptimizerRule for ReadInOrder {
    fn optimize(&self, plan: Arc<dyn ExecutionPlan>, _: &ConfigOptions) -> Result<Arc<dyn ExecutionPlan>> {
        let order_input = |node: Arc<dyn ExecutionPlan>| {
            let Some(sort) = node.downcast_ref::<SortExec>() else { return Ok(Transformed::no(node)) };
            let order = if sort.expr().first().options.descending { Order::Reversed } else { Order::Chain };
            match ordered(sort.input(), order, sort.fetch())? {
                Some(input) if input.equivalence_properties().ordering_satisfy(sort.expr().clone())? => {
                    replace_children_if_necessary(node, vec![input]).map(Transformed::yes)
                }
                _ => Ok(Transformed::no(node)),
            }
        };
        Ok(plan.transform_up(order_input)?.data)
    }

    fn name(&self) -> &str {
        "read_in_order"
    }

    fn schema_check(&self) -> bool {
        true
    }
}

fn ordered(
    plan: &Arc<dyn ExecutionPlan>,
    order: Order,
    wanted: Option<usize>,
) -> Result<Option<Arc<dyn ExecutionPlan>>> {
    if let Some(scan) = plan.downcast_ref::<ScanExec>().filter(|scan| scan.reading.legs == 1) {
        return Ok(Some(Arc::new(scan.ordered(order, wanted.or(scan.reading.wanted))?)));
    }
    let input = match () {
        _ if plan.is::<ProjectionExec>() => ordered(plan.children()[0], order, wanted)?,
        _ if plan.is::<FilterExec>() => ordered(plan.children()[0], order, None)?,
        _ => None,
    };
    input.map(|input| replace_children_if_necessary(plan.clone(), vec![input])).transpose()
}
