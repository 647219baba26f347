//! The rows that come in one order without a sort. Whatever is not named here has none.

use crate::tables::{index::IndexTable, registries::Lazy, series::Series};
use datafusion::catalog::{MemTable, cte_worktable::CteWorkTable, default_table_source::source_as_provider};
use datafusion::common::Result;
use datafusion::common::tree_node::{TreeNode, TreeNodeRecursion};
use datafusion::logical_expr::{LogicalPlan, TableScan};
use std::collections::HashSet;

pub(super) struct Lists {
    /// The recursive CTEs whose steps get their rows in no order.
    unordered: HashSet<String>,
}

impl Lists {
    pub fn of(plan: &LogicalPlan) -> Result<Self> {
        let mut lists = Self { unordered: HashSet::new() };
        plan.apply_with_subqueries(|step| {
            if let LogicalPlan::RecursiveQuery(query) = step
                && !lists.has_one_order(step)?
            {
                lists.unordered.insert(query.name.clone());
            }
            Ok(TreeNodeRecursion::Continue)
        })?;
        Ok(lists)
    }

    /// Whether the rows pass through one thread in the order of one list or series, which may have no end.
    pub fn has_one_order(&self, plan: &LogicalPlan) -> Result<bool> {
        use LogicalPlan::*;
        let reorders = |step: &LogicalPlan| {
            Ok(match step {
                TableScan(scan) => !self.is_list(scan)?,
                Projection(_) | Filter(_) => {
                    step.apply_subqueries(|_| Ok(TreeNodeRecursion::Stop))? == TreeNodeRecursion::Stop
                }
                Values(_) | EmptyRelation(_) | SubqueryAlias(_) | Unnest(_) | Limit(_) | RecursiveQuery(_) => false,
                _ => true,
            })
        };
        Ok(!plan.exists(reorders)?)
    }

    fn is_list(&self, scan: &TableScan) -> Result<bool> {
        let table = source_as_provider(&scan.source)?;
        Ok(table.is::<Series>()
            || table.is::<Lazy>()
            || table.is::<MemTable>()
            || table.downcast_ref::<IndexTable>().is_some_and(|table| table.is_one_list)
            || table.downcast_ref::<CteWorkTable>().is_some_and(|rows| !self.unordered.contains(rows.name())))
    }
}
