//! One request, from its arrival until the log has its end.

use crate::entry::{Entry, abridged};
use crate::{Claim, QueryLog};
use anyhow::Result;
use ledger::Stamp;
use std::sync::Arc;

const ABANDONED: &str = "the client left before the end of the answer";
const UNFINISHED: &str = "no end is recorded: the answer is still being sent, or its node stopped";

/// A request's bound, if it has one, or why it failed.
pub type Outcome = Result<Option<Stamp>, String>;

/// However it ends, it leaves one entry. If it is dropped, that entry says that the client left.
#[must_use]
pub struct Request {
    log: Arc<QueryLog>,
    /// `None` once its end is written.
    entry: Option<Entry>,
    /// Its time and its bound are then fixed.
    has_begun: bool,
    claim: Claim,
}

impl QueryLog {
    /// Nothing is written yet.
    pub fn request(self: &Arc<Self>, user: &str, request: String) -> Request {
        let (node, user, request) = (self.name().to_string(), user.to_owned(), abridged(request));
        let entry = Entry { nonce: rand::random(), node, user, request, ..Entry::default() };
        Request { log: self.clone(), entry: Some(entry), has_begun: false, claim: Claim::Ordinary }
    }
}

impl Request {
    /// Sets how much of a nearly full disk its entry may take.
    pub fn claiming(mut self, claim: Claim) -> Self {
        self.claim = claim;
        self
    }

    /// Gives it another text, before anything is recorded.
    pub fn rename(&mut self, request: String) {
        self.entry.as_mut().expect("it has not ended").request = abridged(request);
    }

    /// Leaves no entry, if nothing is recorded yet.
    pub fn discard(mut self) {
        self.entry = None;
    }

    /// Records an error, or an answer that is complete and not yet sent. If this fails, the answer must not be sent.
    pub async fn record(mut self, outcome: Outcome) -> Result<()> {
        self.log.check_clock().await;
        self.fix(outcome.as_ref().ok().copied().flatten());
        let Some(mut entry) = self.entry.take() else { return Ok(()) };
        entry.set_end(outcome.map(drop));
        let written = self.log.write(&entry, self.claim).await?;
        if let (Err(error), None) = (&written, &entry.error) {
            // One spool may have it as answered.
            self.entry = Some(entry);
            self.end(Err(error.to_string()));
        }
        written
    }

    /// Records that an answer is about to be sent, and may yet fail. If this fails, none of it must be sent.
    ///
    /// The entry is `unfinished` until [`Request::end`].
    pub async fn begin(&mut self, bound: Option<Stamp>) -> Result<()> {
        self.log.check_clock().await;
        self.fix(bound);
        let Some(entry) = &self.entry else { return Ok(()) };
        let start = Entry { unfinished: true, certified: None, error: Some(UNFINISHED.into()), ..entry.clone() };
        let written = self.log.write(&start, self.claim).await?;
        if let Err(error) = &written {
            self.write_end(Err(error.to_string()));
        }
        written
    }

    /// Records how it ended. A later reading of the log shows that.
    pub fn end(mut self, result: Result<(), String>) {
        self.write_end(result);
    }

    fn fix(&mut self, bound: Option<Stamp>) {
        if let (Some(entry), false) = (&mut self.entry, std::mem::replace(&mut self.has_begun, true)) {
            entry.time = self.log.clock.now();
            entry.set_bound(bound);
        }
    }

    fn write_end(&mut self, result: Result<(), String>) {
        self.fix(None);
        if let Some(mut entry) = self.entry.take() {
            entry.set_end(result);
            drop(self.log.write(&entry, self.claim));
        }
    }
}

impl Drop for Request {
    fn drop(&mut self) {
        if self.entry.is_some() {
            self.write_end(Err(ABANDONED.into()));
        }
    }
}
