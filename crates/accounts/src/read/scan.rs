//! Reads legs or facts from the stored events. The work goes to the nodes that hold the segments.

use super::turns::{Class, Weight};
use super::{Parts, ReadError, Slices, legs, unavailable};
use crate::Family;
use crate::emitters::{self, Fact};
use corvid::{Address, Span};
use futures::stream::{self, BoxStream};
use futures::{FutureExt, StreamExt, TryStreamExt, future::BoxFuture};
use ledger::{DecoderVersion, File, FileId, Revision, Segment, State, View};
use locator::overlap;
use segment::{Decoder, Transfers, Wallets};
use serde::{Deserialize, Serialize, de::DeserializeOwned};
use std::sync::{Arc, OnceLock};
use std::time::Duration;
use store::{Cache, RemoteTask, Store};

/// The events in a page, roughly. Scans are weighed in pages.
pub const PAGE_EVENTS: u64 = 4096;

/// A target of no more pages was probably located, and is no stretch of a scan.
const FEW_PAGES: u64 = 8;

/// When a backfill ends, thousands of questions meet its last holes. So only a scan of so few pages does not wait for runs.
const SHORT_PAGES: u64 = 32;

/// How long a holder waits to learn of a new segment. The caller would otherwise fetch it whole.
const CATCH_UP: Duration = Duration::from_secs(3);

/// Some blocks of one segment.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Target {
    pub span: Span,
    /// Tells the segment from any other that has had those blocks.
    events: FileId,
    pub pages: u64,
}

pub fn targets(view: &State, spans: &[Span]) -> Vec<Target> {
    let target = |segment: &Segment, span| {
        let span = overlap(span, segment.span());
        let pages = segment.summary.stored_events * span.len() / segment.span().len() / PAGE_EVENTS;
        Target { span, events: segment.events, pages: pages.max(1) }
    };
    spans.iter().flat_map(|&span| view.log.segments_in(span).map(move |segment| target(segment, span))).collect()
}

impl Target {
    fn segment<'a>(&self, view: &'a State) -> Result<&'a Segment, ReadError> {
        let segment = view.log.segment_at(self.span.start).filter(|segment| segment.events == self.events);
        segment.map(Arc::as_ref).ok_or_else(|| unavailable(format!("block {} is not listed here", self.span.start)))
    }

    fn weight(&self, view: &State) -> Weight {
        match view.files.get(self.events) {
            _ if self.pages > FEW_PAGES => Weight::Heavy,
            Some(file) if file.copies.is_empty() => Weight::Archived,
            _ => Weight::Light,
        }
    }
}

/// What a scan is for.
pub trait Subject: Clone + Send + Sync + Serialize + DeserializeOwned + 'static {
    const CALL: &'static str;
    /// What a page costs, beside one that is searched for a few accounts.
    const PAGE_COST: u64;
    type Found: Send + Serialize + DeserializeOwned + 'static;

    fn read(self, reading: Reading) -> BoxFuture<'static, Result<Self::Found, ReadError>>;

    /// A call fails with [`ReadError::TooLarge`] once what it has found has more [`Self::bytes`].
    fn most_bytes(&self) -> u64 {
        u64::MAX
    }

    fn bytes(_: &Self::Found) -> u64 {
        0
    }
}

/// All legs of some accounts, which are in rising order.
#[derive(Clone, Serialize, Deserialize)]
pub struct Legs {
    accounts: Arc<[Address]>,
    most_bytes: Option<u64>,
    /// Making it takes a good part of one search, so the targets of a call share it.
    #[serde(skip)]
    wallets: Arc<OnceLock<Wallets>>,
}

impl Legs {
    pub fn of(accounts: &[Address], most_bytes: Option<u64>) -> Self {
        Self { accounts: accounts.into(), most_bytes, wallets: Arc::default() }
    }
}

impl Subject for Legs {
    const CALL: &'static str = "accounts.scan";
    const PAGE_COST: u64 = 1;
    type Found = Slices;

