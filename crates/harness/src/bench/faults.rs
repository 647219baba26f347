//! What a node or a zone that fails does to the latency of all other nodes.

use super::{breakdown, measure, sleep};
use crate::check::Latency;
use crate::cluster::{Cluster, Node, kill_together, slow_down};
use crate::load::{Plan, Target};
use crate::oracle::Oracle;
use crate::record::{Exchange, exchanges, now};
use crate::wait::until;
use anyhow::{Context, Result};
use clap::ValueEnum;
use rand::seq::IteratorRandom;

/// The load runs for so many seconds before a fault, and after its end.
const MARGIN_SECONDS: u64 = 3;

#[derive(Clone, Copy, Debug, ValueEnum)]
pub enum Fault {
    Kill,
    Pause,
    /// It runs a tenth of the time.
    Slow,
}

#[derive(Clone, Copy, Debug, PartialEq, ValueEnum)]
pub enum Victim {
    Leader,
    TipOwner,
    /// A node that is neither.
    Other,
    /// Every node of the leader's zone.
    Zone,
}

pub struct Bench<'a> {
    pub cluster: &'a Cluster,
    pub oracle: &'a Oracle,
    pub target: &'a Target,
    /// The nodes take these in turn.
    pub zones: usize,
    pub seconds: u64,
    pub has_timeline: bool,
    pub is_timed: fn(&Exchange) -> bool,
}

impl Bench<'_> {
    /// The victims are asked too, but their answers are only checked, and not timed.
    pub async fn run(&self, plan: &Plan, fault: Fault, victim: Victim) -> Result<()> {
        let victims = until("every node to be ready", || self.choose(victim)).await?;
        let (mut began, mut status) = (0.0, None);
        let spared =
            self.cluster.clients.iter().find(|client| !is_of(&victims, client.url())).context("no node is spared")?;
        let striking = async {
            sleep(MARGIN_SECONDS).await?;
            began = now();
            tokio::select! {
                struck = strike(fault, &victims) => struck?,
                _ = async { (sleep(self.seconds).await, status = spared.status().await.ok()) } => {}
            }
            victims.iter().try_for_each(|node| node.process.signal("CONT"))?;
            self.cluster.start()?;
            sleep(MARGIN_SECONDS).await
        };
        let entries = measure(plan, self.target, self.oracle, striking).await?;
        let timed = exchanges(&entries).filter(|it| (self.is_timed)(it) && !is_of(&victims, &it.url));
        let (before, after): (Vec<_>, Vec<_>) = timed.partition(|it| it.received < began);
        println!("{fault:?} {victim:?}: {}", Vec::from_iter(victims.iter().map(|node| &*node.name)).join(" "));
        println!("  before: {}", Latency::of(before.into_iter()));
        println!("  since: {}", Latency::of(after.iter().copied()));
        breakdown::time_spent(&after);
        breakdown::worst_second(&after, began);
        breakdown::unanswered(after.iter().copied());
        if self.has_timeline {
            breakdown::by_second(&after, began);
        }
        let roles = status.map(|status| [status.leader, status.tip_owner]).unwrap_or_default();
        let [leader, tip_owner] = roles.map(|name| name.unwrap_or_else(|| "nobody".into()));
        println!("  at its end {leader} led, and {tip_owner} owned the tip");
        Ok(())
    }

    async fn choose(&self, victim: Victim) -> Result<Vec<&Node>> {
        for client in &self.cluster.clients {
            client.get("/readyz", &[]).await?.ok()?;
        }
        let (status, nodes) = (self.cluster.status().await?, &self.cluster.nodes);
        let place = |name: Option<String>| nodes.iter().position(|node| Some(&node.name) == name.as_ref());
        let (leader, tip_owner) = place(status.leader).zip(place(status.tip_owner)).context("a role is vacant")?;
        let others = (0..nodes.len()).filter(|nth| ![leader, tip_owner].contains(nth));
        Ok(match victim {
            Victim::Leader => vec![&nodes[leader]],
            Victim::TipOwner => vec![&nodes[tip_owner]],
            Victim::Other => vec![&nodes[others.choose(&mut rand::rng()).context("every node has a role")?]],
            Victim::Zone => nodes.iter().skip(leader % self.zones).step_by(self.zones).collect(),
        })
    }
}

fn is_of(nodes: &[&Node], url: &str) -> bool {
    nodes.iter().flat_map(|node| &node.client).any(|client| client.url() == url)
}

/// It returns only if it fails.
async fn strike(fault: Fault, victims: &[&Node]) -> Result<()> {
    match fault {
        Fault::Kill => kill_together(victims.iter().copied())?,
        Fault::Pause => victims.iter().try_for_each(|node| node.process.signal("STOP"))?,
        Fault::Slow => slow_down(victims).await?,
    }
    std::future::pending().await
}
