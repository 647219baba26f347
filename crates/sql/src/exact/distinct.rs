//! `count(DISTINCT x)` of addresses and hashes. DataFusion would keep a set for each group, and box each value in it.

use super::{ADDRESS, function::AS_GIVEN};
use datafusion::arrow::array::{Array, ArrayRef, AsArray, BooleanArray, FixedSizeBinaryArray, Int64Array, ListArray};
use datafusion::arrow::buffer::OffsetBuffer;
use datafusion::arrow::datatypes::{DataType, Field, FieldRef};
use datafusion::common::{HashSet, Result, ScalarValue};
use datafusion::logical_expr::function::{AccumulatorArgs, StateFieldsArgs};
use datafusion::logical_expr::utils::format_state_name;
use datafusion::logical_expr::{Accumulator, AggregateUDFImpl, EmitTo, GroupsAccumulator, Signature};
use std::sync::Arc;

#[derive(Debug, PartialEq, Eq, Hash)]
pub struct CountDistinct;

impl AggregateUDFImpl for CountDistinct {
    fn name(&self) -> &str {
        "count_distinct"
    }

    fn signature(&self) -> &Signature {
        &AS_GIVEN
    }

    fn return_type(&self, _: &[DataType]) -> Result<DataType> {
        Ok(DataType::Int64)
    }

    fn is_nullable(&self) -> bool {
        false
    }

    fn state_fields(&self, args: StateFieldsArgs) -> Result<Vec<FieldRef>> {
        let values = DataType::new_list(args.input_fields[0].data_type().clone(), true);
        Ok(vec![Arc::new(Field::new(format_state_name(args.name, "values"), values, true))])
    }

    fn accumulator(&self, args: AccumulatorArgs) -> Result<Box<dyn Accumulator>> {
        Ok(match *args.expr_fields[0].data_type() == ADDRESS {
            true => Box::new(Pairs::<20> { counts: vec![0], ..Pairs::default() }),
            false => Box::new(Pairs::<32> { counts: vec![0], ..Pairs::default() }),
        })
    }

    fn groups_accumulator_supported(&self, _: AccumulatorArgs) -> bool {
        true
    }

    fn create_groups_accumulator(&self, args: AccumulatorArgs) -> Result<Box<dyn GroupsAccumulator>> {
        Ok(match *args.expr_fields[0].data_type() == ADDRESS {
            true => Box::new(Pairs::<20>::default()),
            false => Box::new(Pairs::<32>::default()),
        })
    }
}

/// The values of all groups in one set.
#[derive(Debug, Default)]
struct Pairs<const N: usize> {
    seen: HashSet<(u32, [u8; N])>,
    counts: Vec<i64>,
}

impl<const N: usize> Pairs<N> {
    fn add(&mut self, values: &FixedSizeBinaryArray, row: usize, group: usize) {
        if values.is_valid(row) {
            let value = values.value_data().as_chunks().0[row];
            self.counts[group] += i64::from(self.seen.insert((group as u32, value)));
        }
    }

    /// Removes the first groups and numbers the rest from zero. Gives their counts, and their values in no order.
    fn take(&mut self, emit: EmitTo) -> (Vec<i64>, impl Iterator<Item = (u32, [u8; N])>) {
        let (counts, all) = (emit.take_needed(&mut self.counts), std::mem::take(&mut self.seen));
        let taken = counts.len() as u32;
        if !self.counts.is_empty() {
            self.seen = all.iter().filter_map(|&(group, value)| Some((group.checked_sub(taken)?, value))).collect();
        }
        (counts, all.into_iter().filter(move |&(group, _)| group < taken))
    }
}

fn lists(lengths: impl Iterator<Item = usize>, values: ArrayRef) -> Result<Vec<ArrayRef>> {
    let item = Arc::new(Field::new_list_field(values.data_type().clone(), true));
    Ok(vec![Arc::new(ListArray::try_new(item, OffsetBuffer::from_lengths(lengths), values, None)?)])
}

impl<const N: usize> GroupsAccumulator for Pairs<N> {
    fn update_batch(
        &mut self,
        values: &[ArrayRef],
        groups: &[usize],
        filter: Option<&BooleanArray>,
        group_count: usize,
    ) -> Result<()> {
        self.counts.resize(group_count, 0);
        let values = super::passing(&values[0], filter)?;
        let values = values.as_fixed_size_binary();
        groups.iter().enumerate().for_each(|(row, &group)| self.add(values, row, group));
        Ok(())
    }

    fn merge_batch(&mut self, state: &[ArrayRef], groups: &[usize], group_count: usize) -> Result<()> {
        self.counts.resize(group_count, 0);
        let lists = state[0].as_list::<i32>();
        let values = lists.values().as_fixed_size_binary();
        for (&[start, end], &group) in lists.value_offsets().array_windows().zip(groups) {
            (start..end).for_each(|row| self.add(values, row as usize, group));
        }
        Ok(())
    }

    fn evaluate(&mut self, emit: EmitTo) -> Result<ArrayRef> {
        Ok(Arc::new(Int64Array::from(self.take(emit).0)))
    }

    fn state(&mut self, emit: EmitTo) -> Result<Vec<ArrayRef>> {
        let (counts, pairs) = self.take(emit);
        let lengths = || counts.iter().map(|&count| count as usize);
        let mut next = OffsetBuffer::<i64>::from_lengths(lengths()).to_vec();
        let mut values = vec![[0; N]; lengths().sum()];
        for (group, value) in pairs {
            values[next[group as usize] as usize] = value;
            next[group as usize] += 1;
        }
        lists(lengths(), Arc::new(FixedSizeBinaryArray::try_new(N as i32, values.into_flattened().into(), None)?))
    }

    fn convert_to_state(&self, values: &[ArrayRef], filter: Option<&BooleanArray>) -> Result<Vec<ArrayRef>> {
        lists(std::iter::repeat_n(1, values[0].len()), super::passing(&values[0], filter)?)
    }

    fn size(&self) -> usize {
        self.seen.allocation_size() + self.counts.capacity() * size_of::<i64>()
    }
}

/// With no `GROUP BY`, there is one group from the start.
impl<const N: usize> Accumulator for Pairs<N> {
    fn update_batch(&mut self, values: &[ArrayRef]) -> Result<()> {
        GroupsAccumulator::update_batch(self, values, &vec![0; values[0].len()], None, 1)
    }

    fn merge_batch(&mut self, state: &[ArrayRef]) -> Result<()> {
        GroupsAccumulator::merge_batch(self, state, &vec![0; state[0].len()], 1)
    }

    fn state(&mut self) -> Result<Vec<ScalarValue>> {
        let lists = GroupsAccumulator::state(self, EmitTo::All)?;
        Ok(vec![ScalarValue::List(Arc::new(lists[0].as_list().clone()))])
    }

    fn evaluate(&mut self) -> Result<ScalarValue> {
        Ok(self.counts.iter().sum::<i64>().into())
    }

    fn size(&self) -> usize {
        GroupsAccumulator::size(self)
    }
}
