//! While no piece can be stored, a round gives each entry a second spool instead.

use crate::QueryLog;
use crate::line;
use crate::replicate::{Append, COPIES};
use crate::scan::Scan;
use anyhow::{Result, ensure};
use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, stream};
use ledger::query_log::Piece;
use std::collections::HashSet;

/// Lines that are on their way at once, so that they share syncs.
const APPENDS: usize = 32;

/// The spools that a round has read: each one's address, and the [`crate::Entry::record_id`]s that it has.
pub(crate) type Holders = Vec<(String, HashSet<u64>)>;

impl QueryLog {
    /// On return, two of `holders` have each entry of `held`.
    pub(crate) async fn restore_copies(&self, held: &[(Piece, Bytes)], holders: &Holders) -> Result<()> {
        ensure!(holders.len() >= COPIES, "fewer than two spools answer");
        let mut scan = Scan { held: held.to_vec(), ..Scan::default() };
        while !scan.is_done {
            let page = scan.next_page(&*self.store, &self.ledger.view(), |_| false, usize::MAX).await;
            let mut appends = Vec::new();
            for entry in page {
                let id = entry.record_id();
                let lacking = Vec::from_iter(holders.iter().filter(|(_, has)| !has.contains(&id)));
                let wanted = COPIES.saturating_sub(holders.len() - lacking.len());
                let append = |(address, _): &&(String, _)| (address.clone(), Append(line::encode(&entry).into()));
                appends.extend(lacking[..wanted].iter().map(append));
            }
            let send = |(address, append): (String, Append)| async move { self.call(&address, &append).await };
            stream::iter(appends).map(send).buffer_unordered(APPENDS).try_collect::<()>().await?;
        }
        Ok(())
    }
}
