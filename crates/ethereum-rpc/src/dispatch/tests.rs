//! Every kind of limit, on a paused clock.

use super::*;
use rand::{Rng, SeedableRng, rngs::StdRng};
use std::cell::RefCell;
use tokio::time::timeout;

const SECOND: Duration = Duration::from_secs(1);
const BULK: Manner = Manner { lane: Lane::Bulk, patience: Duration::from_secs(600) };
const PROMPT: Manner = Manner { lane: Lane::Prompt, patience: SHORT_PATIENCE };

#[derive(Clone, Copy, Debug, PartialEq)]
enum Window {
    Fixed,
    Sliding,
    /// It holds one period's tokens.
    Bucket,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Counts {
    /// It answers as many of a request's calls as fit.
    Calls,
    /// It refuses a request unless all its calls fit.
    WholeBatches,
    Requests,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Says {
    /// With status 429.
    RetryAfter,
    /// Nothing that shows a limit.
    Nonsense,
}

#[derive(Clone, Copy, Debug)]
struct Limit {
    window: Window,
    counts: Counts,
    quota: usize,
    period: Duration,
    says: Says,
    latency: Duration,
}

struct Gateway {
    limit: Limit,
    began: Instant,
    /// When each unit of the quota was taken, for as long as that counts.
    taken: VecDeque<Duration>,
    /// When the bucket was or will be empty, less a period.
    drained: Duration,
    useful_calls: usize,
    useful_requests: usize,
    refused_requests: usize,
}

impl Gateway {
    fn new(limit: Limit) -> RefCell<Self> {
        let (taken, drained, useful_calls, useful_requests, refused_requests) = Default::default();
        RefCell::new(Self {
            limit,
            began: Instant::now(),
            taken,
            drained,
            useful_calls,
            useful_requests,
            refused_requests,
        })
    }

    fn counts(&self) -> [usize; 3] {
        [self.useful_calls, self.useful_requests, self.refused_requests]
    }

    /// How many of a request's calls it answers, or else how long until it has room.
    fn take(&mut self, calls: usize) -> Result<usize, Duration> {
        // Its windows do not begin with the test.
        let (Limit { window, counts, quota, period, .. }, now) =
            (self.limit, self.began.elapsed() + self.limit.period * 4 / 3);
        let (each, into_window) =
            (period / quota as u32, Duration::from_nanos((now.as_nanos() % period.as_nanos()) as u64));
        let counted_from = now - if window == Window::Fixed { into_window } else { period };
        self.taken.drain(..self.taken.partition_point(|&at| at < counted_from));
        self.drained = self.drained.max(now - period);
        let (room, wait) = match window {
            Window::Fixed => (quota - self.taken.len(), period - into_window),
            Window::Sliding => (quota - self.taken.len(), self.taken.front().map_or(period, |&at| at + period - now)),
            Window::Bucket => ((now - self.drained).div_duration_f64(each) as usize, each),
        };
        let (units, answered) = match counts {
            Counts::Calls => (calls.min(room), calls.min(room)),
            Counts::WholeBatches => (calls, calls),
            Counts::Requests => (1, calls),
        };
        if units == 0 || units > room {
            self.refused_requests += 1;
            return Err(wait);
        }
        self.taken.extend(std::iter::repeat_n(now, units));
        self.drained += each * units as u32;
        Ok(answered)
    }
}

struct Limited<'a>(&'a RefCell<Gateway>, &'a Dispatcher);

impl Limited<'_> {
    async fn exchange(&self, calls: usize, is_useful: bool) -> Vec<Result<(), Error>> {
        let Limit { says, latency, .. } = self.0.borrow().limit;
        sleep(latency / 2).await;
        let taken = self.0.borrow_mut().take(calls);
        if let (Ok(answered), true) = (taken, is_useful) {
            let mut gateway = self.0.borrow_mut();
            (gateway.useful_calls, gateway.useful_requests) =
                (gateway.useful_calls + answered, gateway.useful_requests + 1);
        }
        sleep(latency / 2).await;
        if let (Err(wait), Says::RetryAfter) = (taken, says) {
            self.1.pace.lock().hold(Duration::from_secs(wait.as_secs_f64().ceil() as u64));
        }
        let error = if says == Says::Nonsense { Error::Status(403) } else { Error::RateLimited };
        (0..calls).map(|nth| if nth < taken.unwrap_or(0) { Ok(()) } else { Err(error) }).collect()
    }
}

impl Calls for Limited<'_> {
    type Answer = ();

    async fn send(&mut self, ids: &[usize]) -> Vec<Result<(), Error>> {
        self.exchange(ids.len(), true).await
    }

