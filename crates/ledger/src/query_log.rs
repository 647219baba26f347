//! The query log of 0.4.0 and earlier: its pieces in the stores, and how far each node's spool was moved into them.
//!
//! The log is now in the archive. An upgrade moves this one there, and leaves no piece and no spool listed.

use crate::{FileId, NodeName, Refusal};
use imbl::{OrdMap, OrdSet};
use jiff::Timestamp;
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

/// How long an entry's time may lie before the opening of its stream.
pub const WRITE_TIMEOUT: Duration = Duration::from_secs(5);

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct QueryLog {
    /// `None` for a piece that an earlier version wrote, until it has been sorted.
    pub pieces: OrdMap<FileId, Option<Piece>>,
    pub spools: Arc<Spools>,
    /// What it may lack of the logs of other ledgers: those that it was restored from, or that were given up.
    pub inherited: OrdSet<Loss>,
}

/// A file of entries, in order of time.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Piece {
    pub first: Timestamp,
    pub last: Timestamp,
    /// Its size before compression.
    pub text_bytes: u64,
    /// The offset of its index, which runs to the end of the file.
    pub index_at: u64,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Spools {
    /// How many collections have been committed. Clocks may be wrong, so periods are compared in rounds.
    pub round: u64,
    /// When the first one was. The pieces of earlier versions have nothing later.
    pub began: Option<Timestamp>,
    pub by_node: BTreeMap<NodeName, Spool>,
    /// Periods that a spool lost, while another one did too or has not been collected since.
    pub lapses: Vec<Lapse>,
    /// Periods that ended with a restart, perhaps on an image of the disk, while another spool had a lapse begin.
    pub restarts: Vec<Lapse>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Spool {
    /// `None` if it has never been collected. It then takes no entries, since its loss would go unnoticed.
    pub position: Option<Position>,
    /// All that it took before this round is in the pieces or, if none could be stored, in two spools.
    pub round: u64,
    /// The pieces have all that it took before this time.
    pub time: Option<Timestamp>,
    /// A number that the process drew from which it was last collected.
    pub process: u64,
}

/// A place in a spool's files, whose names are unique and sort by age.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Position {
    pub file: String,
    pub offset: u64,
}

/// A period for which the pieces may lack what one spool took.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Lapse {
    pub node: NodeName,
    pub rounds: Range<u64>,
    pub since: Option<Timestamp>,
    pub until: Timestamp,
}

/// A period in which entries may be missing.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Loss {
    /// `None` means from the start.
    pub since: Option<Timestamp>,
    pub until: Timestamp,
    /// The node that held them. `None` means any.
    pub node: Option<NodeName>,
    pub error: String,
}

const UNCOLLECTED: &str = "the log that was restored from a backup has not been collected from any node";
const RESTORE_GAP: &str = "the cluster was restored from a backup, which has nothing of this period";
const TAKE_OVER_GAP: &str = "the cluster was restored, and the old one may have had some that it could not archive";
const RESTART_GAP: &str = "the nodes that knew of them restarted together, and lack some if their disks were put back";

impl Loss {
    /// All of a restored log, until it is in pieces. A restored ledger is founded with it.
    pub fn uncollected(restored: Timestamp) -> Self {
        Self { since: None, until: restored, node: None, error: UNCOLLECTED.into() }
    }

    /// The period between a backup and its restore. It follows the restored log, and so shows that all of that is there.
    pub fn restore_gap(since: Option<Timestamp>, restored: Timestamp) -> Self {
        Self { since: since.min(Some(restored)), until: restored, node: None, error: RESTORE_GAP.into() }
    }

    /// The period before a restore from the archive, in which the old cluster may have been cut off from that.
    pub fn take_over_gap(since: Option<Timestamp>, restored: Timestamp) -> Self {
        Self { error: TAKE_OVER_GAP.into(), ..Self::restore_gap(since, restored) }
    }

    /// The period before a restart, of which nothing shows that the disks are the newest.
    pub fn restart_gap(since: Option<Timestamp>, until: Timestamp) -> Self {
        Self { error: RESTART_GAP.into(), ..Self::restore_gap(since, until) }
    }

    pub fn is_restart_gap(&self) -> bool {
        self.error == RESTART_GAP
    }

    /// Whether it names all that `other` does.
    pub fn covers(&self, other: &Self) -> bool {
        (self.node.is_none() || self.node == other.node) && self.since <= other.since && other.until <= self.until
    }

    pub fn is_uncollected(&self) -> bool {
        self.error == UNCOLLECTED
    }

    pub fn is_restore_gap(&self) -> bool {
        self.error == RESTORE_GAP
    }

    /// Whether every restore or restart of its kind leaves it, so that it is no news to the operator.
    pub fn is_routine(&self) -> bool {
        self.is_restore_gap() || self.is_restart_gap() || self.error == TAKE_OVER_GAP
    }
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Change {
    pub piece: Option<(FileId, Piece)>,
    /// Pieces whose entries are all in `piece`, or in others that are listed.
    pub replaces: Vec<FileId>,
    /// It must be of the next round.
    pub spools: Option<Spools>,
    pub inherited: Vec<Loss>,
}

impl QueryLog {
    /// Returns the pieces that it replaced.
    pub(crate) fn commit(&mut self, change: Change) -> Result<Vec<FileId>, Refusal> {
        let is_stale = change.spools.as_ref().is_some_and(|spools| spools.round != self.spools.round + 1);
        if is_stale || change.replaces.iter().any(|piece| self.pieces.remove(piece).is_none()) {
            return Err(Refusal::Taken);
        }
        if let Some(spools) = change.spools {
            self.spools = Arc::new(spools);
        }
        self.pieces.extend(change.piece.map(|(id, piece)| (id, Some(piece))));
        self.inherit(change.inherited);
        Ok(change.replaces)
    }

    pub fn inherit(&mut self, losses: Vec<Loss>) {
        for loss in losses {
            if loss.is_restore_gap() {
                self.inherited.remove(&Loss::uncollected(loss.until));
            }
            self.inherited.insert(loss);
        }
    }
}
