//! CSV that names its bound and is safe to open in a spreadsheet.

use crate::Stamp;
use bytes::Bytes;
use std::borrow::Cow;

/// The bound is the heading of a last, empty column: any reader takes that, and it is there with no rows too.
pub struct Csv {
    out: csv::Writer<Vec<u8>>,
    has_bound: bool,
}

impl Csv {
    pub fn new(columns: impl IntoIterator<Item = impl AsRef<str>>, bound: Option<Stamp>) -> Self {
        let mut csv = Self { out: csv::Writer::from_writer(Vec::new()), has_bound: bound.is_some() };
        csv.write(columns, bound.map(heading).as_deref());
        csv
    }

    /// There must be one cell for each column.
    pub fn row(&mut self, cells: impl IntoIterator<Item = impl AsRef<str>>) {
        self.write(cells, self.has_bound.then_some(""));
    }

    /// What was written since the last call.
    pub fn take(&mut self) -> Bytes {
        let written = std::mem::replace(&mut self.out, csv::Writer::from_writer(Vec::new()));
        written.into_inner().expect("a vector takes any write").into()
    }

    fn write(&mut self, cells: impl IntoIterator<Item = impl AsRef<str>>, last: Option<&str>) {
        let written = cells.into_iter().try_for_each(|cell| self.out.write_field(&*defused(cell.as_ref())));
        written.and_then(|()| self.out.write_record(last)).expect("a vector takes any write");
    }
}

fn heading(bound: Stamp) -> String {
    let standing = if bound.certified { "certified" } else { "provisional" };
    let block =
        bound.block.zip(bound.block_hash).map_or("no block".into(), |(block, hash)| format!("block {block} {hash}"));
    format!(
        "{standing} at {block} (funds version {}; decoder version {}) [{}]",
        bound.funds_version,
        bound.decoder_version,
        bound.pins()
    )
}

/// Puts an apostrophe before text that a spreadsheet would run as a formula. A negative number is left alone.
pub fn defused(cell: &str) -> Cow<'_, str> {
    let is_number = || {
        cell.strip_prefix('-')
            .is_some_and(|digits| digits.bytes().all(|c| b"0123456789.e-".contains(&c)) && cell.parse::<f64>().is_ok())
    };
    let is_formula = cell.starts_with(['\t', '\r']) || cell.trim_start().starts_with(['=', '+', '-', '@']);
    if is_formula && !is_number() { format!("'{cell}").into() } else { cell.into() }
}
