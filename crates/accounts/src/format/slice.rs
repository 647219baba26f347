//! What one question needs of one account, and how it is turned into legs and totals.

use super::entry::{self, BLOCK_BITS, Body, Buffer, Entry, Token, WINDOW};
use super::kind::Kind;
use super::{Malformed, sums, take, take_array, take_number};
use crate::{Leg, Total, Visitor, Want};
use bytes::Bytes;
use corvid::{Address, Height, U256, varint};
use ledger::Contracts;
use serde::{Deserialize, Serialize};

/// The stored bytes of one account in one run that a [`Want`] needs. They are sent between nodes as they are.
#[derive(Clone, Serialize, Deserialize)]
pub struct Slice {
    /// Each has a [`Piece`]'s number, a list's block, a length, and so many bytes.
    pieces: Bytes,
    end: Height,
}

/// What some bytes of a slice are.
#[derive(Clone, Copy)]
pub enum Piece {
    /// It counts from this block, and may have unwanted legs.
    List(Height),
    Added,
    Subtracted,
}

impl Slice {
    pub(super) fn new(pieces: &[(Piece, &[u8])], end: Height) -> Self {
        let mut out = Vec::with_capacity(pieces.iter().map(|(_, bytes)| bytes.len() + 16).sum());
        for &(piece, bytes) in pieces {
            let (number, block) = match piece {
                Piece::List(block) => (0, block),
                Piece::Added => (1, 0),
                Piece::Subtracted => (2, 0),
            };
            out.push(number);
            [block, bytes.len() as u64].into_iter().for_each(|it| varint::put(it, &mut out));
            out.extend_from_slice(bytes);
        }
        Self { pieces: out.into(), end }
    }

    /// Holds legs that were read from the events, in any order. It may be visited with any [`Want`].
    pub fn of(legs: &[Leg]) -> Self {
        let mut legs = Vec::from_iter(legs);
        legs.sort_by_key(|leg| leg.position.block);
        let first = legs.first().map_or(0, |leg| leg.position.block);
        let (mut list, mut before, mut window) = (Buffer::with_capacity(32 * legs.len()), first, [0; WINDOW]);
        for leg in legs {
            let Leg { position, token, item, amount, .. } = leg;
            assert!(position.block >> BLOCK_BITS == 0, "no ledger holds 2^40 blocks");
            let (token, id) = (Token::Unlisted(*token), item.as_ref().unwrap_or(&U256::ZERO));
            let len = Body { kind: Kind::of(leg), position: *position, token, id, amount }.put(&mut window);
            list.put(|out| Entry::new(position.block, len, &window).put(before, out));
            before = position.block;
        }
        Self::new(&[(Piece::List(first), &list.into_vec())], Height::MAX)
    }

    pub fn bytes(&self) -> usize {
        self.pieces.len()
    }

    /// Under [`Detail::Legs`](crate::Detail::Legs), the block below which it has every wanted leg.
    pub fn end(&self) -> Height {
        self.end
    }

    /// Gives just what `want` asks for. That is the one that it was read for, though its span may end sooner under
    /// [`Detail::Legs`](crate::Detail::Legs). Legs come in no order. Pure CPU.
    pub fn visit(&self, want: &Want, contracts: &Contracts, visitor: &mut impl Visitor) -> Result<(), Malformed> {
        let (bytes, filter) = (&mut &self.pieces[..], Filter::new(want, self.pieces.len()));
        while !bytes.is_empty() {
            let ([number], block, len) = (take_array(bytes)?, take_number(bytes)?, take_number(bytes)?);
            let piece = take(bytes, len as usize)?;
            match number {
                0 => visit_list(piece, block, &filter, contracts, visitor)?,
                1 | 2 => sums::each_total(piece, contracts, |total| match (filter.has(&total.token), number) {
                    (false, _) => {}
                    (true, 1) => visitor.total(&total),
                    (true, _) => visitor.total(&Total { amount: -total.amount, count: -total.count, ..total }),
                })?,
                _ => return Err(Malformed),
            }
        }
        Ok(())
    }
}

fn visit_list(
    list: &[u8],
    block: Height,
    filter: &Filter<'_>,
    contracts: &Contracts,
    visitor: &mut impl Visitor,
) -> Result<(), Malformed> {
    let Want { span, tokens, .. } = *filter.want;
    entry::each_of_bare(list, block, |block, fields| {
        if span.contains(block) {
            let token = fields.token().address(contracts)?;
            if filter.has(&token) {
                fields.expand(block, token, |leg| {
                    if tokens.has_items || leg.item.is_none() {
                        visitor.leg(leg);
                    }
                });
            }
        }
        Ok(())
    })
}

/// Tells the wanted tokens.
struct Filter<'a> {
    want: &'a Want,
    /// A bit for each value of an address's last twelve bits that a wanted token may have. It spares most searches.
    sieve: Option<Box<[u64; 64]>>,
}

impl<'a> Filter<'a> {
    fn new(want: &'a Want, bytes: usize) -> Self {
        let sieve = want.only.as_ref().filter(|only| bytes > 1024 + 8 * only.len()).map(|only| {
            let mut sieve = Box::new([0; 64]);
            only.iter().map(Self::place).for_each(|(word, bit)| sieve[word] |= bit);
            sieve
        });
        Self { want, sieve }
    }

    #[inline(always)]
    fn place(token: &Address) -> (usize, u64) {
        (usize::from(token[18] % 64), 1 << (token[19] % 64))
    }

    #[inline(always)]
    fn has(&self, token: &Address) -> bool {
        let is_listed = |only: &Vec<Address>| {
            let (word, bit) = Self::place(token);
            self.sieve.as_ref().is_none_or(|sieve| sieve[word] & bit != 0) && only.binary_search(token).is_ok()
        };
        self.want.only.as_ref().is_none_or(is_listed) && self.want.tokens.has(token)
    }
}
