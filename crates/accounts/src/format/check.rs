//! Reads a whole shard back, and checks all that a look-up relies on.

use super::entry::{List, Resolved, each_resolved};
use super::fingerprint::{of_account, of_token};
use super::key::Key;
use super::lanes::{Busy, Lane, PARALLEL_BYTES};
use super::shard::{self, Account, Accounts, Footer, PIECE_PAGES, POINTER_BYTES, Pointer};
use super::sums::{self, ITEMS, LEVELS, TOKENS};
use super::{Malformed, require, terms};
use crate::emitters::Fact;
use crate::{Fingerprint, Leg, Total};
use bytes::Bytes;
use corvid::Address;
use fearless_simd::{Level, dispatch};
use ledger::Contracts;
use rayon::prelude::*;
use std::ops::Range;

/// Gives every leg of a whole shard, and checks that look-ups would find it and that its saved sums are right. Pure CPU.
pub fn each_stored_leg(
    shard: &Bytes,
    contracts: &Contracts,
    mut take: impl FnMut(&Address, &Leg),
) -> Result<(), Malformed> {
    let (shard, mut room) = (Shard::new(shard, contracts)?, Room::default());
    let mut give = |account: &Address, mut list: List<'_>| {
        let give = |resolved: &Resolved<'_>| {
            resolved.each_leg(|leg| take(account, leg));
            Ok(())
        };
        each_resolved(contracts, || list.next(), give)
    };
    for pointers in shard.pointers.array_windows() {
        shard.page(pointers, &mut room)?;
        let mut accounts = shard.accounts(pointers)?;
        while let Some((key, account)) = accounts.next()? {
            match account {
                Account::List(list) => give(&key.address(), list)?,
                Account::Busy(busy) => {
                    busy.table.lanes.iter().try_for_each(|it| give(&key.address(), busy.list(it)?))?
                }
            }
        }
    }
    Ok(())
}

/// The same, for the legs' fingerprint. The shard must have just the earliest of `facts`, which are in order.
pub fn read_back(shard: &Bytes, facts: &[Fact], contracts: &Contracts) -> Result<Fingerprint, Malformed> {
    let shard = Shard::new(shard, contracts)?;
    let earliest = facts.chunk_by(|a, b| a.emitter() == b.emitter() && a.sign() == b.sign());
    require(earliest.filter_map(|same| same.iter().min_by_key(|it| it.block())).eq(&shard.facts))?;
    let pages = (1..shard.pointers.len()).into_par_iter().with_min_len(PIECE_PAGES);
    let pages =
        pages.map_init(Room::default, |room, next| shard.page(&[shard.pointers[next - 1], shard.pointers[next]], room));
    pages.try_reduce(Fingerprint::default, |sum, more| Ok([sum, more].into_iter().sum()))
}

