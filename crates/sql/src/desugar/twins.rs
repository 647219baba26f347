//! Keeps DataFusion from taking two expressions for one.
//!
//! It finds a key, an aggregate, a window or an `unnest` by a name that leaves out casts, brackets and the bodies of
//! subqueries, so `time::date` has the name of `time`. Here each computed expression that such a name is made of gets a
//! number, which changes no value. Equal expressions get the same number, however they are spelt.

use super::{Param, literal, spellings::respell};
use crate::bind::names::{call, name_of};
use crate::error::{QueryError, invalid};
use crate::lower::functions::NUMBERED;
use crate::parse::walk::{Node, Step, Step::*, Tree};
use crate::supported::{Form, find};
use datafusion::sql::sqlparser::ast::{
    Distinct, Expr, Function, FunctionArg, FunctionArgExpr, FunctionArgumentClause, FunctionArguments, GroupByExpr,
    NamedWindowDefinition, NamedWindowExpr, OrderBy, OrderByKind, Select, SelectItem, SetExpr, Statement,
    UnaryOperator, Value, WindowSpec, WindowType,
};
use std::collections::{HashMap, HashSet};

type Result = std::result::Result<(), QueryError>;

/// `statement` must be bound, and rewritten in every other way: brackets no longer matter then.
pub(super) fn tell_apart(statement: &mut Statement) -> Result {
    let mut numbers = Numbers::default();
    statement.try_walk(|step| {
        match step {
            Leave(Node::Expr(expr)) => respell(expr),
            Leave(Node::Query(query)) => numbers.in_body(&mut query.body, query.order_by.as_mut())?,
            _ => {}
        }
        Ok(())
    })
}

#[derive(Default)]
struct Numbers(HashMap<Expr, usize>);

impl Numbers {
    fn in_body(&mut self, body: &mut SetExpr, order: Option<&mut OrderBy>) -> Result {
        match body {
            SetExpr::Select(select) => self.in_select(select, order),
            SetExpr::SetOperation { left, right, .. } => {
                [left, right].into_iter().try_for_each(|it| self.in_body(it, None))
            }
            _ => Ok(()),
        }
    }

    fn in_select(&mut self, select: &mut Select, mut order: Option<&mut OrderBy>) -> Result {
        let ungrouped = (std::mem::take(&mut select.from), select.selection.take());
        if let (Some(Distinct::Distinct), Some(order)) = (&select.distinct, &mut order) {
            name_results(order, &select.projection);
        }
        self.in_constant_keys(select, order.as_deref_mut())?;
        self.in_keys(select, order.as_deref_mut());
        let mut in_call = |part: &mut Expr| operands(part).into_iter().for_each(|operand| self.in_operand(operand));
        select.each_own_expr(&mut in_call);
        order.into_iter().for_each(|order| order.each_own_expr(&mut in_call));
        (select.from, select.selection) = ungrouped;
        Ok(())
    }

    /// A constant key of grouping sets is NULL in totals only where it stands alone: as the result that it is, or as the
    /// key of a window. Equal constants within other expressions are not the key.
    fn in_constant_keys(&mut self, select: &mut Select, mut order: Option<&mut OrderBy>) -> Result {
        let GroupByExpr::Expressions(groupings, _) = &mut select.group_by else { return Ok(()) };
        let mut constants = HashMap::new();
        for grouping in groupings {
            let (Expr::Rollup(sets) | Expr::Cube(sets) | Expr::GroupingSets(sets)) = grouping else { continue };
            for key in sets.iter_mut().flatten() {
                if is_constant(key) {
                    // The same constant has another number as an operand.
                    let nth = self.of(&Expr::Nested(Box::new(key.clone())));
                    constants.insert(key.clone(), nth);
                    add_number(key, nth);
                }
            }
        }
        if constants.is_empty() {
            return Ok(());
        }
        let mut unseen = constants.clone();
        for item in &mut select.projection {
            if let SelectItem::ExprWithAlias { expr, .. } = item {
                unseen.remove(expr).into_iter().for_each(|nth| add_number(expr, nth));
            }
        }
        let as_key = |key: &mut Expr| constants.get(key).into_iter().for_each(|&nth| add_number(key, nth));
        let mut in_call = |part: &mut Expr| match part {
            Expr::Function(Function { over: Some(WindowType::WindowSpec(window)), .. }) => {
                window_keys(window).for_each(as_key)
            }
            Expr::Function(_) if name_of(part).is_some_and(|name| name == "grouping") => {
                operands(part).into_iter().for_each(as_key)
            }
            _ => {}
        };
        select.each_own_expr(&mut in_call);
        for NamedWindowDefinition(_, window) in &mut select.named_window {
            if let NamedWindowExpr::WindowSpec(window) = window {
                window_keys(window).for_each(as_key)
            }
        }
        order.iter_mut().for_each(|order| order.each_own_expr(&mut in_call));
        // PostgreSQL takes a computed constant for the key after all, if it could depend on a setting.
        constants.retain(|key, _| !is_literal(key));
        if has_outside_aggregates(select, &constants) || order.is_some_and(|it| has_outside_aggregates(it, &constants))
        {
            return invalid!(
                Unsupported: "a key of grouping sets reads no column and is repeated: compute it in a subquery"
            );
        }
        Ok(())
    }

