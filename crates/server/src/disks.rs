//! Reports the disks of a node's ledger and query log if they hang or are slow.
//!
//! The store watches its own disk. These may be others, or be on a node that keeps no files.

use crate::node::Node;
use ledger::{Ledger, NodeName, State};
use std::collections::VecDeque;
use std::time::{Duration, Instant};

/// The query log's disk hangs if one write or sync takes longer.
const HUNG: Duration = Duration::from_secs(10);

/// It is slow while so many writes have each taken longer than this within that time. One alone is usual on a busy disk.
const SLOW_WRITES: usize = 3;
const SLOW: Duration = Duration::from_secs(1);
const MEMORY: Duration = Duration::from_secs(20);

const POLL_INTERVAL: Duration = Duration::from_millis(250);

const SLOW_DISK: &str = "has a slow disk, whose syncs take over a second";

pub async fn report(node: &Node) -> ! {
    let (vitals, mut slow_writes) = (node.ledger.vitals(), <[SlowWrites; 2]>::default());
    loop {
        let query_log = node.query_log.disk_stall();
        let disks = [
            ("ledger", node.ledger.disk_stall(), node.ledger.is_disk_hung()),
            ("query log", query_log, query_log > HUNG),
        ];
        vitals.set_disk_hung(disks.iter().any(|&(.., is_hung)| is_hung));
        let (now, mut is_slow) = (Instant::now(), false);
        for ((what, stall, is_hung), slow_writes) in disks.into_iter().zip(&mut slow_writes) {
            let problem = is_hung.then(|| format!("the disk of its {what} hangs"));
            vitals.set_problem(&format!("disk of the {what}"), problem);
            is_slow |= slow_writes.are_many(stall, now);
        }
        vitals.set_problem("slow disk", is_slow.then(|| format!("{} {SLOW_DISK}", vitals.node())));
        tokio::time::sleep(POLL_INTERVAL).await;
    }
}

/// The nodes that are up and report a slow disk.
pub fn slow(view: &State) -> impl Iterator<Item = &NodeName> {
    let up = view.nodes.iter().filter(|node| node.health.up);
    up.filter(|node| node.health.problems.iter().any(|it| it.ends_with(SLOW_DISK))).map(|node| &node.info.name)
}

/// When each of the latest was last seen under way, the newest first.
#[derive(Default)]
struct SlowWrites(VecDeque<Instant>);

impl SlowWrites {
    /// The write that is under way `now` has taken `stall` so far.
    fn are_many(&mut self, stall: Duration, now: Instant) -> bool {
        if stall > SLOW {
            self.0.pop_front_if(|seen| now - *seen < stall);
            self.0.push_front(now);
        }
        self.0.retain(|seen| now - *seen < MEMORY);
        self.0.len() >= SLOW_WRITES
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_disk_is_slow_after_three_long_writes_and_not_after_one_however_long() {
        let (mut writes, mut now) = (SlowWrites::default(), Instant::now());
        let mut after_a_write_of = |polls: u32| {
            let poll = |nth| {
                now += POLL_INTERVAL;
                writes.are_many(POLL_INTERVAL * nth, now)
            };
            (0..polls).map(poll).last().unwrap()
        };
        assert_eq!([36, 2, 8, 2, 8].map(&mut after_a_write_of), [false, false, false, false, true]);
        assert!((0..100).any(|_| !after_a_write_of(1)));
    }
}
