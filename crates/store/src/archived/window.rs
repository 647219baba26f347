//! A congestion window: how many requests of one kind a node may have under way at the archive.
//!
//! Requests beyond what the archive's link carries gain nothing, and the ledger's record has to share the link with each. So
//! they wait here, where they cost nothing if their question is given up. Only prompt replies widen the window, and only for
//! a moment, so it is narrow again when a sudden load begins.

use parking_lot::Mutex;
use std::{collections::VecDeque, ops::RangeInclusive, time::Duration};
use tokio::{sync::Notify, time::Instant};

pub(super) struct Window {
    widths: RangeInclusive<usize>,
    /// A reply within this time allows one more request, for as long again.
    prompt: Duration,
    state: Mutex<State>,
    /// Held by the first of those who wait.
    queue: tokio::sync::Mutex<()>,
    freed: Notify,
}

struct State {
    under_way: usize,
    last_begun: Instant,
    prompt_replies: VecDeque<Instant>,
}

/// One request's place in a window, until it is dropped.
pub(super) struct Slot<'a> {
    window: &'a Window,
    begun: Instant,
}

impl Window {
    pub fn new(widths: RangeInclusive<usize>, prompt: Duration) -> Self {
        let state = State { under_way: 0, last_begun: Instant::now(), prompt_replies: VecDeque::new() };
        Self { widths, prompt, state: state.into(), queue: Default::default(), freed: Notify::new() }
    }

    /// First come, first served.
    pub async fn slot(&self) -> Slot<'_> {
        let _first = self.queue.lock().await;
        loop {
            match self.free_slot() {
                Some(slot) => return slot,
                None => self.freed.notified().await,
            }
        }
    }

    fn free_slot(&self) -> Option<Slot<'_>> {
        let mut state = self.state.lock();
        state.prompt_replies.retain(|at| at.elapsed() < self.prompt);
        (state.under_way < self.widths.start() + state.prompt_replies.len()).then(|| {
            (state.under_way, state.last_begun) = (state.under_way + 1, Instant::now());
            Slot { window: self, begun: state.last_begun }
        })
    }

    pub fn has_queue(&self) -> bool {
        self.queue.try_lock().is_err()
    }

    /// For how long no request has begun.
    pub fn standstill(&self) -> Duration {
        self.state.lock().last_begun.elapsed()
    }
}

impl Slot<'_> {
    pub fn note_reply(self) {
        let Window { widths, prompt, state, .. } = self.window;
        if self.begun.elapsed() < *prompt {
            let replies = &mut state.lock().prompt_replies;
            replies.push_front(Instant::now());
            replies.truncate(widths.end() - widths.start());
        }
    }
}

impl Drop for Slot<'_> {
    fn drop(&mut self) {
        self.window.state.lock().under_way -= 1;
        self.window.freed.notify_one();
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use itertools::Itertools;
    use tokio::time::sleep;

    const PROMPT: Duration = Duration::from_secs(5);

    /// How many of `count` requests begin together in each round, if each takes so many `seconds`.
    async fn rounds(window: &Window, count: usize, seconds: u64) -> Vec<usize> {
        let request = async |_| {
            let slot = window.slot().await;
            sleep(Duration::from_secs(seconds)).await;
            (slot.begun, slot.note_reply()).0
        };
        let begun = futures::future::join_all((0..count).map(request)).await;
        begun.into_iter().sorted().dedup_with_count().map(|(count, _)| count).collect()
    }

    #[tokio::test(start_paused = true)]
    async fn it_doubles_while_replies_are_prompt_and_narrows_when_they_are_late_or_cease() {
        let window = Window::new(2..=10, PROMPT);
        assert_eq!(rounds(&window, 34, 1).await, [2, 4, 8, 10, 10]);
        assert_eq!(rounds(&window, 14, 6).await, [10, 2, 2]);
        assert_eq!(rounds(&window, 14, 1).await, [2, 4, 8]);
        sleep(PROMPT).await;
        assert_eq!(rounds(&window, 6, 1).await, [2, 4]);
    }
}
