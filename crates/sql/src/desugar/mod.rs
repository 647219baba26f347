//! The rewrites that must come before DataFusion reads a statement.

mod conditions;
mod constants;
mod frames;
pub mod lists;
pub(crate) mod refusals;
pub(crate) mod spellings;
pub(crate) mod twins;

use crate::bind::names;
use crate::lower::{ctes, functions, lookups, values};
use crate::optimise::keys;
use crate::parse::walk::{Node, Step, Step::*, Tree};
use crate::{QueryError, error::invalid};
use datafusion::sql::sqlparser::ast::{
    CastKind, CharacterLength, DataType, ExactNumberInfo, Expr, Function, Ident, Interval, LimitClause,
    NamedWindowDefinition, NamedWindowExpr, Query, Statement, TableFactor, UnaryOperator, Value, WindowType,
};
use std::collections::HashMap;

/// The value of a `$1` parameter.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub enum Param {
    Null,
    Bool(bool),
    /// Decimal digits, as in SQL.
    Number(String),
    /// Read as a quoted literal would be, so it may be an amount, address, hash or time as well.
    Text(String),
    List(Vec<Param>),
}

/// For a bound statement: fills in `params` if they are given, and keeps every literal exact.
pub fn prepare(statement: &mut Statement, params: Option<&[Param]>) -> Result<(), QueryError> {
    lists::spell_out(statement, params.unwrap_or_default())?;
    let mut preparer = Preparer { params, numbers: HashMap::new() };
    statement.try_walk(|step| preparer.visit(step))?;
    twins::tell_apart(statement)?;
    // It comes last, since the step before takes brackets away.
    statement.each_expr(constants::bracket_sort_keys);
    Ok(())
}

struct Preparer<'a> {
    params: Option<&'a [Param]>,
    /// A number for each call of a table function, by its text.
    numbers: HashMap<String, usize>,
}

impl Preparer<'_> {
    fn visit(&mut self, step: Step) -> Result<(), QueryError> {
        match step {
            Enter(Node::Query(query)) => ctes::prepare(query)?,
            Leave(Node::Query(query)) => {
                cast_counts(query)?;
                values::mark(&mut query.body);
            }
            Enter(Node::Select(select)) => {
                refusals::check_filled_keys(select, self.params)?;
                select.selection.iter_mut().for_each(lookups::rows_as_exists)
            }
            Leave(Node::Relation(relation)) => {
                if let TableFactor::Table { args: Some(_), .. } | TableFactor::Function { .. } = relation {
                    let next = self.numbers.len();
                    let nth = *self.numbers.entry(relation.to_string()).or_insert(next);
                    names::number_function(relation, nth);
                }
                keys::mark(relation);
            }
            Leave(Node::Select(select)) => {
                for NamedWindowDefinition(_, window) in &mut select.named_window {
                    if let NamedWindowExpr::WindowSpec(window) = window {
                        frames::with_bare_offsets(window)?;
                    }
                }
            }
            Leave(Node::Expr(expr)) => {
                if let Expr::Function(Function { over: Some(WindowType::WindowSpec(window)), .. }) = expr {
                    frames::with_bare_offsets(window)?;
                }
                constants::make_literal(expr);
                rewrite(expr, self.params)?
            }
            _ => {}
        }
        Ok(())
    }
}

/// The operands of `expr` have been rewritten already.
pub(crate) fn rewrite(expr: &mut Expr, params: Option<&[Param]>) -> Result<(), QueryError> {
    rewritten(std::mem::replace(expr, Expr::value(Value::Null)), params).map(|rewritten| *expr = rewritten)
}

fn rewritten(expr: Expr, params: Option<&[Param]>) -> Result<Expr, QueryError> {
    refusals::check_expr(&expr)?;
    Ok(match expr {
        Expr::Value(ref value) => match (&value.value, params) {
            (Value::Number(digits, _), _) => number(digits.clone()),
            (Value::Placeholder(name), Some(params)) => match lists::position(&expr).and_then(|nth| params.get(nth)) {
                Some(param) => literal(param),
                None => return invalid!("no value is given for {name}"),
            },
            _ => expr,
        },
        Expr::UnaryOp { op: UnaryOperator::Plus, expr } => *expr,
        // DataFusion's own negation wraps, and knows no exact numbers.
        Expr::UnaryOp { op: UnaryOperator::Minus, expr } if !takes_sign(&expr) => {
            names::call(functions::NEGATE, vec![*expr])
        }
        Expr::TypedString(typed) if fitting(&typed.data_type).is_some() => {
            rewritten(cast(Expr::Value(typed.value), typed.data_type), params)?
        }
        Expr::Interval(mut interval) => {
            if let (Expr::Value(value), None) = (&mut *interval.value, &interval.leading_field)
                && let Value::SingleQuotedString(text) = &mut value.value
            {
                *text = crate::exact::interval::respelt(text)?;
            }
            Expr::Interval(interval)
        }
        // The arguments of a table function are cast by DataFusion alone.
        Expr::Cast { expr, data_type: INTERVAL, .. } if is_quoted(names::without_brackets(&expr)) => rewritten(
            Expr::Interval(Interval {
                value: Box::new(names::without_brackets(&expr).clone()),
                leading_field: None,
                leading_precision: None,
                last_field: None,
                fractional_seconds_precision: None,
            }),
            params,
        )?,
        // Unlike `extract`, it gives a float.
        Expr::Function(_) if names::name_of(&expr).is_some_and(|name| name == "date_part") => {
            cast(expr, DataType::DoublePrecision)
        }
        Expr::Function(call) if let Some(name) = names::name_of(&expr).and_then(|it| functions::main_name(&it)) => {
            Expr::Function(Function { name: Ident::new(name).into(), ..call })
        }
        Expr::Cast { kind, expr, data_type, format } => {
            let fitting = fitting(&data_type);
            let cast = Expr::Cast { kind, expr, data_type, format };
            let fit =
                |value, (function, size): (&str, i128)| names::call(function, vec![value, number(size.to_string())]);
            fitting.into_iter().flatten().fold(cast, fit)
        }
        other => conditions::rewrite(other)?,
    })
}

