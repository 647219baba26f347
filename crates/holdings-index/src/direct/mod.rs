//! Makes definitions' postings from their wallets' legs.
//!
//! The two sides of an internal transfer must meet, so all wallets' legs of a *window* of blocks are held together, as they
//! are stored. A span whose legs would take too much memory is cut into several windows.

mod drafts;
mod memory;
mod repeats;
mod threads;
mod translate;

pub(crate) use translate::GROWTH;

use crate::HoldingsError;
use crate::cpu;
use crate::definition::{Definition, end_of};
use crate::order::{Detail, Extent, Focus, Kinds};
use crate::posting::Kind;
use crate::section::Excerpt;
use accounts::format::{Slice, shard_of};
use accounts::{ReadError, TokenRange, Want};
use corvid::{Address, Height, Span};
use futures::{FutureExt, StreamExt, stream};
use itertools::Itertools;
use ledger::{Contracts, Ownership, View};
use memory::{Charge, WindowPermit};
use parking_lot::Mutex;
use std::sync::Arc;

/// A fund's busiest wallet is taken to have so many times the mean of its wallets' legs.
const BUSIEST_SHARE: u64 = 16;

const READS_AT_ONCE: usize = 8;

/// Wallets are read in the order of so many bits of their shards, so that no shard is gone through for many reads.
const SHARD_BITS: u8 = 16;

/// How much is worked on at once.
#[derive(Clone, Copy, Debug)]
pub struct Room {
    /// The stored legs of one window, which are usually as many as a scan may find. Summing them takes up to five times as much.
    pub window_bytes: usize,
    /// A window ends once one wallet has about so many legs in it.
    pub wallet_legs: u64,
    pub wallets_per_read: usize,
    /// Another thread pays for so much of stored legs.
    pub bytes_per_thread: usize,
    /// The postings that a thread sorts together, at 140 bytes each.
    pub drafts: usize,
}

impl Default for Room {
    fn default() -> Self {
        Self {
            window_bytes: accounts::ReadConfig::default().scan_bytes as usize,
            wallet_legs: 1 << 20,
            wallets_per_read: 2048,
            bytes_per_thread: 512 << 10,
            drafts: 1 << 17,
        }
    }
}

pub struct Direct<'a> {
    pub accounts: &'a accounts::Reader,
    pub view: &'a View,
    pub definitions: &'a [Arc<Definition>],
    pub extent: Extent,
    pub focus: &'a Focus,
    pub room: Room,
}

/// What is to be made of legs.
#[derive(Clone)]
struct Terms {
    extent: Extent,
    focus: Focus,
    room: Room,
}

impl Terms {
    fn counted(&self) -> Kind {
        Kind::counted_in(self.extent.family)
    }

    /// Whether a leg in the span can have a wanted posting for this stake.
    fn concerns(&self, stake: &Ownership) -> bool {
        self.extent.span.start < end_of(stake) && stake.from_block <= self.focus.until
    }

    /// What wallets bring or take from `block` up to the one that this gives may be summed.
    fn stretch_end(&self, block: Height) -> Height {
        let end = match self.focus.period_start {
            _ if self.extent.detail == Detail::Legs => block + 1,
            _ if block < self.extent.span.end => self.extent.span.end,
            Some(start) if block < start => start,
            Some(_) => Height::MAX,
            None => block + 1,
        };
        end.min(self.focus.until.saturating_add(1))
    }
}

/// Some wallets' legs in the blocks of `want`.
struct Window {
    /// In order of their wallets, each with the number of its dictionary.
    slices: Vec<(Address, u32, Slice)>,
    contracts: Vec<Contracts>,
    want: Want,
    bytes: usize,
    _permit: WindowPermit,
}

enum Attempt {
    Read(Window),
    /// It would take about so many bytes.
    Exceeds(usize),
    NeedsPermit,
}

