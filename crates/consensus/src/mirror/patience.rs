//! How long a mirror stays with a feed. It goes by what the feed brings, whether a member or a relay is behind it.
//!
//! A large message must keep pace. A mirror cannot tell a slow feeder from a slow link of its own, so it leaves once to
//! find out, and is then *wary*: it prefers members to relays, and stays with a member for as long as anything comes.

use std::time::Duration;
use tokio::time::Instant;

/// The time that a feed has for its next piece, and a large message for its next step or its end.
const SHORTEST: Duration = Duration::from_millis(700);

/// Each feed that runs out of that time doubles it, up to this, so that busy members are not buried in handshakes.
/// Each message takes a tenth off again.
pub const LONGEST: Duration = Duration::from_secs(6);

/// The longest silence that is waited out, however much of a message would be lost.
pub const LONGEST_SILENCE: Duration = Duration::from_secs(30);

const STEP_BYTES: usize = 2 << 20;

pub struct Patience {
    span: Duration,
    /// The last feeder that it left, until a message has kept pace again.
    left: Option<String>,
    is_with_relay: bool,
    arrival: Option<Arrival>,
}

/// The large message that is on its way.
struct Arrival {
    began: Instant,
    bytes: usize,
    /// When its next step is due.
    due: Instant,
    was_late: bool,
}

impl Patience {
    pub fn new() -> Self {
        Self { span: SHORTEST, left: None, is_with_relay: false, arrival: None }
    }

    pub fn left(&self) -> Option<&str> {
        self.left.as_deref()
    }

    pub fn is_between_messages(&self) -> bool {
        self.arrival.is_none()
    }

    /// Whether it has left a feed for this message already, and has part of it from a member.
    pub fn stays(&self) -> bool {
        self.arrival.is_some() && self.left.is_some() && !self.is_with_relay
    }

    /// A member refers a mirror only when the message is leaving, so a relay's time runs from the start.
    pub fn begin_feed(&mut self, is_relay: bool) {
        (self.is_with_relay, self.arrival) = (is_relay, None);
        if is_relay {
            self.begin_message();
        }
    }

    pub fn begin_message(&mut self) {
        let now = Instant::now();
        self.arrival.get_or_insert(Arrival { began: now, bytes: 0, due: now + self.span, was_late: false });
    }

    /// When the feed is left, unless another piece has come.
    pub fn deadline(&self) -> Instant {
        match &self.arrival {
            // A silence is worth waiting out for as long as it would take to get this far again.
            Some(arrival) if self.stays() => Instant::now() + self.span + arrival.began.elapsed(),
            Some(arrival) => arrival.due,
            None => Instant::now() + self.span,
        }
    }

    pub fn note_piece(&mut self, bytes: usize) {
        let Some(arrival) = &mut self.arrival else { return self.shorten() };
        arrival.was_late |= Instant::now() > arrival.due;
        if arrival.bytes % STEP_BYTES + bytes >= STEP_BYTES {
            arrival.due = Instant::now() + self.span;
        }
        arrival.bytes += bytes;
    }

    pub fn end_message(&mut self) {
        if self.arrival.take().is_none_or(|arrival| !arrival.was_late) {
            self.left = None;
            self.shorten();
        }
    }

    pub fn leave(&mut self, feeder: &str) {
        self.left = Some(feeder.into());
    }

    pub fn run_out(&mut self, feeder: &str) {
        self.span = LONGEST.min(2 * self.span);
        self.leave(feeder);
    }

    fn shorten(&mut self) {
        self.span = SHORTEST.max(self.span.mul_f32(0.9));
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use tokio::time::{sleep, timeout_at};

    /// Whether a message of 400 pieces of 32 KiB comes whole, with so many milliseconds before each.
    async fn arrives(patience: &mut Patience, is_relay: bool, gap: impl Fn(u64) -> u64) -> bool {
        patience.begin_feed(is_relay);
        patience.begin_message();
        for nth in 0..400 {
            if timeout_at(patience.deadline(), sleep(Duration::from_millis(gap(nth)))).await.is_err() {
                patience.run_out("feeder");
                return false;
            }
            patience.note_piece(32 << 10);
        }
        patience.end_message();
        true
    }

    #[tokio::test(start_paused = true)]
    async fn a_relay_is_left_whenever_it_trickles_and_a_member_only_once() {
        let patience = &mut Patience::new();
        assert!(arrives(patience, true, |_| 5).await);
        assert!(!arrives(patience, true, |nth| if nth < 300 { 1 } else { 130 }).await);
        for _ in 0..10 {
            assert!(!arrives(patience, true, |_| 130).await);
        }
        let patience = &mut Patience::new();
        assert!(!arrives(patience, false, |_| 1000).await);
        for _ in 0..10 {
            assert!(arrives(patience, false, |_| 1000).await);
        }
        // Its link has widened, so a member that is slow now is to blame.
        assert!(arrives(patience, false, |_| 1).await);
        assert!(!arrives(patience, false, |_| 1000).await);
    }

    #[tokio::test(start_paused = true)]
    async fn an_outage_is_waited_out_only_if_beginning_again_would_cost_more() {
        let patience = &mut Patience::new();
        patience.leave("another");
        assert!(arrives(patience, false, |nth| if nth % 70 == 69 { 8000 } else { 130 }).await);
        assert!(!arrives(patience, false, |nth| if nth == 5 { 8000 } else { 130 }).await);
    }
}
