//! Choosing the copy set of a write, by asking a few stores for their loads, and telling the ledger this store's capacity.

use crate::calls::AskLoad;
use crate::disk::Disk;
use crate::load::Load;
use crate::node::Local;
use crate::placement::{CopySet, copy_sets, includes, names};
use crate::put::BULK_PATIENCE;
use futures::future::join_all;
use jobs::rendezvous_hash;
use ledger::{Command, Epoch, Node, NodeName, Nodes};
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;
use tokio::time::{Instant, sleep, timeout_at};

/// A large write chooses from up to this many of its writer's own sets, and as many others.
const SETS_ASKED: usize = 2;

/// What speaks against a set that the writer is not in, in seconds. It takes three uploads in place of two, and
/// at a lower cost those crowd the links and lengthen the waits that they were to avoid.
const DETOUR_COST: f64 = 4.0;

/// How long a write waits for the loads of other sets. It leaves time for a distant store, and is little beside the write.
///
/// The writer's own partners get [`BULK_PATIENCE`]: one that is merely busy must not cause a detour, which adds to the load.
const SURVEY_PATIENCE: Duration = Duration::from_millis(200);

/// A chosen set stands for this long and this many writes, unless it meets trouble. Most writes then wait for no answers,
/// and a node keeps connections to few others.
const CHOICE_TIME: Duration = Duration::from_secs(5);
const CHOICE_WRITES: u32 = 8;

/// How long the question stands, so that a slow handshake still ends in a connection for next time.
const ASK_TIMEOUT: Duration = Duration::from_secs(3);

/// The cost in seconds of a store that is silent or full. It outweighs any wait.
const UNFIT_COST: f64 = 1e6;

/// The ledger is told a capacity that differs from its own by this share and by this much. Each telling is an entry.
const CAPACITY_SHARE: u64 = 32;
const CAPACITY_BYTES: u64 = 64 << 20;
const CAPACITY_INTERVAL: Duration = Duration::from_secs(5);

pub(crate) struct Choice {
    set: Vec<NodeName>,
    at: Instant,
    writes: u32,
}

impl Local {
    /// The set for a small write. It stays the same while its stores are well, so their connections stay open.
    pub fn usual_set(&self) -> Vec<NodeName> {
        let nodes = self.ledger.view().nodes.clone();
        self.fit_sets(&nodes, 0).first().map_or(Vec::new(), |set| names(set).cloned().collect())
    }

    /// The set whose stores were lately best placed to take `bytes`, of a few that depend on `lease`.
    pub async fn choose_set(&self, lease: Epoch, bytes: u64) -> Vec<NodeName> {
        let nodes = self.ledger.view().nodes.clone();
        let sets = self.fit_sets(&nodes, lease.0);
        if let Some(choice) = &mut *self.choice.lock()
            && choice.at.elapsed() < CHOICE_TIME
            && choice.writes < CHOICE_WRITES
            && sets.iter().any(|set| names(set).eq(&choice.set))
        {
            choice.writes += 1;
            return choice.set.clone();
        }
        let set = self.survey(&sets, bytes).await;
        *self.choice.lock() = Some(Choice { set: set.clone(), at: Instant::now(), writes: 1 });
        set
    }

    /// The best of the first few of this node's own `sets`, and of the others.
    async fn survey(&self, sets: &[CopySet<'_>], bytes: u64) -> Vec<NodeName> {
        let (own, others) = sets.split_at(sets.partition_point(|set| includes(set, self.name())));
        let choices: Vec<&CopySet> = own.iter().take(SETS_ASKED).chain(others.iter().take(SETS_ASKED)).collect();
        let stores: BTreeMap<_, _> =
            choices.iter().copied().flatten().map(|store| (&store.info.name, *store)).collect();
        let (partners, strangers) =
            stores.into_values().partition(|it| own.iter().any(|set| includes(set, &it.info.name)));
        let loads = if choices.len() > 1 { self.ask(partners, strangers).await } else { BTreeMap::new() };
        let cost = |set: &CopySet| {
            let of_store = |store| loads.get(store).and_then(|load: &Load| load.cost(bytes)).unwrap_or(UNFIT_COST);
            names(set).map(of_store).sum::<f64>() + if includes(set, self.name()) { 0.0 } else { DETOUR_COST }
        };
        let best = choices.into_iter().min_by(|a, b| cost(a).total_cmp(&cost(b)));
        best.map_or(Vec::new(), |set| names(set).cloned().collect())
    }

    /// The sets with the fewest stores in trouble: this node's own first, and otherwise in an order drawn from `seed`.
    fn fit_sets<'a>(&self, nodes: &'a Nodes, seed: u64) -> Vec<CopySet<'a>> {
        let mut sets = copy_sets(nodes, &BTreeSet::new());
        let is_in_trouble = |store: &&&Node| !store.takes_writes() || self.is_suspect(&store.info.name);
        let mut sets: Vec<_> = sets.drain(..).map(|set| (set.iter().filter(is_in_trouble).count(), set)).collect();
        let fewest = sets.iter().map(|(troubled, _)| *troubled).min();
        sets.retain(|(troubled, _)| Some(*troubled) == fewest);
        let seed = rendezvous_hash(seed, self.name());
        sets.sort_by_cached_key(|(_, set)| (!includes(set, self.name()), names(set).fold(seed, rendezvous_hash)));
        sets.into_iter().map(|(_, set)| set).collect()
    }

    /// The loads of those that answer in time. Strangers have for as long as partners are waited for.
    async fn ask(&self, partners: Vec<&Node>, strangers: Vec<&Node>) -> BTreeMap<NodeName, Load> {
        let slack = self.config.slack;
        let ask = |store: &Node| {
            let (peers, info) = (self.peers.clone(), store.info.clone());
            tokio::spawn(async move {
                let load = peers.call(&info.callee(), &AskLoad, ASK_TIMEOUT + slack).await.ok()?.ok()?;
                Some((info.name, load))
            })
        };
        let partners = partners.into_iter().filter(|store| store.info.name != *self.name()).map(ask);
        let (started, strangers) = (Instant::now(), strangers.into_iter().map(ask).collect());
        let mut loads = BTreeMap::new();
        for (calls, patience) in [(Vec::from_iter(partners), BULK_PATIENCE), (strangers, SURVEY_PATIENCE)] {
            let answers = join_all(calls.into_iter().map(|call| timeout_at(started + patience + slack, call))).await;
            loads.extend(answers.into_iter().filter_map(|answer| answer.ok()?.ok()?));
        }
        loads.extend(self.load().await.map(|load| (self.name().clone(), load)));
        loads
    }

    /// Keeps this store's [`Node::capacity_bytes`] and [`Node::cache_bytes`] near the truth.
    pub async fn report_capacity(&self, disk: &Disk) {
        loop {
            let (bytes, cache_bytes) = (disk.health.capacity_bytes(), self.cache_limit());
            let capacity = |node: &Node| node.capacity_bytes.filter(|_| node.cache_bytes == cache_bytes);
            let listed = self.ledger.view().nodes.get(self.name()).and_then(capacity);
            if listed.is_none_or(|listed| listed.abs_diff(bytes) > CAPACITY_BYTES.max(listed / CAPACITY_SHARE)) {
                // If it fails, the ledger's figure still differs next time.
                self.ledger.submit(Command::SetCapacity { node: self.name().clone(), bytes, cache_bytes }).await.ok();
            }
            sleep(CAPACITY_INTERVAL).await;
        }
    }
}
