//! Many light nodes that mirror the ledger, and the judge of whether every node keeps up with it.
//!
//! It counts in the ledger's revisions and not in seconds, since a starved machine slows the ledger down as well.

use crate::client::Client;
use crate::cluster::Cluster;
use crate::record::{Time, now};
use crate::wait::until;
use anyhow::{Result, bail, ensure};
use futures::future::try_join_all;
use parking_lot::Mutex;
use rand::prelude::*;
use serde::Deserialize;
use std::{convert::Infallible, fmt::Write, sync::Arc, time::Duration};
use tokio::{task::JoinSet, time::sleep};

/// Between one node's answer and the next question to it.
const QUESTION_PAUSE: Duration = Duration::from_millis(500);

/// The most wallets in one import, and so in one fund.
const FUND_WALLETS: usize = 1_000_000;

/// A new generation's revisions begin further on than this.
const GENERATION_LEAP: u64 = 1 << 31;

/// How many of the refusals a failure spells out.
const REFUSALS_SHOWN: usize = 5;

#[derive(Clone, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Crowd {
    pub count: usize,
    /// Each one's options, as in `init --node`.
    pub options: String,
    /// The share of the cores that it may use, so that it does not starve the members. By default it has them all.
    pub cores: Option<f64>,
    /// Imported before the first fault. Each adds about 24 bytes to the ledger's state.
    #[serde(default)]
    pub wallets: usize,
    /// How far the ledger may go on while a node that no fault holds confirms nothing.
    pub most_behind: u64,
    /// Whether a healthy node may refuse a question within that, as it will on a starved machine.
    #[serde(default)]
    pub may_refuse: bool,
}

#[derive(Clone, Copy, Debug, Default, PartialEq)]
struct Record {
    is_struck: bool,
    /// Counts its faults, so that a question which one overlaps is not held against it.
    faults: usize,
    /// Whether it has answered since its last fault.
    is_healthy: bool,
    /// The ledger's progress at its last answer, or at the end of its last fault.
    since: u64,
}

#[derive(Default)]
struct Tally {
    nodes: Vec<Record>,
    /// The highest that any node has confirmed.
    revision: u64,
    /// How many revisions that has passed.
    progress: u64,
    answers: usize,
    slowest: Time,
    furthest_behind: u64,
    refusals: Vec<String>,
}

impl Tally {
    /// Takes the `reply` to a question that was `sent` when `node` had the record `before`. Gives how far it is behind.
    fn note(&mut self, node: usize, before: Record, sent: Time, reply: Result<u64, String>) -> u64 {
        let step = reply.as_ref().map_or(0, |revision| revision.saturating_sub(self.revision));
        self.revision += step;
        self.progress += if step < GENERATION_LEAP { step } else { 0 };
        let record = &mut self.nodes[node];
        if before.is_struck || record.faults != before.faults {
            return 0;
        }
        self.furthest_behind = self.furthest_behind.max(self.progress - record.since);
        match reply {
            Ok(_) => {
                self.slowest = self.slowest.max(if record.is_healthy { now() - sent } else { 0.0 });
                (record.is_healthy, record.since, self.answers) = (true, self.progress, self.answers + 1);
            }
            Err(refusal) => self.refusals.extend(record.is_healthy.then_some(refusal)),
        }
        self.progress - record.since
    }

    fn set_struck(&mut self, node: usize, is_struck: bool) {
        let faults = self.nodes[node].faults + 1;
        self.nodes[node] = Record { is_struck, faults, is_healthy: false, since: self.progress };
    }
}

/// Asks every query node over and over for a revision that it has confirmed.
pub struct Watch<'a> {
    crowd: &'a Crowd,
    cluster: &'a Cluster,
    tally: Arc<Mutex<Tally>>,
}

impl<'a> Watch<'a> {
    pub fn new(crowd: &'a Crowd, cluster: &'a Cluster) -> Self {
        let tally = Tally { nodes: vec![Record::default(); cluster.nodes.len()], ..Tally::default() };
        Self { crowd, cluster, tally: Arc::new(tally.into()) }
    }

    pub fn set_struck(&self, victims: &[usize], is_struck: bool) {
        victims.iter().for_each(|&victim| self.tally.lock().set_struck(victim, is_struck));
    }

