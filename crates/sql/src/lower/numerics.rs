//! What the making of a `numeric` says of how it is written, which its type does not keep.

use super::lineage::{self, Scope, Source};
use crate::error::invalid;
use crate::exact::{
    NUMERIC, WHOLE, arithmetic::Operation, function::Exact, is_hex, is_whole, number::Number, sum::Summing,
};
use datafusion::arrow::datatypes::{DataType, FieldRef, Schema};
use datafusion::catalog::cte_worktable::CteWorkTable;
use datafusion::common::tree_node::{Transformed, TreeNode, TreeNodeRecursion};
use datafusion::common::{Result, ScalarValue};
use datafusion::logical_expr::{Expr, ExprSchemable, LogicalPlan, utils::merge_schema};

/// The key of a result's metadata that makes it a number in JSON.
pub const JSON_NUMBER: &str = "ledgerproof.json_number";

/// How PostgreSQL would hold a number.
#[derive(Clone, Copy)]
struct Form {
    /// The places that every value has there, trailing zeros included.
    places: Option<u16>,
    /// No value has a trailing zero there, or is minus zero.
    is_bare: bool,
    /// It is exact here and a float there, as `power` and the roundings of an integer are.
    is_float: bool,
}

impl Form {
    const UNKNOWN: Self = Self::with(None, false);
    const BARE: Self = Self { is_bare: true, ..Self::UNKNOWN };
    const WHOLE: Self = Self::with(Some(0), false);

    const fn with(places: Option<u16>, is_float: bool) -> Self {
        Self { places, is_bare: matches!(places, Some(0)), is_float }
    }

    fn or(self, other: Self) -> Self {
        let places = self.places.filter(|_| self.places == other.places);
        Self { places, is_bare: self.is_bare && other.is_bare, is_float: self.is_float || other.is_float }
    }

    /// `None` for NULL, which takes any form.
    fn of(number: &Expr, scope: &Scope) -> Option<Self> {
        let type_of = |expr: &Expr| expr.get_type(&merge_schema(scope)).unwrap_or(DataType::Utf8);
        let known = |operand| Self::of(operand, scope).unwrap_or(Self::WHOLE);
        let converted = |inner, to: &DataType| match (type_of(inner), Self::of(inner, scope)?) {
            _ if to.is_integer() => Some(Self::WHOLE),
            (from, _) if from.is_string() => Some(Self::UNKNOWN),
            (from, _) if from.is_floating() != to.is_floating() => Some(Self::BARE),
            (_, form) => Some(Self { is_float: form.is_float && !to.is_floating(), ..form }),
        };
        Some(match (number, Exact::of(number)) {
            (Expr::Literal(value, _), _) => match value {
                _ if value.is_null() => return None,
                ScalarValue::Float64(Some(float)) => Self { is_bare: *float != 0.0, ..Self::UNKNOWN },
                ScalarValue::LargeBinary(Some(bytes)) => {
                    Self { places: Number::read(bytes).ok().map(|it| it.fraction.len() as u16), ..Self::BARE }
                }
                _ => Self::WHOLE,
            },
            (_, Some((Exact::Written(places), _))) => Self::with(Some(*places), false),
            (_, Some((Exact::Declared, [inner]))) => Self { is_float: false, ..Self::of(inner, scope)? },
            (_, Some((Exact::Shared, [inner]))) if !type_of(inner).is_integer() => Self::UNKNOWN,
            _ if let Some(choices) = lineage::choices(number) => {
                choices.into_iter().filter_map(|it| Self::of(it, scope)).reduce(Self::or)?
            }
            _ if let Some(sources) = lineage::of_value(number, scope) => {
                let of_source = |source| match source {
                    Source::Computed(expr, step) => Self::of(expr, &step.inputs()),
                    Source::Given(..) => Some(Self::WHOLE),
                };
                let form = sources.into_iter().filter_map(of_source).reduce(Self::or)?;
                // Only the first rows of a recursive CTE are followed.
                let recurs = |step: &LogicalPlan| {
                    Ok(matches!(step, LogicalPlan::RecursiveQuery(_)) || lineage::is_scan_of::<CteWorkTable>(step))
                };
                let is_open = !is_whole(&type_of(number)) && scope.iter().any(|it| it.exists(recurs).unwrap_or(true));
                if is_open && !is_hex(&type_of(number)) { form.or(Self::UNKNOWN) } else { form }
            }
            (_, Some((Exact::Cast(to), [inner]))) => converted(inner, to)?,
            (Expr::Cast(cast), _) => converted(&cast.expr, cast.field.data_type())?,
            _ if type_of(number).is_integer() || is_hex(&type_of(number)) => Self::WHOLE,
            _ if type_of(number).is_floating() => Self::UNKNOWN,
            (_, Some((Exact::Apply(operation), operands))) => {
                use Operation::*;
                let forms: Vec<_> = operands.iter().map(known).collect();
                let (first, last) = (forms[0].places, forms[forms.len() - 1].places);
                let is_float = forms.iter().any(|form| form.is_float);
                let are_integers = operands.iter().all(|operand| type_of(operand).is_integer());
                match (operation, operands) {
                    (Abs | Fit, _) => forms[0],
                    (Round | Trunc, [_, Expr::Literal(ScalarValue::Int64(Some(places)), _)]) => {
                        Self::with(u16::try_from(*places.max(&0)).ok(), false)
                    }
                    (Round | Trunc, [_, _]) => Self::UNKNOWN,
                    (Round | Trunc | Floor | Ceil | Sign, _) => Self::with(Some(0), is_float || are_integers),
                    (Add | Subtract | Remainder, _) => Self::with(first.zip(last).map(|(a, b)| a.max(b)), is_float),
                    (Multiply, _) => Self::with(first.zip(last).and_then(|(a, b)| a.checked_add(b)), is_float),
                    (Div, _) => Self::WHOLE,
                    (Divide, _) => Self::with(None, is_float),
                    (Power, _) => Self::with(None, is_float || are_integers),
                }
            }
            _ => match Summing::of(number).map(|(summing, term)| (summing, known(term))) {
                Some((Summing::Sum, term)) => Self::with(term.places, term.is_float),
                other => Self::with(None, other.is_some_and(|(_, term)| term.is_float)),
            },
        })
    }
}

