//! Reads a table once for a `UNION ALL` whose branches all scan the same rows, as the two legs of a transfer do.
//!
//! The scan gives each batch once for each branch, with the branch's number, and a `CASE` picks that branch's results.

use super::chain::ChainTable;
use datafusion::common::Result;
use datafusion::common::tree_node::{Transformed, TreeNode};
use datafusion::datasource::{provider_as_source, source_as_provider};
use datafusion::logical_expr::{
    Case, Expr, LogicalPlan, LogicalPlanBuilder, TableScan, TableScanBuilder, Union, ident, lit,
};
use sql::tables::{Kind, Table};
use std::collections::BTreeSet;

const MAX_LEGS: usize = 8;

/// The last column of such a scan. No table can have one of this name. It holds the count because DataFusion compares
/// scans by their names and columns alone, and runs only one of two subqueries that it takes to be the same.
pub(super) fn leg_column(legs: usize) -> String {
    format!("leg of {legs}")
}

/// A branch, in terms of its scan's columns.
struct Leg<'a> {
    scan: &'a TableScan,
    filter: Expr,
    results: Vec<Expr>,
}

impl<'a> Leg<'a> {
    fn of(plan: &'a LogicalPlan) -> Option<Self> {
        let is_plain = |expr: &Expr| {
            let is_subquery =
                |it: &Expr| Ok(matches!(it, Expr::ScalarSubquery(_) | Expr::InSubquery(_) | Expr::Exists(_)));
            !expr.is_volatile() && matches!(expr.exists(is_subquery), Ok(false))
        };
        let below = |input: &'a LogicalPlan| {
            Self::of(input).filter(|leg| leg.results.iter().all(|result| matches!(result, Expr::Column(_))))
        };
        match plan {
            LogicalPlan::TableScan(scan) if scan.fetch.is_none() => {
                let results = scan.projected_schema.columns().into_iter().map(Expr::Column).collect();
                Some(Self { scan, filter: lit(true), results })
            }
            LogicalPlan::SubqueryAlias(alias) => Self::of(&alias.input),
            LogicalPlan::Filter(step) if is_plain(&step.predicate) => {
                let leg = below(&step.input).filter(|leg| leg.filter == lit(true))?;
                Some(Self { filter: leg.of_scan(&step.predicate, &step.input)?, ..leg })
            }
            LogicalPlan::Projection(step) if step.expr.iter().all(is_plain) => {
                let leg = below(&step.input)?;
                let results = step.expr.iter().map(|result| leg.of_scan(result, &step.input)).collect::<Option<_>>()?;
                Some(Self { results, ..leg })
            }
            _ => None,
        }
    }

    /// `expr` is over the columns of `input`, which are this leg's results.
    fn of_scan(&self, expr: &Expr, input: &LogicalPlan) -> Option<Expr> {
        let replace = |part: Expr| match &part {
            Expr::Column(column) => Ok(Transformed::yes(self.results[input.schema().index_of_column(column)?].clone())),
            _ => Ok(Transformed::no(part)),
        };
        Some(expr.clone().transform_up(replace).ok()?.data.unalias_nested().data)
    }
}

/// `plan` must be optimised, so that its scans have their filters and columns.
pub(crate) fn with_shared_scans(plan: LogicalPlan) -> Result<LogicalPlan> {
    let share = |step: LogicalPlan| {
        let shared = if let LogicalPlan::Union(union) = &step { shared(union)? } else { None };
        Ok(shared.map_or(Transformed::no(step), Transformed::yes))
    };
    Ok(plan.transform_up_with_subqueries(share)?.data)
}

fn shared(union: &Union) -> Result<Option<LogicalPlan>> {
    let legs: Option<Vec<_>> = union.inputs.iter().map(|input| Leg::of(input)).collect();
    let Some(legs) = legs.filter(|legs| (2..=MAX_LEGS).contains(&legs.len())) else { return Ok(None) };
    let first = legs[0].scan;
    let table_of = |leg: &Leg<'_>| {
        source_as_provider(&leg.scan.source)
            .ok()?
            .downcast_ref::<Table>()?
            .rows
            .downcast_ref::<ChainTable>()?
            .in_legs(legs.len())
    };
    let is_alike = |leg: &Leg<'_>| {
        leg.scan.table_name == first.table_name && leg.scan.filters == first.filters && table_of(leg).is_some()
    };
    let Some(table) = table_of(&legs[0]).filter(|_| legs.iter().all(is_alike)) else { return Ok(None) };
    let stored = first.source.schema().fields().len();
    let columns = legs.iter().flat_map(|leg| leg.scan.projection.clone().unwrap_or_else(|| (0..stored).collect()));
    let columns = Vec::from_iter(BTreeSet::from_iter(columns.chain([stored])));
    let (name, table) = (first.table_name.clone(), provider_as_source(Kind::Chain.table(table)));
    let scan = TableScanBuilder::new(name, table).with_projection(Some(columns)).with_filters(first.filters.clone());
    let mut plan = LogicalPlanBuilder::table_scan(scan.build()?)?;
    let filter = by_leg(legs.iter().map(|leg| leg.filter.clone()).collect());
    if filter != lit(true) {
        plan = plan.filter(filter)?;
    }
    let results = union.schema.iter().enumerate().map(|(nth, (qualifier, field))| {
        by_leg(legs.iter().map(|leg| leg.results[nth].clone()).collect())
            .alias_qualified(qualifier.cloned(), field.name())
    });
    let plan = plan.project(results)?.build()?;
    // The steps above have relied on the types, and on which columns may be NULL.
    Ok(Some(plan).filter(|plan| plan.schema().fields() == union.schema.fields()))
}

fn by_leg(mut choices: Vec<Expr>) -> Expr {
    let leg = ident(leg_column(choices.len()));
    let last = choices.pop().expect("a union has branches");
    if choices.iter().all(|choice| *choice == last) {
        return last;
    }
    let branches = (0i64..).zip(choices).map(|(nth, choice)| (Box::new(leg.clone().eq(lit(nth))), Box::new(choice)));
    Expr::Case(Case::new(None, branches.collect(), Some(Box::new(last))))
}
