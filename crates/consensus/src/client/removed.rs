//! Ends the keys of the nodes that have been removed from the cluster.

use crate::client::Consensus;
use ledger::NodeName;
use std::collections::{BTreeMap, BTreeSet};
use std::{sync::Arc, time::Duration};
use tokio::time::{Instant, sleep};

/// A node that is removed while it runs is still heard for so long. It may be answering that very request, and load
/// balancers need time to notice.
pub const REMOVAL_GRACE: Duration = Duration::from_secs(20);

const INTERVAL: Duration = Duration::from_millis(100);

impl Consensus {
    pub(crate) async fn refuse_removed_nodes(self: Arc<Self>, revoked: net::Revoked) {
        let mut last_up = BTreeMap::<NodeName, Instant>::new();
        loop {
            let (view, now) = (self.local.replica.view(), Instant::now());
            // Until this process has registered, its view may be an old one.
            if self.local.vitals.incarnation().0 > 0 {
                last_up.retain(|name, at| view.nodes.is_removed(name) && now - *at < REMOVAL_GRACE);
                last_up.extend(view.nodes.iter().filter(|node| node.health.up).map(|it| (it.info.name.clone(), now)));
            }
            // The ledger may need a removed member's vote to go on without it.
            let membership = self.local.member().map(|member| member.membership());
            let seated = membership.iter().flat_map(crate::types::seats).flat_map(BTreeMap::into_values);
            let voters = BTreeSet::from_iter(seated.chain(view.record.voters.iter().flatten().cloned()));
            let ended = view.nodes.removed().filter(|name| !last_up.contains_key(name) && !voters.contains(name));
            revoked.set(ended.map(NodeName::to_string).collect());
            drop(view);
            sleep(INTERVAL).await;
        }
    }
}
