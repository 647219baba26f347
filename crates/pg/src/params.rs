//! A statement's parameters: their types, and their values in text or binary.

use crate::cells::{EPOCH_MICROS, type_of};
use crate::error::{Error, Result};
use crate::wire::{self, Formats};
use crate::{numeric, settings};
use bytes::{Buf, Bytes};
use datafusion::arrow::datatypes::DataType;
use datafusion::sql::sqlparser::ast::{self, CastKind, ExactNumberInfo, Expr, Statement, TimezoneInfo, Value};
use pgwire::api::Type;
use postgres_types::Kind;
use query::Param;
use std::ops::ControlFlow;

/// Each type of array that a column's values can be listed in, by its elements.
const ARRAYS: [(Type, Type); 4] = [
    (Type::INT8, Type::INT8_ARRAY),
    (Type::NUMERIC, Type::NUMERIC_ARRAY),
    (Type::TIMESTAMPTZ, Type::TIMESTAMPTZ_ARRAY),
    (Type::BOOL, Type::BOOL_ARRAY),
];

#[derive(Clone, Default)]
pub struct Parameter {
    /// As the client declared it, or as it was told.
    pub kind: Option<Type>,
    /// It stands in `ANY(..)` or `ALL(..)`.
    is_list: bool,
}

/// Which parameter `expr` is, from 0.
fn position(expr: &Expr) -> Option<usize> {
    let Expr::Value(ast::ValueWithSpan { value: Value::Placeholder(name), .. }) = expr else { return None };
    usize::from(name.strip_prefix('$')?.parse::<u16>().ok()?).checked_sub(1)
}

fn rewrite(query: &mut Statement, mut rule: impl FnMut(&mut Expr)) {
    let ControlFlow::<std::convert::Infallible>::Continue(()) = ast::visit_expressions_mut(query, |expr| {
        rule(expr);
        ControlFlow::Continue(())
    });
}

fn cast(expr: &mut Expr, data_type: ast::DataType) {
    *expr = Expr::Cast { kind: CastKind::Cast, expr: Box::new(expr.clone()), data_type, array: false, format: None };
}

/// The type that `$1::type` gives a parameter. Those left out are taken as text.
fn written_type(data_type: &ast::DataType) -> Option<Type> {
    use ast::DataType::*;
    Some(match data_type {
        SmallInt(_) | Int2(_) => Type::INT2,
        Int(_) | Integer(_) | Int4(_) => Type::INT4,
        BigInt(_) | Int8(_) => Type::INT8,
        Numeric(_) | Decimal(_) => Type::NUMERIC,
        DoublePrecision | Float8 => Type::FLOAT8,
        Bool | Boolean => Type::BOOL,
        Date => Type::DATE,
        Timestamp(_, TimezoneInfo::Tz | TimezoneInfo::WithTimeZone) => Type::TIMESTAMPTZ,
        _ => return None,
    })
}

/// Finds the parameters. Those whose values will travel as quoted literals are cast to their declared types.
pub fn declare(query: Option<&mut Statement>, oids: &[u32]) -> Vec<Parameter> {
    let kind = |&oid| Type::from_oid(oid).filter(|kind| *kind != Type::UNKNOWN);
    let mut parameters: Vec<_> = oids.iter().map(|oid| Parameter { kind: kind(oid), is_list: false }).collect();
    let Some(query) = query else { return parameters };
    rewrite(query, |expr| {
        if let Expr::AnyOp { right, .. } | Expr::AllOp { right, .. } = expr {
            if let Expr::Cast { expr: list, data_type: ast::DataType::Array(_), .. } = &**right
                && position(list).is_some()
            {
                *right = list.clone();
            }
            if let Some(nth) = position(right) {
                parameters[nth].is_list = true;
            }
        }
        if let Expr::Cast { expr: operand, data_type, .. } = expr
            && let Some(nth) = position(operand)
        {
            parameters[nth].kind = parameters[nth].kind.take().or_else(|| written_type(data_type));
        }
        let Some(nth) = position(expr) else { return };
        parameters.resize(parameters.len().max(nth + 1), Parameter::default());
        match parameters[nth].kind {
            Some(Type::NUMERIC) => cast(expr, ast::DataType::Numeric(ExactNumberInfo::None)),
            Some(Type::FLOAT4 | Type::FLOAT8) => cast(expr, ast::DataType::DoublePrecision),
            Some(Type::TIMESTAMPTZ) => cast(expr, ast::DataType::Timestamp(None, TimezoneInfo::Tz)),
            Some(Type::TIMESTAMP) => cast(expr, ast::DataType::Timestamp(None, TimezoneInfo::None)),
            Some(Type::DATE) => cast(expr, ast::DataType::Date),
            Some(Type::INTERVAL) => cast(expr, ast::DataType::Interval { fields: None, precision: None }),
            _ => {}
        }
    });
    // The planner infers no type for these.
    if let Statement::Query(query) = query
        && let Some(ast::LimitClause::LimitOffset { limit, offset, .. }) = &query.limit_clause
    {
        for nth in limit.iter().chain(offset.iter().map(|offset| &offset.value)).filter_map(position) {
            parameters[nth].kind.get_or_insert(Type::INT8);
        }
    }
    parameters
}

