//! Choosing the copy set of a write, by asking a few stores for their loads, and telling the ledger this store's capacity.

use crate::calls::AskLoad;
use crate::disk::Disk;
use crate::load::Load;
use crate::node::Local;
use crate::placement::{CopySet, copy_sets, includes, lot, names};
use crate::put::BULK_PATIENCE;
use futures::future::join_all;
use ledger::{Command, Epoch, Node, NodeName, Nodes};
use std::collections::{BTreeMap, BTreeSet};
use std::sync::{Arc, Weak};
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

/// A survey stands for this long and this many writes. Most writes then wait for no answers, and a node keeps connections
/// to few others.
const RANKING_TIME: Duration = Duration::from_secs(5);
const RANKING_WRITES: u32 = 8;

/// How long the question stands, so that a slow handshake still ends in a connection for next time.
const ASK_TIMEOUT: Duration = Duration::from_secs(3);

/// The cost in seconds of a store that is silent or full. It outweighs any wait.
const UNFIT_COST: f64 = 1e6;

/// The ledger is told a capacity that differs from its own by this share and by this much. Each telling is an entry.
const CAPACITY_SHARE: u64 = 32;
const CAPACITY_BYTES: u64 = 64 << 20;
const CAPACITY_INTERVAL: Duration = Duration::from_secs(5);

/// Where a node's large writes go.
#[derive(Default)]
pub(crate) struct Ranking {
    /// Each with its cost.
    sets: Vec<(f64, Destination)>,
    /// Until when they stand, and for how many more writes.
    until: Option<Instant>,
    writes_left: u32,
    /// The sets that writes are under way to, among others.
    used: Vec<Weak<[NodeName]>>,
}

/// A copy set. A write counts as under way for as long as it holds this.
pub(crate) type Destination = Arc<[NodeName]>;

impl Ranking {
    /// The cheapest that is still `fit`. The path to a store may be slower than the store, and only the writer sees that.
    /// So its own writes count against their sets: one for each of its `cores` as much as a detour.
    fn take(&mut self, fit: impl Fn(&[NodeName]) -> bool, cores: usize) -> Option<Destination> {
        self.used.retain(|set| set.strong_count() > 0);
        let writes = |set: &Destination| self.used.iter().filter(|it| it.upgrade().as_ref() == Some(set)).count();
        let sets = self.sets.iter().filter(|(_, set)| fit(set));
        let costs = sets.map(|(cost, set)| (cost + DETOUR_COST * writes(set) as f64 / cores as f64, set));
        let (_, set) = costs.min_by(|a, b| a.0.total_cmp(&b.0))?;
        let write = Destination::from(&**set);
        self.used.push(Arc::downgrade(&write));
        self.writes_left = self.writes_left.saturating_sub(1);
        Some(write)
    }

    fn stands(&self) -> bool {
        self.writes_left > 0 && self.until.is_some_and(|until| Instant::now() < until)
    }
}

impl Local {
    /// The set for a small write. It stays the same while its stores are well, so their connections stay open.
    pub fn usual_set(&self) -> Destination {
        let nodes = self.ledger.view().nodes.clone();
        self.fit_sets(&nodes, 0).first().map_or_else(Destination::default, |set| names(set).cloned().collect())
    }

    /// The set for a large write, of a few that depend on `lease`.
    pub async fn choose_set(&self, lease: Epoch, bytes: u64) -> Destination {
        let nodes = self.ledger.view().nodes.clone();
        let sets = self.fit_sets(&nodes, lease.0);
        let is_fit = |stores: &[NodeName]| sets.iter().any(|set| names(set).eq(stores));
        let cores = std::thread::available_parallelism().map_or(1, usize::from);
        if let Some(set) = Some(self.ranking.lock()).filter(|it| it.stands()).and_then(|mut it| it.take(is_fit, cores))
        {
            return set;
        }
        let ranked = self.survey(&sets, bytes).await;
        let mut ranking = self.ranking.lock();
        (ranking.sets, ranking.until, ranking.writes_left) =
            (ranked, Some(Instant::now() + RANKING_TIME), RANKING_WRITES);
        ranking.take(is_fit, cores).unwrap_or_default()
    }

