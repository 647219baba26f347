//! Refuses to order a column of a user's own table that was only guessed to be text, and has digits.
//!
//! It may hold times or numbers in a form that is not known, and text has `Dec 2025` before `Sep 2025`. Any text that is made of
//! such a column is in the same doubt. A number, a time or a truth value that is made of it has an order of its own.
//!
//! The check reads a plan as it comes from the SQL planner, where every order is one that the statement asks for.

use crate::{error::invalid, lower::lineage::is_scan_of, type_name};
use datafusion::arrow::datatypes::DataType;
use datafusion::catalog::{MemTable, cte_worktable::CteWorkTable};
use datafusion::common::tree_node::{TreeNode, TreeNodeRecursion::Continue};
use datafusion::common::{Column, DFSchema, JoinType, Result};
use datafusion::logical_expr::utils::{grouping_set_to_exprlist, merge_schema};
use datafusion::logical_expr::{Distinct, Expr, ExprSchemable, LogicalPlan, Operator, SortExpr};

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct GuessedText {
    pub table: String,
    pub column: String,
    /// One of its values that has a digit.
    pub example: String,
}

pub fn check(plan: &LogicalPlan, guessed: &[GuessedText]) -> Result<()> {
    if guessed.is_empty() {
        return Ok(());
    }
    Check { guessed, outer: Vec::new(), recursions: Vec::new() }.plan(plan).map(drop)
}

/// The column that a value is made of, if it is in doubt.
type Doubt<'a> = Option<&'a GuessedText>;

/// The columns that a step's expressions may name, and the doubt of each.
#[derive(Clone)]
struct Row<'a> {
    schema: DFSchema,
    doubts: Vec<Doubt<'a>>,
}

impl<'a> Row<'a> {
    fn find(&self, column: &Column) -> Option<Doubt<'a>> {
        self.schema.maybe_index_of_column(column).map(|nth| self.doubts[nth])
    }

    /// Gives `doubt` to the text that `key` is made of.
    fn doubt(&mut self, key: &Expr, doubt: Doubt<'a>) {
        for nth in key.column_refs().into_iter().filter_map(|column| self.schema.maybe_index_of_column(column)) {
            if !has_own_order(self.schema.field(nth).data_type()) {
                self.doubts[nth] = self.doubts[nth].or(doubt);
            }
        }
    }
}

struct Check<'a> {
    guessed: &'a [GuessedText],
    /// Those of the enclosing queries, the innermost last.
    outer: Vec<Row<'a>>,
    /// Each recursive query that is being checked, and the doubts of the rows that it has so far.
    recursions: Vec<(String, Vec<Doubt<'a>>)>,
}

