//! Groups by contract without looking at each row's address. A page's entries are numbered by their IDs, through an array.

use super::numbering::{Numbering, numbering};
use super::{Plan, columns_in};
use crate::{exec::barriers, tables::scan::ScanExec};
use datafusion::arrow::array::{ArrayRef, AsArray, FixedSizeBinaryArray, Int32Array};
use datafusion::arrow::compute::take;
use datafusion::arrow::datatypes::{DataType, Field, FieldRef, UInt32Type};
use datafusion::common::{Result, internal_datafusion_err};
use datafusion::physical_expr::expressions::Column;
use datafusion::physical_plan::aggregates::{AggregateExec, AggregateInputMode};
use datafusion::physical_plan::execution_plan::replace_children_if_necessary as over;
use ledger::Contracts;
use std::sync::Arc;

/// The array has only the first IDs, which are those of the busiest contracts.
const MOST_IDS: u32 = 1 << 20;

/// The input of an aggregate, changed to give one of its keys as [`segment::contracts_type`].
pub(super) struct ById {
    pub input: Plan,
    key: usize,
    listed: Contracts,
}

impl ById {
    /// `None` unless `step` reads a scan directly, and uses its contracts as a key and for nothing else.
    pub fn of(step: &AggregateExec) -> Option<Self> {
        let keys = || step.group_expr().expr().iter().map(|(key, _)| key.clone());
        let with_key = |(key, expr): (usize, Arc<dyn super::PhysicalExpr>)| {
            let column = expr.downcast_ref::<Column>()?.index();
            let others = (keys().take(key).chain(keys().skip(key + 1)))
                .chain(step.aggr_expr().iter().flat_map(|total| total.expressions()))
                .chain(step.filter_expr().iter().flatten().cloned());
            let (input, listed) = by_id(step.input(), column).filter(|_| !columns_in(others).contains(&column))?;
            Some(Self { input, key, listed })
        };
        keys().filter(|_| step.mode().input_mode() != AggregateInputMode::Partial).enumerate().find_map(with_key)
    }

    pub fn numbering(self, keys: &[FieldRef]) -> Option<Box<dyn Numbering>> {
        let (Self { key, listed, .. }, mut keys) = (self, keys.to_vec());
        let contract = std::mem::replace(&mut keys[key], Field::new("contract", DataType::Int32, false).into());
        let whole = if keys.len() > 1 { Some(numbering(&keys)?) } else { None };
        Some(Box::new(ByContract { key, listed, places: Vec::new(), addresses: numbering(&[contract])?, whole }))
    }
}

fn by_id(step: &Plan, column: usize) -> Option<(Plan, Contracts)> {
    if let Some(scan) = step.downcast_ref::<ScanExec>() {
        return Some((Arc::new(scan.by_id(column)?), scan.source.view.contracts.clone()));
    }
    let (input, listed) = by_id(barriers::passed_on(step)?, column)?;
    Some((over(step.clone(), vec![input]).ok()?, listed))
}

struct ByContract {
    key: usize,
    listed: Contracts,
    /// By ID, one more than the contract's number in `addresses`, or zero if it has not been met under its ID.
    places: Vec<u32>,
    /// Every contract is numbered by its address first, since one page may have its ID and another its address.
    addresses: Box<dyn Numbering>,
    /// If there are other keys: of them all, with the contract's number in its place.
    whole: Option<Box<dyn Numbering>>,
}

/// A column of contracts, taken apart.
struct Entries<'a> {
    of_rows: &'a [u32],
    ids: &'a [u32],
    addresses: &'a [[u8; 20]],
}

impl<'a> Entries<'a> {
    fn of(column: &'a ArrayRef) -> Self {
        let column = column.as_dictionary::<UInt32Type>();
        let entries = column.values().as_struct();
        let (ids, addresses) =
            (entries.column(0).as_primitive::<UInt32Type>(), entries.column(1).as_fixed_size_binary());
        Self { of_rows: column.keys().values(), ids: ids.values(), addresses: addresses.value_data().as_chunks().0 }
    }

    fn addresses(&self, entries: &[u32], listed: &Contracts) -> Result<ArrayRef> {
        let mut all = Vec::with_capacity(entries.len());
        for &entry in entries {
            all.push(match self.ids[entry as usize] {
                Contracts::UNLISTED => self.addresses[entry as usize],
                id => listed.get(id).ok_or_else(|| internal_datafusion_err!("contract {id} is not listed"))?.0.0,
            });
        }
        Ok(Arc::new(FixedSizeBinaryArray::try_new(20, all.into_flattened().into(), None)?))
    }
}

impl ByContract {
    /// For each entry that a row uses, one more than its contract's number.
    fn places_of(&mut self, entries: &Entries) -> Result<Vec<u32>> {
        // The last stands for all other contracts, and stays zero.
        let last = self.listed.len().min(MOST_IDS);
        if self.places.is_empty() {
            self.places = vec![0; last as usize + 1];
        }
        let mut places = Vec::from_iter(entries.ids.iter().map(|&id| self.places[id.min(last) as usize]));
        let mut is_used = vec![false; places.len()];
        entries.of_rows.iter().for_each(|&entry| is_used[entry as usize] = true);
        let (mut all, mut numbers) = (Vec::from_iter(0..places.len() as u32), Vec::new());
        let unmet = super::numbering::keep(&mut all, |entry| is_used[entry as usize] & (places[entry as usize] == 0));
        self.addresses.number(&[entries.addresses(unmet, &self.listed)?], &mut numbers)?;
        for (&entry, number) in unmet.iter().zip(numbers) {
            places[entry as usize] = number as u32 + 1;
            self.places[entries.ids[entry as usize].min(last) as usize] = number as u32 + 1;
        }
        self.places[last as usize] = 0;
        Ok(places)
    }
}

impl Numbering for ByContract {
    fn number(&mut self, keys: &[ArrayRef], groups: &mut Vec<usize>) -> Result<()> {
        let entries = Entries::of(&keys[self.key]);
        let places = self.places_of(&entries)?;
        let numbers = entries.of_rows.iter().map(|&entry| places[entry as usize] - 1);
        let Some(whole) = &mut self.whole else {
            groups.clear();
            groups.extend(numbers.map(|number| number as usize));
            return Ok(());
        };
        let mut keys = keys.to_vec();
        keys[self.key] = Arc::new(Int32Array::from(Vec::from_iter(numbers.map(|number| number as i32))));
        whole.number(&keys, groups)
    }

    fn plain(&self, mut keys: Vec<ArrayRef>) -> Result<Vec<ArrayRef>> {
        let entries = Entries::of(&keys[self.key]);
        keys[self.key] = entries.addresses(entries.of_rows, &self.listed)?;
        Ok(keys)
    }

    fn len(&self) -> usize {
        self.whole.as_ref().unwrap_or(&self.addresses).len()
    }

    fn bytes(&self) -> usize {
        size_of_val(&self.places[..]) + self.addresses.bytes() + self.whole.as_ref().map_or(0, |whole| whole.bytes())
    }

    fn take(&mut self) -> Result<Vec<ArrayRef>> {
        self.places = Vec::new();
        let addresses = self.addresses.take()?;
        let Some(whole) = &mut self.whole else { return Ok(addresses) };
        let mut keys = whole.take()?;
        keys[self.key] = take(&addresses[0], &keys[self.key], None)?;
        Ok(keys)
    }
}
