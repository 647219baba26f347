//! Turns lines in any order into listed pieces, in bounded memory.

use crate::entry::{Entry, Order, Sorted};
use crate::piece::Builder;
use crate::{Loss, QueryLog};
use anyhow::Result;
use bytes::Bytes;
use futures::{Stream, StreamExt};
use ledger::query_log::Change;
use ledger::{Grant, LedgerError, Refusal, Task, Work};
use store::Priority;
use tokio::task::block_in_place;

/// Entries that are sorted at a time.
const SORT_BYTES: usize = 16 << 20;

pub(crate) struct Writer<'a> {
    log: &'a QueryLog,
    entries: Sorted,
    inherited: Vec<Loss>,
}

impl<'a> Writer<'a> {
    pub fn new(log: &'a QueryLog) -> Self {
        Self { log, entries: Sorted::default(), inherited: Vec::new() }
    }

    /// Returns whether all of `chunks` could be read. It commits pieces on the way, which a second try only repeats.
    pub async fn add_lines(&mut self, chunks: impl Stream<Item = Result<Bytes>>) -> Result<bool> {
        let (mut chunks, mut text) = (std::pin::pin!(chunks), Vec::new());
        while let Some(chunk) = chunks.next().await {
            let Ok(chunk) = chunk else { return Ok(false) };
            let last_break = chunk.iter().rposition(|&byte| byte == b'\n').map(|at| text.len() + at);
            text.extend_from_slice(&chunk);
            if let Some(end) = last_break {
                self.parse(&text[..end]);
                text.drain(..end);
            }
            if self.entries.bytes >= SORT_BYTES {
                self.commit(Change::default()).await?;
            }
        }
        self.parse(&text);
        Ok(true)
    }

    /// A line that does not parse was cut short by a crash or a full disk. It never counted, or its spool is doubted.
    fn parse(&mut self, text: &[u8]) {
        block_in_place(|| {
            for line in text.split(|&byte| byte == b'\n').filter(|line| !line.is_empty()) {
                match serde_json::from_slice::<Entry>(line) {
                    // The backups of 0.2.0 note a loss as an entry with no user.
                    Ok(Entry { user, time, request, error, .. }) if user.is_empty() => {
                        let error = format!("{request}: {}", error.unwrap_or_default());
                        self.inherited.push(Loss { since: None, until: time, node: None, error });
                    }
                    Ok(entry) => self.entries.insert(Order::OldestFirst.key(&entry), entry),
                    Err(_) => self.inherited.extend(serde_json::from_slice::<Loss>(line).ok()),
                }
            }
        })
    }

    /// Commits what it holds together with `change`.
    pub async fn commit(&mut self, change: Change) -> Result<()> {
        let mut builder = Builder::default();
        block_in_place(|| builder.add(std::mem::take(&mut self.entries).into_vec()))?;
        self.log.commit(builder, Change { inherited: std::mem::take(&mut self.inherited), ..change }).await
    }
}

impl QueryLog {
    pub(crate) async fn commit(&self, builder: Builder, mut change: Change) -> Result<()> {
        let built = block_in_place(|| builder.finish())?;
        let (grant, mut files) = (Grant::acquire(&self.ledger, Some(Task::Archive)).await?, Vec::new());
        if let Some((piece, bytes)) = built {
            let id = grant.next_name();
            files = self.store.put(vec![(id, bytes)], Priority::Bulk).await?;
            change.piece = Some((id, piece));
        }
        Ok(grant.commit(files, Work::QueryLog(Box::new(change))).await?)
    }
}

/// Whether another node did the same work first.
pub(crate) fn is_taken(error: &anyhow::Error) -> bool {
    matches!(error.downcast_ref(), Some(LedgerError::Refused(Refusal::Taken)))
}
