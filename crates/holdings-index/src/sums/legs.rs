//! Gets the legs of a job's wallets.

use crate::HoldingsError;
use crate::definition::{Definition, end_of};
use crate::overdrafts::{self, Changes, Dip};
use crate::posting::Kind;
use crate::section::Malformed;
use accounts::format::{Slice, shard_of};
use accounts::{Detail, Family, Leg, ReadError, TokenRange, Total, Visitor, Want, each_leg};
use corvid::{Address, Span};
use foldhash::{HashMap, fast::FixedState};
use futures::{FutureExt, StreamExt, TryStreamExt, stream, stream::BoxStream};
use itertools::Itertools;
use ledger::{Contracts, State, View, sums::Member};
use segment::Decoder;
use std::hash::BuildHasher;
use std::ops::{Range, RangeInclusive};
use std::sync::Arc;
use store::{Store, blocking};

/// About what a stored leg takes.
pub const LEG_BYTES: usize = 16;

const WALLETS_PER_READ: RangeInclusive<usize> = 256..=16_384;
pub const READS_AT_ONCE: usize = 4;

/// The wallets of one read of a giant lie in a few shards. So it takes more reads to keep many stores at work.
pub const MOST_READS_AT_ONCE: usize = 16;

/// Wallets are read in the order of so many bits of their shards. So few shards serve each read, and each is a fair sample.
const SHARD_BITS: u8 = 16;

/// A survey asks about so many wallets at once. It also reads the pages of the first few, to see what a quiet one has.
const WALLETS_PER_SURVEY: usize = 1 << 15;
const SAMPLED_QUIET: usize = 1024;

/// A job's wallets are read in this order. The parts of a giant all have the same wallets, so each begins at a shard of its own. Otherwise
/// they would move from store to store together, and leave most stores idle.
fn turn_of(wallet: &Address, span: Span) -> u32 {
    shard_of(wallet, SHARD_BITS).wrapping_add(FixedState::default().hash_one(span.start) as u32) % (1 << SHARD_BITS)
}

/// About how many events some settled blocks have. It stops counting at `most`.
pub fn events_in(view: &State, span: Span, most: u64) -> u64 {
    let mut events = 0;
    for segment in view.log.segments_in(span) {
        let share = locator::overlap(span, segment.span()).len();
        events +=
            (u128::from(segment.summary.stored_events) * u128::from(share) / u128::from(segment.span().len())) as u64;
        if events >= most {
            break;
        }
    }
    events
}

/// Some wallets' legs, as they are stored.
pub struct Legs {
    family: Family,
    want: Want,
    by_wallet: HashMap<Address, Slice>,
    /// It has every token that they name by ID.
    contracts: Contracts,
}

/// What one read gave.
pub struct Part {
    /// Among all the wallets.
    pub places: Range<usize>,
    /// It may end sooner than was asked, if one wallet is very busy.
    pub span: Span,
    /// One for each wallet that has any legs.
    slices: Vec<(u32, Slice)>,
    contracts: Contracts,
}

struct Each<F>(F, bool);

impl<F: FnMut(&Leg)> Visitor for Each<F> {
    #[inline(always)]
    fn leg(&mut self, leg: &Leg) {
        self.0(leg);
    }

    fn total(&mut self, _: &Total) {
        self.1 = true;
    }
}

impl Legs {
    pub fn new(family: Family, span: Span) -> Self {
        let want = Want {
            span,
            detail: Detail::Legs { at_least: u64::MAX },
            tokens: TokenRange::ALL,
            only: None,
            only_names: false,
        };
        Self { family, want, by_wallet: HashMap::default(), contracts: Contracts::default() }
    }

    pub fn span(&self) -> Span {
        self.want.span
    }

    /// The kind of the family's counts.
    pub fn counted(&self) -> Kind {
        Kind::counted_in(self.family)
    }

