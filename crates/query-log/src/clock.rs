//! The log's time: this node's clock, unless most of the nodes that it asks agree that it is wrong.

use crate::links::Links;
use futures::future::join_all;
use jiff::{SignedDuration, Timestamp};
use ledger::NodeName;
use net::{Call, Routes};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use std::sync::Arc;
use std::time::{Duration, Instant};

/// Clocks that are this close agree.
const TOLERANCE: SignedDuration = SignedDuration::from_secs(2);

/// A slower reply says too little of the other clock.
const REPLY_TIME: Duration = Duration::from_secs(1);

/// A node that has no comparison yet tries so often, since a stall spoils one.
const FIRST_ATTEMPTS: usize = 3;

const ASKED_NODES: usize = 4;
const COMPARISON_INTERVAL: Duration = Duration::from_secs(10);

/// Asks what a node's own clock shows.
#[derive(Serialize, Deserialize)]
pub struct ReadClock;

impl Call for ReadClock {
    const NAME: &'static str = "query-log/clock";
    type Reply = Timestamp;
}

pub(crate) struct Clock {
    own: fn() -> Timestamp,
    last: Mutex<Option<Comparison>>,
    comparing: tokio::sync::Mutex<()>,
}

#[derive(Clone, Copy)]
struct Comparison {
    made: Instant,
    /// What the node's own clock showed then.
    shown: Timestamp,
    correction: SignedDuration,
    had_majority: bool,
}

impl Clock {
    pub fn new(own: fn() -> Timestamp, routes: &mut Routes) -> Self {
        routes.handle(move |ReadClock| async move { own() });
        Self { own, last: Mutex::default(), comparing: Default::default() }
    }

    pub fn now(&self) -> Timestamp {
        let (own, correction) = ((self.own)(), self.comparison().map(|last| last.correction));
        own.checked_add(correction.unwrap_or_default()).unwrap_or(own)
    }

    /// The last one, unless the clock has been set since.
    fn comparison(&self) -> Option<Comparison> {
        let advance = |last: &Comparison| (self.own)().duration_since(last.shown);
        let elapsed = |last: &Comparison| SignedDuration::try_from(last.made.elapsed()).unwrap_or_default();
        self.last.lock().filter(|last| (advance(last) - elapsed(last)).abs() <= TOLERANCE)
    }
}

impl Links {
    /// Waits for a comparison only after a start, or after the clock was set.
    pub(crate) async fn check_clock(self: &Arc<Self>) {
        self.compare_clocks_unless(|_| true).await;
    }

    /// Other clocks may be set too, and other nodes come up.
    pub(crate) async fn recheck_clock(self: &Arc<Self>) {
        self.compare_clocks_unless(|last| last.had_majority && last.made.elapsed() < COMPARISON_INTERVAL).await;
    }

    async fn compare_clocks_unless(self: &Arc<Self>, will_do: fn(Comparison) -> bool) {
        let clock = &self.clock;
        if clock.comparison().is_some_and(will_do) {
            return;
        }
        let _comparing = clock.comparing.lock().await;
        let others = Vec::from_iter(self.others().into_iter().take(ASKED_NODES));
        if others.is_empty() || clock.comparison().is_some_and(will_do) {
            return;
        }
        for _ in 0..if clock.comparison().is_none() { FIRST_ATTEMPTS } else { 1 } {
            let comparison = self.compare_clocks(&others).await;
            *clock.last.lock() = Some(comparison);
            if comparison.had_majority || comparison.made.elapsed() < REPLY_TIME {
                break;
            }
        }
    }

    async fn compare_clocks(self: &Arc<Self>, others: &[NodeName]) -> Comparison {
        let clock = &self.clock;
        let (made, shown) = (Instant::now(), (clock.own)());
        let lead = |node| {
            let links = self.clone();
            self.home.spawn(async move {
                let theirs = links.call(&node, &ReadClock, REPLY_TIME).await.ok()?;
                let taken = Some(made.elapsed()).filter(|taken| *taken <= REPLY_TIME)?;
                Some(theirs.duration_since(shown.checked_add(taken / 2).ok()?))
            })
        };
        let leads = join_all(Vec::from_iter(others.iter().cloned().map(lead))).await;
        let agreed = agreed_correction(leads.into_iter().flatten().flatten().collect());
        let correction = agreed.or(clock.comparison().map(|last| last.correction)).unwrap_or_default();
        Comparison { made, shown, correction, had_majority: agreed.is_some() }
    }
}

/// What a majority of the clocks would add to this node's, given how far each of the others is ahead of it.
fn agreed_correction(mut leads: Vec<SignedDuration>) -> Option<SignedDuration> {
    leads.push(SignedDuration::ZERO);
    leads.sort();
    let median = leads[leads.len() / 2];
    let agreeing = leads.iter().filter(|&&lead| (lead - median).abs() <= TOLERANCE).count();
    let correction = if median.abs() <= TOLERANCE { SignedDuration::ZERO } else { median };
    (agreeing >= 2 && 2 * agreeing > leads.len()).then_some(correction)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_majority_corrects_a_clock() {
        let agreed = |leads: &[i64]| {
            agreed_correction(leads.iter().map(|&lead| SignedDuration::from_secs(lead)).collect())
                .map(|it| it.as_secs())
        };
        assert_eq!([&[1][..], &[0, 900], &[-900, -900, 0, 1]].map(agreed), [Some(0); 3]);
        assert_eq!([&[-900, -900][..], &[-900, -901, -900, 500]].map(agreed), [Some(-900); 2]);
        assert_eq!([&[][..], &[900], &[900, -900], &[900, 900, 0]].map(agreed), [None; 4]);
    }
}
