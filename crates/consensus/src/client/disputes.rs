//! Sees a [`Dispute`] through to its commit.

use crate::client::Consensus;
use crate::messages::BASE_TIMEOUT;
use crate::node::dispute::Dispute;
use futures::future::join_all;
use ledger::{Command, LedgerError};
use std::{sync::Arc, time::Duration};
use tokio::time::sleep;

/// The pause before the members are told again, or the dispute is submitted again.
const REPEAT_INTERVAL: Duration = Duration::from_millis(250);

impl Consensus {
    pub(crate) async fn report_disputes(self: Arc<Self>) {
        let mut known = self.local.dispute.subscribe();
        loop {
            let Some(dispute) = *known.borrow_and_update() else {
                known.changed().await.ok();
                continue;
            };
            tokio::select! {
                _ = known.changed() => continue,
                () = Box::pin(self.commit(dispute)) => {}
                never = self.keep_telling(&dispute) => never,
            }
            self.local.dispute.send_if_modified(|known| known.take_if(|known| *known == dispute).is_some());
        }
    }

    async fn commit(&self, dispute: Dispute) {
        let report = || Command::Settle { checkpoints: dispute.checkpoints().into(), cuts: Vec::new() };
        while self.local.awaits_dispute()
            && let Err(LedgerError::Unavailable(_)) = self.send_request(report(), None).await
        {
            sleep(REPEAT_INTERVAL).await;
        }
    }

    async fn keep_telling(&self, dispute: &Dispute) -> ! {
        loop {
            let members = self.local.member_addresses();
            join_all(members.iter().map(|member| self.local.peers.call(member, dispute, BASE_TIMEOUT))).await;
            sleep(REPEAT_INTERVAL).await;
        }
    }
}
