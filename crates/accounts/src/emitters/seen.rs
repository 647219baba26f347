//! What a worker has seen of each contract in signed blocks, so that its later runs need not list that again.
//!
//! It does not matter what became of the earlier block's run. No worker can have seen a block before a fact's very first
//! one, so every run that covers that block lists the fact. If no run does, the block is read from the stored events.

use super::{Fact, first_blocks::FirstBlocks};
use crate::Family;
use corvid::{Height, PREFETCH_DISTANCE};
use ledger::Contracts;
use parking_lot::Mutex;
use std::sync::Arc;

/// That of balances, and those of the active decoder and the next.
const FAMILIES_KEPT: usize = 3;

#[derive(Default)]
pub struct SeenEmitters {
    /// Which events are undecoded depends on the version, so each family has its own. The last used comes last.
    tables: Mutex<Vec<(Family, Arc<FirstBlocks>)>>,
    by_id: Mutex<ById>,
}

/// It turns most facts of balances away at one load each, before they are hashed and sought in a table.
#[derive(Default)]
struct ById {
    contracts: Contracts,
    /// Signs in the low byte. Above it, a block by which the contract had shown them all.
    seen: Vec<u64>,
}

/// That a contract with an ID showed a set of signs in a block.
#[derive(Clone, Copy)]
pub(super) struct Shown {
    pub id: u32,
    pub signs: u8,
    pub block: Height,
}

impl SeenEmitters {
    /// Forgets everything, and frees the memory.
    pub fn clear(&self) {
        self.tables.lock().clear();
        *self.by_id.lock() = ById::default();
    }

    /// Notes `listed`, and keeps at least those with a sign that no earlier block is known to have.
    pub(super) fn sift_listed(&self, contracts: &Contracts, listed: &mut Vec<Shown>) {
        let ById { contracts: known, seen } = &mut *self.by_id.lock();
        if !known.includes(contracts.version()) {
            // A ledger that has gone back gives its last IDs to other contracts.
            if !contracts.includes(known.version()) {
                seen.clear();
            }
            seen.resize(contracts.len() as usize, 0);
            *known = contracts.clone();
        }
        let mut kept = 0;
        for nth in 0..listed.len() {
            listed.get(nth + PREFETCH_DISTANCE).inspect(|later| corvid::prefetch(&seen[later.id as usize]));
            let shown = listed[nth];
            if note(&mut seen[shown.id as usize], shown) {
                listed[kept] = shown;
                kept += 1;
            }
        }
        listed.truncate(kept);
    }

    /// Notes `facts`, and gives those that no earlier block is known to have shown.
    pub(super) fn sift(&self, family: Family, facts: &[Fact]) -> Vec<Fact> {
        self.table(family).note(facts)
    }

    fn table(&self, family: Family) -> Arc<FirstBlocks> {
        let mut tables = self.tables.lock();
        let table = tables.extract_if(.., |(own, _)| *own == family).next().map(|it| it.1).unwrap_or_default();
        if tables.len() == FAMILIES_KEPT {
            tables.remove(0);
        }
        tables.push((family, table.clone()));
        table
    }
}

/// Whether it may be news.
#[inline]
fn note(seen: &mut u64, Shown { signs, block, .. }: Shown) -> bool {
    let (known, by) = (*seen as u8, *seen >> 8);
    if signs & !known == 0 && by < block {
        return false;
    }
    let by = if known & !signs == 0 { block } else { by.max(block) };
    *seen = by << 8 | u64::from(known | signs);
    true
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::emitters::{Emitter, Sign};
    use corvid::Address;
    use ledger::DecoderVersion;
    use proptest::{collection::vec, prelude::*};

    proptest! {
        #[test]
        fn only_what_an_earlier_block_has_shown_is_turned_away(steps in vec((0..8usize, 0..2u32, 1..8u8, 0..9u64), 1..40)) {
            let dictionaries = [&[2, 1][..], &[1, 2], &[1, 2, 3]].map(|bytes| {
                let mut contracts = Contracts::default();
                contracts.extend(bytes.iter().copied().map(Address::repeat_byte));
                contracts
            });
            let (seen, mut all) = (SeenEmitters::default(), Vec::<(Address, u8, Height)>::new());
            for (nth, id, signs, block) in steps {
                let contracts = &dictionaries[nth.min(2)];
                let (address, mut listed) = (*contracts.get(id).unwrap(), vec![Shown { id, signs, block }]);
                let shown = all.iter().filter(|it| it.0 == address && it.2 < block).fold(0, |shown, it| shown | it.1);
                seen.sift_listed(contracts, &mut listed);
                prop_assert!(!listed.is_empty() || signs & !shown == 0);
                all.push((address, signs, block));
            }
        }
    }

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