    fn read(self, reading: Reading) -> BoxFuture<'static, Result<Slices, ReadError>> {
        async move {
            let transfers = reading.transfers(Some(self.wallets.get_or_init(|| Wallets::new(&self.accounts)))).await?;
            let is_few = transfers.rows.len() + transfers.names.len() + transfers.undecoded.len() < 256;
            let place = move |account: &Address| self.accounts.binary_search(account).ok().map(|nth| nth as u32);
            let slices = move || legs::by_account(&transfers, reading.family, place);
            Ok(if is_few { slices() } else { store::blocking(slices).await })
        }
        .boxed()
    }

    fn most_bytes(&self) -> u64 {
        self.most_bytes.unwrap_or(u64::MAX)
    }

    fn bytes(slices: &Slices) -> u64 {
        (size_of_val(&**slices) + slices.iter().map(|(_, slice)| slice.bytes()).sum::<usize>()) as u64
    }
}

/// The first facts of every contract.
#[derive(Clone, Serialize, Deserialize)]
pub struct Facts;

impl Subject for Facts {
    const CALL: &'static str = "accounts.scan_facts";
    const PAGE_COST: u64 = 8;
    type Found = Arc<[Fact]>;

    fn read(self, reading: Reading) -> BoxFuture<'static, Result<Arc<[Fact]>, ReadError>> {
        async move {
            let decoder = decoder_of(&reading.view, reading.family);
            let read = async {
                let transfers = reading.transfers(None).await?;
                let of = move |family| emitters::facts(&transfers, family, None).into();
                Ok::<_, ReadError>(
                    store::blocking(move || [Family::Balances, Family::Undecoded(decoder)].map(of)).await,
                )
            };
            let both = reading.parts.scanner.facts.get_or_insert_async(&(reading.target, decoder), read).await?;
            Ok(both[usize::from(reading.family != Family::Balances)].clone())
        }
        .boxed()
    }
}

/// One target's part of a scan.
pub struct Reading {
    parts: Arc<Parts>,
    view: View,
    family: Family,
    target: Target,
}

impl Reading {
    async fn transfers(&self, wallets: Option<&Wallets>) -> Result<Transfers, ReadError> {
        let Self { parts, view, family, target } = self;
        transfers(&*parts.scanner.store, view, target.segment(view)?, decoder_of(view, *family), target.span, wallets)
            .await
    }
}

#[derive(Serialize, Deserialize)]
pub struct Scan<S> {
    subject: S,
    family: Family,
    targets: Vec<Target>,
    class: Class,
    /// Whose turns it takes.
    user: Arc<str>,
    /// Of the caller's view.
    revision: Revision,
}

type Reply<S> = Result<Vec<(Target, <S as Subject>::Found)>, ReadError>;

impl<S: Subject> net::Call for Scan<S> {
    const NAME: &'static str = S::CALL;
    type Reply = Reply<S>;
}

pub fn serve(parts: &Arc<Parts>, routes: &mut net::Routes) {
    let [legs, facts] = [parts.clone(), parts.clone()];
    routes.handle_question(move |scan: Scan<Legs>| scan.serve(legs.clone()));
    routes.handle_question(move |scan: Scan<Facts>| scan.serve(facts.clone()));
}

impl<S: Subject> Scan<S> {
    async fn serve(self, parts: Arc<Parts>) -> Reply<S> {
        let has_all = |view: &State| {
            view.decoders.has(decoder_of(view, self.family)) && self.targets.iter().all(|it| it.segment(view).is_ok())
        };
        let view = parts.remote.view_with(CATCH_UP, |view| view.revision >= self.revision || has_all(view));
        let view = view.await.map_err(unavailable)?;
        let scanning = parts.scanning(&view, self.family, self.subject, self.class);
        Scanning { user: self.user, ..scanning }.here(self.targets).await
    }
}

pub struct Scanner {
    long_pages: u64,
    store: Arc<dyn Store>,
    /// Of both families. Every node that takes questions wants the same, and asks the same holder.
    facts: Cache<(Target, DecoderVersion), [Arc<[Fact]>; 2]>,
}

impl Scanner {
    pub fn new(store: Arc<dyn Store>, cache_bytes: u64, long_pages: u64) -> Self {
        Self {
            store,
            long_pages,
            facts: store::cache(cache_bytes, |_, both| both.iter().map(|it| size_of_val(&**it)).sum()),
        }
    }

