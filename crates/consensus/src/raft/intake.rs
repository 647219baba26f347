//! A leader that gets only short packets hands over. It would hear every heartbeat, and never see a request of any size.

use crate::node::{LocalMember, LocalNode, Raft};
use crate::raft::leader::{hand_over, is_quorum};
use crate::raft::membership::answers;
use crate::types::{MemberId, Metrics};
use bytes::Bytes;
use futures::future::join_all;
use openraft::async_runtime::WatchReceiver;
use serde::{Deserialize, Serialize};
use std::{convert::Infallible, sync::Arc, time::Duration};
use tokio::time::sleep;

const CHECK_INTERVAL: Duration = Duration::from_secs(10);

/// A check fails if so many tries in a row do, each of which may take this long.
const TRIES: usize = 3;
const TRY_TIMEOUT: Duration = Duration::from_secs(2);

/// It fills a packet on any network, jumbo frames too.
const PADDING: &[u8] = &[0; 10_000];

/// Has a voter send [`Padded`] to this `name@address`, the way that it would a request.
#[derive(Serialize, Deserialize)]
struct CallBack(String, Duration);

impl net::Call for CallBack {
    const NAME: &'static str = "ledger.call_back";
    /// Whether that was answered within the time.
    type Reply = bool;
}

#[derive(Serialize, Deserialize)]
struct Padded(Bytes);

impl net::Call for Padded {
    const NAME: &'static str = "ledger.padded";
    type Reply = ();
}

pub fn serve(local: Arc<LocalNode>, routes: &mut net::Routes) {
    routes.handle(|_: Padded| async {});
    routes.handle(move |CallBack(leader, timeout)| {
        let peers = local.peers.clone();
        async move { peers.call(&leader, &Padded(PADDING.into()), timeout).await.is_ok() }
    });
}

impl LocalNode {
    pub async fn hand_over_without_intake(&self, member: &LocalMember, raft: &Raft) -> Infallible {
        let metrics = || raft.metrics().borrow_watched().clone();
        'checks: loop {
            sleep(CHECK_INTERVAL).await;
            for _ in 0..TRIES {
                let heard = self.heard_in_full(member, &metrics()).await;
                let now = metrics();
                if is_quorum(&now, |id| *id == member.id || heard.contains(id))
                    || !is_quorum(&now, |id| answers(&now, id))
                {
                    continue 'checks;
                }
            }
            member.abstain();
            hand_over(raft.clone(), metrics(), "only short packets reach this leader").await;
        }
    }

    /// The other voters from which a full packet arrives.
    async fn heard_in_full(&self, member: &LocalMember, metrics: &Metrics) -> Vec<MemberId> {
        let membership = metrics.membership_config.membership();
        let timeout = TRY_TIMEOUT + member.slack();
        let ask = async |voter: MemberId| {
            let call = CallBack(self.node.callee(), timeout);
            self.peers.call(&membership.get_node(&voter)?.callee(), &call, timeout).await.ok()?.then_some(voter)
        };
        join_all(membership.voter_ids().filter(|&id| id != member.id).map(ask)).await.into_iter().flatten().collect()
    }
}
