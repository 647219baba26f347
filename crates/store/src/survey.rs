//! Asking other stores for their loads: a few before each large write, and all of them in turn for their capacities.

use crate::calls::AskLoad;
use crate::disk::Disk;
use crate::load::Load;
use crate::node::Local;
use crate::placement::{Ring, lot};
use futures::future::join_all;
use ledger::{Epoch, Node, NodeName};
use std::collections::BTreeMap;
use std::time::Duration;
use tokio::time::{sleep, timeout};

/// The rings that a write chooses from. Two gave longer waits, and eight no shorter ones.
const RINGS_ASKED: usize = 4;

/// How long a write waits for loads. It leaves time for a distant store, and is little beside the write itself.
const SURVEY_PATIENCE: Duration = Duration::from_millis(200);

/// How long the question stands, so that a slow handshake still ends in a connection for next time.
const ASK_TIMEOUT: Duration = Duration::from_secs(3);

/// The cost in seconds of a store that is silent or full. It outweighs any wait.
const UNFIT_COST: f64 = 1e6;

/// The census asks this many stores and then rests, so that a large cluster's handshakes are spread out.
const CENSUS_STORES: usize = 16;
const CENSUS_REST: Duration = Duration::from_secs(2);

/// The bytes that each store can hold. One that did not answer is absent.
pub(crate) type Capacities = BTreeMap<NodeName, u64>;

impl Local {
    /// The ring whose stores are best placed to take `bytes` now, of a few that depend on `lease`.
    pub async fn choose_ring(&self, lease: Epoch, bytes: u64) -> Ring {
        let nodes = self.ledger.view().nodes.clone();
        let mut rings = Ring::all(&nodes);
        let turn = lot(lease.0, self.name()) as usize % rings.len();
        rings.rotate_left(turn);
        let partners = |ring: Ring| {
            let stores = ring.first_choice(self.name(), &nodes).into_iter();
            stores.filter(|store| store.info.name != *self.name()).map(|store| (&store.info.name, store)).collect()
        };
        let choices: Vec<(Ring, BTreeMap<&NodeName, &Node>)> =
            rings.into_iter().take(RINGS_ASKED).map(|ring| (ring, partners(ring))).collect();
        let stores: BTreeMap<&NodeName, &Node> = choices.iter().flat_map(|(_, stores)| stores.clone()).collect();
        if stores.len() == choices[0].1.len() {
            return choices[0].0;
        }
        let loads = self.ask(stores.into_values(), SURVEY_PATIENCE).await;
        let cost = |store: &&NodeName| {
            let load = loads.get(*store).filter(|_| !self.is_suspect(store));
            load.and_then(|load| load.cost(bytes)).unwrap_or(UNFIT_COST)
        };
        let costs = choices.iter().map(|(ring, stores)| (*ring, stores.keys().map(cost).sum::<f64>()));
        costs.min_by(|a, b| a.1.total_cmp(&b.1)).expect("there are rings").0
    }

    /// Keeps [`Local::capacities`] up to date. It is replaced whole, since balance compares a store with all others.
    pub async fn take_census(&self, disk: &Disk) {
        loop {
            let nodes = self.ledger.view().nodes.clone();
            let mut stores: Vec<&Node> = nodes.iter().filter(|node| node.info.roles.store && node.health.up).collect();
            stores.retain(|store| store.info.name != *self.name());
            stores.sort_by_cached_key(|store| lot(lot(0, self.name()), &store.info.name));
            let mut capacities = Capacities::from([(self.name().clone(), disk.health.capacity_bytes())]);
            for (nth, stores) in stores.chunks(CENSUS_STORES).enumerate() {
                if nth > 0 {
                    sleep(CENSUS_REST).await;
                }
                let loads = self.ask(stores.iter().copied(), ASK_TIMEOUT).await;
                capacities.extend(loads.into_iter().map(|(store, load)| (store, load.capacity_bytes)));
            }
            *self.capacities.lock() = capacities;
            sleep(CENSUS_REST).await;
        }
    }

    /// The loads of those that answer within `patience`.
    async fn ask(&self, stores: impl Iterator<Item = &Node>, patience: Duration) -> BTreeMap<NodeName, Load> {
        let mut answers = Vec::new();
        for store in stores {
            let (peers, info) = (self.peers.clone(), store.info.clone());
            let call = tokio::spawn(async move {
                let load = peers.call(&info.address, &AskLoad, ASK_TIMEOUT).await.ok()?.ok()?;
                Some((info.name, load))
            });
            answers.push(timeout(patience, call));
        }
        join_all(answers).await.into_iter().filter_map(|answer| answer.ok()?.ok()?).collect()
    }
}
