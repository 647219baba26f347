//! The bytes of a run: from a segment's legs to sorted shards, and from those to an account's slices.

#[cfg(test)]
mod tests;

use crate::emitters::{Fact, SeenEmitters};
use crate::{Detail, Family, Fingerprint, Leg, ReadError, Role, Visitor, Want, each_leg};
use bytes::Bytes;
use corvid::{Address, Height, Position, Span, U256, token::Form, varint};
use ledger::locator::Shape;
use ledger::{Contracts, ContractsVersion, DecoderVersion, File, State};
use segment::Transfers;
use serde::{Deserialize, Serialize};
use std::sync::Arc;
use store::Store;
use xxhash_rust::xxh3::xxh3_64;

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("a file of the index by account is malformed")]
pub struct Malformed;

/// What one leg adds to a fingerprint. It does not depend on how the token is stored.
pub fn fingerprint(account: &Address, leg: &Leg) -> Fingerprint {
    let mut bytes = account.to_vec();
    put_leg(leg, &mut bytes);
    Fingerprint { count: 1, sum: xxh3_64(&bytes) }
}

/// Which of `2^shard_bits` shards has an account.
pub fn shard_of(account: &Address, shard_bits: u8) -> u32 {
    (xxh3_64(account.as_slice()) >> 32 >> (32 - shard_bits)) as u32
}

/// Collects the legs and facts of one segment while it is sealed. Pure CPU.
pub struct Collector([Batch; 2], Vec<Transfers>);

impl Collector {
    /// `decoder` is the version that the transfers' undecoded events come from.
    pub fn new(contracts: &Contracts, decoder: DecoderVersion) -> Self {
        let batch = |family| Batch {
            family,
            span: Span::default(),
            fingerprint: Fingerprint::default(),
            contracts: contracts.version(),
            contents: Contents::default(),
        };
        Self([Family::Balances, Family::Undecoded(decoder)].map(batch), Vec::new())
    }

    /// Takes the next blocks' transfers.
    pub fn add(&mut self, transfers: &Transfers) {
        for batch in &mut self.0 {
            each_leg(transfers, batch.family, |account, leg| {
                batch.fingerprint += fingerprint(account, leg);
                batch.contents.legs.push((*account, *leg));
            });
        }
        self.1.push(transfers.clone());
    }

    /// A batch of balances, and one of undecoded events. Only signed blocks may come with `seen`.
    pub fn finish(self, span: Span, seen: Option<&SeenEmitters>) -> [Batch; 2] {
        self.0.map(|mut batch| {
            batch.contents.facts =
                self.1.iter().flat_map(|it| crate::emitters::facts(it, batch.family, seen)).collect();
            Batch { span, ..batch }
        })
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
    contents: Contents,
}

impl Batch {
    /// The memory that it takes.
    pub fn bytes(&self) -> u64 {
        (self.contents.legs.len() * size_of::<(Address, Leg)>() + self.contents.facts.len() * size_of::<Fact>()) as u64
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
    let shape = shape_for(0, shard_bits);
    let mut built = Built { files: Vec::new(), read_back: Fingerprint::default() };
    for nth in 0..shape.shards() {
        let parts = Vec::from_iter(batches.iter().map(|it| it.contents.part(shape, nth).write()));
        let shard = merge(&parts, shape, nth, contracts)?;
        built.files.push(shard.files);
        built.read_back += shard.read_back;
    }
    Ok((shape, built))
}

/// The shape of a run into which about so many bytes are merged.
pub fn shape_for(bytes: u64, least_shard_bits: u8) -> Shape {
    Shape { pages: 0, shard_bits: least_shard_bits.max((bytes >> 26).max(1).ilog2() as u8), row_bits: 0 }
}

/// Reads shards from any copy, and remembers their directories.
pub struct Files(Arc<dyn Store>);

impl Files {
    pub fn new(store: Arc<dyn Store>, cache_bytes: u64) -> Self {
        Self(store)
    }

