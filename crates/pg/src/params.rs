//! A statement's parameters: their types, and their values in text or binary.

use crate::cells::{EPOCH_MICROS, type_of};
use crate::error::{Error, Result};
use crate::wire::{self, Formats};
use crate::{numeric, settings};
use bytes::{Buf, Bytes};
use datafusion::arrow::datatypes::DataType;
use datafusion::sql::sqlparser::ast::{self, CastKind, ExactNumberInfo, Expr, Statement, TimezoneInfo, Value};
use fallible_iterator::FallibleIterator;
use pgwire::api::Type;
use postgres_types::Kind;
use query::lists::{self, position};
use query::{Param, walk::Tree};

/// Each type of array that a column's values can be listed in. Any other column's is `text[]`.
pub const ARRAYS: [Type; 12] = [
    Type::INT2_ARRAY,
    Type::INT4_ARRAY,
    Type::INT8_ARRAY,
    Type::OID_ARRAY,
    Type::NUMERIC_ARRAY,
    Type::FLOAT8_ARRAY,
    Type::BOOL_ARRAY,
    Type::DATE_ARRAY,
    Type::TIME_ARRAY,
    Type::TIMESTAMP_ARRAY,
    Type::TIMESTAMPTZ_ARRAY,
    Type::INTERVAL_ARRAY,
];

#[derive(Clone, Default)]
pub struct Parameter {
    /// As the client declared it, or as it was told.
    pub kind: Option<Type>,
    /// It stands in `ANY(..)` or `ALL(..)`.
    is_list: bool,
}

/// A parameter is copied to each place that uses it. This has room for a list of any addresses that fit a message.
const MAX_COPIED_BYTES: usize = 32 << 20;

pub fn check_copies(query: &mut Statement, params: &[Param]) -> Result<()> {
    let (sizes, mut bytes): (Vec<_>, _) = (params.iter().map(size).collect(), 0);
    query.each_expr(|expr| bytes += position(expr).and_then(|nth| sizes.get(nth)).unwrap_or(&0));
    let most = MAX_COPIED_BYTES >> 20;
    let too_many = || Error::limit(format_args!("parameters may take {most} MiB, counting each use of one"));
    (bytes <= MAX_COPIED_BYTES).then_some(()).ok_or_else(too_many)
}

fn size(param: &Param) -> usize {
    match param {
        Param::List(items) => items.iter().map(size).sum(),
        Param::Text(text) | Param::Number(text) => size_of::<Param>() + text.len(),
        Param::Null | Param::Bool(_) => size_of::<Param>(),
    }
}

pub fn quoted(text: &str) -> Expr {
    Expr::value(Value::SingleQuotedString(text.into()))
}

pub fn cast(expr: &mut Expr, data_type: ast::DataType) {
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
        Timestamp(..) => Type::TIMESTAMP,
        Interval { fields: None, .. } => Type::INTERVAL,
        Array(ast::ArrayElemTypeDef::SquareBracket(item, _)) if **item == Text => Type::TEXT_ARRAY,
        _ if data_type.to_string().eq_ignore_ascii_case("oid[]") => Type::OID_ARRAY,
        Array(ast::ArrayElemTypeDef::SquareBracket(item, _)) => return array_of(&written_type(item)?),
        _ => return None,
    })
}

fn array_of(item: &Type) -> Option<Type> {
    ARRAYS.into_iter().find(|array| matches!(array.kind(), Kind::Array(own) if own == item))
}

/// The cast that gives a value its type, if it travels as a quoted literal.
fn needed_cast(kind: &Type) -> Option<ast::DataType> {
    use ast::DataType::*;
    Some(match (kind, kind.kind()) {
        (&Type::NUMERIC, _) => Numeric(ExactNumberInfo::None),
        (&Type::FLOAT4 | &Type::FLOAT8, _) => DoublePrecision,
        (&Type::TIMESTAMPTZ, _) => Timestamp(None, TimezoneInfo::Tz),
        (&Type::TIMESTAMP, _) => Timestamp(None, TimezoneInfo::None),
        (&Type::DATE, _) => Date,
        (&Type::TIME, _) => Time(None, TimezoneInfo::None),
        (&Type::INTERVAL, _) => Interval { fields: None, precision: None },
        (&Type::BYTEA, _) => Bytea,
        (_, Kind::Array(item)) => Array(ast::ArrayElemTypeDef::SquareBracket(needed_cast(item)?.into(), None)),
        _ => return None,
    })
}

