//! A congestion window: how many requests of one kind a node may have under way at the archive.
//!
//! Requests beyond what the archive's link carries gain nothing, and the ledger's record has to share the link with each. So
//! they wait here, where they cost nothing if their question is given up. Only prompt replies widen the window, and only for
//! a moment, so it is narrow again when a sudden load begins. One for work that can wait also gives way to others' requests.

use parking_lot::Mutex;
use std::{collections::VecDeque, ops::RangeInclusive, time::Duration};
use tokio::sync::Notify;
use tokio::time::{Instant, sleep};

/// A window that has given way has room for at least this part of a request: it rests between them.
const NARROWEST: f64 = 0.25;

/// It is as wide as any other again once it has not had to give way for so long.
const GIVES_WAY_FOR: Duration = Duration::from_secs(5);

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
    /// When it last gave way, and the width that it has been allowed since.
    ceiling: Option<(Instant, f64)>,
}

/// One request's place in a window, until it is dropped.
pub(super) struct Slot<'a> {
    window: &'a Window,
    begun: Instant,
}

impl Window {
    pub fn new(widths: RangeInclusive<usize>, prompt: Duration) -> Self {
        let state = State { under_way: 0, last_begun: Instant::now(), prompt_replies: VecDeque::new(), ceiling: None };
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
        let width = state.ceiling().min((self.widths.start() + state.prompt_replies.len()) as f64);
        ((state.under_way as f64) < width).then(|| {
            (state.under_way, state.last_begun) = (state.under_way + 1, Instant::now());
            Slot { window: self, begun: state.last_begun }
        })
    }

    /// Halves its width for another request, which had `begun` then and was held up, unless it has done so meanwhile.
    pub fn give_way(&self, begun: Instant) {
        let state = &mut *self.state.lock();
        if state.ceiling.is_none_or(|(at, _)| at <= begun) {
            let width = state.ceiling().min(state.under_way.max(*self.widths.start()) as f64);
            state.ceiling = Some((Instant::now(), NARROWEST.max(width / 2.0)));
        }
    }

    pub fn has_queue(&self) -> bool {
        self.queue.try_lock().is_err()
    }

    /// For how long no request has begun.
    pub fn standstill(&self) -> Duration {
        self.state.lock().last_begun.elapsed()
    }
}

impl State {
    fn ceiling(&self) -> f64 {
        self.ceiling.filter(|(at, _)| at.elapsed() < GIVES_WAY_FOR).map_or(f64::INFINITY, |(_, width)| width)
    }
}

impl Slot<'_> {
    pub fn begun(&self) -> Instant {
        self.begun
    }

    /// In a window that is narrower than one request, it keeps its place for the rest of that one's share of the time.
    pub async fn note_reply(self) {
        let (Window { widths, prompt, state, .. }, took) = (self.window, self.begun.elapsed());
        let width = {
            let state = &mut *state.lock();
            if took < *prompt {
                state.prompt_replies.push_front(Instant::now());
                state.prompt_replies.truncate(widths.end() - widths.start());
            }
            let width = state.ceiling();
            state.ceiling.iter_mut().for_each(|(_, width)| *width += NARROWEST / width.max(1.0));
            width
        };
        if width < 1.0 {
            sleep(took.mul_f64(1.0 / width - 1.0).min(GIVES_WAY_FOR)).await;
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

    const PROMPT: Duration = Duration::from_secs(5);

    /// How many of `count` requests begin together in each round, if each takes so many `seconds`.
    async fn rounds(window: &Window, count: usize, seconds: u64) -> Vec<usize> {
        let request = async |_| {
            let slot = window.slot().await;
            sleep(Duration::from_secs(seconds)).await;
            (slot.begun, slot.note_reply().await).0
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
