//! Which revision the ledger had at a past moment. It takes only spans of time, so clocks need not agree.

use crate::{Consensus, local::LocalNode};
use ledger::Revision;
use serde::{Deserialize, Serialize};
use std::sync::Arc;
use std::time::{Duration, Instant};

/// The leader's answer is for a moment that is later by as long as the question took to reach it.
const ROUND_TRIP: Duration = Duration::from_millis(100);

const ATTEMPTS: usize = 5;

/// Asks which revision a node had so long ago.
#[derive(Serialize, Deserialize)]
struct RevisionAgo(Duration);

impl net::Call for RevisionAgo {
    const NAME: &'static str = "ledger.revision-ago";
    type Reply = Revision;
}

pub fn serve(local: Arc<LocalNode>, routes: &mut net::Routes) {
    routes.handle(move |RevisionAgo(age)| {
        let moment = Instant::now().checked_sub(age);
        std::future::ready(moment.map_or(Revision(0), |moment| local.replica.revision_at(moment)))
    });
}

impl Consensus {
    /// The revision that was committed at `moment`, to within 0.1 s, or an earlier one. It is never above `newest`.
    ///
    /// This node may have been behind then, so it asks the leader, which has each revision before acknowledging it.
    pub async fn revision_at(&self, moment: Instant, newest: Revision) -> Revision {
        let local = &self.local;
        let own = local.replica.revision_at(moment).min(newest);
        for _ in 0..ATTEMPTS {
            let leader = local.leader.newest().map(|lead| local.callee_of(&lead));
            let Some(leader) = leader.filter(|leader| own < newest && *leader != local.node.callee()) else { break };
            let asked = Instant::now();
            let reply = local.peers.call(&leader, &RevisionAgo(asked - moment), 10 * ROUND_TRIP).await;
            if let Some(revision) = reply.ok().filter(|_| asked.elapsed() <= ROUND_TRIP) {
                return revision.clamp(own, newest);
            }
        }
        own
    }
}
