//! Carries out a scenario's faults, and undoes each when its time is up.

use super::file::{Action, Aim, Lane};
use super::network::{Cut, Flow};
use super::voters::{Standing, Voters};
use super::{clock_file, machine};
use crate::chain::Chain;
use crate::cluster::{Cluster, Node};
use crate::question::{Outcome, Question};
use crate::record::{Entry, Fault, Reach, Recorder, now};
use crate::rpc::Position;
use crate::wait::{PATIENCE, POLL_INTERVAL, require, until, within};
use anyhow::{Context, Result, bail, ensure};
use rand::prelude::*;
use serde_json::json;
use std::collections::BTreeMap;
use std::time::Duration;
use tokio::sync::{Mutex, MutexGuard};
use tokio::task::block_in_place;
use tokio::time::{Instant, sleep};

/// How long to look for the leader or tip owner before hitting a random node. Another fault may leave none.
const AIM_LIMIT: Duration = Duration::from_secs(3);

/// How often a full disk is filled again.
const TOP_UP_INTERVAL: Duration = Duration::from_millis(100);

/// How far above the head events are withheld, so that the call arrives before the block is mined.
const WITHHOLD_LEAD_BLOCKS: u64 = 40;

/// Events are withheld before they exist, so a block may have none of those that were named, or be mined too soon.
const WITHHOLD_TRIES: usize = 10;

/// Between the lists of gaps that are asked for while events are withheld.
const LISTING_INTERVAL: Duration = Duration::from_millis(250);

/// How far the head passes a checkpoint before it is published.
const SETTLING_BLOCKS: u64 = 30;

/// How many blocks before a publication a fault that is timed for it may begin.
const IMMINENT_BLOCKS: u64 = 3;

pub struct Nemesis<'a> {
    chain: &'a Chain,
    cluster: &'a Cluster,
    recorder: &'a Recorder,
    /// Held while a node suffers a fault: each suffers one at a time.
    nodes: Vec<Mutex<()>>,
    /// Held from a loss of data until it is repaired: the fault model allows one bad disk at a time.
    disk: Mutex<()>,
    /// Held while a source is down or holds events back, since a control call must reach every source.
    sources: Mutex<()>,
    voters: Voters,
}

impl<'a> Nemesis<'a> {
    pub fn new(chain: &'a Chain, cluster: &'a Cluster, recorder: &'a Recorder) -> Self {
        let nodes = cluster.nodes.iter().map(|_| Mutex::new(())).collect();
        let voters = Voters::new(&cluster.manifest.nodes);
        Self { chain, cluster, recorder, nodes, disk: Mutex::new(()), sources: Mutex::new(()), voters }
    }

    pub async fn run(&self, lane: &Lane, mut rng: StdRng) -> Result<()> {
        sleep(Duration::from_secs_f64(lane.after)).await;
        for action in lane.faults.iter().cycle().take(lane.times.unwrap_or(lane.faults.len())) {
            let lasts = Duration::from_secs_f64(rng.random_range(lane.lasts.0..=lane.lasts.1));
            let aim = *lane.targets.choose(&mut rng).expect("a lane has targets");
            if lane.before_checkpoint {
                until("a checkpoint to be imminent", || self.checkpoint_is_imminent()).await?;
            }
            let done = match action.hits_a_node() {
                true => self.strike_nodes(action, aim, lasts, &mut rng).await,
                false => self.strike_sources(action, lasts, &mut rng).await,
            };
            done.with_context(|| format!("{action:?} aimed at {aim:?}"))?;
            sleep(Duration::from_secs_f64(lane.gap)).await;
        }
        Ok(())
    }

    async fn checkpoint_is_imminent(&self) -> Result<()> {
        let rpc = self.chain.rpc();
        let published_at_head = rpc.settled().await? + corvid::CHECKPOINT_INTERVAL + SETTLING_BLOCKS;
        require(rpc.head().await?.number + IMMINENT_BLOCKS >= published_at_head, "it is not")
    }

    async fn strike_nodes(&self, action: &Action, aim: Aim, lasts: Duration, rng: &mut StdRng) -> Result<()> {
        let _one_bad_disk = if action.loses_data() { Some(self.disk.lock().await) } else { None };
        let (victims, aim, held) = self.seize(aim, rng).await;
        let from = now();
        let before: Vec<_> = victims.iter().map(|&victim| self.voters.standing(victim)).collect();
        if !matches!(action, Action::Clock(_)) {
            victims.iter().for_each(|&victim| self.voters.set(victim, Standing::Struck));
        }
        let mut notes = String::new();
        if aim == Aim::All && *action == Action::Kill {
            self.cluster.kill()?;
            sleep(lasts).await;
            self.cluster.start()?;
        } else {
            let strikes = victims.iter().map(|&victim| self.strike(action, victim, lasts, StdRng::from_rng(rng)));
            notes = futures::future::try_join_all(strikes).await?.concat();
        }
        let (who, reach) = match (aim, action) {
            (Aim::All, Action::Kill) => ("nodes", Reach::AllNodes),
            (Aim::All, _) => ("nodes", Reach::Wide),
            _ => (self.cluster.nodes[victims[0]].name.as_str(), Reach::OneNode),
        };
        self.recorder.push(Entry::Fault(Fault {
            what: format!("{action:?} {aim:?} {who}{notes}"),
            reach,
            from,
            to: now(),
        }));
        if action.loses_data() {
            until(&format!("{who} to recover its data"), || super::recovered(self.cluster, victims[0])).await?;
        }
        for (&victim, before) in victims.iter().zip(before) {
            let has_restarted = *action == Action::Kill || action.loses_data();
            self.voters.set(victim, before.filter(|_| !has_restarted).unwrap_or(Standing::Starting(now())));
        }
        drop(held);
        Ok(())
    }

