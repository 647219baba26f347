//! The last commit that this node has heard of, kept across its restarts.
//!
//! The file lies beside the node's stored copies, and so shares their fate. The node cannot register with a ledger that
//! lacks that commit, and until it has registered its store does nothing. So no copy is deleted on the word of a ledger
//! that has gone back, unless an operator has chosen that ledger.

use crate::Consensus;
use crate::folder::{seal, unseal};
use crate::leader::{Ask, encode};
use crate::local::LocalNode;
use crate::transport::timeout_for;
use crate::types::{Entry, LogId, Vote};
use ledger::{Command, LedgerError, NodeName};
use openraft::EntryPayload;
use serde::{Deserialize, Serialize};
use std::path::{Path, PathBuf};
use std::{fs, io::Write, sync::Arc, time::Duration};
use tokio::{task::spawn_blocking, time::sleep, time::timeout};

const SAVE_INTERVAL: Duration = Duration::from_millis(100);

/// It outlasts several elections.
const ATTEST_PATIENCE: Duration = Duration::from_secs(10);

/// A node's word that an entry is committed.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Testimony {
    pub committed: LogId,
    pub witness: NodeName,
}

impl Testimony {
    pub fn of(witness: &NodeName, committed: Option<LogId>) -> Option<Self> {
        committed.map(|committed| Self { committed, witness: witness.clone() })
    }
}

impl Consensus {
    /// Makes a quorum witnesses of all that this node knows to be committed.
    ///
    /// The members that synced an entry learn only later that it was committed. Until then, they would take it for one
    /// that a new leader may overwrite.
    pub async fn attest(&self) -> Result<(), LedgerError> {
        let Some(id) = *self.local.witnessed.lock() else { return Ok(()) };
        // A node that has just been removed may never get the entry itself, and so does not wait for that.
        let committed = self.ask_leader(Ask::Submit(encode(Command::Attest(parts(id)))), timeout_for(0));
        let late = |_| LedgerError::Unavailable("its members did not record the commit in time".into());
        timeout(ATTEST_PATIENCE, committed).await.map(drop).map_err(late)
    }
}

/// The earlier entry that `entry` says is committed.
pub fn attested_by(entry: &Entry) -> Option<LogId> {
    let EntryPayload::Normal(request) = &entry.payload else { return None };
    ledger::stored::attested(&request.0).map(from_parts)
}

fn parts(id: LogId) -> [u64; 3] {
    [id.leader_id.term, id.leader_id.node_id, id.index]
}

fn from_parts([term, leader, index]: [u64; 3]) -> LogId {
    LogId::new(Vote::new(term, leader).leader_id, index)
}

/// Term, leader and index. Every note has the same length, so that one write replaces it whole.
type Note = [[u8; 8]; 3];

/// A file that is absent or damaged says nothing.
pub fn read(path: &Path) -> Option<LogId> {
    Some(from_parts(unseal::<Note>(&fs::read(path).ok()?).ok()?.map(u64::from_le_bytes)))
}

/// It is not synced: whichever note a power loss leaves is true, and a sync would delay those of the tip.
pub async fn keep_saving(local: Arc<LocalNode>, path: PathBuf) {
    let mut saved = local.remembered;
    loop {
        sleep(SAVE_INTERVAL).await;
        let Some(id) = local.witnessed.lock().filter(|&id| Some(id) > saved) else { continue };
        let note: Note = parts(id).map(u64::to_le_bytes);
        let path = path.clone();
        let write = move || {
            let (mut file, sealed) =
                (fs::File::options().write(true).create(true).truncate(false).open(path)?, seal(&note));
            file.write_all(&sealed).and_then(|()| file.set_len(sealed.len() as u64))
        };
        if let Ok(Ok(())) = spawn_blocking(write).await {
            saved = Some(id);
        }
    }
}