    /// Provisional blocks do not count, since no run will cover them and nothing is remembered of them.
    pub fn length<S: Subject>(&self, view: &State, targets: &[Target]) -> Length {
        let stores = view.nodes.iter().filter(|node| node.info.roles.store).count().max(1) as u64;
        let settled = targets.iter().filter(|target| target.span.start < view.log.frontier);
        match settled.map(|target| target.pages).sum::<u64>() * S::PAGE_COST {
            pages if pages > self.long_pages * stores => Length::Long,
            pages if pages > SHORT_PAGES => Length::Medium,
            _ => Length::Short,
        }
    }
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Length {
    /// It is made at once.
    Short,
    /// It is made only if no runs come in time.
    Medium,
    /// Its question may be told to ask again.
    Long,
}

pub struct Scanning<'a, S> {
    parts: &'a Arc<Parts>,
    view: &'a View,
    family: Family,
    subject: S,
    class: Class,
    user: Arc<str>,
}

impl Parts {
    pub(crate) fn scanning<'a, S>(
        self: &'a Arc<Self>,
        view: &'a View,
        family: Family,
        subject: S,
        class: Class,
    ) -> Scanning<'a, S> {
        Scanning { parts: self, view, family, subject, class, user: admission::current_user() }
    }
}

impl<S: Subject> Scanning<'_, S> {
    /// A call's worth at a time, in no order.
    pub fn run(&self, targets: Vec<Target>) -> BoxStream<'_, Reply<S>> {
        store::on_holders(&self.parts.remote, self.view, self, targets)
    }
}

impl<S: Subject> RemoteTask for Scanning<'_, S> {
    type Item = Target;
    type Result = (Target, S::Found);
    type Error = ReadError;
    type Call = Scan<S>;

    fn file<'a>(&'a self, target: &'a Target) -> Option<(&'a File, usize)> {
        store::usual_holder(self.view, target.events)
    }

    fn pages(&self, target: &Target) -> u64 {
        target.pages
    }

    fn patience(&self) -> store::Patience {
        self.class.patience()
    }

    fn call(&self, targets: Vec<Target>) -> Scan<S> {
        let Self { family, class, .. } = *self;
        Scan {
            subject: self.subject.clone(),
            family,
            targets,
            class,
            user: self.user.clone(),
            revision: self.view.revision,
        }
    }

    fn here(&self, targets: Vec<Target>) -> BoxFuture<'_, Reply<S>> {
        let Self { parts, view, family, class, .. } = *self;
        let width = targets.iter().map(|it| parts.turns.width(class, it.weight(view))).max().unwrap_or(1);
        let read = move |target: Target| {
            let read = self.subject.clone().read(Reading { parts: parts.clone(), view: view.clone(), family, target });
            parts
                .turns
                .run((class, &self.user), target.weight(view), read)
                .map(move |found| Ok((target, found?)))
                .boxed()
        };
        let mut bytes = 0;
        let within_limit = move |found: Result<(Target, S::Found), ReadError>| {
            bytes += found.as_ref().map_or(0, |(_, found)| S::bytes(found));
            if bytes > self.subject.most_bytes() { Err(ReadError::TooLarge(bytes)) } else { found }
        };
        stream::iter(targets).map(read).buffer_unordered(width).map(within_limit).try_collect().boxed()
    }
}

/// Any version gives the same balances.
pub fn decoder_of(view: &State, family: Family) -> DecoderVersion {
    if let Family::Undecoded(version) = family { version } else { view.decoders.active }
}

/// A segment's transfers in `span`, of some wallets or all.
pub async fn transfers(
    store: &dyn Store,
    view: &State,
    segment: &Segment,
    decoder: DecoderVersion,
    span: Span,
    wallets: Option<&Wallets>,
) -> Result<Transfers, ReadError> {
    let decoder = Decoder::of(&view.decoders, decoder).map_err(unavailable)?;
    segment::Reader::new(store, view, segment).transfers(&decoder, span, wallets).await.map_err(unavailable)
}
