//! A dispute withdraws blocks that are certified, so answers must not go on while it waits for its commit.
//!
//! A node that reports one confirms no reads until it is committed, and tells every member at once. A member that has been
//! told helps to confirm none either, and reports it too, so that reads come back even if its finder dies.

use crate::node::LocalNode;
use corvid::Checkpoint;
use ledger::Conflict;
use serde::{Deserialize, Serialize};

#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
pub struct Dispute(Conflict);

impl net::Call for Dispute {
    const NAME: &'static str = "ledger.dispute";
    type Reply = ();
}

impl Dispute {
    pub fn checkpoints(self) -> [Checkpoint; 2] {
        [self.0.other, self.0.lower]
    }

    fn is_below(self, known: Option<Conflict>) -> bool {
        known.is_none_or(|known| self.0.lower.height < known.lower.height)
    }
}

impl LocalNode {
    /// Notes the dispute that reporting `checkpoints` would commit, if there is one. The lowest stays.
    pub fn look_for_dispute(&self, checkpoints: &[Checkpoint]) {
        let Some(found) = self.replica.view().dispute_in(checkpoints).map(Dispute) else { return };
        self.dispute
            .send_if_modified(|known| found.is_below(known.map(|it| it.0)).then(|| *known = Some(found)).is_some());
    }

    /// Whether this node knows of a dispute that its view lacks.
    pub fn awaits_dispute(&self) -> bool {
        let known = *self.dispute.borrow();
        known.is_some_and(|known| known.is_below(self.replica.view().log.conflict))
    }
}
