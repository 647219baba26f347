//! The bytes of a run: from a segment's legs to sorted shards, and from those to an account's slices.

use crate::emitters::{Fact, SeenEmitters};
use crate::{Family, Fingerprint, Leg, ReadError, Visitor, Want};
use bytes::Bytes;
use corvid::{Address, Height, Span};
use ledger::locator::Shape;
use ledger::{Contracts, ContractsVersion, DecoderVersion, File, State};
use segment::Transfers;
use serde::{Deserialize, Serialize};
use std::sync::Arc;
use store::Store;

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("a file of the index by account is malformed")]
pub struct Malformed;

/// What one leg adds to a fingerprint. It does not depend on how the token is stored.
pub fn fingerprint(account: &Address, leg: &Leg) -> Fingerprint {
    todo!()
}

/// Which of `2^shard_bits` shards has an account.
pub fn shard_of(account: &Address, shard_bits: u8) -> u32 {
    todo!()
}

/// Collects the legs and facts of one segment while it is sealed. Pure CPU.
pub struct Collector;

impl Collector {
    /// `decoder` is the version that the transfers' undecoded events come from.
    pub fn new(contracts: &Contracts, decoder: DecoderVersion) -> Self {
        todo!()
    }

    /// Takes the next blocks' transfers.
    pub fn add(&mut self, transfers: &Transfers) {
        todo!()
    }

    /// A batch of balances, and one of undecoded events. Only signed blocks may come with `seen`.
    pub fn finish(self, span: Span, seen: Option<&SeenEmitters>) -> [Batch; 2] {
        todo!()
    }
}

/// One family's legs and facts of some blocks, in memory.
pub struct Batch {
    pub family: Family,
    pub span: Span,
    /// Measured from the events, and not from the batch's bytes.
    pub fingerprint: Fingerprint,
    /// The dictionary whose IDs it uses.
    pub contracts: ContractsVersion,
}

impl Batch {
    /// The memory that it takes.
    pub fn bytes(&self) -> u64 {
        todo!()
    }
}

/// A run or one shard of it, with the fingerprint of what was read back from its bytes.
pub struct Built<T> {
    pub files: T,
    pub read_back: Fingerprint,
}

/// Sorts batches of one family, whose spans do not overlap, into at least `2^shard_bits` shards. Pure CPU.
pub fn build(
    batches: Vec<Batch>,
    shard_bits: u8,
    contracts: &Contracts,
) -> Result<(Shape, Built<Vec<Bytes>>), Malformed> {
    todo!()
}

/// The shape of a run into which about so many bytes are merged.
pub fn shape_for(bytes: u64, least_shard_bits: u8) -> Shape {
    todo!()
}

/// Reads shards from any copy, and remembers their directories.
pub struct Files;

impl Files {
    pub fn new(store: Arc<dyn Store>, cache_bytes: u64) -> Self {
        todo!()
    }

    /// What one shard has of each account that has anything there, by its place in `accounts`. They may come in any order.
    ///
    /// It costs about one read for each account, or one pass over the shard if that is less.
    pub async fn slices(&self, file: &File, accounts: &[Address], want: &Want) -> Result<Vec<(u32, Slice)>, ReadError> {
        todo!()
    }

    /// A shard's part of the run's facts.
    pub async fn facts(&self, file: &File, contracts: &Contracts) -> Result<Vec<Fact>, ReadError> {
        todo!()
    }

    /// The bytes of an input's shard that go into shard `nth` of a merge of this shape.
    pub async fn part(&self, file: &File, shape: Shape, nth: u32) -> Result<Bytes, ReadError> {
        todo!()
    }
}

/// Makes shard `nth` of a merge from each input's [`Files::part`]. Pure CPU.
pub fn merge(parts: &[Bytes], shape: Shape, nth: u32, contracts: &Contracts) -> Result<Built<Bytes>, Malformed> {
    todo!()
}

/// Gives every leg of a whole shard, and checks that look-ups would find it and that its saved sums are right. Pure CPU.
pub fn each_stored_leg(
    shard: &Bytes,
    contracts: &Contracts,
    take: impl FnMut(&Address, &Leg),
) -> Result<(), Malformed> {
    todo!()
}

/// The stored bytes of one account in one run that a [`Want`] needs. They are sent between nodes as they are.
#[derive(Clone, Serialize, Deserialize)]
pub struct Slice;

impl Slice {
    /// Holds legs that were read from the events.
    pub fn of(legs: &[Leg]) -> Self {
        todo!()
    }

    pub fn bytes(&self) -> usize {
        todo!()
    }

    /// Under [`Detail::Legs`](crate::Detail::Legs), the block below which it has every wanted leg.
    pub fn end(&self) -> Height {
        todo!()
    }

    /// Gives just what `want` asks for. That is the one that it was read for, though its span may end sooner under
    /// [`Detail::Legs`](crate::Detail::Legs). Legs come in no order. Pure CPU.
    pub fn visit(&self, want: &Want, contracts: &Contracts, visitor: &mut impl Visitor) -> Result<(), Malformed> {
        todo!()
    }
}
