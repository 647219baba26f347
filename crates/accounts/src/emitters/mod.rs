//! The first block at which each contract showed itself a token, or emitted an irregular or an undecoded event.
//!
//! Workers `collect` each such `fact` for their runs, unless they have `seen` an earlier one. A node that takes questions keeps all that
//! are `known` among its `first_blocks`. It begins with the stored `table`, and goes on to `follow` the runs.

mod collect;
mod fact;
mod first_blocks;
mod follow;
mod known;
mod seen;
pub(crate) mod table;

pub use collect::{FactCollector, facts};
pub use fact::{Emitter, Fact, Sign};
pub use known::Emitted;
pub(crate) use known::Emitters;
pub use seen::SeenEmitters;
pub use table::tables_owed;
