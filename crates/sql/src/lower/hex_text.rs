//! Hex is shown in lower case, so a literal is read in lower case where it meets that text, and nowhere else.

use super::times::text_of;
use crate::exact::{function::Exact, is_hex};
use datafusion::common::tree_node::{Transformed, TreeNode};
use datafusion::common::{ExprSchema, Result};
use datafusion::logical_expr::{Between, Case, Expr, ExprSchemable, expr::InList, lit, when};

/// The address, hash or bytes that `text` is a cast of.
pub(crate) fn source<'a>(text: &'a Expr, schema: &dyn ExprSchema) -> Option<&'a Expr> {
    let Some((Exact::Cast(to), [inner])) = Exact::of(text) else { return None };
    (to.is_string() && inner.get_type(schema).is_ok_and(|from| is_hex(&from))).then_some(inner)
}

/// The text that `expr` only casts or cuts short, as `::varchar(42)` does.
fn uncast(expr: &Expr) -> &Expr {
    match expr {
        Expr::Cast(cast) if cast.field.data_type().is_string() => uncast(&cast.expr),
        Expr::ScalarFunction(call) if let ("left", [text, _]) = (call.name(), &call.args[..]) => uncast(text),
        other => other,
    }
}

fn is_hex_text(text: &Expr, schema: &dyn ExprSchema) -> bool {
    source(uncast(text), schema).is_some()
}

/// `text` in lower case, if it is a literal.
fn lowered(text: &Expr) -> Option<Expr> {
    let (written, lower) = (uncast(text), text_of(uncast(text))?.to_ascii_lowercase());
    let replace = |part| Ok(if part == *written { Transformed::yes(lit(&lower)) } else { Transformed::no(part) });
    Some(text.clone().transform_up(replace).ok()?.data)
}

/// What stands for `nullif` of a literal and hex. A literal that is its result keeps its case.
pub(super) fn nullif(args: &[Expr], schema: &dyn ExprSchema) -> Option<Expr> {
    let [mut value, mut unwanted] = <&[Expr; 2]>::try_from(args).ok()?.clone();
    lower_literals(&mut [&mut value, &mut unwanted], schema);
    if value == args[0] {
        // A copy of the value would double the plan at each level of nesting.
        return (unwanted != args[1]).then(|| datafusion::prelude::nullif(value, unwanted));
    }
    when(value.eq(unwanted).is_not_true(), args[0].clone()).end().ok()
}

/// The first of `operands` meets each of the others. If only some of those are hex, it needs [`split`].
pub(super) fn lower_literals(operands: &mut [&mut Expr], schema: &dyn ExprSchema) {
    let (subject, others) = operands.split_at_mut(1);
    let are_hex = |side: &[&mut Expr]| side.iter().all(|it| is_hex_text(it, schema));
    let meeting_hex = match (are_hex(subject), are_hex(others)) {
        (true, _) => others,
        (_, true) => subject,
        _ => return,
    };
    for operand in meeting_hex {
        if let Some(text) = lowered(operand) {
            **operand = text;
        }
    }
}

/// If `test` compares one literal both with hex and with other text, the same as tests that each have their own copy of
/// the literal. `exact` gives one of those its final form.
pub(super) fn split(
    test: &Expr,
    schema: &dyn ExprSchema,
    exact: &dyn Fn(Expr) -> Result<Expr>,
) -> Result<Option<Expr>> {
    let is_hex = |it: &Expr| is_hex_text(it, schema);
    let meets_both = |subject: &Expr, others: &mut dyn Iterator<Item = &Expr>| {
        let mut are_hex = others.map(is_hex);
        text_of(uncast(subject)).is_some() && are_hex.next().is_some_and(|first| are_hex.any(|other| other != first))
    };
    let negated_if = |negated: bool, test: Expr| if negated { Expr::Not(test.into()) } else { test };
    Ok(Some(match test {
        Expr::InList(InList { expr, list, negated }) if meets_both(expr, &mut list.iter()) => {
            let (hex, others) = list.iter().cloned().partition(is_hex);
            let among = |items| exact(expr.clone().in_list(items, false));
            negated_if(*negated, among(hex)?.or(among(others)?))
        }
        Expr::Between(Between { expr, negated, low, high }) if meets_both(expr, &mut [&**low, high].into_iter()) => {
            let (from, to) = (expr.clone().gt_eq(*low.clone()), expr.clone().lt_eq(*high.clone()));
            negated_if(*negated, exact(from)?.and(exact(to)?))
        }
        Expr::Case(Case { expr: Some(subject), when_then_expr, else_expr })
            if meets_both(subject, &mut when_then_expr.iter().map(|(when, _)| &**when)) =>
        {
            let mut branches = when_then_expr.clone();
            for (when, _) in &mut branches {
                **when = exact(Expr::eq(*subject.clone(), std::mem::take(when)))?;
            }
            exact(Expr::Case(Case::new(None, branches, else_expr.clone())))?
        }
        _ => return Ok(None),
    }))
}
