//! Finding out whether a node that was late with a call stands still now and then, so that questions can go around it.
//!
//! It is probed on the ledger's threads, which answer at once however busy it is. A node that gives no cause is not probed.

use crate::client::Consensus;
use crate::messages::{Ask, BASE_TIMEOUT};
use ledger::NodeName;
use std::{pin::pin, sync::Arc, time::Duration};
use tokio::time::{Instant, sleep, sleep_until, timeout};

/// A probe is late if it takes this much longer than the node's quickest.
const LATE: Duration = Duration::from_millis(20);

/// No longer round trip is put down to distance.
const FARTHEST: Duration = Duration::from_millis(50);

/// The longest pause between probes. It is random, or they could fall in step with a node that is throttled.
const PAUSE: Duration = Duration::from_millis(100);

/// After this long, a node that is late with many others is probed only once in [`BASE_TIMEOUT`]. Every machine is starved
/// then, or this one is, and each would otherwise go on probing all the others.
const CLOSE_WATCH: Duration = Duration::from_secs(5);

/// So many prompt probes in a row clear a node.
const PROMPT_PROBES: u32 = 10;

impl Consensus {
    pub(crate) async fn examine_late_peers(self: Arc<Self>) {
        loop {
            let doubted = self.local.vitals.slow_peers.newly_doubted().await;
            for peer in doubted.into_iter().filter(|peer| *peer != self.local.node.name) {
                tokio::spawn(self.clone().examine(peer));
            }
        }
    }

    async fn examine(self: Arc<Self>, peer: NodeName) {
        let (local, slow_peers) = (&self.local, &self.local.vitals.slow_peers);
        let probe = || async {
            // Nobody calls one that is down, and it may be so for good.
            let address = local.replica.view().nodes.get(&peer).filter(|it| it.health.up).map(|it| it.info.callee());
            if let Some(address) = address {
                local.peers.call(&address, &Ask::Problem, BASE_TIMEOUT).await.ok();
            }
        };
        let on_late = || {
            slow_peers.confirm(&peer, local.replica.view().nodes.iter().count());
            slow_peers.includes(&peer)
        };
        until_prompt(probe, on_late).await;
        slow_peers.clear(&peer);
    }
}

/// `on_late` says whether the node counts as slow.
async fn until_prompt<F: Future>(probe: impl Fn() -> F, on_late: impl Fn() -> bool) {
    let (began, mut quickest, mut prompt) = (Instant::now(), None::<Duration>, 0);
    while prompt < PROMPT_PROBES {
        let (sent, mut reply) = (Instant::now(), pin!(probe()));
        prompt += 1;
        if timeout(quickest.unwrap_or_default() + LATE, &mut reply).await.is_err() {
            let is_one_of_many = !on_late();
            reply.await;
            if is_one_of_many && began.elapsed() > CLOSE_WATCH {
                sleep_until(sent + BASE_TIMEOUT).await;
            }
            prompt = 0;
        }
        quickest = Some(sent.elapsed().min(quickest.unwrap_or(FARTHEST)));
        sleep(PAUSE.mul_f64(rand::random())).await;
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use std::cell::Cell;

    /// Whether the node was found slow, and whether it was cleared within a minute. Times are in milliseconds.
    async fn examined(round_trip_at: fn(u64) -> u64) -> (bool, bool) {
        let (began, was_late) = (Instant::now(), Cell::new(false));
        let probe = || sleep(Duration::from_millis(round_trip_at(began.elapsed().as_millis() as u64)));
        let on_late = || {
            was_late.set(true);
            true
        };
        let is_cleared = timeout(Duration::from_secs(60), until_prompt(probe, on_late)).await.is_ok();
        (was_late.get(), is_cleared)
    }

    #[tokio::test(start_paused = true)]
    async fn a_throttled_or_silent_node_stays_slow_and_a_distant_one_is_cleared() {
        assert_eq!(examined(|_| 1).await, (false, true));
        assert_eq!(examined(|_| 40).await, (true, true));
        assert_eq!(examined(|now| 200 - now % 200).await, (true, false));
        assert_eq!(examined(|_| 1000).await, (true, false));
    }

    #[tokio::test(start_paused = true)]
    async fn a_node_that_stays_one_of_many_late_ones_is_probed_seldom() {
        let probes = Cell::new(0);
        let probe = || {
            probes.set(probes.get() + 1);
            sleep(Duration::from_millis(80))
        };
        timeout(Duration::from_secs(100), until_prompt(probe, || false)).await.unwrap_err();
        assert!(probes.get() < 160, "{}", probes.get());
    }
}
