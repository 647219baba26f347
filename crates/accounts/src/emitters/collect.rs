//! Finds the facts in a segment's events.

use super::first_blocks::keep_earliest;
use super::seen::{SeenEmitters, Shown};
use super::{Emitter, Fact, Sign};
use crate::Family;
use corvid::{Address, Height, PREFETCH_DISTANCE};
use ledger::Contracts;
use segment::Transfers;

/// At least each contract's first event with each of the family's signs, but for some that `seen` has from an earlier block.
pub fn facts(transfers: &Transfers, family: Family, seen: Option<&SeenEmitters>) -> Vec<Fact> {
    let mut collector = FactCollector::new(family);
    collector.add(transfers, [&[], &[]]);
    collector.finish(&Contracts::default(), seen)
}

/// Gives [`facts`] for transfers that come in parts. What a contract with an ID has shown before is left out unhashed.
pub struct FactCollector {
    family: Family,
    listed: Vec<Shown>,
    unlisted: Vec<Fact>,
}

impl FactCollector {
    pub fn new(family: Family) -> Self {
        Self { family, listed: Vec::new(), unlisted: Vec::new() }
    }

    /// The IDs are those of the transfers' contracts, and of their irregular events'. Either list may be empty.
    pub fn add(&mut self, transfers: &Transfers, [row_ids, other_ids]: [&[u32]; 2]) {
        if self.family != Family::Balances {
            let events = transfers.undecoded.iter();
            let facts = events.map(|it| Fact::new(Emitter::new(&it.contract), Sign::Undecoded, it.position.block));
            return self.unlisted.extend(facts);
        }
        let mut first_rows = vec![Height::MAX; transfers.contracts.len()];
        transfers.rows.iter().rev().for_each(|row| first_rows[row.token as usize] = row.position.block);
        for (nth, block) in first_rows.into_iter().enumerate().filter(|&(_, block)| block != Height::MAX) {
            self.push(&transfers.contracts[nth], row_ids.get(nth), Sign::Token.bit(), block);
        }
        for (nth, event) in transfers.irregular.iter().enumerate() {
            let signs = Sign::Irregular(event.form).bit() | (u8::from(event.is_of_token) * Sign::Token.bit());
            self.push(&event.contract, other_ids.get(nth), signs, event.position.block);
        }
    }

    #[inline(always)]
    fn push(&mut self, contract: &Address, id: Option<&u32>, signs: u8, block: Height) {
        match id.filter(|&&id| id != Contracts::UNLISTED) {
            Some(&id) => self.listed.push(Shown { id, signs, block }),
            None => push_facts(contract, signs, block, &mut self.unlisted),
        }
    }

    /// `contracts` gave the IDs. Only signed blocks may come with `seen`.
    pub fn finish(self, contracts: &Contracts, seen: Option<&SeenEmitters>) -> Vec<Fact> {
        let Self { family, mut listed, unlisted: mut facts } = self;
        if let Some(seen) = seen.filter(|_| !listed.is_empty()) {
            seen.sift_listed(contracts, &mut listed);
        }
        let address = |it: &Shown| contracts.get(it.id).expect("the dictionary gave the ID");
        for (nth, shown) in listed.iter().enumerate() {
            listed.get(nth + PREFETCH_DISTANCE).inspect(|later| corvid::prefetch(address(later)));
            push_facts(address(shown), shown.signs, shown.block, &mut facts);
        }
        if let Some(seen) = seen {
            facts = seen.sift(family, &facts);
        }
        keep_earliest(&mut facts);
        facts.shrink_to_fit();
        facts
    }
}

#[inline]
fn push_facts(contract: &Address, signs: u8, block: Height, facts: &mut Vec<Fact>) {
    let emitter = Emitter::new(contract);
    facts.extend(Sign::each_in(signs).map(|sign| Fact::new(emitter, sign, block)));
}
