//! How long a native endpoint is waited for. It gets more than the usual time only for what it has shown to be slow at.

use corvid::wire::Request;
use std::mem::{Discriminant, discriminant};
use std::time::Duration;
use tokio::time::Instant;

/// How long a reply may usually be silent. A long poll is silent for one second.
pub(super) const SILENCE: Duration = Duration::from_secs(2);

/// The slowest that a chunk may usually arrive, in bytes a second, so that a drip cannot hold a worker.
pub(super) const USUAL_RATE: f64 = 64_000.0;

/// The same on a narrow link. Less than this is no progress.
pub(super) const LEAST_RATE: f64 = 256.0;

/// How long an allowance stands after a reply last needed it.
const STANDS: Duration = Duration::from_secs(60);

#[derive(Default)]
pub(super) struct Allowances {
    /// For every reply to begin, until one begins without need of it.
    latency: Duration,
    kinds: Vec<Kind>,
    pub crawls: Crawls,
}

/// When an endpoint's replies have crawled.
#[derive(Default)]
pub(super) struct Crawls(Option<Instant>);

impl Crawls {
    pub fn note(&mut self) {
        self.0 = Some(Instant::now());
    }

    pub fn are_recent(&self) -> bool {
        self.0.is_some_and(|last| last.elapsed() < STANDS)
    }
}

/// What is known of one kind of request. Blocks may come from cold storage, while all else comes at once.
struct Kind {
    of: Discriminant<Request>,
    timed_out: Option<Request>,
    /// For a pause anywhere in a reply, and when it was last needed.
    pause: Option<(Duration, Instant)>,
}

impl Kind {
    fn pause(&self) -> Option<Duration> {
        self.pause.filter(|(_, needed)| needed.elapsed() < STANDS).map(|(pause, _)| pause)
    }
}

impl Allowances {
    fn kind(&mut self, request: Request) -> &mut Kind {
        let of = discriminant(&request);
        let nth = self.kinds.iter().position(|kind| kind.of == of).unwrap_or_else(|| {
            self.kinds.push(Kind { of, timed_out: None, pause: None });
            self.kinds.len() - 1
        });
        &mut self.kinds[nth]
    }

    /// How long the reply to `request` may be silent.
    pub fn silence(&mut self, request: Request) -> Duration {
        SILENCE + self.kind(request).pause().unwrap_or_default()
    }

    /// How long it may take to begin.
    pub fn beginning(&mut self, request: Request) -> Duration {
        self.silence(request).max(SILENCE + self.latency)
    }

    pub fn is_tardy(&self) -> bool {
        self.latency > SILENCE || self.crawls.are_recent() || self.kinds.iter().any(|kind| kind.pause().is_some())
    }

    pub fn note_time_out(&mut self, request: Request) {
        self.kind(request).timed_out = Some(request);
    }

    /// The last request of each kind that has timed out since this was last called.
    pub fn take_timed_out(&mut self) -> Vec<Request> {
        self.kinds.iter_mut().filter_map(|kind| kind.timed_out.take()).collect()
    }

    pub fn note_latency(&mut self, took: Duration) {
        self.latency = 2 * took;
    }

    /// Notes that the reply to `request` went on after a pause.
    pub fn note_pause(&mut self, request: Request, took: Duration) {
        let kind = self.kind(request);
        kind.pause = Some((kind.pause().unwrap_or_default().max(took + took / 2), Instant::now()));
    }

    /// Notes that the reply to `request` would have timed out with no allowance. That keeps it, and cannot raise it.
    pub fn note_need(&mut self, request: Request) {
        let kind = self.kind(request);
        kind.pause = kind.pause().map(|pause| (pause, Instant::now()));
    }
}
