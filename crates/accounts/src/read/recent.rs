//! The small segments that no run covers yet. Under a live tip nearly every question needs them, so a node reads each once.

use super::turns::{Class, Weight};
use super::{Accounts, Parts, ReadError, Slices, scan, unavailable};
use crate::emitters::{self, Fact};
use crate::format::Slice;
use crate::{Family, Leg, each_leg};
use corvid::{Address, Span};
use futures::{FutureExt, StreamExt, TryStreamExt, stream};
use itertools::Itertools;
use ledger::{DecoderVersion, FileId, Segment, State};
use locator::{Spans, overlap};
use segment::Transfers;
use std::sync::Arc;
use store::{Cache, Store};

/// About what an event's legs and facts take here, and a segment beside its events.
const EVENT_BYTES: u64 = 256;
const SEGMENT_BYTES: u64 = 1024;

/// No read takes more segments from here, however small. Each costs it a search.
const MOST_SEGMENTS: usize = 1024;

const LOADS_AT_ONCE: usize = 16;

/// So many searches, or legs, are dealt with on the caller's thread.
const FEW: usize = 4096;

/// Some blocks of a small segment.
#[derive(Clone, Copy)]
pub struct Piece<'a> {
    segment: &'a Segment,
    pub span: Span,
}

/// What one segment has of one family.
struct Listing {
    /// In rising order, each with its range of `legs`.
    accounts: Vec<Address>,
    starts: Vec<u32>,
    legs: Vec<Leg>,
    facts: Vec<Fact>,
}

/// Both families of a segment, since a question needs both.
pub struct Listings([Listing; 2]);

impl Listing {
    fn new(transfers: &Transfers, family: Family) -> Self {
        let (mut order, mut legs) = (Vec::new(), Vec::new());
        each_leg(transfers, family, |account, leg| {
            order.push((*account, legs.len() as u32));
            legs.push(*leg);
        });
        order.sort_unstable();
        let (mut accounts, mut starts) = (Vec::new(), vec![0]);
        for own in order.chunk_by(|a, b| a.0 == b.0) {
            accounts.push(own[0].0);
            starts.push(starts[starts.len() - 1] + own.len() as u32);
        }
        let legs = order.iter().map(|&(_, nth)| legs[nth as usize]).collect();
        Self { accounts, starts, legs, facts: emitters::facts(transfers, family, None) }
    }

    fn bytes(&self) -> usize {
        let accounts = self.accounts.capacity() * (size_of::<Address>() + size_of::<u32>());
        accounts + size_of_val(&*self.legs) + self.facts.capacity() * size_of::<Fact>()
    }

    /// The legs of each of `wanted`, which are in rising order, with its place. It costs by the shorter list.
    fn each<'a>(&'a self, wanted: &[Address], mut take: impl FnMut(u32, &'a [Leg])) {
        let mut pair = |place: usize, own: usize| {
            take(place as u32, &self.legs[self.starts[own] as usize..self.starts[own + 1] as usize]);
        };
        if wanted.len() < self.accounts.len() {
            (0..).zip(wanted).for_each(|(place, it)| _ = self.accounts.binary_search(it).map(|own| pair(place, own)));
        } else {
            (0..).zip(&self.accounts).for_each(|(own, it)| _ = wanted.binary_search(it).map(|place| pair(place, own)));
        }
    }
}

impl Listings {
    fn of(&self, family: Family) -> &Listing {
        &self.0[usize::from(family != Family::Balances)]
    }

    /// At least the facts of `span` that no earlier block of the segment shows.
    pub fn facts(&self, family: Family, span: Span) -> impl Iterator<Item = Fact> {
        self.of(family).facts.iter().copied().filter(move |fact| fact.block() < span.end)
    }
}

pub struct Recent {
    store: Arc<dyn Store>,
    /// An events file is of one branch, and never changes.
    cache: Cache<(FileId, DecoderVersion), Arc<Listings>>,
    /// The most that one read takes from the cache, so that all of it is still there for the next.
    budget: u64,
}

impl Recent {
    pub fn new(store: Arc<dyn Store>, cache_bytes: u64) -> Self {
        let cache = store::cache(cache_bytes, |_, it: &Arc<Listings>| it.0.iter().map(Listing::bytes).sum());
        Self { store, cache, budget: cache_bytes / 2 }
    }

