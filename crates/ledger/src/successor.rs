//! The first state of a cluster that is restored from another's record.

use crate::segment::files_of;
use crate::{Generation, Genesis, Leases, Mark, Nodes, Recording, Refusal, State};

impl State {
    /// It has this state's catalogue, W and counters, and no node. Each file has only the copy that the archive holds.
    ///
    /// After a dispute it has no catalogue, since the stored blocks may be of the branch that does not stand.
    pub fn successor(&self, id: u128, entry: u64, genesis: Genesis) -> Result<Self, Refusal> {
        let is_disputed = self.log.conflict.or(genesis.conflict).is_some();
        let mut next = if is_disputed { Self::default() } else { self.without_nodes() };
        (next.revision, next.lineage) = (self.revision.next(), self.lineage);
        next.last_changes = self.last_changes.clone();
        (next.leases.last_epoch, next.nodes.last_incarnation) = (self.leases.last_epoch, self.nodes.last_incarnation);
        next.record.generation = Generation { number: self.record.generation.number + 1, id };
        next.record.head = Mark { number: entry, revision: next.revision, lineage: next.lineage };
        let (numberings, decoded_to) = (genesis.numberings.clone(), next.decoders.newest_decoded_to);
        next.found(id, genesis)?;
        // The record had every version, so none needs to be skipped.
        (next.numberings, next.decoders.newest_decoded_to) = (numberings, decoded_to);
        next.hand_out_numberings();
        Ok(next)
    }

    /// The state from which a rehearsal starts. It reads the packs that there are now, and never deletes them.
    pub fn for_rehearsal(mut self) -> Self {
        self.pack_folders.lend();
        self
    }

    /// Without all that went with the old cluster's machines, and ready to be founded.
    fn without_nodes(&self) -> Self {
        let mut next = self.clone();
        next.revoke_where(|_| true);
        let mut unsettled = next.log.roll_back(next.log.frontier);
        unsettled.extend(std::mem::take(&mut next.salvage).segments_in(corvid::Span::new(0, u64::MAX)).cloned());
        next.files.unlist(files_of(&unsettled), self.revision);
        next.files.unlist(std::mem::take(&mut next.query_log).pieces.keys().copied(), self.revision);
        self.files.all().keys().for_each(|&id| next.files.drop_copies(id, |_| true, self.revision));
        (next.nodes, next.leases, next.record) = (Nodes::default(), Leases::default(), Recording::default());
        (next.chain, next.former_holders, next.accepted_losses, next.awaited) = Default::default();
        next
    }
}
