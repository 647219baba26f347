//! Runs exact, read-only SQL over one pinned view of the ledger. `docs/sql.md` describes it as users see it.
//!
//! A [`Bound`] is the block that an answer ends at. An [`Engine`] pins one as a [`Snapshot`], and a [`Session`] over
//! that plans statements with the crate [`sql`], reads `tables`, runs the plan here (`exec`) or where its data is
//! (`distributed`), and gives an [`Answer`] to `render`. `memory` has the limit that all queries share.

#![cfg_attr(test, allow(clippy::disallowed_methods))]

mod at;
mod bound;
mod distributed;
mod engine;
mod every;
mod exec;
mod extent;
mod gaps;
mod memory;
mod render;
mod session;
mod snapshot;
mod supervision;
mod tables;
mod threads;

pub use at::At;
pub use bound::{Ask, Bound};
pub use engine::{Config, Engine};
pub use every::{Every, Interval};
pub use extent::{Edge, Extent};
pub use gaps::{Examine, GapCursor, GapPage, GapRow, reported_gaps};
pub use ledger::Stamp;
pub use memory::waits::{DiskWait, DiskWaits};
pub use render::{Answer, Csv, Warnings, csv_cell, inert, is_active, text};
pub use session::{Session, Sql};
pub use snapshot::Snapshot;
pub use sql::bind::{names::normalized, parameters::Type as ParamType};
pub use sql::desugar::{Param, lists};
pub use sql::exact::interval::{intervals, postgres_interval};
pub use sql::exact::{ADDRESS, HASH, NUMERIC, float::postgres_float, time::postgres_time, type_name, zone::Zone};
pub use sql::parse::{hold_tree, parse, tree_bytes, walk};
pub use sql::{CATALOG, Mistake, QueryError, SCHEMA, supported, tables::is_index_function, watermark::Horizon};
pub use supervision::revocation;
pub use tables::breaks::{BreaksScan, BreaksSource};
pub use tables::index::{Cells, HoldingsSource, List, Listed, Owner};
pub use tables::registries::Extra;
