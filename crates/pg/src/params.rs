//! A statement's parameters: their types, and their values in text or binary.

use crate::error::{Error, Result};
use crate::wire::{self, Formats};
use crate::{numeric, settings};
use bytes::{Buf, Bytes};
use datafusion::sql::sqlparser::ast::{self, CastKind, Expr, Ident, SelectItem, Statement, TableFactor, Value};
use fallible_iterator::FallibleIterator;
use pgwire::api::Type;
use postgres_types::Kind;
use query::lists::{self, position};
use query::walk::{Node, Step::*, Tree};
use query::{Param, ParamType};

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
    kind: Option<Type>,
    /// What its uses make of it, if it was not declared.
    inferred: Option<ParamType>,
    /// The first type narrower than `bigint` that it is cast to.
    narrowed: Option<Type>,
    /// It stands in `ANY(..)` or `ALL(..)`.
    is_list: bool,
    /// It is cast to `bytea`, `address` or `hash`.
    is_bytes: bool,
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
    *expr = Expr::Cast { kind: CastKind::Cast, expr: Box::new(expr.clone()), data_type, format: None };
}

/// Each type that a parameter can be declared with and the engine tells from text. The first for one is what a client is told.
const TYPES: [(Type, ParamType); 14] = [
    (Type::TEXT, ParamType::Text),
    (Type::BOOL, ParamType::Boolean),
    (Type::INT8, ParamType::Bigint),
    (Type::INT4, ParamType::Integer),
    (Type::INT2, ParamType::Integer),
    (Type::OID, ParamType::Integer),
    (Type::NUMERIC, ParamType::Numeric),
    (Type::FLOAT8, ParamType::Float),
    (Type::FLOAT4, ParamType::Float),
    (Type::DATE, ParamType::Date),
    (Type::TIMESTAMP, ParamType::Timestamp),
    (Type::TIMESTAMPTZ, ParamType::Timestamptz),
    (Type::TIME, ParamType::Time),
    (Type::INTERVAL, ParamType::Interval),
];

fn declared_type(kind: &Type) -> ParamType {
    match kind.kind() {
        Kind::Array(item) => ParamType::Array(declared_type(item).into()),
        _ => TYPES.into_iter().find(|(own, _)| own == kind).map_or(ParamType::Text, |(_, it)| it),
    }
}

/// Every integer is sent as a `bigint`, as every column of integers is.
fn sent_as(inferred: &ParamType) -> Type {
    match inferred {
        ParamType::Array(item) => array_of(&sent_as(item)).unwrap_or(Type::TEXT_ARRAY),
        ParamType::Integer => Type::INT8,
        _ => TYPES.into_iter().find(|(_, own)| own == inferred).map_or(Type::TEXT, |(kind, _)| kind),
    }
}

fn narrow_type(data_type: &ast::DataType) -> Option<Type> {
    use ast::DataType::*;
    match data_type {
        SmallInt(_) | Int2(_) => Some(Type::INT2),
        Int(_) | Integer(_) | Int4(_) => Some(Type::INT4),
        Array(ast::ArrayElemTypeDef::SquareBracket(item, _)) => array_of(&narrow_type(item)?),
        _ => None,
    }
}

fn array_of(item: &Type) -> Option<Type> {
    ARRAYS.into_iter().find(|array| matches!(array.kind(), Kind::Array(own) if own == item))
}

/// Finds the parameters.
pub fn declare(query: Option<&mut Statement>, oids: &[u32]) -> Vec<Parameter> {
    let kind = |&oid| Type::from_oid(oid).filter(|kind| *kind != Type::UNKNOWN);
    let mut parameters: Vec<_> = oids.iter().map(|oid| Parameter { kind: kind(oid), ..Parameter::default() }).collect();
    let Some(query) = query else { return parameters };
    query.each_expr(|expr| match expr {
        Expr::AnyOp { right, .. } | Expr::AllOp { right, .. } if let Some(nth) = position(lists::uncast(right).0) => {
            parameters[nth].is_list = true
        }
        Expr::Cast { expr: operand, data_type, .. } if let Some(nth) = position(operand) => {
            let Parameter { kind, narrowed, is_bytes, .. } = &mut parameters[nth];
            *is_bytes |= ["bytea", "address", "hash"].iter().any(|it| data_type.to_string().eq_ignore_ascii_case(it));
            // The engine never sees this type.
            if data_type.to_string().eq_ignore_ascii_case("oid[]") {
                kind.get_or_insert(Type::OID_ARRAY);
            }
            *narrowed = narrowed.take().or_else(|| narrow_type(data_type));
        }
        _ if let Some(nth) = position(expr) => parameters.resize(parameters.len().max(nth + 1), Parameter::default()),
        _ => {}
    });
    parameters
}

