//! The types that a parameter can have, and how values that meet get one.

use super::{Typer, Value};
use crate::supported::{Kind, types::kind};
use datafusion::arrow::datatypes::DataType;
use datafusion::sql::sqlparser::ast::{self, ArrayElemTypeDef::SquareBracket, ExactNumberInfo, TimezoneInfo};

/// Where numbers meet, or dates and timestamps, the later of these stands.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Type {
    /// An address, a hash and bytes are sent as text too.
    Text,
    Boolean,
    Integer,
    Bigint,
    Numeric,
    Float,
    Date,
    Timestamp,
    Timestamptz,
    Time,
    Interval,
    Array(Box<Type>),
}

impl Type {
    pub(super) fn of(data_type: &DataType) -> Option<Self> {
        match data_type {
            DataType::List(item) => Some(Self::Array(Self::of(item.data_type())?.into())),
            DataType::Int64 => Some(Self::Bigint),
            other => Self::of_kind(kind(other)?),
        }
    }

    pub(super) fn of_kind(kind: Kind) -> Option<Self> {
        Some(match kind {
            Kind::Text | Kind::Address | Kind::Hash | Kind::Bytea => Self::Text,
            Kind::Boolean => Self::Boolean,
            Kind::Integer => Self::Integer,
            Kind::Numeric => Self::Numeric,
            Kind::Float => Self::Float,
            Kind::Date => Self::Date,
            Kind::Timestamp => Self::Timestamp,
            Kind::Timestamptz => Self::Timestamptz,
            Kind::Time => Self::Time,
            Kind::Interval | Kind::Difference => Self::Interval,
            Kind::IntegerArray | Kind::TextArray | Kind::OtherArray | Kind::Row => return None,
        })
    }

    /// What a cast gives.
    pub(super) fn written(data_type: &ast::DataType) -> Self {
        use ast::DataType::*;
        match data_type {
            SmallInt(_) | Int2(_) | Int(_) | Integer(_) | Int4(_) => Self::Integer,
            BigInt(_) | Int8(_) => Self::Bigint,
            Numeric(_) | Decimal(_) => Self::Numeric,
            DoublePrecision | Float8 | Float(_) => Self::Float,
            Bool | Boolean => Self::Boolean,
            Date => Self::Date,
            Timestamp(_, TimezoneInfo::Tz | TimezoneInfo::WithTimeZone) => Self::Timestamptz,
            Timestamp(..) => Self::Timestamp,
            Time(..) => Self::Time,
            Interval { .. } => Self::Interval,
            Array(SquareBracket(item, _)) => Self::Array(Self::written(item).into()),
            _ => Self::Text,
        }
    }

    /// The cast that gives this type to the literal which a value is written as, if that needs one.
    pub fn cast(&self) -> Option<ast::DataType> {
        use ast::DataType::*;
        Some(match self {
            Self::Text | Self::Boolean | Self::Integer => return None,
            Self::Array(item) if **item == Self::Bigint => return None,
            Self::Bigint => BigInt(None),
            Self::Numeric => Numeric(ExactNumberInfo::None),
            Self::Float => DoublePrecision,
            Self::Date => Date,
            Self::Timestamp => Timestamp(None, TimezoneInfo::None),
            Self::Timestamptz => Timestamp(None, TimezoneInfo::Tz),
            Self::Time => Time(None, TimezoneInfo::None),
            Self::Interval => Interval { fields: None, precision: None },
            Self::Array(item) => Array(SquareBracket(item.cast()?.into(), None)),
        })
    }

    pub(super) fn is_number(&self) -> bool {
        (Self::Integer..=Self::Float).contains(self)
    }

    pub(super) fn is_moment(&self) -> bool {
        (Self::Date..=Self::Timestamptz).contains(self)
    }
}

impl Typer {
    pub(super) fn type_of(&self, value: &Value) -> Option<Type> {
        match value {
            Value::Typed(known) => Some(known.clone()),
            Value::Parameter(nth) => self.types.get(*nth)?.clone(),
            _ => None,
        }
    }

    /// Gives a parameter this type, unless it has one.
    pub(super) fn want(&mut self, value: &Value, wanted: &Type) {
        if let &Value::Parameter(nth) = value
            && let Some(known) = self.types.get_mut(nth)
        {
            known.get_or_insert_with(|| wanted.clone());
            if *wanted != Type::Text && self.unplaced.contains(&nth) {
                self.conflict = Some(nth);
            }
        }
    }

    /// The type in which these values meet, which those without one take.
    pub(super) fn unify(&mut self, values: &[Value]) -> Value {
        if let Some(Value::Row(first)) = values.first() {
            for nth in 0..first.len() {
                let field = |row: &Value| if let Value::Row(row) = row { row.get(nth).cloned() } else { None };
                self.unify(&Vec::from_iter(values.iter().filter_map(field)));
            }
            return Value::Other;
        }
        let common = match values.iter().filter_map(|value| self.type_of(value)).max() {
            Some(common) => common,
            None if values.contains(&Value::Other) => return Value::Other,
            None if values.contains(&Value::Literal) => Type::Text,
            None => {
                let number = |value: &Value| if let Value::Parameter(nth) = value { Some(*nth) } else { None };
                self.unplaced.extend(values.iter().filter_map(number));
                Type::Text
            }
        };
        values.iter().for_each(|value| self.want(value, &common));
        Value::Typed(common)
    }
}