impl<'a> Check<'a> {
    /// Checks `plan`, and gives the doubt of each of its columns.
    fn plan(&mut self, plan: &LogicalPlan) -> Result<Vec<Doubt<'a>>> {
        crate::stop::check()?;
        match plan {
            LogicalPlan::TableScan(scan) => {
                let table = scan.table_name.table();
                if is_scan_of::<CteWorkTable>(plan)
                    && let Some((_, doubts)) = self.recursions.iter().rfind(|it| it.0 == table)
                {
                    return Ok(doubts.clone());
                }
                let guessed = self.guessed.iter().filter(|it| it.table == table && is_scan_of::<MemTable>(plan));
                let guessed = Vec::from_iter(guessed);
                let doubt = |name: &String| guessed.iter().copied().find(|it| it.column == *name);
                Ok(plan.schema().fields().iter().map(|field| doubt(field.name())).collect())
            }
            LogicalPlan::RecursiveQuery(query) => {
                let mut doubts = self.plan(&query.static_term)?;
                loop {
                    self.recursions.push((query.name.clone(), doubts.clone()));
                    let next = either(&doubts, self.plan(&query.recursive_term)?);
                    self.recursions.pop();
                    if next == std::mem::replace(&mut doubts, next.clone()) {
                        return Ok(doubts);
                    }
                }
            }
            LogicalPlan::Union(_) | LogicalPlan::SubqueryAlias(_) | LogicalPlan::Subquery(_) => {
                let none = vec![None; plan.schema().fields().len()];
                plan.inputs().into_iter().try_fold(none, |all, input| Ok(either(&all, self.plan(input)?)))
            }
            _ => self.step(plan),
        }
    }

    fn step(&mut self, plan: &LogicalPlan) -> Result<Vec<Doubt<'a>>> {
        // A lateral subquery sees the left side of its join.
        let depth = self.outer.len();
        for input in plan.inputs() {
            let doubts = self.plan(input)?;
            self.outer.push(Row { schema: DFSchema::clone(input.schema()), doubts });
        }
        let (mut inputs, schema) = (self.outer.split_off(depth), merge_schema(&plan.inputs()));
        // Only `USING`, `NATURAL`, `INTERSECT` and `EXCEPT` have keys here. All but the last make one column of two.
        if let (LogicalPlan::Join(join), [left, right]) = (plan, &mut inputs[..])
            && join.join_type != JoinType::LeftAnti
        {
            for (of_left, of_right) in &join.on {
                let doubt = self.value(of_left, left)?.or(self.value(of_right, right)?);
                left.doubt(of_left, doubt);
                right.doubt(of_right, doubt);
            }
        }
        let given = |column: &Column| inputs.iter().find_map(|input| input.find(column)).flatten();
        let row = &Row { doubts: schema.columns().iter().map(given).collect(), schema };
        let passed = || plan.schema().columns().iter().map(given).collect();
        Ok(match plan {
            LogicalPlan::Projection(step) => self.values(&step.expr, row)?,
            LogicalPlan::Window(step) => [inputs[0].doubts.clone(), self.values(&step.window_expr, row)?].concat(),
            LogicalPlan::Aggregate(step) => {
                let mut keys = self.values(grouping_set_to_exprlist(&step.group_expr)?, row)?;
                // Grouping sets add a column that numbers them.
                keys.resize(plan.schema().fields().len() - step.aggr_expr.len(), None);
                [keys, self.values(&step.aggr_expr, row)?].concat()
            }
            LogicalPlan::Distinct(Distinct::On(step)) => {
                self.values(&step.on_expr, row)?;
                self.order(step.sort_expr.as_deref().unwrap_or_default(), row)?;
                self.values(&step.select_expr, row)?
            }
            LogicalPlan::Sort(step) => self.order(&step.expr, row).map(|()| passed())?,
            LogicalPlan::Values(step) => {
                let none = vec![None; plan.schema().fields().len()];
                step.values.iter().try_fold(none, |all, values| self.values(values, row).map(|it| either(&all, it)))?
            }
            LogicalPlan::Unnest(step) => step.dependency_indices.iter().map(|&nth| inputs[0].doubts[nth]).collect(),
            _ => plan.apply_expressions(|expr| self.value(expr, row).map(|_| Continue)).map(|_| passed())?,
        })
    }

    fn values<'e>(&mut self, exprs: impl IntoIterator<Item = &'e Expr>, row: &Row<'a>) -> Result<Vec<Doubt<'a>>> {
        exprs.into_iter().map(|expr| self.value(expr, row)).collect()
    }

    fn any<'e>(&mut self, exprs: impl IntoIterator<Item = &'e Expr>, row: &Row<'a>) -> Result<Doubt<'a>> {
        Ok(self.values(exprs, row)?.into_iter().flatten().next())
    }

    fn order(&mut self, keys: &[SortExpr], row: &Row<'a>) -> Result<()> {
        refuse(self.any(keys.iter().map(|key| &key.expr), row)?)
    }

    /// The doubt of its first column.
    fn subquery(&mut self, plan: &LogicalPlan, row: &Row<'a>) -> Result<Doubt<'a>> {
        self.outer.push(row.clone());
        let doubts = self.plan(plan)?;
        self.outer.pop();
        Ok(doubts.first().copied().flatten())
    }

    /// Checks `expr`, and gives its doubt.
    fn value(&mut self, expr: &Expr, row: &Row<'a>) -> Result<Doubt<'a>> {
        let enclosing = |column| self.outer.iter().rev().find_map(|outer| outer.find(column)).flatten();
        let doubt = match expr {
            Expr::Column(column) => return Ok(row.find(column).unwrap_or_else(|| enclosing(column))),
            Expr::OuterReferenceColumn(_, column) => return Ok(enclosing(column)),
            Expr::ScalarSubquery(value) => self.subquery(&value.subquery, row)?,
            Expr::Exists(test) => self.subquery(&test.subquery.subquery, row)?,
            Expr::InSubquery(test) => self.value(&test.expr, row)?.or(self.subquery(&test.subquery.subquery, row)?),
            Expr::SetComparison(test) => self.value(&test.expr, row)?.or(self.subquery(&test.subquery.subquery, row)?),
            // What only chooses a value, or the rows that make it, is no part of that value.
            Expr::Case(case) => {
                self.values(case.expr.iter().chain(case.when_then_expr.iter().map(|it| &it.0)).map(Box::as_ref), row)?;
                self.any(case.when_then_expr.iter().map(|it| &it.1).chain(&case.else_expr).map(Box::as_ref), row)?
            }
            Expr::AggregateFunction(call) => {
                self.order(&call.params.order_by, row)?;
                self.values(call.params.filter.as_deref(), row)?;
                self.any(&call.params.args, row)?
            }
            Expr::WindowFunction(call) => {
                self.order(&call.params.order_by, row)?;
                self.values(call.params.partition_by.iter().chain(call.params.filter.as_deref()), row)?;
                self.any(&call.params.args, row)?
            }
            _ => {
                let mut found = None;
                expr.apply_children(|operand| {
                    self.value(operand, row).map(|it| found = found.or(it)).map(|()| Continue)
                })?;
                found
            }
        };
        refuse(doubt.filter(|_| orders_its_operands(expr)))?;
        Ok(doubt.filter(|_| !expr.get_type(&row.schema).is_ok_and(|it| has_own_order(&it))))
    }
}

fn either<'a>(some: &[Doubt<'a>], others: Vec<Doubt<'a>>) -> Vec<Doubt<'a>> {
    some.iter().zip(others).map(|(one, other)| one.or(other)).collect()
}

