//! What one question needs of one account, and how it is turned into legs and totals.

use super::entry::{self, BLOCK_BITS, BareList, Buffer, Draft, Entry, Token, WINDOW};
use super::kind::{Kind, NAMED, TOKEN};
use super::{Malformed, sums, take, take_array, take_number};
use crate::{Leg, Role, Total, Visitor, Want};
use bytes::Bytes;
use corvid::{Address, Height, Span, U256, varint};
use ledger::Contracts;
use locator::Spans;
use serde::{Deserialize, Serialize};

/// The stored bytes of one account in one run that a [`Want`] needs. They are sent between nodes as they are.
#[derive(Clone, Serialize, Deserialize)]
pub struct Slice {
    /// Each has a [`Piece`]'s number, a list's block, a length, and so many bytes.
    pieces: Bytes,
    end: Height,
    has_all_tokens: bool,
}

/// What some bytes of a slice are.
#[derive(Clone, Copy)]
pub enum Piece {
    /// It counts from this block, and may have unwanted legs.
    List(Height),
    Added,
    Subtracted,
    /// In place of a list: the blocks to each span from the one before, and its length.
    Blocks,
}

impl Slice {
    pub(super) fn new(pieces: &[(Piece, &[u8])], end: Height) -> Self {
        let mut out = Vec::with_capacity(pieces.iter().map(|(_, bytes)| bytes.len() + 16).sum());
        for &(piece, bytes) in pieces {
            let (number, block) = match piece {
                Piece::List(block) => (0, block),
                Piece::Added => (1, 0),
                Piece::Subtracted => (2, 0),
                Piece::Blocks => (3, 0),
            };
            out.push(number);
            [block, bytes.len() as u64].into_iter().for_each(|it| varint::put(it, &mut out));
            out.extend_from_slice(bytes);
        }
        Self { pieces: out.into(), end, has_all_tokens: true }
    }

    pub(super) fn of_some_tokens(self) -> Self {
        Self { has_all_tokens: false, ..self }
    }

    /// Whether it may be visited for a wider range of tokens than it was read for. Only a busy account's may not, and that has
    /// a slice even if none of its wanted tokens has a leg.
    pub fn has_all_tokens(&self) -> bool {
        self.has_all_tokens
    }

    /// Holds legs that were read from the events, in any order. It may be visited with any [`Want`].
    pub fn of(legs: &[Leg]) -> Self {
        let mut legs = Vec::from_iter(legs);
        legs.sort_by_key(|leg| leg.position.block);
        let first = legs.first().map_or(0, |leg| leg.position.block);
        let (mut list, mut before, mut draft) = (Buffer::with_capacity(32 * legs.len()), first, Draft::new());
        for leg in legs {
            let Leg { position, token, item, amount, .. } = leg;
            assert!(position.block >> BLOCK_BITS == 0, "no ledger holds 2^40 blocks");
            draft.start(*position, Some(Token::Unlisted(token)));
            draft.set_numbers(item.as_ref().unwrap_or(&U256::ZERO), amount);
            let (len, code) = draft.finish(Kind::of(leg));
            draft.window[0] = code;
            list.put(|out| Entry::new(position.block, len, &draft.window).put(before, out));
            before = position.block;
        }
        Self::new(&[(Piece::List(first), &list.into_vec())], Height::MAX)
    }

