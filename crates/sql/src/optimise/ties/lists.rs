//! The rows that come in one order without a sort, and the keys that bring it back after a step that loses it.
//! Whatever is not named here has no such order.

use super::{Keyed, Ties, columns_of, projected};
use crate::exact::function::Exact;
use crate::tables::{Kind, series::Series};
use datafusion::catalog::{MemTable, cte_worktable::CteWorkTable, default_table_source::source_as_provider};
use datafusion::common::tree_node::{TreeNode, TreeNodeRecursion};
use datafusion::common::{Column, Result};
use datafusion::functions_window::expr_fn::row_number;
use datafusion::logical_expr::{Expr, LogicalPlan, LogicalPlanBuilder, TableScan, Unnest, ident};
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
            || table.is::<MemTable>()
            || matches!(Kind::of(scan), Some(Kind::Registry | Kind::Holdings | Kind::Index { is_one_list: true, .. }))
            || table.downcast_ref::<CteWorkTable>().is_some_and(|rows| !self.unordered.contains(rows.name())))
    }
}

impl Keyed {
    pub(super) fn of_series(rows: &LogicalPlan, scan: &TableScan) -> Result<Self> {
        let table = source_as_provider(&scan.source)?;
        let ends = table.downcast_ref::<Series>().iter().flat_map(|series| &series.ends).collect::<Vec<_>>();
        let falls = matches!(ends[..], [Expr::Cast(first), Expr::Cast(last)]
            if first.expr.as_literal() > last.expr.as_literal());
        let mut keyed = Self::by_columns(rows, 1, false);
        keyed.keys.iter_mut().filter(|_| falls).for_each(|key| *key = key.reverse());
        Ok(keyed)
    }
}

impl Ties {
    /// `list` must have one order.
    pub(super) fn numbered(&mut self, list: &LogicalPlan) -> Result<Keyed> {
        let name = self.new_name();
        let rows = LogicalPlanBuilder::from(list.clone()).window([row_number().alias(&name)])?.build()?;
        Ok(Keyed { rows, keys: vec![ident(name).sort(true, false)], is_unique: false })
    }

    /// Items go by the row that held their array, and then by their place in it.
    pub(super) fn keyed_items(&mut self, step: &Unnest) -> Result<Keyed> {
        let Keyed { rows, mut keys, is_unique } = self.keyed(&step.input)?;
        let (mut results, mut arrays) = (columns_of(&step.input), step.exec_columns.clone());
        // Each key is copied, since it may be an array that is taken apart.
        for key in &mut keys {
            let name = self.new_name();
            results.push(std::mem::replace(&mut key.expr, ident(&name)).alias(name));
        }
        for array in &step.exec_columns {
            let name = self.new_name();
            results.push(Exact::Positions.call(vec![array.clone().into()]).alias(&name));
            keys.push(ident(&name).sort(true, false));
            arrays.push(Column::from_name(name));
        }
        let items = Unnest::try_new(projected(rows, results)?.into(), arrays, step.options.clone())?;
        Ok(Keyed { rows: LogicalPlan::Unnest(items), keys, is_unique })
    }
}

/// Whether it takes arrays apart, by one level.
pub(super) fn is_flat(step: &Unnest) -> bool {
    step.struct_type_columns.is_empty() && step.list_type_columns.iter().all(|(_, list)| list.depth == 1)
}
