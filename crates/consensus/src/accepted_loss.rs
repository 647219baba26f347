//! Once an operator has given up entries, the ledger is told, and skips the numbers that those may have given out.
//!
//! The member's folder is marked until that is committed. A marked member that leads takes no request before it.

use crate::local::LocalNode;
use crate::{Consensus, folder::Folder, leader::encode, types::Raft};
use ledger::{Command, Ledger};
use net::on_disk::waiting;
use std::sync::Arc;
use std::time::{Duration, SystemTime, UNIX_EPOCH};

const RETRY_INTERVAL: Duration = Duration::from_millis(100);

impl LocalNode {
    /// For a member that is about to vote.
    pub fn note_accepted_loss(&self, folder: &Folder) {
        if waiting(|| folder.has_accepted_loss()) {
            let now = SystemTime::now().duration_since(UNIX_EPOCH).unwrap_or_default();
            self.owed_skip.send_replace(Some(now.as_millis() as u64));
        }
    }

    /// `None` if this member does not lead.
    pub async fn skip_first(&self, raft: &Raft) -> Option<()> {
        let Some(to) = *self.owed_skip.borrow() else { return Some(()) };
        raft.client_write(encode(Command::AcceptLoss(to))).await.ok().map(drop)
    }
}

impl Consensus {
    pub(crate) async fn report_accepted_loss(self: Arc<Self>, folder: Folder) {
        let mut owed = self.local.owed_skip.subscribe();
        while let Ok(Some(to)) = owed.wait_for(Option::is_some).await.map(|to| *to) {
            if self.submit(Command::AcceptLoss(to)).await.is_ok() {
                self.local.owed_skip.send_if_modified(|owed| owed.take_if(|owed| *owed == to).is_some());
                // A mark that stays costs only another skip, at the next start.
                waiting(|| folder.unmark_accepted_loss()).ok();
            }
            tokio::time::sleep(RETRY_INTERVAL).await;
        }
    }
}
