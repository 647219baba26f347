//! `sum` and `avg` that never wrap or round: plain, grouped, distinct and over windows.

use super::convert::{convert, strict_cast};
use super::number::{self, Number};
use super::{NUMERIC, WHOLE, arithmetic::divide, function::AS_GIVEN, interval, is_whole, numbers, passing};
use super::{spread::Spread, time::INTERVAL};
use crate::{QueryError, error::invalid};
use alloy_primitives::Uint;
use bigdecimal::{BigDecimal, num_bigint::BigInt};
use datafusion::arrow::array::{
    Array, ArrayRef, AsArray, BooleanArray, Int64Array, IntervalMonthDayNanoArray, LargeBinaryArray,
};
use datafusion::arrow::datatypes::{DataType, Field, FieldRef, Float64Type, Int64Type};
use datafusion::common::{Result, ScalarValue, utils::SingleRowListArrayBuilder};
use datafusion::logical_expr::function::{AccumulatorArgs, StateFieldsArgs};
use datafusion::logical_expr::utils::{AggregateOrderSensitivity, format_state_name};
use datafusion::logical_expr::{Accumulator, AggregateUDFImpl, EmitTo, GroupsAccumulator, ReversedUDAF, Signature};
use datafusion::logical_expr::{Expr, WindowFunctionDefinition};
use std::collections::HashMap;
use std::sync::{Arc, LazyLock};

/// Two's complement with 64 bits to spare above a `uint256`, so that no count of rows that fits an `i64` can wrap it.
pub(super) type Wide = Uint<320, 5>;

/// What an amount in whole tokens has. No count of such fractions that fits an `i64` can overflow an `i128`.
const PLACES: usize = 18;
/// So many totals fit in a core's own cache.
const CACHED_TOTALS: usize = 16_384;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, serde::Serialize, serde::Deserialize)]
pub enum Summing {
    Sum,
    /// The sum of what PostgreSQL holds in 32 bits, which is a `bigint`.
    SumOfInt4,
    Average,
    /// The sum of numbers, with its point then moved left by this many places.
    Shifted(u8),
    Spread(Spread),
}

impl AggregateUDFImpl for Summing {
    fn name(&self) -> &str {
        match self {
            Self::Sum | Self::SumOfInt4 | Self::Shifted(_) => "sum",
            Self::Average => "avg",
            Self::Spread(spread) => spread.names()[0],
        }
    }

    fn aliases(&self) -> &[String] {
        static ALIASES: LazyLock<[Vec<String>; 4]> =
            LazyLock::new(|| Spread::ALL.map(|spread| spread.names()[1..].iter().map(ToString::to_string).collect()));
        if let Self::Spread(spread) = self { &ALIASES[*spread as usize] } else { &[] }
    }

    fn signature(&self) -> &Signature {
        &AS_GIVEN
    }

    fn return_type(&self, args: &[DataType]) -> Result<DataType> {
        match args {
            [_] if *self == Self::SumOfInt4 => Ok(DataType::Int64),
            [arg] if is_whole(arg) && *self == Self::Sum => Ok(WHOLE),
            [arg] if *arg == NUMERIC || arg.is_integer() || arg.is_decimal() || arg.is_null() => Ok(NUMERIC),
            [arg] if arg.is_floating() => Ok(DataType::Float64),
            [DataType::Duration(_) | DataType::Interval(_)] if matches!(self, Self::Sum | Self::Average) => {
                Ok(INTERVAL)
            }
            _ => invalid!("{} takes one number", self.name()),
        }
    }

    fn state_fields(&self, args: StateFieldsArgs) -> Result<Vec<FieldRef>> {
        let field = |name, data_type| Arc::new(Field::new(format_state_name(args.name, name), data_type, true));
        Ok(if args.is_distinct {
            vec![field("values", DataType::new_list(NUMERIC, true))]
        } else if let Self::Spread(_) = self {
            let squares = [field("squares", NUMERIC), field("squared", DataType::Int64)];
            [[field("total", NUMERIC), field("count", DataType::Int64)], squares].concat()
        } else {
            vec![field("total", NUMERIC), field("count", DataType::Int64)]
        })
    }

