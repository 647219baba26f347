//! Which nodes have restarted since the last round. This does no I/O.
//!
//! A node that has restarted may be on an image of its disk, which looks just as if it had lost power when that was
//! taken. So if all who could know of an entry have restarted or are silent, the log cannot be sure that it has every one.

use crate::roster::is_quorum;
use jiff::Timestamp;
use ledger::{NodeName, Voters};
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, BTreeSet};

/// When each node's process started.
#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct Starts(pub BTreeMap<NodeName, Timestamp>);

impl Starts {
    /// Notes what a round has `found`. Returns whether those who have restarted may have answered unknown to the others.
    pub fn update(&mut self, voters: &Voters, found: Self, members: &BTreeSet<NodeName>) -> bool {
        let may_hide = found.may_hide(voters, members, |node, started| self.differs(node, started));
        // The rest of a quorum may be about to start.
        if is_quorum(voters, |node| found.0.contains_key(node)) {
            self.0.extend(found.0);
        }
        self.0.retain(|node, _| members.contains(node));
        may_hide
    }

    /// Whether these nodes, of which some have restarted, may all be unaware of a stream. A member that is not among them may
    /// come back on an image too. While most voters are silent, the roster says so instead.
    pub fn may_hide(
        &self,
        voters: &Voters,
        members: &BTreeSet<NodeName>,
        has_restarted: impl Fn(&NodeName, Timestamp) -> bool,
    ) -> bool {
        let is_unsure = |node: &NodeName| self.0.get(node).is_none_or(|&started| has_restarted(node, started));
        self.0.keys().any(is_unsure)
            && members.iter().filter(|node| is_unsure(node)).count() >= 2
            && is_quorum(voters, is_unsure)
            && is_quorum(voters, |node| self.0.contains_key(node))
    }

    /// Whether `node` is known to have had another process than the one that `started` then.
    pub fn differs(&self, node: &NodeName, started: Timestamp) -> bool {
        self.0.get(node).is_some_and(|known| *known != started)
    }
}
