//! How long the log waits for disks, other nodes and the archive. No entry's safety rests on any of these.

use std::time::Duration;

#[derive(Clone, Copy)]
pub struct Timeouts {
    /// A disk hangs if a sync takes longer. An answer waits for the spools until no line has counted for so long.
    pub write: Duration,
    /// A holder that takes longer over one call is replaced, if another is to be had and is likely to be faster.
    pub slow_holder: Duration,
    /// An archive that takes longer over a mark is late.
    pub mark: Duration,
    /// A stream ends after so long without a line. Its last mark then shows exactly what it had.
    pub quiet: Duration,
    /// How long a collector waits for the lines that are on their way. The rest begin again in the next stream.
    pub seal: Duration,
    /// How long a collector waits for a node that is up.
    pub collect: Duration,
    /// How long other nodes wait for a round of this one, before the next of them steps in.
    pub turn: Duration,
    /// How long a reader waits for a round, for the archive alone, and for the log of an earlier version to be moved.
    pub read: Duration,
    /// How long a store may be down, as for a restart, before others copy its part of the log.
    pub down: Duration,
}

impl Timeouts {
    pub const USUAL: Self = Self {
        write: Duration::from_secs(10),
        slow_holder: Duration::from_millis(200),
        mark: Duration::from_millis(250),
        quiet: Duration::from_secs(3),
        seal: Duration::from_secs(2),
        collect: Duration::from_secs(3),
        turn: Duration::from_secs(15),
        read: Duration::from_secs(10),
        down: Duration::from_secs(22),
    };

    /// How long an answer waits for its stream to be announced. A witness syncs a file, and then its folder.
    pub(crate) fn announcement(&self) -> Duration {
        2 * self.write
    }
}
