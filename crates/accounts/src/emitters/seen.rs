//! What a worker has seen of each contract in signed blocks, so that its later runs need not list that again.
//!
//! It does not matter what became of the earlier block's run. No worker can have seen a block before a fact's very first
//! one, so every run that covers that block lists the fact. If no run does, the block is read from the stored events.

use super::{Fact, first_blocks::FirstBlocks};
use crate::Family;
use parking_lot::Mutex;
use std::sync::Arc;

/// That of balances, and those of the active decoder and the next.
const FAMILIES_KEPT: usize = 3;

/// Which events are undecoded depends on the version, so each family has its own table. The last used comes last.
#[derive(Default)]
pub struct SeenEmitters(Mutex<Vec<(Family, Arc<FirstBlocks>)>>);

impl SeenEmitters {
    /// Forgets everything, and frees the memory.
    pub fn clear(&self) {
        self.0.lock().clear();
    }

    /// Notes `facts`, and gives those that no earlier block is known to have shown.
    pub(crate) fn sift(&self, family: Family, facts: &[Fact]) -> Vec<Fact> {
        self.table(family).note(facts)
    }

    fn table(&self, family: Family) -> Arc<FirstBlocks> {
        let mut tables = self.0.lock();
        let table = tables.extract_if(.., |(own, _)| *own == family).next().map(|it| it.1).unwrap_or_default();
        if tables.len() == FAMILIES_KEPT {
            tables.remove(0);
        }
        tables.push((family, table.clone()));
        table
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::emitters::{Emitter, Sign};
    use corvid::Address;
    use ledger::DecoderVersion;

    #[test]
    fn only_what_an_earlier_block_has_shown_under_the_same_decoder_is_left_out() {
        let seen = SeenEmitters::default();
        let is_listed = |(block, decoder)| {
            let fact = Fact::new(Emitter::new(&Address::ZERO), Sign::Undecoded, block);
            seen.sift(Family::Undecoded(DecoderVersion(decoder)), &[fact]) == [fact]
        };
        // Block 50 is sealed again, as after a commit that failed.
        let steps = [(50, 1), (60, 1), (50, 1), (200, 2), (210, 2), (40, 1), (50, 1)];
        assert_eq!(steps.map(is_listed), [true, false, true, true, false, true, false]);
    }
}
