//! How the rest of a node reaches the ledger.

use crate::{Command, CopyName, Epoch, File, Lease, Outcome, Refusal, Revision, State, Task, Vitals, Work};
use async_trait::async_trait;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

/// One state of the ledger. The files that it lists stay on disk while it is held, so let go of it when idle.
pub type View = Arc<State>;

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum LedgerError {
    /// The command changed nothing.
    #[error(transparent)]
    Refused(#[from] Refusal),
    /// No quorum answered in time. A command may have been applied, or may be yet.
    #[error("the ledger is unavailable: {0}")]
    Unavailable(String),
}

#[async_trait]
pub trait Ledger: Send + Sync {
    /// Applies `command` at most once, retrying under one request ID for a bounded time.
    ///
    /// Unless the ledger is unavailable, [`Ledger::view`] includes the command when this returns.
    async fn submit(&self, command: Command) -> Result<Outcome, LedgerError>;

    /// The newest state that this node has seen. It is committed and never goes back, but may be behind.
    fn view(&self) -> View;

    /// A state that includes everything committed before the call. Answers to clients come from this.
    async fn confirmed_view(&self) -> Result<View, LedgerError>;

    /// Waits for a view that is newer than `seen`.
    async fn view_after(&self, seen: Revision) -> View;

    /// This node's name, incarnation and contributions to its heartbeat.
    fn vitals(&self) -> &Vitals;

    /// Whether this node has learnt that a restored cluster has taken over its archive.
    fn is_replaced(&self) -> bool {
        false
    }
}

/// A lease in this node's hands. Heartbeats keep it alive until it is dropped.
pub struct Grant {
    ledger: Arc<dyn Ledger>,
    lease: Lease,
    next_seq: AtomicU64,
}

impl Grant {
    /// See [`Command::Acquire`].
    pub async fn acquire(ledger: &Arc<dyn Ledger>, task: Option<Task>) -> Result<Self, LedgerError> {
        // Other work may be what a running question waits for.
        if ledger.vitals().is_stopping() && matches!(task, None | Some(Task::Tip | Task::Range(_))) {
            return std::future::pending().await;
        }
        Self::ask(ledger, Command::Acquire { node: ledger.vitals().node().clone(), task }).await
    }

    /// See [`Command::Race`].
    pub async fn race(ledger: &Arc<dyn Ledger>, task: Task, beside: Epoch) -> Result<Self, LedgerError> {
        Self::ask(ledger, Command::Race { node: ledger.vitals().node().clone(), task, beside }).await
    }

    async fn ask(ledger: &Arc<dyn Ledger>, request: Command) -> Result<Self, LedgerError> {
        let outcome = ledger.submit(request).await?;
        let Outcome::Granted(lease) = outcome else { unreachable!("{outcome:?} is no lease") };
        ledger.vitals().set_held(lease.epoch, true);
        Ok(Self { ledger: ledger.clone(), lease, next_seq: AtomicU64::new(0) })
    }

    /// The lease as it was granted.
    pub fn lease(&self) -> &Lease {
        &self.lease
    }

    /// A name that no write has used. Commit files in the order of their names: a commit voids all lower ones.
    pub fn next_name(&self) -> CopyName {
        CopyName { epoch: self.lease.epoch, seq: self.next_seq.fetch_add(1, Ordering::Relaxed) }
    }

    pub async fn commit(&self, files: Vec<File>, work: Work) -> Result<(), LedgerError> {
        self.ledger.submit(Command::Commit { epoch: self.lease.epoch, files, work }).await.map(drop)
    }

    /// Gives up an unfinished lease at once. If that fails, it ends for want of heartbeats.
    pub async fn release(self) {
        if self.ledger.view().leases.get(self.lease.epoch).is_some() {
            self.ledger.submit(Command::Revoke(self.lease.epoch)).await.ok();
        }
    }
}

impl Drop for Grant {
    fn drop(&mut self) {
        self.ledger.vitals().set_held(self.lease.epoch, false);
    }
}
