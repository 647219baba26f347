//! An amount, of bytes or of connections, that users share and that none can use up alone.

use crate::Busy;
use parking_lot::Mutex;
use std::cmp::Reverse;
use std::collections::{BTreeMap, HashMap};
use std::sync::atomic::{AtomicBool, AtomicU64, AtomicUsize, Ordering::Relaxed};
use std::sync::{Arc, Weak};
use tokio::sync::oneshot;

const ENDED: &str = "it was nearly out of memory, and ended this request";

/// Its clones are the same budget.
#[derive(Clone)]
pub struct Budget {
    shared: Arc<Shared>,
    accounts: Arc<Mutex<HashMap<String, Account>>>,
}

#[derive(Debug, Default)]
struct Shared {
    what: &'static str,
    for_one: usize,
    for_all: usize,
    used: AtomicUsize,
    /// Whether the [backstop](crate::Backstop) wants no new work.
    is_short: AtomicBool,
    /// The requests that it can end, oldest first.
    running: Mutex<BTreeMap<u64, Running>>,
    begun: AtomicU64,
    /// Those too that have been ended, until their work has stopped.
    requests: AtomicUsize,
    /// The one request that may overdraw.
    favoured: Mutex<Weak<Request>>,
}

#[derive(Debug)]
struct Running {
    account: Account,
    end: oneshot::Sender<()>,
}

/// What one request has of its user's account. Whatever is left is given back when this is dropped.
#[derive(Debug)]
struct Request {
    user: Account,
    used: AtomicUsize,
    /// What it has besides, which is in no account.
    overdraft: AtomicUsize,
    /// What all users had when it began.
    used_before: usize,
    is_ended: AtomicBool,
}

impl Drop for Request {
    fn drop(&mut self) {
        self.user.give_back(*self.used.get_mut());
        self.user.shared.requests.fetch_sub(1, Relaxed);
    }
}

/// One user's part of a budget.
#[derive(Clone, Debug)]
pub struct Account {
    shared: Arc<Shared>,
    user: Arc<str>,
    used: Arc<AtomicUsize>,
    request: Option<Arc<Request>>,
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
        let shared = Shared { what, for_one, for_all: for_one + for_one / 4, ..Shared::default() };
        Self { shared: Arc::new(shared), accounts: Arc::default() }
    }

    pub fn account(&self, user: &str) -> Account {
        let open = || Account { shared: self.shared.clone(), user: user.into(), used: Arc::default(), request: None };
        self.accounts.lock().entry(user.into()).or_insert_with(open).clone()
    }

    pub(crate) fn set_short(&self, is_short: bool) {
        self.shared.is_short.store(is_short, Relaxed);
    }

    pub(crate) fn has_requests(&self) -> bool {
        self.shared.requests.load(Relaxed) > 0
    }

    pub(crate) fn can_end_requests(&self) -> bool {
        !self.shared.running.lock().is_empty()
    }

    pub(crate) fn used(&self) -> usize {
        self.shared.used.load(Relaxed)
    }

    /// Ends up to `count` requests, and names their users. What a user holds for no request counts for all of theirs alike.
    pub(crate) fn end_largest(&self, count: usize) -> Vec<Arc<str>> {
        let (mut running, mut users) = (self.shared.running.lock(), HashMap::<&str, (usize, usize)>::new());
        for Running { account, .. } in running.values() {
            let (requests, bytes) = users.entry(&account.user).or_default();
            (*requests, *bytes) = (*requests + 1, *bytes + account.used_by_request());
        }
        let size = |account: &Account| {
            let (requests, bytes) = users[&*account.user];
            account.used_by_request() + account.used().saturating_sub(bytes) / requests
        };
        let mut ranked = Vec::from_iter(running.iter().map(|(&number, it)| (Reverse(size(&it.account)), number)));
        ranked.sort_unstable();
        let end = |Running { account, end }| {
            account.request.iter().for_each(|request| request.is_ended.store(true, Relaxed));
            end.send(()).ok();
            account.user
        };
        ranked.iter().take(count).filter_map(|(_, number)| running.remove(number)).map(end).collect()
    }
}

impl Account {
    /// The same account, for one request. What is taken through it is given back, at the latest, with its last clone.
    pub fn for_request(&self) -> Self {
        self.shared.requests.fetch_add(1, Relaxed);
        let user = self.for_no_request();
        Self {
            request: Some(Arc::new(Request {
                user: user.clone(),
                used: 0.into(),
                overdraft: 0.into(),
                used_before: self.used_by_all(),
                is_ended: false.into(),
            })),
            ..user
        }
    }

    pub(crate) fn for_no_request(&self) -> Self {
        Self { request: None, ..self.clone() }
    }

    pub(crate) fn user(&self) -> Arc<str> {
        self.user.clone()
    }

    /// Refuses new work while the process is short of memory, whoever is charged for that.
    pub fn check_node(&self) -> Result<(), Busy> {
        if self.shared.is_short.load(Relaxed) { Err(Busy("it is short of memory".into())) } else { Ok(()) }
    }

