//! Gets accounts' legs over a span of blocks: from `runs` where there are any, and from the stored events elsewhere.
//!
//! Blocks that no readable run covers are holes. The tip's are `recent`, and in memory. Others take a `scan`, which is
//! `remembered`. If that would be long, a question has `patience` with the runs that are being built.

mod legs;
mod locate;
pub mod patience;
pub mod quota;
pub(crate) mod recent;
pub(crate) mod remembered;
mod replies;
mod runs;
pub(crate) mod scan;
mod small_files;
pub(crate) mod turns;

use crate::emitters::Emitters;
use crate::format::{Files, Malformed, Slice};
use crate::{Family, Leg, TokenRange, Total};
use corvid::{Address, Height, Span};
use futures::FutureExt;
use ledger::runs::RunId;
use ledger::{Contracts, Ledger, State, View};
use locator::{Locator, Spans, overlap};
use patience::{Waited, Waits};
use quota::{Quota, UNLIMITED};
use recent::Recent;
use remembered::Memos;
use replies::{Claim, Replies};
use runs::Unread;
use scan::{Length, Scanner};
use serde::{Deserialize, Serialize};
use small_files::SmallFiles;
use std::sync::Arc;
use std::time::Duration;
use store::{Remote, Store};
use turns::{Class, Turns};

/// A scan of vast holes is planned before runs are waited for only if that seeks so few accounts, counted in each of the locator's runs.
const PLANNED_SEEKS: usize = 256;

/// How much a caller needs to know of the legs within a span. It may always be given single legs.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Detail {
    /// Totals will do, and what was sent may be taken off what was received.
    Net,
    /// The same for balances, but each leg that [names](crate::Role::Named) the account comes alone. An event that names two
    /// wallets of a fund counts once.
    NetAndNames,
    /// As [`Detail::Net`], but all legs may be left out that are not of ERC-20 transfers.
    NetOfPlain,
    /// Totals of each role will do.
    Totals,
    /// Every leg, of whole blocks. They may end before the span does, once one of the read's accounts has so many.
    Legs { at_least: u64 },
    /// Just [the blocks](Slice::blocks) in which it is the sender, or the recipient, of an ERC-20 transfer. There may be others.
    Blocks { sides: [bool; 2] },
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Want {
    pub span: Span,
    pub detail: Detail,
    pub tokens: TokenRange,
    /// Only these of the range's tokens, in rising order.
    pub only: Option<Vec<Address>>,
    /// Whether legs that move something may be left out.
    pub only_names: bool,
}

pub trait Visitor {
    fn leg(&mut self, leg: &Leg);
    fn total(&mut self, total: &Total);
}

/// Slices that have each wanted leg exactly once.
pub struct Found {
    /// Each with the place of its account in the question. An account may have several, or none.
    pub slices: Vec<(u32, Slice)>,
    /// What they are to be visited with. Under [`Detail::Legs`] its span may end sooner than was asked, but is not empty.
    pub want: Want,
    /// Likewise. The runs may be newer than the caller's view, and so may their dictionary.
    pub contracts: Contracts,
}

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error, Serialize, Deserialize)]
pub enum ReadError {
    /// Ask again shortly.
    #[error("the index by account is still being built for blocks {0}, so ask again in a few seconds")]
    NotReady(Span),
    /// Ask again, perhaps on another node.
    #[error("{0}")]
    Unavailable(String),
    /// Ask for fewer blocks, tokens or accounts. Only a caller that has passed a [`Quota`] gets this.
    #[error("the legs that were asked for take {0} bytes")]
    TooLarge(u64),
}

impl From<store::StoreError> for ReadError {
    fn from(error: store::StoreError) -> Self {
        Self::Unavailable(error.to_string())
    }
}

impl From<Malformed> for ReadError {
    fn from(error: Malformed) -> Self {
        Self::Unavailable(error.to_string())
    }
}

impl store::RemoteError for ReadError {
    fn is_final(&self) -> bool {
        matches!(self, Self::TooLarge(_))
    }
}

pub(crate) fn unavailable(cause: impl ToString) -> ReadError {
    ReadError::Unavailable(cause.to_string())
}

/// Each with the place of its account.
pub(crate) type Slices = Vec<(u32, Slice)>;

/// The accounts of one read, in rising order, each with its place in the question.
pub(crate) struct Accounts {
    pub addresses: Vec<Address>,
    pub places: Vec<u32>,
}

impl Accounts {
    fn new(accounts: &[Address]) -> Self {
        let mut sorted = Vec::from_iter(accounts.iter().copied().zip(0..));
        sorted.sort_unstable();
        let (addresses, places) = sorted.into_iter().unzip();
        Self { addresses, places }
    }
}

