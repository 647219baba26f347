//! What has been learnt of an endpoint's limits. Providers do not announce them, and each words its refusals differently.

use std::time::Duration;
use tokio::time::Instant;

/// Calls in one request, until the endpoint refuses that many.
pub const MOST_CALLS: usize = 64;
/// How long a lowered limit stands before twice as many calls are tried.
const LIMIT_STANDS: Duration = Duration::from_secs(10);

/// The time between calls after the first refusal for their rate. Each further one doubles it.
const FIRST_SPACING: Duration = Duration::from_millis(1);
const MOST_SPACING: Duration = Duration::from_secs(1);
/// Refused requests in a row from which on each one counts as a refusal for the rate. One alone may be chance.
const REFUSALS_IN_A_ROW: u32 = 2;
/// The most that an answered request leaves of the spacing.
const EASING: f64 = 0.9;
/// While calls are answered, the spacing halves at least this often. Slowed calls are too few to ease it soon by their number.
const HALF_LIFE: Duration = Duration::from_millis(500);
/// The least that a refusal for the rate holds up all calls.
const LEAST_PAUSE: Duration = Duration::from_millis(100);

/// How long a reply may be silent. A node reads a whole batch from its disk before it sends a byte.
const SILENCE: Duration = Duration::from_secs(5);
const MOST_SILENCE: Duration = Duration::from_secs(40);

pub struct Throttle {
    calls: usize,
    calls_since: Instant,
    spacing: Duration,
    slowed: Instant,
    eased: Instant,
    next_start: Instant,
    silence: Duration,
    refusals_in_a_row: u32,
    has_answered: bool,
}

impl Throttle {
    pub fn new() -> Self {
        let (now, spacing) = (Instant::now(), Duration::ZERO);
        Self {
            calls: MOST_CALLS,
            calls_since: now,
            spacing,
            slowed: now,
            eased: now,
            next_start: now,
            silence: SILENCE,
            refusals_in_a_row: 0,
            has_answered: false,
        }
    }

    pub fn calls(&self) -> usize {
        self.calls
    }

    pub fn silence(&self) -> Duration {
        self.silence
    }

    /// How many of `wanted` calls may be sent in the next request, and when. `None` if that would be more than `patience` away.
    pub fn reserve(&mut self, wanted: usize, patience: Duration) -> Option<(usize, Instant)> {
        let now = Instant::now();
        if now - self.calls_since > LIMIT_STANDS {
            (self.calls, self.calls_since) = (MOST_CALLS.min(2 * self.calls), now);
        }
        if self.next_start > now + patience {
            return None;
        }
        let (calls, start) = (wanted.min(self.calls), self.next_start.max(now));
        self.next_start = start + (self.spacing * calls as u32).min(MOST_SPACING);
        Some((calls, start))
    }

    pub fn has_answered(&self) -> bool {
        self.has_answered
    }

    pub fn note_answer(&mut self, sent: Instant) {
        (self.refusals_in_a_row, self.has_answered) = (0, true);
        let half_lives = self.eased.max(self.slowed).elapsed().div_duration_f64(HALF_LIFE);
        (self.spacing, self.eased) = (self.spacing.mul_f64(EASING.min(0.5f64.powf(half_lives))), Instant::now());
        self.silence = self.silence.mul_f64(EASING).max(2 * sent.elapsed()).clamp(SILENCE, MOST_SILENCE);
    }

    pub fn note_silence(&mut self, waited: Duration, calls: usize) {
        if waited == MOST_SILENCE && calls > 2 {
            self.limit_to(calls.div_ceil(2));
        }
        self.silence = self.silence.max(2 * waited).min(MOST_SILENCE);
    }

    pub fn limit_to(&mut self, calls: usize) {
        (self.calls, self.calls_since) = (self.calls.min(calls), Instant::now());
    }

    /// Notes that only some calls of a request were answered, or none, and tells whether that has slowed the calls.
    pub fn note_refusal(&mut self, sent: Instant, answered: usize, asked: usize) -> bool {
        self.has_answered |= answered > 0;
        self.refusals_in_a_row = if 2 * answered > asked { 0 } else { self.refusals_in_a_row.saturating_add(1) };
        self.refusals_in_a_row >= REFUSALS_IN_A_ROW && self.note_too_fast(sent)
    }

    /// Takes back so many slowdowns, since they were for a call that is refused at any rate.
    pub fn excuse(&mut self, slowdowns: u32) {
        self.spacing /= 2u32.saturating_pow(slowdowns);
    }

    /// Tells whether it has slowed the calls. Requests that were under way together count once.
    pub fn note_too_fast(&mut self, sent: Instant) -> bool {
        let is_news = sent >= self.slowed;
        if is_news {
            (self.spacing, self.slowed) = ((2 * self.spacing).clamp(FIRST_SPACING, MOST_SPACING), Instant::now());
            self.pause(Duration::ZERO);
        }
        is_news
    }

    pub fn pause(&mut self, asked: Duration) {
        self.next_start = self.next_start.max(Instant::now() + asked.max(LEAST_PAUSE));
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use tokio::time::sleep_until;

    /// Waits for the next call's turn, and gives its time.
    async fn send(throttle: &mut Throttle) -> Instant {
        let (_, start) = throttle.reserve(1, Duration::from_secs(60)).unwrap();
        sleep_until(start).await;
        start
    }

    #[tokio::test(start_paused = true)]
    async fn calls_stay_slow_while_they_are_refused_and_are_fast_again_soon_after() {
        let mut throttle = Throttle::new();
        for _ in 0..30 {
            let sent = send(&mut throttle).await;
            throttle.note_too_fast(sent);
        }
        assert_eq!(throttle.spacing, MOST_SPACING);
        let began = Instant::now();
        for _ in 0..100 {
            let sent = send(&mut throttle).await;
            throttle.note_answer(sent);
        }
        assert!((2..5).contains(&began.elapsed().as_secs()), "{:?}", began.elapsed());
    }

    #[tokio::test(start_paused = true)]
    async fn known_issue_prompt_polls_take_back_the_time_that_slow_receipts_need() {
        let mut throttle = Throttle::new();
        for _attempt in 0..10 {
            assert_eq!(throttle.silence(), SILENCE);
            throttle.note_silence(SILENCE, 1);
            assert_eq!(throttle.silence(), 2 * SILENCE);
            (0..7).for_each(|_poll| throttle.note_answer(Instant::now()));
        }
    }

    #[tokio::test(start_paused = true)]
    async fn known_issue_calls_that_were_booked_while_refused_hold_up_all_later_ones() {
        let (mut throttle, patience) = (Throttle::new(), Duration::from_secs(60));
        while throttle.spacing < MOST_SPACING {
            throttle.note_too_fast(Instant::now());
        }
        (0..8).for_each(|_caller| _ = throttle.reserve(1, patience));
        while throttle.spacing >= FIRST_SPACING {
            throttle.note_answer(Instant::now());
        }
        assert_eq!((throttle.reserve(1, patience).unwrap().1 - Instant::now()).as_secs(), 8);
    }
}
