//! The chain's endpoints taken together: which to ask, when to ask again, and what to tell the operator.

mod allowances;
mod ethereum;
mod http;
mod paces;
mod problems;
mod reply;
mod resolver;
mod round;
mod spans;
mod suspects;

pub use ethereum::EthereumEndpoint;
pub use ethereum_rpc::is_loopback;
pub use http::HttpEndpoint;
pub(crate) use reply::Reply;
pub use resolver::Resolver;
pub(crate) use round::Round;

use chain::{Block, Flaw, Frame, VerifiedBlock};
use corvid::wire::Request;
use corvid::{Chain, Checkpoint, Span};
use ethereum_rpc::signer::{SignerError, Signers};
use futures::StreamExt;
use futures::future::{BoxFuture, join_all};
use futures::stream::{self, BoxStream};
use ledger::Ledger;
use paces::Paces;
use parking_lot::Mutex;
use problems::Problems;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Duration;
use store::Priority;
use tokio::sync::Notify;
use tokio::time::{Instant, sleep, sleep_until, timeout};

/// An endpoint's rest after one failure. It doubles with each further one.
const FIRST_REST: Duration = Duration::from_millis(25);
/// The longest rest while no other endpoint works. It bounds how long an outage outlasts its cause.
const SHORT_REST: Duration = Duration::from_millis(500);
/// The longest rest while another endpoint works. Each return of a silent endpoint costs some request a time-out.
const LONG_REST: Duration = Duration::from_secs(30);
/// How long an endpoint that was caught lying is asked only for what no other gives.
const LIAR_REST: Duration = Duration::from_secs(30);
/// How long a round's finding that a resting endpoint is silent stands for other rounds, which it spares the time-out.
const SILENCE_STANDS: Duration = Duration::from_secs(5);
/// The least time between two long polls, so that an endpoint that answers at once cannot make a node spin.
const POLL_SPACING: Duration = Duration::from_millis(2);
/// How often a silent endpoint is asked whether it is only slow, while others answer.
const LATENCY_INTERVAL: Duration = Duration::from_secs(10);
/// How long it is remembered that a round left an endpoint's reply for taking too long.
const OVERRUN_STANDS: Duration = Duration::from_secs(600);
/// A refusal that takes so long to come has held up its round.
const HOLD_UP: Duration = Duration::from_secs(5);

/// What is wrong with an endpoint. The wording carries nothing that changes from one failure to the next.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, thiserror::Error)]
pub enum SourceError {
    #[error("is unreachable")]
    Unreachable,
    #[error("is silent")]
    Silent,
    #[error("is too slow")]
    Slow,
    #[error("stops in the middle of replies")]
    CutShort,
    #[error("is rate-limiting requests")]
    RateLimited,
    #[error("replies with HTTP status {0}")]
    Status(u16),
    #[error("sends malformed replies")]
    Malformed,
    #[error("sends replies that are too large")]
    TooLarge,
    #[error("serves another chain: its chain ID differs")]
    OtherChain,
    #[error("serves a checkpoint with a bad signature")]
    BadSignature,
    #[error("serves headers whose parent hashes do not link to the chain")]
    Unlinked,
    #[error("serves events that do not match their header")]
    BadEvents,
    #[error("is behind or pruned: it lacks settled blocks")]
    Behind,
    #[error("has not reached the newest finalized checkpoint")]
    BelowFinalized,
    #[error("has a TLS certificate that this machine does not trust")]
    Untrusted,
    #[error("replies with JSON-RPC error {0}")]
    Refused(i64),
    #[error("serves blocks in a format that this version does not know")]
    UnknownFormat,
    #[error("cannot be used: {0}")]
    Unsigned(#[from] SignerError),
}

impl SourceError {
    /// Whether asking again at once may help, after [`Source::blocks`] has ended with it.
    pub(crate) fn is_passing(self) -> bool {
        !matches!(self, Self::Slow | Self::Status(_) | Self::Refused(_))
    }
}

/// One place that serves the chain. Nothing that it says is trusted.
pub trait Endpoint: Send + Sync {
    /// How the status names it.
    fn name(&self) -> &str;

    /// Whether it runs on this machine, and so shares its cores.
    fn is_local(&self) -> bool {
        false
    }

    /// If it has been silent, finds out whether it is only slow, and if so waits longer for its replies from now on.
    fn allow_for_latency(&self) -> BoxFuture<'_, ()> {
        Box::pin(std::future::ready(()))
    }

    /// Whether it is being waited for longer than usual.
    fn is_tardy(&self) -> bool {
        false
    }

