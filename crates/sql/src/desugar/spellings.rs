//! One way to write each expression, so that those which mean the same are equal.

use super::{Param, cast, literal, rewrite};
use crate::bind::names::{arguments, call, normalized, without_brackets};
use crate::lower::functions::{MAKE_ARRAY, TIMEZONE};
use crate::parse::walk::{Node, Step::Leave, Tree};
use datafusion::sql::sqlparser::ast::BinaryOperator::{PGILikeMatch, PGLikeMatch, PGNotILikeMatch, PGNotLikeMatch};
use datafusion::sql::sqlparser::ast::{
    ArrayElemTypeDef, BinaryOperator as Op, CastKind, DataType, DateTimeField, Expr, Function, Ident, ObjectName,
    TimezoneInfo, TrimWhereField, Value,
};

/// The same for bound expressions that PostgreSQL surely takes for one: they differ in brackets, or in how a name or a cast is
/// written.
pub(super) fn spelling(expr: &Expr) -> Expr {
    after_each(expr, |part| match part {
        Expr::Cast { data_type: DataType::Varchar(size) | DataType::CharacterVarying(size), expr, .. } => {
            *part = cast((**expr).clone(), DataType::Varchar(*size))
        }
        Expr::Cast { data_type: DataType::Timestamp(Some(_), _), kind, .. } => *kind = CastKind::Cast,
        Expr::Nested(_) | Expr::TypedString(_) | Expr::Cast { .. } | Expr::Function(_) => respell(part),
        _ => {}
    })
}

/// The same for bound expressions that we or PostgreSQL plan as one. PostgreSQL tells `+x` from `x`, and `varchar` from `text`.
pub(crate) fn as_planned(expr: &Expr, params: Option<&[Param]>) -> Expr {
    // What cannot be rewritten is refused when the statement is.
    let rewritten = after_each(expr, |part| {
        shorten(part);
        _ = rewrite(part, params)
    });
    after_each(&rewritten, respell)
}

/// Writes a form that PostgreSQL's parser reads as another in the shorter of the two ways.
fn shorten(expr: &mut Expr) {
    let is_null = |part: &Expr| matches!(without_brackets(part), Expr::Value(it) if it.value == Value::Null);
    match expr {
        Expr::IsDistinctFrom(value, other) if is_null(other) => *expr = Expr::IsNotNull(value.clone()),
        Expr::IsNotDistinctFrom(value, other) if is_null(other) => *expr = Expr::IsNull(value.clone()),
        Expr::Case { else_result, .. } => _ = else_result.take_if(|result| is_null(result)),
        Expr::BinaryOp { left, op: op @ (Op::Eq | Op::NotEq), right } => {
            *expr = Expr::InList { expr: left.clone(), list: vec![(**right).clone()], negated: *op == Op::NotEq }
        }
        Expr::BinaryOp { left, op, right }
            if let Expr::BinaryOp { left: value, op: from, right: low } = without_brackets(left)
                && let Expr::BinaryOp { left: again, op: to, right: high } = without_brackets(right)
                && matches!((from, &*op, to), (Op::GtEq, Op::And, Op::LtEq) | (Op::Lt, Op::Or, Op::Gt))
                && value == again =>
        {
            *expr = Expr::Between { expr: value.clone(), negated: *op == Op::Or, low: low.clone(), high: high.clone() }
        }
        _ => {}
    }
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
pub(super) fn respell(expr: &mut Expr) {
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
        Expr::AtTimeZone { timestamp, time_zone } => {
            *expr = call(TIMEZONE, vec![(**time_zone).clone(), (**timestamp).clone()])
        }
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
