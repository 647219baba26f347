//! How many turns those who overload a node may have, so that each still ends soon. See journal/prompt-refusals.md.
//!
//! Turns that share too few cores, or too slow a disk, end later the more there are. So each late one leaves fewer, and each
//! prompt one more. Turns that are late even when fewest run are slow by themselves, and then get as long as they need.

use std::time::Duration;
use tokio::time::Instant;

/// What a turn should take on average. Kinds of question share the disks, so a longer time would hold up the costlier kinds.
const TARGET: Duration = Duration::from_millis(250);
/// A turn may take so many times as long as it does when fewest run.
const STRETCH: f64 = 1.5;
/// That time is the mean of about so many turns.
const SAMPLES: u32 = 8;
/// The part of a miss that one turn corrects.
const GAIN: f64 = 0.5;
/// From its arrival until a question that has no place is refused, unless turns are slow by themselves.
pub(super) const DEADLINE: Duration = Duration::from_millis(1500);
/// A turn that lasts so many deadlines is costly by itself, and keeps nobody waiting.
const LONG_DEADLINES: u32 = 4;

/// It lasts as long as one overload.
pub(super) struct Narrowing {
    began: Instant,
    width: f64,
    narrowest: f64,
    /// Since when the width has been the narrowest.
    narrowest_since: Option<Instant>,
    /// The mean time of the turns that ran meanwhile, and their number.
    unloaded: (Duration, u32),
}

impl Narrowing {
    /// Turns have ended at this `rate` a second so far.
    pub fn begin(rate: f64, narrowest: usize) -> Self {
        let (began, narrowest) = (Instant::now(), narrowest as f64);
        let mut narrowing =
            Self { began, width: narrowest, narrowest, narrowest_since: None, unloaded: Default::default() };
        narrowing.set_width(rate * TARGET.as_secs_f64());
        narrowing
    }

    pub fn width(&self) -> usize {
        self.width.round() as usize
    }

    fn target(&self) -> Duration {
        TARGET.max(self.unloaded.0.mul_f64(STRETCH))
    }

    pub fn deadline(&self) -> Duration {
        DEADLINE.max(2 * self.target())
    }

    /// An older turn takes none of the width.
    pub fn longest(&self) -> Duration {
        LONG_DEADLINES * self.deadline()
    }

    /// A turn that `began` then has ended, and leaves so many `running`.
    pub fn note_end(&mut self, began: Instant, running: usize) {
        if began < self.began {
            return;
        }
        let took = began.elapsed().min(self.longest());
        if self.narrowest_since.is_some_and(|since| since <= began) {
            let (mean, samples) = self.unloaded;
            self.unloaded = ((mean * samples + took) / (samples + 1), (samples + 1).min(SAMPLES));
        }
        let change = GAIN * (1.0 - took.div_duration_f64(self.target()));
        // A width that is not used has shown nothing.
        if change < 0.0 || self.width < 2.0 * (running + 1) as f64 {
            self.set_width(self.width + change.max(-self.width / 2.0));
        }
    }

    fn set_width(&mut self, width: f64) {
        self.width = width.max(self.narrowest);
        let is_narrowest = self.width.round() == self.narrowest;
        self.narrowest_since = is_narrowest.then(|| self.narrowest_since.unwrap_or_else(Instant::now));
    }
}
