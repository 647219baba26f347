use super::*;
use futures::{FutureExt, future::join_all};
use tokio::{sync::Semaphore, time::sleep};

const LIMITS: Limits =
    Limits { least: 4, most: 64, queue: 16, crowd: 8, patience: Duration::from_secs(8), is_brief: true };

/// For each question of a steady stream: whether it was answered, and how long that or its refusal took.
async fn ask(turns: &Turns, cores: &Semaphore, user: &str, rate: u32, cost_ms: u32) -> Vec<(bool, Duration)> {
    let one = async |nth| {
        sleep(Duration::from_secs(1) * nth / rate).await;
        reply(turns, user, compute(cores, cost_ms)).await
    };
    join_all((0..30 * rate).map(one)).await
}

#[tokio::test(start_paused = true)]
async fn ten_times_the_capacity_is_refused_at_once_and_another_user_hardly_waits() {
    for cost_ms in [20, 1000] {
        let (turns, cores, capacity) = (Turns::new("questions", LIMITS), Semaphore::new(2), 2000 / cost_ms);
        let (flood, other) =
            tokio::join!(ask(&turns, &cores, "ann", 10 * capacity, cost_ms), ask(&turns, &cores, "bob", 2, 10));
        assert!(other.iter().all(|&(answered, took)| answered && took < Duration::from_millis(300)), "{other:?}");
        let settled = &flood[flood.len() / 2..];
        let answers = settled.iter().filter(|(answered, _)| *answered).count();
        let slow_refusals = settled.iter().filter(|(answered, took)| !answered && !took.is_zero()).count();
        assert!(answers as f64 >= 0.9 * 15.0 * f64::from(capacity), "{answers} answers at {cost_ms} ms");
        assert!(slow_refusals <= settled.len() / 50, "{slow_refusals} slow refusals at {cost_ms} ms");
    }
}

#[tokio::test(start_paused = true)]
async fn work_that_only_waits_gets_more_turns_and_a_burst_is_queued() {
    let (turns, cores) = (Turns::new("questions", LIMITS), Semaphore::new(1000));
    assert!(ask(&turns, &cores, "ann", 200, 100).await.iter().all(|(answered, _)| *answered));
    let one =
        async |_| turns.admit("bob").then(async |turn| (sleep(Duration::from_millis(10)).await, turn).1).await.is_ok();
    assert!(join_all((0..1200).map(one)).await.into_iter().all(|answered| answered));
}

#[tokio::test(start_paused = true)]
async fn a_paused_turn_lets_another_run_and_goes_on_without_waiting() {
    let turns = Turns::new("questions", Limits { least: 1, most: 1, ..LIMITS });
    let mut first = turns.wait("ann").await;
    let paused = first.pause();
    let second = turns.wait("ann").now_or_never().expect("the turn is free");
    drop((paused, second));
    assert!(turns.wait("ann").now_or_never().is_none());
    drop(first);
    assert!(turns.wait("ann").now_or_never().is_some());
}

#[tokio::test(start_paused = true)]
async fn arrivals_fill_a_standing_queue_before_they_wait_in_it() {
    for is_brief in [false, true] {
        let turns = Turns::new("questions", Limits { least: 1, most: 1, is_brief, ..LIMITS });
        let (_running, mut waiting) = (turns.wait("ann").await, Box::pin(turns.wait("ann")));
        assert!((&mut waiting).now_or_never().is_none());
        sleep(WINDOW).await;
        let mut arrivals: Vec<_> = (0..LIMITS.queue).flat_map(|_| turns.arrive("ann")).collect();
        assert_eq!(arrivals.len(), LIMITS.queue - 1);
        arrivals.pop();
        arrivals.push(turns.arrive("ann").expect("a place has come free"));
        // These refusals show a flood, for which brief work has no queue.
        assert_eq!((0..100).flat_map(|_| turns.arrive("ann")).count(), 0);
        arrivals.pop();
        assert_eq!(turns.arrive("ann").is_ok(), !is_brief);
    }
}