    /// Reads wallets from the index: those at `places`, about `step` in each of so many reads `at_once`. No wallet gives many more than `most_legs` in a run.
    /// Past `most_bytes` in all, a read may give `None`.
    pub fn read<'a>(
        &self,
        (accounts, view): (&'a accounts::Reader, &'a View),
        (wallets, places): (&'a [Address], Range<usize>),
        (step, at_once): (usize, usize),
        (most_legs, most_bytes): (u64, u64),
    ) -> BoxStream<'a, Result<Option<Part>, HoldingsError>> {
        let (family, want) = (self.family, Want { detail: Detail::Legs { at_least: most_legs }, ..self.want.clone() });
        let (end, step) = (places.end, step.clamp(*WALLETS_PER_READ.start(), *WALLETS_PER_READ.end()));
        let quota = Arc::new(accounts::quota::up_to(most_bytes));
        let read = move |start: usize| {
            let (some, want, quota) = (&wallets[start..end.min(start + step)], want.clone(), quota.clone());
            let part = async move {
                let found = match accounts.read_in_background(view, family, some, want, &*quota).await {
                    Err(ReadError::TooLarge(_)) => return Ok(None),
                    found => found?,
                };
                let accounts::Found { mut slices, want, contracts } = found;
                let join = move || {
                    slices.sort_unstable_by_key(|it| it.0);
                    let joined = |own: &[(u32, Slice)]| (own[0].0, Slice::joined(own.iter().map(|it| &it.1)));
                    slices.chunk_by(|a, b| a.0 == b.0).map(joined).collect()
                };
                let slices = blocking(join).await;
                Ok(Some(Part { places: start..start + some.len(), span: want.span, slices, contracts }))
            };
            part.boxed()
        };
        stream::iter(places.step_by(step)).map(read).buffered(at_once).boxed()
    }

    /// About how many bytes each wallet has. Only busy ones are measured, since a sample tells the others' sum well enough.
    pub async fn survey(&self, (accounts, view): (&accounts::Reader, &View), wallets: &[Address]) -> Vec<usize> {
        let sizes = |some, only_large| accounts.sizes(view, self.family, some, &self.want, only_large).boxed();
        let large = stream::iter(wallets.chunks(WALLETS_PER_SURVEY).map(|some| sizes(some, true)).collect_vec());
        let sample = sizes(&wallets[..wallets.len().min(SAMPLED_QUIET)], false);
        let (large, sample) = futures::join!(large.buffered(MOST_READS_AT_ONCE).concat().boxed(), sample);
        let quiet = sample.iter().zip(&large).map(|(all, large)| all.saturating_sub(*large)).sum::<u64>();
        let others = large[sample.len()..].iter().map(|large| large + quiet / sample.len() as u64);
        sample.iter().copied().chain(others).map(|bytes| bytes as usize).collect()
    }

    /// The part must have the whole span.
    pub fn add(&mut self, wallets: &[Address], part: Part) {
        assert!(part.span.covers(self.span()), "a tree has all the legs of its blocks");
        let wallets = &wallets[part.places];
        self.by_wallet.extend(part.slices.into_iter().map(|(nth, slice)| (wallets[nth as usize], slice)));
        if part.contracts.len() > self.contracts.len() {
            self.contracts = part.contracts;
        }
    }

    /// Takes them from the stored events. That costs by the blocks, and hardly at all by the wallets. It also gives
    /// how many each wallet has.
    pub async fn scan(
        mut self,
        (store, view): (&dyn Store, &View),
        definitions: Vec<Arc<Definition>>,
    ) -> Result<(Self, Vec<(Address, u64)>), HoldingsError> {
        let version = if let Family::Undecoded(version) = self.family { version } else { view.decoders.active };
        let decoder = &Decoder::of(&view.decoders, version).map_err(|it| HoldingsError::Unavailable(it.to_string()))?;
        let span = self.span();
        if !ledger::runs::is_settled(&view.log, span) {
            return Err(HoldingsError::Unavailable(format!("blocks {span} are not all stored")));
        }
        let read = |segment: &Arc<ledger::Segment>| {
            let segment = segment.clone();
            let blocks = locator::overlap(span, segment.span());
            async move { segment::Reader::new(store, view, &segment).transfers(decoder, blocks, None).await }.boxed()
        };
        let reads = view.log.segments_in(span).map(read).collect_vec();
        let transfers: Vec<_> = stream::iter(reads).buffered(READS_AT_ONCE).try_collect().boxed().await?;
        Ok(blocking(move || {
            let (mut all, mut counts) = (HashMap::<Address, Vec<Leg>>::default(), Vec::new());
            for transfers in &transfers {
                each_leg(transfers, self.family, |account, leg| all.entry(*account).or_default().push(*leg));
            }
            for stake in definitions.iter().flat_map(|it| &*it.stakes) {
                if let Some(legs) = all.remove(&stake.wallet) {
                    self.by_wallet.insert(stake.wallet, Slice::of(&legs));
                    counts.push((stake.wallet, legs.len() as u64));
                }
            }
            (self, counts)
        })
        .await)
    }

    /// Those that have any legs that move something, in the order in which they are best read.
    pub fn wallets(&self) -> Vec<Address> {
        let wallets = self.by_wallet.keys().copied().filter(|_| self.family == Family::Balances);
        wallets.sorted_by_cached_key(|it| turn_of(it, self.span())).collect()
    }

    /// Those of some of its wallets, in order.
    pub fn dips(&self, mut wallets: Vec<Address>) -> Result<Vec<Dip>, HoldingsError> {
        let (mut changes, mut dips) = (Changes::default(), Vec::new());
        wallets.sort_unstable();
        for wallet in wallets {
            let visit = |changes: &mut Changes| self.by_wallet[&wallet].visit(&self.want, &self.contracts, changes);
            if changes.read((0, true), visit) != Ok(true) {
                return Err(Malformed.into());
            }
            overdrafts::find(wallet, &changes, (|_: &_, _| true, usize::MAX), &mut dips);
        }
        Ok(dips)
    }

    /// About how much of them a definition's sums would store.
    pub fn bytes_of(&self, definition: &Definition, apart: &[Address]) -> u64 {
        let stored = definition.stakes.iter().filter(|stake| apart.binary_search(&stake.wallet).is_err());
        stored.filter_map(|stake| self.by_wallet.get(&stake.wallet)).map(|slice| slice.bytes() as u64).sum()
    }

    /// Gives each leg in `span` that can count for a definition, with the places of its wallet's stakes that have not ended, and whether
    /// that wallet is among those `apart`.
    #[inline(always)]
    pub fn each(
        &self,
        (definition, apart): (&Definition, &[Address]),
        span: Span,
        mut take: impl FnMut(&Leg, Range<usize>, bool),
    ) -> Result<(), Malformed> {
        assert!(self.span().covers(span), "a tree has all the legs of its blocks");
        let (want, mut end) = (Want { span, ..self.want.clone() }, 0);
        for stakes in definition.stakes.chunk_by(|a, b| a.wallet == b.wallet) {
            end += stakes.len();
            let Some(slice) = self.by_wallet.get(&stakes[0].wallet) else { continue };
            let is_apart = apart.binary_search(&stakes[0].wallet).is_ok();
            let mut visitor = Each(
                |leg: &Leg| {
                    let left = stakes.len() - stakes.partition_point(|stake| end_of(stake) <= leg.position.block);
                    if left > 0 {
                        take(leg, end - left..end, is_apart);
                    }
                },
                false,
            );
            if slice.visit(&want, &self.contracts, &mut visitor).is_err() || visitor.1 {
                return Err(Malformed);
            }
        }
        Ok(())
    }
}

