//! Makes sections from the stored events, for what the index lacks. The work goes to the nodes that hold the segments.

use crate::HoldingsError;
use crate::definition::{Definition, Key, Name};
use crate::roster::Roster;
use crate::section::{self, Piece};
use bytes::Bytes;
use corvid::Span;
use futures::{FutureExt, StreamExt, TryStreamExt, stream, stream::BoxStream};
use ledger::{DecoderVersion, FileId, NodeName, Revision, Segment, State, View};
use moka::{future::Cache, policy::EvictionPolicy};
use segment::{Decoder, Reader, Transfers, Wallets};
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;
use std::{num::NonZero, sync::Arc, time::Duration};
use store::{Patience, Remote};
use store::{Store, blocking};
use tokio::sync::Semaphore;

/// The most segments in one call. It bounds a reply's size, and the work lost with a node.
const SEGMENTS_PER_CALL: usize = 32;

/// The most calls that one scan has under way. It bounds the replies that wait in memory.
const CALLS_AT_ONCE: usize = 128;

/// How long a holder waits to learn of a new fund or segment. A large import takes a while to reach every node, and the
/// caller would otherwise fetch whole segments.
const CATCH_UP: Duration = Duration::from_secs(3);

/// Rosters kept from one call to the next. After an import, every call wants the same one.
const ROSTERS_KEPT: u64 = 2;
const ROSTER_IDLE: Duration = Duration::from_secs(10);

/// One segment to scan.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Target {
    pub span: Span,
    /// Tells the segment from any other that has had its span.
    pub events: FileId,
    /// Decides which events are undecoded.
    pub decoder: DecoderVersion,
    /// Whether sums over the whole segment will do.
    pub summed: bool,
}

impl Target {
    fn segment<'a>(&self, view: &'a State) -> Result<&'a Segment, HoldingsError> {
        let segment = view.log.segments.get(&self.span.start).filter(|segment| segment.events == self.events);
        segment.map(Arc::as_ref).ok_or_else(|| HoldingsError::Unavailable(format!("{} is not listed here", self.span)))
    }
}

/// The reply has, for each target, a section for each name.
#[derive(Serialize, Deserialize)]
pub struct Scan {
    pub names: Vec<Name>,
    pub targets: Vec<Target>,
    /// Of the caller's view.
    revision: Revision,
}

impl Scan {
    /// A view that has the call's funds and segments, unless those have been replaced since.
    pub async fn view(&self, remote: &Remote) -> Result<View, HoldingsError> {
        let has_all = |view: &State| {
            self.names.iter().all(|name| name.is_known(&view.funds))
                && self.targets.iter().all(|it| it.segment(view).is_ok() && it.decoder <= view.decoders.newest())
        };
        Ok(remote.view_with(CATCH_UP, |view| view.revision >= self.revision || has_all(view)).await?)
    }
}

impl net::Call for Scan {
    const NAME: &'static str = "holdings.scan";
    type Reply = Result<Vec<Vec<Bytes>>, HoldingsError>;
}

type Scanned = Vec<(Target, Vec<Bytes>)>;

/// A roster, and its wallets in the form that segments are searched by.
struct Wanted {
    roster: Roster,
    wallets: Option<Wallets>,
}

pub struct Scanner {
    remote: Remote,
    store: Arc<dyn Store>,
    /// One for each segment being read. It bounds memory, yet lets some compute while others wait for the disk.
    slots: Semaphore,
    width: usize,
    rosters: Cache<Vec<Key>, Arc<Wanted>>,
}

impl Scanner {
    pub fn new(remote: Remote, store: Arc<dyn Store>) -> Self {
        let width = (std::thread::available_parallelism().map_or(1, NonZero::get) / 2).clamp(6, 8);
        let rosters = Cache::builder().eviction_policy(EvictionPolicy::lru()).max_capacity(ROSTERS_KEPT);
        Self { remote, store, slots: Semaphore::new(width), width, rosters: rosters.time_to_idle(ROSTER_IDLE).build() }
    }

