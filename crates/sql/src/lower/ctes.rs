//! Where DataFusion would misread a `WITH`.

use super::{exactness::exact_cast, lineage, widths};
use crate::bind::names::{all_of, normalized, table_alias};
use crate::exact::{NUMERIC, WHOLE, function::Exact, is_whole};
use crate::parse::walk::{Node, Step::*, Tree};
use crate::{QueryError, error::invalid, type_name};
use datafusion::arrow::datatypes::DataType::{Date32, Duration, Interval, Timestamp};
use datafusion::catalog::cte_worktable::CteWorkTable;
use datafusion::common::{DFSchema, Result, TableReference, tree_node::Transformed};
use datafusion::logical_expr::planner::{PlannedRelation, RelationPlanner, RelationPlannerContext, RelationPlanning};
use datafusion::logical_expr::{Expr, LogicalPlan, LogicalPlanBuilder, Projection, RecursiveQuery};
use datafusion::sql::sqlparser::ast::{Cte, Ident, Query, SetExpr, TableFactor};
use std::{fmt::Display, sync::Arc};

/// Begins the alias of a recursive step, before the name of its CTE.
const STEP: &str = "\u{1f}step of ";

pub(crate) fn prepare(query: &mut Query) -> Result<(), QueryError> {
    // It changes no row in PostgreSQL. DataFusion would plan a kind of step that no check here knows.
    query.with.iter_mut().flat_map(|with| &mut with.cte_tables).for_each(|cte| cte.materialized = None);
    for cte in query.with.iter_mut().filter(|with| with.recursive).flat_map(|with| &mut with.cte_tables) {
        let is_recursive = names_itself(cte);
        let Query { with, body, order_by, limit_clause, fetch, .. } = &mut *cte.query;
        let has_clauses = with.is_some() || order_by.is_some() || limit_clause.is_some() || fetch.is_some();
        let in_brackets = |body: &SetExpr| Box::new(Query { body: body.clone().into(), ..*all_of(None) });
        match &mut **body {
            SetExpr::SetOperation { .. } if is_recursive && has_clauses => {
                return invalid!(
                    Unsupported: "{} is recursive, so it cannot have its own WITH, ORDER BY or LIMIT", cte.alias.name
                );
            }
            // In a subquery, the step's results keep their own types.
            SetExpr::SetOperation { right, .. } if is_recursive => {
                let alias =
                    Some(table_alias(Ident::with_quote('"', format!("{STEP}{}", normalized(&cte.alias.name))), []));
                let step = TableFactor::Derived { lateral: false, subquery: in_brackets(right), alias, sample: None };
                *right = all_of(Some(step)).body;
            }
            // It drops the clauses around any other union, unless that is in parentheses.
            union @ SetExpr::SetOperation { .. } if has_clauses => *union = SetExpr::Query(in_brackets(union)),
            _ => {}
        }
    }
    Ok(())
}

/// Tells DataFusion's planner that a recursive step has the types of the first rows. Its own rules would refuse steps
/// that PostgreSQL takes, even text for text. [`with_first_types`] judges the true types, once those are known.
#[derive(Debug)]
pub struct StepsAsFirstRows;

impl RelationPlanner for StepsAsFirstRows {
    fn plan_relation(
        &self,
        mut relation: TableFactor,
        context: &mut dyn RelationPlannerContext,
    ) -> Result<RelationPlanning> {
        let TableFactor::Derived { alias, .. } = &mut relation else {
            return Ok(RelationPlanning::Original(Box::new(relation)));
        };
        let Some(marked) = alias.take_if(|alias| alias.name.value.starts_with(STEP)) else {
            return Ok(RelationPlanning::Original(Box::new(relation)));
        };
        let first =
            context.get_cte(&TableReference::bare(&marked.name.value[STEP.len()..])).map(|rows| rows.schema().clone());
        let mut step = context.plan(relation)?;
        if let Some(first) = first.filter(|first| first.fields().len() == step.schema().fields().len()) {
            let retyped = step.schema().iter().zip(first.fields()).map(|((table, own), first)| {
                (table.cloned(), Arc::new(own.as_ref().clone().with_data_type(first.data_type().clone())))
            });
            let schema = DFSchema::new_with_metadata(retyped.collect(), step.schema().metadata().clone())?;
            let columns = step.schema().iter().map(Expr::from).collect();
            step = LogicalPlan::Projection(Projection::try_new_with_schema(columns, step.into(), schema.into())?);
        }
        Ok(RelationPlanning::Planned(Box::new(PlannedRelation::new(step, None))))
    }
}

