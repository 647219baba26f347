//! The cluster's nodes, as the ledger lists them.

use crate::{Incarnation, NodeName, Refusal};
use imbl::{OrdMap, OrdSet};
use serde::{Deserialize, Serialize};
use std::collections::BTreeSet;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Roles {
    pub ledger: bool,
    pub worker: bool,
    pub store: bool,
    pub query: bool,
}

impl Roles {
    pub const ALL: Roles = Roles { ledger: true, worker: true, store: true, query: true };
}

/// What a node says of itself when it starts.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct NodeInfo {
    pub name: NodeName,
    /// The `host:port` at which other nodes call it.
    pub address: String,
    pub zone: Option<String>,
    pub roles: Roles,
}

impl NodeInfo {
    /// The address at which a call reaches this node, or fails.
    pub fn callee(&self) -> String {
        self.name.at(&self.address)
    }
}

impl NodeName {
    /// The same as [`NodeInfo::callee`], for a node that is thought to be at `address`.
    pub fn at(&self, address: &str) -> String {
        format!("{self}@{address}")
    }
}

/// What the leader last concluded from a node's heartbeats, and from those of the nodes that write to it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Health {
    pub up: bool,
    /// False while its disk is full, slow or failing, or writes do not reach it.
    pub writable: bool,
    /// For people to read. No decision depends on their words.
    pub problems: Vec<String>,
    pub source: SourceState,
}

impl Health {
    pub const DOWN: Health = Health { up: false, writable: false, problems: Vec::new(), source: SourceState::Unknown };

    /// Whether it is down for a reason other than silence, so that a new start is no sign of recovery.
    pub fn is_held_down(&self) -> bool {
        !self.up && !self.problems.is_empty()
    }
}

/// What a node finds of the chain's endpoints, taken together.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum SourceState {
    /// It does not watch for checkpoints, or has not listened to its endpoints for long enough.
    #[default]
    Unknown,
    /// An endpoint's newest checkpoint is the ledger's, so the settled tip can be believed.
    Current,
    /// The endpoints that answer are all behind the ledger's newest checkpoint.
    Behind,
    /// No endpoint gives a good reply. The example is only shown.
    Failing { example: String },
    /// Each endpoint has given a checkpoint once, but none has lately.
    Quiet,
}

impl SourceState {
    /// Why no new checkpoint can be had, if that is known.
    pub fn complaint(&self) -> Option<String> {
        match self {
            Self::Unknown | Self::Current | Self::Quiet => None,
            Self::Behind => Some("source: every endpoint that answers is behind the newest checkpoint seen".into()),
            Self::Failing { example } => Some(format!("source: every endpoint fails: {example}")),
        }
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Node {
    pub info: NodeInfo,
    pub incarnation: Incarnation,
    pub health: Health,
    /// An operator asked for its copies to be moved elsewhere.
    pub draining: bool,
    /// A store's number within its zone, which decides its copy set. It keeps it until it is removed.
    pub slot: Option<u32>,
    /// What a store's copies may grow to, to within a few percent, once it has said so.
    pub capacity_bytes: Option<u64>,
    /// The size of its cache, if an operator has limited that.
    #[serde(default, deserialize_with = "crate::stored::added_since_0_5")]
    pub cache_bytes: Option<u64>,
}

impl Node {
    /// The room for the copies that it keeps for long. Its disk may take more until they can be evicted.
    pub fn lasting_bytes(&self) -> Option<u64> {
        self.capacity_bytes.into_iter().chain(self.cache_bytes).min()
    }

    /// Whether new copies may be placed on it.
    pub fn takes_writes(&self) -> bool {
        self.info.roles.store && self.health.up && self.health.writable && !self.draining
    }
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Nodes {
    pub(crate) by_name: OrdMap<NodeName, Node>,
    /// These names are never registered again, so that a removed node cannot come back unasked.
    pub(crate) removed: OrdSet<NodeName>,
    pub(crate) last_incarnation: Incarnation,
    #[serde(deserialize_with = "crate::stored::added_since_0_6")]
    #[cfg_attr(test, serde(serialize_with = "crate::stored::tests::unless_released"))]
    pub(crate) versions: OrdMap<NodeName, String>,
}

impl Nodes {
    pub fn get(&self, name: &NodeName) -> Option<&Node> {
        self.by_name.get(name)
    }

    pub fn iter(&self) -> impl Iterator<Item = &Node> {
        self.by_name.values()
    }

    /// The version of LedgerProof that a node last said it runs.
    pub fn version(&self, name: &NodeName) -> Option<&str> {
        self.versions.get(name).map(String::as_str)
    }

    pub fn is_removed(&self, name: &NodeName) -> bool {
        self.removed.contains(name)
    }

    pub fn removed(&self) -> impl Iterator<Item = &NodeName> {
        self.removed.iter()
    }

    pub fn is_up(&self, name: &NodeName) -> bool {
        self.get(name).is_some_and(|node| node.health.up)
    }

    /// The copies that a commit needs: three, or two while fewer than three stores take writes.
    pub fn copies_required(&self) -> usize {
        self.iter().filter(|node| node.takes_writes()).take(crate::COPIES).count().max(2)
    }

    /// Refuses the word of a process that has been succeeded, whose disk may since have been swapped.
    pub(crate) fn check_current(&self, name: &NodeName, incarnation: Incarnation) -> Result<(), Refusal> {
        match self.get(name) {
            Some(node) if node.incarnation == incarnation => Ok(()),
            _ => Err(Refusal::StaleIncarnation(name.clone())),
        }
    }

    pub(crate) fn register(&mut self, info: NodeInfo) -> Incarnation {
        self.last_incarnation = self.last_incarnation.next();
        let draining = self.get(&info.name).is_some_and(|node| node.draining);
        let held_down = self.get(&info.name).map(|node| node.health.clone()).filter(Health::is_held_down);
        let health = held_down.unwrap_or(Health { up: true, writable: true, ..Health::DOWN });
        let room = self.get(&info.name).map(|node| (node.capacity_bytes, node.cache_bytes));
        let (incarnation, (capacity_bytes, cache_bytes)) = (self.last_incarnation, room.unwrap_or_default());
        self.insert(Node { info, incarnation, health, draining, slot: None, capacity_bytes, cache_bytes });
        incarnation
    }

    /// Lists a node. A store gets the slot that it had, or else the lowest that is free in its zone.
    pub(crate) fn insert(&mut self, node: Node) {
        let in_zone = |other: &&Node| other.info.zone == node.info.zone;
        let own = self.get(&node.info.name).filter(in_zone).and_then(|old| old.slot);
        let lowest_free = || {
            let taken: BTreeSet<u32> = self.iter().filter(in_zone).filter_map(|other| other.slot).collect();
            (0..).find(|slot| !taken.contains(slot))
        };
        let slot = own.or_else(lowest_free).filter(|_| node.info.roles.store);
        self.by_name.insert(node.info.name.clone(), Node { slot, ..node });
    }

    pub(crate) fn get_mut(&mut self, name: &NodeName) -> Result<&mut Node, Refusal> {
        self.by_name.get_mut(name).ok_or_else(|| Refusal::Invalid(format!("there is no node named {name}")))
    }

    pub(crate) fn remove(&mut self, name: &NodeName) {
        self.by_name.remove(name);
        self.versions.remove(name);
        self.removed.insert(name.clone());
    }
}