/// Casts each use of a parameter to the parameter's one type, since its value will be written as a literal.
pub fn cast_uses(query: &mut Statement, parameters: &[Parameter]) {
    // A balance function reads its own notation, in which a date is the end of that day.
    let mut in_balances = false;
    query.walk(|step| match step {
        Enter(Node::Relation(TableFactor::Table { name, args: Some(_), .. } | TableFactor::Function { name, .. })) => {
            let name = name.0.last().and_then(|name| name.as_ident()).map(query::normalized);
            in_balances = name.is_some_and(|name| query::is_index_function(&name))
        }
        Enter(Node::Select(select)) => select.projection.iter_mut().for_each(keep_unnamed),
        Leave(Node::Relation(_)) => in_balances = false,
        Leave(Node::Expr(expr)) if let Some(parameter) = position(expr).and_then(|nth| parameters.get(nth)) => {
            let needed = parameter.cast().filter(|_| !in_balances || parameter.inferred.is_none());
            needed.into_iter().for_each(|data_type| cast(expr, data_type))
        }
        // The engine reads a list's items by their first cast.
        Leave(Node::Expr(Expr::Cast { expr: list, data_type: written @ ast::DataType::Array(_), .. }))
            if let Expr::Cast { expr: parameter, .. } = &**list
                && position(parameter).and_then(|nth| parameters.get(nth)?.cast()).as_ref() == Some(written) =>
        {
            *list = parameter.clone()
        }
        _ => {}
    });
}

/// A result that is only a parameter has no name, and a cast would give it that of a type.
fn keep_unnamed(result: &mut SelectItem) {
    fn is_parameter(expr: &Expr) -> bool {
        if let Expr::Nested(inner) = expr { is_parameter(inner) } else { position(expr).is_some() }
    }
    if let SelectItem::UnnamedExpr(expr) = result
        && is_parameter(expr)
    {
        *result = SelectItem::ExprWithAlias { expr: expr.clone(), alias: Ident::with_quote('"', "?column?") };
    }
}

fn declared_cast(kind: &Type) -> Option<ast::DataType> {
    match *kind {
        Type::BYTEA => Some(ast::DataType::Bytea),
        Type::BYTEA_ARRAY => {
            Some(ast::DataType::Array(ast::ArrayElemTypeDef::SquareBracket(ast::DataType::Bytea.into(), None)))
        }
        _ => declared_type(kind).cast(),
    }
}

/// Rewrites a query to be planned without values, so that the planner sees the types that have no cast.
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
        _ => match position(expr).and_then(|nth| parameters.get(nth)).map(Parameter::kind) {
            // As wide as the literal that it will be. A `bigint` has its own cast around this one.
            Some(Type::INT2 | Type::INT4 | Type::INT8 | Type::OID) => cast(expr, ast::DataType::Int(None)),
            Some(Type::BOOL) => cast(expr, ast::DataType::Boolean),
            _ => {}
        },
    });
}

impl Parameter {
    pub fn declared(&self) -> Option<ParamType> {
        self.kind.as_ref().map(declared_type)
    }

    pub fn infer(&mut self, found: Option<ParamType>) {
        if self.kind.is_none() {
            let text = if self.is_list { ParamType::Array(ParamType::Text.into()) } else { ParamType::Text };
            self.inferred = Some(found.unwrap_or(text));
        }
    }

    pub fn has_type(&self) -> bool {
        self.kind.is_some() || self.inferred.is_some()
    }

    /// The type that its value is sent as.
    fn kind(&self) -> Type {
        let inferred = self.inferred.as_ref().unwrap_or(&ParamType::Text);
        let narrowed = || self.narrowed.clone().filter(|kind| declared_type(kind) == *inferred);
        self.kind.clone().or_else(narrowed).unwrap_or_else(|| sent_as(inferred))
    }

    fn cast(&self) -> Option<ast::DataType> {
        self.inferred.as_ref().map_or_else(|| declared_cast(self.kind.as_ref()?), ParamType::cast)
    }

    /// The OID of its type, which its values must have from now on.
    pub fn tell(&mut self) -> u32 {
        self.kind.insert(self.kind()).oid()
    }

