//! Lists that come as parameters, or that `ANY` and `ALL` compare with and are written as `'{1,2}'`.
//!
//! The engine reads an `ARRAY[..]` of literals best, so a cast of a whole list becomes a cast of each item.

use crate::catalog::functions;
use crate::error::{Error, Result};
use crate::params::{cast, position, quoted};
use datafusion::sql::sqlparser::ast::{
    Array, ArrayElemTypeDef, BinaryOperator, DataType, ExactNumberInfo, Expr, Statement, Value, VisitMut, VisitorMut,
    visit_expressions_mut,
};
use query::Param;
use std::ops::ControlFlow;

/// A parameter is copied to each place that uses it. This has room for a list of any addresses that fit a message.
const MAX_COPIED_BYTES: usize = 32 << 20;
/// A list's casts are copied to each item. One may come from its declared type.
const MAX_CASTS: usize = 3;
const MAX_TYPE_BYTES: usize = 64;

/// The type of an array's items.
pub fn item_type(data_type: &DataType) -> Option<&DataType> {
    match data_type {
        DataType::Array(ArrayElemTypeDef::SquareBracket(item, _)) => Some(item),
        _ => None,
    }
}

/// What stands within a list's casts, and the types that they give its items in turn.
pub fn uncast(list: &Expr) -> (&Expr, Vec<DataType>) {
    match list {
        Expr::Nested(inner) => uncast(inner),
        Expr::Cast { expr, data_type, .. } if let Some(item) = item_type(data_type) => {
            let (list, mut types) = uncast(expr);
            types.push(item.clone());
            (list, types)
        }
        _ => (list, Vec::new()),
    }
}

pub fn spell_out(query: &mut Statement, params: &[Param]) -> Result<()> {
    let mut bytes = 0;
    let mut visit = |expr: &mut Expr| {
        bytes += position(expr).and_then(|nth| params.get(nth)).map_or(0, size);
        if bytes > MAX_COPIED_BYTES {
            let most = MAX_COPIED_BYTES >> 20;
            return Err(Error::limit(format_args!("parameters may take {most} MiB, counting each use of one")));
        }
        if let Expr::AnyOp { compare_op, right, .. } | Expr::AllOp { compare_op, right, .. } = expr
            && let Some(list) = spelled_out(right, compare_op, params)?
        {
            **right = list;
        }
        Ok(())
    };
    let visited =
        visit_expressions_mut(query, |expr| visit(expr).map_or_else(ControlFlow::Break, ControlFlow::Continue));
    visited.break_value().or_else(|| query.visit(&mut OtherLists { params }).break_value()).map_or(Ok(()), Err)
}

/// Spells out the lists that are cast anywhere else, as in `unnest`. Their items must have the very type that is named.
struct OtherLists<'a> {
    params: &'a [Param],
}

impl VisitorMut for OtherLists<'_> {
    type Break = Error;

    fn pre_visit_expr(&mut self, expr: &mut Expr) -> ControlFlow<Error> {
        let (list, types) = uncast(expr);
        if let Some(Param::List(items)) = position(list).and_then(|nth| self.params.get(nth))
            && !types.is_empty()
        {
            let types = distinct_casts(types).map_or_else(ControlFlow::Break, ControlFlow::Continue)?;
            let listed = |items: &[Param]| array(items.iter().map(|item| literal(item, &types)).collect());
            *expr = match items[..] {
                [] => functions::expand("($1)[2:1]", Some(listed(&[Param::Null]))),
                _ => listed(items),
            };
        }
        ControlFlow::Continue(())
    }
}

fn distinct_casts(mut types: Vec<DataType>) -> Result<Vec<DataType>> {
    if types.len() > MAX_CASTS || types.iter().any(|data_type| data_type.to_string().len() > MAX_TYPE_BYTES) {
        return Err(Error::limit(format_args!("a list may have {MAX_CASTS} casts of {MAX_TYPE_BYTES} bytes")));
    }
    types.dedup();
    Ok(types)
}

fn size(param: &Param) -> usize {
    match param {
        Param::List(items) => items.iter().map(size).sum(),
        Param::Text(text) | Param::Number(text) => size_of::<Param>() + text.len(),
        Param::Null | Param::Bool(_) => size_of::<Param>(),
    }
}

fn spelled_out(written: &Expr, operator: &BinaryOperator, params: &[Param]) -> Result<Option<Expr>> {
    let (list, types) = uncast(written);
    let items = match (list, position(list).and_then(|nth| params.get(nth))) {
        (_, Some(Param::List(items))) => items,
        (_, Some(Param::Null)) => return Ok(Some(list.clone())),
        (Expr::Value(value), _) if let Value::SingleQuotedString(text) = &value.value => {
            &split(text)?.into_iter().map(|item| item.map_or(Param::Null, Param::Text)).collect()
        }
        _ => return Ok(None),
    };
    let types = distinct_casts(types)?;
    // Text compares with other types rightly only for equality.
    let is_equality = matches!(operator, BinaryOperator::Eq | BinaryOperator::NotEq);
    if types.is_empty() && !is_equality && items.iter().any(|item| matches!(item, Param::Text(_))) {
        return Err(Error::invalid("42P18", format_args!("a list after {operator} needs a type, such as ::bigint[]")));
    }
    let elem = items.iter().map(|item| typed(item, &types)).collect();
    Ok(Some(array(elem)))
}

pub fn array(elem: Vec<Expr>) -> Expr {
    Expr::Array(Array { elem, named: true })
}

/// An item to compare with. A whole number stays an integer, which a scan can use.
fn typed(item: &Param, types: &[DataType]) -> Expr {
    match (item, types) {
        (Param::Number(_), [DataType::Numeric(ExactNumberInfo::None), rest @ ..]) => literal(item, rest),
        (Param::Null, _) => literal(item, &[]),
        _ => literal(item, types),
    }
}

/// It gets no first cast to the type that it has, so that text can still be an address or a hash.
fn literal(item: &Param, types: &[DataType]) -> Expr {
    let (mut literal, types) = match (item, types) {
        (Param::Text(text), [DataType::Text | DataType::Varchar(None), rest @ ..] | rest) => (quoted(text), rest),
        (Param::Number(digits), _) => (Expr::value(Value::Number(digits.clone(), false)), types),
        (Param::Bool(value), _) => (Expr::value(Value::Boolean(*value)), types),
        (Param::Null | Param::List(_), _) => (Expr::value(Value::Null), types),
    };
    types.iter().for_each(|data_type| cast(&mut literal, data_type.clone()));
    literal
}

/// The items of `{a,"b c",NULL}`.
pub fn split(text: &str) -> Result<Vec<Option<String>>> {
    let start = &text[..text.floor_char_boundary(100)];
    query::list_items(text)
        .ok_or_else(|| Error::invalid("22P02", format_args!("{start:?} is not an array of one dimension")))
}
