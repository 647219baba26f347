//! Keeps a node within its memory by measuring it, since no list of charges is ever whole.
//!
//! The marks are parts of what the node has left *at rest*. So one whose ledger and caches fill most of a small machine
//! goes on answering, and only growth under requests is resisted.

use crate::Budget;
use std::time::Duration;

/// New work is refused once less than this part is free, and requests are ended once less than that.
const REFUSING_PART: usize = 5;
const ENDING_PART: usize = 8;
/// The marks are parts of no more than this, which leaves time enough to act.
const MOST_SPAN: usize = 16 << 30;
/// The next look comes before memory that is taken at this rate reaches the first mark.
const BYTES_A_SECOND: f64 = (8u64 << 30) as f64;
const PAUSES: (Duration, Duration) = (Duration::from_millis(20), Duration::from_millis(500));
/// The looks that ended requests are given to free their memory, unless it goes on growing.
const GRACE_LOOKS: u32 = 25;
/// A node is at rest once no request has been under way for this many looks. Those that just ended free their memory first.
const RESTING_LOOKS: u32 = 100;
/// Open cursors and clients that retry may never let it rest. So after refusing for this many looks, it sets aside what stayed.
const REFUSING_LOOKS: u32 = 1000;

/// A process's memory, in bytes.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Usage {
    /// What the kernel cannot drop.
    pub resident: usize,
    /// What it can still take before the kernel ends it.
    pub free: usize,
}

pub trait Gauge {
    /// `None` if it cannot be told just now.
    fn read(&mut self) -> Option<Usage>;
    /// Gives the kernel what the allocator has kept of freed memory.
    fn release(&mut self);
}

pub struct Backstop<G> {
    budget: Budget,
    gauge: G,
    allowed: usize,
    /// The least that was resident since the node was last at rest.
    at_rest: usize,
    /// What stayed through a long refusal beside requests that went on. It may be theirs, so it never raises the allowance.
    lasting: usize,
    quiet_looks: u32,
    refusal: Option<Refusal>,
    last_ending: Option<Ending>,
}

/// An unbroken run of looks at which new work was refused.
struct Refusal {
    looks: u32,
    least_uncharged: usize,
    /// Whether each of them found a request that could be ended.
    has_requests: bool,
}

#[derive(Clone, Copy)]
struct Ending {
    requests: usize,
    free: usize,
    looks_since: u32,
}

impl<G: Gauge> Backstop<G> {
    /// However much is free, the process is kept to `allowed` bytes, or to half of that more than it has at rest.
    pub fn new(budget: Budget, gauge: G, allowed: usize) -> Self {
        Self {
            budget,
            gauge,
            allowed,
            at_rest: usize::MAX,
            lasting: 0,
            quiet_looks: 0,
            refusal: None,
            last_ending: None,
        }
    }

    /// It needs a thread of its own, since those of a node that is short of memory are busy.
    pub fn run(mut self) -> ! {
        loop {
            std::thread::sleep(self.look());
        }
    }

    /// Measures and acts once, and returns how soon to do so again.
    pub fn look(&mut self) -> Duration {
        let Some(Usage { resident, free }) = self.measure() else {
            self.budget.set_short(false);
            return PAUSES.1;
        };
        let free = free.min(self.allowed.max(self.at_rest + self.allowed / 2).saturating_sub(resident));
        let span = (free + resident - self.at_rest.max(self.lasting)).min(MOST_SPAN);
        let is_short = free < span / REFUSING_PART;
        self.budget.set_short(is_short);
        self.refusal = if is_short { self.go_on_refusing(resident) } else { None };
        self.last_ending = (free < span / ENDING_PART).then(|| self.end_requests(free, span));
        let ahead = free.saturating_sub(span / REFUSING_PART);
        Duration::from_secs_f64(ahead as f64 / BYTES_A_SECOND).clamp(PAUSES.0, PAUSES.1)
    }

    /// Near the limit, it leaves out freed memory that the allocator has kept.
    fn measure(&mut self) -> Option<Usage> {
        let mut usage = self.gauge.read()?;
        let free = usage.free.min(self.allowed.saturating_sub(usage.resident));
        let is_near = free < (free + usage.resident).min(MOST_SPAN) / REFUSING_PART;
        if is_near {
            self.gauge.release();
            usage = self.gauge.read()?;
        }
        self.quiet_looks = if self.budget.has_requests() { 0 } else { RESTING_LOOKS.min(self.quiet_looks + 1) };
        let is_at_rest = is_near && self.quiet_looks == RESTING_LOOKS;
        self.at_rest = if is_at_rest { usage.resident } else { self.at_rest.min(usage.resident) };
        self.lasting = self.lasting.min(usage.resident);
        Some(usage)
    }

    /// `None` once the refusal has lasted so long that what it did not free is set aside.
    fn go_on_refusing(&mut self, resident: usize) -> Option<Refusal> {
        let last = self.refusal.take().unwrap_or(Refusal { looks: 0, least_uncharged: usize::MAX, has_requests: true });
        let refusal = Refusal {
            looks: last.looks + 1,
            least_uncharged: last.least_uncharged.min(resident.saturating_sub(self.budget.used())),
            has_requests: last.has_requests && self.budget.can_end_requests(),
        };
        if refusal.looks < REFUSING_LOOKS {
            return Some(refusal);
        }
        let aside = if refusal.has_requests { &mut self.lasting } else { &mut self.at_rest };
        *aside = refusal.least_uncharged.max(*aside);
        None
    }