    /// PostgreSQL would refuse the fraction in `10 * $1`. A client that has heard of no type gets its exact answer.
    fn admit_fractions(&mut self) -> bool {
        let widened = match &self.inferred {
            _ if self.kind.is_some() || self.narrowed.is_some() => return false,
            Some(ParamType::Integer | ParamType::Bigint) => ParamType::Numeric,
            Some(list) if sent_as(list) == Type::INT8_ARRAY => ParamType::Array(ParamType::Numeric.into()),
            _ => return false,
        };
        self.inferred = Some(widened);
        true
    }
}

/// `parameters` get the types that they have with these values.
pub fn decode(parameters: &mut [Parameter], formats: &Formats, values: Vec<Option<Bytes>>) -> Result<Vec<Param>> {
    formats.check(values.len())?;
    if values.len() != parameters.len() {
        let (given, wanted) = (values.len(), parameters.len());
        return Err(Error::protocol(format_args!("{given} values were given for {wanted} parameters")));
    }
    let decode = |(nth, (value, parameter)): (usize, (Option<Bytes>, &mut Parameter))| match value {
        None => Ok(Param::Null),
        // A client that has not been told to send text has sent the bytes themselves.
        Some(bytes) if formats.is_binary(nth) && parameter.is_bytes && parameter.kind.is_none() => {
            from_binary(&bytes, &Type::BYTEA)
        }
        Some(bytes) if formats.is_binary(nth) => from_binary(&bytes, &parameter.kind()),
        Some(bytes) => match from_text(wire::utf8(&bytes)?, &parameter.kind()) {
            Err(_) if parameter.admit_fractions() => from_text(wire::utf8(&bytes)?, &parameter.kind()),
            read => read,
        },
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
        // A `real` has the same value as when it is sent in binary.
        (&Type::FLOAT4, _) => Param::Text(f64::from(text.trim().parse::<f32>().map_err(|_| wrong())?).to_string()),
        _ => Param::Text(text.into()),
    })
}

fn from_binary(mut bytes: &[u8], kind: &Type) -> Result<Param> {
    let wrong = || Error::invalid("22P03", format_args!("a binary parameter is not a value of type {kind}"));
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
        (&Type::FLOAT4, _) => bytes.try_get_f32()?.to_string(),
        (&Type::FLOAT8, _) => bytes.try_get_f64()?.to_string(),
        (&Type::TIMESTAMPTZ, _) => format!("{}Z", wall_time(bytes.try_get_i64()?)?),
        (&Type::TIMESTAMP, _) => wall_time(bytes.try_get_i64()?)?.strftime("%F %T%.f").to_string(),
        (&Type::DATE, _) => {
            wall_time(i64::from(bytes.try_get_i32()?).saturating_mul(86_400_000_000))?.strftime("%F").to_string()
        }
        (&Type::TIME, _) => {
            let since_midnight = jiff::SignedDuration::from_micros(bytes.try_get_i64()?);
            jiff::civil::Time::MIN.checked_add(since_midnight).map_err(|_| wrong())?.to_string()
        }
        (&Type::INTERVAL, _) => {
            let (micros, days, months) = (bytes.try_get_i64()?, bytes.try_get_i32()?, bytes.try_get_i32()?);
            format!("{months} months {days} days {micros} microseconds")
        }
        _ => return Err(Error::unsupported(format_args!("a binary parameter of type {kind}"))),
    };
    if bytes.is_empty() { from_text(&text, kind) } else { Err(wrong()) }
}

/// PostgreSQL counts from the year 2000. Some drivers send their greatest and least times as its infinities.
fn wall_time(micros: i64) -> Result<jiff::civil::DateTime> {
    let time = jiff::civil::date(2000, 1, 1).at(0, 0, 0, 0).checked_add(jiff::SignedDuration::from_micros(micros));
    time.map_err(|_| Error::unsupported("a date or time that is infinite, or past the year 9999,"))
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

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_binary_time_may_be_as_late_as_a_written_one() {
        const LAST_DAY: i32 = 2_921_939;
        let last = ((i64::from(LAST_DAY) + 1) * 86_400_000_000 - 1).to_be_bytes();
        for (bytes, kind, text) in [
            (&LAST_DAY.to_be_bytes()[..], Type::DATE, "9999-12-31"),
            (&last, Type::TIMESTAMP, "9999-12-31 23:59:59.999999"),
            (&last, Type::TIMESTAMPTZ, "9999-12-31T23:59:59.999999Z"),
        ] {
            assert_eq!(from_binary(bytes, &kind).ok(), Some(Param::Text(text.into())));
        }
        let infinity = from_binary(&i64::MAX.to_be_bytes(), &Type::TIMESTAMP);
        assert!(format!("{infinity:?}").contains("infinite"), "{infinity:?}");
    }
}
