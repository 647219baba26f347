//! Conditions that DataFusion cannot read, or that its parser misreads, rewritten as ones that it can.

use crate::parse::size::MAX_DEPTH;
use crate::{QueryError, error::invalid};
use datafusion::sql::sqlparser::ast::{BinaryOperator as Op, Expr, Function, UnaryOperator, Value};

/// The operands of `expr` have been rewritten already.
pub(crate) fn rewrite(expr: Expr) -> Result<Expr, QueryError> {
    let is_logic = |op: &Op| matches!(op, Op::And | Op::Or);
    Ok(match expr {
        Expr::Function(ref call) if let Some(values) = row_of(call) => Expr::Tuple(values),
        Expr::Nested(row) if matches!(*row, Expr::Tuple(_)) => *row,
        Expr::Between { ref expr, negated, ref low, ref high }
            if let [Expr::Tuple(row), Expr::Tuple(low), Expr::Tuple(high)] = [&**expr, &**low, &**high] =>
        {
            let within = grouped(compare_rows(row, Op::GtEq, low)?, Op::And, compare_rows(row, Op::LtEq, high)?);
            if negated { Expr::Nested(not(within).into()) } else { within }
        }
        Expr::AnyOp { left, compare_op: Op::Eq, right, .. } if matches!(*right, Expr::Array(_)) => {
            in_array(left, *right, false)
        }
        Expr::AllOp { left, compare_op: Op::NotEq, right } if matches!(*right, Expr::Array(_)) => {
            in_array(left, *right, true)
        }
        // Only a statement that is being described still has parameters, and its list's items are not known.
        Expr::AnyOp { right, .. } | Expr::AllOp { right, .. } if is_parameter(&right) => Expr::IsNull(right),
        // Over an array, only DataFusion's ALL stays unknown for a NULL item.
        Expr::AnyOp { left, compare_op, right, .. } if !matches!(*right, Expr::Subquery(_)) => {
            Expr::Nested(not(Expr::AllOp { left, compare_op: opposite(compare_op)?, right }).into())
        }
        Expr::InList { expr, list, negated } if matches!(*expr, Expr::Tuple(_)) => {
            let any = in_rows(&expr, &list)?;
            if negated { not(any) } else { any }
        }
        Expr::BinaryOp { ref left, ref op, ref right }
            if let (Expr::Tuple(left), Expr::Tuple(right)) = (&**left, &**right) =>
        {
            compare_rows(left, op.clone(), right)?
        }
        // Only as an operator does it reach our planner, which lets it compare numbers with integers.
        Expr::IsDistinctFrom(left, right) => {
            bind(*right, is_logic, |right| Expr::Nested(not(grouped(*left, Op::Spaceship, right)).into()))
        }
        Expr::IsNotDistinctFrom(left, right) => bind(*right, is_logic, |right| grouped(*left, Op::Spaceship, right)),
        Expr::UnaryOp { op: UnaryOperator::Not, expr } => bind(*expr, is_logic, not),
        Expr::BinaryOp { left, op: Op::And, right } => {
            bind(*right, |op| *op == Op::Or, |right| binary(*left, Op::And, right))
        }
        other => other,
    })
}

/// The values of `ROW(a, b)`, which is another way to write `(a, b)`.
fn row_of(call: &Function) -> Option<Vec<Expr>> {
    let values = || crate::bind::names::arguments(call).map(Option::<&Expr>::cloned).collect();
    call.name.to_string().eq_ignore_ascii_case("row").then(values)?
}

fn is_parameter(expr: &Expr) -> bool {
    matches!(expr, Expr::Value(value) if matches!(value.value, Value::Placeholder(_)))
}

fn opposite(op: Op) -> Result<Op, QueryError> {
    let pairs = [(Op::Eq, Op::NotEq), (Op::Lt, Op::GtEq), (Op::Gt, Op::LtEq)];
    let other = |(a, b)| if a == op { Some(b) } else { (b == op).then_some(a) };
    pairs.into_iter().find_map(other).map_or_else(|| invalid!("ANY takes a comparison"), Ok)
}

fn binary(left: Expr, op: Op, right: Expr) -> Expr {
    Expr::BinaryOp { left: Box::new(left), op, right: Box::new(right) }
}

fn grouped(left: Expr, op: Op, right: Expr) -> Expr {
    Expr::Nested(Box::new(binary(left, op, right)))
}

fn not(expr: Expr) -> Expr {
    Expr::UnaryOp { op: UnaryOperator::Not, expr: Box::new(expr) }
}

/// Applies an operator to the first term of `right` only, leaving out the operators that bind less tightly than it.
///
/// The parser gives `IS DISTINCT FROM` all that follows it, `AND` and `OR` included.
fn bind(right: Expr, is_looser: fn(&Op) -> bool, apply: impl FnOnce(Expr) -> Expr) -> Expr {
    match right {
        Expr::BinaryOp { left, op, right } if is_looser(&op) => binary(bind(*left, is_looser, apply), op, *right),
        term => apply(term),
    }
}

fn in_array(expr: Box<Expr>, array: Expr, negated: bool) -> Expr {
    match array {
        Expr::Array(array) if !array.elem.is_empty() => Expr::InList { expr, list: array.elem, negated },
        _ => Expr::value(Value::Boolean(negated)),
    }
}

/// The alternatives are split in halves, which keeps the tree shallow.
fn in_rows(row: &Expr, list: &[Expr]) -> Result<Expr, QueryError> {
    match (row, list) {
        (Expr::Tuple(row), [Expr::Tuple(other)]) => compare_rows(row, Op::Eq, other),
        (_, [] | [_]) => invalid!("a row can only be compared with rows"),
        _ => {
            let (first, second) = list.split_at(list.len() / 2);
            Ok(grouped(in_rows(row, first)?, Op::Or, in_rows(row, second)?))
        }
    }
}

/// Spells out `(a, b) > (x, y)`, with the limit on the first column standing alone so that scans can use it.
fn compare_rows(left: &[Expr], op: Op, right: &[Expr]) -> Result<Expr, QueryError> {
    let first = |op| binary(left[0].clone(), op, right[0].clone());
    if left.len() != right.len() || left.is_empty() || left.len() > MAX_DEPTH / 4 {
        return invalid!("rows of {} and {} values cannot be compared", left.len(), right.len());
    } else if left.len() == 1 {
        return Ok(first(op));
    }
    let rest = compare_rows(&left[1..], op.clone(), &right[1..])?;
    Ok(match op {
        Op::Eq => grouped(first(Op::Eq), Op::And, rest),
        Op::NotEq => grouped(first(Op::NotEq), Op::Or, rest),
        Op::Gt | Op::GtEq => grouped(first(Op::GtEq), Op::And, grouped(first(Op::NotEq), Op::Or, rest)),
        Op::Lt | Op::LtEq => grouped(first(Op::LtEq), Op::And, grouped(first(Op::NotEq), Op::Or, rest)),
        _ => return invalid!("rows have no {op} operator"),
    })
}
