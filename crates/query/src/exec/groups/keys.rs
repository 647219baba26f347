//! Finds the group of each row, in the cheapest way that its keys allow.

use super::contracts::ContractNumbers;
use super::numbering::{Numbering, numbering};
use super::{Expr, columns_in, runs, values_of};
use crate::tables::encoded::EncodedRows;
use datafusion::arrow::array::{ArrayRef, Int32Array, RecordBatch, UInt32Array};
use datafusion::arrow::compute::{take, take_record_batch};
use datafusion::arrow::datatypes::{DataType, Field, FieldRef};
use datafusion::common::{Result, internal_err};
use ledger::Contracts;

pub(super) enum Key {
    OfRow(Expr),
    /// The scan works these out, as [`EncodedRows::keys`].
    OfRun(Expr),
    /// A scan's encoded contracts. Beside other keys, the contract's number stands for it.
    Contract(Box<ContractNumbers>),
}

impl Key {
    pub fn of_run(&self) -> Option<&Expr> {
        if let Self::OfRun(expr) = self { Some(expr) } else { None }
    }

    pub fn contract(listed: Contracts) -> Self {
        Self::Contract(ContractNumbers::new(listed).into())
    }
}

/// The groups of a batch's rows.
#[derive(Default)]
pub(super) struct Numbered {
    /// Each with its group and its end. There are none if the rows were numbered one by one.
    runs: Vec<(usize, usize)>,
    rows: Vec<usize>,
}

impl Numbered {
    pub fn runs(&self) -> Option<&[(usize, usize)]> {
        Some(&self.runs[..]).filter(|runs| !runs.is_empty())
    }

    pub fn rows(&mut self) -> &[usize] {
        if self.rows.is_empty() {
            self.runs.iter().for_each(|&(group, end)| self.rows.resize(end, group));
        }
        &self.rows
    }

    /// Takes the groups that it has to be those of runs with these ends.
    fn set_ends(&mut self, ends: impl DoubleEndedIterator<Item = usize>) {
        self.runs.extend(self.rows.drain(..).rev().zip(ends.rev()));
        self.runs.dedup_by_key(|(group, _)| *group);
        self.runs.reverse();
    }
}

pub(super) struct Keys {
    keys: Vec<Key>,
    /// There is none for no keys, or for a contract alone.
    table: Option<Box<dyn Numbering>>,
    /// The one plain column that all keys are made from, if there is just one.
    made_from: Option<usize>,
    pub groups: usize,
}

impl Keys {
    /// `fields` must have a [`numbering`], if there are any.
    pub fn new(keys: Vec<Key>, fields: &[FieldRef]) -> Self {
        let field = |(key, field): (&Key, &FieldRef)| match key {
            Key::Contract(_) => Field::new("contract", DataType::Int32, false).into(),
            _ => field.clone(),
        };
        let table = numbering(&Vec::from_iter(keys.iter().zip(fields).map(field)));
        let of_rows = keys.iter().map(|key| if let Key::OfRow(expr) = key { Some(expr) } else { None });
        let columns = columns_in(of_rows.collect::<Option<Vec<_>>>().unwrap_or_default());
        let made_from = columns.first().copied().filter(|_| columns.len() == 1);
        Self { table: table.filter(|_| !matches!(keys[..], [Key::Contract(_)])), keys, made_from, groups: 0 }
    }

    /// There must be some rows.
    pub fn number(&mut self, rows: &EncodedRows, numbered: &mut Numbered) -> Result<()> {
        let (keys, len) = (&mut self.keys[..], rows.plain.num_rows());
        numbered.runs.clear();
        numbered.rows.clear();
        self.groups = match (&mut self.table, keys) {
            (None, [Key::Contract(contracts)]) => {
                contracts.number(&rows.encoded.contracts, &mut numbered.rows)?;
                contracts.len()
            }
            (None, _) => {
                numbered.runs.push((0, len));
                1
            }
            (Some(table), keys) => {
                if rows.keys.len() == keys.len() {
                    table.number(&rows.keys, &mut numbered.rows)?;
                    numbered.set_ends(rows.encoded.runs.iter().map(|&(_, end)| end));
                } else if let Some(starts) = self.made_from.and_then(|column| runs::starts(&rows.plain, column)) {
                    table.number(
                        &of_rows(keys, &take_record_batch(&rows.plain, &starts)?.into())?,
                        &mut numbered.rows,
                    )?;
                    numbered.set_ends(starts.values()[1..].iter().map(|&end| end as usize).chain([len]));
                } else {
                    table.number(&of_rows(keys, rows)?, &mut numbered.rows)?;
                }
                table.len()
            }
        };
        Ok(())
    }

    pub fn is_one_contract(&self) -> bool {
        matches!(self.keys[..], [Key::Contract(_)])
    }

    /// Takes in the groups of `other`, and gives their numbers here. Both must be [one contract](Self::is_one_contract).
    pub fn merge(&mut self, mut other: Self) -> Result<Vec<usize>> {
        let ([Key::Contract(own)], [Key::Contract(other)]) = (&mut self.keys[..], &mut other.keys[..]) else {
            return internal_err!("only groups by contract are merged");
        };
        own.merge(other).inspect(|_| self.groups = own.len())
    }

    /// The keys of each row. No column may be encoded.
    pub fn values(&mut self, batch: &RecordBatch) -> Result<Vec<ArrayRef>> {
        of_rows(&mut self.keys, &batch.clone().into())
    }

    pub fn bytes(&self) -> usize {
        let bytes = |key: &Key| if let Key::Contract(contracts) = key { contracts.bytes() } else { 0 };
        self.table.as_ref().map_or(0, |table| table.bytes()) + self.keys.iter().map(bytes).sum::<usize>()
    }

    /// The keys of all groups, which it then forgets.
    pub fn take(&mut self) -> Result<Vec<ArrayRef>> {
        let mut columns = self.table.as_mut().map_or(Ok(Vec::new()), |table| table.take())?;
        for (nth, key) in self.keys.iter_mut().enumerate() {
            match (key, columns.get_mut(nth)) {
                (Key::Contract(contracts), Some(numbers)) => *numbers = take(&contracts.take()?, numbers, None)?,
                (Key::Contract(contracts), None) => columns.push(contracts.take()?),
                _ => {}
            }
        }
        self.groups = 0;
        Ok(columns)
    }
}

fn of_rows(keys: &mut [Key], rows: &EncodedRows) -> Result<Vec<ArrayRef>> {
    let mut of_runs = rows.keys.iter();
    let values = |key: &mut Key| match key {
        Key::OfRow(expr) => values_of(expr, &rows.plain),
        Key::OfRun(_) => {
            let mut runs = Vec::with_capacity(rows.plain.num_rows());
            (0..).zip(&rows.encoded.runs).for_each(|(nth, &(_, end))| runs.resize(end, nth));
            Ok(take(of_runs.next().expect("the scan was given this key"), &UInt32Array::from(runs), None)?)
        }
        Key::Contract(contracts) => {
            let mut numbers = Vec::new();
            contracts.number(&rows.encoded.contracts, &mut numbers)?;
            Ok(std::sync::Arc::new(Int32Array::from(Vec::from_iter(numbers.iter().map(|&it| it as i32)))) as _)
        }
    };
    keys.iter_mut().map(values).collect()
}