    async fn send_control(&mut self) -> Result<(), Error> {
        self.exchange(1, false).await[0]
    }
}

#[derive(Debug)]
struct Usage {
    share_of_allowance: f64,
    calls_in_a_request: usize,
    /// Requests, for each node and second.
    answered: f64,
    refused: f64,
}

/// Each node has four callers that never rest. None may fail, and so drop its answers.
async fn saturate(limit: Limit, nodes: usize) -> Result<Usage, Error> {
    let (gateway, periods) = (Gateway::new(limit), if limit.period > SECOND { 6 } else { 60 });
    let dispatchers = Vec::from_iter((0..nodes).map(|_| Dispatcher::new()));
    for dispatcher in &dispatchers {
        while dispatcher.run(&mut Limited(&gateway, dispatcher), 1, PROMPT).await.is_err() {}
    }
    let callers = dispatchers.iter().cycle().take(4 * nodes).map(async |dispatcher| -> Result<(), Error> {
        loop {
            dispatcher.run(&mut Limited(&gateway, dispatcher), 256, BULK).await?;
        }
    });
    let mut callers = std::pin::pin!(futures::future::try_join_all(callers));
    // What the limit allows at the start, on top of its rate, does not count.
    timeout(limit.period.max(10 * SECOND), &mut callers).await.unwrap_or(Ok(Vec::new()))?;
    let (began, before) = (Instant::now(), gateway.borrow().counts());
    timeout(limit.period * periods, &mut callers).await.unwrap_or(Ok(Vec::new()))?;
    let after = gateway.borrow().counts();
    let [calls, requests, refused_requests] = [0, 1, 2].map(|nth| after[nth] - before[nth]);
    let used = if limit.counts == Counts::Requests { requests } else { calls };
    let allowed = limit.quota as f64 * began.elapsed().div_duration_f64(limit.period);
    let [answered, refused] =
        [requests, refused_requests].map(|all| all as f64 / began.elapsed().as_secs_f64() / nodes as f64);
    Ok(Usage {
        share_of_allowance: used as f64 / allowed,
        calls_in_a_request: calls / requests.max(1),
        answered,
        refused,
    })
}

fn limits() -> Vec<Limit> {
    let mut all = Vec::new();
    for window in [Window::Fixed, Window::Sliding, Window::Bucket] {
        for counts in [Counts::Calls, Counts::WholeBatches, Counts::Requests] {
            let quotas = match counts {
                Counts::Requests => [(2, 1), (25, 1), (100, 60), (600, 60)],
                _ => [(15, 1), (100, 1), (300, 60), (3000, 60)],
            };
            for (quota, seconds) in quotas {
                for says in [Says::RetryAfter, Says::Nonsense] {
                    let (period, latencies) = (SECOND * seconds, [2, 80].map(Duration::from_millis));
                    all.extend(latencies.map(|latency| Limit { window, counts, quota, period, says, latency }));
                }
            }
        }
    }
    all
}

/// A second's quota holds only a batch or two, or each refusal costs a whole second wherever it falls.
fn is_coarse(limit: &Limit) -> bool {
    let is_costly = limit.window == Window::Sliding && limit.says == Says::RetryAfter;
    limit.period == SECOND && (limit.counts == Counts::WholeBatches || is_costly)
}

async fn check(window: Window) {
    for limit in limits().into_iter().filter(|limit| limit.window == window) {
        for nodes in [1, 5] {
            let usage = saturate(limit, nodes).await.unwrap_or_else(|error| panic!("{limit:?}, {nodes}: {error}"));
            let account = format!("{limit:?}, {nodes} nodes: {usage:?}");
            println!("{account}");
            assert!(usage.share_of_allowance >= if is_coarse(&limit) { 0.25 } else { 0.8 }, "{account}");
            assert!(limit.counts != Counts::Requests || usage.calls_in_a_request >= 24, "{account}");
            assert!(usage.refused <= 10.0 + usage.answered, "{account}");
        }
    }
}

#[tokio::test(start_paused = true)]
async fn most_of_a_quota_for_each_second_or_minute_becomes_useful_calls() {
    check(Window::Fixed).await;
}

#[tokio::test(start_paused = true)]
async fn most_of_a_sliding_windows_quota_becomes_useful_calls() {
    check(Window::Sliding).await;
}

#[tokio::test(start_paused = true)]
async fn most_of_a_token_buckets_rate_becomes_useful_calls() {
    check(Window::Bucket).await;
}

