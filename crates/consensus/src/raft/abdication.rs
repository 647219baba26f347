//! A leader that cannot reach the archive hands over to a voter that can, since only the leader writes the record.

use crate::node::{LocalMember, LocalNode, Raft};
use crate::types::MemberId;
use futures::future::join_all;
use ledger::Urgency;
use rand::seq::IndexedRandom;
use std::{convert::Infallible, sync::atomic::Ordering, time::Duration};
use tokio::time::sleep;

/// The pause between two checks.
const CHECK_INTERVAL: Duration = Duration::from_millis(500);

/// The time that a voter has to read the record. That takes a few requests, and it fails if one of them counts as slow.
const READ_TIMEOUT: Duration = Duration::from_secs(5);

/// A successor must pass so many checks in a row, so that an archive which is poor for all nodes causes no elections.
const CHECKS: usize = 4;

impl LocalNode {
    pub async fn hand_over_without_archive(&self, member: &LocalMember, raft: &Raft) -> Infallible {
        loop {
            if let Some(successor) = self.better_recorder(member).await {
                tracing::warn!("this leader cannot reach the archive and another voter can, so it hands over");
                member.abstain();
                raft.trigger().transfer_leader(successor).await.ok();
            }
        }
    }

    /// A voter that has read the record at every check, while this leader's calls failed and W or a change waited.
    async fn better_recorder(&self, member: &LocalMember) -> Option<MemberId> {
        let (membership, head) = (member.membership(), self.replica.view().record.head);
        let mut able = Vec::from_iter(membership.voter_ids().filter(|&id| id != member.id));
        let is_held_up = || {
            let view = self.replica.view();
            // Short requests that pass clear the archive's problem, though no entry may.
            let is_failing = self.record.problem().is_some() || member.fails_to_record.load(Ordering::Relaxed);
            is_failing && view.record.head == head && view.urgency() == Urgency::High
        };
        let if_able = async |id| {
            let voter = membership.get_node(&id)?.callee();
            self.reads_record(&voter, member.generation, READ_TIMEOUT).await.then_some(id)
        };
        for _ in 0..CHECKS {
            sleep(CHECK_INTERVAL).await;
            if !is_held_up() {
                return None;
            }
            able = join_all(able.into_iter().map(&if_able)).await.into_iter().flatten().collect();
        }
        // Two that cannot write would otherwise hand over to each other for ever.
        able.choose(&mut rand::rng()).copied().filter(|_| is_held_up())
    }
}