    fn accumulator(&self, args: AccumulatorArgs) -> Result<Box<dyn Accumulator>> {
        if let (Self::Spread(spread), false) = (self, args.is_distinct) {
            return Ok(spread.accumulator(args.return_type().clone()));
        }
        let seen = args.is_distinct.then(HashMap::new);
        Ok(Box::new(Running { output: self.output(&args), total: Total::default(), seen }))
    }

    fn groups_accumulator_supported(&self, args: AccumulatorArgs) -> bool {
        !args.is_distinct && !matches!(self, Self::Spread(_))
    }

    fn create_groups_accumulator(&self, args: AccumulatorArgs) -> Result<Box<dyn GroupsAccumulator>> {
        Ok(Box::new(Grouped { output: self.output(&args), totals: Vec::new(), longs: 0 }))
    }

    fn order_sensitivity(&self) -> AggregateOrderSensitivity {
        AggregateOrderSensitivity::Insensitive
    }

    fn reverse_expr(&self) -> ReversedUDAF {
        ReversedUDAF::Identical
    }
}

impl Summing {
    /// The function and argument of `expr`, if it is a call of one of these.
    pub fn of(expr: &Expr) -> Option<(Self, &Expr)> {
        let (function, args) = match expr {
            Expr::Alias(alias) => return Self::of(&alias.expr),
            Expr::AggregateFunction(call) => (&call.func, &call.params.args),
            Expr::WindowFunction(call) if let WindowFunctionDefinition::AggregateUDF(it) = &call.fun => {
                (it, &call.params.args)
            }
            _ => return None,
        };
        Some((*function.inner().downcast_ref()?, args.first()?))
    }

    fn output(self, args: &AccumulatorArgs) -> Output {
        Output { summing: self, data_type: args.return_field.data_type().clone() }
    }
}

#[derive(Debug)]
struct Output {
    summing: Summing,
    data_type: DataType,
}

impl Output {
    fn of(&self, totals: &[Total]) -> Result<ArrayRef> {
        if self.data_type == INTERVAL {
            let divisor = |total: &Total| (self.summing == Summing::Average).then_some(total.count);
            let one = |total: &Total| (total.count > 0).then(|| interval::of_total(&total.value(), divisor(total)));
            let intervals: Result<IntervalMonthDayNanoArray, _> = totals.iter().map(|it| one(it).transpose()).collect();
            return Ok(Arc::new(intervals?));
        }
        let results = numbers(totals.len(), |row, out| totals[row].write(self.summing, out))?;
        Ok(convert(&results, &self.data_type)?)
    }
}

/// Numbers that add up as these values do. Floats count at their exact value, so that no order of rows changes a total.
pub(super) fn as_terms(values: &ArrayRef) -> Result<ArrayRef, QueryError> {
    match values.data_type() {
        DataType::Duration(_) | DataType::Interval(_) => interval::as_terms(values),
        float if float.is_floating() => {
            let floats = strict_cast(values, &DataType::Float64)?;
            let floats = floats.as_primitive::<Float64Type>();
            numbers(floats.len(), |row, out| match floats.value(row) {
                _ if floats.is_null(row) => Ok(()),
                whole if whole == whole as i32 as f64 => {
                    number::write_i128(whole as i128, out);
                    Ok(())
                }
                other => match BigDecimal::try_from(other) {
                    Ok(exact) => number::write_decimal(&exact, out),
                    Err(_) => invalid!("a total of floats cannot take in {other}"),
                },
            })
        }
        _ => convert(values, &NUMERIC),
    }
}

