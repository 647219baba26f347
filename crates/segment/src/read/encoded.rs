//! Gathers the rows that a scan picks from one page after another, until they are worth handing on.

use super::{Picked, Scan, Wanted};
use crate::error::bad;
use crate::events::ContractCodes;
use crate::{Damage, batch};
use arrow::array::{RecordBatch, RecordBatchOptions};
use arrow::{compute::concat_batches, datatypes::SchemaRef};
use corvid::Height;
use scalars::narrow::Narrow;
use std::sync::Arc;

/// Batches are joined until they have this many rows, since each one costs as much as hundreds of rows.
const FEW_ROWS: usize = 1024;
/// Or this many bytes, since a thousand huge events would not fit one batch.
const FEW_BYTES: usize = 4 << 20;
/// Encoded columns are joined with no copy, and so many rows of them still fit in a core's cache.
const FEW_ENCODED_ROWS: usize = 8192;

/// The columns that a scan gives in an encoded form, whether or not its projection has them too.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Encodings {
    /// The blocks at which a new run of rows must begin, rising. A page with none inside it is one run, and costs less.
    pub runs: Option<Vec<Height>>,
    pub contracts: bool,
    /// Only for a table that has [such a column](crate::Table::amounts).
    pub amounts: bool,
}

/// Those columns for the rows of one batch. What was not asked for is empty.
#[derive(Default)]
pub struct Encoded {
    /// Runs of rows, none empty. Each has its end, and a block that none of [`Encodings::runs`] parts from its rows' own.
    pub runs: Vec<(Height, usize)>,
    pub contracts: ContractCodes,
    pub amounts: Narrow,
}

pub(super) struct Gathered {
    scan: Arc<Scan>,
    schema: SchemaRef,
    filters: Vec<Wanted>,
    encodings: Encodings,
    pub rows: usize,
    batches: Vec<RecordBatch>,
    encoded: Encoded,
}

impl Gathered {
    pub fn new(scan: Arc<Scan>, filters: Vec<Wanted>, encodings: Encodings) -> Self {
        let schema = batch::schema(&scan);
        Self { scan, schema, filters, encodings, rows: 0, batches: Vec::new(), encoded: Encoded::default() }
    }

    /// Adds those that pass the filters. All must belong to the scan's table.
    pub fn add(&mut self, picked: Picked<'_>) -> Result<(), Damage> {
        let (page, numbers) = (picked.page, &batch::passing(&self.filters, picked)?[..]);
        if numbers.is_empty() {
            return Ok(());
        }
        if !self.scan.projection.is_empty() {
            self.batches.push(batch::of_events(&self.scan, &self.schema, Picked { numbers, ..picked })?);
        }
        let room = if self.rows == 0 { self.least_rows() + 2 * numbers.len() } else { 0 };
        let Encoded { runs, contracts, amounts } = &mut self.encoded;
        if self.encodings.runs.is_some() {
            runs.extend(page.block_runs(numbers).map(|(block, end)| (block, self.rows + end)));
        }
        if self.encodings.contracts {
            contracts.entries.reserve(room);
            contracts.ids.reserve(room);
            page.add_contracts(numbers, contracts);
        }
        if self.encodings.amounts {
            amounts.values.reserve(room);
            page.add_amounts(numbers, amounts).ok_or_else(|| bad("amounts"))?;
        }
        self.rows += numbers.len();
        Ok(())
    }

    fn least_rows(&self) -> usize {
        match self.scan.projection.is_empty() && self.encodings != Encodings::default() {
            _ if self.scan.is_limited => 1,
            true => FEW_ENCODED_ROWS,
            false => FEW_ROWS,
        }
    }

    pub fn is_enough(&self) -> bool {
        self.rows >= self.least_rows()
            || self.batches.iter().map(RecordBatch::get_array_memory_size).sum::<usize>() >= FEW_BYTES
    }

    pub fn take(&mut self) -> Result<(RecordBatch, Encoded), Damage> {
        let (mut batches, rows) = (std::mem::take(&mut self.batches), std::mem::take(&mut self.rows));
        let counted = RecordBatchOptions::new().with_row_count(Some(rows));
        let batch = match batches.len() {
            0 => RecordBatch::try_new_with_options(self.schema.clone(), Vec::new(), &counted),
            1 => Ok(batches.remove(0)),
            _ => concat_batches(&self.schema, &batches),
        };
        Ok((batch.map_err(|error| Damage(error.to_string()))?, std::mem::take(&mut self.encoded)))
    }
}