#[tokio::test(start_paused = true)]
async fn known_issue_a_seconds_quota_that_refuses_whole_batches_is_used_in_part() {
    let (window, counts, says) = (Window::Fixed, Counts::WholeBatches, Says::RetryAfter);
    let limit = Limit { window, counts, quota: 100, period: SECOND, says, latency: SECOND / 20 };
    assert!(saturate(limit, 1).await.unwrap().share_of_allowance < 0.8);
}

fn calls_a_minute(quota: usize) -> RefCell<Gateway> {
    let (window, counts, says) = (Window::Fixed, Counts::Calls, Says::Nonsense);
    Gateway::new(Limit { window, counts, quota, period: 60 * SECOND, says, latency: SECOND / 20 })
}

#[tokio::test(start_paused = true)]
async fn a_list_that_needs_several_quotas_asks_for_no_answer_twice() {
    let (gateway, dispatcher) = (calls_a_minute(1200), Dispatcher::new());
    let answers = dispatcher.run(&mut Limited(&gateway, &dispatcher), 6000, PROMPT).await.unwrap();
    assert_eq!((answers.len(), gateway.borrow().useful_calls), (6000, 6000));
    assert!(gateway.borrow().began.elapsed() < 5 * 60 * SECOND);
}

#[tokio::test(start_paused = true)]
async fn calls_are_fast_again_soon_after_a_limit_is_lifted() {
    let (gateway, dispatcher) = (calls_a_minute(5), Dispatcher::new());
    gateway.borrow_mut().limit.period = SECOND;
    dispatcher.run(&mut Limited(&gateway, &dispatcher), 100, BULK).await.unwrap();
    assert!(dispatcher.pace.lock().spacing() > SECOND / 20 && dispatcher.pace.lock().strain() > 4.0);
    gateway.borrow_mut().limit.quota = 1 << 20;
    timeout(10 * SECOND, dispatcher.run(&mut Limited(&gateway, &dispatcher), 6400, BULK)).await.unwrap().unwrap();
    sleep(240 * SECOND).await;
    assert!(dispatcher.pace.lock().strain() < 0.1);
}

#[tokio::test(start_paused = true)]
async fn no_call_waits_for_bulk_or_for_a_caller_that_was_put_aside() {
    let (gateway, dispatcher) = (calls_a_minute(600), Dispatcher::new());
    let run = async |count, manner| dispatcher.run(&mut Limited(&gateway, &dispatcher), count, manner).await;
    let mut bulk = Box::pin(futures::future::join_all((0..8).map(|_| run(1 << 16, BULK))));
    // The third window has just begun.
    timeout(105 * SECOND, &mut bulk).await.unwrap_err();
    tokio::select! {
        _ = &mut bulk => unreachable!(),
        answer = timeout(SECOND / 10, run(1, PROMPT)) => assert_eq!(answer, Ok(Ok(vec![()]))),
    }
    assert_eq!(timeout(10 * SECOND, run(1, BULK)).await, Ok(Ok(vec![()])));
}

/// It has no limit, and refuses the requests that a function picks. A control has no calls.
struct Faulty<F>(F);

impl<F: FnMut(&[usize]) -> bool> Calls for Faulty<F> {
    type Answer = ();

    async fn send(&mut self, ids: &[usize]) -> Vec<Result<(), Error>> {
        sleep(SECOND / 50).await;
        vec![if self.0(ids) { Err(Error::Status(502)) } else { Ok(()) }; ids.len().max(1)]
    }

    async fn send_control(&mut self) -> Result<(), Error> {
        self.send(&[]).await[0]
    }
}

#[tokio::test(start_paused = true)]
async fn chance_failures_cost_little_more_than_their_own_time() {
    let (dispatcher, began, mut dice) = (Dispatcher::new(), Instant::now(), StdRng::seed_from_u64(1));
    let mut endpoint = Faulty(|_: &[usize]| dice.random_bool(0.15));
    dispatcher.run(&mut endpoint, 3000 * 64, BULK).await.unwrap();
    assert!(began.elapsed() < 90 * SECOND, "{:?} for 60 s of requests", began.elapsed());
}

#[tokio::test(start_paused = true)]
async fn a_call_that_always_fails_is_found_soon_and_slows_no_other() {
    let (dispatcher, mut endpoint) = (Dispatcher::new(), Faulty(|ids: &[usize]| ids.contains(&64)));
    dispatcher.run(&mut endpoint, 64, BULK).await.unwrap();
    let outcome = timeout(30 * SECOND, dispatcher.run(&mut endpoint, 128, BULK)).await;
    assert_eq!(outcome, Ok(Err(Error::Status(502))));
    timeout(SECOND, dispatcher.run(&mut Faulty(|_: &[usize]| false), 640, BULK)).await.unwrap().unwrap();
}

