//! The first state of a cluster that is restored from another's record.

use crate::restore::Awaited;
use crate::segment::files_of;
use crate::{Conflict, FileId, Generation, Genesis, Mark, Refusal, Revision, Segment, State};
use corvid::{Checkpoint, Height, Span, ends_on_checkpoint};
use std::sync::Arc;

impl State {
    /// It has this state's catalogue, W and counters, and no node. Each file has only the copy that the archive holds.
    ///
    /// If `genesis` resolves a dispute, it has only the blocks that were certified below that. The others may be of the
    /// branch that does not stand. If it has another chain key, there are no blocks, since only the old key vouches for them.
    pub fn successor(&self, id: u128, entry: u64, genesis: Genesis) -> Result<Self, Refusal> {
        let mut next = self.without_nodes();
        let resolved = self.log.conflict.filter(|_| genesis.conflict.is_none());
        if let Some(dispute) = resolved {
            next.go_back_to(genesis.issued);
            next.resolved_disputes.insert(self.revision.next(), dispute.lower.height);
        }
        if self.chain != Some(genesis.chain) {
            next.go_back_to(None);
        }
        next.drop_unarchived();
        next.revision = self.revision.next();
        next.record.generation = Generation { number: self.record.generation.number + 1, id };
        next.record.head = Mark { number: entry, revision: next.revision, lineage: next.lineage };
        let (numberings, decoded_to) = (genesis.numberings.clone(), next.decoders.newest_decoded_to);
        next.found(id, genesis)?;
        // The checkpoint that was chosen still bounds every W, unless it may be of the branch that does not stand.
        let stands = |end| resolved.is_none() || end <= self.log.undisputed_end();
        if next.awaits_settled_tip() && self.awaited.end().is_some_and(stands) {
            next.awaited = self.awaited;
        }
        // The segment in which the dispute began has undisputed blocks too, and no backup may name their checkpoint.
        // Under a new key, only that key's checkpoint says which blocks stand.
        if self.chain == next.chain && !next.awaits_settled_tip() && next.log.watermark_end() < self.log.certified_end()
        {
            next.awaited = Awaited::End(self.log.certified_end());
        }
        // The record had every version, so none needs to be skipped.
        (next.numberings, next.decoders.newest_decoded_to) = (numberings, decoded_to);
        next.hand_out_numberings();
        Ok(next)
    }

    /// Whether `generation` is of this ledger's own history, which includes its predecessors' up to each restore.
    pub fn has_had(&self, generation: Generation) -> bool {
        self.pack_folders.iter().any(|folder| folder.generation == generation)
    }

    /// Whether a restore has resolved `dispute` since it was seen at revision `seen`.
    pub fn has_resolved(&self, dispute: &Conflict, seen: Revision) -> bool {
        self.resolved_disputes.range(seen.next()..).any(|(_, height)| *height <= dispute.lower.height)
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
        next.drop_holdings_index();
        let mut unsettled = next.log.roll_back(next.log.frontier);
        unsettled.extend(self.salvage.segments_in(Span::new(0, Height::MAX)).cloned());
        next.files.unlist(files_of(&unsettled), self.revision);
        next.files.unlist(self.query_log.pieces.keys().copied(), self.revision);
        self.files.all().keys().for_each(|&id| next.files.drop_copies(id, |_| true, self.revision));
        (next.nodes, next.leases) = Default::default();
        (next.leases.last_epoch, next.nodes.last_incarnation) = (self.leases.last_epoch, self.nodes.last_incarnation);
        // Every part is named, so that a new one cannot be kept or dropped by oversight.
        Self {
            // These go on.
            revision: next.revision,
            lineage: next.lineage,
            log: next.log,
            forks: next.forks,
            leases: next.leases,
            files: next.files,
            nodes: next.nodes,
            index: next.index,
            locator: next.locator,
            accounts: next.accounts,
            sums: next.sums,
            workpapers: next.workpapers,
            results: next.results,
            result_order: next.result_order,
            index_generation: next.index_generation,
            outcomes_collected_to: next.outcomes_collected_to,
            last_changes: next.last_changes,
            receipts: next.receipts,
            left_out: next.left_out,
            rules: next.rules,
            contracts: next.contracts,
            staging: next.staging,
            pack_folders: next.pack_folders,
            predecessors: next.predecessors,
            resolved_disputes: next.resolved_disputes,
            // The genesis has these, and replaces them.
            chain: None,
            cluster: next.cluster,
            funds: next.funds,
            tokens: next.tokens,
            decoders: next.decoders,
            access: next.access,
            issued: next.issued,
            restored: next.restored,
            awaited: Awaited::Nothing,
            numberings: next.numberings,
            chain_kind: next.chain_kind,
            periods: next.periods,
            // These describe the old machines and what only they held.
            query_log: Default::default(),
            founding: Default::default(),
            former_holders: Default::default(),
            salvage: next.salvage.without_the_tip(),
            accepted_losses: Default::default(),
            record: Default::default(),
        }
    }