#[tokio::test(start_paused = true)]
async fn a_waiter_who_leaves_takes_no_turn() {
    let turns = Turns::new("questions", Limits { least: 1, most: 1, ..LIMITS });
    let first = turns.wait("ann").await;
    assert!(turns.wait("ann").now_or_never().is_none());
    assert!(turns.admit("ann").await.is_err());
    assert!(turns.wait("bob").now_or_never().is_some());
    let (_first, second) = first.give_way_during(async { turns.wait("ann").now_or_never().is_some() }).await;
    assert!(second);
}

/// Each of `users` asks once, for `seconds` of one of two cores. They arrive at `rate` a second.
async fn crowd(users: u32, rate: u32, seconds: u64) -> Vec<(bool, Duration)> {
    let (turns, cores) = (Turns::new("questions", Limits { least: 16, ..LIMITS }), Semaphore::new(2));
    let one = async |nth: u32| {
        sleep(Duration::from_secs(1) * nth / rate).await;
        let work = async {
            let _core = cores.acquire().await;
            sleep(Duration::from_secs(seconds)).await;
        };
        reply(&turns, &nth.to_string(), work).await
    };
    join_all((0..users).map(one)).await
}

#[tokio::test(start_paused = true)]
async fn costly_questions_of_many_users_are_answered_or_refused_at_once() {
    let replies = crowd(1200, 20, 1).await;
    let settled = &replies[replies.len() / 2..];
    let answers = settled.iter().filter(|(answered, _)| *answered).count();
    let slow_refusals = settled.iter().filter(|(answered, waited)| !answered && !waited.is_zero()).count();
    assert!(answers >= 54 && slow_refusals == 0, "{answers} answers and {slow_refusals} slow refusals");
}

#[tokio::test(start_paused = true)]
async fn a_lasting_overload_by_many_users_gets_the_capacity_in_timely_answers() {
    let (turns, cores) = (Turns::new("questions", Limits { least: 16, ..LIMITS }), Semaphore::new(2));
    let one = async |nth: u32| {
        sleep(Duration::from_millis(100) * nth).await;
        let (is_answered, took) = reply(&turns, &nth.to_string(), compute(&cores, 2000)).await;
        is_answered.then_some(took)
    };
    // The second minute has cores for 60.
    let answers = Vec::from_iter(join_all((0..1200).map(one)).await.into_iter().skip(600).flatten());
    assert!(answers.len() >= 54 && answers.iter().all(|took| took.as_secs() < 15), "{answers:?}");
}

#[tokio::test(start_paused = true)]
async fn a_crowd_keeps_nobody_from_a_turn_that_is_free() {
    let (turns, users) =
        (Turns::new("questions", Limits { least: 16, ..LIMITS }), ["a", "b", "c", "d", "e", "f", "g", "h"]);
    let mut crowd = Vec::from_iter(users.iter().cycle().take(40).map(|user| Box::pin(turns.wait(user))));
    let _held = Vec::from_iter(crowd.iter_mut().map(|waiting| waiting.now_or_never()));
    sleep(WINDOW).await;
    assert!(turns.admit("bob").await.is_ok());
}

/// Whether a question got its answer, and when that or its refusal came. It is given up when its turn is shed.
async fn reply(turns: &Turns, user: &str, work: impl Future<Output = ()>) -> (bool, Duration) {
    let asked = Instant::now();
    let is_answered = match turns.admit(user).await {
        Ok(turn) => tokio::select! {
            biased;
            () = work => true,
            _ = turn.shed() => false,
        },
        Err(_) => false,
    };
    (is_answered, asked.elapsed())
}

/// Shares the `cores` with all other work, in slices of 10 ms.
async fn compute(cores: &Semaphore, ms: u32) {
    for _ in 0..ms / 10 {
        let _core = cores.acquire().await;
        sleep(Duration::from_millis(10)).await;
    }
}

