//! The first block at which each contract showed itself a token, or emitted an irregular or an undecoded event.
//!
//! Runs carry such a `fact`, unless their worker has `seen` an earlier one. A node that takes questions keeps all that
//! are `known` in a table of `first_blocks`.

mod fact;
mod first_blocks;
mod known;
mod seen;

pub use fact::{Emitter, Fact, Sign};
pub(crate) use first_blocks::keep_earliest;
pub use known::Emitted;
pub(crate) use known::Emitters;
pub use seen::SeenEmitters;

use crate::Family;
use corvid::Height;
use segment::Transfers;

/// At least each contract's first event with each of the family's signs, but for some that `seen` has from an earlier block.
pub fn facts(transfers: &Transfers, family: Family, seen: Option<&SeenEmitters>) -> Vec<Fact> {
    let mut facts = Vec::new();
    if family == Family::Balances {
        let mut first_rows = vec![Height::MAX; transfers.contracts.len()];
        transfers.rows.iter().rev().for_each(|row| first_rows[row.token as usize] = row.position.block);
        let tokens = transfers.contracts.iter().zip(first_rows).filter(|&(_, block)| block != Height::MAX);
        facts.extend(tokens.map(|(contract, block)| Fact::new(Emitter::new(contract), Sign::Token, block)));
        for event in &transfers.irregular {
            let (emitter, block) = (Emitter::new(&event.contract), event.position.block);
            facts.push(Fact::new(emitter, Sign::Irregular(event.form), block));
            facts.extend(event.is_of_token.then(|| Fact::new(emitter, Sign::Token, block)));
        }
    } else {
        let events = transfers.undecoded.iter();
        facts.extend(events.map(|it| Fact::new(Emitter::new(&it.contract), Sign::Undecoded, it.position.block)));
    }
    if let Some(seen) = seen {
        facts = seen.sift(family, &facts);
    }
    keep_earliest(&mut facts);
    facts
}