    /// Numbers each computed key wherever it stands, since DataFusion finds it there by its form.
    fn in_keys(&mut self, select: &mut Select, order: Option<&mut OrderBy>) {
        let keys: HashSet<Expr> = keys(select).into_iter().filter(|key| is_computed(key)).cloned().collect();
        if keys.is_empty() {
            return;
        }
        // For each open expression, the number of the key that it was before its parts changed.
        let (mut open, mut open_queries) = (Vec::new(), 0);
        let mut visit = |step: Step| match step {
            Enter(Node::Query(_)) => open_queries += 1,
            Leave(Node::Query(_)) => open_queries -= 1,
            _ if open_queries > 0 => {}
            Enter(Node::Expr(expr)) => open.push(keys.contains(expr).then(|| self.of(expr))),
            Leave(Node::Expr(expr)) => open.pop().flatten().into_iter().for_each(|nth| add_number(expr, nth)),
            _ => {}
        };
        select.walk(&mut visit);
        order.into_iter().for_each(|order| order.walk(&mut visit));
    }

    fn in_operand(&mut self, operand: &mut Expr) {
        match operand {
            Expr::Tuple(values) => values.iter_mut().for_each(|value| self.in_operand(value)),
            Expr::Function(_) if name_of(operand).is_some_and(|name| name == NUMBERED) => {}
            _ if is_computed(operand) => add_number(operand, self.of(operand)),
            _ => {}
        }
    }

    fn of(&mut self, expr: &Expr) -> usize {
        let next = self.0.len();
        *self.0.entry(expr.clone()).or_insert(next)
    }
}

/// Under `DISTINCT`, DataFusion finds a sort key among the results only by its name.
fn name_results(order: &mut OrderBy, results: &[SelectItem]) {
    let OrderByKind::Expressions(keys) = &mut order.kind else { return };
    for key in keys {
        let name = results.iter().find_map(|item| match item {
            SelectItem::ExprWithAlias { expr, alias } if *expr == key.expr => Some(alias),
            _ => None,
        });
        name.into_iter().for_each(|name| key.expr = Expr::Identifier(name.clone()));
    }
}

fn add_number(expr: &mut Expr, nth: usize) {
    let value = std::mem::replace(expr, literal(&Param::Null));
    *expr = call(NUMBERED, vec![value, literal(&Param::Number(nth.to_string()))]);
}

/// A column's name, or a literal's, says all there is to it.
fn is_computed(expr: &Expr) -> bool {
    match expr {
        Expr::Identifier(_) | Expr::CompoundIdentifier(_) | Expr::Value(_) | Expr::Interval(_) => false,
        Expr::UnaryOp { op: UnaryOperator::Minus, expr } => is_computed(expr),
        _ => true,
    }
}

fn is_literal(expr: &Expr) -> bool {
    !is_computed(if let Expr::Cast { expr, .. } = expr { expr } else { expr })
}