    /// Ends the log at `last`. W can stand only between two segments, so backfill stores the blocks from there to `last` again.
    fn go_back_to(&mut self, last: Option<Checkpoint>) {
        let limit = last.map_or(0, |last| last.end()).min(self.log.watermark_end());
        self.log.watermark = None;
        self.log.watermark = self.log.next_watermark(self.decoders.active, limit, |_| true);
        let end = self.log.watermark_end();
        let (needed, taken) = (self.above_watermark_through(last), self.take_blocks(Span::new(end, Height::MAX)));
        let (kept, dropped): (Vec<_>, Vec<_>) =
            taken.into_iter().partition(|it| it.span().start < limit && self.is_archived(it));
        self.files.unlist(files_of(&dropped), self.revision);
        self.salvage.partly_disputed = kept.into_iter().chain(self.salvage.partly_disputed.clone()).collect();
        self.release_partly_disputed(needed);
        let log = &mut self.log;
        log.clear_gaps(Span::new(end, Height::MAX));
        log.pending.clear();
        (log.checkpoints, log.frontier) = (log.checkpoints.split(&end).0, end);
        if let Some(last) = last.filter(|_| !self.salvage.partly_disputed.is_empty()) {
            log.checkpoints.insert(last.height, last);
            log.frontier = needed.end;
            log.make_pending(needed, false);
        }
        for reached in [&mut log.history_end, &mut self.decoders.newest_decoded_to, &mut self.outcomes_collected_to] {
            *reached = end.min(*reached);
        }
    }

    /// What the archive did not have yet is work to do, and no loss. Blocks below W stay, as a gap.
    fn drop_unarchived(&mut self) {
        let above = Vec::from_iter(self.log.segments.range(self.log.watermark_end()..).map(|(_, it)| it.clone()));
        for run in above.split_inclusive(|segment| ends_on_checkpoint(segment.span().end)) {
            if !run.iter().all(|segment| self.is_archived(segment)) {
                let span = Span::new(run[0].span().start, run[run.len() - 1].span().end);
                let dropped = self.take_blocks(span);
                self.files.unlist(files_of(&dropped), self.revision);
                self.log.make_pending(span, false);
            }
        }
        let is_absent = |id: FileId| self.files.get(id).is_some_and(|file| file.archive_copy().is_none());
        let dropped =
            [self.accounts.drop_files(is_absent), self.locator.drop_files(is_absent), self.sums.drop_files(is_absent)];
        self.files.unlist(dropped.concat(), self.revision);
    }

    /// Takes whole segments off the log, with every index that has them. Their own files stay listed.
    fn take_blocks(&mut self, span: Span) -> Vec<Arc<Segment>> {
        self.discard_index(span);
        let runs = self.locator.discard_over(span);
        self.files.unlist(runs, self.revision);
        self.log.remove_segments(span)
    }
}