    /// Cuts `holes` into the newest segments that fit in memory together, and the rest. It fails if a block is not stored.
    pub fn split<'a>(&self, view: &'a State, holes: &Spans) -> Result<(Vec<Piece<'a>>, Spans), ReadError> {
        let (mut small, mut bytes) = (Vec::new(), 0);
        for (nth, &hole) in holes.0.iter().enumerate().rev() {
            let mut end = hole.end;
            for segment in view.log.segments_in(hole).rev() {
                bytes += SEGMENT_BYTES + EVENT_BYTES * segment.summary.stored_events;
                if segment.span().end < end {
                    break;
                }
                if bytes > self.budget || small.len() == MOST_SEGMENTS {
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

    /// One for each piece.
    pub async fn get(
        &self,
        view: &State,
        family: Family,
        pieces: &[Piece<'_>],
    ) -> Result<Vec<Arc<Listings>>, ReadError> {
        let decoder = scan::decoder_of(view, family);
        let key = |piece: &Piece<'_>| (piece.segment.events, decoder);
        if let Some(all) = pieces.iter().map(|piece| self.cache.get(&key(piece))).collect() {
            return Ok(all);
        }
        let load = async |piece: Piece<'_>| {
            let read = async {
                let transfers =
                    scan::transfers(&*self.store, view, piece.segment, decoder, piece.segment.span(), None).await?;
                let families = [Family::Balances, Family::Undecoded(decoder)];
                let list = move || Arc::new(Listings(families.map(|family| Listing::new(&transfers, family))));
                Ok::<_, ReadError>(store::blocking(list).await)
            };
            self.cache.get_or_insert_async(&key(&piece), read).await
        };
        let loads = pieces.iter().map(|&piece| load(piece).boxed()).collect_vec();
        stream::iter(loads).buffered(LOADS_AT_ONCE).try_collect().boxed().await
    }
}

/// Every block through W is stored, so this costs only by the segments above it.
fn stored(view: &State, blocks: Spans) -> Result<Spans, ReadError> {
    for span in blocks.within(Span::new(view.log.watermark_end(), u64::MAX)) {
        let follow = |at, next: &Arc<Segment>| if next.span().start <= at { next.span().end } else { at };
        let end = view.log.segments_in(span).fold(span.start, follow);
        if end < span.end {
            return Err(not_stored(end));
        }
    }
    Ok(blocks)
}

fn not_stored(block: u64) -> ReadError {
    unavailable(format!("block {block} is not stored"))
}

impl Parts {
    /// One slice for each account that has legs in `pieces`.
    pub(super) async fn read_recent(
        &self,
        view: &State,
        family: Family,
        accounts: &Arc<Accounts>,
        pieces: &[Piece<'_>],
        class: Class,
    ) -> Result<Slices, ReadError> {
        let segments = self.recent.get(view, family, pieces).await?;
        let (accounts, spans) = (accounts.clone(), pieces.iter().map(|piece| piece.span).collect_vec());
        let is_few = accounts.addresses.len() * pieces.len() <= FEW && {
            let mut legs = 0;
            segments.iter().for_each(|it| it.of(family).each(&accounts.addresses, |_, own| legs += own.len()));
            if legs == 0 {
                return Ok(Vec::new());
            }
            legs <= FEW
        };
        let slices = move || {
            let mut found = Vec::new();
            for (segment, &span) in segments.iter().zip(&spans) {
                segment.of(family).each(&accounts.addresses, |nth, legs| found.push((nth, span, legs)));
            }
            found.sort_unstable_by_key(|&(nth, span, _)| (nth, span.start));
            let slice = |own: &[(u32, Span, &[Leg])]| {
                let legs =
                    own.iter().flat_map(|(_, span, legs)| legs.iter().filter(|it| span.contains(it.position.block)));
                (own[0].0, Slice::of(&legs.copied().collect_vec()))
            };
            found.chunk_by(|a, b| a.0 == b.0).map(slice).collect()
        };
        Ok(if is_few {
            slices()
        } else {
            self.turns.run(class.max(Class::Large), Weight::Light, async move { slices() }).await
        })
    }
}