    /// The first few of this node's own `sets` and of the others, with what speaks against sending them `bytes`.
    async fn survey(&self, sets: &[CopySet<'_>], bytes: u64) -> Vec<(f64, Destination)> {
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
        choices.into_iter().map(|set| (cost(set), names(set).cloned().collect())).collect()
    }

    /// The sets with the fewest stores in trouble: this node's own first, and otherwise in an order drawn from `seed`.
    fn fit_sets<'a>(&self, nodes: &'a Nodes, seed: u64) -> Vec<CopySet<'a>> {
        let mut sets = copy_sets(nodes, &BTreeSet::new());
        let is_in_trouble = |store: &&&Node| !store.takes_writes() || self.is_suspect(&store.info.name);
        let mut sets: Vec<_> = sets.drain(..).map(|set| (set.iter().filter(is_in_trouble).count(), set)).collect();
        let fewest = sets.iter().map(|(troubled, _)| *troubled).min();
        sets.retain(|(troubled, _)| Some(*troubled) == fewest);
        let seed = lot(seed, self.name());
        sets.sort_by_cached_key(|(_, set)| (!includes(set, self.name()), names(set).fold(seed, lot)));
        sets.into_iter().map(|(_, set)| set).collect()
    }

    /// The loads of those that answer in time. Strangers have for as long as partners are waited for.
    async fn ask(&self, partners: Vec<&Node>, strangers: Vec<&Node>) -> BTreeMap<NodeName, Load> {
        let ask = |store: &Node| {
            let (peers, info) = (self.peers.clone(), store.info.clone());
            tokio::spawn(async move {
                let load = peers.call(&info.address, &AskLoad, ASK_TIMEOUT).await.ok()?.ok()?;
                Some((info.name, load))
            })
        };
        let partners = partners.into_iter().filter(|store| store.info.name != *self.name()).map(ask);
        let (started, strangers) = (Instant::now(), strangers.into_iter().map(ask).collect());
        let mut loads = BTreeMap::new();
        for (calls, patience) in [(Vec::from_iter(partners), BULK_PATIENCE), (strangers, SURVEY_PATIENCE)] {
            let answers = join_all(calls.into_iter().map(|call| timeout_at(started + patience, call))).await;
            loads.extend(answers.into_iter().filter_map(|answer| answer.ok()?.ok()?));
        }
        loads.extend(self.load().await.map(|load| (self.name().clone(), load)));
        loads
    }

    /// Keeps this store's [`Node::capacity_bytes`] near the truth.
    pub async fn report_capacity(&self, disk: &Disk) {
        loop {
            let bytes = disk.health.capacity_bytes();
            let listed = self.ledger.view().nodes.get(self.name()).and_then(|node| node.capacity_bytes);
            if listed.is_none_or(|listed| listed.abs_diff(bytes) > CAPACITY_BYTES.max(listed / CAPACITY_SHARE)) {
                // If it fails, the ledger's figure still differs next time.
                self.ledger.submit(Command::SetCapacity { node: self.name().clone(), bytes }).await.ok();
            }
            sleep(CAPACITY_INTERVAL).await;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn writes_take_turns_at_the_own_sets_and_overflow_only_while_those_have_many_under_way() {
        let sets = ["own", "second", "other"].map(|name| Destination::from([name.into()]));
        let costs = [0.0, 0.5, DETOUR_COST - 0.5];
        let mut ranking = Ranking { sets: costs.into_iter().zip(sets.clone()).collect(), ..Ranking::default() };
        let mut writes = Vec::from_iter((0..6).filter_map(|_| ranking.take(|_| true, 2)));
        assert_eq!(writes, [0, 1, 0, 1, 2, 0].map(|nth| sets[nth].clone()));
        writes.clear();
        assert_eq!(ranking.take(|_| true, 2).as_ref(), Some(&sets[0]));
        assert_eq!(ranking.take(|set| *set == *sets[2], 2).as_ref(), Some(&sets[2]));
    }
}
