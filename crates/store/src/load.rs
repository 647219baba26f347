//! How busy and how full a store is, as it measures itself.

use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use std::time::{Duration, Instant};

/// The seconds over which a store's pace is measured. A store that is passed over for being slow is forgiven as fast.
const MEMORY_SECONDS: f64 = 10.0;

/// What a store that has taken nothing lately is assumed to have done: 100 MB/s for a quarter of a second.
const ASSUMED_BYTES: f64 = 25e6;
const ASSUMED_SECONDS: f64 = 0.25;

/// Copies that can wait get this share of a store's pace, from all of their senders together.
const CALM_SHARE: f64 = 1.0 / 3.0;

/// No turn is given for a later time than this. Its sender's round, and so its urgent repairs, would wait for it.
const LATEST_TURN: Duration = Duration::from_secs(3);

/// A store that has stood still for a while has next to no pace, and must not stay booked once it is well.
const LONGEST_TURN: Duration = Duration::from_secs(20);

/// Added to what each store holds, so that the first few segments do not count for much.
const LEAST_HELD_BYTES: u64 = 256 << 20;

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct Load {
    /// The size of its copies, and what that may grow to.
    pub held_bytes: u64,
    pub capacity_bytes: u64,
    /// What has yet to arrive of the bulk uploads under way.
    pub backlog_bytes: u64,
    pub bytes_per_second: f64,
}

impl Load {
    /// What speaks against sending it `bytes`, in seconds, unless they would not fit. Only differences mean anything.
    ///
    /// A disk that is a tenth fuller counts as 0.1 s more. More weight would send slow stores more than they can take.
    pub fn cost(&self, bytes: u64) -> Option<f64> {
        let queued = self.backlog_bytes + bytes;
        let share = (self.held_bytes + LEAST_HELD_BYTES) as f64 / self.capacity_bytes as f64;
        let fits = self.held_bytes + queued <= self.capacity_bytes;
        fits.then(|| queued as f64 / self.bytes_per_second + share.ln())
    }
}

/// Follows the bulk uploads that a store takes.
pub(crate) struct Meter(Mutex<Readings>);

struct Readings {
    at: Instant,
    uploads: usize,
    backlog_bytes: u64,
    /// What has arrived, and for how long any upload was under way. Both fade.
    taken_bytes: f64,
    busy_seconds: f64,
    /// When the last turn that it has given ends.
    booked_until: Instant,
}

/// An upload that is under way until this is dropped.
pub(crate) struct Intake<'a> {
    meter: &'a Meter,
    bytes_left: u64,
}

impl Readings {
    fn advance(&mut self, now: Instant) -> &mut Self {
        let kept = (-(now - self.at).as_secs_f64() / MEMORY_SECONDS).exp();
        let busy_seconds = if self.uploads > 0 { (1.0 - kept) * MEMORY_SECONDS } else { 0.0 };
        self.at = self.at.max(now);
        self.taken_bytes *= kept;
        self.busy_seconds = self.busy_seconds * kept + busy_seconds;
        self
    }

    /// The uploads under way go first.
    fn book(&mut self, bytes: u64) -> Option<Duration> {
        let time = |bytes: f64| Duration::from_secs_f64(bytes / self.bytes_per_second());
        let wait = self.booked_until.saturating_duration_since(self.at).max(time(self.backlog_bytes as f64));
        let end = self.at + wait + time(bytes as f64 / CALM_SHARE).min(LONGEST_TURN);
        (wait <= LATEST_TURN).then(|| (self.booked_until = end, wait).1)
    }

    fn bytes_per_second(&self) -> f64 {
        (self.taken_bytes + ASSUMED_BYTES) / (self.busy_seconds + ASSUMED_SECONDS)
    }
}

impl Default for Meter {
    fn default() -> Self {
        let at = Instant::now();
        Self(Mutex::new(Readings {
            at,
            uploads: 0,
            backlog_bytes: 0,
            taken_bytes: 0.0,
            busy_seconds: 0.0,
            booked_until: at,
        }))
    }
}

