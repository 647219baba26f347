//! What a page can be found by. An index of these may name too many pages, but never too few.

use crate::decode::types::{Scalar, Type, WORD, Word, address};
use crate::events::is_address;
use crate::table::{Rows, Source};
use crate::{AnyOf, Decoder, Table};
use corvid::{Address, B256, Span, body::MAX_TOPICS};

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Key {
    /// A word that is stored as an address, or any address that an event names or moves a balance of, unless the event
    /// is harmless. The sender and the recipient of an ERC-20 transfer count only on a page without [`Key::Transfers`].
    Address(Address),
    /// An event's emitter.
    Contract(Address),
    /// The hash of a transaction that has events.
    Transaction(B256),
    /// The page has ERC-20 transfers, and leaves their parties to the index by account. None that 0.6.0 indexed does.
    Transfers,
}

/// The keys of one page's events.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct PageKeys {
    pub span: Span,
    /// In no order. A few may be repeated.
    pub fingerprints: Vec<u64>,
    /// Those that 0.6.0 had in place of [`Key::Transfers`]. Sealing leaves them out, since only an audit needs them.
    pub parties: Vec<u64>,
}

impl Key {
    /// All its bits are equally good, whatever the key's. Stored indexes depend on it, so it never changes.
    #[inline]
    pub fn fingerprint(&self) -> u64 {
        let lanes = |it: &Address| {
            let (whole, rest) = it.0.as_chunks();
            [
                u64::from_le_bytes(whole[0]),
                u64::from_le_bytes(whole[1]),
                u32::from_le_bytes(rest.as_chunks().0[0]).into(),
                0,
            ]
        };
        let (kind, [a, b, c, d]) = match self {
            Self::Address(it) => (1, lanes(it)),
            Self::Contract(it) => (2, lanes(it)),
            Self::Transaction(it) => (3, std::array::from_fn(|lane| u64::from_le_bytes(it.0.as_chunks().0[lane]))),
            Self::Transfers => (4, [0; 4]),
        };
        // The constants are the first digits of pi.
        let first = fold(a ^ 0x243f_6a88_85a3_08d3, b ^ 0x1319_8a2e_0370_7344);
        let second = fold(c ^ 0xa409_3822_299f_31d0, d ^ 0x082e_fa98_ec4e_6c89);
        fold(first ^ second ^ kind, 0x4528_21e6_38d0_1377)
    }
}

#[inline(always)]
fn fold(a: u64, b: u64) -> u64 {
    let product = u128::from(a).wrapping_mul(b.into());
    product as u64 ^ (product >> 64) as u64
}

impl AnyOf {
    /// Keys of which every page with a passing row of `table` has one, but for the rows that pass as [`AnyOf::parties`] say.
    /// `None` if there are no such keys.
    pub fn keys(&self, table: &Table) -> Option<Vec<Key>> {
        let mut keys = Vec::new();
        for &column in &self.columns {
            let source = &table.columns.get(column)?.source;
            for value in &self.values {
                keys.extend(key_of(source, &value.0)?);
            }
        }
        keys.sort_unstable();
        keys.dedup();
        Some(keys)
    }

    /// Whether an ERC-20 transfer may be a row of `table` that passes by its sender, and by its recipient.
    pub fn parties(&self, table: &Table, decoder: &Decoder) -> [bool; 2] {
        let has_transfers =
            table.is_of_transfers() || table.rows == Rows::Events || decoder.contested_tokens().next().is_some();
        let sources = || self.columns.iter().filter_map(|&nth| table.columns.get(nth)).map(|column| &column.source);
        [1, 2].map(|side| has_transfers && sources().any(|it| matches!(it, &Source::Topic(nth, _) if nth == side)))
    }
}

/// The key of an event that has `value` in `source`: `Some(None)` if no event can, and `None` if it need have no key.
pub(crate) fn key_of(source: &Source, value: &Word) -> Option<Option<Key>> {
    let padded = address(value).map(Address::from);
    let (slot, scalar) = match source {
        Source::TxHash => return Some(Some(Key::Transaction(value.into()))),
        Source::Contract => return Some(padded.map(Key::Contract)),
        Source::Topic(nth @ 1.., scalar) => (nth - 1, scalar),
        // Counted as after three topics. With fewer, its slot is lower, which rules no address out.
        Source::Field { hops, at, kind: Type::Scalar(scalar) } if hops.is_empty() => {
            (MAX_TOPICS - 1 + at / WORD, scalar)
        }
        _ => return None,
    };
    let is_told = is_address(MAX_TOPICS, slot, value) || (padded.is_none() && *scalar == Scalar::Address);
    is_told.then(|| padded.map(Key::Address))
}