    /// Whether its replies have lately crawled, as they do when many share a narrow link.
    fn is_narrow(&self) -> bool {
        false
    }

    /// Those who sign its checkpoints, if it does not serve them itself. All endpoints have the same.
    fn signers(&self) -> Option<&Signers> {
        None
    }

    /// The frames of a reply. If it falls silent, the stream ends with an error.
    fn request(&self, request: Request, priority: Priority) -> BoxStream<'static, Result<Frame, SourceError>>;
}

/// An endpoint's word that it may have new blocks. Which ones is for its headers to say: notices get lost and reordered.
pub(crate) struct Notice {
    /// Its newest checkpoint, if that is validly signed.
    pub signed: Option<Checkpoint>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq)]
struct Standing {
    /// It has named the right chain, and has not failed since.
    ready: bool,
    /// Failures since it last served blocks, or answered a round that had no other endpoint left.
    failures: u32,
    last_lie: Option<Instant>,
    /// When a round last gave it up for its silence.
    found_silent: Option<Instant>,
    /// When a reply to a round last took too long, and how often the usual time must be doubled for it.
    overrun: Option<(Instant, u32)>,
    /// The start of a request that it refused only after a long wait, as it does when its quota is spent. It comes after
    /// the others until it serves that, or any blocks.
    owed: Option<Request>,
}

impl Standing {
    fn is_lying(&self) -> bool {
        self.last_lie.is_some_and(|lie| lie.elapsed() < LIAR_REST)
    }

    /// Rounds turn to an endpoint only after those of a lower rank.
    fn rank(&self) -> (bool, bool) {
        (self.is_lying(), self.owed.is_some())
    }

    fn is_found_silent(&self) -> bool {
        self.found_silent.is_some_and(|found| found.elapsed() < SILENCE_STANDS)
    }

    fn doublings(&self) -> u32 {
        self.overrun.filter(|(at, _)| at.elapsed() < OVERRUN_STANDS).map_or(0, |(_, doublings)| doublings)
    }
}

/// Endpoints are known by their index.
pub(crate) struct Source {
    endpoints: Vec<Arc<dyn Endpoint>>,
    ledger: Arc<dyn Ledger>,
    standings: Mutex<Vec<Standing>>,
    /// Not a `watch` channel, which wakes its waiters in an order that no seed can replay.
    standings_changed: Notify,
    rotation: AtomicUsize,
    pub paces: Paces,
    problems: Problems,
    suspects: Mutex<suspects::Suspects>,
}

impl Source {
    pub fn new(endpoints: Vec<Arc<dyn Endpoint>>, ledger: Arc<dyn Ledger>) -> Self {
        let standings = Mutex::new(vec![Standing::default(); endpoints.len()]);
        let rotation = AtomicUsize::new(jobs::scatter(ledger.vitals().node().as_str()) as u32 as usize);
        let problems = Problems::new(endpoints.iter().map(|it| it.name().to_owned()).collect(), ledger.clone());
        let (paces, suspects) = Default::default();
        Self { endpoints, ledger, standings, standings_changed: Notify::new(), rotation, paces, problems, suspects }
    }

    pub fn endpoints(&self) -> std::ops::Range<usize> {
        0..self.endpoints.len()
    }

    pub fn signers(&self) -> Option<&Signers> {
        self.endpoints.first()?.signers()
    }

    pub fn is_local(&self) -> bool {
        self.endpoints.iter().all(|endpoint| endpoint.is_local())
    }

    /// Whether every ready endpoint is being waited for longer than usual.
    pub fn is_tardy(&self) -> bool {
        self.endpoints().all(|endpoint| !self.is_ready(endpoint) || self.endpoints[endpoint].is_tardy())
    }

    pub fn chain(&self) -> Chain {
        chain_of(&*self.ledger)
    }