    /// Grows the state once all nodes have started, and then runs `faults`. It fails as soon as a node stays behind.
    pub async fn during(&self, faults: impl Future<Output = Result<()>>) -> Result<()> {
        let clients = self.cluster.nodes.iter().filter_map(|node| node.client.as_ref());
        let revisions = try_join_all(clients.map(|client| until("a node to start", || client.revision()))).await?;
        self.tally.lock().revision = revisions.into_iter().max().unwrap_or_default();
        let mut askers = JoinSet::new();
        for (nth, node) in self.cluster.nodes.iter().enumerate() {
            let ask = |client| keep_asking(self.tally.clone(), nth, node.name.clone(), client, self.crowd.most_behind);
            node.client.clone().into_iter().for_each(|client| drop(askers.spawn(ask(client))));
        }
        let have_recovered = || async {
            let tally = self.tally.lock();
            let mut nodes = self.cluster.nodes.iter().zip(&tally.nodes);
            let late = nodes.find(|(node, record)| node.client.is_some() && !record.is_healthy);
            late.map_or(Ok(()), |(node, _)| bail!("{} has not", node.name))
        };
        let trial = async {
            import(&self.cluster.clients, self.crowd.wallets).await?;
            faults.await?;
            until("every node to answer again", have_recovered).await
        };
        tokio::select! {
            ended = trial => ended?,
            Some(behind) = askers.join_next() => match behind?? {},
        }
        let refusals = &self.tally.lock().refusals;
        let first = refusals[..refusals.len().min(REFUSALS_SHOWN)].join("; ");
        ensure!(self.crowd.may_refuse || refusals.is_empty(), "healthy nodes refused {}: {first}", refusals.len());
        Ok(())
    }

    pub fn summary(&self) -> String {
        let Tally { nodes, progress, answers, slowest, furthest_behind, refusals, .. } = &*self.tally.lock();
        format!(
            "{} nodes and {progress} revisions: {answers} answers, {} refusals by healthy nodes, whose slowest answer \
             took {slowest:.1} s; at most {furthest_behind} revisions passed without an answer\n",
            nodes.len(),
            refusals.len()
        )
    }
}

async fn keep_asking(
    tally: Arc<Mutex<Tally>>,
    node: usize,
    name: String,
    client: Client,
    most_behind: u64,
) -> Result<Infallible> {
    loop {
        sleep(QUESTION_PAUSE.mul_f64(0.5 + rand::random::<f64>())).await;
        let (before, sent) = (tally.lock().nodes[node], now());
        // A connection to a silent node would hold up the first question after its fault.
        if before.is_struck {
            continue;
        }
        let reply = client.revision().await.map_err(|error| format!("{name} at {sent:.3}: {error:#}"));
        let behind = tally.lock().note(node, before, sent, reply.clone());
        let state = if before.is_healthy { "healthy" } else { "recovering" };
        ensure!(behind <= most_behind, "{name}, {state}, confirmed nothing for {behind} revisions: {reply:?}");
    }
}

/// Imports so many new wallets, through any of `clients` that takes them.
pub async fn import(clients: &[Client], wallets: usize) -> Result<()> {
    for start in (0..wallets).step_by(FUND_WALLETS) {
        let (fund, mut file) = (rand::random::<u32>(), "fund,wallet\n".to_owned());
        for _ in start..wallets.min(start + FUND_WALLETS) {
            writeln!(file, "f{fund},{}", const_hex::encode_prefixed(rand::random::<[u8; 20]>()))?;
        }
        let attempt = || async {
            let client = clients.choose(&mut rand::rng()).expect("a query node is spared");
            client.upload("/v1/funds", &[], file.clone().into()).await?.ok()
        };
        until("an import", attempt).await?;
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_node_is_behind_by_what_others_confirmed_since_its_last_answer_or_fault() {
        let mut tally = Tally { nodes: vec![Record::default(); 2], ..Tally::default() };
        let ask = |tally: &mut Tally, node: usize, reply: Option<u64>| {
            tally.note(node, tally.nodes[node], now(), reply.ok_or_else(String::new))
        };
        assert_eq!([(0, Some(5)), (1, Some(9)), (0, None)].map(|(node, it)| ask(&mut tally, node, it)), [0, 0, 4]);
        assert_eq!(tally.refusals.len(), 1);
        let before = tally.nodes[0];
        tally.set_struck(0, true);
        ask(&mut tally, 1, Some(50));
        tally.set_struck(0, false);
        assert_eq!(tally.note(0, before, now(), Err(String::new())), 0);
        assert_eq!([(1, Some(70)), (0, None), (0, Some(70))].map(|(node, it)| ask(&mut tally, node, it)), [0, 20, 0]);
        assert_eq!([(1, Some(1 << 32)), (0, Some(1 << 32))].map(|(node, it)| ask(&mut tally, node, it)), [0, 0]);
        assert_eq!(tally.furthest_behind, 41);
        assert_eq!(tally.refusals.len(), 1);
    }
}
