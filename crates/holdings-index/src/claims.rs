//! The way from a wallet to the definitions that ever own it.
//!
//! It points into the definitions' own stakes, at about 16 bytes a wallet. It is kept in layers, of which a successor
//! shares all but the smallest, so that a small import costs little however many wallets there are.

use crate::definition::{Definition, Key, end_of};
use corvid::{Address, Span, prefetch};
use foldhash::HashMap;
use itertools::Itertools;
use ledger::Ownership;
use segment::Watch;
use std::sync::Arc;

/// A layer is merged with the newer ones unless it has this many times their claims, and this many at least.
const LAYER_RATIO: usize = 4;
const SMALLEST_LAYER: usize = 4096;

/// Wallets that are looked up together.
const BATCH: usize = 256;

/// The number of a definition that a layer has, and the roster no longer does.
const REPLACED: u32 = u32::MAX;

/// The blocks over which one of a roster's definitions owns a wallet.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Claim {
    pub definition: u32,
    pub blocks: Span,
    /// The stakes that it stands for. Only a narrowed fund's claim has several.
    pub times: u32,
}

impl Claim {
    #[inline]
    pub fn new(definition: u32, stake: &Ownership) -> Self {
        Self { definition, blocks: Span::new(stake.from_block, end_of(stake)), times: 1 }
    }
}

/// Few of the addresses looked up are claimed, and a filter turns the others away.
#[derive(Default)]
pub struct Claims {
    pub watch: Arc<Watch>,
    /// No wallet has more claims.
    pub most_on_one: usize,
    /// The largest first, each with the roster's numbers of its definitions.
    layers: Vec<(Arc<Layer>, Vec<u32>)>,
}

/// A hash table of some definitions' stakes.
struct Layer {
    owners: Vec<(Key, Arc<[Ownership]>)>,
    /// By bucket.
    slots: Vec<Slot>,
    /// For each equal part of the hashes' range, the first slot at or above it.
    buckets: Vec<u32>,
    most_on_one: usize,
}

#[derive(Clone, Copy, Default)]
struct Slot {
    /// The low bits of the wallet's hash.
    tag: u32,
    owner: u32,
    stake: u32,
}

#[inline(always)]
fn hash(wallet: &Address) -> u64 {
    segment::Key::Address(*wallet).fingerprint()
}

fn wallets_of(definition: &Definition) -> impl Iterator<Item = Address> {
    definition.stakes.iter().map(|stake| stake.wallet)
}

impl Claims {
    /// The claims of `definitions`, with the work that is already done for those of them that `self` has.
    pub fn successor(&self, definitions: &[Arc<Definition>]) -> Self {
        let size = |numbers: &[u32]| -> usize {
            numbers.iter().filter_map(|&nth| definitions.get(nth as usize)).map(|it| it.stakes.len()).sum()
        };
        let mut numbers: HashMap<Key, u32> = definitions.iter().map(|it| it.key).zip(0..).collect();
        let mut renumber = |(key, _): &(Key, _)| numbers.remove(key).unwrap_or(REPLACED);
        let mut layers: Vec<(Arc<Layer>, Vec<u32>)> =
            self.layers.iter().map(|(it, _)| (it.clone(), it.owners.iter().map(&mut renumber).collect())).collect();
        let mut is_new = vec![true; definitions.len()];
        layers
            .iter()
            .flat_map(|it| &it.1)
            .filter(|&&nth| nth != REPLACED)
            .for_each(|&nth| is_new[nth as usize] = false);
        let mut fresh = is_new.into_iter().positions(|is_new| is_new).map(|nth| nth as u32).collect_vec();

        let watch = if self.watch.has_room_for(size(&fresh)) {
            let mut watch = Watch::clone(&self.watch);
            watch.extend(fresh.iter().flat_map(|&nth| wallets_of(&definitions[nth as usize])));
            watch
        } else {
            let mut watch = Watch::with_room(definitions.iter().map(|it| it.stakes.len()).sum());
            watch.extend(definitions.iter().flat_map(|it| wallets_of(it)));
            watch
        };
        let mostly_replaced = layers.extract_if(.., |(layer, numbers)| 2 * size(numbers) < layer.slots.len());
        fresh.extend(mostly_replaced.flat_map(|(_, numbers)| numbers));
        while let Some((_, numbers)) = layers.pop_if(|it| size(&it.1) <= SMALLEST_LAYER.max(LAYER_RATIO * size(&fresh)))
        {
            fresh.extend(numbers);
        }
        fresh.retain(|&nth| nth != REPLACED);
        let owners = fresh.iter().map(|&nth| &definitions[nth as usize]).map(|it| (it.key, it.stakes.clone()));
        layers.push((Arc::new(Layer::new(owners.collect())), fresh));
        Self { watch: watch.into(), most_on_one: layers.iter().map(|it| it.0.most_on_one).sum(), layers }
    }