/// So many `users` ask in turn for some `seconds`, at this `rate` together.
async fn replies(
    turns: &Turns,
    users: u32,
    (rate, seconds): (u32, u32),
    work: impl AsyncFn(),
) -> Vec<(bool, Duration)> {
    let one = async |nth: u32| {
        sleep(Duration::from_secs(1) * nth / rate).await;
        reply(turns, &(nth % users).to_string(), work()).await
    };
    join_all((0..rate * seconds).map(one)).await
}

fn of_a_small_node() -> Turns {
    Turns::new("questions", Limits { least: 16, most: 256, ..LIMITS })
}

/// The disks are behind throughout, and each who is refused asks again after a second.
#[tokio::test(start_paused = true)]
async fn a_crowd_that_finds_turns_free_is_not_left_waiting_for_all_of_them() {
    let limits = Limits { least: 16, most: 256, ..LIMITS };
    let (turns, disk) = (Turns::sharing("questions", limits, Congestion::new(|| true)), Semaphore::new(2));
    let (began, until_answered) = (Instant::now(), async |nth: u32| {
        sleep(Duration::from_secs(1) * nth / 32).await;
        let mut replies = vec![reply(&turns, &nth.to_string(), compute(&disk, 2000)).await];
        while !replies[replies.len() - 1].0 && replies.len() < 200 {
            sleep(Duration::from_secs(1)).await;
            replies.push(reply(&turns, &nth.to_string(), compute(&disk, 2000)).await);
        }
        replies
    });
    let users = join_all((0..32).map(until_answered)).await;
    assert_eq!(users.concat().iter().find(|(_, took)| took.as_secs() >= 8), None);
    assert_eq!(users[0].len(), 1, "the oldest goes on");
    assert_eq!(users.concat().iter().filter(|(answered, _)| *answered).count(), 32);
    // The disk could have answered all in 32 s, but is left to one at a time while it is behind.
    assert!(began.elapsed() < Duration::from_secs(70), "{:?}", began.elapsed());
}

/// As with a slow bucket or large funds, on a node that is otherwise idle.
#[tokio::test(start_paused = true)]
async fn many_users_whose_questions_are_slow_by_themselves_are_all_answered() {
    for (users, seconds) in [(17, 5), (32, 60), (48, 5)] {
        let replies =
            replies(&of_a_small_node(), users, (users, 1), async || sleep(Duration::from_secs(seconds)).await).await;
        assert_eq!(replies.iter().filter(|(answered, _)| *answered).count(), users as usize);
    }
}

#[tokio::test(start_paused = true)]
async fn a_burst_that_shares_the_cores_is_answered() {
    let (turns, cores) = (of_a_small_node(), Semaphore::new(2));
    let replies = replies(&turns, 32, (32, 1), async || compute(&cores, 2000).await).await;
    assert!(replies.iter().all(|(answered, _)| *answered), "{replies:?}");
}

/// More come than there are turns and places, so some are refused.
#[tokio::test(start_paused = true)]
async fn slow_questions_that_have_begun_are_not_shed_because_others_are_refused() {
    let replies = replies(&of_a_small_node(), 80, (16, 5), async || sleep(Duration::from_secs(6)).await).await;
    assert!(replies[..32].iter().all(|(answered, _)| *answered), "{replies:?}");
}