#[tokio::test(start_paused = true)]
async fn an_endpoint_that_refuses_everything_is_asked_seldom_and_given_up() {
    let (dispatcher, began, mut requests) = (Dispatcher::new(), Instant::now(), 0);
    dispatcher.run(&mut Faulty(|_: &[usize]| false), 1, PROMPT).await.unwrap();
    let mut endpoint = Faulty(|_: &[usize]| {
        requests += 1;
        true
    });
    assert_eq!(dispatcher.run(&mut endpoint, 64, PROMPT).await, Err(Error::Status(502)));
    assert_eq!(began.elapsed().as_secs(), SHORT_PATIENCE.as_secs());
    assert!(requests < 40, "{requests}");
}

#[tokio::test(start_paused = true)]
async fn many_callers_of_a_method_that_is_always_refused_all_learn_it_soon() {
    let dispatcher = Dispatcher::new();
    dispatcher.run(&mut Faulty(|_: &[usize]| false), 1, PROMPT).await.unwrap();
    let ask = async |_| dispatcher.run(&mut Faulty(|ids: &[usize]| !ids.is_empty()), 1, BULK).await;
    let outcomes = timeout(7 * SECOND, futures::future::join_all((0..8).map(ask))).await;
    assert_eq!(outcomes, Ok(vec![Err(Error::Status(502)); 8]));
}

#[tokio::test(start_paused = true)]
async fn a_node_that_only_polled_under_a_limit_is_not_held_to_that_pace() {
    let (dispatcher, began) = (Dispatcher::new(), Instant::now());
    let mut endpoint = Faulty(|_: &[usize]| began.elapsed().as_secs() == 20);
    while began.elapsed() < 21 * SECOND {
        sleep(SECOND).await;
        dispatcher.run(&mut endpoint, 1, PROMPT).await.unwrap();
    }
    timeout(SECOND, dispatcher.run(&mut endpoint, 640, BULK)).await.unwrap().unwrap();
}

struct Free;

impl Calls for Free {
    type Answer = ();

    async fn send(&mut self, ids: &[usize]) -> Vec<Result<(), Error>> {
        vec![Ok(()); ids.len()]
    }

    async fn send_control(&mut self) -> Result<(), Error> {
        unreachable!("nothing is refused")
    }

    fn are_free(&self) -> bool {
        true
    }
}

#[tokio::test(start_paused = true)]
async fn answers_that_a_spent_endpoint_gives_for_free_keep_no_caller_waiting() {
    let (dispatcher, mut spent) = (Dispatcher::new(), Faulty(|_: &[usize]| true));
    let polling = async {
        loop {
            dispatcher.run(&mut Free, 1, PROMPT).await.unwrap();
            sleep(3 * SECOND).await;
        }
    };
    tokio::select! {
        biased;
        _ = polling => unreachable!(),
        outcome = timeout(SHORT_PATIENCE + 2 * SECOND, dispatcher.run(&mut spent, 1, PROMPT)) => {
            assert_eq!(outcome, Ok(Err(Error::Status(502))));
        }
    }
}

#[tokio::test(start_paused = true)]
async fn known_issue_each_caller_waits_anew_for_an_endpoint_that_has_long_refused_everything() {
    let dispatcher = Dispatcher::new();
    dispatcher.run(&mut Faulty(|_: &[usize]| false), 1, PROMPT).await.unwrap();
    for _ in 0..3 {
        let began = Instant::now();
        dispatcher.run(&mut Faulty(|_: &[usize]| true), 1, PROMPT).await.unwrap_err();
        assert!(began.elapsed() >= SHORT_PATIENCE);
    }
}

#[tokio::test(start_paused = true)]
async fn known_issue_a_short_outage_is_taken_for_a_limit_on_the_rate() {
    let (dispatcher, began) = (Dispatcher::new(), Instant::now());
    let mut endpoint = Faulty(|_: &[usize]| (20..35).contains(&began.elapsed().as_secs()));
    while began.elapsed() < 35 * SECOND {
        sleep(SECOND).await;
        dispatcher.run(&mut endpoint, 1, BULK).await.unwrap();
    }
    assert!(dispatcher.pace.lock().spacing() > SECOND / 2);
}

#[tokio::test(start_paused = true)]
async fn known_issue_a_question_waits_for_minutes_if_a_quota_ends_after_its_first_answers() {
    let (dispatcher, began) = (Dispatcher::new(), Instant::now());
    dispatcher.run(&mut Faulty(|ids: &[usize]| !ids.contains(&0)), 150, PROMPT).await.unwrap_err();
    assert!(began.elapsed() >= LONG_PATIENCE);
}
