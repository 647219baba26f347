//! From an exact plan to a quick one that gives the same rows in every run.
//!
//! `ties` settles the order of rows first, `passes` then runs the optimisations that `rules` lists, and `finish` comes last.

mod budget;
pub(crate) mod correlated;
pub mod finish;
pub(crate) mod guards;
pub mod keys;
mod opaque;
mod orders;
pub mod passes;
mod postponing;
mod predicate_pushdown;
pub(crate) mod repeats;
pub mod rules;
pub(crate) mod subquery_guards;
pub mod ties;
mod unions;