    /// For each target, a section for each definition. They come a call's worth at a time, in no order.
    pub fn scan<'a>(
        &'a self,
        view: &'a View,
        definitions: &'a [Arc<Definition>],
        targets: Vec<Target>,
    ) -> BoxStream<'a, Result<Scanned, HoldingsError>> {
        let mut shares = BTreeMap::<&NodeName, Vec<Target>>::new();
        let here = self.remote.here();
        for target in targets {
            let copies = view.files.get(target.events).into_iter().flat_map(|file| &file.copies);
            let holders = copies.map(|copy| &copy.node).filter(|node| view.nodes.is_up(node));
            let least_busy = holders.min_by_key(|node| (shares.get(node).map_or(0, Vec::len), *node != here));
            shares.entry(least_busy.unwrap_or(here)).or_default().push(target);
        }
        let mut calls = Vec::new();
        for (&holder, targets) in &shares {
            let holder = view.nodes.get(holder);
            for (round, targets) in targets.chunks(SEGMENTS_PER_CALL).map(<[Target]>::to_vec).enumerate() {
                let call = async move {
                    let names = || definitions.iter().map(|definition| definition.name.clone()).collect();
                    let scan = || Scan { names: names(), targets: targets.clone(), revision: view.revision };
                    let local = self.scan_here(view, definitions.to_vec(), &targets);
                    let sections = self.remote.call_or(holder, scan, Patience::Scan, local).await?;
                    Ok(targets.into_iter().zip(sections).collect())
                };
                calls.push((round, call.boxed()));
            }
        }
        calls.sort_by_key(|&(round, _)| round);
        let calls: Vec<_> = calls.into_iter().map(|(_, call)| call).collect();
        stream::iter(calls).buffer_unordered(shares.len().clamp(1, CALLS_AT_ONCE)).boxed()
    }

    pub async fn scan_here(
        &self,
        view: &View,
        definitions: Vec<Arc<Definition>>,
        targets: &[Target],
    ) -> Result<Vec<Vec<Bytes>>, HoldingsError> {
        let keys = definitions.iter().map(|definition| definition.key).collect();
        let make = blocking(|| {
            let roster = Roster::new(definitions);
            Arc::new(Wanted { wallets: roster.wallets().as_deref().map(Wallets::new), roster })
        });
        let wanted = &self.rosters.get_with(keys, make).await;
        let scan = |target: Target| async move {
            let _slot = self.slots.acquire().await;
            let (segment, wallets) = (target.segment(view)?, wanted.wallets.as_ref());
            let transfers = transfers(&*self.store, view, segment, target.decoder, target.span, wallets).await?;
            let wanted = wanted.clone();
            blocking(move || sections(&wanted.roster, target, &transfers)).await
        };
        stream::iter(targets.iter().copied()).map(scan).buffered(self.width).try_collect().boxed().await
    }
}

/// A segment's transfers in `span`, of some wallets or all.
pub async fn transfers(
    store: &dyn Store,
    view: &State,
    segment: &Segment,
    decoder: DecoderVersion,
    span: Span,
    wallets: Option<&Wallets>,
) -> Result<Transfers, HoldingsError> {
    Ok(Reader::new(store, view, segment).transfers(&self::decoder(view, decoder)?, span, wallets).await?)
}

pub fn decoder(view: &State, version: DecoderVersion) -> Result<Arc<Decoder>, HoldingsError> {
    Decoder::of(&view.decoders, version).map_err(|error| HoldingsError::Unavailable(error.to_string()))
}

fn sections(roster: &Roster, target: Target, transfers: &Transfers) -> Result<Vec<Bytes>, HoldingsError> {
    let sections = roster.sections(target.span, transfers, &roster.touches(transfers), None);
    if !target.summed {
        return Ok(sections);
    }
    let sum = |section| Ok(section::sum(&[Piece { section, sources: target.span }], target.span)?);
    sections.into_iter().map(sum).collect()
}
