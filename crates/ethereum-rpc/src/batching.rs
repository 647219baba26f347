//! How many calls an endpoint takes in one request.

/// Calls in one request, until the endpoint refuses that many.
pub const MOST_CALLS: usize = 64;

/// The most full requests that are answered between two trials of a larger one.
const LONGEST_RESPITE: u32 = 64;

pub struct Batching {
    most: usize,
    /// The largest request that was answered whole. If one that is no larger is refused, its size is hardly the cause.
    proven: usize,
    /// Full requests that must be answered before a larger one is tried, and those that have been.
    respite: u32,
    answered: u32,
}

impl Batching {
    pub fn new() -> Self {
        Self { most: MOST_CALLS, proven: 1, respite: 1, answered: 0 }
    }

    pub fn most(&self) -> usize {
        self.most
    }

    pub fn proven(&self) -> usize {
        self.proven
    }

    /// Notes a request that was answered whole.
    pub fn note_answer(&mut self, calls: usize) {
        if calls > self.proven {
            (self.proven, self.respite) = (calls, 1);
        }
        self.answered += u32::from(calls >= self.most && self.most < MOST_CALLS);
        if self.answered >= self.respite {
            (self.most, self.answered) = (MOST_CALLS.min(2 * self.most), 0);
        }
    }

    pub fn limit_to(&mut self, calls: usize) {
        if calls < self.most {
            let respite = LONGEST_RESPITE.min(2 * self.respite);
            *self = Self { most: calls, proven: self.proven.min(calls), respite, answered: 0 };
        }
    }
}
