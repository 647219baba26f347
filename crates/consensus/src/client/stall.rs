//! Whether this node's ledger waits for its disk.

use crate::client::Consensus;
use std::time::Duration;

impl Consensus {
    /// How long the write to its log that is in progress has taken so far.
    pub fn disk_stall(&self) -> Duration {
        self.local.member().map_or(Duration::ZERO, |member| member.log.disk().stall())
    }

    /// Whether any work on its member's folder is long overdue. The member is then silent to the others.
    pub fn is_disk_hung(&self) -> bool {
        self.local.watchdog.is_hung()
    }
}
