//! What can be done to the chain's endpoints.

use super::file::Action;
use super::nemesis::{AIM_LIMIT, Nemesis};
use super::voters::Standing;
use crate::question::{Outcome, Question};
use crate::record::{Entry, Fault, Reach, now};
use crate::rpc::Position;
use crate::wait::{PATIENCE, POLL_INTERVAL, require, until};
use anyhow::{Context, Result, bail};
use rand::prelude::*;
use serde_json::json;
use std::collections::BTreeMap;
use std::time::Duration;
use tokio::time::{Instant, sleep};

/// How far above the head events are withheld, so that the call arrives before the block is mined.
const WITHHOLD_LEAD_BLOCKS: u64 = 40;

/// Events are withheld before they exist, so a block may have none of those that were named, or be mined too soon.
const WITHHOLD_TRIES: usize = 10;

/// Between the lists of gaps that are asked for while events are withheld.
const LISTING_INTERVAL: Duration = Duration::from_millis(250);

impl Nemesis<'_> {
    pub(super) async fn strike_sources(&self, action: &Action, lasts: Duration, rng: &mut StdRng) -> Result<()> {
        let held = self.sources.lock().await;
        let from = now();
        let reach = match action {
            Action::Fork(depth) => {
                self.chain.control("fork", &json!({"depth": depth})).await?;
                drop(held);
                sleep(lasts).await;
                Reach::Nothing
            }
            Action::Source(misbehaviour) => {
                let mut arguments = misbehaviour.clone();
                let kind = arguments.remove("kind").context("a source fault needs a `kind`")?;
                arguments.insert("for_ms".into(), i64::try_from(lasts.as_millis())?.into());
                self.recorder.push(Entry::SourceLied);
                self.chain.control(kind.as_str().context("`kind` must be text")?, &arguments).await?;
                drop(held);
                sleep(lasts).await;
                Reach::Wide
            }
            Action::KillSource => {
                self.chain.replicas.choose(rng).expect("there is a source").process.kill();
                sleep(lasts).await;
                self.chain.start().await?;
                Reach::Wide
            }
            _ => {
                self.withhold(lasts, rng).await?;
                Reach::Wide
            }
        };
        self.recorder.push(Entry::Fault(Fault { what: action.name(), reach, from, to: now() }));
        Ok(())
    }

    async fn withhold(&self, lasts: Duration, rng: &mut StdRng) -> Result<()> {
        for _ in 0..WITHHOLD_TRIES {
            if self.try_to_withhold(lasts, rng).await? {
                return Ok(());
            }
        }
        bail!("no block had an event to withhold")
    }

    /// Holds events back until their block has been settled for `lasts`, records them, and tells whether any exists.
    async fn try_to_withhold(&self, lasts: Duration, rng: &mut StdRng) -> Result<bool> {
        let rpc = self.chain.rpc();
        let block = rpc.head().await?.number + WITHHOLD_LEAD_BLOCKS;
        let event = |tx_index| Position { block, tx_index, event_index: rng.random_range(0..2) };
        let mut events: Vec<_> = (0..6).map(event).collect();
        self.chain.withhold(&events).await?;
        if rpc.head().await?.number >= block {
            // The block may have been served whole. Its events may be listed, and need not be.
            events.push(Position::whole_block(block));
            return self.release(Vec::new(), events).await;
        }
        let settled = || async { require(rpc.settled().await? >= block, "it is not settled") };
        let mut absent = Vec::new();
        let hold = async {
            until("the incomplete block to settle", settled).await?;
            let real: Vec<_> = rpc.logs(block..=block).await?.iter().map(|log| log.position()).collect();
            absent.extend(events.extract_if(.., |event| !real.contains(event)));
            if self.chain.signer.is_some() && !events.is_empty() {
                events = vec![Position::whole_block(block)];
            }
            anyhow::Ok(self.hold(&events, lasts).await)
        };
        let (is_answered, had_majority) = {
            let mut hold = std::pin::pin!(hold);
            tokio::select! {
                is_answered = &mut hold => (is_answered?, self.voters.most_are_sound()),
                () = self.majority_is_lost() => (hold.await?, false),
            }
        };
        let several_are_struck = || self.voters.several_are_struck();
        if !is_answered && !had_majority && several_are_struck() {
            // The faults left no quorum, and so nobody who could list anything. The wait begins again, once, after them.
            let is_over =
                || async { require(!self.ask_for_gaps().await.is_empty() || !several_are_struck(), "no node answers") };
            until("the outage to end", is_over).await?;
            self.hold(&events, lasts).await;
        }
        self.release(events, absent).await
    }

    /// Waits for `lasts`, and tells whether any node then gives a list of gaps.
    ///
    /// Until `events` are listed, the longest wait of any one thread for a core does not count.
    async fn hold(&self, events: &[Position], lasts: Duration) -> bool {
        let waits = || BTreeMap::from_iter(self.cluster.nodes.iter().flat_map(|node| node.process.waits_for_cores()));
        let (began, before) = (Instant::now(), waits());
        let denied = || waits().iter().filter_map(|(thread, now)| now.checked_sub(*before.get(thread)?)).max();
        // The load's own lists come by chance, and a short hold could end with none.
        let keep_asking = async {
            loop {
                self.ask_for_gaps().await;
                sleep(LISTING_INTERVAL).await;
            }
        };
        tokio::time::timeout(lasts, keep_asking).await.ok();
        loop {
            let (asked_after, lists) = (began.elapsed(), self.ask_for_gaps().await);
            let is_listed = lists.iter().any(|gaps| events.iter().all(|event| gaps.contains(event)));
            if is_listed || asked_after + LISTING_INTERVAL >= PATIENCE.min(lasts + denied().unwrap_or_default()) {
                return !lists.is_empty();
            }
            sleep(LISTING_INTERVAL).await;
        }
    }

    /// Records what was withheld, and tells whether any of it exists.
    async fn release(&self, events: Vec<Position>, absent: Vec<Position>) -> Result<bool> {
        let any_exists = !events.is_empty();
        self.recorder.push(Entry::Withheld { events, absent, released: now() });
        self.chain.control("release", &json!({})).await.map(|()| any_exists)
    }

    /// Ends once the faults leave no majority of voters. One that has restarted counts again when it is ready.
    async fn majority_is_lost(&self) {
        let clients = self.cluster.manifest.clients().expect("the cluster's own were made in the same way");
        loop {
            for (node, client) in clients.iter().enumerate() {
                let standing = self.voters.standing(node);
                if matches!(standing, Some(Standing::Starting(_)))
                    && client.with_timeout(AIM_LIMIT).get("/readyz", &[]).await.is_ok_and(|reply| reply.status == 200)
                    && self.voters.standing(node) == standing
                {
                    self.voters.set(node, Standing::Sound);
                }
            }
            if !self.voters.most_are_sound() {
                return;
            }
            sleep(POLL_INTERVAL).await;
        }
    }

    /// Asks every node for its list of gaps, and records the replies. Returns the lists that were given.
    async fn ask_for_gaps(&self) -> Vec<Vec<Position>> {
        let asking = self.cluster.clients.iter().map(|client| {
            let client = client.with_timeout(AIM_LIMIT);
            async move { self.recorder.ask(&client, Question::Gaps).await }
        });
        let outcomes = futures::future::join_all(asking).await;
        outcomes.into_iter().filter_map(|it| if let Outcome::Gaps(gaps) = it { Some(gaps) } else { None }).collect()
    }
}
