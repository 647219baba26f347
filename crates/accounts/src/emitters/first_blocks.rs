//! The first block at which each contract showed each sign. There are millions, so each takes 16 bytes.
//!
//! The table is probed for every third event of a backfill, and is far larger than the processor's cache. A general map
//! waits for one miss at a time, and for one on each of a contract's facts. Here those lie side by side, and come in batches.

use super::fact::{BLOCK_BITS, CONTRACT_SHIFT, Emitter, Fact};
use corvid::{Height, PREFETCH_DISTANCE, prefetch};
use parking_lot::RwLock;

const SHARDS: usize = 32;

/// Facts whose places are loaded together.
const BATCH: usize = 64;

/// Facts that are added under one taking of a lock, which holds up readers for a few microseconds.
const WRITTEN_BATCH: usize = 256;

/// Probes that are made under one taking of the locks, for which the threads of large answers contend.
const LOCKED_BATCH: usize = 1024;

/// No fact is zero.
const NONE: Fact = Fact(0);

impl Emitter {
    #[inline]
    fn shard(self) -> usize {
        (self.0 >> CONTRACT_SHIFT) as usize % SHARDS
    }

    /// Not by the top bits: runs' facts come in their order, and would pile up at one end of a table that is still small.
    #[inline]
    fn home(self, slots: usize) -> usize {
        ((u128::from(((self.0 >> 64) as u64).rotate_left(32)) * slots as u128) >> 64) as usize
    }
}

/// Keeps the earliest of each contract's facts of one sign, in no order.
pub fn keep_earliest(facts: &mut Vec<Fact>) {
    let mut table = Table::default();
    table.reserve(facts.len());
    let mut is_in_order = true;
    facts.retain(|&fact| {
        let known = table.slots[table.place(fact)];
        is_in_order &= known <= fact;
        table.note(fact) && known != fact
    });
    // If an earlier one came after a later one, the table now turns that away too.
    if !is_in_order {
        facts.retain(|&fact| table.note(fact));
    }
}

/// It only grows, in any order and while it is read. So one that is kept takes only signed blocks, which never change.
#[derive(Default)]
pub struct FirstBlocks([RwLock<Table>; SHARDS]);

impl FirstBlocks {
    /// Gives, in no order, those of `facts` that no earlier block was known for when their turn came.
    pub fn note(&self, facts: &[Fact]) -> Vec<Fact> {
        let mut counts = [0; SHARDS];
        facts.iter().for_each(|fact| counts[fact.emitter().shard()] += 1);
        let mut shares = counts.map(Vec::with_capacity);
        facts.iter().for_each(|&fact| shares[fact.emitter().shard()].push(fact));
        let mut firsts = Vec::with_capacity(facts.len());
        for (shard, share) in self.0.iter().zip(&shares) {
            for batch in share.chunks(WRITTEN_BATCH) {
                let mut table = shard.write();
                table.reserve(batch.len());
                batch.iter().take(PREFETCH_DISTANCE).for_each(|&fact| table.prefetch(fact.emitter()));
                for (nth, &fact) in batch.iter().enumerate() {
                    batch.get(nth + PREFETCH_DISTANCE).inspect(|later| table.prefetch(later.emitter()));
                    if table.note(fact) {
                        firsts.push(fact);
                    }
                }
            }
        }
        firsts.shrink_to_fit();
        firsts
    }

    /// Calls `each` with an emitter's place and its first of each sign.
    #[inline]
    pub fn of(&self, emitters: &[Emitter], mut each: impl FnMut(usize, Fact)) {
        for (round, emitters) in emitters.chunks(LOCKED_BATCH).enumerate() {
            let needed = emitters.iter().fold(0u64, |needed, emitter| needed | 1 << emitter.shard());
            // In rising order, since a reader waits behind a writer that waits.
            let locks: [_; SHARDS] = std::array::from_fn(|nth| (needed >> nth & 1 == 1).then(|| self.0[nth].read()));
            let halves = |emitter: &Emitter| {
                let slots = &locks[emitter.shard()].as_ref().expect("it is needed").slots;
                slots.split_at(emitter.home(slots.len()))
            };
            for (start, batch) in (round * LOCKED_BATCH..).step_by(BATCH).zip(emitters.chunks(BATCH)) {
                let lines = batch.iter().map(|it| halves(it).1).flat_map(|after| [after.first(), after.get(3)]);
                std::hint::black_box(lines.fold(0, |all, one| all ^ one.map_or(0, |fact| fact.0)));
                for (nth, emitter) in (start..).zip(batch) {
                    let (before, after) = halves(emitter);
                    let run = after.iter().chain(before).copied().take_while(|&fact| fact != NONE);
                    run.filter(|fact| fact.emitter() == *emitter).for_each(|fact| each(nth, fact));
                }
            }
        }
    }

