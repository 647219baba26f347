//! Asking one endpoint after another for the same thing, in a bounded time.

use super::Source;
use corvid::wire::{Frame, Request};
use std::cmp::Reverse;
use std::time::Duration;
use store::Priority;
use tokio::time::{Instant, timeout_at};

/// For how long a round waits for a resting endpoint, and repeats requests that got no answer.
const PATIENCE: Duration = Duration::from_millis(2500);

pub(crate) struct Round<'a> {
    source: &'a Source,
    first: usize,
    tries_left: Vec<u8>,
    /// Counted from the first trouble, so that a node that was paused in mid-request still tries again.
    deadline: Option<Instant>,
    /// Whether any endpoint answered [`Round::ask`], however badly.
    pub answered: bool,
}

impl<'a> Round<'a> {
    pub(super) fn new(source: &'a Source, first: usize, tries_each: u8) -> Self {
        let tries_left = vec![tries_each; source.endpoints().len()];
        Self { source, first, tries_left, deadline: None, answered: false }
    }

    /// The endpoint to try now. One that is tardy comes last, and one that rests is waited for only if all do.
    pub async fn next(&mut self) -> Option<usize> {
        if self.tries_left.iter().all(|&tries| tries == 0) {
            return None;
        }
        if !self.source.endpoints().any(|endpoint| self.source.is_ready(endpoint)) {
            timeout_at(self.deadline(), self.source.until_any_ready()).await.ok()?;
        }
        let count = self.tries_left.len();
        let in_turn = (0..count).map(|step| (self.first + step) % count);
        let usable = in_turn.filter(|&endpoint| self.tries_left[endpoint] > 0 && self.source.is_ready(endpoint));
        let rank = |&endpoint: &usize| (Reverse(self.tries_left[endpoint]), self.source.endpoints[endpoint].is_tardy());
        let endpoint = usable.min_by_key(rank)?;
        self.tries_left[endpoint] -= 1;
        Some(endpoint)
    }

    /// Takes back a try that got no answer.
    pub fn refund(&mut self, endpoint: usize) {
        self.tries_left[endpoint] += u8::from(Instant::now() < self.deadline());
    }

    fn deadline(&mut self) -> Instant {
        *self.deadline.get_or_insert_with(|| Instant::now() + PATIENCE)
    }

    /// The next answer to `request`, and who gave it.
    pub async fn ask(&mut self, request: Request, priority: Priority) -> Option<(usize, Vec<Frame>)> {
        loop {
            let endpoint = self.next().await?;
            match self.source.ask(endpoint, request, priority).await {
                Ok(frames) => {
                    self.answered = true;
                    return Some((endpoint, frames));
                }
                Err(_) => self.refund(endpoint),
            }
        }
    }
}
