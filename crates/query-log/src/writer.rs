//! Turns lines in any order into listed pieces, in bounded memory.

use crate::entry::{Entry, Order, Sorted};
use crate::piece::Builder;
use crate::{Loss, QueryLog, line};
use anyhow::Result;
use bytes::Bytes;
use futures::{Stream, StreamExt};
use ledger::query_log::{Change, Piece};
use ledger::{Grant, LedgerError, Refusal, Task, Work};
use std::collections::HashSet;
use store::Priority;
use tokio::task::block_in_place;

/// Entries that are sorted at a time.
const SORT_BYTES: usize = 16 << 20;

/// What became of a file's lines.
#[derive(PartialEq)]
pub(crate) enum Lines {
    Whole,
    /// Those that pass their checksums were taken.
    Damaged,
    /// Not all could be fetched.
    Unread,
}

pub(crate) struct Writer<'a> {
    log: &'a QueryLog,
    entries: Sorted,
    pub inherited: Vec<Loss>,
    /// The pieces so far, if it is to store and commit nothing.
    pub held: Option<Vec<(Piece, Bytes)>>,
    /// The [`Entry::record_id`]s that it has been given meanwhile.
    pub held_records: HashSet<u64>,
    /// Whether it was given more than it may hold, and dropped the rest.
    pub has_overflowed: bool,
}

impl<'a> Writer<'a> {
    pub fn new(log: &'a QueryLog) -> Self {
        Self {
            log,
            entries: Sorted::default(),
            inherited: Vec::new(),
            held: None,
            held_records: HashSet::new(),
            has_overflowed: false,
        }
    }

    /// Takes the lines of one file. It commits pieces on the way, which a second try only repeats.
    pub async fn add_lines(&mut self, chunks: impl Stream<Item = Result<Bytes>>) -> Result<Lines> {
        let (mut chunks, mut text, mut lines) = (std::pin::pin!(chunks), Vec::new(), Lines::Whole);
        while let Some(chunk) = chunks.next().await {
            let Ok(chunk) = chunk else { return Ok(Lines::Unread) };
            let last_break = chunk.iter().rposition(|&byte| byte == b'\n').map(|at| text.len() + at);
            text.extend_from_slice(&chunk);
            if let Some(end) = last_break {
                let all = text[..end].split(|&byte| byte == b'\n');
                block_in_place(|| all.for_each(|line| self.add(line::decode(line, false), &mut lines)));
                text.drain(..=end);
            }
            if self.entries.bytes >= SORT_BYTES {
                self.commit(Change::default()).await?;
            }
        }
        block_in_place(|| self.add(line::decode(&text, true), &mut lines));
        Ok(lines)
    }

    /// A text that does not parse is an earlier version's, and was cut short before it counted.
    fn add(&mut self, text: Result<&[u8], line::Damaged>, lines: &mut Lines) {
        let Ok(text) = text else { return *lines = Lines::Damaged };
        match serde_json::from_slice::<Entry>(text) {
            // The backups of 0.2.0 note a loss as an entry with no user.
            Ok(Entry { user, time, request, error, .. }) if user.is_empty() => {
                let error = format!("{request}: {}", error.unwrap_or_default());
                self.inherited.push(Loss { since: None, until: time, node: None, error });
            }
            Ok(entry) => {
                self.held_records.extend(self.held.as_ref().map(|_| entry.record_id()));
                self.entries.insert(Order::OldestFirst.key(&entry), entry);
            }
            Err(_) => {
                // The gap would stand for a restored log that is whole.
                let counts = |loss: &Loss| *lines == Lines::Whole || !loss.is_restore_gap();
                self.inherited.extend(serde_json::from_slice(text).ok().filter(counts));
            }
        }
    }

    /// Commits what it holds together with `change`.
    pub async fn commit(&mut self, change: Change) -> Result<()> {
        let (mut builder, entries) = (Builder::default(), std::mem::take(&mut self.entries));
        if self.has_overflowed {
            return Ok(());
        }
        block_in_place(|| builder.add(entries.into_vec()))?;
        if let Some(held) = &mut self.held {
            held.extend(block_in_place(|| builder.finish())?);
            let bytes: usize = held.iter().map(|(_, bytes)| bytes.len()).sum();
            self.has_overflowed = bytes > self.log.held_bytes;
            return Ok(());
        }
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