    /// In the order of their places, in which another table takes them fastest.
    pub fn each_before(&self, end: Height, mut each: impl FnMut(Fact)) {
        for shard in &self.0 {
            let slots = shard.read().slots.clone();
            slots.into_iter().filter(|&fact| fact != NONE && fact.block() < end).for_each(&mut each);
        }
    }

    /// For so many in all. Facts that come in the order of their places would pile up in a table that is still small.
    pub fn make_room_for(&self, facts: usize) {
        let slots = (facts / SHARDS + WRITTEN_BATCH) * 7 / 4;
        for shard in self.0.iter().filter(|shard| shard.read().slots.len() < slots) {
            shard.write().grow_to(slots);
        }
    }

    pub fn len(&self) -> usize {
        self.0.iter().map(|shard| shard.read().len).sum()
    }
}

/// Open addressing with linear probing. It is at most two thirds full.
#[derive(Default)]
struct Table {
    slots: Vec<Fact>,
    len: usize,
}

impl Table {
    fn reserve(&mut self, more: usize) {
        let len = self.len + more;
        if len * 3 > self.slots.len() * 2 {
            self.grow_to(len * 9 / 4 + 1);
        }
    }

    fn grow_to(&mut self, slots: usize) {
        if slots > self.slots.len() {
            let old = std::mem::replace(self, Self { slots: vec![NONE; slots], len: 0 });
            // A third of the slots are free, at random, so they are squeezed out with no branch.
            let (mut facts, mut len) = (old.slots, 0usize);
            for nth in 0..facts.len() {
                facts[len] = facts[nth];
                len = len.wrapping_add((facts[nth] != NONE).into());
            }
            facts[..len].iter().for_each(|&fact| _ = self.note(fact));
        }
    }

    /// A probe often runs on into the next cache line.
    #[inline(always)]
    fn prefetch(&self, emitter: Emitter) {
        let home = emitter.home(self.slots.len());
        prefetch(&self.slots[home]);
        prefetch(&self.slots[(home + 3).min(self.slots.len() - 1)]);
    }

    /// The slot that has a fact's contract and sign, or else is free for them.
    #[inline(always)]
    fn place(&self, fact: Fact) -> usize {
        let mut at = fact.emitter().home(self.slots.len());
        while self.slots[at] != NONE && (self.slots[at].0 ^ fact.0) >> BLOCK_BITS != 0 {
            at = if at + 1 == self.slots.len() { 0 } else { at + 1 };
        }
        at
    }

    /// Whether no earlier block is known.
    #[inline(always)]
    fn note(&mut self, fact: Fact) -> bool {
        let at = self.place(fact);
        let is_new = self.slots[at] == NONE;
        let is_first = is_new || fact <= self.slots[at];
        if is_first {
            (self.slots[at], self.len) = (fact, self.len + usize::from(is_new));
        }
        is_first
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::emitters::Sign;
    use corvid::{Address, Height, token::Form};
    use itertools::Itertools;
    use proptest::{collection::vec, prelude::*};
    use std::collections::BTreeMap;

    proptest! {
        #[test]
        fn it_keeps_the_first_block_of_each_sign(batches in vec(vec((0..400u64, 0..4usize, 0..50u64), 0..300), 1..8)) {
            let contract = |nth: u64| Address::left_padding_from(&nth.to_be_bytes());
            let fact = |&(nth, form, block): &(u64, usize, Height)| {
                Fact::new(Emitter::new(&contract(nth)), Sign::Irregular(Form::ALL[form]), block)
            };
            let (table, mut model) = (FirstBlocks::default(), BTreeMap::new());
            for batch in batches {
                let mut firsts = table.note(&batch.iter().map(fact).collect::<Vec<_>>());
                firsts.sort_unstable();
                let expected = (0..batch.len()).filter(|&nth| {
                    let (contract, form, block) = batch[nth];
                    let first = model.entry((contract, Sign::Irregular(Form::ALL[form]))).or_insert(block);
                    *first = block.min(*first);
                    *first == block
                });
                prop_assert_eq!(firsts, expected.map(|nth| fact(&batch[nth])).sorted().collect_vec());
            }
            let mut found = BTreeMap::new();
            let emitters: Vec<_> = (0..2000).rev().map(|nth| Emitter::new(&contract(nth))).collect();
            table.of(&emitters, |nth, it| assert!(found.insert((1999 - nth as u64, it.sign()), it.block()).is_none()));
            prop_assert_eq!(table.len(), model.len());
            prop_assert_eq!(found, model);
        }
    }
}
