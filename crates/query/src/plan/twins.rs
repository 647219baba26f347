//! Keeps DataFusion from taking two expressions for one.
//!
//! It finds a key, an aggregate, a window or an `unnest` by a name that leaves out casts, brackets and the bodies of
//! subqueries, so `time::date` has the name of `time`. Here each computed expression that such a name is made of gets a
//! number, which changes no value. Equal expressions get the same number, however they are spelt.

use super::functions::{MAKE_ARRAY, NUMBERED};
use super::names::{arguments, call, name_of, normalized};
use super::syntax::{Param, cast, literal};
use super::walk::{Node, Step, Step::*, Tree};
use crate::supported::{Form, find};
use datafusion::sql::sqlparser::ast::BinaryOperator::{PGILikeMatch, PGLikeMatch, PGNotILikeMatch, PGNotLikeMatch};
use datafusion::sql::sqlparser::ast::{
    ArrayElemTypeDef, CastKind, DataType, DateTimeField, Distinct, Expr, Function, FunctionArg, FunctionArgExpr,
    FunctionArgumentClause, FunctionArguments, GroupByExpr, Ident, ObjectName, OrderBy, OrderByKind, Select,
    SelectItem, SetExpr, Statement, TimezoneInfo, TrimWhereField, UnaryOperator, Value, WindowType,
};
use std::collections::{HashMap, HashSet};

/// `statement` must be bound, and rewritten in every other way: brackets no longer matter then.
pub(super) fn tell_apart(statement: &mut Statement) {
    let mut numbers = Numbers::default();
    statement.walk(|step| match step {
        Leave(Node::Expr(expr)) => respell(expr),
        Leave(Node::Query(query)) => numbers.in_body(&mut query.body, query.order_by.as_mut()),
        _ => {}
    })
}

#[derive(Default)]
struct Numbers(HashMap<Expr, usize>);

impl Numbers {
    fn in_body(&mut self, body: &mut SetExpr, order: Option<&mut OrderBy>) {
        match body {
            SetExpr::Select(select) => self.in_select(select, order),
            SetExpr::SetOperation { left, right, .. } => {
                [left, right].into_iter().for_each(|it| self.in_body(it, None))
            }
            _ => {}
        }
    }

    fn in_select(&mut self, select: &mut Select, mut order: Option<&mut OrderBy>) {
        let ungrouped = (std::mem::take(&mut select.from), select.selection.take());
        if let (Some(Distinct::Distinct), Some(order)) = (&select.distinct, &mut order) {
            name_results(order, &select.projection);
        }
        self.in_constant_keys(select, order.as_deref_mut());
        self.in_keys(select, order.as_deref_mut());
        let mut in_call = |part: &mut Expr| operands(part).into_iter().for_each(|operand| self.in_operand(operand));
        select.each_own_expr(&mut in_call);
        order.into_iter().for_each(|order| order.each_own_expr(&mut in_call));
        (select.from, select.selection) = ungrouped;
    }

