//! Reads parts of shards through the store.

use super::entry::WINDOW;
use super::key::Key;
use super::lanes::{TABLE_BYTES, Table};
use super::merge::Part;
use super::shard::{self, Account, Accounts, BUSY_HEAD, FACT_BYTES, Footer, POINTER_BYTES, Place, Pointer};
use super::slice::Piece;
use super::{Malformed, Slice, require, select};
use crate::emitters::Fact;
use crate::{Detail, ReadError, Want};
use bytes::Bytes;
use corvid::{Address, B256, Height};
use futures::future::{try_join, try_join_all};
use futures::{FutureExt, StreamExt, TryStreamExt, stream};
use ledger::File;
use ledger::runs::Shape;
use serde::{Deserialize, Serialize};
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use store::{Cache, LEAF_BYTES, Store};

/// Ranges that are closer than this are read as one.
const NEAR_BYTES: u64 = 2 * LEAF_BYTES as u64;

/// The size to which a read may grow by taking in further pages.
const READ_BYTES: u64 = 1 << 20;

/// Reads that one step has under way.
const READS_AT_ONCE: usize = 16;

/// The end of a file that is read first. It has the footer, and the root of a shard of the usual size.
const TAIL_BYTES: u64 = LEAF_BYTES as u64;

/// A merge reads facts in pieces of so many, and keeps them, unless it needs more than a few at once.
const PIECE_FACTS: u64 = 1024;
const KEPT_PIECES: usize = 3;

/// A run takes about so much for two pages of events. If an account has more transfers than one for each such part, a scan
/// costs less than finding their blocks.
const BYTES_PER_TRANSFER: u64 = 160 << 10;

/// Reads shards from any copy, and remembers their directories.
pub struct Files {
    store: Arc<dyn Store>,
    /// Parts of directories, and busy accounts' tables and marks, by their file's hash and their place in it.
    kept: Cache<(B256, Range<u64>), Bytes>,
}

/// A slice for which a read had no room.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Withheld {
    pub bytes: u64,
    /// Its [`Slice::end`].
    pub end: Height,
}

/// Each with the place of its account.
pub type Offers = Vec<(u32, Result<Slice, Withheld>)>;

/// What the shards that are read together share.
pub struct Joint {
    /// The lowest block at which a slice ends. The others' legs from there on would be of no use.
    horizon: AtomicU64,
    /// Takes room for so many more bytes of slices, if there is any.
    take_room: Box<dyn Fn(u64) -> bool + Send + Sync>,
    /// Whether the accounts on pages of the usual size are passed over.
    only_large: bool,
}

impl Joint {
    pub fn new(horizon: Height, only_large: bool, take_room: impl Fn(u64) -> bool + Send + Sync + 'static) -> Self {
        Self { horizon: horizon.into(), take_room: Box::new(take_room), only_large }
    }

    /// Those whose marks are in memory all have their say before any lane is read.
    async fn lowered_to(&self, end: Height) -> Height {
        self.horizon.fetch_min(end, Relaxed);
        tokio::task::yield_now().await;
        self.horizon.load(Relaxed)
    }
}

/// An account that is sought, with its place in the question.
type Sought = (Key, u32);

/// A page that may have some accounts.
struct Page<'a> {
    bytes: Range<u64>,
    is_busy: bool,
    sought: &'a [Sought],
}

impl Files {
    pub fn new(store: Arc<dyn Store>, cache_bytes: u64) -> Self {
        Self { store, kept: store::cache(cache_bytes, |_, bytes| bytes.len()) }
    }

    /// What one shard has of each account that has anything there, by its place in `accounts`. They may come in any order.
    ///
    /// It costs about one read for each account, or one pass over the shard if that is less.
    pub async fn slices(&self, file: &File, accounts: &[Address], want: &Want) -> Result<Vec<(u32, Slice)>, ReadError> {
        let offers = self.slices_within(file, accounts, (want, &Joint::new(Height::MAX, false, |_| true))).await?;
        Ok(offers.into_iter().map(|(nth, slice)| (nth, slice.ok().expect("there was room for all"))).collect())
    }

