//! Gives each statement one entry in the query log, which says how it really ended.

use crate::connection::Connection;
use crate::error::{Error, Result};
use query::{QueryError, Stamp};
use query_log::{Outcome, Request};

/// The entry of a portal that waits for the client to ask for more rows. A client that closes it has all that it wanted.
#[derive(Default)]
pub struct Suspended(pub Option<Request>);

impl Suspended {
    pub fn fail(&mut self, error: &Error) {
        self.0.take().into_iter().for_each(|request| request.end(Err(error.message.clone())));
    }
}

impl Drop for Suspended {
    fn drop(&mut self) {
        self.0.take().into_iter().for_each(|request| request.end(Ok(())));
    }
}

impl Connection {
    fn logged(&self, statement: &str) -> Request {
        self.backend.server.query_log.request(&self.backend.name, format!("postgres: {statement}"))
    }

    /// Opens the entry of a query before any work on it, so that it has one if this node stops.
    ///
    /// The entry stays with the connection, so that it gets the reason if the statement is interrupted.
    /// It fails if the text is past what its user may add to the log.
    pub fn open_entry(&mut self, statement: &str) -> Result<()> {
        let request = self.answering.insert(self.logged(statement));
        request.open();
        Ok(request.check().map_err(|error| QueryError::Unavailable(error.to_string()))?)
    }

    /// For a statement that has no entry yet, and whose answer can no longer fail.
    pub async fn record(&mut self, statement: &str, outcome: Outcome) -> Result<()> {
        Ok(self.logged(statement).record(outcome).await.map_err(|error| QueryError::Unavailable(error.to_string()))?)
    }

    /// Must succeed before any of the answer is sent.
    pub async fn begin_answer(&mut self, bound: Option<Stamp>) -> Result<()> {
        let begun = self.answering.as_mut().expect("its entry is open").begin(bound).await;
        Ok(begun.map_err(|error| QueryError::Unavailable(error.to_string()))?)
    }

    pub fn end_answer(&mut self) {
        self.answering.take().into_iter().for_each(|request| request.end(Ok(())));
    }

    pub async fn record_failure(&mut self, statement: Option<&str>, error: &Error) {
        if let Some(request) = self.answering.take().or_else(|| statement.map(|statement| self.logged(statement)))
            && let Err(error) = request.record(Err(error.message.clone())).await
        {
            tracing::warn!(%error, "a failed statement is not in the query log");
        }
    }
}
