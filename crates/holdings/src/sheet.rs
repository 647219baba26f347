//! What a definition holds of one shard at a block, in about 32 bytes a row.
//!
//! A row is a token, a byte of flags, a byte for the amount's length, and its magnitude. An item's goes on with the length
//! and the bytes of its ID.

use crate::tokens::{Tokens, shows_token};
use crate::{Amount, Holding, Label, Marks, Warnings};
use bytes::Bytes;
use corvid::{Address, Asset, Height, U256};
use holdings_index::posting::Kind;
use holdings_index::section::{self, Excerpt, Malformed};
use itertools::Itertools;
use std::sync::Arc;

const NEGATIVE: u8 = 1;
const UNDECODED: u8 = 2;
const UNEXPLAINED: u8 = 4;
const LISTED: u8 = 8;
const ITEM: u8 = 16;
/// It has an impossible balance: its own, or one wallet's.
const MARKED: u8 = 32;

/// Where in a row its flags, its amount's length and its magnitude are.
const FLAGS: usize = size_of::<Address>();
const LENGTH: usize = FLAGS + 1;
const MAGNITUDE: usize = LENGTH + 1;

#[derive(Clone)]
pub struct Sheet {
    /// In order of asset, without zero balances.
    rows: Bytes,
    len: usize,
    pub warnings: Warnings,
    /// In order, the assets that have no row although a wallet is below zero in them.
    pub cancelled: Arc<[Asset]>,
}

impl Sheet {
    /// `excerpts` must cover the blocks from 0 through `block`. One that has the zero address's balances is not judged by
    /// its sums. The `overdrawn` assets, which rise, are marked in any case.
    pub fn new(
        tokens: &Tokens,
        excerpts: &[Excerpt],
        block: Height,
        is_judged: bool,
        overdrawn: impl Iterator<Item = Asset>,
    ) -> Result<Self, Malformed> {
        let room = excerpts.iter().map(|excerpt| excerpt.section.len()).max().unwrap_or(0);
        let (mut rows, mut len, mut warnings) = (Vec::with_capacity(room), 0, Warnings::default());
        // Counts of events that are unexplained if their contract is a token, and of those that are if it also reports in ERC-1155.
        let (mut doubts, mut guesses) = (Vec::new(), Vec::new());
        section::merge_with_items(excerpts, |contract, postings, items| {
            let (rule, mut balance, mut events, mut guessed) = (tokens.rule(&contract), Amount::ZERO, 0, 0);
            for posting in postings.iter().filter(|posting| posting.effective <= block) {
                match posting.kind {
                    Kind::Undecoded => warnings.undecoded.wallet_events += posting.count.unsigned_abs(),
                    Kind::Irregular if rule.leaves_unexplained(posting.form) => events += posting.count.unsigned_abs(),
                    Kind::Irregular if rule.may_guess(posting.form) => guessed += posting.count.unsigned_abs(),
                    _ if rule.counts(posting.form) => balance += posting.change_under(rule.listed),
                    _ => {}
                }
            }
            if events == 0 || postings.iter().any(shows_token) {
                warnings.unexplained.wallet_events += events;
            } else {
                doubts.push((contract, events));
            }
            guesses.extend((guessed > 0).then_some((contract, guessed)));
            len += put_row(&mut rows, contract, None, balance);
            for same in rule.by_item(items) {
                let counted = same.iter().filter(|(_, posting)| posting.effective <= block);
                let balance = counted.fold(Amount::ZERO, |sum, (_, posting)| sum + posting.of_item().change().0);
                len += put_row(&mut rows, contract, Some(same[0].0), balance);
            }
        })?;
        warnings.unexplained.wallet_events += sum_counts(doubts, |contracts| tokens.are_tokens(contracts))
            + sum_counts(guesses, |contracts| tokens.use_erc_1155(contracts));
        let mut rest = &rows[..];
        let (counts, held): (Vec<usize>, Vec<Address>) =
            (0..len).map(|_| token_of(take_row(&mut rest))).dedup_with_count().unzip();
        let (mut overdrawn, mut cancelled) = (overdrawn.peekable(), Vec::new());
        let (mut at, mut is_listed) = (0, tokens.is_listed_in_order());
        for ((token, marks), count) in held.iter().zip(tokens.marks(&held)).zip(counts) {
            warnings.count_token(marks);
            let flags = (UNDECODED * u8::from(marks.undecoded))
                | (UNEXPLAINED * u8::from(marks.unexplained))
                | (LISTED * u8::from(is_listed(token)));
            for _ in 0..count {
                let mut is_marked = is_judged && rows[at + FLAGS] & NEGATIVE != 0;
                while let Some(asset) = overdrawn.next_if(|it| it.token <= *token && *it <= asset_of(&rows[at..])) {
                    is_marked |= asset == asset_of(&rows[at..]);
                    cancelled.extend((asset != asset_of(&rows[at..])).then_some(asset));
                }
                rows[at + FLAGS] |= flags | (MARKED * u8::from(is_marked));
                warnings.negative_balances += u64::from(is_marked);
                at += row_bytes(&rows[at..]);
            }
        }
        cancelled.extend(overdrawn);
        warnings.negative_balances += cancelled.len() as u64;
        // A copy has no spare capacity, so the cache's weights are true.
        Ok(Self { rows: Bytes::copy_from_slice(&rows), len, warnings, cancelled: cancelled.into() })
    }

