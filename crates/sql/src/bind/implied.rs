//! The name by which PostgreSQL's rules let a statement refer to a result that has no alias.

use super::names::{name_of, normalized};
use datafusion::sql::sqlparser::ast::{
    AccessExpr, ArrayElemTypeDef, DataType, Expr, SelectItem, SetExpr, TimezoneInfo, TrimWhereField,
};

pub(super) const UNNAMED: &str = "?column?";

pub(super) fn name(result: &Expr) -> String {
    match result {
        _ if let Some(name) = firm_name(result) => name,
        Expr::Nested(inner) => name(inner),
        Expr::Cast { data_type, .. } => type_name(data_type),
        Expr::TypedString(typed) => type_name(&typed.data_type),
        Expr::Interval(_) => "interval".into(),
        Expr::Case { .. } => "case".into(),
        _ => UNNAMED.into(),
    }
}

/// One that a cast or a `CASE` around it keeps.
fn firm_name(result: &Expr) -> Option<String> {
    let name = match result {
        Expr::Cast { expr, .. } | Expr::Nested(expr) => return firm_name(expr),
        Expr::Case { else_result, .. } => return firm_name(else_result.as_ref()?),
        Expr::CompoundFieldAccess { root, access_chain } if !matches!(access_chain[..], [AccessExpr::Dot(_), ..]) => {
            return firm_name(root);
        }
        Expr::Subquery(query) => return first_name(&query.body),
        Expr::Array(_) => "array",
        Expr::AtTimeZone { .. } => "timezone",
        Expr::Ceil { .. } => "ceil",
        Expr::Exists { negated: false, .. } => "exists",
        Expr::Extract { .. } => "extract",
        Expr::Floor { .. } => "floor",
        Expr::Position { .. } => "position",
        Expr::Substring { shorthand: true, .. } => "substr",
        Expr::Substring { .. } => "substring",
        Expr::Trim { trim_where: Some(TrimWhereField::Leading), .. } => "ltrim",
        Expr::Trim { trim_where: Some(TrimWhereField::Trailing), .. } => "rtrim",
        Expr::Trim { .. } => "btrim",
        other => return name_of(other),
    };
    Some(name.into())
}

fn first_name(body: &SetExpr) -> Option<String> {
    match body {
        SetExpr::Select(select) => match select.projection.first()? {
            SelectItem::UnnamedExpr(result) => Some(name(result)),
            SelectItem::ExprWithAlias { alias, .. } => Some(normalized(alias)),
            _ => None,
        },
        SetExpr::Query(query) => first_name(&query.body),
        SetExpr::SetOperation { left, .. } => first_name(left),
        _ => None,
    }
}

fn type_name(data_type: &DataType) -> String {
    use DataType::*;
    let name = match data_type {
        Array(ArrayElemTypeDef::SquareBracket(item, _)) => return type_name(item),
        SmallInt(_) => "int2",
        Int(_) | Integer(_) => "int4",
        BigInt(_) => "int8",
        Boolean => "bool",
        Float(_) | DoublePrecision => "float8",
        Numeric(_) | Decimal(_) => "numeric",
        Varchar(_) | CharacterVarying(_) => "varchar",
        Timestamp(_, TimezoneInfo::Tz | TimezoneInfo::WithTimeZone) => "timestamptz",
        Timestamp(..) => "timestamp",
        Time(..) => "time",
        other => return other.to_string().to_lowercase(),
    };
    name.into()
}
