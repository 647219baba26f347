//! Carries out a scenario's lanes: it picks each fault's victims, and keeps the faults within the fault model.

use super::archive::Archive;
use super::checker::Checker;
use super::crowd::{self, Watch};
use super::file::{Action, Aim, Lane, Scenario, Service};
use super::network::{self, Cut};
use super::succession::Succession;
use super::voters::{Standing, Voters};
use super::{node_faults, service};
use crate::chain::Chain;
use crate::client::{Client, NodeStatus};
use crate::cluster::Cluster;
use crate::record::{Entry, Fault, Reach, Recorder, now};
use crate::wait::{require, until, within};
use anyhow::{Context, Result};
use futures::future::OptionFuture;
use rand::prelude::*;
use std::time::Duration;
use tokio::sync::{Mutex, MutexGuard, Notify};
use tokio::time::sleep;

/// How long to look for the leader or tip owner before hitting a random node. Another fault may leave none.
pub const AIM_LIMIT: Duration = Duration::from_secs(3);

/// How far the head passes a checkpoint before it is published.
const SETTLING_BLOCKS: u64 = 30;

/// How many blocks before a publication a fault that is timed for it may begin.
const IMMINENT_BLOCKS: u64 = 3;

pub struct Nemesis<'a> {
    pub(super) chain: &'a Chain,
    pub(super) cluster: &'a Cluster,
    pub(super) recorder: &'a Recorder,
    pub(super) checker: Option<&'a Checker<'a>>,
    /// Only a scenario with a crowd has one.
    pub(super) watch: Option<Watch<'a>>,
    crowd_size: usize,
    archive: &'a Archive,
    succession: Option<&'a Succession<'a>>,
    settings: String,
    zones: Vec<Option<&'a str>>,
    /// Held while a node suffers a fault: each suffers one at a time.
    nodes: Vec<Mutex<()>>,
    /// Held from a loss of data until it is repaired: the fault model allows one such loss at a time.
    disk: Mutex<()>,
    /// Held by a fault that needs several locks of `nodes`, or the archive, so that no two wait for each other.
    wide: Mutex<()>,
    /// Held while a source is down or holds events back, since a control call must reach every source.
    pub(super) sources: Mutex<()>,
    pub(super) voters: Voters,
    /// Told when a fault begins.
    pub has_struck: Notify,
}

impl<'a> Nemesis<'a> {
    pub fn new(
        scenario: &'a Scenario,
        chain: &'a Chain,
        cluster: &'a Cluster,
        archive: &'a Archive,
        recorder: &'a Recorder,
        checker: Option<&'a Checker<'a>>,
        succession: Option<&'a Succession<'a>>,
    ) -> Self {
        let nodes = cluster.nodes.iter().map(|_| Mutex::new(())).collect();
        let (voters, zones) = (Voters::new(&cluster.manifest.nodes), scenario.zones());
        let (disk, wide, sources) = Default::default();
        Self {
            chain,
            cluster,
            recorder,
            checker,
            watch: scenario.crowd.as_ref().map(|crowd| Watch::new(crowd, cluster)),
            crowd_size: scenario.crowd_size(),
            archive,
            succession,
            settings: scenario.settings(),
            zones,
            nodes,
            disk,
            wide,
            sources,
            voters,
            has_struck: Notify::new(),
        }
    }

