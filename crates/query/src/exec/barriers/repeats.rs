//! Drops repeats from the side of a join that is only asked whether it has a match, as for `IN` and `EXISTS`.
//!
//! DataFusion visits every matching pair, so a key that both sides have a million times would take it hours.

use super::{Barrier, BarrierExec, Plan};
use datafusion::arrow::array::{ArrayRef, AsArray, BooleanArray, RecordBatch};
use datafusion::arrow::compute::filter_record_batch;
use datafusion::arrow::datatypes::{Field, Float64Type, Schema, UInt64Type};
use datafusion::common::{JoinSide, JoinType::*, Result, tree_node::Transformed};
use datafusion::physical_expr::{PhysicalExpr, expressions::Column};
use datafusion::physical_plan::aggregates::group_values::{GroupValues, new_group_values};
use datafusion::physical_plan::aggregates::order::GroupClustering;
use datafusion::physical_plan::{execution_plan::replace_children_if_necessary, joins::HashJoinExec};
use std::sync::Arc;

/// Past this, the rows that were seen are forgotten. A repeat that then passes changes no answer.
const REMEMBERED_BYTES: usize = 4 << 20;

/// All that a join reads of a row.
pub(super) type Compared = Vec<Arc<dyn PhysicalExpr>>;

pub(super) fn thinned(step: Plan) -> Result<Transformed<Plan>> {
    let Some(join) = step.downcast_ref::<HashJoinExec>() else { return Ok(Transformed::no(step)) };
    let (nth, side) = match join.join_type() {
        RightSemi | RightAnti | RightMark => (0, JoinSide::Left),
        LeftSemi | LeftAnti | LeftMark => (1, JoinSide::Right),
        _ => return Ok(Transformed::no(step)),
    };
    let mut sides = vec![join.left().clone(), join.right().clone()];
    let schema = sides[nth].schema();
    let keys = join.on().iter().map(|(left, right)| [left, right][nth].clone());
    let tested = join.filter().into_iter().flat_map(|it| it.column_indices()).filter(|it| it.side == side);
    let tested = tested.map(|it| Arc::new(Column::new(schema.field(it.index).name(), it.index)) as _);
    sides[nth] = Arc::new(BarrierExec::new(sides[nth].clone(), Barrier::Thinned(keys.chain(tested).collect())));
    replace_children_if_necessary(step, sides).map(Transformed::yes)
}

/// The rows that one partition has given lately.
#[derive(Default)]
pub(super) struct Recent(Option<Box<dyn GroupValues>>);

impl Recent {
    pub fn new_rows(&mut self, batch: &RecordBatch, compared: &Compared) -> Result<RecordBatch> {
        let values =
            compared.iter().map(|it| it.evaluate(batch)?.into_array(batch.num_rows()).map(with_floats_as_bits));
        let values = values.collect::<Result<Vec<_>>>()?;
        let known = match self.0.take().filter(|known| known.size() <= REMEMBERED_BYTES) {
            Some(known) => known,
            None => {
                let fields = Vec::from_iter(values.iter().map(|it| Field::new("", it.data_type().clone(), true)));
                new_group_values(Arc::new(Schema::new(fields)), &GroupClustering::None)?
            }
        };
        let known = self.0.insert(known);
        let (first_new, mut groups) = (known.len(), Vec::new());
        known.intern(&values, &mut groups)?;
        let mut is_awaited = vec![true; known.len() - first_new];
        let is_first = |group: usize| group >= first_new && std::mem::take(&mut is_awaited[group - first_new]);
        Ok(filter_record_batch(batch, &BooleanArray::from(Vec::from_iter(groups.into_iter().map(is_first))))?)
    }
}

/// Minus zero is in the group of zero, but a condition can tell them apart.
fn with_floats_as_bits(values: ArrayRef) -> ArrayRef {
    match values.as_primitive_opt::<Float64Type>() {
        Some(floats) => Arc::new(floats.unary::<_, UInt64Type>(f64::to_bits)),
        None => values,
    }
}
