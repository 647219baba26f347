//! How long a writer waits for its holders. That goes by its progress, so slow syncs cost neither answers nor further syncs.

use crate::Timeouts;
use std::time::Duration;
use tokio::time::Instant;

pub(super) struct Patience {
    timeouts: Timeouts,
    /// When a line last counted, or a round made the pending ones begin again.
    progress: Instant,
    /// Only the first such round counts, or lines would wait for hung disks as long as rounds come.
    was_cut: bool,
    slow_call: Duration,
}

impl Patience {
    pub fn new(timeouts: Timeouts) -> Self {
        Self { timeouts, progress: Instant::now(), was_cut: false, slow_call: timeouts.slow_holder }
    }

    /// A call that `took` so long has made lines count. Other holders are unlikely to be much faster.
    pub fn note_count(&mut self, took: Duration) {
        (self.progress, self.was_cut) = (Instant::now(), false);
        self.slow_call = self.timeouts.slow_holder.max(2 * took);
    }

    /// A round has ended the streams, and the pending lines begin again.
    pub fn note_cut(&mut self) {
        if !std::mem::replace(&mut self.was_cut, true) {
            self.progress = Instant::now();
        }
    }

    /// Slow holders were left for others. Those get twice as long, in case every disk has become slow.
    pub fn note_replacement(&mut self) {
        self.slow_call = self.timeouts.write.min(2 * self.slow_call);
    }

    /// Whether a call that was `sent` then is a reason to look for other holders.
    pub fn is_slow(&self, sent: Instant) -> bool {
        sent.elapsed() >= self.slow_call
    }

    /// Whether a line that has waited `since` then is given up.
    pub fn has_ended_for(&self, since: Instant) -> bool {
        since.max(self.progress).elapsed() >= self.timeouts.write
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use tokio::time::advance;

    #[tokio::test(start_paused = true)]
    async fn a_line_waits_through_the_sync_before_it_and_one_round_but_not_through_rounds_alone() {
        let (mut patience, since, sync) =
            (Patience::new(Timeouts::USUAL), Instant::now(), Timeouts::USUAL.write * 3 / 4);
        advance(sync).await;
        patience.note_count(sync);
        advance(sync).await;
        patience.note_cut();
        advance(sync).await;
        assert!(!patience.has_ended_for(since));
        patience.note_cut();
        advance(sync).await;
        assert!(patience.has_ended_for(since));
    }

    #[tokio::test(start_paused = true)]
    async fn a_holder_is_slow_only_beside_the_call_that_last_counted() {
        let (mut patience, sent) = (Patience::new(Timeouts::USUAL), Instant::now());
        advance(Duration::from_secs(3)).await;
        patience.note_count(Duration::from_secs(2));
        assert!(!patience.is_slow(sent));
        patience.note_count(Duration::from_millis(1));
        assert!(patience.is_slow(sent) && !patience.is_slow(Instant::now()));
    }
}
