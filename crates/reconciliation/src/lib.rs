//! Matches a client's transactions with a fund's movements, and classes differences by rounding and value.
//!
//! It does no I/O. A cluster gives it the index's movements, and a replay the chain's. Its results are signed as they are,
//! so a change to a type or to a rule needs a new [`Version`]. `docs/internals/matching.md` states the rules.

mod amount;
mod materiality;
mod money;
mod rounding;
pub mod stop;
pub mod transactions;
mod verdict;
mod wallets;

pub use amount::Amount;
pub use materiality::{Assessed, Assessment, Class, Materiality, Policy, Total, Valuation, Worth, by_value};
pub use money::Money;
pub use rounding::{Parts, Rounding};
pub use verdict::Verdict;
pub use wallets::NamedWallets;

/// Of the rules. A certificate is checked and replayed under those by which it was made.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub enum Version {
    /// Those of 0.5.0.
    V1 = 1,
    /// Those of 0.6.0.
    V2,
    /// Those of 0.7.0.
    V3,
    #[default]
    V4,
}
