//! One request, from its arrival until the log has its end.

use super::{Entry, Outcome, QueryLog};
use anyhow::Result;
use futures::{Stream, StreamExt, stream};
use query::Stamp;
use std::fmt::Display;
use std::sync::Arc;

const ABANDONED: &str = "the client left before the end of the answer";

/// However it ends, it leaves one entry. If it is dropped, that entry says that the client left.
#[must_use]
pub struct Request {
    log: Arc<QueryLog>,
    /// `None` once its end is written.
    entry: Option<Entry>,
}

#[allow(dead_code)]
impl Request {
    pub(super) fn new(log: Arc<QueryLog>, entry: Entry) -> Self {
        Self { log, entry: Some(entry) }
    }

    /// Records an error, or an answer that is complete and not yet sent. If this fails, the answer must not be sent.
    pub async fn record(mut self, outcome: Outcome) -> Result<()> {
        let Some(mut entry) = self.entry.take() else { return Ok(()) };
        entry.time = jiff::Timestamp::now();
        entry.set_bound(outcome.as_ref().ok().copied().flatten());
        entry.set_end(outcome.map(drop));
        let written = self.log.write(&entry).await?;
        if let Err(error) = &written {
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
        let Some(entry) = &mut self.entry else { return Ok(()) };
        (entry.time, entry.unfinished) = (jiff::Timestamp::now(), true);
        entry.set_bound(bound);
        let written = self.log.write(entry).await?;
        if let Err(error) = &written {
            self.write_end(Err(error.to_string()));
        }
        written
    }

    /// Records how it ended. This node's spool has that on return, and the other one follows.
    pub fn end(mut self, result: Result<(), String>) {
        self.write_end(result);
    }

    /// Passes on the parts of an answer, and ends as they do. Nothing follows an error.
    pub fn follow<T, E: Display, S>(self, parts: S) -> impl Stream<Item = Result<T, E>> + use<T, E, S>
    where
        S: Stream<Item = Result<T, E>>,
    {
        stream::unfold(Some((self, Box::pin(parts))), async |state| {
            let (request, mut parts) = state?;
            match parts.next().await {
                Some(Ok(part)) => Some((Ok(part), Some((request, parts)))),
                last => {
                    let error = last.as_ref().and_then(|last| last.as_ref().err());
                    request.end(error.map_or(Ok(()), |error| Err(error.to_string())));
                    last.map(|last| (last, None))
                }
            }
        })
    }

    fn write_end(&mut self, result: Result<(), String>) {
        if let Some(mut entry) = self.entry.take() {
            entry.set_end(result);
            drop(self.log.write(&entry));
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
