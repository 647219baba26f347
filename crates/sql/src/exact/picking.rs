//! `percentile_disc` and `mode`, which give one of their values and so are exact for any type, and `percentile_cont`.
//! DataFusion's own cuts the weight of two neighbours to six digits.

use super::function::AS_GIVEN;
use crate::error::invalid;
use datafusion::arrow::array::{ArrayRef, AsArray};
use datafusion::arrow::compute::{filter, is_not_null};
use datafusion::arrow::datatypes::{DataType, Field, FieldRef, Float64Type};
use datafusion::arrow::row::{RowConverter, Rows, SortField};
use datafusion::common::{Result, ScalarValue, utils::SingleRowListArrayBuilder};
use datafusion::logical_expr::function::{AccumulatorArgs, StateFieldsArgs};
use datafusion::logical_expr::utils::format_state_name;
use datafusion::logical_expr::{Accumulator, AggregateUDFImpl, Signature};
use datafusion::physical_expr::expressions::Literal;
use std::sync::Arc;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Picking {
    Percentile,
    Interpolated,
    Mode,
}

impl AggregateUDFImpl for Picking {
    fn name(&self) -> &str {
        ["percentile_disc", "percentile_cont", "mode"][*self as usize]
    }

    fn signature(&self) -> &Signature {
        &AS_GIVEN
    }

    fn return_type(&self, args: &[DataType]) -> Result<DataType> {
        Ok(if *self == Self::Interpolated { DataType::Float64 } else { args[0].clone() })
    }

    fn state_fields(&self, args: StateFieldsArgs) -> Result<Vec<FieldRef>> {
        let values = DataType::new_list(args.return_type().clone(), true);
        Ok(vec![Arc::new(Field::new(format_state_name(args.name, "values"), values, true))])
    }

    fn accumulator(&self, args: AccumulatorArgs) -> Result<Box<dyn Accumulator>> {
        let [key] = args.order_bys else { return invalid!("{} takes one key in WITHIN GROUP", self.name()) };
        let constant = args.exprs.get(1).and_then(|fraction| fraction.downcast_ref::<Literal>());
        let fraction = match (self, args.exprs.len(), constant.map(|it| it.value().cast_to(&DataType::Float64))) {
            (Self::Mode, 1, _) => 0.0,
            (Self::Percentile | Self::Interpolated, 2, Some(Ok(ScalarValue::Float64(Some(fraction @ 0.0..=1.0))))) => {
                fraction
            }
            _ => return invalid!("a percentile takes a constant from 0 to 1, and mode takes nothing"),
        };
        let data_type = args.return_type().clone();
        let converter = RowConverter::new(vec![SortField::new_with_options(data_type.clone(), key.options)])?;
        Ok(Box::new(Values { rows: converter.empty_rows(0, 0), converter, data_type, picking: *self, fraction }))
    }

    fn supports_within_group_clause(&self) -> bool {
        true
    }
}

#[derive(Debug)]
struct Values {
    /// Those that are not NULL, as bytes that sort in the order that was asked for.
    rows: Rows,
    converter: RowConverter,
    data_type: DataType,
    picking: Picking,
    fraction: f64,
}

impl Accumulator for Values {
    fn update_batch(&mut self, columns: &[ArrayRef]) -> Result<()> {
        Ok(self.converter.append(&mut self.rows, &[filter(&columns[0], &is_not_null(&columns[0])?)?])?)
    }

    fn state(&mut self) -> Result<Vec<ScalarValue>> {
        let values = self.converter.convert_rows(&self.rows)?.remove(0);
        Ok(vec![SingleRowListArrayBuilder::new(values).build_list_scalar()])
    }

    fn merge_batch(&mut self, state: &[ArrayRef]) -> Result<()> {
        state[0].as_list::<i32>().iter().flatten().try_for_each(|values| self.update_batch(&[values]))
    }

    fn evaluate(&mut self) -> Result<ScalarValue> {
        let mut rows = Vec::from_iter(&self.rows);
        let Some(last) = rows.len().checked_sub(1) else { return ScalarValue::try_from(&self.data_type) };
        let (place, nth) = (self.fraction * last as f64, (self.fraction * rows.len() as f64).ceil() as usize);
        let picked = match self.picking {
            Picking::Percentile => vec![*rows.select_nth_unstable(nth.saturating_sub(1)).1],
            Picking::Interpolated => {
                [place.floor(), place.ceil()].map(|nth| *rows.select_nth_unstable(nth as usize).1).into()
            }
            // The first of the most frequent.
            Picking::Mode => {
                rows.sort_unstable();
                Vec::from_iter(rows.chunk_by(PartialEq::eq).rev().max_by_key(|run| run.len()).map(|run| run[0]))
            }
        };
        let picked = self.converter.convert_rows(picked)?.remove(0);
        match picked.as_primitive_opt::<Float64Type>().map(|floats| &floats.values()[..]) {
            Some([low, high]) => Ok((low + place.fract() * (high - low)).into()),
            _ => ScalarValue::try_from_array(&picked, 0),
        }
    }

    fn size(&self) -> usize {
        size_of::<Self>() + self.rows.size() + self.converter.size()
    }
}
