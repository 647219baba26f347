//! From SQL text to a logical plan that is read-only, exact and within its bound.
//!
//! `parsing` reads a statement, `binder` resolves its names, `parameters` types `$1` and so on, `syntax` prepares the
//! rest of it, and `functions` lets DataFusion's planner accept our types.
//! `exactness` gives every operation on them its exact form with the types that `coercion` chooses, and `watermark`
//! refuses periods that end past W. `size`, `expansion` and `budget` bound a statement. `ties` makes its rows the
//! same in every run, `rules` lists the optimisations, `narrowing` finds filters for the scans of a wide query, and
//! `finish` comes last. Most other modules each mend, or refuse, one kind of thing that DataFusion would answer
//! differently from PostgreSQL.

pub(crate) mod announced;
pub(crate) mod binder;
mod budget;
pub(crate) mod coercion;
mod conditions;
mod correlated;
pub(crate) mod ctes;
mod dialect;
pub(crate) mod exactness;
mod expansion;
pub(crate) mod finish;
mod floats;
mod formats;
pub(crate) mod functions;
mod guards;
mod intervals;
pub(crate) mod keys;
mod lineage;
pub mod lists;
pub(crate) mod lookups;
mod membership;
mod moves;
pub(crate) mod names;
pub(crate) mod narrowing;
pub(crate) mod numerics;
mod opaque;
pub(crate) mod parameters;
pub(crate) mod parsing;
pub(crate) mod passes;
mod postponing;
mod refusals;
mod repeats;
pub(crate) mod rules;
pub(crate) mod size;
mod spellings;
pub(crate) mod syntax;
mod texts;
pub(crate) mod ties;
pub(crate) mod times;
mod twins;
pub(crate) mod using;
pub(crate) mod values;
pub mod walk;
pub(crate) mod watermark;
pub(crate) mod widths;
mod windows;
pub(crate) mod zones;