pub(crate) fn places(number: &Expr, scope: &Scope) -> Option<u16> {
    Form::of(number, scope)?.places
}

/// Gives the text of a number the places that it has in PostgreSQL, or refuses it where those are not known.
pub(crate) fn with_places(expr: Expr, scope: &Scope) -> Result<Transformed<Expr>> {
    let number = match (&expr, Exact::of(&expr)) {
        (_, Some((Exact::Cast(to), [number]))) if to.is_string() => number,
        (Expr::Cast(cast), _) if cast.field.data_type().is_string() => &*cast.expr,
        _ => return Ok(Transformed::no(expr)),
    };
    let from = number.get_type(&merge_schema(scope))?;
    match (from == NUMERIC || from == WHOLE || from.is_floating()).then(|| Form::of(number, scope)).flatten() {
        None | Some(Form { is_bare: true, is_float: false, .. }) => Ok(Transformed::no(expr)),
        Some(Form { places: Some(places), is_float: false, .. }) => {
            Ok(Transformed::yes(Exact::Places(places).call(vec![number.clone()])))
        }
        _ => invalid!(
            Unsupported:
            "PostgreSQL would spell this number in its own way, with trailing zeros, an exponent or a minus before zero: \
             before it becomes text, write round(x::numeric, places) or x::bigint"
        ),
    }
}

/// A float's half is rounded to the even neighbour, and an exact one away from zero. Fails where that would show.
pub(super) fn check_halves(expr: &mut Expr, scope: &Scope) {
    let (number, mark) = match expr {
        Expr::Cast(cast) if *cast.field.data_type() == NUMERIC => (&mut *cast.expr, Exact::Declared),
        Expr::Cast(cast) if cast.field.data_type().is_integer() => (&mut *cast.expr, Exact::Untied),
        Expr::ScalarFunction(call) if call.name() == "round" && call.args.len() == 1 => {
            (&mut call.args[0], Exact::Untied)
        }
        _ => return,
    };
    let is_marked = |it: DataType| it == NUMERIC || it == WHOLE && mark == Exact::Declared;
    if number.as_literal().is_none()
        && number.get_type(&merge_schema(scope)).is_ok_and(is_marked)
        && Form::of(number, scope).is_some_and(|it| it.is_float)
    {
        *number = mark.call(vec![std::mem::take(number)]);
    }
}

/// The results, with [`JSON_NUMBER`] on those that are made of a variance or a deviation of whole numbers, and of no amount.
pub fn results(plan: &LogicalPlan) -> Schema {
    let marked = |(nth, field): (usize, &FieldRef)| {
        let (mut parts, mut field) = (Parts::default(), field.as_ref().clone());
        if *field.data_type() == NUMERIC {
            parts.add(lineage::of_output(plan, nth));
        }
        if parts.has_spread && !parts.has_exact {
            field.metadata_mut().insert(JSON_NUMBER, "");
        }
        field
    };
    Schema::new(plan.schema().fields().iter().enumerate().map(marked).collect::<Vec<_>>())
}

#[derive(Default)]
struct Parts {
    has_spread: bool,
    /// A column of a table, or a rounding to places, whose every digit may count.
    has_exact: bool,
}

impl Parts {
    fn add(&mut self, sources: Vec<Source>) {
        for source in sources {
            let (Source::Computed(expr, step), false) = (source, self.has_exact) else { return self.has_exact = true };
            let (scope, schema) = (step.inputs(), merge_schema(&step.inputs()));
            _ = expr.apply(|part| {
                if !part.get_type(&schema).is_ok_and(|it| it == NUMERIC) {
                    return Ok(TreeNodeRecursion::Jump);
                }
                match (part, Exact::of(part), Summing::of(part)) {
                    _ if let Some(sources) = lineage::of_value(part, &scope) => self.add(sources),
                    (_, Some((Exact::Apply(Operation::Round | Operation::Trunc), [_, _])), _) => self.has_exact = true,
                    (.., Some((Summing::Spread(_), term))) => self.has_spread |= is_whole(&term.get_type(&schema)?),
                    _ => {}
                }
                Ok(TreeNodeRecursion::Continue)
            });
        }
    }
}
