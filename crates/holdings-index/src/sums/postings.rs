//! Makes a tree of a definition's legs, with one sort. Pure CPU.
//!
//! `direct` has the same rules, but sums as it goes. Here each leg keeps its own postings, since a tree is cut by block.

use super::legs::Legs;
use super::measure::{Measure, OfLegs};
use super::tree::{Shape, TreeWriter};
use crate::definition::{Definition, end_of};
use crate::overdrafts::{Dip, suspects};
use crate::posting::{ItemPosting, Kind, Posting};
use crate::section::{Malformed, rank};
use accounts::{Leg, Role};
use corvid::{Address, Height, PREFETCH_DISTANCE, Span, U256, prefetch, token::Form};
use foldhash::HashMap;
use ledger::{Contracts, Ownership};

/// Leaves are cut by the blocks of one leg in so many.
const SAMPLED: usize = 16;

/// A leg in 48 bytes.
#[derive(Clone, Copy)]
struct Packed {
    block: Height,
    /// The transaction and the event.
    within_block: u64,
    /// These are a place in [`Packing::wide`] if the leg `is_wide`.
    amount: [u64; 2],
    item: u64,
    /// The place of its wallet's first stake that has not ended.
    stake: u32,
    form: Form,
    role: Role,
    flags: u8,
}

const HAS_ITEM: u8 = 1;
const IS_WIDE: u8 = 2;
const IS_APART: u8 = 4;

#[derive(Default)]
struct Packing {
    legs: Vec<Packed>,
    /// The number of each leg's token.
    numbers: Vec<u32>,
    /// By [`rank`], which is hashed in registers.
    tokens: HashMap<(u64, u64, u32), u32>,
    addresses: Vec<Address>,
    /// Amounts and items that do not fit.
    wide: Vec<(U256, U256)>,
}

impl Packing {
    #[inline(always)]
    fn add(&mut self, leg: &Leg, stake: usize, is_apart: bool) {
        self.numbers.push(*self.tokens.entry(rank(&leg.token)).or_insert_with(|| {
            self.addresses.push(leg.token);
            self.addresses.len() as u32 - 1
        }));
        let (item, mut flags) = (leg.item.unwrap_or_default(), HAS_ITEM * u8::from(leg.item.is_some()));
        let (amount, item) = match (leg.amount.as_limbs(), item.as_limbs()) {
            (&[low, high, 0, 0], &[item, 0, 0, 0]) => ([low, high], item),
            _ => {
                flags |= IS_WIDE;
                self.wide.push((leg.amount, item));
                ([0; 2], self.wide.len() as u64 - 1)
            }
        };
        self.legs.push(Packed {
            block: leg.position.block,
            within_block: u64::from(leg.position.tx_index) << 32 | u64::from(leg.position.event_index),
            amount,
            item,
            stake: stake as u32,
            form: leg.form,
            role: leg.role,
            flags: flags | (IS_APART * u8::from(is_apart)),
        });
    }

    /// The tokens in order, each with where its legs end in the list of their places.
    fn by_token(&self) -> (Vec<(Address, u32)>, Vec<u32>) {
        let mut tokens = Vec::from_iter(self.addresses.iter().copied().zip(0..));
        tokens.sort_unstable_by_key(|(token, _)| rank(token));
        let (mut next, mut end) = (vec![0; tokens.len()], 0);
        self.numbers.iter().for_each(|&number| next[number as usize] += 1);
        for (_, number) in &mut tokens {
            let start = end;
            end += std::mem::replace(&mut next[*number as usize], start);
            *number = end;
        }
        let mut places = vec![0; self.legs.len()];
        for (place, &number) in (0..).zip(&self.numbers) {
            places[next[number as usize] as usize] = place;
            next[number as usize] += 1;
        }
        (tokens, places)
    }
}

/// One token's postings, in chain order.
struct Posted<'a> {
    stakes: &'a [Ownership],
    wide: &'a [(U256, U256)],
    /// That of the family's counts.
    counted: Kind,
    own: Vec<Posting>,
    items: Vec<ItemPosting>,
}

