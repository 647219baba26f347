//! From SQL text to a logical plan that is read-only, exact and within its bound.
//!
//! `syntax` prepares the parsed statement, `functions` lets DataFusion's planner accept our types, `exactness` gives
//! every operation on them its exact form, and `limits` refuses constants past the watermark. `size` and `budget` bound
//! a statement. `rules` lists the optimisations, `narrowing` finds filters for the scans of a wide query, and `finish`
//! comes last. The other modules each mend, or refuse, one kind of thing that DataFusion would answer differently from
//! PostgreSQL.

mod budget;
mod conditions;
mod correlated;
pub(crate) mod exactness;
pub(crate) mod finish;
pub(crate) mod functions;
pub(crate) mod keys;
pub(crate) mod limits;
mod logic;
mod membership;
pub(crate) mod names;
pub(crate) mod narrowing;
mod refusals;
mod repeats;
pub(crate) mod rules;
pub(crate) mod size;
pub(crate) mod stars;
pub(crate) mod syntax;
mod texts;
mod times;
mod using;
mod windows;