    /// The largest by its charges need not be the one that grows, so each ending that does not help takes twice as many.
    fn end_requests(&mut self, free: usize, span: usize) -> Ending {
        let step = span / ENDING_PART / 10;
        let wanted = match self.last_ending {
            Some(last) if free + step > last.free && last.looks_since < GRACE_LOOKS => {
                return Ending { looks_since: last.looks_since + 1, ..last };
            }
            Some(last) => (2 * last.requests).max(1),
            None => 1,
        };
        let users = self.budget.end_largest(wanted);
        if !users.is_empty() {
            tracing::warn!(?users, free, "this node is nearly out of memory, and has ended its largest requests");
        }
        Ending { requests: users.len(), free, looks_since: 0 }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use futures::{FutureExt, future::BoxFuture};

    /// A machine with 1,000 bytes.
    #[derive(Default)]
    struct Machine {
        live: usize,
        freed: usize,
    }

    impl Gauge for Machine {
        fn read(&mut self) -> Option<Usage> {
            Some(Usage { resident: self.live + self.freed, free: 1000 - self.live - self.freed })
        }

        fn release(&mut self) {
            self.freed = 0;
        }
    }

    struct Node(Backstop<Machine>, Vec<BoxFuture<'static, ()>>);

    impl Node {
        fn new(allowed: usize) -> Self {
            let mut node = Self(Backstop::new(Budget::new("memory", 1000), Machine::default(), allowed), Vec::new());
            node.at(0);
            node
        }

        fn begin(&mut self, user: &str, charge: usize) {
            let memory = self.0.budget.account(user).for_request();
            memory.take(charge);
            let mut request = async move { drop(memory.ended().await) }.boxed();
            assert!((&mut request).now_or_never().is_none());
            self.1.push(request);
        }

        /// Whether it takes new work, and how many requests go on.
        fn at(&mut self, live: usize) -> (bool, usize) {
            self.0.gauge.live = live;
            self.0.look();
            self.1.retain_mut(|request| request.now_or_never().is_none());
            (self.0.budget.account("anyone").check_node().is_ok(), self.1.len())
        }
    }

    #[test]
    fn new_work_is_refused_first_and_then_only_the_largest_request_ends() {
        let mut node = Node::new(usize::MAX / 4);
        [("ann", 10), ("ann", 300), ("bob", 200)].into_iter().for_each(|(user, charge)| node.begin(user, charge));
        assert_eq!([790, 810, 880, 880, 500].map(|live| node.at(live)), {
            [(true, 3), (false, 3), (false, 2), (false, 2), (true, 2)]
        });
        assert_eq!(["ann", "bob"].map(|user| node.0.budget.account(user).used()), [10, 200]);
    }

    #[test]
    fn growth_that_nobody_is_charged_for_ends_ever_more_requests() {
        let mut node = Node::new(usize::MAX / 4);
        (0..10).for_each(|_| node.begin("ann", 0));
        assert_eq!([880, 900, 920, 940].map(|live| node.at(live).1), [9, 7, 3, 0]);
    }

    #[test]
    fn known_issue_growth_that_nobody_is_charged_for_ends_another_users_request_first() {
        let mut node = Node::new(usize::MAX / 4);
        [("grower", 1), ("bystander", 10)].into_iter().for_each(|(user, charge)| node.begin(user, charge));
        assert_eq!(node.at(880), (false, 1));
        assert_eq!(["grower", "bystander"].map(|user| node.0.budget.account(user).used()), [1, 0]);
    }

    #[test]
    fn neither_freed_memory_nor_a_large_ledger_refuses_work() {
        let mut node = Node::new(usize::MAX / 4);
        node.begin("ann", 0);
        node.0.gauge.freed = 700;
        assert_eq!(node.at(250), (true, 1));
        node.1.clear();
        assert_eq!(node.at(900), (false, 0));
        assert!((0..RESTING_LOOKS).any(|_| node.at(900).0));
        node.begin("ann", 0);
        assert_eq!([950, 995].map(|live| node.at(live)), [(true, 1), (false, 0)]);
    }

    #[test]
    fn work_that_is_slow_to_stop_is_not_taken_for_the_node_at_rest() {
        let mut node = Node::new(usize::MAX / 4);
        let _stopping = node.0.budget.account("ann").for_request();
        assert!((0..2 * RESTING_LOOKS).all(|_| !node.at(900).0));
    }

    #[test]
    fn an_open_cursor_does_not_keep_a_node_refusing_and_does_not_raise_its_allowance() {
        let mut node = Node::new(400);
        node.begin("ann", 10);
        assert_eq!(node.at(330), (false, 1));
        assert!((0..REFUSING_LOOKS).any(|_| node.at(330) == (true, 1)));
        assert_eq!(node.at(395), (false, 0));
    }

    #[test]
    fn clients_that_retry_do_not_keep_a_node_refusing() {
        let mut node = Node::new(400);
        let mut retry = || {
            let _refused = node.0.budget.account("ann").for_request();
            node.at(500).0
        };
        assert!(!retry());
        assert!((0..REFUSING_LOOKS).any(|_| retry()));
    }

    #[test]
    fn what_users_are_charged_for_is_never_set_aside_by_a_long_refusal() {
        let mut node = Node::new(usize::MAX / 4);
        node.begin("ann", 800);
        assert!((0..3 * REFUSING_LOOKS).all(|_| node.at(850) == (false, 1)));
    }

    #[test]
    fn the_allowance_holds_on_a_larger_machine_unless_the_node_needs_more_at_rest() {
        let mut node = Node::new(400);
        node.begin("ann", 0);
        assert_eq!([300, 360, 500].map(|live| node.at(live)), [(true, 1), (false, 0), (false, 0)]);
        assert!((0..RESTING_LOOKS).any(|_| node.at(500).0));
    }
}
