//! The last commit that this node has heard of, kept across its restarts.
//!
//! The file lies beside the node's stored copies, and so shares their fate. The node cannot register with a ledger that
//! lacks that commit, and until it has registered its store does nothing. So no copy is deleted on the word of a ledger
//! that has gone back, unless an operator has chosen that ledger.

use crate::folder::{seal, unseal};
use crate::local::LocalNode;
use crate::types::{LogId, Vote};
use ledger::NodeName;
use serde::{Deserialize, Serialize};
use std::path::{Path, PathBuf};
use std::{fs, io::Write, sync::Arc, time::Duration};
use tokio::{task::spawn_blocking, time::sleep};

const SAVE_INTERVAL: Duration = Duration::from_millis(100);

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

/// Term, leader and index. Every note has the same length, so that one write replaces it whole.
type Note = [[u8; 8]; 3];

/// A file that is absent or damaged says nothing.
pub fn read(path: &Path) -> Option<LogId> {
    let [term, leader, index] = unseal::<Note>(&fs::read(path).ok()?).ok()?.map(u64::from_le_bytes);
    Some(LogId::new(Vote::new(term, leader).leader_id, index))
}

/// It is not synced: whichever note a power loss leaves is true, and a sync would delay those of the tip.
pub async fn keep_saving(local: Arc<LocalNode>, path: PathBuf) {
    let mut saved = local.remembered;
    loop {
        sleep(SAVE_INTERVAL).await;
        let Some(id) = local.witnessed.lock().filter(|&id| Some(id) > saved) else { continue };
        let note: Note = [id.leader_id.term, id.leader_id.node_id, id.index].map(u64::to_le_bytes);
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
