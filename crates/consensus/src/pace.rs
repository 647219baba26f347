//! How long something takes these days, so that the waits for it can grow with that.

use std::time::Duration;

/// The last two times that it took.
#[derive(Clone, Copy, Debug, Default)]
pub struct Pace([Duration; 2]);

impl Pace {
    pub fn note(&mut self, took: Duration) {
        self.0 = [took, self.0[0]];
    }

    /// One long time shows only that something had stood still, and so lengthens no wait.
    pub fn usual(&self) -> Duration {
        self.0[0].min(self.0[1])
    }
}
