//! Variance and standard deviation from exact sums. As floats, values that are large and close lose their differences.

use super::arithmetic::{Operation, divide, root_of_quotient};
use super::convert::convert;
use super::sum::{Total, as_terms, merge, partial_state};
use super::{number, numbers};
use bigdecimal::BigDecimal;
use datafusion::arrow::array::{ArrayRef, AsArray};
use datafusion::arrow::datatypes::DataType;
use datafusion::common::{Result, ScalarValue};
use datafusion::logical_expr::Accumulator;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, serde::Serialize, serde::Deserialize)]
pub enum Spread {
    SampleVariance,
    Variance,
    SampleDeviation,
    Deviation,
}

impl Spread {
    pub const ALL: [Self; 4] = [Self::SampleVariance, Self::Variance, Self::SampleDeviation, Self::Deviation];

    /// The first is its name, and the others are aliases.
    pub fn names(self) -> &'static [&'static str] {
        match self {
            Self::SampleVariance => &["var", "var_samp", "variance"],
            Self::Variance => &["var_pop"],
            Self::SampleDeviation => &["stddev", "stddev_samp"],
            Self::Deviation => &["stddev_pop"],
        }
    }

    pub fn accumulator(self, data_type: DataType) -> Box<dyn Accumulator> {
        Box::new(Moments { spread: self, data_type, totals: Default::default() })
    }
}

#[derive(Debug)]
struct Moments {
    spread: Spread,
    data_type: DataType,
    /// Of the values, and of their squares.
    totals: [Total; 2],
}

impl Moments {
    fn add(&mut self, values: &ArrayRef, step: i64) -> Result<()> {
        let values = as_terms(values)?;
        let squares = Operation::Multiply.apply(&values, &values, values.len())?;
        for (total, terms) in self.totals.iter_mut().zip([values, squares]) {
            total.add_all(terms.as_binary(), step)?;
        }
        Ok(())
    }
}

impl Accumulator for Moments {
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
        let state = [partial_state(&self.totals[..1])?, partial_state(&self.totals[1..])?].concat();
        state.iter().map(|column| ScalarValue::try_from_array(column, 0)).collect()
    }

    fn merge_batch(&mut self, state: &[ArrayRef]) -> Result<()> {
        state.chunks(2).enumerate().try_for_each(|(nth, state)| merge(state, &mut self.totals, std::iter::repeat(nth)))
    }

    fn evaluate(&mut self) -> Result<ScalarValue> {
        let [values, squares] = &self.totals;
        let is_sample = matches!(self.spread, Spread::SampleVariance | Spread::SampleDeviation);
        let freedom = values.count - i64::from(is_sample);
        let result = numbers(1, |_, out| {
            if freedom <= 0 {
                return Ok(());
            }
            let count = BigDecimal::from(values.count);
            let (excess, divisor) = (squares.value() * &count - values.value().square(), count * freedom);
            let is_root = matches!(self.spread, Spread::SampleDeviation | Spread::Deviation);
            number::write_decimal(&if is_root { root_of_quotient } else { divide }(&excess, &divisor), out)
        })?;
        ScalarValue::try_from_array(&convert(&result, &self.data_type)?, 0)
    }

    fn size(&self) -> usize {
        size_of::<Self>()
    }
}