    /// Gives `each` the claims on each of `wallets` that has any, in order, under its place among them.
    ///
    /// It goes in passes, each of which prefetches what the next one needs.
    pub fn on_each<'a>(
        &self,
        wallets: impl ExactSizeIterator<Item = &'a Address>,
        mut each: impl FnMut(usize, &[Claim]),
    ) {
        let (mut wallets, mut claims) = (wallets.enumerate(), Vec::new());
        let mut passed = [(0, 0, &Address::ZERO); BATCH];
        // The stakes whose tags match: each with its place in `passed` and its definition.
        let mut matches = Vec::<(usize, u32, &Ownership)>::with_capacity(BATCH.min(wallets.len()));
        while wallets.len() > 0 && self.most_on_one > 0 {
            let (len, mut count) = (BATCH.min(wallets.len()), 0);
            for (own, (nth, wallet)) in passed.iter_mut().zip(&mut wallets) {
                *own = (nth, hash(wallet), wallet);
                prefetch(self.watch.word_of(own.1));
            }
            for nth in 0..len {
                passed[count] = passed[nth];
                count += usize::from(self.watch.may_have(passed[nth].1));
            }
            let passed = &passed[..count];
            matches.clear();
            for (layer, numbers) in &self.layers {
                let buckets = &mut [&[][..]; BATCH][..count];
                buckets.iter_mut().zip(passed).for_each(|(bucket, it)| *bucket = layer.bucket(it.1));
                buckets.iter().filter_map(|bucket| bucket.first().zip(bucket.last())).for_each(|(first, last)| {
                    prefetch(&first.tag);
                    prefetch(&last.stake);
                });
                for (place, bucket) in buckets.iter().enumerate() {
                    for slot in bucket.iter().filter(|slot| slot.tag == passed[place].1 as u32) {
                        let stake = &layer.owners[slot.owner as usize].1[slot.stake as usize];
                        prefetch(stake);
                        matches.push((place, numbers[slot.owner as usize], stake));
                    }
                }
            }
            matches.retain(|&(place, definition, stake)| definition != REPLACED && stake.wallet == *passed[place].2);
            if self.layers.len() > 1 {
                matches.sort_by_key(|&(place, ..)| place);
            }
            for same in matches.chunk_by(|a, b| a.0 == b.0) {
                claims.clear();
                claims.extend(same.iter().map(|&(_, definition, stake)| Claim::new(definition, stake)));
                each(passed[same[0].0].0, &claims);
            }
        }
    }
}

impl Layer {
    fn new(owners: Vec<(Key, Arc<[Ownership]>)>) -> Self {
        let count = owners.iter().map(|(_, stakes)| stakes.len()).sum::<usize>();
        let parts = count / 2 + 1;
        let all = || {
            (0..).zip(&owners).flat_map(|(owner, (_, stakes))| {
                (0..).zip(stakes.iter()).map(move |(stake, it)| {
                    let hash = hash(&it.wallet);
                    (part(hash, parts), Slot { tag: hash as u32, owner, stake })
                })
            })
        };
        // A counting sort. While the slots are placed, a bucket's start stands where its end will.
        let (mut buckets, mut slots) = (vec![0u32; parts + 2], vec![Slot::default(); count]);
        all().for_each(|(nth, _)| buckets[nth + 2] += 1);
        (2..buckets.len()).for_each(|nth| buckets[nth] += buckets[nth - 1]);
        all().for_each(|(nth, slot)| {
            slots[buckets[nth + 1] as usize] = slot;
            buckets[nth + 1] += 1;
        });
        buckets.pop();
        let mut most_on_one = 0;
        for &[start, end] in buckets.array_windows() {
            let bucket = &mut slots[start as usize..end as usize];
            if bucket.len() > most_on_one {
                bucket.sort_by_key(|slot| slot.tag);
                most_on_one = bucket.chunk_by(|a, b| a.tag == b.tag).map(<[_]>::len).fold(most_on_one, usize::max);
            }
        }
        Self { owners, slots, buckets, most_on_one }
    }

    #[inline(always)]
    fn bucket(&self, hash: u64) -> &[Slot] {
        let nth = part(hash, self.buckets.len() - 1);
        &self.slots[self.buckets[nth] as usize..self.buckets[nth + 1] as usize]
    }
}

/// Which of `count` equal parts of its range a hash is in.
#[inline]
pub fn part(hash: u64, count: usize) -> usize {
    ((u128::from(hash) * count as u128) >> 64) as usize
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::definition::Name;
    use ledger::Funds;

    fn wallet(nth: usize) -> Address {
        Address::left_padding_from(&nth.to_be_bytes())
    }

    #[test]
    fn after_each_import_the_claims_are_the_registrys_and_a_small_one_keeps_the_large_layer() {
        let (mut funds, mut claims) = (Funds::default(), Claims::default());
        let imports = [
            ("giant", 0..40_000, false),
            ("oak", 10..20, true),
            ("elm", 39_000..45_000, true),
            ("oak", 15..30, true),
            ("ash", 44_990..45_010, true),
            ("oak", 10..20, true),
            ("giant", 5..12, false),
            ("elm", 0..70_000, false),
        ];
        let sought = (0..71_000).map(wallet).collect_vec();
        for (name, wallets, keeps_first_layer) in imports {
            let stake = |nth| Ownership { wallet: wallet(nth), from_block: nth as u64, to_block: None };
            let version = funds.import([(name.into(), wallets.map(stake).collect())].into());
            let define = |(name, since): (&str, _)| Definition::new(Name::Fund { name: name.into(), since }, &funds);
            let definitions = funds.names(version).filter_map(define).map(Arc::new).collect_vec();
            let next = claims.successor(&definitions);
            assert_eq!(
                claims.layers.first().is_some_and(|it| Arc::ptr_eq(&it.0, &next.layers[0].0)),
                keeps_first_layer
            );
            claims = next;

            let (mut found, mut expected) = (Vec::new(), Vec::new());
            claims.on_each(sought.iter(), |nth, claims| found.extend(claims.iter().sorted().map(|&it| (nth, it))));
            for (definition, owner) in (0..).zip(&definitions) {
                let blocks = owner.stakes.iter().map(|stake| Span::new(stake.from_block, u64::MAX));
                expected.extend(blocks.map(|blocks| (blocks.start as usize, Claim { definition, blocks, times: 1 })));
            }
            assert!(found.into_iter().eq(expected.into_iter().sorted()), "after {name}");
        }
    }
}
