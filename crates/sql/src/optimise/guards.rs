//! Evaluates what may fail only for the rows that the conditions beside it leave, as in `d <> 0 and x / d > 1`.

use crate::exact::{ADDRESS, NUMERIC, arithmetic::Operation, function::Exact, time::Clock};
use datafusion::common::tree_node::{Transformed, TreeNode, TreeNodeRecursion};
use datafusion::common::{Result, ScalarValue};
use datafusion::logical_expr::{Case, Expr, Operator, binary_expr, case, lit, utils::split_binary_owned, when};

/// So small a condition may stand twice, whatever it guards.
pub(super) const FEW_TERMS: usize = 32;

/// Whether `call` itself divides by a value of the row, converts one to a type that may not hold it, or computes a float.
pub(super) fn is_risky(call: &Expr) -> bool {
    use Operation::{Div, Divide, Remainder};
    match Exact::of(call) {
        Some((Exact::Apply(Divide | Div | Remainder), [_, divisor])) => !crate::lower::coercion::is_constant(divisor),
        Some((Exact::Cast(to), _)) => [ADDRESS, NUMERIC].contains(to) || to.is_numeric(),
        Some((Exact::Finite | Exact::Time(Clock::Read(_)), _)) => true,
        _ => false,
    }
}

pub(super) fn may_fail(expr: &Expr) -> bool {
    expr.exists(|part| Ok(is_risky(part))).unwrap_or(false)
}

/// The simplifier turns a `CASE` of truth values into `AND` and `OR`, which evaluate every branch. It leaves
/// `CASE true WHEN` alone.
pub(crate) fn keep_lazy(branches: &mut Case) {
    let parts = branches.when_then_expr.iter().flat_map(|(when, then)| [when, then]).chain(&branches.else_expr);
    if branches.expr.is_none() && parts.skip(1).any(|part| may_fail(part)) {
        branches.expr = Some(Box::new(lit(true)));
    }
}

/// Evaluates the terms of an `AND` or `OR` that may fail only for rows that the other terms leave open.
pub(super) fn guarded(expr: Expr) -> Result<Transformed<Expr>> {
    if may_fail(&expr) { expr.transform_down(guard) } else { Ok(Transformed::no(expr)) }
}

/// Evaluates an aggregate's arguments only for the rows that pass its `FILTER`.
fn guard_arguments(call: &mut Expr) -> Result<bool> {
    let (args, filter) = match call {
        Expr::AggregateFunction(call) => (&mut call.params.args, &call.params.filter),
        Expr::WindowFunction(call) => (&mut call.params.args, &call.params.filter),
        _ => return Ok(false),
    };
    let Some(filter) = filter.as_deref() else { return Ok(false) };
    for arg in args.iter_mut().filter(|arg| may_fail(arg)) {
        *arg = when(filter.clone(), std::mem::take(arg)).end()?;
    }
    Ok(true)
}

fn guard(mut expr: Expr) -> Result<Transformed<Expr>> {
    if guard_arguments(&mut expr)? {
        return Ok(Transformed::yes(expr));
    }
    let operator = match &expr {
        Expr::BinaryExpr(binary) if binary.op.is_logic_operator() && may_fail(&expr) => binary.op,
        _ => return Ok(Transformed::no(expr)),
    };
    let (risky, safe): (Vec<_>, Vec<_>) = split_binary_owned(expr, operator).into_iter().partition(may_fail);
    let join = |left, right| binary_expr(left, operator, right);
    let mut risky = risky.into_iter().map(|term| Ok(term.transform_down(guard)?.data)).collect::<Result<Vec<_>>>()?;
    // With no safe term, the first is all that can guard the rest.
    let first = safe.into_iter().reduce(join).unwrap_or_else(|| risky.remove(0));
    let whole = match risky.into_iter().reduce(join) {
        Some(rest) => in_order(first, operator, rest)?,
        None => first,
    };
    Ok(Transformed::new(whole, true, TreeNodeRecursion::Jump))
}

/// `first AND rest` or `first OR rest`, with `rest` evaluated only where `first` does not decide.
///
/// Since `first` may be NULL, one of the two must stand twice. Were that the larger, nesting would double the whole at
/// each level. A term that cannot fail has no such nesting in it.
fn in_order(first: Expr, operator: Operator, rest: Expr) -> Result<Expr> {
    let (deciding, join) = (operator == Operator::Or, |left, right| binary_expr(left, operator, right));
    if !may_fail(&first) || terms(&first)? <= FEW_TERMS.max(terms(&rest)?) {
        return Ok(join(first.clone(), case(first).when(lit(deciding), lit(deciding)).otherwise(rest)?));
    }
    let unknown = join(lit(ScalarValue::Boolean(None)), rest.clone());
    case(first).when(lit(deciding), lit(deciding)).when(lit(!deciding), rest).otherwise(unknown)
}

pub(super) fn terms(expr: &Expr) -> Result<usize> {
    let mut terms = 0;
    expr.apply(|_| {
        terms += 1;
        Ok(TreeNodeRecursion::Continue)
    })?;
    Ok(terms)
}