/// It is small, since each row of a `GROUP BY` fetches one from memory.
#[derive(Clone, Debug, Default)]
pub(super) struct Total {
    /// Whole terms, for as long as they fit.
    short: i128,
    long: Option<Box<Long>>,
    pub count: i64,
}

/// The other terms.
#[derive(Clone, Debug, Default)]
struct Long {
    /// Floors of up to 256 bits and fractions of up to [`PLACES`], which is nearly all of them.
    wide: Wide,
    fractions: i128,
    rest: Option<Box<BigDecimal>>,
}

impl Long {
    fn add(&mut self, number: Number<'_>, subtracts: bool) {
        let floor = Number { fraction: &[], ..number }.to_be_bytes::<40>().filter(|_| number.floor.len() <= 32);
        match floor.map(Wide::from_be_bytes).zip(number.fraction_in(PLACES)) {
            Some((floor, fraction)) if subtracts => {
                (self.wide, self.fractions) = (self.wide.wrapping_sub(floor), self.fractions - fraction)
            }
            Some((floor, fraction)) => {
                (self.wide, self.fractions) = (self.wide.wrapping_add(floor), self.fractions + fraction)
            }
            None => **self.rest.get_or_insert_default() += number.to_decimal() * if subtracts { -1 } else { 1 },
        }
    }
}

impl Total {
    /// Adds the value in one row, which stands for `count` rows, or takes it away if `count` is negative.
    #[cold]
    fn add_row(&mut self, values: &LargeBinaryArray, row: usize, count: i64) -> Result<(), QueryError> {
        if values.is_null(row) { Ok(()) } else { self.add(values.value(row), count) }
    }

    /// Adds all values if `step` is 1, and takes them away if it is -1.
    pub fn add_all(&mut self, values: &LargeBinaryArray, step: i64) -> Result<(), QueryError> {
        let (mut sum, mut count, mut next) = (0, 0, 0);
        let ends = values.nulls().map(|nulls| !nulls.inner());
        for end in ends.iter().flat_map(|nulls| nulls.set_indices()).chain([values.len()]) {
            while next < end {
                let added = number::add_shorts(values, next..end, &mut sum);
                (count, next) = (count + added as i64, next + added + 1);
                if next <= end {
                    self.add(values.value(next - 1), step)?;
                }
            }
            next = end + 1;
        }
        self.count += step * count;
        match sum.checked_mul(step.into()).and_then(|sum| self.short.checked_add(sum)) {
            Some(total) => self.short = total,
            None => {
                let number = Number { negative: sum < 0, floor: &sum.to_be_bytes(), fraction: &[] };
                self.long.get_or_insert_default().add(number, step < 0);
            }
        }
        Ok(())
    }

    #[inline(never)]
    fn add(&mut self, bytes: &[u8], count: i64) -> Result<(), QueryError> {
        let number = Number::read(bytes)?;
        self.count += count;
        match number.to_i128().and_then(|short| self.short.checked_add(if count < 0 { -short } else { short })) {
            Some(sum) => self.short = sum,
            None => self.long.get_or_insert_default().add(number, count < 0),
        }
        Ok(())
    }

    #[inline(always)]
    fn write(&self, summing: Summing, out: &mut Vec<u8>) -> Result<(), QueryError> {
        match (summing, &self.long) {
            _ if self.count == 0 => {}
            (Summing::Sum | Summing::SumOfInt4, None) => number::write_i128(self.short, out),
            _ => return self.write_any(summing, out),
        }
        Ok(())
    }

    fn write_any(&self, summing: Summing, out: &mut Vec<u8>) -> Result<(), QueryError> {
        if let Summing::Sum | Summing::SumOfInt4 = summing
            && let Some(Long { wide, fractions: 0, rest: None }) = self.long.as_deref()
        {
            let short = Wide::from(self.short.unsigned_abs());
            let whole = if self.short < 0 { wide.wrapping_sub(short) } else { wide.wrapping_add(short) };
            number::write_whole(whole.bit(Wide::BITS - 1), &whole.to_be_bytes::<40>(), out);
            return Ok(());
        }
        let result = match summing {
            Summing::Average => divide(&self.value(), &self.count.into()),
            Summing::Shifted(places) => self.value() * BigDecimal::new(1.into(), places.into()),
            _ => self.value(),
        };
        number::write_decimal(&result, out)
    }

