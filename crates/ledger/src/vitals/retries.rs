//! A node's retry budget: a token bucket that prompt successes fill, and that pays for work which is done again because it is slow.
//!
//! Around one slow node, most work is prompt and pays for the rest. In an overload all is slow, so next to nothing is done twice.

use parking_lot::Mutex;
use std::time::Duration;
use tokio::time::Instant;

/// The part of a success's cost that it earns.
const EARNED_PART: f64 = 0.1;
/// It lasts for the calls that are under way to a zone which falls silent, until its nodes are found to be slow.
const MOST_TOKENS: f64 = 256.0;
/// So that a node with few questions can still get round a slow one.
const TOKENS_PER_SECOND: f64 = 2.0;
/// No piece of work counts for more, or one long scan would use up the budget or fill it.
const MOST_PAGES: u64 = 32;
/// How long an unpaid read is remembered.
const MEMORY: Duration = Duration::from_secs(2);

/// A token stands for reading about one page.
#[derive(Debug)]
pub struct RetryBudget {
    /// And when they were counted.
    tokens: Mutex<(f64, Instant)>,
    unpaid_read: Mutex<Option<Instant>>,
}

impl Default for RetryBudget {
    fn default() -> Self {
        Self { tokens: Mutex::new((MOST_TOKENS, Instant::now())), unpaid_read: Mutex::default() }
    }
}

impl RetryBudget {
    /// Work of so many `pages` has succeeded in its usual time. It also gets back what it has `paid`, so many times.
    pub fn earn(&self, pages: u64, paid: u32) {
        self.change(|tokens| *tokens += cost(pages) * (EARNED_PART + f64::from(paid)));
    }

    /// Whether such work may be begun again. The last token pays for any, so small work cannot starve large.
    pub fn try_spend(&self, pages: u64) -> bool {
        self.change(|tokens| (*tokens >= 1.0).then(|| *tokens -= cost(pages)).is_some())
    }

    /// A question's read from a store was late, and there were no tokens to try another copy.
    pub fn note_unpaid_read(&self) {
        *self.unpaid_read.lock() = Some(Instant::now());
    }

    /// Whether that happened lately. Many reads must have been late from more than one copy, so the disks are overloaded.
    pub fn are_disks_behind(&self) -> bool {
        self.unpaid_read.lock().is_some_and(|at| at.elapsed() < MEMORY)
    }

    fn change<T>(&self, change: impl FnOnce(&mut f64) -> T) -> T {
        let ((tokens, counted), now) = (&mut *self.tokens.lock(), Instant::now());
        let passed = now - std::mem::replace(counted, now);
        *tokens = MOST_TOKENS.min(*tokens + passed.as_secs_f64() * TOKENS_PER_SECOND);
        change(tokens)
    }
}

fn cost(pages: u64) -> f64 {
    pages.clamp(1, MOST_PAGES) as f64
}
