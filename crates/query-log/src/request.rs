//! One request, from its arrival until the log has its end.

use crate::entry::{Entry, abridged};
use crate::room::SHORT_LINE_BYTES;
use crate::write::Writer;
use crate::{QueryLog, line};
use anyhow::{Result, ensure};
use bytes::Bytes;
use ledger::Stamp;
use std::sync::Arc;

const ABANDONED: &str = "the client left before the end of the answer";
const UNFINISHED: &str = "no end is recorded: it is still being answered, or its node stopped";

/// A request's bound, if it has one, or why it failed.
pub type Outcome = Result<Option<Stamp>, String>;

/// However it ends, it leaves one entry. If it is dropped, that entry says that the client left.
#[must_use]
pub struct Request {
    log: Arc<QueryLog>,
    /// `None` once its end is written.
    entry: Option<Entry>,
    /// It came after a restored cluster had taken over the log, which would take its entry for a lost one.
    is_too_late: bool,
}

impl QueryLog {
    /// Nothing is written yet.
    pub fn request(self: &Arc<Self>, user: &str, request: String) -> Request {
        Request {
            log: self.clone(),
            entry: Some(self.entry(user, request)),
            is_too_late: self.links.ledger.is_replaced(),
        }
    }

    pub(crate) fn entry(&self, user: &str, request: String) -> Entry {
        let (node, user, request) = (self.links.name().to_string(), user.to_owned(), abridged(request));
        Entry { time: self.links.clock.now(), nonce: rand::random(), node, user, request, ..Entry::default() }
    }

    /// Long lines have a writer of their own, so that short ones neither wait for them nor are refused with them.
    pub(crate) fn line(&self, entry: &Entry) -> (&Writer, Bytes) {
        let line = line::encode(entry);
        (&self.writers[usize::from(line.len() > SHORT_LINE_BYTES)], line.into())
    }
}

impl Request {
    /// Sends the entry to its holders as `unfinished`, and waits for nothing. It then outlives this node.
    pub fn open(&mut self) {
        if let Some(record) = self.unfinished() {
            self.send(&record);
        }
    }

    /// Gives it another text.
    pub fn rename(&mut self, request: String) {
        let (entry, request) = (self.entry.as_mut().expect("it has not ended"), abridged(request));
        let is_outdated = entry.step > 0 && entry.request != request;
        entry.request = request;
        if is_outdated {
            self.open();
        }
    }

    /// Leaves no entry, if nothing is written yet.
    pub fn discard(mut self) {
        self.entry = None;
    }

    /// Records an error, or an answer that is complete and not yet sent. If this fails, the answer must not be sent.
    pub async fn record(mut self, outcome: Outcome) -> Result<()> {
        let Some(entry) = &mut self.entry else { return Ok(()) };
        if let Ok(bound) = outcome {
            entry.set_bound(bound);
        }
        let record = self.finished(outcome.map(drop)).expect("it has not ended");
        let written = self.write(&record).await;
        if let (Err(error), None) = (&written, &record.error) {
            // One spool may have it as answered.
            self.entry = Some(record);
            self.write_end(Err(error.to_string()));
        }
        written
    }

    /// Records that an answer is about to be sent, and may yet fail. If this fails, none of it must be sent.
    ///
    /// The entry is `unfinished` until [`Request::end`].
    pub async fn begin(&mut self, bound: Option<Stamp>) -> Result<()> {
        self.entry.iter_mut().for_each(|entry| entry.set_bound(bound));
        let Some(record) = self.unfinished() else { return Ok(()) };
        let written = self.write(&record).await;
        written.inspect_err(|error| self.write_end(Err(error.to_string())))
    }

    /// Records how it ended. A later reading of the log shows that.
    pub fn end(mut self, result: Result<(), String>) {
        self.write_end(result);
    }

    /// The first record fixes the time, so that entries follow each other in their stream as they do in the log.
    fn next_record(&mut self) -> Option<&mut Entry> {
        let entry = self.entry.as_mut()?;
        if entry.step == 0 {
            entry.time = self.log.links.clock.now();
        }
        entry.step = entry.step.saturating_add(1);
        Some(entry)
    }

    fn unfinished(&mut self) -> Option<Entry> {
        let entry = self.next_record()?.clone();
        Some(Entry { unfinished: true, certified: None, error: Some(UNFINISHED.into()), ..entry })
    }

    fn finished(&mut self, result: Result<(), String>) -> Option<Entry> {
        self.next_record()?.set_end(result);
        self.entry.take()
    }

    fn write_end(&mut self, result: Result<(), String>) {
        if let Some(record) = self.finished(result) {
            self.send(&record);
        }
    }

    fn send(&self, record: &Entry) {
        if !self.is_too_late {
            let (writer, line) = self.log.line(record);
            writer.send(line);
        }
    }

    async fn write(&self, record: &Entry) -> Result<()> {
        ensure!(!self.is_too_late, "another cluster has been restored from this one's archive, and has taken it over");
        let (writer, line) = self.log.line(record);
        writer.write(line).await
    }
}

impl Drop for Request {
    fn drop(&mut self) {
        self.write_end(Err(ABANDONED.into()));
    }
}