    /// Picks the victims and keeps other lanes off them. Also returns the aim that was achieved.
    async fn seize(&self, aim: Aim, rng: &mut StdRng) -> (Vec<usize>, Aim, Vec<MutexGuard<'_, ()>>) {
        if aim == Aim::All {
            let mut held = Vec::new();
            for node in &self.nodes {
                held.push(node.lock().await);
            }
            return ((0..held.len()).collect(), aim, held);
        }
        let aimed = || async {
            let status = self.cluster.status().await?;
            let name = if aim == Aim::Leader { status.leader } else { status.tip_owner };
            let victim = self.cluster.nodes.iter().position(|node| Some(&node.name) == name.as_ref());
            let victim = victim.context("nobody has that role")?;
            Ok((victim, self.nodes[victim].try_lock()?))
        };
        if aim != Aim::Random
            && let Ok((victim, held)) = within(AIM_LIMIT, "the target", aimed).await
        {
            return (vec![victim], aim, vec![held]);
        }
        let mut order: Vec<_> = (0..self.nodes.len()).collect();
        order.shuffle(rng);
        let (held, first, _) = futures::future::select_all(order.iter().map(|&n| Box::pin(self.nodes[n].lock()))).await;
        (vec![order[first]], Aim::Random, vec![held])
    }

    /// Returns details worth recording.
    async fn strike(&self, action: &Action, victim: usize, lasts: Duration, mut rng: StdRng) -> Result<String> {
        let Node { process, dir, .. } = &self.cluster.nodes[victim];
        match *action {
            Action::Kill | Action::Wipe => {
                process.kill();
                if *action == Action::Wipe {
                    block_in_place(|| machine::wipe(dir))?;
                }
                sleep(lasts).await;
                process.start()?;
            }
            Action::Pause => {
                process.signal("STOP")?;
                sleep(lasts).await;
                process.signal("CONT")?;
            }
            Action::OlderDisk => {
                process.signal("STOP")?;
                let saved = block_in_place(|| machine::snapshot(dir))?;
                process.signal("CONT")?;
                sleep(lasts).await;
                process.kill();
                block_in_place(|| machine::restore(dir, &saved))?;
                process.start()?;
            }
            Action::Clock(offset) => {
                machine::set_clock(&clock_file(dir), offset)?;
                sleep(lasts).await;
                machine::set_clock(&clock_file(dir), 0)?;
            }
            Action::FlipBits(bits) => {
                let flipped = machine::flip_bits(dir, bits, &mut rng)?;
                ensure!(flipped > 0, "no file was there to be damaged");
                sleep(lasts).await;
                process.kill();
                process.start()?;
                return Ok(format!(", {flipped} flipped"));
            }
            Action::FullDisk => {
                block_in_place(|| machine::fill(dir))?;
                for _ in 0..lasts.div_duration_f64(TOP_UP_INTERVAL) as u32 {
                    sleep(TOP_UP_INTERVAL).await;
                    machine::top_up(dir)?;
                }
                machine::make_room(dir)?;
            }
            _ => {
                let flows = self.flows(action, victim, &mut rng);
                let cuts = block_in_place(|| flows.into_iter().map(Flow::cut).collect::<Result<Vec<_>>>())?;
                sleep(lasts).await;
                block_in_place(|| cuts.into_iter().try_for_each(Cut::mend))?;
            }
        }
        Ok(String::new())
    }

    fn flows(&self, action: &Action, victim: usize, rng: &mut StdRng) -> Vec<Flow> {
        let mut others: Vec<_> = (0..self.nodes.len()).filter(|&node| node != victim).collect();
        if *action == Action::Split {
            others = others.choose_multiple(rng, 1).copied().collect();
        }
        let packets = |from, to| Flow { from, to, port: None };
        let calls = |from, to: usize| Flow { from, to, port: Some(self.cluster.nodes[to].peer_port) };
        let flows = |other| match action {
            Action::Mute => vec![packets(victim, other)],
            Action::Deaf => vec![calls(other, victim)],
            Action::Dumb => vec![calls(victim, other)],
            _ => vec![packets(victim, other), packets(other, victim)],
        };
        others.into_iter().flat_map(flows).collect()
    }

    async fn strike_sources(&self, action: &Action, lasts: Duration, rng: &mut StdRng) -> Result<()> {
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
            return self.release(Vec::new(), events).await;
        }
        let settled = || async { require(rpc.settled().await? >= block, "it is not settled") };
        let mut absent = Vec::new();
        let hold = async {
            until("the incomplete block to settle", settled).await?;
            let real: Vec<_> = rpc.logs(block..=block).await?.iter().map(|log| log.position()).collect();
            absent.extend(events.extract_if(.., |event| !real.contains(event)));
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
