//! `percentile_disc` and `mode`. Each gives one of its values, so it is exact for any type.

use super::function::AS_GIVEN;
use crate::error::invalid;
use datafusion::arrow::array::{ArrayRef, AsArray};
use datafusion::arrow::compute::{filter, is_not_null};
use datafusion::arrow::datatypes::{DataType, Field, FieldRef};
use datafusion::arrow::row::{RowConverter, Rows, SortField};
use datafusion::common::{Result, ScalarValue, utils::SingleRowListArrayBuilder};
use datafusion::logical_expr::function::{AccumulatorArgs, StateFieldsArgs};
use datafusion::logical_expr::utils::format_state_name;
use datafusion::logical_expr::{Accumulator, AggregateUDFImpl, Signature};
use datafusion::physical_expr::expressions::Literal;
use std::sync::Arc;

#[derive(Debug, PartialEq, Eq, Hash)]
pub(crate) enum Picking {
    Percentile,
    Mode,
}

impl AggregateUDFImpl for Picking {
    fn name(&self) -> &str {
        if *self == Self::Mode { "mode" } else { "percentile_disc" }
    }

    fn signature(&self) -> &Signature {
        &AS_GIVEN
    }

    fn return_type(&self, args: &[DataType]) -> Result<DataType> {
        Ok(args[0].clone())
    }

    fn state_fields(&self, args: StateFieldsArgs) -> Result<Vec<FieldRef>> {
        let values = DataType::new_list(args.return_type().clone(), true);
        Ok(vec![Arc::new(Field::new(format_state_name(args.name, "values"), values, true))])
    }

    fn accumulator(&self, args: AccumulatorArgs) -> Result<Box<dyn Accumulator>> {
        let [key] = args.order_bys else { return invalid!("{} takes one key in WITHIN GROUP", self.name()) };
        let constant = args.exprs.get(1).and_then(|fraction| fraction.downcast_ref::<Literal>());
        let fraction = match (self, args.exprs.len(), constant.map(|it| it.value().cast_to(&DataType::Float64))) {
            (Self::Mode, 1, _) => None,
            (Self::Percentile, 2, Some(Ok(ScalarValue::Float64(Some(fraction @ 0.0..=1.0))))) => Some(fraction),
            _ => return invalid!("percentile_disc takes a constant from 0 to 1, and mode takes nothing"),
        };
        let data_type = args.return_type().clone();
        let converter = RowConverter::new(vec![SortField::new_with_options(data_type.clone(), key.options)])?;
        Ok(Box::new(Values { rows: converter.empty_rows(0, 0), converter, data_type, fraction }))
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
    /// With none, the first of the most frequent values is picked.
    fraction: Option<f64>,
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
        rows.sort_unstable();
        let picked = match self.fraction {
            Some(fraction) => rows.get(((fraction * rows.len() as f64).ceil() as usize).saturating_sub(1)),
            None => rows.chunk_by(PartialEq::eq).rev().max_by_key(|run| run.len()).map(|run| &run[0]),
        };
        match picked {
            Some(&row) => ScalarValue::try_from_array(&self.converter.convert_rows([row])?[0], 0),
            None => ScalarValue::try_from(&self.data_type),
        }
    }

    fn size(&self) -> usize {
        size_of::<Self>() + self.rows.size() + self.converter.size()
    }
}
