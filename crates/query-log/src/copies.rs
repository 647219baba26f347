//! While no piece can be stored, a round gives each entry a second spool instead.

use crate::relay::Way;
use crate::replicate::{Append, COPIES};
use crate::scan::Scan;
use crate::{Claim, Entry, QueryLog, line};
use bytes::Bytes;
use futures::{StreamExt, stream};
use ledger::NodeName;
use ledger::query_log::Piece;
use parking_lot::Mutex;
use std::collections::HashSet;

/// Lines that are on their way at once, so that they share syncs.
const APPENDS: usize = 32;

/// The spools that a round has read: the way to each, and the [`crate::Entry::record_id`]s that it has.
pub(crate) type Holders = Vec<(Way, HashSet<u64>)>;

impl QueryLog {
    /// Whether two of `holders` have each entry of `held` on return. One that cannot be copied holds up no other.
    pub(crate) async fn restore_copies(&self, held: &[(Piece, Bytes)], holders: &Holders) -> bool {
        let (mut scan, silent) = (Scan { held: held.to_vec(), ..Scan::default() }, Mutex::default());
        let mut is_whole = holders.len() >= COPIES;
        while !scan.is_done {
            let page = scan.next_page(&*self.store, &self.ledger.view(), |_| false, usize::MAX).await;
            let copies = stream::iter(page).map(|entry| self.copy(entry, holders, &silent)).buffer_unordered(APPENDS);
            is_whole &= copies.collect::<Vec<_>>().await.into_iter().all(|is_copied| is_copied);
        }
        is_whole
    }

    /// Offers `entry` to each spool that lacks it, until two have it. Those that were `silent` are not waited for again.
    async fn copy(&self, entry: Entry, holders: &Holders, silent: &Mutex<HashSet<NodeName>>) -> bool {
        let id = entry.record_id();
        let mut copies = holders.iter().filter(|(_, has)| has.contains(&id)).count();
        for (way, has) in holders {
            if copies < COPIES && !has.contains(&id) && !silent.lock().contains(&way.to) {
                match self.call(way, Append(line::encode(&entry).into(), Claim::Ordinary)).await {
                    Ok(appended) => copies += usize::from(appended.is_ok()),
                    Err(_) => _ = silent.lock().insert(way.to.clone()),
                }
            }
        }
        copies >= COPIES
    }
}