#[tokio::test(start_paused = true)]
async fn at_five_and_ten_times_the_capacity_each_reply_comes_within_two_seconds_and_all_is_soon_normal_again() {
    for (users, cost_ms, times) in
        [(1, 200, 5), (3, 200, 10), (100, 100, 5), (100, 500, 5), (1000, 500, 10), (1000, 20, 5)]
    {
        let (turns, cores, capacity) = (of_a_small_node(), Semaphore::new(2), 2000 / cost_ms);
        let work = async || compute(&cores, cost_ms).await;
        let flood = replies(&turns, users, (times * capacity, 30), work).await;
        let (settled, case) = (&flood[flood.len() / 3..], format!("{users} users at {cost_ms} ms"));
        let answers = settled.iter().filter(|(answered, _)| *answered).count();
        assert!(answers as u32 >= 18 * capacity, "{answers} answers for {case}");
        assert_eq!(settled.iter().find(|(_, took)| took.as_secs() >= 2), None, "{case}");
        let after = replies(&turns, users, (capacity * 3 / 4, 10), work).await;
        assert!(after[after.len() / 2..].iter().all(|&(answered, took)| answered && took.as_secs() < 1), "{case}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_long_question_is_not_shed_for_another_users_flood() {
    let (turns, cores) = (of_a_small_node(), Semaphore::new(2));
    let long = async |_| {
        sleep(Duration::from_secs(8)).await;
        reply(&turns, "ann", sleep(Duration::from_secs(20))).await.0
    };
    let flood = replies(&turns, 1, (100, 30), async || compute(&cores, 200).await);
    assert_eq!(tokio::join!(flood, join_all((0..3).map(long))).1, [true; 3]);
}

/// As with a slow bucket, which takes as long for one as for many.
#[tokio::test(start_paused = true)]
async fn work_that_is_slow_by_itself_gets_its_turns_back_in_an_overload() {
    let flood = replies(&of_a_small_node(), 100, (50, 120), async || sleep(Duration::from_secs(3)).await).await;
    let answers = flood[flood.len() * 3 / 4..].iter().filter(|(answered, _)| *answered).count();
    assert!(answers >= 250, "{answers} answers in 30 s from 32 turns");
}

#[tokio::test(start_paused = true)]
async fn a_burst_of_many_users_is_answered_if_turns_come_free_in_time() {
    assert!(crowd(48, 20, 1).await.iter().all(|(answered, _)| *answered));
}

#[tokio::test(start_paused = true)]
async fn a_flood_of_one_user_or_of_many_gets_the_capacity_in_prompt_answers() {
    for users in [1, 5, 20, 100, 1000] {
        let (turns, cores) = (Turns::new("questions", LIMITS), Semaphore::new(2));
        let floods = (0..users).map(async |nth| {
            sleep(Duration::from_millis(nth.into())).await;
            ask(&turns, &cores, &nth.to_string(), 1000 / users, 20).await
        });
        let replies = join_all(floods).await.concat();
        let late = replies.iter().filter(|(_, took)| *took > 3 * WINDOW / 2).count();
        let prompt = replies.iter().filter(|&&(answered, took)| answered && took < WINDOW).count();
        assert!(prompt >= 2700 && late < 300, "{prompt} prompt answers and {late} late replies for {users} users");
    }
}

/// One kind alone would never be refused, and the others' load makes each seem slow by itself.
#[tokio::test(start_paused = true)]
async fn kinds_and_nodes_that_share_one_disk_all_stay_prompt_in_an_overload() {
    let disk = Semaphore::new(1);
    let node = async |nth: u64| {
        let (congestion, limits) = (Congestion::new(|| true), Limits { least: 16, most: 256, ..LIMITS });
        sleep(Duration::from_millis(7 * nth)).await;
        let kind = async |rate| {
            let turns = Turns::sharing("questions", limits, congestion.clone());
            let mut all = replies(&turns, 100, (rate, 60), async || compute(&disk, 50).await).await;
            all.split_off(all.len() / 2)
        };
        join_all([10, 10, 2].map(kind)).await.concat()
    };
    let settled = join_all((0..6).map(node)).await.concat();
    assert_eq!(settled.iter().find(|(_, took)| took.as_secs() >= 2), None);
    assert!(settled.iter().filter(|(answered, _)| *answered).count() >= 540);
}

/// Clients that ask again together leave the node idle in between, so few turns end though each is quick.
#[tokio::test(start_paused = true)]
async fn bursts_that_follow_a_flood_are_soon_answered_again() {
    let (turns, cores) = (of_a_small_node(), Semaphore::new(2));
    replies(&turns, 100, (100, 10), async || compute(&cores, 200).await).await;
    let burst = async || {
        let one = async |nth: u32| reply(&turns, &nth.to_string(), compute(&cores, 10)).await.0;
        tokio::join!(join_all((0..100).map(one)), sleep(Duration::from_secs(1))).0
    };
    for _ in 0..5 {
        burst().await;
    }
    assert_eq!(burst().await, [true; 100]);
}