    /// The same as one of several that are read together.
    pub async fn slices_within(
        &self,
        file: &File,
        accounts: &[Address],
        (want, joint): (&Want, &Joint),
    ) -> Result<Offers, ReadError> {
        let shard = self.open(file).await?;
        if !shard.footer.span.overlaps(want.span) {
            return Ok(Vec::new());
        }
        let mut sought = Vec::from_iter(accounts.iter().map(Key::of).zip(0..));
        sought.sort_unstable();
        let is_read =
            |page: &Page<'_>| !joint.only_large || page.bytes.end - page.bytes.start > shard::PAGE_BYTES as u64;
        let pages = shard.pages(&sought).await?.into_iter().filter(is_read);
        let (busy, pages): (Vec<_>, Vec<_>) = pages.partition(|page| page.is_busy);
        let (mut reads, mut rest) = (Vec::new(), &pages[..]);
        while let Some(first) = rest.first() {
            let is_near = |[last, next]: &&[Page<'_>; 2]| {
                (last.bytes.end..=(last.bytes.end + NEAR_BYTES).min(first.bytes.start + READ_BYTES))
                    .contains(&next.bytes.start)
            };
            let near = rest.split_off(..1 + rest.array_windows().take_while(is_near).count());
            reads.push(shard.lists(near.expect("that many are left"), want, joint).boxed());
        }
        reads.extend(busy.iter().map(|page| shard.lanes(page, want, joint).boxed()));
        stream::iter(reads).buffer_unordered(READS_AT_ONCE).try_concat().boxed().await
    }

    /// A shard's part of the run's facts.
    pub async fn facts(&self, file: &File) -> Result<Vec<Fact>, ReadError> {
        self.open(file).await?.facts().await
    }

    /// The pages of an input's shard that have accounts for shard `nth` of a merge of this shape.
    pub async fn pages_of(&self, file: &File, shape: Shape, nth: u32) -> Result<Range<u64>, ReadError> {
        let shard = self.open(file).await?;
        let start = shard.border(Key::first_with(nth, shape.shard_bits)).await?.start;
        let end = match nth + 1 < shape.shards() {
            true => shard.border(Key::first_with(nth + 1, shape.shard_bits)).await?.end,
            false => shard.footer.page_bytes,
        };
        Ok(require(start <= end).map(|()| start..end)?)
    }

    /// Those pages, with the facts that go there.
    pub async fn part(&self, file: &File, shape: Shape, nth: u32) -> Result<Part, ReadError> {
        let (shard, place) = (self.open(file).await?, Place { bits: shape.shard_bits, nth });
        let Range { start, end } = self.pages_of(file, shape, nth).await?;
        let (facts, pages) = try_join(shard.own_facts(place), shard.read(start..end + WINDOW as u64)).await?;
        Ok(Part { first_block: shard.footer.span.start, facts, pages })
    }

    async fn open<'a>(&'a self, file: &'a File) -> Result<Shard<'a>, ReadError> {
        let tail = self.kept(file, file.bytes.saturating_sub(TAIL_BYTES)..file.bytes).await?;
        Ok(Shard { files: self, file, footer: Footer::read(&tail, file.bytes)?, tail })
    }

    async fn read(&self, file: &File, range: Range<u64>) -> Result<Bytes, ReadError> {
        self.store.read(file, range).await.map_err(|error| ReadError::Unavailable(error.to_string()))
    }

    async fn kept(&self, file: &File, range: Range<u64>) -> Result<Bytes, ReadError> {
        // A copy does not keep the rest of the store's buffer alive.
        let read = async { Ok(Bytes::copy_from_slice(&self.read(file, range.clone()).await?)) };
        self.kept.get_or_insert_async(&(file.hash, range.clone()), read).await
    }
}

struct Shard<'a> {
    files: &'a Files,
    file: &'a File,
    footer: Footer,
    tail: Bytes,
}

