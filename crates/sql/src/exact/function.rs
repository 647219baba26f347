//! The exact kernels as DataFusion functions.

use super::arithmetic::{Operation, check_bits, check_untied};
use super::convert::{convert, with_places};
use super::pattern::{self, with_backslashes};
use super::{float, letters::Case, regex::Search, runs::ByRuns, sizes::Size, time::Clock};
use super::{library::Library, like, sizes::is_short, slices, slices::Cost};
use crate::error::invalid;
use datafusion::arrow::array::{Array, ArrayRef, AsArray, Int32Array, Int64Array, ListArray};
use datafusion::arrow::compute::{is_null, nullif, take};
use datafusion::arrow::datatypes::{DataType, Field, FieldRef, Int32Type, Int64Type};
use datafusion::arrow::row::{RowConverter, SortField};
use datafusion::common::{Result, ScalarValue};
use datafusion::logical_expr::simplify::{ExprSimplifyResult, SimplifyContext};
use datafusion::logical_expr::{
    ColumnarValue, Expr, ReturnFieldArgs, ScalarFunctionArgs, ScalarUDF, ScalarUDFImpl, Signature, Volatility, lit,
};
use serde::{Deserialize, Deserializer, Serialize, Serializer};
use std::sync::{Arc, LazyLock};