#[derive(Clone, Copy, Debug)]
pub struct ReadConfig {
    /// Half of it is for the tip, and is used only as far as the tip is busy.
    pub cache_bytes: u64,
    /// For the slices that this node is reading or sending for questions. Jobs have as much again.
    pub reply_bytes: u64,
    /// The most legs that one scan may find for a question. What scans have found takes twice as much beside the cache.
    pub scan_bytes: u64,
    /// How long a node may be silent in a look-up, and in a scan, before its work is begun another way as well.
    pub silence: [Duration; 2],
    /// A scan of more pages than this for each store is long. The default takes each about a second.
    pub long_scan_pages: u64,
    /// Holes with more events are vast. While runs are coming there, only a short scan is made: many questions' would hold them up.
    pub vast_events: u64,
    /// How long a question waits for runs or for a long scan before it is told to ask again.
    pub patience: Duration,
    /// The runs' lists of emitters get a table once they cost more to read than so many of its facts.
    pub least_table_cost: u64,
}

impl Default for ReadConfig {
    fn default() -> Self {
        Self {
            cache_bytes: 256 << 20,
            reply_bytes: runtime::cores().clamp(2, 16) as u64 * (64 << 20),
            scan_bytes: runtime::cores().clamp(4, 16) as u64 * (32 << 20),
            silence: [120, 1500].map(Duration::from_millis),
            long_scan_pages: 2048,
            vast_events: 1 << 24,
            patience: Duration::from_secs(5),
            least_table_cost: crate::emitters::table::LEAST_COST,
        }
    }
}

/// Every node runs one, whatever its roles: it also reads the node's own files for the others.
#[derive(Clone)]
pub struct Reader(pub(crate) Arc<Parts>);

pub(crate) struct Parts {
    pub remote: Remote,
    pub store: Arc<dyn Store>,
    pub locator: Arc<Locator>,
    pub files: Arc<Files>,
    /// Those that this node keeps whole, and how they are read.
    small_files: (Arc<SmallFiles>, Arc<Files>),
    pub turns: Turns,
    replies: Replies,
    pub recent: Recent,
    pub scanner: Scanner,
    pub waits: Waits,
    vast_events: u64,
    pub memos: Memos,
    pub emitters: Emitters,
}

impl Reader {
    /// Starts on the current runtime.
    pub fn start(
        config: ReadConfig,
        ledger: Arc<dyn Ledger>,
        store: Arc<dyn Store>,
        locator: Arc<Locator>,
        peers: net::Peers,
        routes: &mut net::Routes,
    ) -> Arc<Self> {
        let ReadConfig {
            cache_bytes,
            reply_bytes,
            scan_bytes,
            silence,
            long_scan_pages,
            vast_events,
            patience,
            least_table_cost,
        } = config;
        let share = |percent: u64| cache_bytes / 100 * percent;
        let small = Arc::new(SmallFiles::new(store.clone(), share(8)));
        let parts = Arc::new(Parts {
            remote: Remote::new(ledger, peers, silence),
            store: store.clone(),
            locator,
            files: Arc::new(Files::new(store.clone(), share(20))),
            small_files: (small.clone(), Arc::new(Files::new(small, share(2)))),
            turns: Turns::new(),
            replies: Replies::new(reply_bytes),
            recent: Recent::new(store.clone(), share(55)),
            scanner: Scanner::new(store, share(5), long_scan_pages),
            waits: Waits::new(patience),
            vast_events,
            memos: Memos::new(share(5), scan_bytes),
            emitters: Emitters::new(share(5), least_table_cost),
        });
        runs::serve(&parts, routes);
        scan::serve(&parts, routes);
        let (follower, writer) = (parts.clone(), parts.clone());
        net::supervisor::spawn_restarting("tables of emitters", move || writer.clone().write_tables());
        net::supervisor::spawn_restarting("emitters", move || follower.clone().follow());
        Arc::new(Self(parts))
    }

    /// The accounts must be distinct. The span may reach the view's provisional blocks.
    ///
    /// If a scan would find too many legs, it gives fewer blocks where the detail allows that, and is otherwise not ready.
    pub async fn read(
        &self,
        view: &View,
        family: Family,
        accounts: &[Address],
        mut want: Want,
    ) -> Result<Found, ReadError> {
        let may_end_sooner = matches!(want.detail, Detail::Legs { at_least } if at_least < u64::MAX);
        loop {
            match self.read_within(view, family, accounts, want.clone(), UNLIMITED).await {
                Err(ReadError::TooLarge(_)) if may_end_sooner => {
                    want.span.end = want.span.start + want.span.len().div_ceil(4)
                }
                Err(ReadError::TooLarge(_)) => return Err(ReadError::NotReady(want.span)),
                found => return found,
            }
        }
    }

    /// The same, but [`ReadError::TooLarge`] if the quota refuses, or if a scan of several blocks finds too many legs.
    pub async fn read_within(
        &self,
        view: &View,
        family: Family,
        accounts: &[Address],
        want: Want,
        quota: Quota<'_>,
    ) -> Result<Found, ReadError> {
        self.0.read(view.clone(), family, accounts, want, (Class::LookUp, quota)).boxed().await
    }

