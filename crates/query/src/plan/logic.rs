//! Keeps conditions true to SQL while they are optimised: none lost, unknown where an operand makes them so, and
//! guarding what may fail.

use crate::exact::{ADDRESS, arithmetic::Operation, function::Exact};
use datafusion::common::tree_node::{Transformed, TreeNode, TreeNodeRecursion};
use datafusion::common::{DFSchema, Result};
use datafusion::logical_expr::expr_rewriter::NamePreserver;
use datafusion::logical_expr::utils::{merge_schema, split_binary_owned};
use datafusion::logical_expr::{Case, Expr, ExprSchemable, LogicalPlan, Operator, binary_expr, case, lit};
use datafusion::optimizer::eliminate_cross_join::EliminateCrossJoin;
use datafusion::optimizer::push_down_filter::PushDownFilter;
use datafusion::optimizer::simplify_expressions::SimplifyExpressions;
use datafusion::optimizer::{ApplyOrder, OptimizerConfig, OptimizerRule};

/// DataFusion's simplifier, kept from merging two `IN` lists as sets. That is wrong where the value may be NULL, and
/// where an item is NULL or not a literal. It makes such lists of other conditions too, so all of those are hidden.
#[derive(Debug)]
pub(crate) struct SimplifyWithUnknowns;

impl OptimizerRule for SimplifyWithUnknowns {
    fn name(&self) -> &str {
        "simplify_expressions"
    }

    fn apply_order(&self) -> Option<ApplyOrder> {
        Some(ApplyOrder::BottomUp)
    }

    fn rewrite(&self, plan: LogicalPlan, config: &dyn OptimizerConfig) -> Result<Transformed<LogicalPlan>> {
        let is_branching = |expr: &Expr| Ok(is_logic(expr) || matches!(expr, Expr::InList(_)));
        let mut has_logic = false;
        plan.apply_expressions(|expr| {
            has_logic |= expr.exists(is_branching)?;
            Ok(TreeNodeRecursion::Continue)
        })?;
        if !has_logic {
            return SimplifyExpressions::new().rewrite(plan, config);
        }
        let schema = match &plan {
            LogicalPlan::TableScan(scan) => {
                DFSchema::try_from_qualified_schema(scan.table_name.clone(), &scan.source.schema())?
            }
            other => merge_schema(&other.inputs()),
        };
        let names = NamePreserver::new(&plan);
        let hide_in = |expr: Expr| {
            let name = names.save(&expr);
            Ok(expr.transform_up(|expr| hide(expr, &schema))?.update_data(|expr| name.restore(expr)))
        };
        let hidden = plan.map_expressions(hide_in)?.data;
        let show = |expr| match expr {
            Expr::ScalarFunction(mut call) if call.func.inner().downcast_ref() == Some(&Exact::Hidden) => {
                Ok(Transformed::yes(call.args.remove(0)))
            }
            other => Ok(Transformed::no(other)),
        };
        let simplified = SimplifyExpressions::new().rewrite(hidden, config)?;
        simplified.transform_data(|plan| plan.map_expressions(|expr| expr.transform_up(show)))
    }
}

/// DataFusion's filter pushdown, kept above a grand total. It would move a condition that names no column below one, and
/// the total of no rows would then appear though the condition is false.
#[derive(Debug)]
pub(crate) struct PushFiltersToTotals;

impl OptimizerRule for PushFiltersToTotals {
    fn name(&self) -> &str {
        "push_down_filter"
    }

    fn apply_order(&self) -> Option<ApplyOrder> {
        Some(ApplyOrder::TopDown)
    }

    fn rewrite(&self, plan: LogicalPlan, config: &dyn OptimizerConfig) -> Result<Transformed<LogicalPlan>> {
        let mut filtered = &plan;
        while let LogicalPlan::Filter(filter) = filtered {
            filtered = &filter.input;
        }
        match filtered {
            LogicalPlan::Aggregate(rows) if matches!(rows.group_expr[..], [] | [Expr::GroupingSet(_)]) => {
                Ok(Transformed::no(plan))
            }
            _ => constants_last(plan)?.transform_data(|plan| PushDownFilter::new().rewrite(plan, config)),
        }
    }
}

/// Turns `1 = x` round in a run of filters. The pushdown merges them, and would take `1 = x and x = 1` for false.
fn constants_last(plan: LogicalPlan) -> Result<Transformed<LogicalPlan>> {
    if !matches!(plan, LogicalPlan::Filter(_)) {
        return Ok(Transformed::no(plan));
    }
    let turn = |expr| match expr {
        Expr::BinaryExpr(test)
            if test.left.as_literal().is_some()
                && test.right.as_literal().is_none()
                && let Some(swapped) = test.op.swap() =>
        {
            Ok(Transformed::yes(binary_expr(*test.right, swapped, *test.left)))
        }
        other => Ok(Transformed::no(other)),
    };
    plan.map_expressions(|expr| expr.transform_up(turn))?.transform_data(|plan| plan.map_children(constants_last))
}

