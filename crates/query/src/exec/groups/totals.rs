//! The aggregate functions of one `GROUP BY`.

use super::{Expr, keys::Numbered, values_of};
use crate::tables::encoded::EncodedRows;
use datafusion::arrow::array::{ArrayRef, AsArray, BooleanArray, RecordBatch};
use datafusion::common::Result;
use datafusion::logical_expr::{EmitTo, GroupsAccumulator};
use datafusion::physical_plan::aggregates::{AggregateExec, AggregateInputMode, aggregate_expressions};
use sql::exact::narrow::NarrowSums;

pub(super) enum Total {
    Own(Own),
    /// These take their states from [`Totals::amounts`].
    SumOfAmounts,
    CountOfAmounts,
}

/// A function with an accumulator of its own.
pub(super) struct Own {
    accumulator: Box<dyn GroupsAccumulator>,
    arguments: Vec<Expr>,
    filter: Option<Expr>,
}

impl Own {
    fn operands(&self, batch: &RecordBatch) -> Result<(Vec<ArrayRef>, Option<BooleanArray>)> {
        let arguments = self.arguments.iter().map(|expr| values_of(expr, batch)).collect::<Result<_>>()?;
        let filter = self.filter.as_ref().map(|expr| values_of(expr, batch)).transpose()?;
        Ok((arguments, filter.map(|it| it.as_boolean().clone())))
    }
}

impl Total {
    fn own(&mut self) -> Option<&mut Own> {
        if let Self::Own(own) = self { Some(own) } else { None }
    }

    /// What it works out for each row.
    pub fn exprs(&mut self) -> impl Iterator<Item = &mut Expr> {
        self.own().into_iter().flat_map(|own| own.arguments.iter_mut().chain(&mut own.filter))
    }
}

pub(super) struct Totals {
    pub each: Vec<Total>,
    /// Of a scan's encoded amounts.
    amounts: NarrowSums,
    takes_states: bool,
}

impl Totals {
    pub fn new(step: &AggregateExec) -> Result<Self> {
        let takes_states = step.mode().input_mode() == AggregateInputMode::Partial;
        let arguments = aggregate_expressions(step.aggr_expr(), step.mode(), step.group_expr().expr().len())?;
        let mut each = Vec::new();
        for ((call, filter), arguments) in step.aggr_expr().iter().zip(step.filter_expr()).zip(arguments) {
            let (accumulator, filter) = (call.create_groups_accumulator()?, filter.clone().filter(|_| !takes_states));
            each.push(Total::Own(Own { accumulator, arguments, filter }));
        }
        Ok(Self { each, amounts: NarrowSums::default(), takes_states })
    }

    /// There are `groups` groups so far.
    pub fn add(&mut self, rows: &EncodedRows, numbered: &mut Numbered, groups: usize) -> Result<()> {
        if !rows.encoded.amounts.values.is_empty() {
            self.amounts.resize(groups);
            match numbered.runs() {
                Some(runs) => self.amounts.add_runs(&rows.encoded.amounts, runs),
                None => self.amounts.add_rows(&rows.encoded.amounts, numbered.rows()),
            }
        }
        for own in self.each.iter_mut().filter_map(Total::own) {
            let (arguments, filter) = own.operands(&rows.plain)?;
            match self.takes_states {
                true => own.accumulator.merge_batch(&arguments, numbered.rows(), groups)?,
                false => own.accumulator.update_batch(&arguments, numbered.rows(), filter.as_ref(), groups)?,
            }
        }
        Ok(())
    }

    /// Takes in the totals of `other`, whose groups have these `numbers` here.
    pub fn merge(&mut self, mut other: Self, numbers: &[usize], groups: usize) -> Result<()> {
        if self.each.iter().any(|total| matches!(total, Total::SumOfAmounts)) {
            self.amounts.resize(groups);
            self.amounts.merge(other.amounts, numbers);
        }
        for (own, other) in
            self.each.iter_mut().filter_map(Total::own).zip(other.each.iter_mut().filter_map(Total::own))
        {
            own.accumulator.merge_batch(&other.accumulator.state(EmitTo::All)?, numbers, groups)?;
        }
        Ok(())
    }

    pub fn bytes(&self) -> usize {
        let bytes = |total: &Total| if let Total::Own(own) = total { own.accumulator.size() } else { 0 };
        self.amounts.bytes() + self.each.iter().map(bytes).sum::<usize>()
    }

    /// The results or the states of all groups, which it then forgets.
    pub fn take(&mut self, as_results: bool) -> Result<Vec<ArrayRef>> {
        let (of_amounts, mut columns) = (self.amounts.take()?, Vec::new());
        for total in &mut self.each {
            match total {
                Total::Own(own) if as_results => columns.push(own.accumulator.evaluate(EmitTo::All)?),
                Total::Own(own) => columns.extend(own.accumulator.state(EmitTo::All)?),
                Total::SumOfAmounts => columns.extend_from_slice(&of_amounts),
                Total::CountOfAmounts => columns.push(of_amounts[1].clone()),
            }
        }
        Ok(columns)
    }

    /// The states that each row would have as a group by itself. No column may be encoded.
    pub fn states_of(&mut self, batch: &RecordBatch) -> Result<Vec<ArrayRef>> {
        let mut columns = Vec::new();
        for own in self.each.iter_mut().filter_map(Total::own) {
            columns.extend(match own.operands(batch)? {
                (states, _) if self.takes_states => states,
                (arguments, filter) => own.accumulator.convert_to_state(&arguments, filter.as_ref())?,
            });
        }
        Ok(columns)
    }
}