/// Takes any arguments as they are, so that DataFusion inserts no cast of its own.
pub(crate) static AS_GIVEN: LazyLock<Signature> = LazyLock::new(|| Signature::variadic_any(Volatility::Immutable));

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Exact {
    Apply(Operation),
    Cast(#[serde(serialize_with = "write_type", deserialize_with = "read_type")] DataType),
    Time(Clock),
    ByRuns(ByRuns),
    Library(Library),
    /// See [`like`].
    Like,
    /// A `LIKE` pattern with this escape character, as one with a backslash.
    Pattern(char),
    Search(Search),
    Case(Case),
    /// See [`with_places`].
    Places(u16),
    /// Its argument, a literal that was written with this many places.
    Written(u16),
    /// Its argument, an integer, unless that needs more bits than these.
    Within(u8),
    /// Its argument, which PostgreSQL holds as a float until here, where the statement casts it to `numeric`.
    Declared,
    /// Its argument, a key of `USING`, whose bare name has another width or other places in PostgreSQL.
    Shared,
    /// Its argument, a number, unless that is a half which would be rounded the other way as a float.
    Untied,
    /// See [`pattern::parts`].
    Part,
    /// Its argument, unless that is too large.
    Limited(Size),
    /// Its argument, whose order then does not follow from that of its operands.
    Unordered,
    /// Its argument, which is then known to be possibly NULL.
    Nullable,
    /// An integer, or zero if it is negative.
    NotNegative,
    /// See [`float::finite`].
    Finite,
    /// See [`float::round`].
    RoundFloat,
    /// The item of a list that may have only one.
    Only,
    /// See [`positions`].
    Positions,
    /// See [`packed`].
    Packed,
}

/// The lists are those of `array_agg`, so each that is not NULL has an item.
fn only_items(lists: &ArrayRef) -> Result<ArrayRef> {
    let lists = lists.as_list::<i32>();
    if (0..lists.len()).any(|row| lists.is_valid(row) && lists.value_length(row) > 1) {
        return invalid!("a subquery that stands for one value gave more than one row");
    }
    let places: Int32Array = (0..lists.len()).map(|row| lists.is_valid(row).then(|| lists.offsets()[row])).collect();
    Ok(take(lists.values(), &places, None)?)
}

/// For each list, one that numbers its items.
fn positions(lists: &ArrayRef) -> ArrayRef {
    let numbered = lists.as_list::<i32>().iter().map(|list| list.map(|items| (0..items.len() as i32).map(Some)));
    Arc::new(ListArray::from_iter_primitive::<Int32Type, _, _>(numbered))
}

/// Rows or arrays as bytes, which are equal where those are not distinct.
fn packed(values: &ArrayRef) -> Result<ArrayRef> {
    let converter = RowConverter::new(vec![SortField::new(values.data_type().clone())])?;
    let bytes = converter.convert_columns(std::slice::from_ref(values))?.try_into_binary()?;
    Ok(nullif(&bytes, &is_null(values)?)?)
}

fn write_type<S: Serializer>(data_type: &DataType, out: S) -> Result<S::Ok, S::Error> {
    out.collect_str(data_type)
}

fn read_type<'de, D: Deserializer<'de>>(input: D) -> Result<DataType, D::Error> {
    String::deserialize(input)?.parse().map_err(serde::de::Error::custom)
}

impl Exact {
    pub fn call(self, args: Vec<Expr>) -> Expr {
        ScalarUDF::new_from_impl(self).call(args)
    }

    /// Whether it gives its argument, or else fails.
    pub fn keeps_value(&self) -> bool {
        use Exact::*;
        matches!(self, Written(_) | Within(_) | Shared | Declared | Untied | Limited(_) | Nullable | Finite)
    }

    /// The function and arguments of `expr`, if it is a call of one of these.
    pub fn of(expr: &Expr) -> Option<(&Self, &[Expr])> {
        let Expr::ScalarFunction(call) = expr else { return None };
        Some((call.func.inner().downcast_ref::<Self>()?, &call.args))
    }
}

impl ScalarUDFImpl for Exact {
    fn name(&self) -> &str {
        match self {
            Self::Cast(_) => "exact_cast",
            Self::Apply(operation) => operation.name(),
            Self::Time(Clock::ToWall(name) | Clock::FromWall(name)) => name,
            Self::Time(_) => "exact_time",
            Self::ByRuns(_) => "by_runs",
            Self::Library(function) => function.0.name(),
            Self::Like => "like",
            Self::Pattern(_) => "pattern",
            Self::Search(_) => "search",
            Self::Part => "part",
            Self::Case(Case::Lower) => "lower",
            Self::Case(Case::Upper) => "upper",
            Self::Case(Case::Initials) => "initcap",
            Self::Places(_) => "places",
            Self::Written(_) => "written",
            Self::Within(_) => "within",
            Self::Shared => "shared",
            Self::Declared => "declared",
            Self::Untied => "untied",
            Self::Limited(_) => "limited",
            Self::Unordered => "unordered",
            Self::Positions => "positions",
            Self::Packed => "packed",
            Self::Only => "only",
            Self::Nullable => "nullable",
            Self::NotNegative => "not_negative",
            Self::Finite => "finite",
            Self::RoundFloat => "round_float",
        }
    }

    fn schema_name(&self, args: &[Expr]) -> Result<String> {
        let names: Vec<_> = args.iter().map(|arg| arg.schema_name().to_string()).collect();
        Ok(if *self == Self::Unordered { names.concat() } else { format!("{}({})", self.name(), names.join(",")) })
    }

    fn signature(&self) -> &Signature {
        if let Self::Library(function) = self { function.0.signature() } else { &AS_GIVEN }
    }

    fn coerce_types(&self, args: &[DataType]) -> Result<Vec<DataType>> {
        if let Self::Library(function) = self { function.0.coerce_types(args) } else { Ok(args.into()) }
    }

    /// A pattern that has turned out short is given back to the optimiser.
    fn simplify(&self, mut args: Vec<Expr>, context: &SimplifyContext) -> Result<ExprSimplifyResult> {
        Ok(match (self, &mut args[..]) {
            (Self::Like, [text, pattern])
                if is_short(pattern)
                    && let Some(pattern) = pattern.as_literal()
                    && let Some(text_type) = context.get_data_type(text).ok().filter(DataType::is_string) =>
            {
                ExprSimplifyResult::Simplified(std::mem::take(text).like(lit(pattern.cast_to(&text_type)?)))
            }
            _ => ExprSimplifyResult::Original(args),
        })
    }

    fn return_type(&self, args: &[DataType]) -> Result<DataType> {
        Ok(match self {
            Self::Apply(operation) => operation.result_type(args),
            Self::Cast(to) => to.clone(),
            Self::Time(clock) => clock.result_type(&args[0]),
            Self::ByRuns(by_runs) => by_runs.function().return_type(args)?,
            Self::Library(function) => function.0.return_type(args)?,
            Self::Like => DataType::Boolean,
            Self::Pattern(_) | Self::Part | Self::Case(_) | Self::Places(_) => DataType::Utf8,
            Self::Search(search) => search.result_type(),
            Self::NotNegative => DataType::Int64,
            Self::Positions => DataType::new_list(DataType::Int32, true),
            Self::Packed => DataType::Binary,
            Self::Only if let DataType::List(item) = &args[0] => item.data_type().clone(),
            Self::Only => return invalid!("{} is not a list", args[0]),
            _ => args[0].clone(),
        })
    }

    /// Those that are put into a finished plan must not change what it says of NULL.
    fn return_field_from_args(&self, call: ReturnFieldArgs) -> Result<FieldRef> {
        // Every pass of the planner asks this again at each level of nested calls.
        crate::stop::check()?;
        match self {
            Self::ByRuns(by_runs) => return by_runs.function().return_field_from_args(call),
            Self::Library(function) => return function.0.return_field_from_args(call),
            _ => {}
        }
        let types: Vec<_> = call.arg_fields.iter().map(|arg| arg.data_type().clone()).collect();
        let keeps_nulls = matches!(
            self,
            Self::Limited(_)
                | Self::Written(_)
                | Self::Within(_)
                | Self::Shared
                | Self::Unordered
                | Self::Time(Clock::Day)
        );
        let is_nullable = !keeps_nulls || call.arg_fields[0].is_nullable();
        Ok(Arc::new(Field::new(self.name(), self.return_type(&types)?, is_nullable)))
    }

    fn invoke_with_args(&self, call: ScalarFunctionArgs) -> Result<ColumnarValue> {
        crate::stop::check()?;
        let cost = if let Self::Library(function) = self { function.cost() } else { Cost::Sum };
        slices::invoke(call, cost, |call| self.invoke(call))
    }
}

impl Exact {
    fn invoke(&self, call: ScalarFunctionArgs) -> Result<ColumnarValue> {
        let is_constant = call.args.iter().all(|arg| matches!(arg, ColumnarValue::Scalar(_)));
        let rows = if is_constant { 1 } else { call.number_rows };
        // The others take one value for a whole column.
        let copies = if matches!(self, Self::Time(_)) { rows } else { 1 };
        let array = |arg| match arg {
            ColumnarValue::Array(array) => Ok(array),
            ColumnarValue::Scalar(value) => value.to_array_of_size(copies),
        };
        let args = call.args.iter().cloned().map(array).collect::<Result<Vec<ArrayRef>>>()?;
        let result = match self {
            Self::ByRuns(by_runs) => return by_runs.invoke(call),
            Self::Library(function) => return function.0.invoke_with_args(call),
            Self::Like => like::apply(&args, rows)?,
            Self::Cast(to) => convert(&args[0], to)?,
            Self::Time(clock) => clock.apply(&args)?,
            Self::Pattern(escape) => with_backslashes(&args[0], *escape)?,
            Self::Search(search) => search.apply(&args, rows)?,
            Self::Case(case) => case.apply(&args[0])?,
            Self::Places(places) => with_places(&args[0], usize::from(*places))?,
            Self::Part => pattern::parts(&args, rows)?,
            Self::Limited(size) => size.check(&args[0], is_constant, call.number_rows).map(|()| args[0].clone())?,
            Self::Nullable | Self::Written(_) | Self::Shared | Self::Declared => args[0].clone(),
            Self::Within(bits) => check_bits(&args[0], *bits).map(|()| args[0].clone())?,
            Self::Untied => check_untied(&args[0]).map(|()| args[0].clone())?,
            Self::Unordered => args[0].clone(),
            Self::Only => only_items(&args[0])?,
            Self::Positions => positions(&args[0]),
            Self::Packed => packed(&args[0])?,
            Self::NotNegative => {
                let integers = convert(&args[0], &DataType::Int64)?;
                Arc::new(integers.as_primitive::<Int64Type>().unary::<_, Int64Type>(|integer| integer.max(0)))
            }
            Self::Finite => float::finite(&args[0])?,
            Self::RoundFloat => float::round(&args[0])?,
            Self::Apply(operation) => {
                let right = args.get(1).cloned().unwrap_or_else(|| Arc::new(Int64Array::from(vec![0])));
                operation.apply(&args[0], &right, rows)?
            }
        };
        Ok(if is_constant { ScalarValue::try_from_array(&result, 0)?.into() } else { result.into() })
    }
}
