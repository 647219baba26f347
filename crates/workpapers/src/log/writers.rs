//! Decides who writes next. A node's users take turns, and the nodes draw lots for the lease.

use crate::Result;
use admission::{FairSemaphore, Permit};
use ledger::{Grant, Ledger, LedgerError, Refusal, State, Task, View};
use std::{sync::Arc, time::Duration};
use store::Store;
use tokio::time::sleep;

/// Otherwise the nodes that hear first of a free lease would always get it. The pause shrinks with each loss.
const LONGEST_PAUSE: Duration = Duration::from_millis(40);

pub(super) struct Writers(FairSemaphore);

impl Writers {
    pub fn new() -> Self {
        Self(FairSemaphore::new(1, 1))
    }

    /// This node's turn, the lease, and a view in which the record has every entry.
    ///
    /// A node that cannot store an entry takes no lease, which it would keep from the others until its write gave up.
    pub async fn lease(
        &self,
        ledger: &Arc<dyn Ledger>,
        store: &dyn Store,
        user: &str,
    ) -> Result<(Permit, Grant, View)> {
        let (turn, mut waits) = match self.0.try_acquire(user, 1) {
            Some(turn) => (turn, 0u32),
            None => (self.0.acquire(user, 1).await, 1),
        };
        // A restore can read an entry only with all those before it.
        view_where(ledger, |view| view.unarchived_workpapers() == 0).await;
        if ledger.view().must_archive(&Task::Workpapers) {
            store.check_archive().await?;
        }
        let is_free = |view: &State| view.leases.is_free(&Task::Workpapers);
        loop {
            if waits > 0 {
                view_where(ledger, is_free).await;
                sleep(LONGEST_PAUSE.mul_f64(rand::random()) / waits.saturating_pow(2)).await;
            }
            if is_free(&ledger.view()) {
                match Grant::acquire(ledger, Some(Task::Workpapers)).await {
                    Ok(grant) => return Ok((turn, grant, view_where(ledger, |view| !view.awaits_workpaper()).await)),
                    Err(LedgerError::Refused(Refusal::Taken)) => {}
                    Err(error) => return Err(error.into()),
                }
            }
            waits += 1;
        }
    }
}

async fn view_where(ledger: &Arc<dyn Ledger>, is_wanted: impl Fn(&State) -> bool) -> View {
    let mut view = ledger.view();
    while !is_wanted(&view) {
        let seen = view.revision;
        drop(view);
        view = ledger.view_after(seen).await;
    }
    view
}