    pub fn bytes(&self) -> usize {
        self.rows.len() + size_of_val(&*self.cancelled)
    }

    pub fn rows<'a>(&'a self, tokens: &'a Tokens) -> Rows<'a> {
        Rows { rest: &self.rows, len: self.len, tokens }
    }
}

/// The sum of the counts of the contracts that `pick` says yes to.
fn sum_counts(counts: Vec<(Address, u64)>, pick: impl FnOnce(&[Address]) -> Vec<bool>) -> u64 {
    let (contracts, counts): (Vec<Address>, Vec<u64>) = counts.into_iter().unzip();
    counts.into_iter().zip(pick(&contracts)).map(|(count, is_picked)| count * u64::from(is_picked)).sum()
}

/// Gives the number of rows that it wrote, which is none for a balance of zero.
#[inline]
fn put_row(rows: &mut Vec<u8>, token: Address, id: Option<U256>, balance: Amount) -> usize {
    if balance.is_zero() {
        return 0;
    }
    rows.extend_from_slice(token.as_slice());
    rows.push((NEGATIVE * u8::from(balance.is_negative())) | (ITEM * u8::from(id.is_some())));
    for number in [Some(balance), id.map(Amount::from)].into_iter().flatten() {
        let (magnitude, length) = number.magnitude();
        let end = rows.len() + 1 + length;
        rows.push(length as u8);
        rows.extend_from_slice(&magnitude);
        rows.truncate(end);
    }
    1
}

/// Where the length of the row's ID stands, if it has one.
#[inline]
fn id_at(row: &[u8]) -> usize {
    MAGNITUDE + usize::from(row[LENGTH])
}

#[inline]
fn row_bytes(row: &[u8]) -> usize {
    if row[FLAGS] & ITEM == 0 { id_at(row) } else { id_at(row) + 1 + usize::from(row[id_at(row)]) }
}

#[inline]
fn token_of(row: &[u8]) -> Address {
    Address::new(*row.first_chunk().expect("a row starts with its token"))
}

#[inline]
fn asset_of(row: &[u8]) -> Asset {
    match row[FLAGS] & ITEM {
        0 => token_of(row).into(),
        _ => Asset::item(token_of(row), U256::from_le_slice(&row[id_at(row) + 1..row_bytes(row)])),
    }
}

/// Gives the next row with all that follows it.
#[inline]
fn take_row<'a>(rest: &mut &'a [u8]) -> &'a [u8] {
    std::mem::replace(rest, &rest[row_bytes(rest)..])
}

/// Some balances, in order of asset. Only the row of a listed token allocates.
pub struct Rows<'a> {
    rest: &'a [u8],
    len: usize,
    tokens: &'a Tokens,
}

impl Iterator for Rows<'_> {
    type Item = Holding;

    #[inline]
    fn next(&mut self) -> Option<Holding> {
        self.len = self.len.checked_sub(1)?;
        let row = take_row(&mut self.rest);
        let (asset, has) = (asset_of(row), |flag| row[FLAGS] & flag != 0);
        let amount = Amount::from_magnitude(&row[MAGNITUDE..], row[LENGTH].into(), has(NEGATIVE));
        let marks = Marks { undecoded: has(UNDECODED), unexplained: has(UNEXPLAINED) };
        let mut label = match has(LISTED) {
            true => self.tokens.label(asset, marks),
            false => Label { marks, decimals: asset.token_id.map(|_| 0), ..Label::default() },
        };
        label.negative = has(MARKED);
        Some(Holding { token: asset.token, token_id: asset.token_id, amount: amount.expect("it was an amount"), label })
    }

    fn size_hint(&self) -> (usize, Option<usize>) {
        (self.len, Some(self.len))
    }
}

impl ExactSizeIterator for Rows<'_> {}
