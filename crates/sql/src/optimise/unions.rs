//! Makes one union of unions within each other.

use datafusion::common::tree_node::{Transformed, TreeNode};
use datafusion::common::{Column, DFSchema, Result};
use datafusion::logical_expr::{Expr, LogicalPlan, Projection};
use datafusion::optimizer::{ApplyOrder, OptimizerConfig, OptimizerRule, optimize_unions::OptimizeUnions};

/// DataFusion's rule copies a projection of an inner union onto each of its branches, and there finds the columns by
/// name. So each union's branches get its names before the rule reaches the union around it.
#[derive(Debug)]
pub(super) struct FlattenUnions;

impl OptimizerRule for FlattenUnions {
    fn name(&self) -> &str {
        "optimize_unions"
    }

    fn apply_order(&self) -> Option<ApplyOrder> {
        Some(ApplyOrder::BottomUp)
    }

    fn rewrite(&self, plan: LogicalPlan, config: &dyn OptimizerConfig) -> Result<Transformed<LogicalPlan>> {
        OptimizeUnions::new().rewrite(plan, config)?.transform_data(|flat| {
            let LogicalPlan::Union(union) = &flat else { return Ok(Transformed::no(flat)) };
            let names = union.schema.clone();
            flat.map_children(|branch| with_names(branch, &names))
        })
    }
}

fn with_names(branch: LogicalPlan, names: &DFSchema) -> Result<Transformed<LogicalPlan>> {
    let (own, wanted) = (branch.schema().columns(), names.columns());
    if own == wanted {
        return Ok(Transformed::no(branch));
    }
    let renamed = |(own, wanted): (Column, Column)| Expr::Column(own).alias_qualified(wanted.relation, wanted.name);
    let columns = own.into_iter().zip(wanted).map(renamed).collect();
    Ok(Transformed::yes(LogicalPlan::Projection(Projection::try_new(columns, branch.into())?)))
}