    /// One account's slices of several runs as one, which takes less memory than many small ones.
    pub fn joined<'a>(slices: impl Iterator<Item = &'a Slice> + Clone) -> Self {
        let mut pieces = Vec::with_capacity(slices.clone().map(Slice::bytes).sum());
        let (mut end, mut has_all_tokens) = (Height::MAX, true);
        for slice in slices {
            pieces.extend_from_slice(&slice.pieces);
            (end, has_all_tokens) = (end.min(slice.end), has_all_tokens && slice.has_all_tokens);
        }
        Self { pieces: pieces.into(), end, has_all_tokens }
    }

    /// It cannot be visited, and gives only its [`Slice::blocks`].
    pub(super) fn of_blocks(spans: Vec<Span>) -> Self {
        let (mut bytes, mut end) = (Vec::new(), 0);
        for span in Spans::union(spans).0 {
            [span.start - end, span.len()].into_iter().for_each(|it| varint::put(it, &mut bytes));
            end = span.end;
        }
        Self::new(&[(Piece::Blocks, &bytes)], Height::MAX)
    }

    /// Of one that was read for [`Detail::Blocks`](crate::Detail::Blocks) with these `sides`, or from the events. They are in no order.
    pub fn blocks(&self, [sent, received]: [bool; 2]) -> Result<Vec<Span>, Malformed> {
        let (bytes, mut spans) = (&mut &self.pieces[..], Vec::new());
        while !bytes.is_empty() {
            let ([number], block, len) = (take_array(bytes)?, take_number(bytes)?, take_number(bytes)?);
            let (piece, mut spare, mut end) = (&mut take(bytes, len as usize)?, [0; 2 * WINDOW], 0);
            match number {
                0 => {
                    let mut list = BareList::new(piece, block, &mut spare);
                    while let Some((entry, fields)) = list.next()? {
                        let role = fields.kind().role();
                        let is_wanted = (sent && role != Role::Received) || (received && role != Role::Sent);
                        spans.extend((is_wanted && fields.kind().stream() == 0).then(|| Span::single(entry.block())));
                    }
                }
                3 => {
                    while !piece.is_empty() {
                        let start = end + take_number(piece)?;
                        end = spans.push_mut(Span::new(start, start + take_number(piece)?)).end;
                    }
                }
                _ => return Err(Malformed),
            }
        }
        Ok(spans)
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
        let (bytes, filter) = (&mut &self.pieces[..], Filter::new(want, contracts, self.pieces.len()));
        while !bytes.is_empty() {
            let ([number], block, len) = (take_array(bytes)?, take_number(bytes)?, take_number(bytes)?);
            let piece = take(bytes, len as usize)?;
            match number {
                0 => visit_list(piece, block, &filter, contracts, visitor)?,
                1 | 2 => sums::each_total(
                    piece,
                    contracts,
                    |token| filter.may_have(token),
                    |total| match (filter.has(&total.token), number) {
                        (false, _) => {}
                        (true, 1) => visitor.total(&total),
                        (true, _) => visitor.total(&Total { amount: -total.amount, count: -total.count, ..total }),
                    },
                )?,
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
    let (span, tokens, mut spare) = (filter.want.span, filter.want.tokens, [0; 2 * WINDOW]);
    let mut list = BareList::new(list, block, &mut spare);
    let next = || {
        while let Some((entry, fields)) = list.next()?.filter(|(entry, _)| entry.block() < span.end) {
            if entry.block() >= span.start
                && (tokens.has_items || fields.kind().has(TOKEN | NAMED))
                && filter.may_have(fields.token())
            {
                return Ok(Some((entry, fields)));
            }
        }
        Ok(None)
    };
    entry::each_resolved(contracts, next, |resolved| {
        if filter.has(resolved.token) {
            resolved.each_leg(
                #[inline(always)]
                |leg| {
                    if tokens.has_items || leg.item.is_none() {
                        visitor.leg(leg);
                    }
                },
            );
        }
        Ok(())
    })
}

/// Tells the wanted tokens.
struct Filter<'a> {
    want: &'a Want,
    /// If only some are wanted of a large slice, it has a bit for each spelling of those. It spares most look-ups.
    sieve: Option<Box<[u64; SIEVE_WORDS]>>,
}

const SIEVE_WORDS: usize = 256;

impl<'a> Filter<'a> {
    fn new(want: &'a Want, contracts: &Contracts, bytes: usize) -> Self {
        let sieve = want.only.as_ref().filter(|only| bytes > 1024 + 64 * only.len()).map(|only| {
            let (mut sieve, mut ids) = (Box::new([0; SIEVE_WORDS]), Vec::new());
            contracts.ids_of(only, &mut ids);
            let spellings =
                only.iter().zip(ids).flat_map(|(token, id)| [Token::Unlisted(token), Token::new(token, id)]);
            spellings.map(Self::place).for_each(|(word, bit)| sieve[word] |= bit);
            sieve
        });
        Self { want, sieve }
    }

    #[inline(always)]
    fn place(token: Token<'_>) -> (usize, u64) {
        let number = match token {
            Token::Listed(id) => id as usize,
            Token::Unlisted(address) => u16::from_le_bytes([address[18], address[19]]).into(),
        };
        (number / 64 % SIEVE_WORDS, 1 << (number % 64))
    }

    #[inline(always)]
    fn may_have(&self, token: Token<'_>) -> bool {
        self.sieve.as_ref().is_none_or(|sieve| {
            let (word, bit) = Self::place(token);
            sieve[word] & bit != 0
        })
    }

    #[inline(always)]
    fn has(&self, token: &Address) -> bool {
        self.want.tokens.has(token) && self.want.only.as_ref().is_none_or(|only| only.binary_search(token).is_ok())
    }
}