impl Shard<'_> {
    fn in_tail(&self, range: &Range<u64>) -> Option<Bytes> {
        within(&self.tail, self.file.bytes - self.tail.len() as u64, range)
    }

    async fn read(&self, range: Range<u64>) -> Result<Bytes, ReadError> {
        match self.in_tail(&range) {
            Some(bytes) => Ok(bytes),
            None => self.files.read(self.file, range).await,
        }
    }

    async fn kept(&self, range: Range<u64>) -> Result<Bytes, ReadError> {
        match self.in_tail(&range) {
            Some(bytes) => Ok(bytes),
            None => self.files.kept(self.file, range).await,
        }
    }

    async fn facts(&self) -> Result<Vec<Fact>, ReadError> {
        Ok(shard::read_facts(&self.read(self.footer.facts()).await?))
    }

    /// Those of its facts that belong in a finer shard. They are evenly spread, so it reads around where those should be.
    async fn own_facts(&self, place: Place) -> Result<Vec<Fact>, ReadError> {
        let (all, finer) = (self.footer.facts(), place.bits.checked_sub(self.footer.place.bits).ok_or(Malformed)?);
        let (count, part) = ((all.end - all.start) / FACT_BYTES as u64, u64::from(place.nth) % (1 << finer));
        let ([start, end], mut margin) = ([part, part + 1].map(|it| (count * it) >> finer), 1 + count.isqrt());
        loop {
            let (start, end) = (start.saturating_sub(margin), count.min(end + margin));
            let at = |nth: u64| all.start + nth * FACT_BYTES as u64;
            // The merge's next shards need the same pieces.
            let pieces = (start / PIECE_FACTS..end.div_ceil(PIECE_FACTS)).map(|it| it * PIECE_FACTS);
            let pieces = Vec::from_iter(pieces.map(|it| at(it)..at(count.min(it + PIECE_FACTS))));
            let facts = match pieces.len() <= KEPT_PIECES {
                true => shard::read_facts(&try_join_all(pieces.into_iter().map(|it| self.kept(it))).await?.concat()),
                false => shard::read_facts(&self.read(at(start)..at(end)).await?),
            };
            let is_before = start == 0 || facts.first().is_some_and(|&it| place.shard_of(it) < place.nth);
            if is_before && (end == count || facts.last().is_some_and(|&it| place.shard_of(it) > place.nth)) {
                return Ok(place.own_facts(&facts).to_vec());
            }
            margin *= 4;
        }
    }

    /// The page that has keys on both sides of this one, or else an empty range between those before it and the others.
    async fn border(&self, key: Key) -> Result<Range<u64>, ReadError> {
        let root = self.kept(self.footer.root()).await?;
        let Some(piece) = last_through(root.as_chunks::<{ Key::BYTES }>().0, key) else { return Ok(0..0) };
        let (first, bytes) = self.page_of(&self.kept(self.footer.piece(piece)).await?, key)?;
        Ok(match (first.key == key, first.is_busy) {
            (true, _) => bytes.start..bytes.start,
            (false, true) => bytes.end..bytes.end,
            (false, false) => bytes,
        })
    }

    /// The page of a piece that a key would be on.
    fn page_of(&self, piece: &[u8], key: Key) -> Result<(Pointer, Range<u64>), Malformed> {
        let pointers = piece.as_chunks::<POINTER_BYTES>().0;
        let nth = last_through(&pointers[..pointers.len() - 1], key).ok_or(Malformed)?;
        let (own, end) = (Pointer::read(&pointers[nth]), Pointer::read(&pointers[nth + 1]).start);
        require(own.start < end && end <= self.footer.page_bytes).map(|()| (own, own.start..end))
    }

    /// The pages that may have accounts, which are in order.
    async fn pages<'s>(&self, sought: &'s [Sought]) -> Result<Vec<Page<'s>>, ReadError> {
        let root = self.kept(self.footer.root()).await?;
        let piece_of = |&(key, _): &Sought| last_through(root.as_chunks::<{ Key::BYTES }>().0, key);
        let read = async |piece: usize, mut sought: &'s [Sought]| {
            let (piece, mut pages) = (self.kept(self.footer.piece(piece)).await?, Vec::new());
            while let Some(&(key, _)) = sought.first() {
                let (first, bytes) = self.page_of(&piece, key)?;
                let is_here = |it: &&Sought| {
                    it.0 == key || !first.is_busy && self.page_of(&piece, it.0).is_ok_and(|it| it.0 == first)
                };
                let own = sought.split_off(..sought.iter().take_while(is_here).count()).ok_or(Malformed)?;
                if !first.is_busy || first.key == key {
                    pages.push(Page { bytes, is_busy: first.is_busy, sought: own });
                }
            }
            Ok::<_, ReadError>(pages)
        };
        let groups = sought.chunk_by(|a, b| piece_of(a) == piece_of(b));
        let reads = Vec::from_iter(groups.filter_map(|own| Some(read(piece_of(&own[0])?, own).boxed())));
        stream::iter(reads).buffered(READS_AT_ONCE).try_concat().boxed().await
    }

    /// The slices in some pages, which are in order and near each other.
    async fn lists(&self, pages: &[Page<'_>], want: &Want, joint: &Joint) -> Result<Offers, ReadError> {
        let (start, span) = (pages[0].bytes.start, self.footer.span);
        let (bytes, mut slices) =
            (self.read(start..pages[pages.len() - 1].bytes.end + WINDOW as u64).await?, Vec::new());
        for Page { bytes: range, sought, .. } in pages {
            let mut accounts =
                Accounts::new(&bytes[(range.start - start) as usize..], range.end - range.start, span.start)?;
            let mut sought = sought.iter().peekable();
            while sought.peek().is_some()
                && let Some((key, account)) = accounts.next()?
            {
                let Account::List(list) = account else { return Err(Malformed.into()) };
                while let Some(&(own, nth)) = sought.next_if(|it| it.0 <= key) {
                    let piece = match (own == key, want.span.covers(span)) {
                        (false, _) => continue,
                        (true, true) => (Piece::List(list.block), list.bytes()),
                        (true, false) => select::of_list(list, want.span)?,
                    };
                    slices.extend((!piece.1.is_empty()).then_some((nth, piece)));
                }
            }
        }
        let has_room = (joint.take_room)(slices.iter().map(|(_, piece)| piece.1.len() as u64).sum());
        let offer = |(nth, piece): (u32, (Piece, &[u8]))| match has_room {
            true => (nth, Ok(Slice::new(&[piece], Height::MAX))),
            false => (nth, Err(Withheld { bytes: piece.1.len() as u64, end: Height::MAX })),
        };
        let offers = slices.into_iter().map(offer).collect();
        // Pages in memory are read without a wait, and the caller would take a long silence for a fault.
        tokio::task::coop::consume_budget().await;
        Ok(offers)
    }

    /// The slice of a busy account.
    async fn lanes(&self, page: &Page<'_>, want: &Want, joint: &Joint) -> Result<Offers, ReadError> {
        let (start, end) = (page.bytes.start + BUSY_HEAD as u64, page.bytes.end);
        require(start < end)?;
        let head = self.kept(start..end.min(start + TABLE_BYTES as u64)).await?;
        let table = Table::read(&head)?;
        require(table.len == end - start)?;
        let lanes = Vec::from_iter(table.lanes.iter().filter(|lane| select::is_wanted(lane, want)));
        let has_all_tokens = lanes.len() == table.lanes.len();
        let in_file = |range: &Range<u64>| start + range.start..start + range.end;

        let marks = Vec::from_iter(lanes.iter().map(|lane| in_file(&lane.marks)));
        let marks = match marks.iter().map(|range| within(&head, start, range)).collect() {
            Some(marks) => marks,
            None => gather(&marks, |range| self.kept(range)).await?,
        };
        let lanes = lanes.into_iter().zip(marks).map(|(lane, marks)| Ok((lane, lane.read_marks(&marks)?)));
        let lanes = lanes.collect::<Result<Vec<_>, Malformed>>()?;
        let for_all =
            |slice: Result<Slice, Withheld>| Ok(page.sought.iter().map(|&(_, nth)| (nth, slice.clone())).collect());
        if let Detail::Blocks { .. } = want.detail
            && let Some(span) = select::crowded(
                &lanes,
                self.footer.page_bytes.saturating_mul(1 << self.footer.place.bits) / BYTES_PER_TRANSFER,
            )
        {
            return for_all(Ok(Slice::of_blocks(vec![span])));
        }
        let end = match want.detail {
            Detail::Legs { at_least } => joint.lowered_to(select::end_of_legs(&lanes, want, at_least)).await,
            _ => Height::MAX,
        };
        let pieces = select::of_lanes(&lanes, want, end);
        if pieces.is_empty() && has_all_tokens && end == Height::MAX {
            return Ok(Vec::new());
        }
        let bytes = pieces.iter().map(|(_, range)| range.end - range.start).sum();
        if !(joint.take_room)(bytes) {
            return for_all(Err(Withheld { bytes, end }));
        }
        let ranges = Vec::from_iter(pieces.iter().map(|(_, range)| in_file(range)));
        let bytes = gather(&ranges, |range| self.read(range)).await?;
        let slice = Slice::new(&Vec::from_iter(pieces.iter().zip(&bytes).map(|(it, bytes)| (it.0, &bytes[..]))), end);
        let slice = match want.detail {
            Detail::Blocks { sides } => Slice::of_blocks(slice.blocks(sides)?),
            _ if has_all_tokens => slice,
            _ => slice.of_some_tokens(),
        };
        tokio::task::coop::consume_budget().await;
        for_all(Ok(slice))
    }
}

