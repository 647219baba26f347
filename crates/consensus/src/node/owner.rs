//! An archive has one owner: the cluster that was restored from it last.
//!
//! Another cluster's entry may be a successor's, or a predecessor's in an archive that went back. Its number does not tell
//! which, since a successor can begin at any entry of an older copy. The ledger's own history does.

use crate::halt::Halt;
use crate::node::LocalNode;
use crate::node::watch::Moment;
use crate::record::{Header, refused};
use ledger::Mark;
use std::time::Duration;

/// How long a reading of the owner holds. It is far shorter than a restore, and a roll call ends it.
const OWNED_FOR: Duration = Duration::from_secs(10);

impl LocalNode {
    /// Stops the node if the record ends in another cluster's entry, unless that is of this ledger's own past.
    pub fn check_writer(&self, last: &Header, remembered: Mark) -> archive::Result<()> {
        let view = self.replica.view();
        // A mirror that has no state yet leaves the verdict to the members.
        let is_own_past = !view.record.has_begun() || view.has_had(last.generation);
        if last.cluster == self.cluster || (is_own_past && last.end.number <= remembered.number) {
            return Ok(());
        }
        Err(self.stop_for(self.halt_at_foreign(last)))
    }

    /// A predecessor can write again only after the archive has gone back to before the restore.
    pub fn halt_at_foreign(&self, entry: &Header) -> Halt {
        match self.replica.view().predecessors.contains(&entry.cluster) {
            true => Halt::Conflict { node: self.node.name.clone(), entry: entry.end.number },
            false => Halt::TakenOver,
        }
    }

    /// Stops the node if a later cluster owns the archive. The entry after this ledger's last may not show that: it can be
    /// lost, or the record can have gone back before the restore.
    pub async fn check_owner(&self) -> archive::Result<()> {
        let began = Moment::now();
        let is_known = self.owned.lock().is_some_and(|read| began.since(read) < OWNED_FOR);
        if is_known || !self.replica.view().record.has_begun() {
            return Ok(());
        }
        let is_later = |owner: String| owner != self.cluster && !self.replica.view().predecessors.contains(&owner);
        if self.record.owner().await?.is_some_and(is_later) {
            return Err(self.stop_for(Halt::TakenOver));
        }
        *self.owned.lock() = Some(began);
        Ok(())
    }

    /// An empty archive has lost its owner, and a replaced cluster could begin a record there. This stops no node for good,
    /// since the operator may have named the wrong folder.
    pub async fn check_reservation(&self) -> archive::Result<()> {
        let is_anothers = self.record.made_for().await?.is_some_and(|cluster| cluster != self.cluster);
        if is_anothers && self.record.0.last_number().await? == 0 {
            return Err(refused(
                "was made anew for another cluster. If that has not replaced this one, run `set-archive` on this one's folder",
            ));
        }
        Ok(())
    }

    fn stop_for(&self, halt: Halt) -> archive::Error {
        self.alarm.raise(halt);
        refused("is written by another cluster")
    }
}
