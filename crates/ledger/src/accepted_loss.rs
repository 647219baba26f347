//! What the ledger does once an operator has given up entries that it lacks.
//!
//! Those may have given out versions and epochs, so both skip to that moment in milliseconds since 1970: see `numbering`.
//! They may also have collected the query log, so it names every period in which another ledger can have run.

use crate::query_log::{Loss, Spools, WRITE_TIMEOUT};
use crate::{Epoch, State};
use imbl::{OrdSet, Vector};
use jiff::Timestamp;
use serde::{Deserialize, Serialize};

/// Beyond this many outages, the oldest two count as one.
const OUTAGES: usize = 16;

const GIVEN_UP: &str = "an operator gave up entries of the ledger, which may have collected this period";

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct AcceptedLosses {
    /// Every member that was told of one reports it, and may do so again.
    times: OrdSet<u64>,
    /// Stores may have files up to this epoch that only a lost ledger listed.
    pub last_epoch: Epoch,
    /// Since the last loss. A ledger may go back unnoticed in one of them, and go on for a time before it meets its rival.
    outages: Vector<Outage>,
}

/// A period after which two spools had restarted, or one had and another was missing.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
struct Outage {
    since: Option<Timestamp>,
    /// `None` until a round stores its entries.
    until: Option<Timestamp>,
}

fn collected_until(spools: &Spools) -> Option<Timestamp> {
    spools.by_node.values().filter_map(|spool| spool.time).max()
}

impl AcceptedLosses {
    fn note_round(&mut self, before: &Spools, after: &Spools) {
        let (mut has_restart, mut doubted) = (false, Vec::new());
        for (node, earlier) in before.by_node.iter().filter(|(_, spool)| spool.position.is_some()) {
            let collected = after.by_node.get(node).filter(|spool| spool.round == after.round);
            if collected.is_none_or(|spool| spool.process != earlier.process) {
                has_restart |= collected.is_some();
                doubted.push(earlier.time);
            }
        }
        // An entry is in two spools, and is safe if either was collected after it.
        doubted.sort();
        if let Some(&since) = doubted.get(1).filter(|_| has_restart) {
            self.outages.push_back(Outage { since, until: None });
        }
        if let Some(time) = collected_until(after).filter(|&time| Some(time) > collected_until(before)) {
            let started = time.saturating_add(WRITE_TIMEOUT).unwrap_or(time);
            self.outages.iter_mut().for_each(|outage| outage.until = outage.until.or(Some(started)));
        }
        if self.outages.len() > OUTAGES {
            let oldest = self.outages.remove(0);
            self.outages[0].since = self.outages[0].since.min(oldest.since);
        }
    }
}

impl State {
    /// Takes the spools as they are after a round of the query log.
    pub(crate) fn note_round(&mut self, after: Option<&Spools>) {
        if let Some(after) = after.filter(|_| self.rules.notes_outages()) {
            self.accepted_losses.note_round(&self.query_log.spools, after);
        }
    }

    pub(crate) fn accept_loss(&mut self, millisecond: u64) {
        if self.accepted_losses.times.insert(millisecond).is_some() {
            return;
        }
        self.skip_versions(millisecond);
        // The lost entries may have used any of their names.
        self.revoke_where(|_| true);
        self.leases.last_epoch = self.leases.last_epoch.max(Epoch(millisecond));
        self.accepted_losses.last_epoch = self.leases.last_epoch;

        let now = Timestamp::from_millisecond(millisecond as i64).unwrap_or(Timestamp::MAX);
        if self.rules.has_workpapers() {
            self.accept_loss_of_workpapers(now);
        }
        let last = Outage { since: collected_until(&self.query_log.spools), until: None };
        for Outage { since, until } in std::mem::take(&mut self.accepted_losses.outages).into_iter().chain([last]) {
            // Two nodes' clocks may disagree.
            let until = until.unwrap_or(now).max(since.unwrap_or(Timestamp::MIN));
            let covers = |loss: &Loss| loss.error == GIVEN_UP && loss.since <= since && until <= loss.until;
            if !self.query_log.inherited.iter().any(covers) {
                self.query_log.inherited.insert(Loss { since, until, node: None, error: GIVEN_UP.into() });
            }
        }
    }
}