impl Meter {
    pub fn begin(&self, bytes: u64) -> Intake<'_> {
        self.with(|readings| {
            readings.uploads += 1;
            readings.backlog_bytes += bytes;
        });
        Intake { meter: self, bytes_left: bytes }
    }

    /// See [`crate::calls::AskTurn`].
    pub fn book(&self, bytes: u64) -> Option<Duration> {
        self.with(|readings| readings.book(bytes))
    }

    pub fn load(&self, held_bytes: u64, capacity_bytes: u64) -> Load {
        let (backlog_bytes, bytes_per_second) = self.with(|it| (it.backlog_bytes, it.bytes_per_second()));
        Load { held_bytes, capacity_bytes, backlog_bytes, bytes_per_second }
    }

    fn with<T>(&self, work: impl FnOnce(&mut Readings) -> T) -> T {
        work(self.0.lock().advance(Instant::now()))
    }
}

impl Intake<'_> {
    pub fn took(&mut self, bytes: u64) {
        let bytes = bytes.min(self.bytes_left);
        self.bytes_left -= bytes;
        self.meter.with(|readings| {
            readings.backlog_bytes -= bytes;
            readings.taken_bytes += bytes as f64;
        });
    }
}

impl Drop for Intake<'_> {
    fn drop(&mut self) {
        self.meter.with(|readings| {
            readings.uploads -= 1;
            readings.backlog_bytes -= self.bytes_left;
        });
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_store_that_was_slow_is_forgiven() {
        let meter = Meter::default();
        let mut readings = meter.0.lock();
        let start = readings.at;
        readings.uploads = 1;
        assert!(readings.advance(start + Duration::from_secs(5)).bytes_per_second() < 10e6);
        readings.uploads = 0;
        assert!(readings.advance(start + Duration::from_secs(65)).bytes_per_second() > 90e6);
    }

    #[test]
    fn however_many_ask_a_slow_store_gives_turns_for_a_third_of_its_pace() {
        let (meter, rate, parcel) = (Meter::default(), 20e6, 16 << 20);
        let mut readings = meter.0.lock();
        let (start, mut owed, mut taken) = (readings.at, 0.0, 0.0);
        for tenth in 0..3000 {
            let now = readings.advance(start + Duration::from_millis(100 * tenth));
            owed += (0..88).filter_map(|_| now.book(parcel)).count() as f64 * parcel as f64;
            let step = f64::min(owed, rate / 10.0);
            (now.uploads, now.taken_bytes) = (usize::from(step > 0.0), now.taken_bytes + step);
            (owed, taken) = (owed - step, taken + step);
            now.backlog_bytes = owed as u64;
        }
        assert!((0.25..0.5).contains(&(taken / 300.0 / rate)), "{}", taken / 300.0 / rate);
    }

    #[test]
    fn an_upload_that_is_cut_short_leaves_no_backlog() {
        let meter = Meter::default();
        let mut intake = meter.begin(100);
        intake.took(30);
        assert_eq!(meter.load(0, 1).backlog_bytes, 70);
        drop(intake);
        assert_eq!(meter.load(0, 1).backlog_bytes, 0);
    }

    #[test]
    fn a_store_costs_more_when_it_is_busier_slower_or_fuller_by_share() {
        let usual = Load { held_bytes: 10 << 30, capacity_bytes: 40 << 30, backlog_bytes: 0, bytes_per_second: 1e8 };
        let cost = |load: Load| load.cost(25 << 20);
        assert!(cost(Load { backlog_bytes: 25 << 20, ..usual }) > cost(usual));
        assert!(cost(Load { bytes_per_second: 5e7, ..usual }) > cost(usual));
        assert!(cost(Load { held_bytes: 5 << 30, capacity_bytes: 10 << 30, ..usual }) > cost(usual));
        assert_eq!(cost(Load { held_bytes: (40 << 30) - 1, ..usual }), None);
    }
}