    pub fn value(&self) -> BigDecimal {
        let Some(Long { wide, fractions, rest }) = self.long.as_deref() else { return self.short.into() };
        let floors = BigDecimal::from(BigInt::from_signed_bytes_be(&wide.to_be_bytes::<40>()) + self.short);
        floors + BigDecimal::new((*fractions).into(), PLACES as i64) + *rest.clone().unwrap_or_default()
    }
}

pub(super) fn partial_state(totals: &[Total]) -> Result<Vec<ArrayRef>> {
    let sums = numbers(totals.len(), |row, out| totals[row].write(Summing::Sum, out))?;
    Ok(vec![sums, Arc::new(Int64Array::from_iter_values(totals.iter().map(|total| total.count)))])
}

pub(super) fn merge(state: &[ArrayRef], totals: &mut [Total], groups: impl Iterator<Item = usize>) -> Result<()> {
    let counts = state[1].as_primitive::<Int64Type>().values();
    let sums = state[0].as_binary();
    for ((row, &count), group) in counts.iter().enumerate().zip(groups) {
        totals[group].add_row(sums, row, count)?;
    }
    Ok(())
}

fn operands(values: &ArrayRef, filter: Option<&BooleanArray>) -> Result<ArrayRef> {
    Ok(as_terms(&passing(values, filter)?)?)
}

struct Grouped {
    output: Output,
    totals: Vec<Total>,
    /// How many of them have a [`Long`].
    longs: usize,
}

impl Grouped {
    fn add(&mut self, values: &LargeBinaryArray, groups: &[usize], count: impl Fn(usize) -> i64) -> Result<()> {
        let (nulls, totals) = (values.nulls(), &mut self.totals[..]);
        if totals.len() > CACHED_TOTALS {
            // In a loop so short, many totals are on their way from memory at once.
            std::hint::black_box(groups.iter().fold(0, |all, &group| all ^ totals[group].count));
        }
        for (row, ((short, is_short), &group)) in number::shorts(values).zip(groups).enumerate() {
            let total = &mut totals[group];
            match total.short.overflowing_add(short) {
                (sum, false) if is_short && nulls.is_none_or(|it| it.is_valid(row)) => {
                    (total.short, total.count) = (sum, total.count + count(row))
                }
                _ => {
                    let was_short = total.long.is_none();
                    total.add_row(values, row, count(row))?;
                    self.longs += usize::from(was_short && total.long.is_some());
                }
            }
        }
        Ok(())
    }

    fn take(&mut self, emit: EmitTo) -> Vec<Total> {
        let taken = emit.take_needed(&mut self.totals);
        self.longs -= taken.iter().filter(|total| total.long.is_some()).count();
        taken
    }
}

impl GroupsAccumulator for Grouped {
    fn update_batch(
        &mut self,
        values: &[ArrayRef],
        groups: &[usize],
        filter: Option<&BooleanArray>,
        group_count: usize,
    ) -> Result<()> {
        self.totals.resize_with(group_count, Total::default);
        let values = operands(&values[0], filter)?;
        // Rows come in the chain's order, so most batches are of one day.
        let is_alone = |first: &&usize| {
            groups.last() == Some(first) && groups.iter().fold(0, |all, group| all | (group ^ *first)) == 0
        };
        let Some(&group) = groups.first().filter(is_alone) else { return self.add(values.as_binary(), groups, |_| 1) };
        let total = &mut self.totals[group];
        let was_short = total.long.is_none();
        total.add_all(values.as_binary(), 1)?;
        self.longs += usize::from(was_short && total.long.is_some());
        Ok(())
    }