    /// Tries at one thing, starting with the endpoint whose turn it is.
    pub fn round(&self, tries_each: u8) -> Round<'_> {
        Round::new(self, self.rotation.fetch_add(1, Ordering::Relaxed), tries_each)
    }

    /// Whether any endpoint but this one is ready.
    pub fn has_other_than(&self, endpoint: usize) -> bool {
        self.standings.lock().iter().enumerate().any(|(other, standing)| other != endpoint && standing.ready)
    }

    pub fn is_ready(&self, endpoint: usize) -> bool {
        self.standing(endpoint).ready
    }

    fn standing(&self, endpoint: usize) -> Standing {
        self.standings.lock()[endpoint]
    }

    pub async fn until_any_ready(&self) {
        self.until(|all| all.iter().any(|standing| standing.ready)).await;
    }

    async fn until(&self, holds: impl Fn(&[Standing]) -> bool) {
        loop {
            let changed = self.standings_changed.notified();
            if holds(&self.standings.lock()) {
                return;
            }
            changed.await;
        }
    }

    fn change(&self, endpoint: usize, change: impl FnOnce(Standing) -> Standing) {
        let standing = &mut self.standings.lock()[endpoint];
        if std::mem::replace(standing, change(*standing)) != *standing {
            self.standings_changed.notify_waiters();
        }
    }

    /// The validly signed checkpoints that an endpoint has in `span`.
    pub async fn checkpoints(&self, endpoint: usize, span: Span) -> Result<Vec<Checkpoint>, SourceError> {
        let frames = self.ask(endpoint, Request::Checkpoints { span }, Priority::Tip).await?;
        let signed = frames.into_iter().filter_map(|frame| match frame {
            Frame::Checkpoint(it) if span.contains(it.height) && self.is_signed(endpoint, &it) => Some(it),
            _ => None,
        });
        Ok(signed.collect())
    }

    /// Checks a checkpoint that `endpoint` served.
    pub fn is_signed(&self, endpoint: usize, checkpoint: &Checkpoint) -> bool {
        let is_signed = checkpoint.is_signed_by(&self.chain());
        if !is_signed {
            self.caught_lying(endpoint, SourceError::BadSignature);
        }
        is_signed
    }

    /// A notice whenever an endpoint's tip changes, and about once a second. A failure gives `None`. It never ends.
    pub fn notices(&self, endpoint: usize) -> BoxStream<'_, Option<Notice>> {
        let poll = move |(seen, failures, not_before): (Option<u64>, u32, Instant)| async move {
            if not_before > Instant::now() {
                sleep_until(not_before).await;
            }
            let asked = Instant::now();
            let mut reply = self.checked(endpoint, Request::Tip { seen }, Priority::Tip);
            let first = reply.next().await;
            let second = if let Some(Ok(_)) = first { reply.next().await } else { None };
            Some(match (first, second) {
                // A signer may have a checkpoint, and no quorum for the next. Or it has one that the endpoint lacks.
                (
                    Some(Ok(Frame::Tip(tip))),
                    above @ (None | Some(Err(SourceError::Unsigned(_) | SourceError::BelowFinalized))),
                ) => {
                    let signed = tip.checkpoint.filter(|checkpoint| self.is_signed(endpoint, checkpoint));
                    match above {
                        Some(Err(error)) => self.complain(endpoint, error),
                        _ => _ = signed.inspect(|_| self.problems.vouch(endpoint)),
                    }
                    (Some(Notice { signed }), (Some(tip.mark), 0, asked + POLL_SPACING))
                }
                (first, second) => {
                    match second.or(first).and_then(Result::err).unwrap_or(SourceError::Malformed) {
                        // Otherwise a round would have to find that out, at the cost of a time-out.
                        error @ SourceError::Silent => self.rest(endpoint, error),
                        error => self.complain(endpoint, error),
                    }
                    (None, (None, failures + 1, Instant::now() + rest_after(failures + 1).min(SHORT_REST)))
                }
            })
        };
        stream::unfold((None, 0, Instant::now()), poll).boxed()
    }

    /// Notes that an endpoint has served blocks.
    pub fn credit(&self, endpoint: usize) {
        self.change(endpoint, |it| if it.ready { Standing { failures: 0, owed: None, ..it } } else { it });
    }

    fn rest(&self, endpoint: usize, error: SourceError) {
        self.complain(endpoint, error);
        // Requests that fail together count once.
        self.change(endpoint, |it| Standing { ready: false, failures: it.failures + u32::from(it.ready), ..it });
    }

    /// Notes that a resting endpoint has answered, so that it is admitted again soon.
    fn end_rest(&self, endpoint: usize) {
        self.change(endpoint, |it| Standing { failures: 0, found_silent: None, ..it });
    }

    fn note_found_silent(&self, endpoint: usize) {
        self.change(endpoint, |it| Standing { found_silent: Some(Instant::now()), ..it });
    }

    fn note_overrun(&self, endpoint: usize, doublings: u32) {
        self.change(endpoint, |it| Standing { overrun: Some((Instant::now(), it.doublings().max(doublings))), ..it });
    }

    /// Rests an endpoint that has served what a hash or a signature refutes. It stays ready: when all tell the same lie,
    /// such as a withheld event, the other blocks must still come from them.
    pub fn caught_lying(&self, endpoint: usize, lie: SourceError) {
        self.complain(endpoint, lie);
        self.change(endpoint, |it| Standing { last_lie: Some(Instant::now()), ..it });
    }

    /// Notes that an endpoint has served something of which no block can be made.
    pub fn note_flaw(&self, endpoint: usize, flaw: &Flaw) {
        let lie = if flaw.is_unknown_format() { SourceError::UnknownFormat } else { SourceError::BadEvents };
        self.caught_lying(endpoint, lie);
    }

    /// Checks a block that `endpoint` served. A true Ethereum block names the faults of the false copies before it.
    pub fn verify(&self, endpoint: usize, block: Block) -> Result<VerifiedBlock, (chain::BlockError, Box<Block>)> {
        let result = block.verify();
        match &result {
            Err((chain::BlockError::Receipts, block)) => self.suspects.lock().add(endpoint, block),
            Ok(block) if block.header.ethereum().is_some() => {
                for (liar, fault) in self.suspects.lock().resolve(block) {
                    self.problems
                        .explain(liar, &format!("served a copy of block {} in which {fault}", block.header.height));
                }
            }
            _ => {}
        }
        result
    }

    /// Shows a problem in the cluster's status.
    pub fn complain(&self, endpoint: usize, error: SourceError) {
        self.problems.raise(endpoint, error);
    }

    /// Notes what the watcher has made of a notice: a checkpoint that the ledger now has, or none.
    pub fn note_tip(&self, endpoint: usize, newest: Option<Checkpoint>) {
        self.problems.note_tip(endpoint, newest);
    }

    /// Admits endpoints, at first and after each rest, and keeps the status current. It never returns.
    pub async fn tend(&self) {
        let admitting = join_all(self.endpoints().map(|endpoint| self.admit(endpoint)));
        let allowing = join_all(self.endpoints().map(|endpoint| self.allow_for_latency(endpoint)));
        let probing = join_all(self.endpoints().map(|endpoint| self.probe(endpoint)));
        futures::future::join4(admitting, allowing, probing, self.problems.tend()).await;
    }

    /// Asks an endpoint for what it owes, while rounds pass it over. A spent one still names its chain, so admission
    /// cannot tell. Each failure makes it rest, which spaces the tries.
    async fn probe(&self, endpoint: usize) {
        loop {
            let is_preferred = |it: &Standing| it.ready && it.owed.is_none();
            self.until(|all| all[endpoint].ready && all[endpoint].owed.is_some() && all.iter().any(is_preferred)).await;
            let (Some(owed), began) = (self.standing(endpoint).owed, Instant::now()) else { continue };
            if self.ask(endpoint, owed, Priority::Bulk).await.is_ok() || began.elapsed() < HOLD_UP {
                self.change(endpoint, |it| Standing { owed: None, ..it });
            }
        }
    }

    /// A slow endpoint is better than none, or than one that is behind or lies, and nothing that the quick ones serve
    /// can show that they are neither. This runs beside admission, so a real outage ends no later for it.
    async fn allow_for_latency(&self, endpoint: usize) {
        loop {
            let outage = self.until(|all| all.iter().all(|other| !other.ready && other.failures > 0));
            timeout(LATENCY_INTERVAL, outage).await.ok();
            self.endpoints[endpoint].allow_for_latency().await;
            sleep(SHORT_REST).await;
        }
    }

    async fn admit(&self, endpoint: usize) {
        loop {
            match self.ask(endpoint, Request::ChainId, Priority::Tip).await.as_deref() {
                Ok([Frame::ChainId(_)]) => {
                    self.problems.vouch(endpoint);
                    self.change(endpoint, |it| Standing { ready: true, found_silent: None, ..it });
                    self.until(|all| !all[endpoint].ready).await;
                }
                other => {
                    self.complain(endpoint, other.err().copied().unwrap_or(SourceError::Malformed));
                    self.change(endpoint, |it| Standing { failures: it.failures + 1, ..it });
                }
            }
            let rest = rest_after(self.standing(endpoint).failures);
            sleep(rest.min(SHORT_REST)).await;
            let is_needed = self.until(|all| {
                all[endpoint].failures == 0 || all.iter().all(|it| !it.ready || it.failures > 0 || it.is_lying())
            });
            timeout(rest.saturating_sub(SHORT_REST), is_needed).await.ok();
        }
    }
}

fn chain_of(ledger: &dyn Ledger) -> Chain {
    ledger.view().chain.expect("ingest waits until the ledger is founded")
}

fn rest_after(failures: u32) -> Duration {
    FIRST_REST.saturating_mul(2u32.saturating_pow(failures.saturating_sub(1))).min(LONG_REST)
}
