//! DataFusion's functions of a time, worked out once for each run of equal times. A block's rows all have its time.

use datafusion::arrow::array::UInt32Array;
use datafusion::arrow::compute::{partition, take};
use datafusion::common::Result;
use datafusion::functions::datetime;
use datafusion::logical_expr::{ColumnarValue, ScalarFunctionArgs, ScalarUDF};
use serde::{Deserialize, Serialize};
use std::sync::Arc;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum ByRuns {
    Truncate,
    Part,
    Text,
}

impl ByRuns {
    pub fn of(function: &ScalarUDF) -> Option<Self> {
        [Self::Truncate, Self::Part, Self::Text].into_iter().find(|it| *it.function() == *function)
    }

    pub fn function(self) -> Arc<ScalarUDF> {
        match self {
            Self::Truncate => datetime::date_trunc(),
            Self::Part => datetime::date_part(),
            Self::Text => datetime::to_char(),
        }
    }

    pub fn invoke(self, mut call: ScalarFunctionArgs) -> Result<ColumnarValue> {
        let varying = call.args.iter_mut().filter_map(|arg| match arg {
            ColumnarValue::Array(values) => Some(values),
            ColumnarValue::Scalar(_) => None,
        });
        let Ok([times]) = <[_; 1]>::try_from(Vec::from_iter(varying)) else {
            return self.function().invoke_with_args(call);
        };
        let runs = partition(std::slice::from_ref(times))?.ranges();
        *times = take(times, &UInt32Array::from_iter_values(runs.iter().map(|run| run.start as u32)), None)?;
        let mut places = Vec::with_capacity(call.number_rows);
        (0..).zip(&runs).for_each(|(nth, run)| places.resize(run.end, nth));
        let results = self.function().invoke_with_args(ScalarFunctionArgs { number_rows: runs.len(), ..call })?;
        Ok(take(&results.into_array(runs.len())?, &UInt32Array::from(places), None)?.into())
    }
}