/// DataFusion's reordering of inner joins, kept from plans with a key made of several columns. If those came from two
/// tables, the new order might have no join for the key, which would then be dropped.
#[derive(Debug)]
pub(crate) struct ReorderPlainJoins;

impl OptimizerRule for ReorderPlainJoins {
    fn name(&self) -> &str {
        "eliminate_cross_join"
    }

    fn rewrite(&self, plan: LogicalPlan, config: &dyn OptimizerConfig) -> Result<Transformed<LogicalPlan>> {
        let is_plain = |(left, right): &(Expr, Expr)| [left, right].iter().all(|key| key.column_refs().len() == 1);
        let walk = plan.apply_with_subqueries(|step| match step {
            LogicalPlan::Join(join) if !join.on.iter().all(is_plain) => Ok(TreeNodeRecursion::Stop),
            _ => Ok(TreeNodeRecursion::Continue),
        })?;
        if walk == TreeNodeRecursion::Stop {
            Ok(Transformed::no(plan))
        } else {
            EliminateCrossJoin::new().rewrite(plan, config)
        }
    }
}

fn is_logic(expr: &Expr) -> bool {
    matches!(expr, Expr::BinaryExpr(binary) if binary.op.is_logic_operator())
}

fn hide(expr: Expr, schema: &DFSchema) -> Result<Transformed<Expr>> {
    let hidden = |expr| Transformed::yes(Exact::Hidden.call(vec![expr]));
    let is_known = |item: &Expr| item.as_literal().is_some_and(|value| !value.is_null());
    match &expr {
        Expr::InList(list) if !list.list.iter().all(is_known) => Ok(hidden(expr)),
        _ if is_logic(&expr) => expr.map_children(|operand| {
            let is_safe = is_logic(&operand) || !operand.nullable(schema).unwrap_or(true);
            Ok(if is_safe { Transformed::no(operand) } else { hidden(operand) })
        }),
        _ => Ok(Transformed::no(expr)),
    }
}

/// Whether `expr` divides by a value of the row, converts one to a type that may not hold it, or computes a float.
fn may_fail(expr: &Expr) -> bool {
    use Operation::{Div, Divide, Remainder};
    let fails = |expr: &Expr| {
        Ok(match (expr, Exact::of(expr)) {
            (_, Some((Exact::Apply(Divide | Div | Remainder), [_, divisor]))) => {
                !super::exactness::is_constant(divisor)
            }
            (_, Some((Exact::Cast(to), _))) => *to == ADDRESS || to.is_integer(),
            (_, Some((Exact::Finite, _))) => true,
            _ => false,
        })
    };
    expr.exists(fails).unwrap_or(false)
}

/// The simplifier turns a `CASE` of truth values into `AND` and `OR`, which evaluate every branch. It leaves
/// `CASE true WHEN` alone.
pub(super) fn keep_lazy(branches: &mut Case) {
    let parts = branches.when_then_expr.iter().flat_map(|(when, then)| [when, then]).chain(&branches.else_expr);
    if branches.expr.is_none() && parts.skip(1).any(|part| may_fail(part)) {
        branches.expr = Some(Box::new(lit(true)));
    }
}

/// DataFusion tries each item of an `IN` list on no rows, and takes one that then gives a single value for a constant.
/// A `CASE` does.
pub(super) fn keep_varying(item: &mut Expr) {
    if item.any_column_refs() && item.try_as_col().is_none() {
        *item = Exact::Varying.call(vec![std::mem::take(item)]);
    }
}

/// Evaluates the terms of an `AND` or `OR` that may fail only for rows that the other terms leave open.
pub(super) fn guarded(expr: Expr) -> Result<Transformed<Expr>> {
    if may_fail(&expr) { expr.transform_down(guard) } else { Ok(Transformed::no(expr)) }
}

fn guard(expr: Expr) -> Result<Transformed<Expr>> {
    let operator = match &expr {
        Expr::BinaryExpr(binary) if is_logic(&expr) && may_fail(&expr) => binary.op,
        _ => return Ok(Transformed::no(expr)),
    };
    let (risky, safe): (Vec<_>, Vec<_>) = split_binary_owned(expr, operator).into_iter().partition(may_fail);
    let join = |left, right| binary_expr(left, operator, right);
    let deciding = operator == Operator::Or;
    let mut before = safe.into_iter().reduce(join);
    let mut terms = Vec::from_iter(before.clone());
    for term in risky {
        let inner = term.clone().transform_down(guard)?.data;
        terms.push(match before.clone() {
            Some(before) => case(before).when(lit(deciding), lit(deciding)).otherwise(inner.clone())?,
            None => inner.clone(),
        });
        // With no safe term, the first is all that can guard the rest.
        before.get_or_insert(inner);
    }
    Ok(Transformed::new(terms.into_iter().reduce(join).unwrap_or_default(), true, TreeNodeRecursion::Jump))
}
