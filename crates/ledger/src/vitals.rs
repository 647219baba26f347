//! What a node tells the leader about itself, outside the replicated log.

mod retries;
mod slow_peers;

pub use retries::RetryBudget;

use crate::{Epoch, Incarnation, NodeName, Revision, SourceState, Standstills};
use corvid::Height;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, BTreeSet};

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Heartbeat {
    pub node: NodeName,
    pub incarnation: Incarnation,
    /// The leases that it is working on.
    pub leases: Vec<Epoch>,
    /// The block that the work under each range or the tip has come to. Any change counts as progress.
    pub progress: Vec<(Epoch, Height)>,
    pub writable: bool,
    pub problems: Vec<String>,
    pub source: SourceState,
    /// The stores that have held its writes up, and have passed no test write since.
    pub complaints: Vec<NodeName>,
    /// The revision of the oldest view that it still holds.
    pub oldest_view: Revision,
}

/// Where the parts of one node leave their contributions to its heartbeat.
#[derive(Debug)]
pub struct Vitals {
    node: NodeName,
    current: Mutex<Current>,
    /// It is given a view at every heartbeat.
    pub standstills: Standstills,
    pub slow_peers: slow_peers::SlowPeers,
    pub retries: RetryBudget,
}

#[derive(Debug, Default)]
struct Current {
    incarnation: Incarnation,
    leases: BTreeMap<Epoch, Option<Height>>,
    unwritable: bool,
    has_failed_sync: bool,
    has_hung_disk: bool,
    is_cut_from_leader: bool,
    is_stopping: bool,
    problems: BTreeMap<String, String>,
    source: SourceState,
    complaints: BTreeSet<NodeName>,
}

impl Vitals {
    pub fn new(node: NodeName) -> Self {
        let (current, standstills, slow_peers, retries) = Default::default();
        Self { node, current, standstills, slow_peers, retries }
    }

    pub fn node(&self) -> &NodeName {
        &self.node
    }

    /// The incarnation that this process last registered.
    pub fn incarnation(&self) -> Incarnation {
        self.current.lock().incarnation
    }

    pub fn set_incarnation(&self, incarnation: Incarnation) {
        self.current.lock().incarnation = incarnation;
    }

    pub fn set_writable(&self, writable: bool) {
        self.current.lock().unwritable = !writable;
    }

    /// For the disk of its ledger or of its query log. Its store may get no write that would show it.
    pub fn set_disk_hung(&self, is_hung: bool) {
        self.current.lock().has_hung_disk = is_hung;
    }

    /// Notes that a sync of the ledger's files or the query log's has failed. The node then takes no copies for as long as it runs.
    pub fn note_failed_sync(&self) {
        self.current.lock().has_failed_sync = true;
    }

    pub fn has_failed_sync(&self) -> bool {
        self.current.lock().has_failed_sync
    }

    /// Notes whether the node reaches the leader only through another member.
    pub fn set_cut_from_leader(&self, is_cut: bool) {
        self.current.lock().is_cut_from_leader = is_cut;
    }

    pub fn is_cut_from_leader(&self) -> bool {
        self.current.lock().is_cut_from_leader
    }

    /// Notes that the process is about to exit. It then takes neither the tip nor a range.
    pub fn note_stopping(&self) {
        self.current.lock().is_stopping = true;
    }

    pub fn is_stopping(&self) -> bool {
        self.current.lock().is_stopping
    }

    /// Raises or clears the problem under `key`, for the cluster's status. Each new wording costs a ledger entry.
    pub fn set_problem(&self, key: &str, problem: Option<String>) {
        let problems = &mut self.current.lock().problems;
        match problem {
            Some(problem) => problems.insert(key.to_owned(), problem),
            None => problems.remove(key),
        };
    }

    pub fn problem(&self, key: &str) -> Option<String> {
        self.current.lock().problems.get(key).cloned()
    }

    pub fn set_source(&self, source: SourceState) {
        self.current.lock().source = source;
    }

    /// Raises or withdraws a complaint about `store`, and tells whether that is a change.
    pub fn set_complaint(&self, store: &NodeName, stands: bool) -> bool {
        let complaints = &mut self.current.lock().complaints;
        if stands { complaints.insert(store.clone()) } else { complaints.remove(store) }
    }

    pub fn complaints(&self) -> Vec<NodeName> {
        self.current.lock().complaints.iter().cloned().collect()
    }

    pub(crate) fn set_held(&self, epoch: Epoch, held: bool) {
        let leases = &mut self.current.lock().leases;
        if held {
            leases.insert(epoch, None)
        } else {
            leases.remove(&epoch)
        };
    }

    /// Notes that the work under a lease has `reached` a block, so that the leader leaves it to this node.
    pub fn note_progress(&self, lease: Epoch, reached: Height) {
        self.current.lock().leases.entry(lease).and_modify(|progress| *progress = Some(reached));
    }

    pub fn heartbeat(&self, oldest_view: Revision) -> Heartbeat {
        let current = self.current.lock();
        Heartbeat {
            node: self.node.clone(),
            incarnation: current.incarnation,
            leases: current.leases.keys().copied().collect(),
            progress: current.leases.iter().filter_map(|(&epoch, &reached)| Some((epoch, reached?))).collect(),
            writable: !current.unwritable && !current.has_failed_sync && !current.has_hung_disk,
            problems: current.problems.values().cloned().collect(),
            source: current.source.clone(),
            complaints: current.complaints.iter().cloned().collect(),
            oldest_view,
        }
    }
}