/// Casts a step's results to the types of the first rows. Refuses one that would lose something, as PostgreSQL does.
pub(super) fn with_first_types(mut query: RecursiveQuery) -> Result<LogicalPlan> {
    let (first, step) = (query.static_term.schema(), query.recursive_term.clone());
    for (to, from) in first.fields().iter().zip(step.inputs()[0].schema().fields()) {
        let fits = match (from.data_type(), to.data_type()) {
            (from, to) if from.is_null() || from == to => true,
            (from, to) if is_whole(from) => *to == NUMERIC || to.is_numeric(),
            (from, to) if from.is_string() => !to.is_numeric() || to.is_floating(),
            (&NUMERIC, to) => to.is_floating(),
            (Date32 | Timestamp(_, None), Timestamp(..)) => true,
            (Interval(_), Duration(_)) => return misfit(&query, ["interval", "a difference of times"]),
            (from, to) => type_name(from) == type_name(to),
        };
        if !fits {
            return misfit(&query, [from, to].map(|field| type_name(field.data_type())));
        }
    }
    check_widths(&query)?;
    let fitted = step.schema().iter().zip(first.fields()).enumerate().map(|(nth, ((table, field), to))| {
        let mut value = Expr::from((table, field));
        if field.data_type() != to.data_type() {
            value = exact_cast(value, to.data_type(), step.schema())?;
        }
        let bits = widths::bits_of(lineage::of_output(&query.static_term, nth));
        if to.data_type().is_integer() && matches!(bits, 16 | 32) {
            value = Exact::Within(bits).call(vec![value]);
        }
        Ok(if value.try_as_col().is_some() { value } else { value.alias_qualified(table.cloned(), field.name()) })
    });
    let fitted: Vec<_> = fitted.collect::<Result<_>>()?;
    query.recursive_term = LogicalPlanBuilder::from(step.clone()).project(fitted)?.build()?.into();
    Ok(LogicalPlan::RecursiveQuery(query))
}

/// Refuses a step whose whole numbers are of a wider type in PostgreSQL than those of the first rows.
fn check_widths(query: &RecursiveQuery) -> Result<()> {
    let first = &query.static_term;
    // The rows that the step reads have the widths of the first.
    let as_first = |rows: LogicalPlan| match &rows {
        LogicalPlan::TableScan(scan)
            if lineage::is_scan_of::<CteWorkTable>(&rows) && scan.table_name.table() == query.name =>
        {
            let columns = first.schema().iter().map(Expr::from).collect();
            let rows = Projection::try_new_with_schema(columns, first.clone(), rows.schema().clone())?;
            Ok(Transformed::yes(LogicalPlan::Projection(rows)))
        }
        _ => Ok(Transformed::no(rows)),
    };
    let step = query.recursive_term.inputs()[0].clone().transform_up_with_subqueries(as_first)?.data;
    for nth in (0..first.schema().fields().len()).filter(|&nth| first.schema().field(nth).data_type().is_integer()) {
        let [from, to] = [&step, first].map(|rows| match rows.schema().field(nth).data_type() {
            &WHOLE => (u8::MAX, "numeric"),
            other if !other.is_integer() => (0, ""),
            _ => match widths::bits_of(lineage::of_output(rows, nth)) {
                bits @ ..=16 => (bits, "smallint"),
                32 => (32, "integer"),
                bits => (bits, "bigint"),
            },
        });
        if from.0 > to.0 {
            return misfit(query, [from.1, to.1]);
        }
    }
    Ok(())
}

fn misfit<T>(query: &RecursiveQuery, [from, to]: [impl Display; 2]) -> Result<T> {
    invalid!(
        Unsupported: "the step of {} gives {from} where its first rows have {to}: cast those to {from}", query.name
    )
}

fn names_itself(cte: &mut Cte) -> bool {
    let (own, mut is_named) = (Some(normalized(&cte.alias.name)), false);
    cte.query.walk(|step| {
        if let Enter(Node::Relation(TableFactor::Table { name, .. })) = step {
            is_named |= name.0.last().and_then(|part| part.as_ident()).map(normalized) == own;
        }
    });
    is_named
}