    /// The same at a low priority, for a job. It may wait for runs too, but is never [`ReadError::NotReady`].
    pub async fn read_in_background(
        &self,
        view: &View,
        family: Family,
        accounts: &[Address],
        want: Want,
        quota: Quota<'_>,
    ) -> Result<Found, ReadError> {
        let read = self.0.read(view.clone(), family, accounts, want, (Class::Background, quota));
        store::in_background(read.boxed()).await
    }

    /// About how many bytes [`Self::read_in_background`] would give for each account. It leaves out holes.
    ///
    /// With `only_large` it also leaves out each run in which the account has under 4 KiB, and so reads little but directories.
    pub async fn sizes(
        &self,
        view: &View,
        family: Family,
        accounts: &[Address],
        want: &Want,
        only_large: bool,
    ) -> Vec<u64> {
        let (accounts, claim) = (Accounts::new(accounts), if only_large { Claim::LargeSizes } else { Claim::Sizes });
        let by_number =
            store::in_background(self.0.sizes_in_runs(view, (family, &accounts, want), claim).boxed()).await;
        let mut sizes = vec![0; by_number.len()];
        accounts.places.iter().zip(by_number).for_each(|(&place, bytes)| sizes[place as usize] = bytes);
        sizes
    }
}

impl Parts {
    /// Each attempt takes every block from one source, by one view. If a run fails, the next attempt does without it.
    async fn read(
        self: &Arc<Self>,
        mut view: View,
        family: Family,
        accounts: &[Address],
        mut want: Want,
        (class, quota): (Class, Quota<'_>),
    ) -> Result<Found, ReadError> {
        if accounts.is_empty() || want.span.is_empty() {
            return Ok(Found { slices: Vec::new(), want, contracts: view.contracts.clone() });
        }
        let (accounts, span) = (Arc::new(Accounts::new(accounts)), want.span);
        let (mut patience, mut unreadable) = (self.waits.begin(family, span), Vec::new());
        loop {
            let (small, large) = self.recent.split(&view, &holes(&view, family, span, &unreadable))?;
            let is_vast = class != Class::Background && exceed(&view, &large, self.vast_events);
            let plan = || self.plan_scan(&view, family, &accounts, large.clone(), class).boxed();
            // To plan it is long work already, if the locator has many runs.
            let is_put_off = is_vast && accounts.addresses.len() * view.locator.by_id.len() > PLANNED_SEEKS;
            let mut scan = if is_put_off { None } else { plan().await };
            if is_put_off || scan.as_ref().is_some_and(|scan| scan.may_wait()) {
                let is_long = is_vast || scan.as_ref().is_some_and(|scan| scan.length == Length::Long);
                match patience.wait_for_runs(&self.remote, &view, &mut unreadable).await {
                    Waited::Came(newer) => {
                        view = newer;
                        continue;
                    }
                    Waited::StillComing if is_long => return Err(ReadError::NotReady(span)),
                    _ if is_put_off => scan = plan().await,
                    Waited::StillComing | Waited::NoneComing => {}
                }
            }
            let scanned = async {
                match scan {
                    Some(scan) => self.finish_scan(scan, span, &patience, quota).boxed().await,
                    None => Ok(Some(Vec::new())),
                }
            };
            let (from_runs, from_recent, scanned) = futures::join!(
                self.read_runs(&view, (family, &accounts, &want), &unreadable, (class, quota)),
                self.read_recent(&view, family, &accounts, (&small, span), class),
                scanned
            );
            match (from_runs, scanned.transpose()) {
                (Ok(mut slices), Some(scanned)) => {
                    slices.extend(from_recent?.into_iter().chain(scanned?));
                    slices.iter_mut().for_each(|(nth, _)| *nth = accounts.places[*nth as usize]);
                    if let Detail::Legs { .. } = want.detail {
                        want.span.end = slices.iter().map(|(_, slice)| slice.end()).fold(span.end, Height::min);
                    }
                    return Ok(Found { slices, want, contracts: view.contracts.clone() });
                }
                (Ok(_), None) => {}
                (Err(Unread::Failed(runs)), _) => unreadable.extend(runs),
                (Err(Unread::TooLarge(bytes)), _) => return Err(ReadError::TooLarge(bytes)),
            }
            patience::move_on(&self.remote, &mut view, span);
        }
    }
}

fn exceed(view: &State, holes: &Spans, events: u64) -> bool {
    let mut segments = holes.0.iter().flat_map(|&hole| view.log.segments_in(hole));
    segments.try_fold(events, |left, segment| left.checked_sub(segment.summary.stored_events)).is_none()
}

/// The blocks of `span` that no run covers but the `unreadable`.
pub(crate) fn holes(view: &State, family: Family, span: Span, unreadable: &[RunId]) -> Spans {
    let runs = view.accounts.of(family);
    let failed = unreadable.iter().filter_map(|id| runs.by_id.get(id)).flat_map(|run| run.cover_in(span));
    Spans::union(runs.uncovered(span).chain(failed.map(|&it| overlap(it, span))).collect())
}
