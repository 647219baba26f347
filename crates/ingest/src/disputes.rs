//! Finding the lowest checkpoint at which a witness's history differs from the stored one.
//!
//! A checkpoint vouches for all below it, so two histories agree up to some checkpoint and never again. One that cannot be
//! had shows nothing, so a search is over only once the checkpoint below the dispute has been seen to agree.

use crate::{Class, Ingest};
use corvid::{CHECKPOINT_INTERVAL, Checkpoint, Height, Span};
use ethereum_rpc::signer::Signers;
use futures::{StreamExt, stream::FuturesUnordered};
use ledger::{Command, IngestLog};
use std::collections::BTreeSet;

/// Whatever has a signed history, by its index.
#[derive(Clone, Copy)]
pub(crate) enum Witness {
    Endpoint(usize),
    /// An endpoint shows only the highest signer's word, and only while it is up and has those blocks.
    Signer(usize),
}

impl Ingest {
    pub(crate) fn signers(&self) -> std::ops::Range<usize> {
        0..self.source.signers().map_or(0, Signers::count)
    }

    /// Whether `witness`, whose last checkpoint is `newest`, is shown to have the undisputed blocks of `log`. If it differs
    /// there, that is reported. Each `attempt` searches by other checkpoints, in case some can never be had.
    pub(crate) async fn is_agreed_with(
        &self,
        witness: Witness,
        newest: Checkpoint,
        log: &IngestLog,
        attempt: u64,
    ) -> bool {
        let known = log.settled_tip().unwrap_or(&newest).end().min(newest.end()).min(log.undisputed_end());
        // The ledger's newest checkpoint may be this witness's own, and need not be of the certified history.
        let ends = BTreeSet::from([known, known.min(log.watermark_end())]);
        let mut is_agreed = true;
        for height in ends.into_iter().filter_map(|end| end.checked_sub(1)) {
            let theirs =
                if height == newest.height { Some(newest) } else { self.served_checkpoint(witness, height).await };
            let conflict = match (self.stored_checkpoint(height).await, theirs) {
                (Some(ours), Some(theirs)) if ours.hash == theirs.hash => continue,
                (ours, theirs) => ours.zip(theirs).map(<[_; 2]>::from),
            };
            if conflict.is_some() || log.conflict.is_some() {
                self.report_lowest_conflict(height + 1, conflict, attempt).await;
                return false;
            }
            is_agreed = false;
        }
        is_agreed
    }

    /// Searches below `end`, where the conflict is `lowest` if one is known.
    async fn report_lowest_conflict(&self, mut end: Height, mut lowest: Option<[Checkpoint; 2]>, attempt: u64) {
        let mut start = 0;
        while let inner @ 1.. = (end - start) / CHECKPOINT_INTERVAL - 1 {
            let border = start + (1 + jobs::scatter((attempt, inner)) % inner) * CHECKPOINT_INTERVAL;
            match self.rivals(border - 1).await {
                Some(pair) => (end, lowest) = (border, Some(pair)),
                None => start = border,
            }
        }
        let is_known = self.ledger.view().log.undisputed_end() < end;
        if let Some(lowest) = lowest.filter(|_| !is_known) {
            tracing::error!(?lowest, "two signed checkpoints conflict");
            self.ledger.submit(Command::Settle { checkpoints: lowest.into(), cuts: Vec::new() }).await.ok();
        }
    }

    /// Two checkpoints at `height` that differ, from among the stored one and every witness's.
    async fn rivals(&self, height: Height) -> Option<[Checkpoint; 2]> {
        let witnesses = self.source.endpoints().map(Witness::Endpoint).chain(self.signers().map(Witness::Signer));
        let ask = async |witness| (witness, self.served_checkpoint(witness, height).await);
        let mut served = FuturesUnordered::from_iter(witnesses.map(ask));
        let (mut first, mut signers_heard) = (self.stored_checkpoint(height).await, 0);
        // Orphans stay certified until the search ends, so it waits for nobody needlessly.
        while let Some((witness, next)) = served.next().await {
            match first.zip(next) {
                Some((first, next)) if first.hash != next.hash => return Some([first, next]),
                _ => first = first.or(next),
            }
            // An endpoint has only what some signer has signed.
            if matches!(witness, Witness::Signer(_)) && next.is_some() {
                signers_heard += 1;
                if signers_heard == self.signers().len() {
                    break;
                }
            }
        }
        None
    }

    pub(crate) async fn served_checkpoint(&self, witness: Witness, height: Height) -> Option<Checkpoint> {
        match witness {
            Witness::Endpoint(nth) => self.source.checkpoints(nth, Span::single(height)).await.ok()?.pop(),
            Witness::Signer(nth) => self.source.signers()?.at_by(nth, &self.source.chain(), height).await,
        }
    }

    /// The checkpoint at `height`, from the ledger or from a page of records.
    async fn stored_checkpoint(&self, height: Height) -> Option<Checkpoint> {
        let view = self.ledger.view();
        if let Some(&known) = view.log.checkpoints.get(&height) {
            return Some(known);
        }
        let segment = view.log.segment_at(height)?.clone();
        let records = self.store.read_all(view.files.get(segment.records)?).await.ok()?;
        let reading = self.cpu.computed(Class::Tip, move || segment::checkpoints(&segment.summary, &records));
        reading.await.ok()?.into_iter().find(|checkpoint| checkpoint.height == height)
    }
}
