//! Which faults of unsettled blocks are listed, and when.

use super::branch::Branch;
use crate::fetch::Fault;
use crate::reports;
use corvid::{B256, Height};
use ledger::{Gap, GapKind, GapReason, IngestLog};
use parking_lot::Mutex;
use std::collections::BTreeMap;
use std::time::Duration;
use tokio::time::Instant;

/// How long an endpoint that lacks a block may take to get it. At a block every 2 s, it may so be one behind.
pub(super) const GRACE: Duration = Duration::from_secs(3);

/// Rows that reports on unsigned blocks may have in all, since anyone can make up a header that claims billions.
const UNSIGNED_ROWS: u64 = 50_000;

/// The faulty blocks that some endpoint lacked: each one's hash, and when it was first asked for.
#[derive(Default)]
pub(super) struct Awaited(Mutex<BTreeMap<Height, (Option<B256>, Instant)>>);

/// What one step of the owner began with.
pub(super) struct Step<'a> {
    pub log: &'a IngestLog,
    pub branch: &'a Branch,
    pub rollback_from: Option<Height>,
    pub began: Instant,
}

impl Step<'_> {
    fn stays(&self, height: Height) -> bool {
        self.rollback_from.is_none_or(|from| height < from)
    }

    pub fn is_stored(&self, height: Height) -> bool {
        self.stays(height) && self.log.segment_at(height).is_some()
    }

    pub fn listed(&self, height: Height) -> Option<&Vec<Gap>> {
        self.log.gaps.get(&height).filter(|_| self.stays(height))
    }

    /// The reports that `faults` add or change. `packed_end` is that of the blocks that are committed with them.
    pub fn news(&self, faults: Vec<Fault>, packed_end: Height, awaited: &Awaited) -> Vec<Gap> {
        let signed_end = self.branch.signed_end(self.log);
        let stored = self.branch.span().heights().rfind(|&height| self.is_stored(height));
        // A block that nobody serves has most likely been orphaned, unless it is signed or a later one stands on it.
        let real_end = signed_end.max(packed_end).max(stored.unwrap_or(0));
        let mut awaited = awaited.0.lock();
        awaited.retain(|&height, _| height >= self.log.frontier);
        let mut gaps = Vec::new();
        for Fault { gaps: mut found, is_lacked } in faults {
            let (height, hash) = (found[0].blocks.start, found[0].block_hash);
            let known = awaited.get(&height).filter(|(known, _)| *known == hash);
            let since = known.map_or(self.began, |&(_, since)| since);
            awaited.insert(height, (hash, since));
            if is_lacked && self.began - since < GRACE {
                continue;
            }
            if height >= signed_end && !self.has_rows_for(&found, &gaps, signed_end) {
                let reason = Some(GapReason::Unsigned);
                found = vec![Gap { events: None, kind: GapKind::Missing, reason, ..found.swap_remove(0) }];
            }
            let is_unserved = reports::is_unserved(&found);
            let is_news = match self.listed(height) {
                Some(listed) => !is_unserved && !reports::is_unchanged(listed, &found),
                None => !is_unserved || height < real_end,
            };
            if is_news {
                gaps.extend(reports::abridge(found, gaps.len()));
            }
        }
        gaps
    }

    /// Whether the reports on an unsigned block fit beside those below it, which are listed or about to be.
    fn has_rows_for(&self, found: &[Gap], coming: &[Gap], signed_end: Height) -> bool {
        let listed = (signed_end..found[0].blocks.start).filter_map(|height| self.listed(height)).flatten();
        let coming = coming.iter().filter(|gap| gap.blocks.start >= signed_end);
        found[0].events.is_none() || listed.chain(coming).chain(found).map(Gap::rows).sum::<u64>() <= UNSIGNED_ROWS
    }
}
