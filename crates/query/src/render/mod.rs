//! An answer, and the formats that it is sent in.

mod ending;
mod export;
mod json;

pub use api::{Csv, csv_cell, inert, is_active};
pub(crate) use ending::Ending;

use crate::{QueryError, Stamp};
use datafusion::arrow::array::{Array, ArrayRef, AsArray, RecordBatch, StringArray};
use datafusion::arrow::datatypes::{DataType, SchemaRef};
use futures::future::{BoxFuture, OptionFuture};
use futures::stream::BoxStream;
use ledger::warning::{self, Warning};
use sql::exact::type_name;
use sql::exact::{convert::convert, is_ours, time::texts, zone::Zone};

/// Dropping it cancels the query. If the stream ends without an error, the answer is whole.
pub struct Answer {
    pub bound: Stamp,
    /// Tell [`crate::NUMERIC`], [`crate::ADDRESS`] and [`crate::HASH`] by their types, and read them with [`text`].
    pub columns: SchemaRef,
    pub batches: BoxStream<'static, Result<RecordBatch, QueryError>>,
    pub warnings: Warnings,
    /// Only a file waits for it.
    pub(crate) ending: BoxFuture<'static, Result<Ending, QueryError>>,
    pub(crate) threads: tokio::runtime::Handle,
    /// Whether it has so few rows that its JSON is written on the caller's thread.
    pub(crate) is_small: bool,
    pub(crate) json_bytes: usize,
    pub(crate) memory: admission::Account,
}

/// An answer's warnings, beside those of its bound. They are the same whenever they are taken.
#[derive(Default)]
pub struct Warnings {
    pub(crate) own: Option<BoxFuture<'static, Result<Vec<Warning>, QueryError>>>,
    /// To take them before the last row would read a list of movements twice.
    pub come_last: bool,
}

impl Warnings {
    /// Gives them once, and none after that.
    pub async fn take(&mut self) -> Result<Vec<Warning>, QueryError> {
        OptionFuture::from(self.own.take()).await.unwrap_or(Ok(Vec::new()))
    }

    /// In words, after those of the bound.
    async fn lines(&mut self, bound: &Stamp) -> Result<Vec<String>, QueryError> {
        Ok(warning::lines(warning::of_bound(bound).into_iter().chain(self.take().await?)))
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
