//! Answers `count(*)` of a scan that already knows its rows.

use super::scan::ScanExec;
use datafusion::common::tree_node::{Transformed, TreeNode};
use datafusion::common::{Result, config::ConfigOptions};
use datafusion::physical_optimizer::{PhysicalOptimizerRule, aggregate_statistics::AggregateStatistics};
use datafusion::physical_plan::{ExecutionPlan, aggregates::AggregateExec};
use std::sync::Arc;

/// DataFusion's rule for answering from statistics, kept to scans. Above other steps its figures are not exact.
#[derive(Debug)]
pub(crate) struct CountFromLedger;

impl PhysicalOptimizerRule for CountFromLedger {
    fn optimize(&self, plan: Arc<dyn ExecutionPlan>, config: &ConfigOptions) -> Result<Arc<dyn ExecutionPlan>> {
        let count = |node: Arc<dyn ExecutionPlan>| {
            let input = |step: &Arc<dyn ExecutionPlan>| Some(step.downcast_ref::<AggregateExec>()?.input().clone());
            match input(&node).as_ref().and_then(input) {
                Some(rows) if rows.is::<ScanExec>() => {
                    AggregateStatistics::new().optimize(node, config).map(Transformed::yes)
                }
                _ => Ok(Transformed::no(node)),
            }
        };
        Ok(plan.transform_up(count)?.data)
    }

    fn name(&self) -> &str {
        "count_from_ledger"
    }

    fn schema_check(&self) -> bool {
        false
    }
}