    /// A constant key of grouping sets is NULL in totals only as the result that it is. Equal constants are not the key.
    fn in_constant_keys(&mut self, select: &mut Select, order: Option<&mut OrderBy>) {
        let GroupByExpr::Expressions(groupings, _) = &mut select.group_by else { return };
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
            return;
        }
        let mut unseen = constants.clone();
        for item in &mut select.projection {
            if let SelectItem::ExprWithAlias { expr, .. } = item {
                unseen.remove(expr).into_iter().for_each(|nth| add_number(expr, nth));
            }
        }
        let mut in_grouping = |part: &mut Expr| {
            if matches!(part, Expr::Function(_)) && name_of(part).is_some_and(|name| name == "grouping") {
                for key in operands(part) {
                    constants.get(key).into_iter().for_each(|&nth| add_number(key, nth));
                }
            }
        };
        select.each_own_expr(&mut in_grouping);
        order.into_iter().for_each(|order| order.each_own_expr(&mut in_grouping));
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

/// Whether it reads no row, parameter or clock.
fn is_constant(expr: &mut Expr) -> bool {
    let is_clock = |name: String| name == "now" || name.starts_with("current_") || name.starts_with("local");
    let mut varies = false;
    expr.walk(|step| {
        varies |= match step {
            Enter(Node::Query(_) | Node::Expr(Expr::Identifier(_) | Expr::CompoundIdentifier(_))) => true,
            Enter(Node::Expr(Expr::Value(value))) => matches!(value.value, Value::Placeholder(_)),
            Enter(Node::Expr(part @ Expr::Function(_))) => name_of(part).is_some_and(is_clock),
            _ => false,
        }
    });
    !varies
}

/// What the keys of `GROUP BY` and `DISTINCT ON` stand for.
pub(super) fn keys(select: &Select) -> Vec<&Expr> {
    let aliased = select.projection.iter().map(|item| match item {
        SelectItem::ExprWithAlias { expr, alias } => Some((alias, expr)),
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
            Expr::Identifier(name) => keys.extend(results.iter().flatten().find(|it| it.0 == name).map(|it| it.1)),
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
        operands.extend(window.partition_by.iter_mut().chain(window.order_by.iter_mut().map(|key| &mut key.expr)));
    }
    operands
}

/// The same for bound expressions that PostgreSQL takes for one.
pub(super) fn spelling(expr: &Expr) -> Expr {
    after_each(expr, |part| match part {
        Expr::Cast { data_type: DataType::Varchar(size) | DataType::CharacterVarying(size), expr, .. } => {
            *part = cast((**expr).clone(), DataType::Varchar(*size))
        }
        _ => respell(part),
    })
}

/// The same for bound expressions that are planned as one. PostgreSQL tells `+x` from `x`, and `varchar` from `text`.
pub(super) fn as_planned(expr: &Expr) -> Expr {
    after_each(&spelling(expr), |part| match part {
        Expr::UnaryOp { op: UnaryOperator::Plus, expr } => *part = (**expr).clone(),
        Expr::Cast { data_type: data_type @ DataType::Varchar(None), .. } => *data_type = DataType::Text,
        _ => {}
    })
}

fn after_each(expr: &Expr, change: impl Fn(&mut Expr)) -> Expr {
    let mut expr = expr.clone();
    expr.walk(|step| {
        if let Leave(Node::Expr(part)) = step {
            change(part)
        }
    });
    expr
}

/// Writes `expr` in one of the ways that mean the same. Its operands are written so already.
fn respell(expr: &mut Expr) {
    match expr {
        // `ANY ((select ...))` takes an array.
        Expr::Nested(inner) if !matches!(**inner, Expr::Subquery(_)) => {
            *expr = std::mem::replace(inner, literal(&Param::Null))
        }
        Expr::TypedString(typed) => {
            *expr = cast(Expr::Value(typed.value.clone()), typed.data_type.clone());
            respell(expr)
        }
        Expr::Cast { kind, data_type, .. } => {
            *kind = CastKind::Cast;
            respell_type(data_type)
        }
        // DataFusion plans the items of `ARRAY[...]` with no CTE and no outer row in sight.
        Expr::Array(list) if !list.elem.is_empty() => *expr = call(MAKE_ARRAY, std::mem::take(&mut list.elem)),
        Expr::Function(function)
            if function.name.to_string().eq_ignore_ascii_case("date")
                && let [Some(time)] = arguments(function).collect::<Vec<_>>()[..] =>
        {
            *expr = cast(time.clone(), DataType::Date)
        }
        Expr::Function(Function { name, .. }) => respell_name(name),
        Expr::Trim { expr: text, trim_where, trim_what, trim_characters: None } => {
            let name = match trim_where {
                Some(TrimWhereField::Leading) => "ltrim",
                Some(TrimWhereField::Trailing) => "rtrim",
                Some(TrimWhereField::Both) | None => "btrim",
            };
            *expr = call(name, [&*text].into_iter().chain(&*trim_what).map(|it| (**it).clone()).collect())
        }
        Expr::BinaryOp { left, op: op @ (PGLikeMatch | PGNotLikeMatch | PGILikeMatch | PGNotILikeMatch), right } => {
            let (negated, text, pattern) =
                (matches!(op, PGNotLikeMatch | PGNotILikeMatch), left.clone(), right.clone());
            *expr = match op {
                PGLikeMatch | PGNotLikeMatch => {
                    Expr::Like { negated, any: false, expr: text, pattern, escape_char: None }
                }
                _ => Expr::ILike { negated, any: false, expr: text, pattern, escape_char: None },
            }
        }
        Expr::Extract { field, .. } => {
            *field = DateTimeField::Custom(Ident::new(field.to_string().trim_matches(['\'', '"']).to_uppercase()))
        }
        Expr::Substring { special, shorthand, .. } => (*special, *shorthand) = (false, false),
        Expr::Value(value) if let Value::EscapedStringLiteral(text) = &value.value => {
            value.value = Value::SingleQuotedString(text.clone())
        }
        _ => {}
    }
}

fn respell_type(data_type: &mut DataType) {
    use DataType::*;
    match data_type {
        Int2(_) => *data_type = SmallInt(None),
        Int4(_) | Integer(_) => *data_type = Int(None),
        Int8(_) => *data_type = BigInt(None),
        Bool => *data_type = Boolean,
        Float(_) | Float8 => *data_type = DoublePrecision,
        Decimal(size) => *data_type = Numeric(*size),
        Varchar(_) | CharacterVarying(_) => *data_type = Text,
        Timestamp(_, TimezoneInfo::Tz | TimezoneInfo::WithTimeZone) => *data_type = Timestamp(None, TimezoneInfo::Tz),
        Timestamp(..) => *data_type = Timestamp(None, TimezoneInfo::None),
        Time(places, TimezoneInfo::WithoutTimeZone) => *data_type = Time(*places, TimezoneInfo::None),
        Custom(name, _) => respell_name(name),
        Array(ArrayElemTypeDef::SquareBracket(item, _)) => respell_type(item),
        _ => {}
    }
}

fn respell_name(name: &mut ObjectName) {
    if let [part] = &name.0[..]
        && let Some(written) = part.as_ident()
    {
        *name = Ident::new(normalized(written)).into();
    }
}
