//! What the making of a `numeric` says of how it is written, which its type does not keep.

use super::lineage::{self, Scope, Source};
use crate::exact::{NUMERIC, arithmetic::Operation, function::Exact, is_whole, sum::Summing};
use datafusion::arrow::datatypes::{FieldRef, Schema};
use datafusion::common::ScalarValue;
use datafusion::common::tree_node::{Transformed, TreeNode, TreeNodeRecursion};
use datafusion::logical_expr::{Expr, ExprSchemable, LogicalPlan, utils::merge_schema};

/// The key of a result's metadata that makes it a number in JSON.
pub(crate) const JSON_NUMBER: &str = "ledgerproof.json_number";

/// Gives the text of `round(x, 2)` its two places.
pub(super) fn with_places(expr: Expr, scope: &Scope) -> Transformed<Expr> {
    let number = match (&expr, Exact::of(&expr)) {
        (_, Some((Exact::Cast(to), [number]))) if to.is_string() => number,
        (Expr::Cast(cast), _) if cast.field.data_type().is_string() => &*cast.expr,
        _ => return Transformed::no(expr),
    };
    match places(number, scope) {
        Some(places @ 1..) => Transformed::yes(Exact::Places(places).call(vec![number.clone()])),
        _ => Transformed::no(expr),
    }
}

fn places(number: &Expr, scope: &Scope) -> Option<u16> {
    match (number, Exact::of(number)) {
        (_, Some((Exact::Apply(Operation::Round | Operation::Trunc), [_, places]))) => match places.as_literal()? {
            ScalarValue::Int64(Some(places @ 0..=1000)) => Some(*places as u16),
            _ => None,
        },
        (_, Some((Exact::Apply(Operation::Fit | Operation::Abs) | Exact::Cast(NUMERIC), [inner, ..]))) => {
            places(inner, scope)
        }
        (Expr::Alias(alias), _) => places(&alias.expr, scope),
        (Expr::Column(column), _) => match lineage::of_column(column, scope)[..] {
            [Source::Computed(expr, step)] => places(expr, &step.inputs()),
            _ => None,
        },
        _ => None,
    }
}

/// The results, with [`JSON_NUMBER`] on those that are made of a variance or a deviation of whole numbers, and of no amount.
pub(crate) fn results(plan: &LogicalPlan) -> Schema {
    let marked = |(nth, field): (usize, &FieldRef)| {
        let (mut parts, mut field) = (Parts::default(), field.as_ref().clone());
        if *field.data_type() == NUMERIC {
            parts.add(lineage::of_output(plan, nth));
        }
        if parts.has_spread && !parts.has_exact {
            field.metadata_mut().insert(JSON_NUMBER.into(), String::new());
        }
        field
    };
    Schema::new(plan.schema().fields().iter().enumerate().map(marked).collect::<Vec<_>>())
}

#[derive(Default)]
struct Parts {
    has_spread: bool,
    /// A column of a table, or a rounding to places, whose every digit may count.
    has_exact: bool,
}

impl Parts {
    fn add(&mut self, sources: Vec<Source>) {
        for source in sources {
            let (Source::Computed(expr, step), false) = (source, self.has_exact) else { return self.has_exact = true };
            let (scope, schema) = (step.inputs(), merge_schema(&step.inputs()));
            _ = expr.apply(|part| {
                if !part.get_type(&schema).is_ok_and(|it| it == NUMERIC) {
                    return Ok(TreeNodeRecursion::Jump);
                }
                match (part, Exact::of(part), Summing::of(part)) {
                    (Expr::Column(column), ..) => self.add(lineage::of_column(column, &scope)),
                    (Expr::ScalarSubquery(value), ..) => self.add(lineage::of_output(&value.subquery, 0)),
                    (_, Some((Exact::Apply(Operation::Round | Operation::Trunc), [_, _])), _) => self.has_exact = true,
                    (.., Some((Summing::Spread(_), term))) => self.has_spread |= is_whole(&term.get_type(&schema)?),
                    _ => {}
                }
                Ok(TreeNodeRecursion::Continue)
            });
        }
    }
}