impl Posted<'_> {
    #[inline(always)]
    fn owned_from(&self, leg: &Packed) -> Height {
        leg.block.max(self.stakes[leg.stake as usize].from_block)
    }

    /// Takes all the legs of one event. What a wallet that is apart would have by itself is taken off.
    #[inline(always)]
    fn event(&mut self, legs: &[Packed]) {
        let has = |role| legs.iter().any(|leg| leg.role == role && self.owned_from(leg) == leg.block);
        let is_internal = legs.len() > 1 && has(Role::Sent) && has(Role::Received);
        let mut first_named: Option<&Packed> = None;
        for leg in legs {
            if leg.role != Role::Named {
                self.movement(leg, is_internal);
                continue;
            }
            // Of the legs that name a wallet, the one that counts first stands for the event.
            let is_earlier = first_named.is_none_or(|first| self.owned_from(leg) < self.owned_from(first));
            let passed_over = if is_earlier { first_named.replace(leg) } else { Some(leg) };
            passed_over.filter(|it| it.flags & IS_APART != 0).inspect(|it| self.count(it, -1));
        }
        first_named.filter(|it| it.flags & IS_APART == 0).inspect(|it| self.count(it, 1));
    }

    fn count(&mut self, leg: &Packed, count: i64) {
        self.own.push(Posting { count, ..Posting::one_event(self.counted, leg.form, leg.block, self.owned_from(leg)) });
    }

    #[inline(always)]
    fn movement(&mut self, leg: &Packed, is_internal: bool) {
        let (&Packed { block, amount: [low, high], form, role, flags, .. }, first) = (leg, leg.stake as usize);
        let (amount, item) = match flags & IS_WIDE {
            0 => (U256::from_limbs([low, high, 0, 0]), U256::from(leg.item)),
            _ => self.wide[leg.item as usize],
        };
        let (amount, stakes) = (crate::Amount::from(amount), self.stakes);
        let mut post = |kind, effective, is_negated: bool| {
            let (amount, count) = if is_negated { (-amount, -1) } else { (amount, 1) };
            let posting = Posting { kind, form, source: block, effective, amount, count };
            if flags & HAS_ITEM == 0 { self.own.push(posting) } else { self.items.push((item, posting)) }
        };
        let (is_sent, alone) = (role == Role::Sent, if role == Role::Sent { Kind::Out } else { Kind::In });
        if is_internal && is_sent {
            post(Kind::Internal, block, false);
        }
        if flags & IS_APART != 0 {
            if is_internal {
                post(alone, block, true);
            }
            return;
        }
        if stakes[first].from_block <= block && !is_internal {
            post(if role == Role::ToSelf { Kind::Internal } else { alone }, block, false);
        }
        if role == Role::ToSelf || (stakes[first].from_block <= block && stakes[first].to_block.is_none()) {
            return;
        }
        for stake in stakes[first..].iter().take_while(|stake| stake.wallet == stakes[first].wallet) {
            if block < stake.from_block {
                post(Kind::Joined, stake.from_block, is_sent);
            }
            if end_of(stake) != Height::MAX {
                post(Kind::Left, end_of(stake), is_sent);
            }
        }
    }
}

/// The tree, with what its leaves must add up to. It has about `leaf_legs` in each leaf.
pub fn tree(
    (definition, apart): (&Definition, &[Address]),
    (legs, dips, span): (&Legs, &[Dip], Span),
    leaf_legs: usize,
    contracts: &Contracts,
) -> Result<(Vec<u8>, Measure), Malformed> {
    let (mut packing, mut due) = (Packing::default(), OfLegs::default());
    legs.each(
        (definition, apart),
        span,
        #[inline(always)]
        |leg, stakes, is_apart| {
            due.add(&definition.stakes[stakes.clone()], leg, is_apart);
            packing.add(leg, stakes.start, is_apart);
        },
    )?;
    let (counted, mut bytes) = (legs.counted(), Vec::new());
    let due = due.finish(counted);
    if packing.legs.is_empty() {
        return Ok((bytes, due));
    }
    let sampled = SAMPLED.min(leaf_legs);
    let stored = packing.legs.iter().step_by(sampled).filter(|leg| leg.flags & IS_APART == 0);
    let shape = Shape::cut(span, stored.map(|leg| leg.block).collect(), leaf_legs / sampled);
    let (mut writer, (tokens, places)) = (TreeWriter::new(shape), packing.by_token());
    let mut posted =
        Posted { stakes: &definition.stakes, wide: &packing.wide, counted, own: Vec::new(), items: Vec::new() };
    let (mut ids, mut same, mut start) = (Vec::new(), Vec::new(), 0);
    contracts.ids_of(&Vec::from_iter(tokens.iter().map(|(token, _)| *token)), &mut ids);
    for ((token, end), id) in tokens.into_iter().zip(ids) {
        same.clear();
        for nth in std::mem::replace(&mut start, end as usize)..end as usize {
            places.get(nth + PREFETCH_DISTANCE).inspect(|&&later| prefetch(&packing.legs[later as usize]));
            same.push(packing.legs[places[nth] as usize]);
        }
        same.sort_unstable_by_key(|leg| u128::from(leg.block) << 64 | u128::from(leg.within_block));
        same.chunk_by(|a, b| (a.block, a.within_block) == (b.block, b.within_block)).for_each(|it| posted.event(it));
        writer.push(&token, id, &mut posted.own, &mut posted.items);
        posted.own.clear();
        posted.items.clear();
    }
    writer.finish(due, suspects::write(definition, span, dips), &mut bytes);
    Ok((bytes, due))
}
