//! The small segments that no run covers yet. Under a live tip nearly every question needs them, so a node reads each once.
//!
//! What was read goes by its last block's hash, and names its first block's parent. So it is of one branch, and still serves
//! once compaction has joined the tip's segments.

use super::turns::{Class, Weight};
use super::{Accounts, Parts, ReadError, Slices, legs, scan, unavailable};
use crate::Family;
use crate::emitters::{self, Fact};
use crate::format::Slice;
use corvid::{Address, B256, CHECKPOINT_INTERVAL, Height, Span};
use futures::{FutureExt, StreamExt, TryStreamExt, stream};
use itertools::Itertools;
use ledger::{DecoderVersion, IndexGeneration, Segment, State};
use locator::{Spans, overlap};
use segment::Transfers;
use std::{cell::LazyCell, sync::Arc};
use store::{Cache, Store};

/// About what an event's legs and facts take here, and a segment beside its events.
const EVENT_BYTES: u64 = 160;
const SEGMENT_BYTES: u64 = 1024;

/// What the allocator takes for a slice beside its bytes.
const ALLOCATION_BYTES: usize = 40;

/// A segment of history is small if it has no more events. Any of the tip's is.
const SMALL_EVENTS: u64 = 32 << 10;

/// No read takes more segments from here, however small. Each costs it a search.
const MOST_SEGMENTS: usize = 1024;

const LOADS_AT_ONCE: usize = 16;

/// Accounts are sought by bisection if a segment has so many times more, and else in one pass.
const SPARSE: usize = 32;

/// So many searches are made on the caller's thread.
const FEW_SEARCHES: usize = 4096;

/// Some blocks of a small segment.
#[derive(Clone, Copy)]
pub struct Piece<'a> {
    segment: &'a Segment,
    pub span: Span,
}

/// The legs and facts of some blocks, of both families, since a question needs both.
pub struct Listing {
    span: Span,
    parent: B256,
    families: [OfFamily; 2],
}

struct OfFamily {
    /// In rising order, each with one of `slices`.
    accounts: Vec<Address>,
    slices: Vec<Slice>,
    facts: Vec<Fact>,
}

impl OfFamily {
    fn new(transfers: &Transfers, family: Family) -> Self {
        let (accounts, slices) = legs::by_account(transfers, family, |account| Some(*account)).into_iter().unzip();
        let mut facts = emitters::facts(transfers, family, None);
        facts.shrink_to_fit();
        Self { accounts, slices, facts }
    }

    fn bytes(&self) -> usize {
        let slices =
            size_of_val(&*self.slices) + self.slices.iter().map(|it| ALLOCATION_BYTES + it.bytes()).sum::<usize>();
        size_of_val(&*self.accounts) + slices + size_of_val(&*self.facts)
    }

    /// The slice of each of `wanted`, which are in rising order, with its place.
    fn find(&self, wanted: &[Address], sieve: &LazyCell<Sieve, impl FnOnce() -> Sieve>) -> Slices {
        let pair = |place: usize, own: usize| (place as u32, self.slices[own].clone());
        if wanted.len() * SPARSE < self.accounts.len() {
            let found = wanted.iter().map(|account| self.accounts.binary_search(account).ok());
            return found.enumerate().filter_map(|(place, own)| Some(pair(place, own?))).collect();
        }
        let sieve: &Sieve = sieve;
        let passing = self.accounts.iter().enumerate().filter(|(_, account)| sieve.may_have(account));
        passing.filter_map(|(own, account)| Some(pair(wanted.binary_search(account).ok()?, own))).collect()
    }
}

/// A bit for each value of an address's last bits. It passes one in about 64 of the others, and uneven ones cost only time.
struct Sieve(Vec<u64>);

impl Sieve {
    fn of(accounts: &[Address]) -> Self {
        let mut sieve = Self(vec![0; accounts.len().next_power_of_two()]);
        for account in accounts {
            let (word, bit) = sieve.place(account);
            sieve.0[word] |= bit;
        }
        sieve
    }

    #[inline(always)]
    fn place(&self, account: &Address) -> (usize, u64) {
        let bits = u32::from_be_bytes(*account.last_chunk().expect("4 of 20 bytes")) as usize;
        ((bits >> 6) & (self.0.len() - 1), 1 << (bits & 63))
    }

    #[inline(always)]
    fn may_have(&self, account: &Address) -> bool {
        let (word, bit) = self.place(account);
        self.0[word] & bit != 0
    }
}

impl Listing {
    fn of(&self, family: Family) -> &OfFamily {
        &self.families[usize::from(family != Family::Balances)]
    }

    /// Its first facts, of the blocks below `end`.
    pub fn facts(&self, family: Family, end: Height) -> impl Iterator<Item = Fact> {
        self.of(family).facts.iter().copied().filter(move |fact| fact.block() < end)
    }
}

/// Each with the blocks that are to be taken from it.
type Listings = Vec<(Span, Arc<Listing>)>;

pub struct Recent {
    store: Arc<dyn Store>,
    /// A segment that was found unsound is stored anew with the same hash, in another generation.
    cache: Cache<(B256, DecoderVersion, IndexGeneration), Arc<Listing>>,
    /// The most that one read takes from the cache, so that all of it is still there for the next.
    budget: u64,
}

impl Recent {
    pub fn new(store: Arc<dyn Store>, cache_bytes: u64) -> Self {
        let cache = store::cache(cache_bytes, |_, it: &Arc<Listing>| it.families.iter().map(OfFamily::bytes).sum());
        Self { store, cache, budget: cache_bytes / 4 * 3 }
    }