fn orders_its_operands(expr: &Expr) -> bool {
    let is_order = |op| matches!(op, Operator::Lt | Operator::LtEq | Operator::Gt | Operator::GtEq);
    let picks = |name| matches!(name, "min" | "max" | "least" | "greatest" | "percentile_disc" | "mode");
    match expr {
        Expr::BinaryExpr(operation) => is_order(operation.op),
        Expr::SetComparison(test) => is_order(test.op),
        Expr::Between(_) => true,
        Expr::ScalarFunction(call) => picks(call.name()),
        Expr::WindowFunction(call) => picks(call.fun.name()),
        // With DISTINCT, these two list their values in order.
        Expr::AggregateFunction(call) => {
            picks(call.func.name()) || (call.params.distinct && matches!(call.func.name(), "array_agg" | "string_agg"))
        }
        _ => false,
    }
}

fn has_own_order(data_type: &DataType) -> bool {
    match data_type {
        DataType::List(item) => has_own_order(item.data_type()),
        other => !matches!(type_name(other), "text" | "bytea" | "json"),
    }
}

fn refuse(doubt: Doubt) -> Result<()> {
    let Some(GuessedText { table, column, example }) = doubt else { return Ok(()) };
    invalid!(
        "the query orders the column {column} of the table {table}, which was only guessed to be text, and has values such as \
         {example:?}. Text has \"10\" before \"9\", and \"Dec 2025\" before \"Sep 2025\". If that order is right, head the column \
         {column}::text. If not, write dates as 2026-12-31 and numbers alone, or convert the values in the query"
    )
}
