//! The bytes of a run: from a segment's legs to sorted shards, and from those to an account's slices.
//! `docs/internals/account-format.md` describes them.
//!
//! Sealing has `collect` encode each `entry` once. Then `build` has `sort` put entries by `key` into each `shard`, and `merge`
//! into larger ones. A busy account's lie in `lanes`, with saved `sums`. Whatever is written, `check` reads back to the `terms`
//! of its `fingerprint`. A question has `files` read the bytes that it must `select`, and visits them as a `slice`.

mod build;
mod check;
mod collect;
mod entry;
mod files;
mod fingerprint;
mod key;
mod kind;
mod lanes;
mod merge;
mod select;
mod shard;
mod slice;
mod sort;
mod sums;
mod terms;
#[cfg(test)]
mod tests;

pub use build::build;
pub use check::each_stored_leg;
pub use collect::{Batch, Collector};
pub use files::{Files, Joint, Offers, Withheld};
pub use fingerprint::fingerprint;
pub use key::shard_of;
pub use merge::{Part, merge, shape_for};
pub(crate) use shard::{FACT_BYTES, put_facts, read_facts};
pub use slice::Slice;

use crate::Fingerprint;
use corvid::varint;

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("a file of the index by account is malformed")]
pub struct Malformed;

/// A run or one shard of it, with the fingerprint of what was read back from its bytes.
pub struct Built<T> {
    pub files: T,
    pub read_back: Fingerprint,
}

#[inline(always)]
fn require(holds: bool) -> Result<(), Malformed> {
    if holds { Ok(()) } else { Err(Malformed) }
}

#[inline(always)]
fn take<'a>(bytes: &mut &'a [u8], len: usize) -> Result<&'a [u8], Malformed> {
    bytes.split_off(..len).ok_or(Malformed)
}

#[inline(always)]
fn take_array<const N: usize>(bytes: &mut &[u8]) -> Result<[u8; N], Malformed> {
    let (first, rest) = bytes.split_first_chunk().ok_or(Malformed)?;
    *bytes = rest;
    Ok(*first)
}

/// A length, a count or a block. It is so small that thousands can be added without overflow.
#[inline]
fn take_number(bytes: &mut &[u8]) -> Result<u64, Malformed> {
    varint::take(bytes).filter(|&number: &u64| number >> 48 == 0).ok_or(Malformed)
}