fn is_quoted(expr: &Expr) -> bool {
    matches!(expr, Expr::Value(value) if matches!(value.value, Value::SingleQuotedString(_)))
}

/// Whether DataFusion may negate `expr`. It does that to a literal by writing a minus before its text.
fn takes_sign(expr: &Expr) -> bool {
    matches!(expr, Expr::Value(value) if !matches!(&value.value, Value::Number(digits, _) if digits.starts_with('-')))
}

pub(crate) fn cast(expr: Expr, data_type: DataType) -> Expr {
    Expr::Cast { kind: CastKind::Cast, expr: Box::new(expr), data_type, format: None }
}

const INTERVAL: DataType = DataType::Interval { fields: None, precision: None };
const NUMERIC: DataType = DataType::Numeric(ExactNumberInfo::None);

/// DataFusion would read anything but a 64-bit integer as a float.
fn number(digits: String) -> Expr {
    match digits.parse::<i64>() {
        Ok(_) => Expr::value(Value::Number(digits, false)),
        Err(_) => cast(Expr::value(Value::SingleQuotedString(digits)), NUMERIC),
    }
}

pub(crate) fn literal(param: &Param) -> Expr {
    match param {
        Param::Null => Expr::value(Value::Null),
        Param::Bool(value) => Expr::value(Value::Boolean(*value)),
        Param::Number(digits) => number(digits.clone()),
        Param::Text(text) => Expr::value(Value::SingleQuotedString(text.clone())),
        Param::List(items) => lists::array(items.iter().map(literal).collect()),
    }
}

/// The digits and places that a type declares, if it is one of the names of NUMERIC.
pub(crate) fn exact_number_info(data_type: &DataType) -> Option<&ExactNumberInfo> {
    if let DataType::Numeric(info) | DataType::Decimal(info) = data_type { Some(info) } else { None }
}

/// The functions that fit a value to the size that a type declares, each with its second argument.
fn fitting(data_type: &DataType) -> Option<Vec<(&'static str, i128)>> {
    if let DataType::Varchar(size) | DataType::CharacterVarying(size) = data_type {
        let CharacterLength::IntegerLength { length, .. } = (*size)? else { return None };
        return Some(vec![("left", length.into())]);
    }
    let (digits, places) = match *exact_number_info(data_type)? {
        ExactNumberInfo::None => return None,
        ExactNumberInfo::Precision(digits) => (digits, 0),
        ExactNumberInfo::PrecisionAndScale(digits, places) => (digits, i128::from(places)),
    };
    Some(vec![("round", places), ("fit", i128::from(digits) - places)])
}

/// DataFusion takes only a constant integer for a count. PostgreSQL reads quoted text too, and rounds any number.
fn cast_counts(query: &mut Query) -> Result<(), QueryError> {
    let Some(LimitClause::LimitOffset { limit, offset, .. }) = &mut query.limit_clause else { return Ok(()) };
    for count in limit.iter_mut().chain(offset.iter_mut().map(|offset| &mut offset.value)) {
        count.try_walk(|step| match step {
            Enter(Node::Query(_)) => invalid!(Unsupported: "LIMIT and OFFSET take no subquery: filter on row_number()"),
            _ => Ok::<_, QueryError>(()),
        })?;
        if let Some(rows) = written_count(count) {
            *count = number(rows.to_string());
        } else if is_quoted(count)
            || !matches!(count, Expr::Value(_) | Expr::Cast { data_type: DataType::BigInt(_), .. })
        {
            *count = cast(count.clone(), DataType::BigInt(None));
        }
    }
    Ok(())
}

/// A small whole number, whatever quotes, brackets and casts to integers it has.
fn written_count(count: &Expr) -> Option<i16> {
    use DataType::{BigInt, Int, Int2, Int4, Int8, Integer, SmallInt};
    match count {
        Expr::Nested(inner) => written_count(inner),
        Expr::Cast {
            expr,
            data_type: SmallInt(_) | Int2(_) | Int(_) | Integer(_) | Int4(_) | BigInt(_) | Int8(_),
            ..
        } => written_count(expr),
        Expr::Value(value) if let Value::Number(digits, _) | Value::SingleQuotedString(digits) = &value.value => {
            digits.parse().ok()
        }
        _ => None,
    }
}