/// Rewrites a query to be planned without values, so that the planner sees declared types and infers those of lists.
pub fn stand_in(query: &mut Statement, parameters: &[Parameter]) {
    rewrite(query, |expr| match expr {
        Expr::AnyOp { left, compare_op, right, .. } | Expr::AllOp { left, compare_op, right }
            if position(right).is_some() =>
        {
            *expr = Expr::BinaryOp { left: left.clone(), op: compare_op.clone(), right: right.clone() };
        }
        _ => match position(expr).and_then(|nth| parameters.get(nth)?.kind.as_ref()) {
            Some(&Type::INT2 | &Type::INT4 | &Type::INT8 | &Type::OID) => cast(expr, ast::DataType::BigInt(None)),
            Some(&Type::BOOL) => cast(expr, ast::DataType::Boolean),
            _ => {}
        },
    });
}

impl Parameter {
    /// Settles the type, given what the planner made of it.
    pub fn infer(&mut self, planned: Option<&DataType>) -> &Type {
        let element = planned.map_or(Type::TEXT, |planned| type_of(planned).0);
        let array = ARRAYS.into_iter().find(|(of, _)| *of == element).map_or(Type::TEXT_ARRAY, |(_, array)| array);
        self.kind.get_or_insert(if self.is_list { array } else { element })
    }
}

pub fn decode(parameters: &[Parameter], formats: &Formats, values: Vec<Option<Bytes>>) -> Result<Vec<Param>> {
    formats.check(values.len())?;
    if values.len() != parameters.len() {
        let (given, wanted) = (values.len(), parameters.len());
        return Err(Error::protocol(format_args!("{given} values were given for {wanted} parameters")));
    }
    let decode = |(nth, (value, parameter)): (usize, (Option<Bytes>, &Parameter))| {
        let kind = parameter.kind.clone().unwrap_or(if parameter.is_list { Type::TEXT_ARRAY } else { Type::TEXT });
        match value {
            None => Ok(Param::Null),
            Some(bytes) if formats.is_binary(nth) => from_binary(bytes, &kind),
            Some(bytes) => from_text(wire::utf8(&bytes)?, &kind),
        }
    };
    values.into_iter().zip(parameters).enumerate().map(decode).collect()
}

fn from_text(text: &str, kind: &Type) -> Result<Param> {
    let wrong = || Error::invalid("22P02", format_args!("{text:.100?} is not a value of type {kind}"));
    Ok(match (kind, kind.kind()) {
        (_, Kind::Array(element)) => {
            let item = |item: Option<String>| item.map_or(Ok(Param::Null), |item| from_text(&item, element));
            Param::List(split_array(text).ok_or_else(wrong)?.into_iter().map(item).collect::<Result<_>>()?)
        }
        (&Type::BOOL, _) => Param::Bool(settings::boolean(text).ok_or_else(wrong)?),
        (&Type::INT2 | &Type::INT4 | &Type::INT8 | &Type::OID, _) => {
            Param::Number(text.trim().parse::<i64>().map_err(|_| wrong())?.to_string())
        }
        (&Type::NUMERIC, _) => Param::Number(text.trim().into()),
        (&Type::INTERVAL, _) => Param::Text(text.split(' ').map(spell_clock).collect::<Vec<_>>().join(" ")),
        _ => Param::Text(text.into()),
    })
}

