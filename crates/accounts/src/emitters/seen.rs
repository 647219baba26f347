//! What a worker has seen of each contract in signed blocks, so that its later files need not list that again.

use crate::FirstBlocks;
use corvid::{Height, PREFETCH_DISTANCE};
use ledger::{Contracts, DecoderVersion};
use parking_lot::Mutex;
use segment::{Emission, Emissions};

#[derive(Default)]
pub struct SeenEmitters {
    pub(crate) firsts: FirstBlocks,
    by_id: Mutex<ById>,
}

/// It turns most emissions away at one load each, before they are hashed and sought among the first blocks.
#[derive(Default)]
struct ById {
    contracts: Contracts,
    /// Which events are undecoded depends on it.
    decoder: DecoderVersion,
    /// Signs in the low byte. Above it, a block by which the contract had shown them all.
    seen: Vec<u64>,
}

impl SeenEmitters {
    /// Forgets everything, and frees the memory.
    pub fn clear(&self) {
        self.firsts.clear();
        *self.by_id.lock() = ById::default();
    }

    /// Notes the listed emissions, and gives at least those with a sign that no earlier block is known to have.
    pub(crate) fn sift(
        &self,
        Emissions { listed, contracts, .. }: &Emissions,
        decoder: DecoderVersion,
    ) -> Vec<Emission<u32>> {
        let ById { contracts: known, decoder: last, seen } = &mut *self.by_id.lock();
        if std::mem::replace(last, decoder) != decoder {
            seen.fill(0);
        }
        if !known.includes(contracts.version()) {
            // A ledger that has gone back gives its last IDs to other contracts.
            if !contracts.includes(known.version()) {
                seen.clear();
            }
            seen.resize(contracts.len() as usize, 0);
            *known = contracts.clone();
        }
        let mut news = Vec::new();
        for (nth, emission) in listed.iter().enumerate() {
            listed.get(nth + PREFETCH_DISTANCE).inspect(|later| corvid::prefetch(&seen[later.contract as usize]));
            if note(&mut seen[emission.contract as usize], emission.signs.0, emission.block) {
                news.push(*emission);
            }
        }
        news
    }
}

/// Whether `signs` may be news at `block`.
#[inline]
fn note(seen: &mut u64, signs: u8, block: Height) -> bool {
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
    use corvid::Address;
    use proptest::{collection::vec, prelude::*};
    use segment::Signs;

    proptest! {
        #[test]
        fn only_what_an_earlier_block_has_shown_is_turned_away(steps in vec((0..8usize, 0..2u32, 1..8u8, 0..9u64), 1..40)) {
            let dictionaries = [&[2, 1][..], &[1, 2], &[1, 2, 3]].map(|bytes| {
                let mut contracts = Contracts::default();
                contracts.extend(bytes.iter().copied().map(Address::repeat_byte));
                contracts
            });
            let (seen, mut all) = (SeenEmitters::default(), Vec::<(Address, u8, Height)>::new());
            for (nth, contract, signs, block) in steps {
                let contracts = dictionaries[nth.min(2)].clone();
                let (address, listed) = (*contracts.get(contract).unwrap(), vec![Emission { contract, signs: Signs(signs), block }]);
                let shown = all.iter().filter(|it| it.0 == address && it.2 < block).fold(0, |shown, it| shown | it.1);
                let news = seen.sift(&Emissions { listed, unlisted: Vec::new(), contracts }, DecoderVersion(0));
                prop_assert!(!news.is_empty() || signs & !shown == 0);
                all.push((address, signs, block));
            }
        }
    }
}
