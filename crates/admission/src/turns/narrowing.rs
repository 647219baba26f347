//! How many turns those who overload a node may have, so that each still ends soon. See journal/prompt-refusals.md.
//!
//! Turns that share too few cores, or too slow a disk, end later the more there are. So each late one leaves fewer, and each
//! prompt one more. Turns that are late even when fewest run are slow by themselves, unless the disks are behind,
//! and then get more time.

use std::time::Duration;
use tokio::time::Instant;

/// What a turn should take on average. Kinds of question share the disks, so a longer time would hold up the costlier kinds.
const TARGET: Duration = Duration::from_millis(250);
/// However slow turns are by themselves. Nodes that share a narrow link would otherwise each go on taking more.
const LONGEST_TARGET: Duration = Duration::from_secs(5);
/// A turn may take so many times as long as it does when fewest run.
const STRETCH: f64 = 1.5;
/// A mean is of about so many turns.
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
    /// The mean time of the last few turns.
    recent: Duration,
}

impl Narrowing {
    /// Turns have ended at this `rate` a second so far.
    pub fn begin(rate: f64, narrowest: usize) -> Self {
        let (began, narrowest) = (Instant::now(), narrowest as f64);
        let mut narrowing = Self {
            began,
            width: narrowest,
            narrowest,
            narrowest_since: None,
            unloaded: Default::default(),
            recent: TARGET,
        };
        narrowing.set_width(rate * TARGET.as_secs_f64());
        narrowing
    }

    /// Whether it had begun by that `time`. Its times say nothing of earlier turns.
    pub fn covers(&self, time: Instant) -> bool {
        time >= self.began
    }

    pub fn width(&self) -> usize {
        self.width.round() as usize
    }

    /// How many may wait: as many as its turns could end within [`TARGET`], whether or not they are kept busy.
    pub fn places(&self) -> usize {
        (self.width * TARGET.div_duration_f64(self.recent)) as usize
    }

    fn target(&self) -> Duration {
        self.unloaded.0.mul_f64(STRETCH).clamp(TARGET, LONGEST_TARGET)
    }

    pub fn deadline(&self) -> Duration {
        DEADLINE.max(2 * self.target())
    }

    /// An older turn takes none of the width.
    pub fn longest(&self) -> Duration {
        LONG_DEADLINES * self.deadline()
    }

    /// A turn that `began` then has ended, and leaves so many `running`. If it `has_queued`, its time says nothing of its cost.
    pub fn note_end(&mut self, began: Instant, running: usize, has_queued: bool) {
        if !self.covers(began) {
            return;
        }
        let took = began.elapsed().min(self.longest());
        self.recent = (self.recent * (SAMPLES - 1) + took) / SAMPLES;
        if has_queued {
            self.unloaded = Default::default();
        } else if self.narrowest_since.is_some_and(|since| since <= began) {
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
