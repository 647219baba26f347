//! The formats of earlier releases, which are only ever turned into today's. `docs/internals/segment-format.md` has them.
//!
//! Both are Parquet, and its library reads them. Format 1 has a row for each block, and format 2 one for each page.
//! Nothing is checked here that reading the new file checks.

mod events;
pub mod pages;
mod records;

use crate::Damage;
use crate::error::bad;
use crate::pages::{Content, Scope};
use arrow::array::{Array, ArrayRef, AsArray, RecordBatch};
use arrow::datatypes::{ArrowPrimitiveType, Int32Type, Int64Type};
use bytes::Bytes;
use corvid::{B256, Height};
use parquet::arrow::arrow_reader::ParquetRecordBatchReaderBuilder;

/// Rows read at once. One of format 2 takes half a megabyte.
const BATCH_ROWS: usize = 8;

pub fn is_end_of_file(tail: &[u8]) -> bool {
    tail.ends_with(b"PAR1")
}

/// A records or events file in today's format. Outcomes are made again from the events.
pub fn convert(file: &Bytes, content: Content, scope: Scope) -> Result<Bytes, Damage> {
    match content {
        Content::Records => records::convert(file, scope),
        Content::Events => events::convert(file, scope),
        _ => Err(damage()),
    }
}

pub fn damage() -> Damage {
    bad("file of an earlier release")
}

fn each_row(file: &Bytes, mut visit: impl FnMut(Row<'_>) -> Option<()>) -> Result<(), Damage> {
    let mut read = || {
        for batch in
            ParquetRecordBatchReaderBuilder::try_new(file.clone()).ok()?.with_batch_size(BATCH_ROWS).build().ok()?
        {
            let batch = batch.ok()?;
            (0..batch.num_rows()).try_for_each(|row| visit(Row(&batch, row)))?;
        }
        Some(())
    };
    read().ok_or_else(damage)
}

struct Row<'a>(&'a RecordBatch, usize);

impl<'a> Row<'a> {
    fn number<T: ArrowPrimitiveType>(&self, name: &str) -> Option<T::Native> {
        Some(self.0.column_by_name(name)?.as_primitive_opt::<T>()?.value(self.1))
    }

    /// `None` in format 1.
    fn first_block(&self) -> Option<Height> {
        Some(self.number::<Int64Type>("first_block")? as u64)
    }

    fn word_bytes(&self) -> Option<&'a [u8]> {
        Some(self.0.column_by_name("word_bytes")?.as_binary_opt::<i32>()?.value(self.1))
    }

    fn hash(&self, name: &str) -> Option<B256> {
        self.0.column_by_name(name)?.as_fixed_size_binary_opt()?.value(self.1).try_into().ok()
    }

    /// The values of all rows, and the places of this one's.
    fn list(&self, name: &str) -> Option<(&'a ArrayRef, std::ops::Range<usize>)> {
        let list = self.0.column_by_name(name)?.as_list_opt::<i32>()?;
        Some((list.values(), list.offsets()[self.1] as usize..list.offsets()[self.1 + 1] as usize))
    }

    fn numbers(&self, name: &str) -> Option<impl Iterator<Item = u32> + use<'a>> {
        let (values, own) = self.list(name)?;
        Some(values.as_primitive_opt::<Int32Type>()?.values().get(own)?.iter().map(|&it| it as u32))
    }

    fn strings<const N: usize>(&self, name: &str) -> Option<std::slice::Iter<'a, [u8; N]>> {
        let (values, own) = self.list(name)?;
        let values = values.as_fixed_size_binary_opt().filter(|it| it.value_data().len() == it.len() * N)?;
        Some(values.value_data().as_chunks().0.get(own)?.iter())
    }
}
