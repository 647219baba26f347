//! Which disk each node had at the last round, and so whether a round can have missed a whole stream. This does no I/O.
//!
//! No answer rests on a stream until the archive or a quorum of the ledger's voters knows of it. So a round finds every
//! such stream, unless a quorum of the voters is silent or has other disks.

use crate::Loss;
use jiff::Timestamp;
use ledger::{NodeName, State, Voters};
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;

const SILENT: &str = "most voters do not answer, and may have some that they could not archive";
const LOST: &str = "most voters lost their disks or were removed, and may have had some that they could not archive";

/// Every node of the cluster, with the time at which its spool was made if a round could list that.
pub(crate) type Disks = BTreeMap<NodeName, Option<Timestamp>>;

#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct Roster {
    voters: Voters,
    /// When each node's spool was made.
    disks: BTreeMap<NodeName, Timestamp>,
    /// While this is set, the rest stays as the last round without a doubt found it.
    doubt: Option<Doubt>,
}

#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
struct Doubt {
    since: Option<Timestamp>,
}

impl Roster {
    /// Notes what a round has `found`. Earlier rounds had every entry before `since`. Returns what is lost for good.
    pub fn update(&mut self, voters: &Voters, found: &Disks, since: Option<Timestamp>, now: Timestamp) -> Option<Loss> {
        let is_lost = |node: &NodeName| found.get(node).is_none_or(|it| it.is_some_and(|it| self.differs(node, it)));
        let is_unread = |node: &NodeName| is_lost(node) || found[node].is_none();
        let nodes = Vec::from_iter(found.keys().chain(self.disks.keys().filter(|node| !found.contains_key(*node))));
        // Each entry has two holders as well, even if there is only one voter.
        let may_hide = |is_hidden: &dyn Fn(&NodeName) -> bool| {
            nodes.iter().filter(|node| is_hidden(node)).count() >= 2
                && [&self.voters, voters].iter().any(|voters| is_quorum(voters, is_hidden))
        };
        let loss = may_hide(&is_lost).then(|| Loss { since, until: now, node: None, error: LOST.into() });
        self.doubt = (loss.is_none() && may_hide(&is_unread)).then_some(Doubt { since });
        if self.doubt.is_none() {
            self.voters.clone_from(voters);
            self.disks.retain(|node, _| found.get(node) == Some(&None));
        }
        for (node, made) in found.iter().filter_map(|(node, made)| Some((node.clone(), (*made)?))) {
            self.disks.entry(node).or_insert(made);
        }
        loss
    }

    /// Whether `node` is known to have had another spool than the one that was `made` then.
    pub fn differs(&self, node: &NodeName, made: Timestamp) -> bool {
        self.disks.get(node).is_some_and(|known| *known != made)
    }

    /// Whether it has disks, and none of those that were `found`.
    pub fn is_foreign_to(&self, found: &Disks) -> bool {
        !self.disks.is_empty() && self.disks.iter().all(|(node, &made)| found.get(node) != Some(&Some(made)))
    }

    /// It lasts until enough voters are back.
    pub fn loss(&self, now: Timestamp) -> Option<Loss> {
        self.doubt.map(|Doubt { since }| Loss { since, until: now, node: None, error: SILENT.into() })
    }
}

/// A ledger whose record has not begun names none, and every node with its role counts.
pub(crate) fn voters(view: &State) -> Voters {
    let members = view.nodes.iter().filter(|node| node.info.roles.ledger).map(|node| node.info.name.clone());
    if view.record.voters.is_empty() { [members.collect()].into() } else { view.record.voters.clone() }
}

pub(crate) fn is_quorum(voters: &Voters, counts: impl Fn(&NodeName) -> bool) -> bool {
    !voters.is_empty() && voters.iter().all(|set| 2 * set.iter().filter(|node| counts(node)).count() > set.len())
}