/// Entries' [`terms`], while their tokens' addresses are on their way from memory.
#[derive(Default)]
struct Room<'a> {
    of_lists: Vec<(&'a Address, u64)>,
    of_lanes: Vec<(&'a Address, u64, [u64; LEVELS])>,
}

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
    fn accounts(&self, [own, next]: &[Pointer; 2]) -> Result<Accounts<'a>, Malformed> {
        Accounts::new(&self.bytes[own.start as usize..], next.start - own.start, self.footer.span.start)
    }

    fn page(&self, pointers @ [own, next]: &[Pointer; 2], room: &mut Room<'a>) -> Result<Fingerprint, Malformed> {
        let (&Footer { place, page_bytes, .. }, mut accounts) = (&self.footer, self.accounts(pointers)?);
        let (first, account) = { accounts }.next()?.ok_or(Malformed)?;
        let (last, sum) = match (account, own.is_busy) {
            (Account::List(_), false) => {
                let (last, count) = dispatch!(Level::new(), _ => self.lists(accounts, &mut room.of_lists))?;
                let terms = room.of_lists.iter().map(|&(token, term)| term.wrapping_mul(of_token(token)));
                (last, Fingerprint { count, sum: terms.fold(0, u64::wrapping_add) })
            }
            (Account::Busy(busy), true) => {
                require(accounts.next().and_then(|_| accounts.next())?.is_none())?;
                let (lanes, check) = (&busy.table.lanes, |room: &mut Room<'a>, lane| self.lane(&busy, lane, room));
                let legs: Result<Fingerprint, _> = match busy.table.len as usize {
                    PARALLEL_BYTES.. => lanes.par_iter().with_max_len(1).map_init(Room::default, check).sum(),
                    _ => lanes.iter().map(|lane| check(room, lane)).sum(),
                };
                let legs = legs?;
                (first, Fingerprint { sum: legs.sum.wrapping_mul(of_account(&first.address())), ..legs })
            }
            _ => return Err(Malformed),
        };
        require(first == own.key && [first, last].iter().all(|key| key.prefix(place.bits) == place.nth))?;
        require(next.start == page_bytes || last < next.key).map(|()| sum)
    }

    /// Puts the terms of a page's entries in `room`. Gives the last key, and the number of legs.
    #[inline(always)]
    fn lists(&self, mut accounts: Accounts<'a>, room: &mut Vec<(&'a Address, u64)>) -> Result<(Key, u64), Malformed> {
        let (mut last, mut count) = (None, 0u64);
        room.clear();
        while let Some((key, account)) = accounts.next()? {
            let (Account::List(mut list), true) = (account, last < Some(key)) else { return Err(Malformed) };
            let (account, before) = (of_account(&key.address()), count);
            while let Some((entry, fields)) = list.next()? {
                let (legs, _) = terms::of_entry(entry, fields, [false; _]);
                room.push((fields.token().address(self.contracts)?, legs.sum.wrapping_mul(account)));
                count = count.wrapping_add(legs.count);
            }
            require(count > before && list.block < self.footer.span.end)?;
            last = Some(key);
        }
        Ok((last.ok_or(Malformed)?, count))
    }

    /// Its fingerprint lacks the factor of the account.
    fn lane(&self, busy: &Busy<'a>, lane: &Lane, room: &mut Room<'a>) -> Result<Fingerprint, Malformed> {
        let marks = lane.read_marks(busy.bytes(&lane.marks))?;
        require(marks[0].block >= self.footer.span.start && marks[marks.len() - 1].block < self.footer.span.end)?;
        let is_summed = [TOKENS, ITEMS].map(|level| marks[1..].iter().any(|mark| mark.sums[level].is_some()));
        let (mut legs, mut running) = (Fingerprint::default(), [0u128; LEVELS]);
        for [from, to] in marks.array_windows() {
            let (mut list, room) = (busy.between(from, to)?, &mut room.of_lanes);
            room.clear();
            dispatch!(Level::new(), _ => {
                let (mut own, mut sums) = (legs, running);
                while let Some((entry, fields)) = list.next()? {
                    require(fields.kind().stream() == lane.stream)?;
                    let (Fingerprint { count, sum }, checksums) = terms::of_entry(entry, fields, is_summed);
                    room.push((fields.token().address(self.contracts)?, sum, checksums));
                    own.count = own.count.wrapping_add(count);
                }
                for &(token, term, checksums) in &*room {
                    require(lane.tokens.has(token))?;
                    let token = of_token(token);
                    own.sum = own.sum.wrapping_add(term.wrapping_mul(token));
                    sums = [TOKENS, ITEMS].map(|it| sums[it].wrapping_add(terms::times(checksums[it], token).into()));
                }
                (legs, running) = (own, sums);
                Ok(())
            })?;
            require((list.block, from.entries + room.len() as u64) == (to.block, to.entries))?;
            require(to.sums[TOKENS].is_some() || to.sums[ITEMS].is_none())?;
            for (level, range) in to.sums.iter().enumerate().filter_map(|(level, it)| Some((level, it.as_ref()?))) {
                let mut saved = [0u128; LEVELS];
                let add = |Total { token, item, form, role, amount, count }| {
                    let term = terms::times(terms::of_total(item, form, role, amount, count), of_token(&token));
                    saved[usize::from(item.is_some())] += u128::from(term);
                };
                sums::each_total(busy.bytes(range), self.contracts, |_| true, add)?;
                let expected = [TOKENS, ITEMS].map(|it| if it == level { running[it] } else { 0 });
                require(saved.map(terms::reduce) == expected.map(terms::reduce))?;
            }
        }
        Ok(legs)
    }
}