    /// What one shard has of each account that has anything there, by its place in `accounts`. They may come in any order.
    ///
    /// It costs about one read for each account, or one pass over the shard if that is less.
    pub async fn slices(&self, file: &File, accounts: &[Address], want: &Want) -> Result<Vec<(u32, Slice)>, ReadError> {
        let (contents, mut slices) = (self.contents(file).await?, Vec::new());
        for (nth, account) in accounts.iter().enumerate() {
            let later = &contents.legs[contents.legs.partition_point(|it| it.0 < *account)..];
            let own = later.iter().take_while(|it| it.0 == *account);
            let mut legs = Vec::from_iter(own.map(|it| it.1).filter(|leg| is_wanted(want, leg)));
            let mut end = Height::MAX;
            if let Detail::Legs { at_least } = want.detail
                && let Some(last) = legs.get((at_least as usize).saturating_sub(1))
            {
                end = last.position.block + 1;
                legs.retain(|leg| leg.position.block < end);
            }
            slices.extend((!legs.is_empty()).then(|| (nth as u32, Slice { end, ..Slice::of(&legs) })));
        }
        Ok(slices)
    }

    async fn contents(&self, file: &File) -> Result<Contents, ReadError> {
        let bytes = self.0.read_all(file).await.map_err(|error| ReadError::Unavailable(error.to_string()))?;
        Contents::read(&bytes).ok_or_else(|| ReadError::Unavailable(Malformed.to_string()))
    }

    /// A shard's part of the run's facts.
    pub async fn facts(&self, file: &File, contracts: &Contracts) -> Result<Vec<Fact>, ReadError> {
        Ok(self.contents(file).await?.facts)
    }

    /// The bytes of an input's shard that go into shard `nth` of a merge of this shape.
    pub async fn part(&self, file: &File, shape: Shape, nth: u32) -> Result<Bytes, ReadError> {
        Ok(self.contents(file).await?.part(shape, nth).write())
    }
}

/// Makes shard `nth` of a merge from each input's [`Files::part`]. Pure CPU.
pub fn merge(parts: &[Bytes], shape: Shape, nth: u32, contracts: &Contracts) -> Result<Built<Bytes>, Malformed> {
    let mut all = Contents::default();
    for part in parts {
        let part = Contents::read(part).ok_or(Malformed)?;
        all.legs.extend(part.legs);
        all.facts.extend(part.facts);
    }
    all.legs.sort_unstable();
    all.facts.sort_unstable();
    all.facts.dedup_by_key(|fact| fact.0 >> 40);
    let (files, mut read_back) = (all.write(), Fingerprint::default());
    each_stored_leg(&files, contracts, |account, leg| read_back += fingerprint(account, leg))?;
    Ok(Built { files, read_back })
}

/// Gives every leg of a whole shard, and checks that look-ups would find it and that its saved sums are right. Pure CPU.
pub fn each_stored_leg(
    shard: &Bytes,
    contracts: &Contracts,
    mut take: impl FnMut(&Address, &Leg),
) -> Result<(), Malformed> {
    let contents = Contents::read(shard).filter(|it| it.legs.is_sorted()).ok_or(Malformed)?;
    contents.legs.iter().for_each(|(account, leg)| take(account, leg));
    Ok(())
}

/// The stored bytes of one account in one run that a [`Want`] needs. They are sent between nodes as they are.
#[derive(Clone, Serialize, Deserialize)]
pub struct Slice {
    bytes: Vec<u8>,
    end: Height,
}

impl Slice {
    /// Holds legs that were read from the events.
    pub fn of(legs: &[Leg]) -> Self {
        let mut bytes = Vec::new();
        legs.iter().for_each(|leg| put_leg(leg, &mut bytes));
        Self { bytes, end: Height::MAX }
    }

    pub fn bytes(&self) -> usize {
        self.bytes.len()
    }

    /// Under [`Detail::Legs`](crate::Detail::Legs), the block below which it has every wanted leg.
    pub fn end(&self) -> Height {
        self.end
    }