/// Whether one of `constants` stands in a grouped part of `tree`, with no number.
fn has_outside_aggregates(tree: &mut impl Tree, constants: &HashMap<Expr, usize>) -> bool {
    let hides = |part: &Expr| {
        matches!(part, Expr::Function(Function { over: None, .. }))
            && name_of(part).is_some_and(|name| name == NUMBERED || find(&[Form::Aggregate], &name).is_some())
    };
    let (mut hidden, mut is_found) = (0, false);
    tree.walk(|step| match step {
        Enter(Node::Query(_)) => hidden += 1,
        Leave(Node::Query(_)) => hidden -= 1,
        Enter(Node::Expr(part)) if hides(part) => hidden += 1,
        Leave(Node::Expr(part)) if hides(part) => hidden -= 1,
        Enter(Node::Expr(part)) => is_found |= hidden == 0 && constants.contains_key(part),
        _ => {}
    });
    is_found
}

/// Whether it reads no row, parameter or clock, and has no `to_char`, which PostgreSQL never works out in advance.
fn is_constant(expr: &mut Expr) -> bool {
    let is_late =
        |name: String| matches!(&*name, "now" | "to_char") || name.starts_with("current_") || name.starts_with("local");
    let mut varies = false;
    expr.walk(|step| {
        varies |= match step {
            Enter(Node::Query(_) | Node::Expr(Expr::Identifier(_) | Expr::CompoundIdentifier(_))) => true,
            Enter(Node::Expr(Expr::Value(value))) => matches!(value.value, Value::Placeholder(_)),
            Enter(Node::Expr(part @ Expr::Function(_))) => name_of(part).is_some_and(is_late),
            _ => false,
        }
    });
    !varies
}

/// What the keys of `GROUP BY` and `DISTINCT ON` stand for.
pub(crate) fn keys(select: &Select) -> Vec<&Expr> {
    let aliased = select.projection.iter().map(|item| match item {
        SelectItem::ExprWithAlias { expr, alias } => Some((Some(alias), expr)),
        SelectItem::UnnamedExpr(expr) => Some((None, expr)),
        _ => None,
    });
    let results: Vec<_> = aliased.collect();
    let groupings = if let GroupByExpr::Expressions(groupings, _) = &select.group_by { &groupings[..] } else { &[] };
    let firsts = if let Some(Distinct::On(keys)) = &select.distinct { &keys[..] } else { &[] };
    let mut keys = Vec::new();
    for key in groupings.iter().chain(firsts) {
        match key {
            Expr::Rollup(sets) | Expr::Cube(sets) | Expr::GroupingSets(sets) => keys.extend(sets.iter().flatten()),
            Expr::Value(value) if let Value::Number(place, _) = &value.value => {
                let result = place.parse::<usize>().ok().and_then(|place| *results.get(place.checked_sub(1)?)?);
                keys.extend(result.map(|(_, value)| value));
            }
            Expr::Identifier(name) => {
                keys.extend(results.iter().flatten().find(|it| it.0 == Some(name)).map(|it| it.1))
            }
            key => keys.push(key),
        }
    }
    keys
}

/// What the name of an aggregate, a window or an `unnest` is made of.
fn operands(expr: &mut Expr) -> Vec<&mut Expr> {
    let is_found_by_name = |name: String| find(&[Form::Aggregate, Form::Window, Form::Rows], &name).is_some();
    if !matches!(expr, Expr::Function(_)) || !name_of(expr).is_some_and(is_found_by_name) {
        return Vec::new();
    }
    let Expr::Function(Function { args, filter, over, within_group, .. }) = expr else { return Vec::new() };
    let mut operands: Vec<_> = within_group.iter_mut().map(|key| &mut key.expr).chain(filter.as_deref_mut()).collect();
    if let FunctionArguments::List(list) = args {
        for arg in &mut list.args {
            if let FunctionArg::Unnamed(FunctionArgExpr::Expr(value)) = arg {
                operands.push(value);
            }
        }
        for clause in &mut list.clauses {
            if let FunctionArgumentClause::OrderBy(keys) = clause {
                operands.extend(keys.iter_mut().map(|key| &mut key.expr));
            }
        }
    }
    if let Some(WindowType::WindowSpec(window)) = over {
        operands.extend(window_keys(window));
    }
    operands
}

fn window_keys(window: &mut WindowSpec) -> impl Iterator<Item = &mut Expr> {
    window.partition_by.iter_mut().chain(window.order_by.iter_mut().map(|key| &mut key.expr))
}
