//! Reads a whole shard back, and checks all that a look-up relies on.

use super::entry::{Resolved, each_resolved};
use super::fingerprint::of_subject;
use super::key::Key;
use super::lanes::{Busy, Lane};
use super::shard::{self, Account, Accounts, Footer, PIECE_PAGES, POINTER_BYTES, Pointer};
use super::sums::{self, ITEMS, LEVELS, TOKENS};
use super::{Malformed, fingerprint, require};
use crate::emitters::Fact;
use crate::{Amount, Fingerprint, Leg, Total};
use bytes::Bytes;
use corvid::Address;
use ledger::Contracts;
use rayon::prelude::*;
use std::ops::Range;

/// Gives every leg of a whole shard, and checks that look-ups would find it and that its saved sums are right. Pure CPU.
pub fn each_stored_leg(
    shard: &Bytes,
    contracts: &Contracts,
    mut take: impl FnMut(&Address, &Leg),
) -> Result<(), Malformed> {
    let shard = Shard::new(shard, contracts)?;
    let mut room = Room::default();
    shard.pointers.array_windows().try_for_each(|pointers| shard.page(pointers, &mut room, &mut take))
}

/// The same, for the legs' fingerprint. The shard must have just the earliest of `facts`, which are in order.
pub fn read_back(shard: &Bytes, facts: &[Fact], contracts: &Contracts) -> Result<Fingerprint, Malformed> {
    let shard = Shard::new(shard, contracts)?;
    let earliest = facts.chunk_by(|a, b| a.emitter() == b.emitter() && a.sign() == b.sign());
    require(earliest.filter_map(|same| same.iter().min_by_key(|it| it.block())).eq(&shard.facts))?;
    let pages =
        (1..shard.pointers.len()).into_par_iter().with_min_len(PIECE_PAGES).map_init(Room::default, |room, next| {
            let mut sum = Fingerprint::default();
            shard.page(
                &[shard.pointers[next - 1], shard.pointers[next]],
                room,
                #[inline(always)]
                |account, leg| sum += fingerprint(account, leg),
            )?;
            Ok(sum)
        });
    pages.try_reduce(Fingerprint::default, |mut sum, more| {
        sum += more;
        Ok(sum)
    })
}

/// A page's accounts, and its entries, each with its account's place.
type Room<'a> = (Vec<Address>, Vec<(Resolved<'a>, usize)>);

struct Shard<'a> {
    bytes: &'a [u8],
    footer: Footer,
    facts: Vec<Fact>,
    pointers: Vec<Pointer>,
    contracts: &'a Contracts,
}

impl<'a> Shard<'a> {
    /// Checks all but the pages.
    fn new(bytes: &'a [u8], contracts: &'a Contracts) -> Result<Self, Malformed> {
        let footer = Footer::read(bytes, bytes.len() as u64)?;
        let part = |range: Range<u64>| &bytes[range.start as usize..range.end as usize];
        let facts = shard::read_facts(part(footer.facts()));
        require(facts.is_sorted() && footer.place.own_facts(&facts).len() == facts.len())?;
        let pointers = part(footer.pointers(0..footer.pages)).as_chunks::<POINTER_BYTES>().0;
        let pointers = Vec::from_iter(pointers.iter().map(Pointer::read));
        let (end, pages) = pointers.split_last().ok_or(Malformed)?;
        let root = part(footer.root()).as_chunks().0.iter().map(|key| Key::read(0, key));
        require(root.eq(pages.iter().step_by(PIECE_PAGES).map(|it| it.key)))?;
        require(pointers.is_sorted_by(|a, b| a.start < b.start))?;
        require(pointers[0].start == 0 && end.start == footer.page_bytes)?;
        Ok(Self { bytes, footer, facts, pointers, contracts })
    }

