//! The type of each operator's result, and what it asks of its operands.

use super::{Type, Typer, Value};
use crate::desugar::lists::position;
use datafusion::sql::sqlparser::ast::{self, AccessExpr, BinaryOperator as Op, Expr, Subscript, UnaryOperator};

const BOOLEAN: Value = Value::Typed(Type::Boolean);

impl Typer {
    pub(super) fn each<'a>(&mut self, exprs: impl IntoIterator<Item = &'a Expr>) -> Vec<Value> {
        exprs.into_iter().map(|expr| self.expr(expr)).collect()
    }

    pub(super) fn expect(&mut self, expr: &Expr, wanted: &Type) {
        let value = self.expr(expr);
        self.want(&value, wanted);
    }

    pub(super) fn expr(&mut self, expr: &Expr) -> Value {
        let column = |relation: &str, name: &ast::Ident| (relation.to_owned(), name.value.clone());
        match expr {
            Expr::Value(value) => position(expr).map_or_else(|| literal(&value.value), Value::Parameter),
            Expr::Identifier(result) => self.columns.get(&column("", result)).cloned().unwrap_or(Value::Other),
            Expr::CompoundIdentifier(path) if let [relation, name] = &path[..] => {
                self.columns.get(&column(&relation.value, name)).cloned().unwrap_or(Value::Other)
            }
            Expr::Nested(inner) | Expr::UnaryOp { op: UnaryOperator::Plus | UnaryOperator::Minus, expr: inner } => {
                self.expr(inner)
            }
            Expr::TypedString(typed) => Value::Typed(Type::written(&typed.data_type)),
            Expr::Interval(_) => Value::Typed(Type::Interval),
            Expr::Cast { expr, data_type, .. } => self.cast(expr, Type::written(data_type)),
            Expr::BinaryOp { left, op, right } => self.binary(left, op, right),
            Expr::Case { operand, conditions, else_result, .. } => {
                let (subject, mut results) = (operand.as_ref().map(|it| self.expr(it)), Vec::new());
                for branch in conditions {
                    match &subject {
                        Some(subject) => self.compare(subject, &branch.condition),
                        None => self.expect(&branch.condition, &Type::Boolean),
                    }
                    results.push(self.expr(&branch.result));
                }
                results.push(else_result.as_ref().map_or(Value::Literal, |it| self.expr(it)));
                self.unify(&results)
            }
            Expr::Array(list) => {
                let items = self.each(&list.elem);
                let item = self.unify(&items);
                self.type_of(&item).map(|item| Type::Array(item.into())).into()
            }
            Expr::CompoundFieldAccess { root, access_chain } => self.subscripted(root, access_chain),
            Expr::Tuple(fields) => Value::Row(self.each(fields)),
            Expr::Rollup(sets) | Expr::Cube(sets) | Expr::GroupingSets(sets) => {
                Value::Row(self.each(sets.iter().flatten()))
            }
            Expr::Subquery(query) => self.listed(query),
            other if let Some(result) = self.written_call(other) => result,
            other => self.test(other).map_or(Value::Other, |()| BOOLEAN),
        }
    }

    /// `None` for an expression that is no test.
    fn test(&mut self, expr: &Expr) -> Option<()> {
        use Expr::{AllOp, AnyOp, Between, Exists, ILike, InList, InSubquery, Like, Subquery, UnaryOp};
        use Expr::{IsDistinctFrom, IsFalse, IsNotDistinctFrom, IsNotFalse, IsNotNull, IsNotTrue, IsNotUnknown};
        use Expr::{IsNull, IsTrue, IsUnknown};
        match expr {
            UnaryOp { expr: condition, .. }
            | IsTrue(condition)
            | IsNotTrue(condition)
            | IsFalse(condition)
            | IsNotFalse(condition)
            | IsUnknown(condition)
            | IsNotUnknown(condition) => self.expect(condition, &Type::Boolean),
            IsNull(value) | IsNotNull(value) => _ = self.expr(value),
            IsDistinctFrom(left, right) | IsNotDistinctFrom(left, right) => _ = self.binary(left, &Op::Eq, right),
            Between { expr, low, high, .. } => {
                let value = self.expr(expr);
                [low, high].into_iter().for_each(|limit| self.compare(&value, limit))
            }
            InList { expr, list, .. } => {
                let values = self.each([&**expr].into_iter().chain(list));
                self.unify(&values);
            }
            InSubquery { expr, subquery, .. } => {
                let values = [self.listed(subquery), self.expr(expr)];
                self.unify(&values);
            }
            AnyOp { left, right, .. } | AllOp { left, right, .. } => {
                let (value, list) = match &**right {
                    Subquery(query) => (self.listed(query), self.expr(left)),
                    _ => (self.expr(left), self.expr(right)),
                };
                let item = match self.type_of(&list) {
                    _ if matches!(**right, Subquery(_)) => list.clone(),
                    Some(Type::Array(item)) => Value::Typed(*item),
                    _ => Value::Literal,
                };
                if let Value::Typed(common) = self.unify(&[value, item]) {
                    self.want(&list, &Type::Array(common.into()));
                }
            }
            Like { expr, pattern, .. } | ILike { expr, pattern, .. } => {
                _ = self.binary(expr, &Op::PGLikeMatch, pattern)
            }
            Exists { subquery, .. } => _ = self.subquery(subquery),
            _ => return None,
        }
        Some(())
    }

    fn compare(&mut self, value: &Value, other: &Expr) {
        let other = self.expr(other);
        self.unify(&[value.clone(), other]);
    }

    /// A subquery's one result, or a row of several.
    fn listed(&mut self, query: &ast::Query) -> Value {
        let mut results: Vec<_> = self.subquery(query).into_iter().map(|(_, value)| value).collect();
        if results.len() == 1 { results.remove(0) } else { Value::Row(results) }
    }

    fn cast(&mut self, expr: &Expr, to: Type) -> Value {
        match (expr, &to) {
            (Expr::Array(list), Type::Array(item)) => list.elem.iter().for_each(|it| _ = self.cast(it, *item.clone())),
            _ => {
                let value = self.expr(expr);
                if self.type_of(&value).is_none() {
                    self.want(&value, &to);
                }
            }
        }
        Value::Typed(to)
    }

    fn subscripted(&mut self, list: &Expr, steps: &[AccessExpr]) -> Value {
        let list = self.expr(list);
        match (steps, self.type_of(&list)) {
            ([AccessExpr::Subscript(Subscript::Index { index })], Some(Type::Array(item))) => {
                self.expect(index, &Type::Integer);
                Value::Typed(*item)
            }
            ([AccessExpr::Subscript(Subscript::Slice { lower_bound, upper_bound, .. })], whole) => {
                lower_bound.iter().chain(upper_bound).for_each(|end| self.expect(end, &Type::Integer));
                whole.into()
            }
            _ => Value::Other,
        }
    }

    fn binary(&mut self, left: &Expr, operator: &Op, right: &Expr) -> Value {
        if matches!(operator, Op::And | Op::Or) {
            [left, right].into_iter().for_each(|condition| self.expect(condition, &Type::Boolean));
            return BOOLEAN;
        }
        let operands = [self.expr(left), self.expr(right)];
        match operator {
            Op::Eq | Op::NotEq | Op::Lt | Op::LtEq | Op::Gt | Op::GtEq => {
                self.unify(&operands);
                BOOLEAN
            }
            Op::Plus | Op::Minus | Op::Multiply | Op::Divide | Op::Modulo | Op::BitwiseAnd | Op::BitwiseOr => {
                self.arithmetic(operator, &operands)
            }
            Op::PGExp => self.call("power", &operands),
            Op::PGBitwiseShiftRight => {
                self.want(&operands[1], &Type::Integer);
                self.type_of(&operands[0]).into()
            }
            // The rest join text, or match it with a pattern.
            _ => {
                operands.iter().for_each(|operand| self.want(operand, &Type::Text));
                if *operator == Op::StringConcat { Value::Typed(Type::Text) } else { BOOLEAN }
            }
        }
    }

    /// An operand with no type takes that of the other, if the operator has such a form.
    pub(super) fn arithmetic(&mut self, operator: &Op, operands: &[Value; 2]) -> Value {
        use Type::*;
        let beside = |other: &Type| match (operator, other) {
            (Op::Plus, Date) => None,
            (Op::Plus, Timestamp | Timestamptz) => Some(Interval),
            (Op::Multiply | Op::Divide, Interval) => Some(Float),
            (_, Text) => None,
            _ => Some(other.clone()),
        };
        let (left, right) = match operands.each_ref().map(|operand| self.type_of(operand)) {
            _ if operands.contains(&Value::Other) => return Value::Other,
            [Some(left), Some(right)] => (left, right),
            [Some(left), None] if let Some(right) = beside(&left) => (left, right),
            [None, Some(right)] if let Some(left) = beside(&right) => (left, right),
            _ => return Value::Other,
        };
        self.want(&operands[0], &left);
        self.want(&operands[1], &right);
        Value::Typed(match (left.clone().min(right.clone()), left.max(right)) {
            (one, other) if one == Text && other.is_number() => {
                operands.iter().for_each(|operand| self.want(operand, &other));
                Numeric
            }
            (Date, Date) => Integer,
            (one, other) if one.is_moment() && other.is_moment() => Interval,
            (Date, Interval) => Timestamp,
            (one, Interval) if one.is_moment() => one,
            (_, widest) => widest,
        })
    }
}

fn literal(value: &ast::Value) -> Value {
    match value {
        ast::Value::Number(digits, _) if digits.parse::<i32>().is_ok() => Value::Typed(Type::Integer),
        ast::Value::Number(digits, _) if digits.parse::<i64>().is_ok() => Value::Typed(Type::Bigint),
        ast::Value::Number(..) => Value::Typed(Type::Numeric),
        ast::Value::Boolean(_) => BOOLEAN,
        _ => Value::Literal,
    }
}
