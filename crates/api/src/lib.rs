//! What the server and its clients agree on: replies, headers, limits and CSV.

mod csv;
pub mod export;
pub mod rows;
pub mod status;
mod zone;

pub use csv::{Cells, Csv, csv_cell, inert, is_active};
pub use zone::{parse_zone, split_zone, zone_of};

/// The largest request body that is held in memory.
pub const MAX_BODY_BYTES: usize = 128 << 20;
/// The header of a reply that lists the title rows of the file that was sent.
pub const SKIPPED_LINES: &str = "skipped-lines";
/// The header of a reply that has the `count` of other funds in a limited analyst's books, and some as `fund`, like a query string.
pub const SKIPPED_FUNDS: &str = "skipped-funds";
/// The header of a package that has the `count` of its warnings, and the first as `warning`, like a query string.
pub const PACKAGE_WARNINGS: &str = "package-warnings";
/// The header in which `/v1/me` gives the ledger's revision. A change that repeats it cannot undo one made after that.
pub const LEDGER_REVISION: &str = "ledger-revision";
/// The header in which a client gives all attempts at one change the same random ID.
pub const CHANGE_ID: &str = "change-id";

/// The largest file of books or funds. Those are not held in memory.
pub const MAX_TABLE_BYTES: usize = 1 << 30;

/// The files that are attached to one explanation, together.
pub const MAX_ATTACHED_BYTES: usize = 32 << 20;

/// What became of the change with some [`CHANGE_ID`].
#[derive(Clone, Copy, Debug, PartialEq, serde::Serialize, serde::Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum ChangeState {
    /// The archive has it.
    Made,
    /// It is committed, and the archive does not have it yet.
    Waiting,
    /// It has not been committed, or that was long ago.
    Unknown,
}
