//! From SQL text to a logical plan that is read-only, exact and within its bound.
//!
//! `syntax` prepares the parsed statement, `functions` lets DataFusion's planner accept our types, `exactness` gives
//! every operation on them its exact form, and `limits` refuses constants past the watermark. `narrowing`
//! finds filters for the scans of a wide query. `conditions`, `using` and `membership` mend what DataFusion would
//! answer differently from PostgreSQL.

mod conditions;
pub(crate) mod exactness;
pub(crate) mod functions;
pub(crate) mod limits;
mod membership;
pub(crate) mod names;
pub(crate) mod narrowing;
pub(crate) mod size;
pub(crate) mod syntax;
mod using;
