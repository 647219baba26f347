//! `string_agg` and `array_agg`, each of which sorts what it collects.
//!
//! DataFusion's sort the whole input instead, so a query can have only one order, and they leave ties and `DISTINCT`
//! values as they arrive. Here the value itself is the last key, and every run gives one answer.

use super::convert::strict_cast;
use super::function::{AS_GIVEN, Exact};
use crate::error::invalid;
use datafusion::arrow::array::{ArrayRef, AsArray, LargeBinaryArray};
use datafusion::arrow::compute::SortOptions;
use datafusion::arrow::datatypes::{DataType, Field, FieldRef};
use datafusion::arrow::row::{RowConverter, SortField};
use datafusion::common::{Result, ScalarValue, utils::SingleRowListArrayBuilder};
use datafusion::logical_expr::function::{AccumulatorArgs, StateFieldsArgs};
use datafusion::logical_expr::utils::format_state_name;
use datafusion::logical_expr::{Accumulator, AggregateUDFImpl, Expr, Signature, expr::AggregateFunction, lit};
use datafusion::physical_expr::expressions::Literal;
use std::{collections::BTreeMap, sync::Arc};

/// It takes a separator and whether to drop repeats. Then each key comes after whether it descends and has NULL first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Collecting {
    Text,
    Array,
}

impl Collecting {
    /// Takes the place of DataFusion's function, if `call` is one of the two.
    pub fn replace(call: &mut AggregateFunction) -> Result<()> {
        let params = &mut call.params;
        let (collecting, value, separator) = match (call.func.name(), &params.args[..]) {
            ("string_agg", [value, separator]) => (Self::Text, value.clone(), separator.clone()),
            ("array_agg", [value]) => (Self::Array, value.clone(), lit("")),
            _ => return Ok(()),
        };
        let uncast = match (&value, Exact::of(&value)) {
            (Expr::Cast(cast), _) => &cast.expr,
            (_, Some((Exact::Cast(_), [inner]))) => inner,
            _ => &value,
        };
        if params.distinct && params.order_by.iter().any(|key| key.expr != value && key.expr != *uncast) {
            return invalid!("with DISTINCT, {} can be ordered only by its own value", call.func.name());
        }
        let keys = std::mem::take(&mut params.order_by).into_iter().chain([value.sort(true, false)]);
        params.args = vec![separator, lit(std::mem::take(&mut params.distinct))];
        params.args.extend(keys.flat_map(|key| [lit(!key.asc), lit(key.nulls_first), key.expr]));
        call.func = Arc::new(collecting.into());
        Ok(())
    }
}

impl AggregateUDFImpl for Collecting {
    fn name(&self) -> &str {
        if *self == Self::Text { "sorted_string_agg" } else { "sorted_array_agg" }
    }

    fn signature(&self) -> &Signature {
        &AS_GIVEN
    }

    fn return_type(&self, args: &[DataType]) -> Result<DataType> {
        Ok(if *self == Self::Text {
            DataType::LargeUtf8
        } else {
            DataType::new_list(args[args.len() - 1].clone(), true)
        })
    }

    fn state_fields(&self, args: StateFieldsArgs) -> Result<Vec<FieldRef>> {
        let rows = DataType::new_list(DataType::LargeBinary, true);
        Ok(vec![Arc::new(Field::new(format_state_name(args.name, "rows"), rows, true))])
    }

    fn accumulator(&self, args: AccumulatorArgs) -> Result<Box<dyn Accumulator>> {
        let constant = |nth: usize| args.exprs[nth].downcast_ref::<Literal>().map(Literal::value);
        let is_set = |nth| constant(nth) == Some(&true.into());
        let Some(separator) = constant(0) else { return invalid!(Unsupported: "a separator must be a constant") };
        let key = |nth: usize| {
            let options = SortOptions { descending: is_set(nth - 2), nulls_first: is_set(nth - 1) };
            SortField::new_with_options(args.expr_fields[nth].data_type().clone(), options)
        };
        Ok(Box::new(Collected {
            converter: RowConverter::new((FIRST_KEY..args.exprs.len()).step_by(3).map(key).collect())?,
            separator: (*self == Self::Text).then(|| separator.try_as_str().flatten().unwrap_or("").into()),
            is_distinct: is_set(1),
            data_type: args.return_type().clone(),
            rows: BTreeMap::new(),
            bytes: 0,
        }))
    }
}

const FIRST_KEY: usize = 4;

#[derive(Debug)]
struct Collected {
    converter: RowConverter,
    /// With none, the result is an array.
    separator: Option<String>,
    is_distinct: bool,
    data_type: DataType,
    /// The keys as bytes that sort in their order, and how often each is to be given.
    rows: BTreeMap<Box<[u8]>, usize>,
    /// About what the rows take, once each repeat is written out.
    bytes: usize,
}

impl Collected {
    fn add(&mut self, row: &[u8]) {
        if !(self.is_distinct && self.rows.contains_key(row)) {
            *self.rows.entry(row.into()).or_default() += 1;
            self.bytes += row.len() + size_of::<(Box<[u8]>, usize)>() + self.separator.as_ref().map_or(0, String::len);
        }
    }

    fn in_order(&self) -> impl Iterator<Item = &[u8]> {
        self.rows.iter().flat_map(|(row, &count)| std::iter::repeat_n(&**row, count))
    }
}

impl Accumulator for Collected {
    fn update_batch(&mut self, args: &[ArrayRef]) -> Result<()> {
        let keys: Vec<_> = args[FIRST_KEY..].iter().step_by(3).cloned().collect();
        self.converter.convert_columns(&keys)?.iter().for_each(|row| self.add(row.data()));
        Ok(())
    }

    fn state(&mut self) -> Result<Vec<ScalarValue>> {
        let rows = Arc::new(LargeBinaryArray::from_iter_values(self.in_order().collect::<Vec<_>>()));
        Ok(vec![SingleRowListArrayBuilder::new(rows).build_list_scalar()])
    }

    fn merge_batch(&mut self, state: &[ArrayRef]) -> Result<()> {
        for rows in state[0].as_list::<i32>().iter().flatten() {
            rows.as_binary::<i64>().iter().flatten().for_each(|row| self.add(row));
        }
        Ok(())
    }

    fn evaluate(&mut self) -> Result<ScalarValue> {
        let parser = self.converter.parser();
        let keys = self.converter.convert_rows(self.in_order().map(|row| parser.parse(row)))?;
        match (&self.separator, keys.last().filter(|values| !values.is_empty())) {
            (_, None) => ScalarValue::try_from(&self.data_type),
            (None, Some(values)) => Ok(SingleRowListArrayBuilder::new(values.clone()).build_list_scalar()),
            (Some(separator), Some(values)) => {
                let texts = strict_cast(values, &DataType::Utf8View)?;
                let texts: Vec<_> = texts.as_string_view().iter().flatten().collect();
                Ok(ScalarValue::LargeUtf8((!texts.is_empty()).then(|| texts.join(separator))))
            }
        }
    }

    fn size(&self) -> usize {
        size_of::<Self>() + self.bytes + self.converter.size()
    }
}
