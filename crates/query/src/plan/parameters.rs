//! The types that a client is told for a statement's parameters.

use crate::exact::{NUMERIC, WHOLE, arithmetic::Operation, function::Exact};
use datafusion::arrow::datatypes::DataType;
use datafusion::common::tree_node::{TreeNode, TreeNodeRecursion};
use datafusion::common::{DFSchema, Result};
use datafusion::logical_expr::{Expr, ExprSchemable, LogicalPlan, utils::merge_schema};
use std::collections::HashMap;

/// Completes the planner's `types` from the finished `plan`. The planner gives none to an operand of arithmetic, and
/// goes by a first guess at what a parameter is compared with, which may be an integer where the end has fractions.
pub(crate) fn complete(plan: &LogicalPlan, types: &mut HashMap<String, Option<DataType>>) -> Result<()> {
    let in_step = |step: &LogicalPlan| {
        let schema = merge_schema(&step.inputs());
        let mut in_part = |part: &Expr| {
            if let Some((Expr::Placeholder(parameter), wanted)) = operand_and_type(part, &schema)?
                && let Some(known) = types.get_mut(&parameter.id)
            {
                let has_fractions = matches!(wanted, NUMERIC | WHOLE) || wanted.is_floating();
                if known.as_ref().map_or(has_fractions || wanted.is_integer(), |it| it.is_integer() && has_fractions) {
                    *known = Some(wanted);
                }
            }
            Ok(TreeNodeRecursion::Continue)
        };
        step.apply_expressions(|expr| expr.apply(&mut in_part))
    };
    plan.apply_with_subqueries(in_step).map(drop)
}

/// An operand that may be a parameter, and the type that `expr` wants of it.
fn operand_and_type<'a>(expr: &'a Expr, schema: &DFSchema) -> Result<Option<(&'a Expr, DataType)>> {
    Ok(Some(match (expr, Exact::of(expr)) {
        (Expr::Cast(cast), _) => (&*cast.expr, cast.field.data_type().clone()),
        (_, Some((Exact::Cast(to), [operand]))) => (operand, to.clone()),
        (_, Some((Exact::Apply(operation), [left, right]))) => {
            let is_left = matches!(left, Expr::Placeholder(_));
            let (operand, other) = if is_left { (left, right) } else { (right, left) };
            match operation {
                Operation::Round | Operation::Trunc if !is_left => (operand, DataType::Int64),
                Operation::Round | Operation::Trunc | Operation::Power | Operation::Div => (operand, NUMERIC),
                _ if operand.get_type(schema)?.is_null() => (operand, other.get_type(schema)?),
                _ => return Ok(None),
            }
        }
        _ => return Ok(None),
    }))
}
