//! Tries another way after a failure or a silence, without feeding an overload. See journal/retry-budget.md.

use futures::FutureExt;
use futures::stream::{FuturesUnordered, StreamExt};
use ledger::RetryBudget;
use std::time::Duration;
use tokio::time::{Instant, sleep};

/// How soon late work looks at an empty budget again.
const BUDGET_INTERVAL: Duration = Duration::from_millis(100);

/// The terms on which one piece of work is hedged.
#[derive(Clone, Copy)]
pub struct Hedges<'a> {
    pub budget: &'a RetryBudget,
    /// About how many it reads.
    pub pages: u64,
    /// How long a silence may last.
    pub patience: Duration,
    /// An attempt that takes no longer is prompt.
    pub usual_time: Duration,
}

/// The attempt that succeeded first.
pub struct Winner<T> {
    pub result: T,
    pub nth: usize,
    /// If so, those before it were slow by themselves, and not from an overload.
    pub is_prompt: bool,
    /// For how many hedges.
    pub paid: u32,
    /// Whether a hedge was due, and had no tokens.
    pub lacked_tokens: bool,
}

impl Hedges<'_> {
    /// Gives the first result of `attempts`, or else every failure.
    ///
    /// The next starts when one fails, which leaves no more under way than before. It also starts after a `silence`, which is
    /// given the time since the last began. That costs tokens, unless it `is_free` to leave so many attempts, since their nodes are down.
    ///
    /// A hedge that is prompt gets its tokens back, since it has found room elsewhere. So one slow node never empties the budget.
    pub async fn race<T, E>(
        self,
        attempts: Vec<impl Future<Output = Result<T, E>>>,
        silence: impl Fn(Duration) -> Duration,
        is_free: impl Fn(usize) -> bool,
    ) -> Result<Winner<T>, Vec<E>> {
        let (mut attempts, mut running) = (attempts.into_iter().enumerate(), FuturesUnordered::new());
        let (mut failures, mut paid, mut lacked_tokens) = (Vec::new(), 0, false);
        loop {
            let began = Instant::now();
            running.extend(attempts.next().map(|(nth, attempt)| attempt.map(move |outcome| (nth, began, outcome))));
            let begun = running.len() + failures.len();
            let may_hedge = async {
                loop {
                    match self.patience.checked_sub(silence(began.elapsed())) {
                        Some(left) => sleep(left.max(Duration::from_millis(1))).await,
                        None if is_free(begun) => return 0,
                        None if self.budget.try_spend(self.pages) => return 1,
                        None => {
                            lacked_tokens = true;
                            sleep(BUDGET_INTERVAL).await;
                        }
                    }
                }
            };
            tokio::select! {
                biased;
                outcome = running.next() => match outcome {
                    Some((nth, began, Ok(result))) => {
                        let is_prompt = began.elapsed() <= self.usual_time;
                        if is_prompt {
                            self.budget.earn(self.pages, paid);
                        }
                        return Ok(Winner { result, nth, is_prompt, paid, lacked_tokens });
                    }
                    Some((.., Err(failure))) => failures.push(failure),
                    None => return Err(failures),
                },
                hedges = may_hedge, if attempts.len() > 0 => paid += hedges,
            }
        }
    }

    /// Returns once an attempt that has run out of time may be given up. Its caller may then do far more, such as a scan.
    pub async fn pay_for_giving_up(self, is_free: impl Fn() -> bool) {
        while !is_free() && !self.budget.try_spend(self.pages) {
            sleep(BUDGET_INTERVAL).await;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use futures::future::join_all;
    use std::cell::Cell;
    use tokio::sync::Semaphore;

    fn ms(count: u64) -> Duration {
        Duration::from_millis(count)
    }

    fn on(budget: &RetryBudget) -> Hedges<'_> {
        Hedges { budget, pages: 1, patience: ms(100), usual_time: ms(100) }
    }

    /// Each attempt takes so many seconds, and succeeds or not. Gives which succeeded, and when the race ended.
    async fn race(attempts: &[(u64, bool)]) -> (Result<usize, Vec<usize>>, u64) {
        let attempt = async |nth: usize| {
            sleep(Duration::from_secs(attempts[nth].0)).await;
            if attempts[nth].1 { Ok(()) } else { Err(nth) }
        };
        let (began, budget) = (Instant::now(), RetryBudget::default());
        let hedges = Hedges { patience: ms(2000), ..on(&budget) };
        let winner = hedges.race((0..attempts.len()).map(attempt).collect(), |time| time, |_| false).await;
        (winner.map(|it| it.nth), began.elapsed().as_secs())
    }

    #[tokio::test(start_paused = true)]
    async fn the_next_is_tried_at_once_after_a_failure_and_later_after_silence() {
        assert_eq!(race(&[(0, false), (99, true), (1, true)]).await, (Ok(2), 3));
        assert_eq!(race(&[(5, false), (0, false)]).await, (Err(vec![1, 0]), 5));
    }

    /// 1,000 reads a second for 10 s, each with three copies. Gives the attempts for each, and the longest time.
    async fn load(budget: &RetryBudget, is_free: bool, read: impl AsyncFn(usize)) -> (f64, Duration) {
        let attempts = Cell::new(0);
        let attempt = async |copy| {
            attempts.update(|count| count + 1);
            read(copy).await;
            Ok::<_, ()>(())
        };
        let one = async |nth| {
            sleep(ms(nth)).await;
            let began = Instant::now();
            on(budget).race((0..3).map(&attempt).collect(), |time| time, |_| is_free).await.ok();
            began.elapsed()
        };
        let longest = join_all((0..10_000).map(one)).await.into_iter().max().expect("there are some");
        (f64::from(attempts.get()) / 10_000.0, longest)
    }

    #[tokio::test(start_paused = true)]
    async fn at_ten_times_the_capacity_nearly_nothing_is_done_twice() {
        let disk = Semaphore::new(1);
        let read = async |_| drop((disk.acquire().await, sleep(ms(10)).await));
        let (attempts, _) = load(&RetryBudget::default(), false, read).await;
        assert!(attempts < 1.1, "{attempts} attempts for each read");
    }

    #[tokio::test(start_paused = true)]
    async fn all_work_gets_round_one_slow_node_for_as_long_as_the_others_are_prompt() {
        let read = async |copy| sleep(ms(if copy == 0 { 60_000 } else { 50 })).await;
        let (attempts, longest) = load(&RetryBudget::default(), false, read).await;
        assert!(attempts == 2.0 && longest < ms(200), "{attempts} attempts, and up to {longest:?}");
    }

    #[tokio::test(start_paused = true)]
    async fn a_node_that_is_down_is_left_without_tokens() {
        let budget = RetryBudget::default();
        while budget.try_spend(u64::MAX) {}
        let (_, longest) =
            load(&budget, true, async |copy| sleep(ms(if copy == 0 { 60_000 } else { 500 })).await).await;
        assert!(longest < ms(700), "{longest:?}");
    }

    #[tokio::test(start_paused = true)]
    async fn few_reads_that_run_out_of_time_together_are_given_up() {
        let (budget, given_up) = (RetryBudget::default(), Cell::new(0));
        let read = async |_| on(&budget).pay_for_giving_up(|| false).map(|()| given_up.update(|it| it + 1)).await;
        tokio::time::timeout(ms(10_000), join_all((0..10_000).map(read))).await.ok();
        assert!((100..300).contains(&given_up.get()), "{given_up:?}");
    }
}
