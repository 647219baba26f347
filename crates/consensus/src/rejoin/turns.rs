//! Which members have let their turn pass: the others waited for them to start the ledger, and they did not. It is pure.
//!
//! Such a member may answer and be unable to call, or hear too few of the others. [`crate::rule`] does without it if it can.

use crate::types::MemberId;
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;
use tokio::time::Instant;

#[derive(Default)]
pub struct Turns {
    /// When the turn of each awaited member began.
    began: BTreeMap<MemberId, Instant>,
    missed: BTreeMap<MemberId, u32>,
}

impl Turns {
    /// Takes in whom a survey has left this member waiting for. A turn lasts `length`.
    pub fn note(&mut self, awaited: BTreeSet<MemberId>, length: Duration, now: Instant) {
        self.began.retain(|id, _| awaited.contains(id));
        for id in awaited {
            let began = self.began.entry(id).or_insert(now);
            if now - *began >= length {
                *began = now;
                *self.missed.entry(id).or_default() += 1;
            }
        }
    }

    pub fn missed_by(&self, id: MemberId) -> u32 {
        self.missed.get(&id).copied().unwrap_or(0)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_turn_is_missed_only_by_a_member_that_was_awaited_all_through_it() {
        let (mut turns, began, second) = (Turns::default(), Instant::now(), Duration::from_secs(1));
        for nth in 0..14 {
            let awaited = if nth % 5 == 0 { [1].into() } else { [1, 2].into() };
            turns.note(awaited, 6 * second, began + nth * second);
        }
        assert_eq!([1, 2, 3].map(|id| turns.missed_by(id)), [2, 0, 0]);
    }
}
