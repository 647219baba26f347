//! An answer, and the formats that it is sent in.

mod ending;
mod export;
mod json;

pub use api::{Csv, csv_cell};
pub(crate) use ending::Ending;

use crate::{QueryError, Stamp};
use datafusion::arrow::array::{Array, ArrayRef, AsArray, RecordBatch, StringArray};
use datafusion::arrow::datatypes::{DataType, SchemaRef};
use futures::{future::BoxFuture, stream::BoxStream};
use ledger::warning::{self, Warning};
use sql::exact::type_name;
use sql::exact::{convert::convert, is_ours, time::texts, zone::Zone};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

/// Dropping it cancels the query. If the stream ends without an error, the answer is whole.
pub struct Answer {
    pub bound: Stamp,
    /// Tell [`crate::NUMERIC`], [`crate::ADDRESS`] and [`crate::HASH`] by their types, and read them with [`text`].
    pub columns: SchemaRef,
    pub batches: BoxStream<'static, Result<RecordBatch, QueryError>>,
    pub findings: Findings,
    /// Only a file waits for it.
    pub(crate) ending: BoxFuture<'static, Result<Ending, QueryError>>,
    pub(crate) threads: tokio::runtime::Handle,
    /// Whether it has so few rows that its JSON is written on the caller's thread.
    pub(crate) is_small: bool,
    pub(crate) json_bytes: usize,
    pub(crate) memory: admission::Account,
}

/// What a session has found in the rows that it has read so far, whether or not they are in its answer.
#[derive(Clone, Default)]
pub struct Findings {
    negative_balance: Arc<AtomicBool>,
}

impl Findings {
    pub(crate) fn note_negative_balance(&self) {
        self.negative_balance.store(true, Relaxed);
    }

    pub fn warning(&self) -> Option<Warning> {
        self.negative_balance.load(Relaxed).then_some(Warning::ReadNegativeBalance)
    }
}

impl Answer {
    /// They are all known once its rows have ended.
    fn warnings(&self) -> Vec<String> {
        warning::lines(warning::of_bound(&self.bound).into_iter().chain(self.findings.warning()))
    }
}

/// Any column as text: numbers in plain decimal, bytes in `0x` hex, times in RFC 3339, intervals as PostgreSQL
/// writes them, and lists in JSON.
pub fn text(column: &ArrayRef) -> Result<StringArray, QueryError> {
    let text = match column.data_type() {
        ours if is_ours(ours) => convert(column, &DataType::Utf8)?,
        DataType::Time64(_) | DataType::Duration(_) | DataType::Interval(_) => return texts(column, &Zone::default()),
        DataType::List(_) => return json::lists(column.as_list()),
        _ => sql::exact::convert::strict_cast(column, &DataType::Utf8)?,
    };
    Ok(text.as_string::<i32>().clone())
}
