//! Matches a client's transactions with a fund's movements, and classes differences by rounding and value.
//!
//! It does no I/O. A cluster gives it the index's movements, and a replay the chain's. Its results are signed as they are,
//! so a change to a type or to a rule changes the format of certificates. `docs/internals/matching.md` states the rules.

mod amount;
mod materiality;
mod money;
mod rounding;
pub mod transactions;

pub use amount::Amount;
pub use materiality::{Assessed, Assessment, Class, Materiality, Policy, Total, Valuation, by_value};
pub use money::Money;
pub use rounding::Rounding;
