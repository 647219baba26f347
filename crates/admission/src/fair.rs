//! A semaphore whose users take turns, for work that was admitted already and so waits instead of being refused.

use parking_lot::Mutex;
use std::collections::HashMap;
use std::sync::Arc;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

/// Each user queues for a share of their own first, and only then with the others. So however much one user has waiting,
/// another waits for no more of it than one share.
#[derive(Debug)]
pub struct FairSemaphore {
    for_one: u32,
    all: Arc<Semaphore>,
    shares: Mutex<HashMap<Box<str>, Arc<Semaphore>>>,
}

/// It is given back when it is dropped: first to all users, so that another's work goes before its own user's next.
#[derive(Debug)]
pub struct Permit {
    _of_all: OwnedSemaphorePermit,
    _of_share: OwnedSemaphorePermit,
}

impl FairSemaphore {
    pub fn new(for_one: usize, for_all: usize) -> Self {
        let for_one = for_one.min(for_all).try_into().unwrap_or(u32::MAX);
        Self { for_one, all: Arc::new(Semaphore::new(for_all)), shares: Mutex::default() }
    }

    /// More than a share counts as a whole one.
    pub async fn acquire(&self, user: &str, amount: usize) -> Permit {
        let (share, amount) = self.share(user, amount);
        let _of_share = share.acquire_many_owned(amount).await.expect("it is never closed");
        Permit { _of_all: self.all.clone().acquire_many_owned(amount).await.expect("it is never closed"), _of_share }
    }

    pub fn try_acquire(&self, user: &str, amount: usize) -> Option<Permit> {
        let (share, amount) = self.share(user, amount);
        let _of_share = share.try_acquire_many_owned(amount).ok()?;
        Some(Permit { _of_all: self.all.clone().try_acquire_many_owned(amount).ok()?, _of_share })
    }

    fn share(&self, user: &str, amount: usize) -> (Arc<Semaphore>, u32) {
        let mut shares = self.shares.lock();
        let share = shares.get(user).cloned().unwrap_or_else(|| {
            shares.entry(user.into()).or_insert(Arc::new(Semaphore::new(self.for_one as usize))).clone()
        });
        (share, amount.min(self.for_one as usize) as u32)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use futures::FutureExt;

    #[test]
    fn a_newcomer_goes_before_the_backlog_of_another_user() {
        let permits = FairSemaphore::new(2, 2);
        let running = permits.try_acquire("ann", 99).unwrap();
        let mut waiting = ["ann", "ann", "ann", "bob"].map(|user| permits.acquire(user, 1).boxed());
        assert!(waiting.iter_mut().all(|it| it.now_or_never().is_none()));
        drop(running);
        let started = waiting.each_mut().map(|it| it.now_or_never());
        assert_eq!(started.each_ref().map(Option::is_some), [true, false, false, true]);
    }

    #[test]
    fn one_user_leaves_the_others_what_is_beyond_a_share() {
        let permits = FairSemaphore::new(2, 3);
        let taken = ["ann", "ann", "ann", "bob", "eve"].map(|user| permits.try_acquire(user, 1));
        assert_eq!(taken.each_ref().map(Option::is_some), [true, true, false, true, false]);
    }
}
