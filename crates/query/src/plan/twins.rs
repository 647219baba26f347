//! Tells apart two aggregates, windows or keys of a grouping that differ only in casts, brackets or subqueries.
//!
//! DataFusion finds each by a name that leaves those out. So the later one gets a number, which changes no value.

use super::functions::NUMBERED;
use super::names::{call, name_of, without_brackets};
use super::syntax::{Param, literal};
use super::walk::Tree;
use crate::supported::{Form, find};
use datafusion::sql::sqlparser::ast::{
    Expr, Function, FunctionArg, FunctionArgExpr, FunctionArguments, GroupByExpr, OrderBy, Select, SelectItem, SetExpr,
    Value, WindowType,
};
use std::collections::{HashMap, HashSet};

/// The different expressions to which DataFusion would give one name.
#[derive(Default)]
pub(super) struct Twins(HashMap<String, Vec<Expr>>);

impl Twins {
    /// The number that `expr` needs, unless it is the first of its name.
    fn number_of(&mut self, expr: &Expr) -> Option<usize> {
        let alike = self.0.entry(outline(expr.clone())).or_default();
        let nth = alike.iter().position(|other| other == expr).unwrap_or_else(|| {
            alike.push(expr.clone());
            alike.len() - 1
        });
        (nth > 0).then_some(nth)
    }

    pub fn number_total(&mut self, total: &mut Expr) {
        let is_total = |name: String| find(&[Form::Aggregate, Form::Window], &name).is_some();
        if matches!(total, Expr::Function(_))
            && name_of(total).is_some_and(is_total)
            && let Some(nth) = self.number_of(total)
            && let Some(operand) = first_operand(total)
        {
            add_number(operand, nth);
        }
    }
}

/// Numbers a key wherever its `SELECT` has it.
pub(super) fn number_keys(body: &mut SetExpr, mut order: Option<&mut OrderBy>) {
    let select = match body {
        SetExpr::Select(select) => select,
        SetExpr::SetOperation { left, right, .. } => {
            return [left, right].into_iter().for_each(|side| number_keys(side, None));
        }
        _ => return,
    };
    let mut twins = Twins::default();
    let mut numbered: Vec<_> =
        computed_keys(select).into_iter().filter_map(|key| Some((twins.number_of(key)?, key.clone()))).collect();
    // A key is found whole, before any other within it has changed.
    numbered.sort_by_cached_key(|(_, key)| std::cmp::Reverse(key.to_string().len()));
    for (nth, key) in numbered {
        let number = |part: &mut Expr| {
            if *part == key {
                add_number(part, nth)
            }
        };
        let ungrouped = (std::mem::take(&mut select.from), select.selection.take());
        select.each_own_expr(number);
        order.iter_mut().for_each(|order| order.each_own_expr(number));
        (select.from, select.selection) = ungrouped;
    }
}

/// The keys of `GROUP BY` that are not columns, each once.
fn computed_keys(select: &Select) -> Vec<&Expr> {
    let GroupByExpr::Expressions(groupings, _) = &select.group_by else { return Vec::new() };
    let mut keys = Vec::new();
    for grouping in groupings {
        match grouping {
            Expr::Rollup(sets) | Expr::Cube(sets) | Expr::GroupingSets(sets) => keys.extend(sets.iter().flatten()),
            Expr::Value(value) if let Value::Number(place, _) = &value.value => {
                let result = place.parse::<usize>().ok().and_then(|place| select.projection.get(place.checked_sub(1)?));
                keys.extend(if let Some(SelectItem::ExprWithAlias { expr, .. }) = result { Some(expr) } else { None });
            }
            key => keys.push(key),
        }
    }
    let mut seen = HashSet::new();
    let keys = keys.into_iter().map(without_brackets);
    keys.filter(|key| !matches!(key, Expr::CompoundIdentifier(_)) && seen.insert(key.to_string())).collect()
}

fn add_number(expr: &mut Expr, nth: usize) {
    *expr = call(NUMBERED, vec![expr.clone(), literal(&Param::Number(nth.to_string()))]);
}

/// The text of `expr` without what DataFusion's name for it leaves out.
fn outline(mut expr: Expr) -> String {
    expr.each_own_expr(|part| match part {
        Expr::Cast { expr: inner, .. } | Expr::Nested(inner) => *part = std::mem::replace(inner, literal(&Param::Null)),
        Expr::TypedString(typed) => *part = Expr::Value(typed.value.clone()),
        Expr::InSubquery { .. } | Expr::Exists { .. } | Expr::Subquery(_) => *part = literal(&Param::Null),
        _ => {}
    });
    expr.to_string().to_lowercase()
}

fn first_operand(total: &mut Expr) -> Option<&mut Expr> {
    let Expr::Function(Function { args, filter, over, within_group, .. }) = total else { return None };
    let args = if let FunctionArguments::List(list) = args { &mut list.args[..] } else { &mut [] };
    let args = args.iter_mut().filter_map(|arg| match arg {
        FunctionArg::Unnamed(FunctionArgExpr::Expr(value)) => Some(value),
        _ => None,
    });
    let window = if let Some(WindowType::WindowSpec(window)) = over { Some(window) } else { None };
    let keys = window
        .into_iter()
        .flat_map(|window| window.partition_by.iter_mut().chain(window.order_by.iter_mut().map(|key| &mut key.expr)));
    within_group.iter_mut().map(|key| &mut key.expr).chain(args).chain(filter.as_deref_mut()).chain(keys).next()
}