    /// A lane that runs during another's fault is given that fault's victims, and works under its locks.
    pub async fn run(&self, lane: &Lane, outer: Option<&[usize]>, mut rng: StdRng) -> Result<()> {
        sleep(Duration::from_secs_f64(lane.after)).await;
        for (action, aim) in lane.turns() {
            let lasts = Duration::from_secs_f64(rng.random_range(lane.lasts.0..=lane.lasts.1));
            let aim = aim.unwrap_or_else(|| *lane.targets.choose(&mut rng).expect("a lane has targets"));
            // There must be one of everything that has to outlive it.
            if let Some(checker) = self.checker.filter(|_| action.promise().is_some()) {
                checker.examine().await?;
            }
            if lane.before_checkpoint {
                until("a checkpoint to be imminent", || self.checkpoint_is_imminent()).await?;
            }
            self.has_struck.notify_one();
            let done = match action.hits_the_sources() {
                true => self.strike_sources(action, lasts, &mut rng).await,
                false => self.strike(lane, outer, action, aim, lasts, &mut rng).await,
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

    async fn strike(
        &self,
        lane: &Lane,
        outer: Option<&[usize]>,
        action: &Action,
        aim: Aim,
        lasts: Duration,
        rng: &mut StdRng,
    ) -> Result<()> {
        let loses_data = action.loses_data() || lane.meanwhile.as_ref().is_some_and(|it| it.uses(&Action::loses_data));
        let has_no_victim =
            action.hits_the_archive() || action.changes_members() || matches!(action, Action::Import(_));
        let is_wide = aim.is_wide() || has_no_victim || lane.meanwhile.is_some();
        let disk = OptionFuture::from((loses_data && outer.is_none()).then(|| self.disk.lock())).await;
        let _wide = OptionFuture::from((is_wide && outer.is_none()).then(|| self.wide.lock())).await;
        let taken = outer.unwrap_or_default();
        // A cluster that is still starting cannot get ready during an outage of its archive.
        if lane.with_inner().any(|lane| lane.serves.is_some()) {
            service::await_slack(&self.spared(taken), outer.is_some()).await?;
        }
        let (victims, aim, _held) =
            if has_no_victim { (Vec::new(), aim, Vec::new()) } else { self.seize(aim, taken, rng).await };
        let from = now();
        let before: Vec<_> = victims.iter().map(|&victim| self.voters.standing(victim)).collect();
        if !matches!(action, Action::Clock(_)) {
            victims.iter().for_each(|&victim| self.voters.set(victim, Standing::Struck));
        }
        let struck = [taken, &victims].concat();
        let inner = lane.meanwhile.as_ref().map(|inner| (inner, StdRng::from_rng(rng)));
        self.watch.iter().for_each(|watch| watch.set_struck(&victims, true));
        let silences = victims.iter().filter(|_| lane.silent).map(|&victim| network::silence(victim));
        let silences = silences.collect::<Result<Vec<_>>>()?;
        let hold = async {
            sleep(lasts).await;
            if let Some((inner, rng)) = inner {
                Box::pin(self.run(inner, Some(&struck), rng)).await?;
            }
            OptionFuture::from(lane.serves.map(|service| self.await_service(service, action, &struck)))
                .await
                .transpose()?;
            silences.into_iter().try_for_each(Cut::mend)
        };
        let what = if action.hits_the_archive() {
            self.archive.strike(action, hold).await.map(|()| action.name())?
        } else if let Some(succession) = self.succession.filter(|_| action.changes_members()) {
            tokio::try_join!(succession.replace(self.cluster, *action == Action::ReplaceDead), hold)?;
            action.name()
        } else if let Action::Import(wallets) = *action {
            let named = self.spared(taken).into_iter().take(self.nodes.len() - self.crowd_size);
            crowd::import(&Vec::from_iter(named.cloned()), wallets).await?;
            hold.await.map(|()| action.name())?
        } else if *action == Action::TotalLoss {
            self.cluster.lose_everything(self.chain).await?;
            hold.await?;
            self.cluster.restore(self.chain, |restore| self.archive.name_in(restore)).await?;
            self.cluster.configure(&self.settings)?;
            self.cluster.start().map(|()| action.name())?
        } else {
            let names: Vec<&str> = victims.iter().map(|&victim| &*self.cluster.nodes[victim].name).collect();
            let striking =
                node_faults::strike(action, self.cluster, self.archive, &victims, hold, StdRng::from_rng(rng));
            let notes = striking.await.with_context(|| format!("it struck {}", names.join(" ")))?;
            format!("{action:?} {aim:?} {}{notes}", names.join(" "))
        };
        self.watch.iter().for_each(|watch| watch.set_struck(&victims, false));
        let reach = match (aim, action) {
            _ if has_no_victim => Reach::Wide,
            (Aim::All, Action::Kill) => Reach::AllNodes,
            (Aim::All | Aim::Most | Aim::Crowd(_), _) => Reach::Wide,
            (Aim::Zone | Aim::LeadersZone, _) => Reach::OneZone,
            _ => Reach::OneNode,
        };
        self.recorder.push(Entry::Fault(Fault { what: what.clone(), reach, from, to: now() }));
        if disk.is_some() {
            for &victim in &victims {
                until(&format!("recovery from {what}"), || super::recovered(self.cluster, victim)).await?;
            }
            if action.hits_the_archive() {
                self.await_service(Service::Everything, action, &[]).await?;
            }
        }
        for (&victim, before) in victims.iter().zip(before) {
            let has_restarted = *action == Action::Kill || action.loses_data();
            self.voters.set(victim, before.filter(|_| !has_restarted).unwrap_or(Standing::Starting(now())));
        }
        Ok(())
    }

    /// The query nodes that are not `struck`.
    fn spared(&self, struck: &[usize]) -> Vec<&Client> {
        let spared = self.cluster.nodes.iter().enumerate().filter(|(nth, _)| !struck.contains(nth));
        spared.filter_map(|(_, node)| node.client.as_ref()).collect()
    }

    /// Waits until each query node but the `struck` gives that service.
    async fn await_service(&self, wanted: Service, action: &Action, struck: &[usize]) -> Result<()> {
        let clients = self.spared(struck);
        let is_archive_blamed = wanted == Service::Answers && *action == Action::ArchiveGone;
        service::demand(wanted, is_archive_blamed, &clients, self.chain, self.recorder).await.context("while it lasted")
    }

    /// Picks victims who are not `taken`, and keeps other lanes off them. Also returns the aim that was achieved.
    async fn seize(&self, aim: Aim, taken: &[usize], rng: &mut StdRng) -> (Vec<usize>, Aim, Vec<MutexGuard<'_, ()>>) {
        let mut free: Vec<usize> = (0..self.nodes.len()).filter(|node| !taken.contains(node)).collect();
        let holder = || async {
            let status = self.cluster.status().await?;
            let follows = |it: &NodeStatus| it.voter == Some(true) && status.leader.iter().any(|name| *name != it.name);
            let name = match aim {
                Aim::TipOwner => status.tip_owner,
                Aim::Follower => status.nodes.into_iter().rfind(follows).map(|node| node.name),
                _ => status.leader,
            };
            let victim = self.cluster.nodes.iter().position(|node| Some(&node.name) == name.as_ref());
            victim.context("nobody has that role")
        };
        let aimed = || async {
            let victim = holder().await?;
            Ok((victim, self.nodes[victim].try_lock()?))
        };
        if matches!(aim, Aim::Leader | Aim::Follower | Aim::TipOwner)
            && let Ok((victim, held)) = within(AIM_LIMIT, "the target", aimed).await
        {
            return (vec![victim], aim, vec![held]);
        }
        if aim != Aim::All {
            free.shuffle(rng);
        }
        match aim {
            Aim::All => {}
            Aim::Crowd(count) => {
                free.retain(|&node| node >= self.nodes.len() - self.crowd_size);
                free.truncate(count);
            }
            Aim::Node(nth) => free.retain(|&node| node + 1 == nth),
            Aim::Most => free.truncate(self.nodes.len() / 2 + 1),
            Aim::Zone | Aim::LeadersZone => {
                let leader =
                    OptionFuture::from((aim == Aim::LeadersZone).then(|| within(AIM_LIMIT, "a leader", holder)));
                let one = leader.await.and_then(Result::ok).filter(|it| free.contains(it)).unwrap_or(free[0]);
                free.retain(|&node| self.zones[node] == self.zones[one]);
            }
            _ => {
                let locks = free.iter().map(|&node| Box::pin(self.nodes[node].lock()));
                let (held, first, _) = futures::future::select_all(locks).await;
                return (vec![free[first]], Aim::Random, vec![held]);
            }
        }
        free.sort_unstable();
        let mut held = Vec::new();
        for &node in &free {
            held.push(self.nodes[node].lock().await);
        }
        (free, aim, held)
    }
}
