//! Gives every task an owner.
//!
//! A question's work runs [under its account](Account::own), which the code below finds with [`Account::current`]. A task is
//! either a part of that work, and ends with it ([`spawn`]), or has a permit to go on without it ([`outlive`]).
//! The node's own tasks start in `net::supervisor`. The crates that serve questions forbid other ways in their `clippy.toml`.

use crate::{Account, Permit};
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll, ready};
use tokio::runtime::Handle;
use tokio::task::{JoinError, JoinHandle};

tokio::task_local!(static OWNER: Option<Account>);

impl Account {
    /// The account that this task works for. `None` in the node's own work.
    pub fn current() -> Option<Self> {
        OWNER.try_with(Clone::clone).ok().flatten()
    }

    /// Runs `work` for this account.
    pub fn own<F: Future>(self, work: F) -> impl Future<Output = F::Output> {
        OWNER.scope(Some(self), work)
    }

    /// The same for one poll of a stream.
    pub fn enter<T>(&self, poll: impl FnOnce() -> T) -> T {
        OWNER.sync_scope(Some(self.clone()), poll)
    }
}

/// The name of the user that this task works for. It is empty in the node's own work.
pub fn current_user() -> Arc<str> {
    OWNER.try_with(|owner| owner.as_ref().map(Account::user)).ok().flatten().unwrap_or_default()
}

/// A task that ends when this is dropped. Its panic is passed on to whoever awaits it.
#[derive(Debug)]
#[must_use = "dropping it ends the task"]
pub struct Task<T>(JoinHandle<T>);

/// Begins a part of the current owner's work.
pub fn spawn<T: Send + 'static>(work: impl Future<Output = T> + Send + 'static) -> Task<T> {
    spawn_on(&Handle::current(), work)
}

/// The same on another runtime.
pub fn spawn_on<T: Send + 'static>(runtime: &Handle, work: impl Future<Output = T> + Send + 'static) -> Task<T> {
    Task(runtime.spawn(OWNER.scope(Account::current(), work)))
}

/// Begins work that goes on even if its result is dropped. It holds `permit` to its end, and is charged to the current user.
pub fn outlive<T: Send + 'static>(
    permit: Permit,
    work: impl Future<Output = T> + Send + 'static,
) -> impl Future<Output = Result<T, JoinError>> + Send + 'static {
    let user = Account::current().map(|request| request.for_no_request());
    tokio::spawn(OWNER.scope(user, async move { (work.await, permit).0 }))
}

impl<T> Task<T> {
    /// Awaits it, and gives its panic as an error.
    pub async fn caught(mut self) -> Result<T, JoinError> {
        (&mut self.0).await
    }

    pub fn is_finished(&self) -> bool {
        self.0.is_finished()
    }
}

impl<T> Future for Task<T> {
    type Output = T;

    fn poll(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<T> {
        match ready!(Pin::new(&mut self.0).poll(context)).map_err(JoinError::try_into_panic) {
            Ok(value) => Poll::Ready(value),
            Err(Ok(panic)) => std::panic::resume_unwind(panic),
            // Its runtime is shutting down, and so is the process.
            Err(Err(_)) => Poll::Pending,
        }
    }
}

impl<T> Drop for Task<T> {
    fn drop(&mut self) {
        self.0.abort();
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Budget, FairSemaphore};
    use tokio::sync::oneshot;

    #[tokio::test]
    async fn a_part_of_a_question_works_for_its_user_and_ends_with_it() {
        let (request, (alive, ended)) =
            (Budget::new("memory", 9).account("ann").for_request(), oneshot::channel::<()>());
        assert_eq!(&*request.own(async { spawn(async { current_user() }).await }).await, "ann");
        assert_eq!(&*current_user(), "");
        drop(spawn(async move { (std::future::pending::<()>().await, alive) }));
        assert!(ended.await.is_err());
    }

    #[tokio::test]
    async fn work_that_outlives_its_question_keeps_its_permit_and_its_user_but_not_the_request() {
        let (budget, permits) = (Budget::new("memory", 9), FairSemaphore::new(1, 1));
        let ((go_on, told), (report, reported)) = (oneshot::channel::<()>(), oneshot::channel());
        let work = async move { report.send((told.await, current_user()).1) };
        budget.account("ann").for_request().enter(|| drop(outlive(permits.try_acquire("ann", 1).unwrap(), work)));
        tokio::task::yield_now().await;
        assert!(permits.try_acquire("ann", 1).is_none() && !budget.has_requests());
        drop(go_on);
        assert_eq!(&*reported.await.unwrap(), "ann");
        drop(permits.acquire("ann", 1).await);
    }
}