    /// Returns if the request must end to save the node. It can be chosen only while this is waited for.
    pub async fn ended(&self) -> Busy {
        struct Listed<'a>(&'a Shared, u64);
        impl Drop for Listed<'_> {
            fn drop(&mut self) {
                self.0.running.lock().remove(&self.1);
            }
        }
        let (listed, (end, ended)) =
            (Listed(&self.shared, self.shared.begun.fetch_add(1, Relaxed)), oneshot::channel());
        self.shared.running.lock().insert(listed.1, Running { account: self.clone(), end });
        ended.await.ok();
        Busy(ENDED.into())
    }

    /// Tells the same to work that blocks.
    pub(crate) fn check_not_ended(&self) -> Result<(), Busy> {
        let is_ended = self.request.as_ref().is_some_and(|request| request.is_ended.load(Relaxed));
        if is_ended { Err(Busy(ENDED.into())) } else { Ok(()) }
    }

    /// An estimate that may be too high, cut to what a user who holds little else can get.
    pub fn capped(&self, estimate: usize) -> usize {
        estimate.min(self.limit() / 4 * 3)
    }

    pub fn used_by_request(&self) -> usize {
        self.request.as_ref().map_or(0, |request| request.used.load(Relaxed) + request.overdraft.load(Relaxed))
    }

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
        let Shared { what, for_one, for_all, used, .. } = &*self.shared;
        let add = |used: &AtomicUsize, limit: &usize| {
            used.fetch_update(Relaxed, Relaxed, |used| used.checked_add(amount).filter(|sum| sum <= limit))
        };
        add(&self.used, for_one).map_err(|_| Busy(format!("you hold all the {what} that one user may")))?;
        add(used, for_all).map_err(|_| {
            self.used.fetch_sub(amount, Relaxed);
            Busy(format!("its users hold all its {what}"))
        })?;
        self.request.iter().for_each(|request| _ = request.used.fetch_add(amount, Relaxed));
        Ok(())
    }

    /// For a request that takes its amount bit by bit. Several may fill the budget together, and would then all be refused.
    ///
    /// So the first whose room others have taken since it began may overdraw, up to what one user may have. Nobody else is
    /// charged for that.
    pub fn try_grow(&self, amount: usize) -> Result<(), Busy> {
        self.try_take(amount).or_else(|busy| {
            let mut favoured = self.shared.favoured.lock();
            let may_overdraw =
                |own: &&Arc<Request>| favoured.strong_count() == 0 || favoured.as_ptr() == Arc::as_ptr(own);
            let have_others_grown = |own: &Request| self.used_by_all() > own.used_before + own.used.load(Relaxed);
            let fits_alone = self.used_by_request() + amount <= self.limit();
            let request = self
                .request
                .as_ref()
                .filter(|own| fits_alone && have_others_grown(own) && may_overdraw(own))
                .ok_or(busy)?;
            *favoured = Arc::downgrade(request);
            request.overdraft.fetch_add(amount, Relaxed);
            Ok(())
        })
    }

    /// For what is in use already. Nothing more can be taken until the account is within its limit again.
    pub fn take(&self, amount: usize) {
        self.used.fetch_add(amount, Relaxed);
        self.shared.used.fetch_add(amount, Relaxed);
        self.request.iter().for_each(|request| _ = request.used.fetch_add(amount, Relaxed));
    }

    pub fn give_back(&self, mut amount: usize) {
        if let Some(request) = &self.request {
            amount = amount.saturating_sub(request.overdraft.update(Relaxed, Relaxed, |it| it.saturating_sub(amount)));
        }
        self.used.fetch_sub(amount, Relaxed);
        self.shared.used.fetch_sub(amount, Relaxed);
        self.request.iter().for_each(|request| _ = request.used.fetch_sub(amount, Relaxed));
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

    /// For what is in use already. If there is no room, it takes just enough to put its user over the limit, so that
    /// they can begin nothing more and never take the others' quarter alone. Several users may so pass the limit for all,
    /// and then nobody begins more: a smaller charge would free nothing.
    pub fn grow_to(&mut self, amount: usize) {
        let room = (self.account.limit() + 1).saturating_sub(self.account.used());
        let more = amount.saturating_sub(self.amount).min(room);
        self.account.take(more);
        self.amount += more;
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

    #[test]
    fn a_request_gives_back_what_it_took_and_what_is_in_use_stops_only_its_own_user() {
        let budget = Budget::new("memory", 100);
        let [ann, bob] = ["ann", "bob"].map(|user| budget.account(user));
        let request = ann.for_request();
        request.try_take(30).unwrap();
        let mut held = request.hold(0);
        held.grow_to(5000);
        assert!(ann.try_hold(0).is_err() && bob.try_hold(24).is_ok());
        drop((request, held));
        assert_eq!(ann.used_by_all(), 0);
    }

    #[test]
    fn what_is_in_use_past_the_limit_for_all_still_counts_when_others_leave() {
        let budget = Budget::new("memory", 100);
        let [ann, bob, eve] = ["ann", "bob", "eve"].map(|user| budget.account(user));
        let (first, mut second) = (ann.hold(100), bob.hold(0));
        second.grow_to(60);
        assert!(eve.try_hold(1).is_err());
        drop(first);
        assert!(eve.try_hold(66).is_err() && eve.try_hold(65).is_ok());
    }

    #[test]
    fn of_requests_that_fill_the_budget_together_one_can_finish() {
        let budget = Budget::new("memory", 90);
        let [first, second, third] = [(); 3].map(|()| budget.account("ann").for_request());
        assert!([&first, &second, &third].iter().all(|request| request.try_grow(30).is_ok()));
        assert_eq!([&first, &second, &first, &first].map(|it| it.try_grow(30).is_ok()), [true, false, true, false]);
        assert!(budget.account("bob").try_hold(22).is_ok());
        first.give_back(90);
        assert_eq!(third.used_by_all(), 60);
        drop(first);
        assert!(budget.account("ann").for_request().try_grow(60).is_err() && third.try_grow(60).is_ok());
    }
}
