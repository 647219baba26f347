//! Leaving a member that holds up a reader, because it has fallen silent or behind, whatever a mirror's patience says.
//!
//! Its member is judged only against the others. So no feed is left because this node is the slow one, or every machine is.

use crate::client::Consensus;
use crate::messages::{Answer, Ask, BASE_TIMEOUT};
use crate::mirror::feed::IDLE_INTERVAL;
use futures::{StreamExt, stream::FuturesUnordered};
use ledger::Revision;
use std::future::{pending, ready};
use std::sync::{Arc, atomic::Ordering};
use std::time::Duration;
use tokio::time::{sleep, timeout};

/// How long the feed has to bring anything, and then its member to answer a probe, before others are asked.
const DOUBT_AFTER: Duration = Duration::from_millis(25);

/// Another member must answer so many times, with these pauses, before the feed's own has answered once.
const ANSWERS: usize = 5;
const PAUSE: Duration = Duration::from_millis(8);

/// How long a member may lack a revision that a reader needs, before the others are asked for it.
const BEHIND_AFTER: Duration = Duration::from_millis(300);

impl Consensus {
    /// Waits until `feeder` is silent while a reader waits, and gives a follower that has what the reader needs.
    pub(super) async fn replacement_for(self: &Arc<Self>, feeder: &str) -> String {
        let (local, mut demands) = (&self.local, self.local.replica.demanded.subscribe());
        // A reader that waits for an election will need the feed next, and a lost zone may take both.
        let overdue = async {
            sleep(IDLE_INTERVAL).await;
            while !self.is_confirming.load(Ordering::Relaxed) {
                sleep(DOUBT_AFTER).await;
            }
        };
        tokio::select! {
            _ = demands.wait_for(|demanded| *demanded > local.replica.revision()) => {}
            () = overdue => {}
        }
        let demanded = *demands.borrow();
        sleep(DOUBT_AFTER).await;
        first_to_outpace(feeder.into(), self.followers_but(feeder), |member| self.probe(member, demanded)).await
    }

    /// Waits until `feeder` lacks what a reader has long waited for, and gives a follower that has it.
    pub(super) async fn overtaker_of(self: &Arc<Self>, feeder: &str) -> String {
        let (replica, mut demands) = (&self.local.replica, self.local.replica.demanded.subscribe());
        loop {
            let unmet = demands.wait_for(|demanded| *demanded > replica.revision());
            let demanded = *unmet.await.expect("the replica has the sender");
            let lacks_it_after = async |wait| {
                timeout(wait, replica.reach(demanded)).await.is_err()
                    && self.probe(feeder.into(), demanded).await == Some(false)
            };
            if !lacks_it_after(BEHIND_AFTER).await {
                continue;
            }
            let has_it = async |member: String| self.probe(member.clone(), demanded).await?.then_some(member);
            let others = FuturesUnordered::from_iter(self.followers_but(feeder).into_iter().map(has_it));
            // Without the second wait, all mirrors would go to whichever follower is first to apply a heavy request.
            if let Ok(Some(member)) = timeout(BASE_TIMEOUT, others.filter_map(ready).next()).await
                && lacks_it_after(BASE_TIMEOUT).await
            {
                return member;
            }
        }
    }

    fn followers_but(&self, feeder: &str) -> Vec<String> {
        let (leader, mut others) =
            (self.local.leader.newest().map(|lead| lead.info.callee()), self.members_to_follow());
        others.retain(|member| member != feeder && Some(member) != leader.as_ref());
        others
    }

    async fn probe(self: &Arc<Self>, member: String, demanded: Revision) -> Option<bool> {
        let Ok(Some(Answer::Position(it))) = self.ask_in_background(&member, Ask::Position).await else { return None };
        // Another generation is followed only once `witness` has checked the record.
        (it.generation == self.local.replica.view().record.generation).then_some(it.applied.revision >= demanded)
    }
}

/// A `probe` says whether a member has what is needed yet, or nothing if it is of no use.
async fn first_to_outpace<F>(feeder: String, others: Vec<String>, probe: impl Fn(String) -> F) -> String
where
    F: Future<Output = Option<bool>>,
{
    let probe = &probe;
    let trial = |member: String| async move {
        sleep(DOUBT_AFTER).await;
        for _ in 1..ANSWERS {
            probe(member.clone()).await?;
            sleep(PAUSE).await;
        }
        while !probe(member.clone()).await? {
            sleep(DOUBT_AFTER).await;
        }
        Some(member)
    };
    let mut prompt = FuturesUnordered::from_iter(others.into_iter().map(trial)).filter_map(ready);
    tokio::select! {
        biased;
        _ = probe(feeder) => pending().await,
        Some(member) = prompt.next() => member,
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Each member is named for its round trip in milliseconds, and one with a `-` is behind.
    async fn replacement(feeder: &str, others: &[&str]) -> Option<String> {
        let probe = |member: String| async move {
            sleep(Duration::from_millis(member.trim_end_matches('-').parse().unwrap())).await;
            Some(!member.ends_with('-'))
        };
        let others = others.iter().map(ToString::to_string).collect();
        tokio::time::timeout(Duration::from_secs(60), first_to_outpace(feeder.into(), others, probe)).await.ok()
    }

    #[tokio::test(start_paused = true)]
    async fn a_feed_is_left_only_for_a_member_that_is_far_quicker_and_not_behind() {
        assert_eq!(replacement("150", &["5000", "1-", "2"]).await.unwrap(), "2");
        assert_eq!(replacement("60", &["1", "1"]).await, None);
        assert_eq!(replacement("900", &["200", "300"]).await, None);
    }
}
