//! Numbers a page's addresses in order of first use, and turns them into their dictionary where they are.
//!
//! One address is remembered for each value of a short hash, so nothing probes or branches. Two that collide only repeat
//! an entry.

use super::dictionary::{MIX, part};
use std::hint::select_unpredictable;

/// The size of the table, which must stay in the cache beside the addresses.
const SLOT_BITS: u32 = 15;
/// The uses of one step.
const STEP: usize = 64;
/// A huge page starts afresh after so many uses, before a slot cannot tell them apart, or a reference reach.
const RUN: usize = (1 << u16::BITS) - STEP;

/// What is kept from one numbering to the next.
pub struct Table {
    /// The latest use with each hash, counted from the start of its run.
    slots: Box<[u16; 1 << SLOT_BITS]>,
    /// Changes each time, so that two busy addresses do not collide in every page.
    salt: u64,
    ids: Vec<u32>,
    /// For each entry, its first use.
    firsts: Vec<u32>,
}

impl Table {
    pub fn new() -> Self {
        let slots = vec![0; 1 << SLOT_BITS].try_into().expect("it has that length");
        Self { slots, salt: 0, ids: Vec::new(), firsts: Vec::new() }
    }

    pub fn number<'a>(&mut self, uses: &'a mut [[u8; 20]]) -> Numbering<'a, '_> {
        self.salt = self.salt.wrapping_add(MIX);
        self.ids.resize(uses.len(), 0);
        self.firsts.resize(self.firsts.len().max(uses.len()), 0);
        Numbering { table: self, uses, done: 0, entries: 0 }
    }
}

/// It can be done in steps, between which other work waits for memory.
pub struct Numbering<'a, 'b> {
    table: &'b mut Table,
    uses: &'a mut [[u8; 20]],
    done: usize,
    entries: u32,
}

impl<'a> Numbering<'a, '_> {
    /// Numbers the next few uses, if any are left, and shows them to `visit`.
    #[inline(never)]
    pub fn step(&mut self, visit: impl Fn(&[u8; 20])) {
        if self.done == self.uses.len() {
            return;
        }
        let (start, end) = (self.done / RUN * RUN, self.uses.len().min(self.done + STEP));
        let Table { slots, salt, ids, firsts } = &mut *self.table;
        let (uses, ids, firsts, salt) = (&self.uses[start..end], &mut ids[start..end], &mut firsts[..], *salt);
        let (slots, first, mut entries, mut earlier) = (&mut **slots, self.done - start, self.entries, [0; STEP]);
        if first == 0 {
            // A slot that is not set names the first use, which is as good as any other that differs.
            slots.fill(0);
        }
        // In one loop, each load from the table would wait for the comparison before it.
        for (nth, address) in uses[first..].iter().enumerate() {
            let hash = (part(address, 0) ^ part(address, 12).rotate_left(29) ^ salt).wrapping_mul(MIX);
            let slot = &mut slots[(hash >> (u64::BITS - SLOT_BITS)) as usize];
            earlier[nth % STEP] = std::mem::replace(slot, first.wrapping_add(nth) as u16);
            visit(address);
        }
        if first == 0 {
            (ids[0], firsts[entries as usize], entries) = (entries, start as u32, entries + 1);
        }
        for nth in first.max(1)..uses.len() {
            let earlier = usize::from(earlier[nth % STEP]);
            let (own, other) = (&uses[nth], &uses[earlier]);
            let is_new = [0, 8, 12].into_iter().fold(0, |all, at| all | (part(own, at) ^ part(other, at))) != 0;
            ids[nth] = select_unpredictable(is_new, entries, ids[earlier]);
            firsts[entries as usize] = start.wrapping_add(nth) as u32;
            entries = entries.wrapping_add(is_new.into());
        }
        (self.done, self.entries) = (end, entries);
    }

    /// Gives the entries, and puts each use's place among them in `ids`.
    pub fn finish(mut self, ids: &mut Vec<u32>) -> &'a [[u8; 20]] {
        while self.done < self.uses.len() {
            self.step(|_| ());
        }
        for (entry, &first) in self.table.firsts[..self.entries as usize].iter().enumerate() {
            self.uses[entry] = self.uses[first as usize];
        }
        std::mem::swap(ids, &mut self.table.ids);
        &self.uses[..self.entries as usize]
    }
}
