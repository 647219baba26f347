//! Hides the parts of a subquery that do not name the outer row, while DataFusion makes a join of that subquery.
//!
//! It takes every step that it visits after a condition on the outer row for one above that condition. A grand total
//! on the other side of a join would make an inner lateral join a left one. It also confuses parts that are equal.

use super::correlated::is_correlated;
use datafusion::common::tree_node::{Transformed, TreeNode};
use datafusion::common::{DFSchemaRef, Result};
use datafusion::logical_expr::{Expr, Extension, LogicalPlan, LogicalPlanBuilder, UserDefinedLogicalNodeCore};
use std::{cmp::Ordering, fmt, sync::Arc};

/// Stands for the nth of the [`HiddenParts`].
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
struct Opaque {
    nth: usize,
    schema: DFSchemaRef,
}

#[derive(Default)]
pub(super) struct HiddenParts(Vec<LogicalPlan>);

impl HiddenParts {
    /// Hides the largest such parts below the top of each subquery of `plan`.
    pub fn hide(&mut self, plan: LogicalPlan) -> Result<LogicalPlan> {
        let in_subquery = |step: LogicalPlan| match step {
            LogicalPlan::Subquery(_) => step.map_children(|top| self.hide_below(top)),
            _ => Ok(Transformed::no(step)),
        };
        Ok(plan.transform_down_with_subqueries(in_subquery)?.data)
    }

    fn hide_below(&mut self, step: LogicalPlan) -> Result<Transformed<LogicalPlan>> {
        step.map_children(|input| {
            if matches!(input, LogicalPlan::Subquery(_)) {
                // Its own turn comes later.
                return Ok(Transformed::no(input));
            } else if is_correlated(&input) {
                return self.hide_below(input);
            }
            let (nth, schema) = (self.0.len(), input.schema().clone());
            self.0.push(input);
            // DataFusion looks for a subquery's result in a list of results.
            let columns = schema.columns().into_iter().map(Expr::Column);
            let rows = LogicalPlan::Extension(Extension { node: Arc::new(Opaque { nth, schema }) });
            LogicalPlanBuilder::from(rows).project(columns)?.build().map(Transformed::yes)
        })
    }

    /// Puts each part back, as `rewrite` gives it.
    pub fn show(&self, plan: LogicalPlan, rewrite: impl Fn(LogicalPlan) -> Result<LogicalPlan>) -> Result<LogicalPlan> {
        let shown = |step: LogicalPlan| match &step {
            LogicalPlan::Extension(rows) if let Some(Opaque { nth, .. }) = rows.node.as_any().downcast_ref() => {
                rewrite(self.0[*nth].clone()).map(Transformed::yes)
            }
            _ => Ok(Transformed::no(step)),
        };
        Ok(plan.transform_up_with_subqueries(shown)?.data)
    }
}

impl PartialOrd for Opaque {
    fn partial_cmp(&self, other: &Self) -> Option<Ordering> {
        self.nth.partial_cmp(&other.nth)
    }
}

impl UserDefinedLogicalNodeCore for Opaque {
    fn name(&self) -> &str {
        "Opaque"
    }

    fn inputs(&self) -> Vec<&LogicalPlan> {
        Vec::new()
    }

    fn schema(&self) -> &DFSchemaRef {
        &self.schema
    }

    fn expressions(&self) -> Vec<Expr> {
        Vec::new()
    }

    fn fmt_for_explain(&self, f: &mut fmt::Formatter) -> fmt::Result {
        write!(f, "Opaque: {}", self.nth)
    }

    fn with_exprs_and_inputs(&self, _: Vec<Expr>, _: Vec<LogicalPlan>) -> Result<Self> {
        Ok(self.clone())
    }
}
