//! From SQL text to a logical plan that is read-only, exact and within its bound. It reads no data, and knows no ledger.
//!
//! A statement passes through the stages in this order:
//!
//! 1. [`parse`] reads it, and bounds its size. [`supported`] refuses what is not in its table.
//! 2. [`bind`] resolves its names, and types `$1` and so on.
//! 3. [`desugar`] rewrites the syntax that DataFusion's planner would misread. [`guessed_text`] refuses an order that a user's
//!    own table leaves in doubt.
//! 4. [`lower`] gives each operation in the plan its exact form, which is a kernel in [`exact`].
//! 5. [`watermark`] refuses a period that ends past W.
//! 6. [`optimise`] makes the plan quick.
//!
//! A new function gets a row in `supported/table.rs`. If DataFusion's own is missing or differs from PostgreSQL's, it also
//! gets a kernel in `exact`, which `lower/functions.rs` calls.

pub mod bind;
pub mod desugar;
pub mod error;
pub mod exact;
pub mod guessed_text;
pub mod lower;
pub mod optimise;
pub mod parse;
pub mod stop;
pub mod supported;
pub mod tables;
pub mod watermark;

pub use error::{Mistake, QueryError};
use exact::{NUMERIC, type_name, zone::Zone};
use tables::is_index_function;

/// The database and the schema that the tables are in.
pub const CATALOG: &str = "ledgerproof";
pub const SCHEMA: &str = "public";

/// Plans are walked recursively, so a thread that plans needs a deep stack. Only the pages that are touched cost memory.
pub const STACK_BYTES: usize = 64 << 20;