/// Finds the parameters. Those whose values will travel as quoted literals are cast to their declared types.
pub fn declare(query: Option<&mut Statement>, oids: &[u32]) -> Vec<Parameter> {
    let kind = |&oid| Type::from_oid(oid).filter(|kind| *kind != Type::UNKNOWN);
    let mut parameters: Vec<_> = oids.iter().map(|oid| Parameter { kind: kind(oid), is_list: false }).collect();
    let Some(query) = query else { return parameters };
    query.each_expr(|expr| {
        if let Expr::AnyOp { right, .. } | Expr::AllOp { right, .. } = expr
            && let Some(nth) = position(lists::uncast(right).0)
        {
            parameters[nth].is_list = true;
        }
        if let Expr::Cast { expr: operand, data_type, .. } = expr
            && let Some(nth) = position(operand)
        {
            parameters[nth].kind = parameters[nth].kind.take().or_else(|| written_type(data_type));
        }
        let Some(nth) = position(expr) else { return };
        parameters.resize(parameters.len().max(nth + 1), Parameter::default());
        // A small literal would be an `integer`.
        let widened = |kind: &Type| (*kind == Type::INT8).then_some(ast::DataType::BigInt(None));
        if let Some(data_type) = parameters[nth].kind.as_ref().and_then(|kind| needed_cast(kind).or(widened(kind))) {
            cast(expr, data_type);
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
    query.each_expr(|expr| match expr {
        Expr::AnyOp { left, compare_op, right, .. } | Expr::AllOp { left, compare_op, right }
            if position(lists::uncast(right).0).is_some() =>
        {
            let right = lists::uncast(right).0.clone().into();
            *expr = Expr::BinaryOp { left: left.clone(), op: compare_op.clone(), right };
        }
        // The items of a list will be cast one by one, which the engine can do where it cannot cast the whole.
        Expr::Cast { expr: list, data_type: ast::DataType::Array(_), .. }
            if position(lists::uncast(list).0).is_some() =>
        {
            **list = lists::uncast(list).0.clone();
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
        self.kind.get_or_insert(if self.is_list { array_of(&element).unwrap_or(Type::TEXT_ARRAY) } else { element })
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
            Some(bytes) if formats.is_binary(nth) => from_binary(&bytes, &kind),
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
            Param::List(lists::split(text)?.into_iter().map(item).collect::<Result<_>>()?)
        }
        (&Type::BOOL, _) => Param::Bool(settings::boolean(text).ok_or_else(wrong)?),
        (&Type::INT2 | &Type::INT4 | &Type::INT8 | &Type::OID, _) => {
            Param::Number(text.trim().parse::<i64>().map_err(|_| wrong())?.to_string())
        }
        (&Type::NUMERIC, _) => Param::Number(text.trim().into()),
        _ => Param::Text(text.into()),
    })
}

fn from_binary(mut bytes: &[u8], kind: &Type) -> Result<Param> {
    let wrong = || Error::invalid("22P03", format_args!("a binary parameter is not a value of type {kind}"));
    let time =
        |micros: i64| jiff::Timestamp::from_microsecond(micros.saturating_add(EPOCH_MICROS)).map_err(|_| wrong());
    let text = match (kind, kind.kind()) {
        (_, Kind::Array(element)) => return binary_array(bytes, element).ok_or_else(wrong)?,
        (&Type::NUMERIC, _) => numeric::decode(std::mem::take(&mut bytes))?,
        (&Type::BYTEA, _) => alloy_primitives::hex::encode_prefixed(std::mem::take(&mut bytes)),
        (&Type::TEXT | &Type::VARCHAR | &Type::BPCHAR | &Type::NAME | &Type::CHAR | &Type::JSON, _) => {
            wire::utf8(std::mem::take(&mut bytes))?.into()
        }
        (&Type::BOOL, _) => (bytes.try_get_u8()? != 0).to_string(),
        (&Type::INT2, _) => bytes.try_get_i16()?.to_string(),
        (&Type::INT4, _) => bytes.try_get_i32()?.to_string(),
        (&Type::INT8, _) => bytes.try_get_i64()?.to_string(),
        (&Type::OID, _) => bytes.try_get_u32()?.to_string(),
        (&Type::FLOAT4, _) => f64::from(bytes.try_get_f32()?).to_string(),
        (&Type::FLOAT8, _) => bytes.try_get_f64()?.to_string(),
        (&Type::TIMESTAMPTZ, _) => time(bytes.try_get_i64()?)?.to_string(),
        (&Type::TIMESTAMP, _) => query::postgres_time(time(bytes.try_get_i64()?)?, None),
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

/// Gives `None` unless it is an array of `element`s in one dimension.
fn binary_array(bytes: &[u8], element: &Type) -> Option<Result<Param>> {
    let array = postgres_protocol::types::array_from_sql(bytes).ok()?;
    if array.element_type() != element.oid() || array.dimensions().count().ok()? > 1 {
        return None;
    }
    // The library's own `collect` would make room for as many items as the array claims.
    let items: Vec<_> = array.values().iterator().collect::<Result<_, _>>().ok()?;
    let item = |item: Option<&[u8]>| item.map_or(Ok(Param::Null), |item| from_binary(item, element));
    Some(items.into_iter().map(item).collect::<Result<_>>().map(Param::List))
}