/// How much a job has read of each of its wallets, and expects of the others.
pub struct Load {
    /// The rows that would store a wallet's legs.
    copies: Vec<usize>,
    /// For as many wallets as have been read, or for all after a survey.
    bytes: Vec<usize>,
    done: usize,
    /// With every copy, and the most that one wallet adds to that.
    total: usize,
    largest: usize,
}

impl Load {
    /// With the wallets that can have legs in `span` which count, in the order in which they are best read.
    pub fn new(owners: &[(Arc<Definition>, Arc<Member>)], span: Span) -> (Vec<Address>, Self) {
        let mut rows = Vec::new();
        for (definition, member) in owners {
            let wallets = definition.stakes.iter().filter(|stake| span.start < end_of(stake)).map(|stake| stake.wallet);
            rows.extend(wallets.map(|it| (turn_of(&it, span), it, member.apart.binary_search(&it).is_err())));
        }
        rows.sort_unstable();
        let wallets = rows.chunk_by(|a, b| a.1 == b.1).map(|same| (same[0].1, same.iter().filter(|row| row.2).count()));
        let (wallets, copies) = wallets.unzip();
        (wallets, Self { copies, bytes: Vec::new(), done: 0, total: 0, largest: 0 })
    }

    /// Parts must come in order.
    pub fn add(&mut self, part: &Part) {
        self.done = part.places.end;
        self.bytes.resize(self.bytes.len().max(self.done), 0);
        self.bytes[part.places.clone()].fill(0);
        for (nth, slice) in &part.slices {
            self.bytes[part.places.start + *nth as usize] = slice.bytes();
        }
        for weight in part.places.clone().map(|nth| self.bytes[nth] * self.copies[nth].max(1)) {
            (self.total, self.largest) = (self.total + weight, self.largest.max(weight));
        }
    }