/// The last of some items, each of which starts with a key, whose key is no greater than this one.
fn last_through<const N: usize>(items: &[[u8; N]], key: Key) -> Option<usize> {
    items.partition_point(|item| Key::read(0, &super::key::array(item)) <= key).checked_sub(1)
}

/// A range of a file, if it is among `bytes`, which start at `start`.
fn within(bytes: &Bytes, start: u64, range: &Range<u64>) -> Option<Bytes> {
    let is_within = start <= range.start && range.end <= start + bytes.len() as u64;
    is_within.then(|| bytes.slice((range.start - start) as usize..(range.end - start) as usize))
}

/// The bytes of each range, in few reads.
async fn gather<F>(ranges: &[Range<u64>], read: impl Fn(Range<u64>) -> F) -> Result<Vec<Bytes>, ReadError>
where
    F: Future<Output = Result<Bytes, ReadError>>,
{
    let (reads, mut found) = (store::coalesce(ranges.iter().cloned(), NEAR_BYTES), Vec::new());
    for some in reads.chunks(READS_AT_ONCE) {
        found.extend(try_join_all(Vec::from_iter(some.iter().cloned().map(&read))).await?);
    }
    let cut = |range: &Range<u64>| {
        let nth = reads.partition_point(|read| read.start <= range.start) - 1;
        within(&found[nth], reads[nth].start, range).ok_or(Malformed.into())
    };
    ranges.iter().map(cut).collect()
}
