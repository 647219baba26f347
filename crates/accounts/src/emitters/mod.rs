//! The first block at which each contract showed itself a token, or emitted an irregular or an undecoded event.
//!
//! Workers `collect` each such `fact` for their runs, unless they have `seen` an earlier one. A node that takes questions keeps all that
//! are `known` in a table of `first_blocks`.

mod collect;
mod fact;
mod first_blocks;
mod known;
mod seen;

pub use collect::{FactCollector, facts};
pub use fact::{Emitter, Fact, Sign};
pub use known::Emitted;
pub(crate) use known::Emitters;
pub use seen::SeenEmitters;
