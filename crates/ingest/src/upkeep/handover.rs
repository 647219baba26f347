//! Which jobs a node does: its own, and in its turn those of a worker that makes no progress with them.

use super::plan::Job;
use corvid::Height;
use ledger::{NodeName, State};
use std::collections::BTreeMap;
use std::time::Duration;
use tokio::time::Instant;

/// How long a worker may leave its first job of a kind undone: one that answers may wait for, and any other.
const PATIENCE_SHORT: Duration = Duration::from_secs(5);
const PATIENCE_LONG: Duration = Duration::from_secs(60);

/// For each worker and kind of job, the block at which its first one begins.
#[derive(Default)]
pub(super) struct Queues(jobs::Stalls<(NodeName, u8), Height>);

impl Queues {
    /// Those of `all` that fall to `node`, its own first among equals. `all` are sorted, and each has its owner.
    pub fn share(&mut self, view: &State, node: &NodeName, all: &[(Job, NodeName)], now: Instant) -> Vec<Job> {
        self.0.observe(all.iter().map(|(job, owner)| ((owner.clone(), kind_of(*job).0), job.span().start)), now);
        let (workers, mut is_mine, mut jobs) = (jobs::Workers::of(view), BTreeMap::new(), Vec::new());
        for (job, owner) in all {
            let (kind, patience) = kind_of(*job);
            let judge = || {
                let stall = jobs::in_growing_turns(self.0.of(&(owner.clone(), kind), now), patience);
                workers.falls_to(node, owner, job.span().start, stall, patience)
            };
            if *is_mine.entry((owner, kind)).or_insert_with(judge) {
                jobs.push((kind, owner != node, *job));
            }
        }
        jobs.sort_unstable();
        jobs.into_iter().map(|(.., job)| job).collect()
    }
}

/// In order of urgency, each with its patience.
fn kind_of(job: Job) -> (u8, Duration) {
    match job {
        Job::Restore(_) => (0, PATIENCE_SHORT),
        Job::Compact(_) => (1, PATIENCE_LONG),
        Job::Decode(..) => (2, PATIENCE_SHORT),
        Job::Convert(_) => (3, PATIENCE_LONG),
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use corvid::Span;
    use ledger::{DecoderVersion, Ledger, LocalLedger, NodeInfo, Roles};

    fn node(name: &str) -> NodeInfo {
        NodeInfo { name: name.into(), address: String::new(), zone: None, roles: Roles::ALL }
    }

    #[test]
    fn decoding_is_handed_on_only_while_its_owner_gets_no_further() {
        let view = LocalLedger::new(node("a")).join(node("b")).view();
        let job = |nth: u64| Job::Decode(DecoderVersion(1), Span::new(64 * nth, 64 * (nth + 1)));
        let all = Vec::from_iter((0..100).map(|nth| (job(nth), NodeName::from("a"))));
        let (mut queues, began) = (Queues::default(), Instant::now());
        let mut share_of_b = |done: usize, seconds| {
            queues.share(&view, &"b".into(), &all[done..], began + Duration::from_secs(seconds)).len()
        };
        assert!((0..60).all(|second| share_of_b(second as usize, second) == 0));
        assert_eq!([share_of_b(59, 62), share_of_b(59, 65), share_of_b(60, 66)], [0, 41, 0]);
    }

    #[test]
    fn few_workers_join_one_that_is_slow_to_fetch_a_lost_segment_and_each_does_in_the_end() {
        let ledger = LocalLedger::new(node("owner"));
        (0..40).for_each(|nth| drop(ledger.join(node(&format!("n{nth}")))));
        let (view, all) = (ledger.view(), [(Job::Restore(Span::new(0, 64)), NodeName::from("owner"))]);
        let joined_within = |seconds| {
            let joins = |worker: &&NodeName| {
                let (mut queues, began) = (Queues::default(), Instant::now());
                let mut times = (0..seconds).step_by(5).map(|second| began + Duration::from_secs(second));
                times.any(|now| !queues.share(&view, worker, &all, now).is_empty())
            };
            view.workers().filter(joins).count()
        };
        assert_eq!([10, 200, 5000].map(joined_within), [2, 9, 41]);
    }
}