    /// Cuts `holes` into the newest small segments that fit in memory together, and the rest. It fails if a block is not stored.
    pub fn split<'a>(&self, view: &'a State, holes: &Spans) -> Result<(Vec<Piece<'a>>, Spans), ReadError> {
        let (mut small, mut bytes) = (Vec::new(), 0);
        for (nth, &hole) in holes.0.iter().enumerate().rev() {
            let mut end = hole.end;
            for segment in view.log.segments_in(hole).rev() {
                if segment.span().end < end {
                    break;
                }
                let events = segment.summary.stored_events;
                let own = SEGMENT_BYTES + EVENT_BYTES * events;
                bytes += own;
                let fits = own <= self.budget / 2 && bytes <= self.budget && small.len() < MOST_SEGMENTS;
                if !(fits && (events <= SMALL_EVENTS || is_of_tip(view, segment))) {
                    let large = Spans(holes.0[..nth].iter().copied().chain([Span::new(hole.start, end)]).collect());
                    return Ok((small, stored(view, large)?));
                }
                end = small.push_mut(Piece { segment, span: overlap(hole, segment.span()) }).span.start;
            }
            if end > hole.start {
                return Err(not_stored(end - 1));
            }
        }
        Ok((small, Spans::default()))
    }

    pub async fn get(&self, view: &State, family: Family, pieces: &[Piece<'_>]) -> Result<Listings, ReadError> {
        let (decoder, mut found, mut loads) = (scan::decoder_of(view, family), Vec::new(), Vec::new());
        for &Piece { segment, span } in pieces {
            let (mut end, mut hash) = (segment.span().end, segment.summary.last_hash);
            while span.start < end {
                let wanted = Span::new(span.start, span.end.min(end));
                let Some(listing) = self.cache.get(&(hash, decoder, view.index_generation)) else {
                    loads.push(self.load(view, segment, decoder, (end, hash), wanted).boxed());
                    break;
                };
                (end, hash) = (listing.span.start, listing.parent);
                found.push((overlap(wanted, listing.span), listing));
            }
        }
        let loaded: Listings = stream::iter(loads).buffer_unordered(LOADS_AT_ONCE).try_concat().boxed().await?;
        found.extend(loaded);
        found.retain(|(span, _)| !span.is_empty());
        Ok(found)
    }

    /// Reads a segment's blocks below `end`, of which the last has this hash.
    async fn load(
        &self,
        view: &State,
        segment: &Segment,
        decoder: DecoderVersion,
        (mut end, mut hash): (Height, B256),
        wanted: Span,
    ) -> Result<Listings, ReadError> {
        let mut found = Vec::new();
        // Whoever reads the same block meanwhile may have it from a shorter segment.
        while wanted.start < end {
            let (span, parent) = (Span::new(segment.span().start, end), segment.summary.parent);
            let read = async {
                let transfers = scan::transfers(&*self.store, view, segment, decoder, span, None).await?;
                let list =
                    move || [Family::Balances, Family::Undecoded(decoder)].map(|it| OfFamily::new(&transfers, it));
                Ok::<_, ReadError>(Arc::new(Listing { span, parent, families: store::blocking(list).await }))
            };
            let listing = self.cache.get_or_insert_async(&(hash, decoder, view.index_generation), read).await?;
            (end, hash) = (listing.span.start, listing.parent);
            found.push((overlap(wanted, listing.span), listing));
        }
        Ok(found)
    }

    /// Frees what runs have covered since.
    pub fn forget_covered(&self, view: &State) {
        self.cache.retain(|&(_, decoder, _), listing| {
            let lacks = |family| view.accounts.of(family).uncovered(listing.span).next().is_some();
            lacks(Family::Balances) || lacks(Family::Undecoded(decoder))
        });
    }
}

/// Whether the tip's owner stored it, or compaction made it of those.
fn is_of_tip(view: &State, segment: &Segment) -> bool {
    segment.span().start >= view.log.history_end && segment.span().len() <= CHECKPOINT_INTERVAL
}

/// Every block through W is stored, so this costs only by the segments above it.
fn stored(view: &State, blocks: Spans) -> Result<Spans, ReadError> {
    for span in blocks.within(Span::new(view.log.watermark_end(), Height::MAX)) {
        let follow = |at, next: &Arc<Segment>| if next.span().start <= at { next.span().end } else { at };
        let end = view.log.segments_in(span).fold(span.start, follow);
        if end < span.end {
            return Err(not_stored(end));
        }
    }
    Ok(blocks)
}

fn not_stored(block: Height) -> ReadError {
    unavailable(format!("block {block} is not stored"))
}

impl Parts {
    /// Slices that have no other legs within `span` than those of `pieces`.
    pub(super) async fn read_recent(
        &self,
        view: &State,
        family: Family,
        accounts: &Arc<Accounts>,
        (pieces, span): (&[Piece<'_>], Span),
        class: Class,
    ) -> Result<Slices, ReadError> {
        let (listings, accounts) = (self.recent.get(view, family, pieces).await?, accounts.clone());
        let is_few = accounts.addresses.len() * listings.len() <= FEW_SEARCHES;
        let find = move || {
            let sieve = LazyCell::new(|| Sieve::of(&accounts.addresses));
            let of = |(own, listing): &(Span, Arc<Listing>)| {
                let slices = listing.of(family).find(&accounts.addresses, &sieve);
                if overlap(listing.span, span) == *own {
                    Ok(slices)
                } else {
                    legs::only_in(&slices, &Spans(vec![*own]))
                }
            };
            listings.iter().map(of).flatten_ok().collect()
        };
        if is_few {
            find()
        } else {
            self.turns
                .run((class.max(Class::Large), &admission::current_user()), Weight::Light, async move { find() })
                .await
        }
    }
}