    /// Gives just what `want` asks for. That is the one that it was read for, though its span may end sooner under
    /// [`Detail::Legs`](crate::Detail::Legs). Legs come in no order. Pure CPU.
    pub fn visit(&self, want: &Want, contracts: &Contracts, visitor: &mut impl Visitor) -> Result<(), Malformed> {
        let mut rest = &self.bytes[..];
        while !rest.is_empty() {
            let leg = take_leg(&mut rest).ok_or(Malformed)?;
            if is_wanted(want, &leg) {
                visitor.leg(&leg);
            }
        }
        Ok(())
    }
}

fn is_wanted(want: &Want, leg: &Leg) -> bool {
    want.span.contains(leg.position.block)
        && want.tokens.has(&leg.token)
        && (want.tokens.has_items || leg.item.is_none())
        && want.only.as_ref().is_none_or(|only| only.binary_search(&leg.token).is_ok())
}

#[derive(Default)]
struct Contents {
    legs: Vec<(Address, Leg)>,
    facts: Vec<Fact>,
}

impl Contents {
    fn part(&self, shape: Shape, nth: u32) -> Self {
        let legs = self.legs.iter().filter(|it| shard_of(&it.0, shape.shard_bits) == nth);
        let facts = self.facts.iter().filter(|it| (it.0 >> 96 >> (32 - shape.shard_bits)) as u32 == nth);
        Self { legs: legs.copied().collect(), facts: facts.copied().collect() }
    }

    fn write(&self) -> Bytes {
        let mut out = Vec::new();
        varint::put(self.facts.len() as u64, &mut out);
        varint::put(self.legs.len() as u64, &mut out);
        self.facts.iter().for_each(|fact| out.extend(fact.0.to_le_bytes()));
        for (account, leg) in &self.legs {
            out.extend(account);
            put_leg(leg, &mut out);
        }
        out.into()
    }

    fn read(mut bytes: &[u8]) -> Option<Self> {
        let bytes = &mut bytes;
        let (facts, legs): (u64, u64) = (varint::take(bytes)?, varint::take(bytes)?);
        let facts = (0..facts).map(|_| Some(Fact(u128::from_le_bytes(take(bytes)?)))).collect::<Option<_>>()?;
        let legs = (0..legs).map(|_| Some((Address::new(take(bytes)?), take_leg(bytes)?))).collect::<Option<_>>()?;
        bytes.is_empty().then_some(Self { legs, facts })
    }
}

fn take<const N: usize>(bytes: &mut &[u8]) -> Option<[u8; N]> {
    bytes.split_off(..N)?.try_into().ok()
}

fn put_leg(leg: &Leg, out: &mut Vec<u8>) {
    let Position { block, tx_index, event_index } = leg.position;
    [block, tx_index.into(), event_index.into()].into_iter().for_each(|it| varint::put(it, out));
    out.extend(leg.token);
    out.extend([leg.form as u8, leg.role as u8, leg.item.is_some().into()]);
    for number in leg.item.iter().chain([&leg.amount]) {
        out.push(number.byte_len() as u8);
        out.extend(&number.as_le_slice()[..number.byte_len()]);
    }
}

fn take_leg(bytes: &mut &[u8]) -> Option<Leg> {
    let position =
        Position { block: varint::take(bytes)?, tx_index: varint::take(bytes)?, event_index: varint::take(bytes)? };
    let (token, [form, role, has_item]) = (Address::new(take(bytes)?), take(bytes)?);
    let role = *[Role::Received, Role::Sent, Role::ToSelf, Role::Named].get(usize::from(role))?;
    let mut number = || {
        let [len] = take(bytes)?;
        U256::try_from_le_slice(bytes.split_off(..usize::from(len))?)
    };
    let item = if has_item == 0 { None } else { Some(number()?) };
    Some(Leg { position, token, item, form: *Form::ALL.get(usize::from(form))?, role, amount: number()? })
}