impl Direct<'_> {
    /// Each definition's excerpts of the whole span. A wallet that several of them have is read once.
    pub async fn excerpts(&self) -> Result<Vec<Vec<Excerpt>>, HoldingsError> {
        let (terms, mut all) = (self.terms(), vec![Vec::new(); self.definitions.len()]);
        let (wallets, mut rest, mut width) = (self.wallets(&terms), self.extent.span, u64::MAX);
        while !rest.is_empty() {
            let window = self.read(&wallets, first_of(rest, width), self.detail(&terms, self.room.wallet_legs)).await?;
            let (span, has_room) = (window.want.span, window.bytes < self.room.window_bytes / 2);
            (rest.start, width) = (span.end, span.len().saturating_mul(if has_room { 2 } else { 1 }));
            all = self.translate(window, terms.clone(), all).await?;
        }
        Ok(all)
    }

    /// The same, with all later tokens too if those came with the wanted ones, as a quiet wallet's do. Gives its range as well.
    pub async fn first_tokens(&self) -> Result<(TokenRange, Vec<Vec<Excerpt>>), HoldingsError> {
        let (mut terms, Extent { span, tokens, .. }) = (self.terms(), self.extent);
        let mut window = self.read(&self.wallets(&terms), span, self.detail(&terms, self.room.wallet_legs)).await?;
        if window.want.span != span {
            drop(window);
            return Ok((tokens, self.excerpts().boxed().await?));
        }
        if window.slices.iter().all(|(.., slice)| slice.has_all_tokens()) {
            window.want.tokens.last = TokenRange::ALL.last;
            terms.extent.tokens = window.want.tokens;
        }
        Ok((window.want.tokens, self.translate(window, terms, vec![Vec::new(); self.definitions.len()]).await?))
    }

    /// [`Self::excerpts`] for the span's first blocks, which it also gives. They have up to about so many `legs`, or one block's.
    pub async fn first_legs(&self, legs: u64) -> Result<(Span, Vec<Vec<Excerpt>>), HoldingsError> {
        let mut terms = self.terms();
        let wallets = self.wallets(&terms);
        let at_least = (legs * BUSIEST_SHARE).div_ceil(wallets.len().max(1) as u64).min(legs);
        let mut window = self.read(&wallets, self.extent.span, accounts::Detail::Legs { at_least }).await?;
        let bytes = window.bytes;
        let window =
            cpu::compute(bytes, TokenRange::ALL, move || window.shorten(legs as usize).map(|()| window)).await?;
        let span = window.want.span;
        terms.extent = Extent { span, detail: Detail::Legs, ..terms.extent };
        Ok((span, self.translate(window, terms, vec![Vec::new(); self.definitions.len()]).await?))
    }

    fn terms(&self) -> Terms {
        Terms { extent: self.extent, focus: self.focus.clone(), room: self.room }
    }

    fn wallets(&self, terms: &Terms) -> Vec<Address> {
        let stakes = self.definitions.iter().flat_map(|it| &*it.stakes).filter(|stake| terms.concerns(stake));
        let mut wallets = stakes.map(|stake| stake.wallet).dedup().collect_vec();
        if self.definitions.len() > 1 {
            wallets.sort_unstable();
            wallets.dedup();
        }
        if wallets.len() > self.room.wallets_per_read {
            wallets.sort_by_cached_key(|wallet| shard_of(wallet, SHARD_BITS));
        }
        wallets
    }

    /// Totals have no positions. So they do only where no two wallets can share an event, and all the blocks count alike.
    fn detail(&self, terms: &Terms, at_least: u64) -> accounts::Detail {
        let span = self.extent.span;
        let is_plain = |definition: &Arc<Definition>| {
            let mut stakes = definition.stakes.iter().filter(|stake| terms.concerns(stake));
            let is_unbroken = |it: &Ownership| it.from_block <= span.start && span.end <= end_of(it);
            stakes.next().is_none_or(is_unbroken) && stakes.next().is_none()
        };
        match (self.extent.detail, self.definitions.iter().all(is_plain)) {
            (Detail::Net, false) if self.focus.kinds.counts => accounts::Detail::NetAndNames,
            (Detail::Net, _) => accounts::Detail::Net,
            (Detail::Sums, true) => accounts::Detail::Totals,
            _ => accounts::Detail::Legs { at_least },
        }
    }

    /// The first blocks of `span` whose legs fit the memory.
    async fn read(&self, wallets: &[Address], span: Span, detail: accounts::Detail) -> Result<Window, HoldingsError> {
        let (only, only_names) = (self.focus.only.clone(), self.focus.kinds == Kinds::COUNTS);
        let mut want = Want { span, detail, tokens: self.extent.tokens, only, only_names };
        let mut permit = WindowPermit::default();
        loop {
            match self.try_read(wallets, &want, &mut permit).await? {
                Attempt::Read(window) => return Ok(Window { _permit: permit, ..window }),
                Attempt::Exceeds(bytes) => {
                    want.span =
                        first_of(want.span, want.span.len() / (bytes / self.room.window_bytes + 1).max(2) as u64)
                }
                Attempt::NeedsPermit => permit.wait().await,
            }
        }
    }

    /// The reads share one quota, so none fetches much before the window has a permit for it.
    async fn try_read(
        &self,
        wallets: &[Address],
        want: &Want,
        permit: &mut WindowPermit,
    ) -> Result<Attempt, HoldingsError> {
        let (Self { accounts, view, .. }, family) = (self, self.extent.family);
        let window_bytes = if want.span.len() > 1 { self.room.window_bytes } else { usize::MAX };
        let reserved = Mutex::new((0, permit));
        let quota = &|bytes: u64| {
            let (total, permit) = &mut *reserved.lock();
            *total += bytes as usize;
            *total <= window_bytes && bytes <= self.focus.most_bytes && permit.try_cover(*total)
        };
        let read = |start: usize| {
            let some = &wallets[start..wallets.len().min(start + self.room.wallets_per_read)];
            let found = accounts.read_within(view, family, some, want.clone(), quota).boxed();
            found.map(move |found| found.map(|found| (some, found)))
        };
        let mut reads = stream::iter((0..wallets.len()).step_by(self.room.wallets_per_read))
            .map(read)
            .buffer_unordered(READS_AT_ONCE)
            .boxed();
        let mut window = Window {
            slices: Vec::new(),
            contracts: Vec::new(),
            want: want.clone(),
            bytes: 0,
            _permit: WindowPermit::default(),
        };
        let mut done = 0;
        while let Some(read) = reads.next().await {
            let (total, permit) = &mut *reserved.lock();
            let (some, found) = match read {
                _ if permit.is_lacking() => return Ok(Attempt::NeedsPermit),
                Err(ReadError::TooLarge(bytes)) if bytes <= self.focus.most_bytes => {
                    return Ok(Attempt::Exceeds((*total).max(window.bytes + bytes as usize)));
                }
                read => read?,
            };
            done += some.len();
            window.want.span.end = window.want.span.end.min(found.want.span.end);
            window.bytes += found.slices.iter().map(|(_, slice)| slice.bytes()).sum::<usize>();
            let dictionary = window.contracts.len() as u32;
            window.contracts.push(found.contracts);
            window.slices.extend(found.slices.into_iter().map(|(nth, slice)| (some[nth as usize], dictionary, slice)));
            if done < wallets.len() && window.bytes > window_bytes {
                return Ok(Attempt::Exceeds(window.bytes / done * wallets.len() + window_bytes / 2));
            }
            *total = window.bytes.max(*total);
            if !permit.try_cover(*total) {
                return Ok(Attempt::NeedsPermit);
            }
        }
        Ok(Attempt::Read(window))
    }

    /// Adds a window's postings to those of the earlier ones.
    async fn translate(
        &self,
        mut window: Window,
        terms: Terms,
        earlier: Vec<Vec<Excerpt>>,
    ) -> Result<Vec<Vec<Excerpt>>, HoldingsError> {
        if window.slices.is_empty() && terms.focus.watch.is_none() {
            return Ok(earlier);
        }
        let (definitions, threads) = (self.definitions.to_vec(), runtime::cores());
        let (made, awaited) = (earlier.iter().flatten().map(|it| it.section.len()).sum(), Arc::new(()));
        let (bytes, charge) = (window.bytes * GROWTH + made, Charge::new(&awaited, made));
        let work = move || {
            window.slices.sort_by_key(|it| it.0);
            let add = |(definition, earlier): (&Arc<Definition>, _)| {
                translate::add(definition, &window, (&terms, &charge), threads, earlier)
            };
            definitions.iter().zip(earlier).map(add).collect()
        };
        cpu::compute(bytes, TokenRange::ALL, work).await
    }
}

/// Its first `blocks`, and at least one.
pub(crate) fn first_of(span: Span, blocks: u64) -> Span {
    Span::new(span.start, span.end.min(span.start.saturating_add(blocks.max(1))))
}
