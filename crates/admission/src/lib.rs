//! Shares a node among its users. `docs/limits.md` describes it as they see it.
//!
//! [`Turns`] decide whose work runs next, and a [`Budget`] how much memory or how many connections each may hold.
//! A [`Backstop`] acts on the memory that the process really has.

mod backstop;
mod budget;
mod turns;

pub use backstop::{Backstop, Gauge, Usage};
pub use budget::{Account, Budget, Held};
pub use turns::{Arrival, Limits, Turn, Turns};

use ledger::{Ledger, State, User};
use std::time::Duration;

/// How often work that is under way looks whether its user's token still stands.
const REVOCATION_INTERVAL: Duration = Duration::from_millis(250);

/// Nothing was done, and the same request may succeed a moment later.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("this node is busy: {0}. Ask again, or ask another")]
pub struct Busy(String);

/// Whether `user` has not been removed, given another token or deprived of a right.
pub fn is_current(state: &State, user: &User) -> bool {
    state.access.users.get(&user.name).is_some_and(|listed| listed.covers(user))
}

/// Returns once this node has learnt that the user's token is revoked.
pub async fn revocation(ledger: &dyn Ledger, user: &User) {
    while is_current(&ledger.view(), user) {
        tokio::time::sleep(REVOCATION_INTERVAL).await;
    }
}