    #[inline(always)]
    fn page(
        &self,
        [own, next]: &[Pointer; 2],
        (addresses, entries): &mut Room<'a>,
        mut take: impl FnMut(&Address, &Leg),
    ) -> Result<(), Malformed> {
        let Footer { place, span, page_bytes, .. } = self.footer;
        let mut accounts = Accounts::new(&self.bytes[own.start as usize..], next.start - own.start, span.start)?;
        let mut last = None;
        addresses.clear();
        entries.clear();
        while let Some((key, account)) = accounts.next()? {
            require(last.map_or(key == own.key, |last| last < key && !own.is_busy))?;
            require(key.prefix(place.bits) == place.nth && own.is_busy == matches!(account, Account::Busy(_)))?;
            match account {
                Account::List(mut list) => {
                    while let Some((entry, fields)) = list.next()? {
                        entries.push((fields.resolve(entry, self.contracts)?, addresses.len()));
                    }
                    addresses.push(key.address());
                    require(list.block < span.end)?;
                }
                Account::Busy(busy) => {
                    busy.table.lanes.iter().try_for_each(|lane| self.lane(&busy, lane, &key.address(), &mut take))?;
                }
            }
            last = Some(key);
        }
        for (resolved, nth) in &*entries {
            let account = &addresses[*nth];
            resolved.each_leg(
                #[inline(always)]
                |leg| take(account, leg),
            );
        }
        require(next.start == page_bytes || last < Some(next.key))
    }

    #[inline(never)]
    fn lane(
        &self,
        busy: &Busy<'a>,
        lane: &Lane,
        account: &Address,
        take: &mut impl FnMut(&Address, &Leg),
    ) -> Result<(), Malformed> {
        let marks = lane.read_marks(busy.bytes(&lane.marks))?;
        require(marks[0].block >= self.footer.span.start && marks[marks.len() - 1].block < self.footer.span.end)?;
        let is_summed = [TOKENS, ITEMS].map(|level| marks[1..].iter().any(|mark| mark.sums[level].is_some()));
        let (mut running, mut entries) = (Checksums::default(), 0);
        for [from, to] in marks.array_windows() {
            let mut list = busy.between(from, to)?;
            each_resolved(
                self.contracts,
                || list.next(),
                |resolved| {
                    require(resolved.fields.kind().stream() == lane.stream && lane.tokens.has(resolved.token))?;
                    resolved.each_leg(
                        #[inline(always)]
                        |leg| {
                            let &Leg { token, item, form, role, amount, .. } = leg;
                            if is_summed[usize::from(item.is_some())] {
                                running.add(Total { token, item, form, role, amount: amount.into(), count: 1 });
                            }
                            take(account, leg);
                        },
                    );
                    entries += 1;
                    Ok(())
                },
            )?;
            require(
                (list.block, entries) == (to.block, to.entries)
                    && (to.sums[TOKENS].is_some() || to.sums[ITEMS].is_none()),
            )?;
            for (level, range) in to.sums.iter().enumerate().filter_map(|(level, it)| Some((level, it.as_ref()?))) {
                let (mut saved, mut expected) = (Checksums::default(), Checksums::default());
                sums::each_total(busy.bytes(range), self.contracts, |_| true, |total| saved.add(total))?;
                expected.0[level] = running.0[level];
                require(saved.0 == expected.0)?;
            }
        }
        Ok(())
    }
}

/// For each level, the sum of totals that are each multiplied by a hash of their subject, modulo [`PRIME`].
///
/// It is linear, so saved sums have the same one as their legs. It shares no table with the code that saved them.
#[derive(Default)]
struct Checksums([u64; LEVELS]);

const PRIME: u64 = (1 << 61) - 1;

impl Checksums {
    #[inline(always)]
    fn add(&mut self, Total { token, item, form, role, amount, count }: Total) {
        let (role, amount, count) = if item.is_some() { sums::net(role, amount, count) } else { (role, amount, count) };
        let hash = of_subject(&token, item, form, role);
        let terms = [(amount.residue(), hash), (Amount::from_small(count.into()).residue(), hash.rotate_left(31))];
        let sum = &mut self.0[usize::from(item.is_some())];
        *sum = reduce(
            terms.iter().fold((*sum).into(), |sum: u128, &(it, factor)| sum + u128::from(it) * u128::from(factor >> 3)),
        );
    }
}

#[inline(always)]
fn reduce(value: u128) -> u64 {
    let value = (value & u128::from(PRIME)) + (value >> 61);
    let value = (value as u64 & PRIME) + (value >> 61) as u64;
    if value >= PRIME { value - PRIME } else { value }
}

impl Amount {
    /// Modulo [`PRIME`], where 2^64 is 8.
    #[inline(always)]
    fn residue(self) -> u64 {
        let limbs = self.limbs();
        let value = limbs.iter().rev().fold(0u128, |sum, &limb| (sum << 3).wrapping_add(limb.into()));
        // Two's complement adds 2^320 to a negative one.
        reduce(value.wrapping_add(if self.is_negative() { u128::from(PRIME - (1 << 15)) } else { 0 }))
    }
}
