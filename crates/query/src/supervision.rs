//! Ends a statement at its time limit, when its user loses a right or when the node needs its memory, and takes
//! back the turn of one that is not being read.

use crate::QueryError;
use admission::{Account, Turn};
use datafusion::arrow::array::RecordBatch;
use futures::{FutureExt, Stream, TryStreamExt};
use ledger::{Ledger, State, User};
use std::{pin::pin, sync::Arc, time::Duration};
use tokio::sync::mpsc::Sender;
use tokio::time::{Instant, timeout, timeout_at};

/// A reader who takes nothing for this long is not waited for in a turn.
const IDLE_AFTER: Duration = Duration::from_millis(100);
/// The batches that an idle statement has made: one with its reader, two in the channel, one in hand and one in its scan.
const IDLE_BATCHES: usize = 5;

/// How any question ends whose user has lost a right, or the token. The console takes the latter for the end of its session.
pub fn revocation(view: &State, user: &User) -> QueryError {
    match view.access.holder(user.token_hash) {
        Some(_) => QueryError::unavailable("the user's rights changed during the question: ask again"),
        None => QueryError::Unauthorized,
    }
}

#[derive(Clone)]
pub(crate) struct Supervisor {
    ledger: Arc<dyn Ledger>,
    /// `None` for one that the ledger does not list, and so cannot revoke.
    user: Option<User>,
    memory: Account,
    time_limit: Duration,
    deadline: Instant,
}

impl Supervisor {
    /// The time limit counts from now.
    pub fn start(ledger: Arc<dyn Ledger>, user: Option<User>, memory: Account, time_limit: Duration) -> Self {
        Self { ledger, user, memory, time_limit, deadline: Instant::now() + time_limit }
    }

    /// `work` must wait for another task to compute: one that does not yield could not be stopped from here.
    pub async fn watch<T>(self, work: impl Future<Output = Result<T, QueryError>>) -> Result<T, QueryError> {
        let revoked = async {
            match &self.user {
                Some(user) => user.revocation(&*self.ledger).map(|()| revocation(&self.ledger.view(), user)).await,
                None => std::future::pending().await,
            }
        };
        let late = |_| QueryError::Limit(format!("the query ran for longer than its limit of {:?}", self.time_limit));
        tokio::select! {
            biased;
            outcome = timeout_at(self.deadline, work) => outcome.map_err(late)?,
            error = revoked => Err(error),
            busy = self.memory.ended() => Err(busy.into()),
        }
    }
}

/// A running statement's turn, and what it pays in memory to stay open without one.
pub(crate) struct Running {
    pub turn: Turn,
    pub memory: Account,
    /// About what its scans hold, which no step of a plan reserves.
    pub idle_bytes: usize,
    /// Of the largest batch so far.
    pub batch_bytes: usize,
}

impl Running {
    /// `None` once the reader has gone. A user who has no memory left for idle statements keeps them in turns,
    /// and can begin no other.
    pub async fn send(mut self, item: RecordBatch, sender: &Sender<RecordBatch>) -> Option<Self> {
        let bytes = item.columns().iter().map(|column| column.to_data().get_slice_memory_size().unwrap_or(0));
        self.batch_bytes = self.batch_bytes.max(bytes.sum());
        let idle_bytes = self.idle_bytes + IDLE_BATCHES * self.batch_bytes;
        let mut room = pin!(sender.reserve());
        let room = match timeout(IDLE_AFTER, &mut room).await {
            Ok(room) => room,
            Err(_) if let Ok(_idle) = self.memory.try_hold(idle_bytes) => {
                let sent = async { room.await.map(|room| room.send(item)) };
                let (turn, sent) = self.turn.give_way_during(sent).await;
                self.turn = turn;
                return sent.ok().map(|()| self);
            }
            Err(_) => {
                let mut idle = self.memory.hold(0);
                idle.grow_to(idle_bytes);
                room.await
            }
        };
        room.ok().map(|room| room.send(item)).map(|()| self)
    }

    /// Sends each item, up to the first error.
    pub async fn forward(
        mut self,
        items: impl Stream<Item = Result<RecordBatch, QueryError>>,
        sender: Sender<RecordBatch>,
    ) -> Result<(), QueryError> {
        let mut items = pin!(items);
        while let Some(item) = items.try_next().await? {
            let Some(running) = self.send(item, &sender).await else { break };
            self = running;
        }
        Ok(())
    }
}