/// Drivers write part of an interval as `-1:02:03`, which the engine reads only in words.
fn spell_clock(part: &str) -> String {
    let (sign, clock) = part.strip_prefix('-').map_or(("", part), |clock| ("-", clock));
    match clock.split(':').collect::<Vec<_>>()[..] {
        [hours, minutes, seconds] => format!("{sign}{hours} hours {sign}{minutes} minutes {sign}{seconds} seconds"),
        _ => part.into(),
    }
}

/// The items of `{a,"b c",NULL}`, unless it has more dimensions than one.
pub fn split_array(text: &str) -> Option<Vec<Option<String>>> {
    let mut rest = text.trim().strip_prefix('{')?.strip_suffix('}')?.trim();
    let mut items = Vec::new();
    while !rest.is_empty() {
        if let Some(quoted) = rest.strip_prefix('"') {
            let (mut item, mut chars) = (String::new(), quoted.chars());
            while let Some(char) = Some(chars.next()?).filter(|&char| char != '"') {
                item.push(if char == '\\' { chars.next()? } else { char });
            }
            items.push(Some(item));
            rest = chars.as_str().trim_start();
        } else {
            let (item, after) = rest.split_at(rest.find([',', '{', '"', '\\']).unwrap_or(rest.len()));
            items.push(Some(item.trim().to_owned()).filter(|item| !item.eq_ignore_ascii_case("null")));
            rest = after;
        }
        if !rest.is_empty() {
            rest = rest.strip_prefix(',')?.trim_start();
        }
    }
    Some(items)
}

fn from_binary(mut bytes: Bytes, kind: &Type) -> Result<Param> {
    let wrong = || Error::invalid("22P03", format_args!("a binary parameter is not a value of type {kind}"));
    let time =
        |micros: i64| jiff::Timestamp::from_microsecond(micros.saturating_add(EPOCH_MICROS)).map_err(|_| wrong());
    let text = match (kind, kind.kind()) {
        (_, Kind::Array(element)) => return binary_array(bytes, element),
        (&Type::NUMERIC, _) => numeric::decode(&std::mem::take(&mut bytes))?,
        (&Type::BYTEA, _) => alloy_primitives::hex::encode_prefixed(std::mem::take(&mut bytes)),
        (&Type::TEXT | &Type::VARCHAR | &Type::BPCHAR | &Type::NAME | &Type::CHAR | &Type::JSON, _) => {
            wire::utf8(&std::mem::take(&mut bytes))?.into()
        }
        (&Type::BOOL, _) => (bytes.try_get_u8()? != 0).to_string(),
        (&Type::INT2, _) => bytes.try_get_i16()?.to_string(),
        (&Type::INT4, _) => bytes.try_get_i32()?.to_string(),
        (&Type::INT8, _) => bytes.try_get_i64()?.to_string(),
        (&Type::OID, _) => bytes.try_get_u32()?.to_string(),
        (&Type::FLOAT4, _) => f64::from(bytes.try_get_f32()?).to_string(),
        (&Type::FLOAT8, _) => bytes.try_get_f64()?.to_string(),
        (&Type::TIMESTAMPTZ | &Type::TIMESTAMP, _) => time(bytes.try_get_i64()?)?.to_string(),
        (&Type::DATE, _) => {
            time(i64::from(bytes.try_get_i32()?).saturating_mul(86_400_000_000))?.strftime("%F").to_string()
        }
        (&Type::INTERVAL, _) => {
            let (micros, days, months) = (bytes.try_get_i64()?, bytes.try_get_i32()?, bytes.try_get_i32()?);
            format!("{months} months {days} days {micros} microseconds")
        }
        _ => return Err(Error::unsupported(format_args!("a binary parameter of type {kind}"))),
    };
    if bytes.is_empty() { from_text(&text, kind) } else { Err(wrong()) }
}

fn binary_array(mut bytes: Bytes, element: &Type) -> Result<Param> {
    let (dimensions, _flags_and_type) = (bytes.try_get_u32()?, bytes.try_get_u64()?);
    let (count, _first_index) = match dimensions {
        0 => (0, 0),
        1 => (bytes.try_get_u32()?, bytes.try_get_u32()?),
        _ => return Err(Error::unsupported("an array of several dimensions")),
    };
    let item = |_| wire::value(&mut bytes)?.map_or(Ok(Param::Null), |item| from_binary(item, element));
    (0..count).map(item).collect::<Result<_>>().map(Param::List)
}