    fn merge_batch(&mut self, state: &[ArrayRef], groups: &[usize], group_count: usize) -> Result<()> {
        self.totals.resize_with(group_count, Total::default);
        let counts = state[1].as_primitive::<Int64Type>().values();
        self.add(state[0].as_binary(), groups, |row| counts[row])
    }

    fn evaluate(&mut self, emit: EmitTo) -> Result<ArrayRef> {
        let totals = self.take(emit);
        self.output.of(&totals)
    }

    fn state(&mut self, emit: EmitTo) -> Result<Vec<ArrayRef>> {
        partial_state(&self.take(emit))
    }

    fn convert_to_state(&self, values: &[ArrayRef], filter: Option<&BooleanArray>) -> Result<Vec<ArrayRef>> {
        Ok(vec![operands(&values[0], filter)?, Arc::new(Int64Array::from_value(1, values[0].len()))])
    }

    fn size(&self) -> usize {
        self.totals.capacity() * size_of::<Total>() + self.longs * size_of::<Long>()
    }
}

/// One total, which a window's frame may slide over.
#[derive(Debug)]
struct Running {
    output: Output,
    total: Total,
    /// Under `DISTINCT`, how often each value is there.
    seen: Option<HashMap<Vec<u8>, i64>>,
}

impl Running {
    fn add(&mut self, values: &ArrayRef, step: i64) -> Result<()> {
        let values = as_terms(values)?;
        let values = values.as_binary();
        let Some(seen) = &mut self.seen else {
            return Ok(self.total.add_all(values, step)?);
        };
        for value in values.iter().flatten() {
            let times = seen.entry(value.to_vec()).or_default();
            *times += step;
            match (*times, step) {
                (0, _) => drop(seen.remove(value)),
                (1, 1) => {}
                _ => continue,
            }
            self.total.add(value, step)?;
        }
        Ok(())
    }
}

impl Accumulator for Running {
    fn update_batch(&mut self, values: &[ArrayRef]) -> Result<()> {
        self.add(&values[0], 1)
    }

    fn retract_batch(&mut self, values: &[ArrayRef]) -> Result<()> {
        self.add(&values[0], -1)
    }

    fn supports_retract_batch(&self) -> bool {
        true
    }

    fn state(&mut self) -> Result<Vec<ScalarValue>> {
        if let Some(seen) = &self.seen {
            let values = Arc::new(LargeBinaryArray::from_iter_values(seen.keys()));
            return Ok(vec![SingleRowListArrayBuilder::new(values).build_list_scalar()]);
        }
        let state = partial_state(std::slice::from_ref(&self.total))?;
        state.iter().map(|column| ScalarValue::try_from_array(column, 0)).collect()
    }

    fn merge_batch(&mut self, state: &[ArrayRef]) -> Result<()> {
        if self.seen.is_some() {
            return state[0].as_list::<i32>().iter().flatten().try_for_each(|values| self.add(&values, 1));
        }
        merge(state, std::slice::from_mut(&mut self.total), std::iter::repeat(0))
    }

    fn evaluate(&mut self) -> Result<ScalarValue> {
        if let (Summing::Spread(spread), Some(seen)) = (self.output.summing, &self.seen) {
            let mut moments = spread.accumulator(self.output.data_type.clone());
            moments.update_batch(&[Arc::new(LargeBinaryArray::from_iter_values(seen.keys()))])?;
            return moments.evaluate();
        }
        ScalarValue::try_from_array(&self.output.of(std::slice::from_ref(&self.total))?, 0)
    }

    fn size(&self) -> usize {
        /// A map entry, and a value of about 32 bytes.
        const SEEN_BYTES: usize = 64;
        size_of::<Self>() + self.seen.as_ref().map_or(0, |seen| seen.capacity() * SEEN_BYTES)
    }
}
