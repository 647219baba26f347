//! What a definition holds of one shard at a block, in about 32 bytes a row.
//!
//! A keeper makes a *draft*, which needs only the excerpts and the tokens' rules. The node that is asked has the lists of
//! emitters, and marks it. A row is a token, a byte of flags, a byte for the amount's length, and its magnitude.

use crate::tokens::{Rules, Tokens, shows_token};
use crate::{Amount, Holding, Label, Marks, Warnings};
use bytes::Bytes;
use corvid::{Address, Height, varint};
use holdings_index::posting::Kind;
use holdings_index::section::{self, Excerpt, Malformed};
use serde::{Deserialize, Serialize};

const NEGATIVE: u8 = 1;
const UNDECODED: u8 = 2;
const UNEXPLAINED: u8 = 4;
const LISTED: u8 = 8;

/// Where in a row its flags, its amount's length and its magnitude are.
const FLAGS: usize = size_of::<Address>();
const LENGTH: usize = FLAGS + 1;
const MAGNITUDE: usize = LENGTH + 1;

#[derive(Clone, Serialize, Deserialize)]
pub struct Sheet {
    /// In token order, without zero balances.
    rows: Bytes,
    len: usize,
    /// A draft's have no token counted, nor any of the events in `doubts`.
    pub warnings: Warnings,
    /// In a draft, each contract whose events are unexplained if it is a token, and how many of them name the wallets.
    doubts: Bytes,
}

impl Sheet {
    /// `excerpts` must cover the blocks from 0 through `block`.
    pub fn draft(rules: &Rules, excerpts: &[Excerpt], block: Height) -> Result<Self, Malformed> {
        let room = excerpts.iter().map(|excerpt| excerpt.section.len()).max().unwrap_or(0);
        let (mut rows, mut len, mut warnings, mut doubts) =
            (Vec::with_capacity(room), 0, Warnings::default(), Vec::new());
        section::merge(excerpts, |contract, postings| {
            let (rule, mut balance, mut events) = (rules.of(&contract), Amount::ZERO, 0);
            for posting in postings.iter().filter(|posting| posting.effective <= block) {
                match (posting.kind, rule.counts(posting.form)) {
                    (Kind::Undecoded, _) => warnings.undecoded.wallet_events += posting.count.unsigned_abs(),
                    (Kind::Irregular, false) => events += posting.count.unsigned_abs(),
                    (_, true) => balance += posting.change_under(rule),
                    (_, false) => {}
                }
            }
            if events == 0 || postings.iter().any(shows_token) {
                warnings.unexplained.wallet_events += events;
            } else {
                doubts.extend_from_slice(contract.as_slice());
                varint::put(events, &mut doubts);
            }
            if !balance.is_zero() {
                let (magnitude, length) = balance.magnitude();
                let end = rows.len() + MAGNITUDE + length;
                rows.extend_from_slice(contract.as_slice());
                rows.extend_from_slice(&[NEGATIVE * u8::from(balance.is_negative()), length as u8]);
                rows.extend_from_slice(&magnitude);
                rows.truncate(end);
                len += 1;
            }
        })?;
        // Copies have no spare capacity, so the cache's weights are true.
        Ok(Self { rows: Bytes::copy_from_slice(&rows), len, warnings, doubts: Bytes::copy_from_slice(&doubts) })
    }

    /// Finishes a draft.
    pub fn marked(self, tokens: &Tokens) -> Self {
        let (mut rows, mut warnings) = (self.rows.to_vec(), self.warnings.clone());
        let held: Vec<Address> = self.starts().map(token_of).collect();
        let (mut at, mut is_listed) = (0, tokens.is_listed_in_order());
        for (token, marks) in held.iter().zip(tokens.marks(&held)) {
            warnings.count_token(marks);
            rows[at + FLAGS] |= (UNDECODED * u8::from(marks.undecoded))
                | (UNEXPLAINED * u8::from(marks.unexplained))
                | (LISTED * u8::from(is_listed(token)));
            at += MAGNITUDE + usize::from(rows[at + LENGTH]);
        }
        let (mut rest, mut contracts, mut counts) = (&self.doubts[..], Vec::new(), Vec::<u64>::new());
        while let Some(contract) = rest.split_off(..size_of::<Address>()) {
            contracts.push(token_of(contract));
            counts.push(varint::take(&mut rest).expect("a count follows each contract"));
        }
        let counts = counts.into_iter().zip(tokens.are_tokens(&contracts));
        warnings.unexplained.wallet_events += counts.map(|(count, is_token)| count * u64::from(is_token)).sum::<u64>();
        Self { rows: rows.into(), len: self.len, warnings, doubts: Bytes::new() }
    }

    pub fn bytes(&self) -> usize {
        self.rows.len() + self.doubts.len()
    }

    pub fn weight(&self) -> usize {
        self.rows.len() + self.doubts.len()
    }

    pub fn rows<'a>(&'a self, tokens: &'a Tokens) -> Rows<'a> {
        Rows { rest: &self.rows, len: self.len, tokens }
    }

    fn starts(&self) -> impl Iterator<Item = &[u8]> {
        let mut rest = &self.rows[..];
        (0..self.len).map(move |_| take_row(&mut rest))
    }
}

#[inline]
fn token_of(row: &[u8]) -> Address {
    Address::new(*row.first_chunk().expect("a row starts with its token"))
}

/// Gives the next row with all that follows it.
#[inline]
fn take_row<'a>(rest: &mut &'a [u8]) -> &'a [u8] {
    std::mem::replace(rest, &rest[MAGNITUDE + usize::from(rest[LENGTH])..])
}

/// Some balances, in token order. Only the row of a listed token allocates.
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
        let (token, has) = (token_of(row), |flag| row[FLAGS] & flag != 0);
        let amount = Amount::from_magnitude(&row[MAGNITUDE..], row[LENGTH].into(), has(NEGATIVE));
        let marks = Marks { undecoded: has(UNDECODED), unexplained: has(UNEXPLAINED) };
        let label = if has(LISTED) { self.tokens.label(&token, marks) } else { Label { marks, ..Label::default() } };
        Some(Holding { token, token_id: None, amount: amount.expect("it was an amount"), label })
    }

    fn size_hint(&self) -> (usize, Option<usize>) {
        (self.len, Some(self.len))
    }
}

impl ExactSizeIterator for Rows<'_> {}
