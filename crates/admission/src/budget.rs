//! An amount, of bytes or of connections, that users share and that none can use up alone.

use crate::Busy;
use parking_lot::Mutex;
use std::collections::HashMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

pub struct Budget {
    shared: Arc<Shared>,
    accounts: Mutex<HashMap<String, Account>>,
}

#[derive(Debug)]
struct Shared {
    what: &'static str,
    for_one: usize,
    for_all: usize,
    used: AtomicUsize,
}

/// One user's part of a budget.
#[derive(Clone, Debug)]
pub struct Account {
    shared: Arc<Shared>,
    used: Arc<AtomicUsize>,
}

/// An amount that is given back when this is dropped.
#[derive(Debug)]
pub struct Held {
    account: Account,
    amount: usize,
}

impl Budget {
    /// All users together may have a quarter more than one. A refusal names `what`.
    pub fn new(what: &'static str, for_one: usize) -> Self {
        let shared = Shared { what, for_one, for_all: for_one + for_one / 4, used: 0.into() };
        Self { shared: Arc::new(shared), accounts: Mutex::default() }
    }

    pub fn account(&self, user: &str) -> Account {
        let open = || Account { shared: self.shared.clone(), used: Arc::default() };
        self.accounts.lock().entry(user.into()).or_insert_with(open).clone()
    }
}

impl Account {
    /// The most that one user may have.
    pub fn limit(&self) -> usize {
        self.shared.for_one
    }

    pub fn used(&self) -> usize {
        self.used.load(Relaxed)
    }

    pub fn used_by_all(&self) -> usize {
        self.shared.used.load(Relaxed)
    }

    pub fn try_take(&self, amount: usize) -> Result<(), Busy> {
        let Shared { what, for_one, for_all, used } = &*self.shared;
        let add = |used: &AtomicUsize, limit: &usize| {
            used.fetch_update(Relaxed, Relaxed, |used| used.checked_add(amount).filter(|sum| sum <= limit))
        };
        add(&self.used, for_one).map_err(|_| Busy(format!("you hold all the {what} that one user may")))?;
        add(used, for_all).map(drop).map_err(|_| {
            self.used.fetch_sub(amount, Relaxed);
            Busy(format!("its users hold all its {what}"))
        })
    }

    /// For what is in use already. Nothing more can be taken until the account is within its limit again.
    pub fn take(&self, amount: usize) {
        self.used.fetch_add(amount, Relaxed);
        self.shared.used.fetch_add(amount, Relaxed);
    }

    pub fn give_back(&self, amount: usize) {
        self.used.fetch_sub(amount, Relaxed);
        self.shared.used.fetch_sub(amount, Relaxed);
    }

    pub fn try_hold(&self, amount: usize) -> Result<Held, Busy> {
        self.try_take(amount).map(|()| Held { account: self.clone(), amount })
    }

    /// See [`Account::take`].
    pub fn hold(&self, amount: usize) -> Held {
        self.take(amount);
        Held { account: self.clone(), amount }
    }
}

impl Held {
    /// Holds at least `amount` from now on.
    pub fn try_grow_to(&mut self, amount: usize) -> Result<(), Busy> {
        if amount > self.amount {
            self.account.try_take(amount - self.amount)?;
            self.amount = amount;
        }
        Ok(())
    }
}

impl Drop for Held {
    fn drop(&mut self) {
        self.account.give_back(self.amount);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn one_user_leaves_some_for_the_others_and_a_refusal_takes_nothing() {
        let budget = Budget::new("memory", 100);
        let [ann, bob] = ["ann", "bob"].map(|user| budget.account(user));
        let mut all = ann.try_hold(60).unwrap();
        all.try_grow_to(100).unwrap();
        assert!(budget.account("ann").try_hold(1).unwrap_err().to_string().contains("you hold"));
        assert!(bob.try_hold(26).unwrap_err().to_string().contains("its users hold"));
        let _rest = bob.try_hold(25).unwrap();
        drop(all);
        assert_eq!([ann.used(), bob.used(), ann.used_by_all()], [0, 25, 25]);
    }
}
