//! Exact, read-only SQL over one pinned view of the ledger. `docs/sql.md` describes it as users see it.
//!
//! A [`Bound`] is the block that an answer ends at. An [`Engine`] pins one as a [`Snapshot`], and a [`Session`] over
//! that plans statements (`plan`), reads `tables`, runs wide scans where their data is (`scatter`), and gives an
//! [`Answer`] to `render`. [`supported`] lists the SQL that it takes, `exact` has the number type, and `memory` the
//! limit that all queries share.

mod at;
mod bound;
mod engine;
mod error;
mod exact;
mod fences;
mod gaps;
mod groups;
mod memory;
mod plan;
mod recursion;
mod render;
mod scatter;
mod session;
mod snapshot;
mod stop;
mod supervision;
pub mod supported;
mod tables;
mod threads;

pub use at::At;
pub use bound::{Ask, Bound};
pub use engine::{Config, Engine};
pub use error::{Mistake, QueryError};
pub use exact::interval::{intervals, postgres_interval};
pub use exact::{ADDRESS, HASH, NUMERIC, float::postgres_float, time::postgres_time, zone::Zone};
pub use gaps::{Examine, GapCursor, GapPage, GapRow, reported_gaps};
pub use ledger::Stamp;
pub use memory::waits::{DiskWait, DiskWaits};
pub use plan::parsing::{hold_tree, parse, tree_bytes};
pub use plan::watermark::Horizon;
pub use plan::{lists, names::normalized, parameters::Type as ParamType, syntax::Param, walk};
pub use render::{Answer, Csv, csv_cell, text, type_name};
pub use session::{Session, Sql};
pub use snapshot::Snapshot;
pub use tables::index::{Cells, HoldingsSource, List, Listed, Owner, is_index_function};
pub use tables::registries::Extra;

/// The database and the schema that the tables are in.
pub const CATALOG: &str = "ledgerproof";
pub const SCHEMA: &str = "public";