    /// Takes the survey of the wallets that are yet to be read.
    pub fn expect(&mut self, bytes: Vec<usize>) {
        self.bytes.truncate(self.done);
        self.bytes.extend(bytes);
    }

    /// How many wallets have been read.
    pub fn done(&self) -> usize {
        self.done
    }

    /// Their bytes, with every copy.
    pub fn read(&self) -> usize {
        self.total
    }

    /// The bytes of all the wallets, going by the survey, or else by those that have been read but the busiest.
    pub fn foreseen(&self) -> usize {
        if self.bytes.len() < self.copies.len() {
            return self.total + (self.total - self.largest) * (self.copies.len() - self.done) / self.done.max(1);
        }
        self.total + (self.done..self.bytes.len()).map(|nth| self.bytes[nth] * self.copies[nth].max(1)).sum::<usize>()
    }

    /// About how much each member would store, after a survey.
    pub fn weights(&self, wallets: &[Address], owners: &[(Arc<Definition>, Arc<Member>)]) -> Vec<u64> {
        let bytes: HashMap<&Address, &usize> = wallets.iter().zip(&self.bytes).collect();
        let weight = |(definition, member): &(Arc<Definition>, Arc<Member>)| {
            let stored = definition.stakes.iter().filter(|stake| member.apart.binary_search(&stake.wallet).is_err());
            stored.filter_map(|stake| bytes.get(&stake.wallet)).map(|&&bytes| bytes as u64).sum()
        };
        owners.iter().map(weight).collect()
    }

    pub fn is_mostly_apart(&self) -> bool {
        let apart = self.bytes.iter().zip(&self.copies).filter(|&(_, &copies)| copies == 0);
        apart.map(|(bytes, _)| bytes).sum::<usize>() > self.foreseen() / 2
    }

    /// About how many legs each wallet has that has been read or surveyed.
    pub fn legs(&self, wallets: &[Address]) -> Vec<(Address, u64)> {
        wallets.iter().zip(&self.bytes).map(|(&wallet, bytes)| (wallet, (bytes / LEG_BYTES) as u64)).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::definition::Name;
    use ledger::{FundsVersion, Ownership};

    #[test]
    fn the_parts_of_a_giant_begin_with_different_shards() {
        let stake = |nth: u32| Ownership {
            wallet: Address::left_padding_from(&nth.to_be_bytes()),
            from_block: 0,
            to_block: None,
        };
        let giant = Definition { name: Name::Wallet(Address::ZERO), key: 0, stakes: (0..4096).map(stake).collect() };
        let member = Member { key: 0, name: "oak".into(), since: FundsVersion(1), rows: 4096, apart: Vec::new() };
        let owners = [(Arc::new(giant), Arc::new(member))];
        let first = |nth: u64| shard_of(&Load::new(&owners, Span::new(nth << 20, (nth + 1) << 20)).0[0], 4);
        assert!((0..32).map(first).unique().count() >= 8);
    }
}
