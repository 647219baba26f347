//! What one user's statements may take from another's.

use crate::fixture::{Cluster, to_json, user};
use crate::process::{alone, in_time, pass};
use futures::{StreamExt, future::join_all};
use ledger::{Command, Ledger, Role, User};
use query::{Answer, Ask, Config, QueryError};
use serde_json::{Value, json};
use std::time::Duration;

/// The pattern reads the rest of a text of 400,000 characters for each of its matches.
const SLOW_SCAN: &str = "select max(length(regexp_replace(t || t || t || t || t || t || t || t || t || t, '.*[^0-9]|[0-9]', '', 'g')))
    from (select t || t || t || t || t || t || t || t || t || t t
        from (select lpad(block::text, 4000, '1') t from events where event_index = 0 and tx_index = 0 and block % 64 = 1) a) b";

fn named(name: &str) -> User {
    User { name: name.into(), ..user(None) }
}

async fn start(cluster: &Cluster, user: &User, sql: &str) -> Result<Answer, QueryError> {
    cluster
        .engine()
        .session(cluster.engine().pin(Ask { so_far: true, ..Ask::default() }).await?, user)
        .run(sql, Vec::new())
        .await
}

async fn rows(cluster: &Cluster, user: &User, sql: &str) -> Value {
    let answer = async { to_json(start(cluster, user, sql).await?).await };
    in_time(sql, answer).await.unwrap()["rows"].take()
}

async fn all_wide(configure: impl Fn(&mut Config)) -> Cluster {
    let configure = |config: &mut Config| {
        config.wide_rows = 0;
        configure(config)
    };
    Cluster::empty(None, configure).await.filled().await
}

#[tokio::test]
async fn answers_that_nobody_reads_hold_no_turn_and_are_whole_when_read() {
    alone(async {
        let (cluster, ann) = (all_wide(|_| {}).await, named("ann"));
        let sql = "select block from events, generate_series(1, 10)";
        let mut idle = Vec::new();
        for _ in 0..6 {
            idle.push(in_time(sql, start(&cluster, &ann, sql)).await.unwrap());
        }
        let expected = rows(&cluster, &ann, "select 10 * count(data) from events").await;
        for answer in idle {
            let count = answer.batches.fold(0, async |count, batch| count + batch.unwrap().num_rows()).await;
            assert_eq!(json!([[count]]), expected);
        }
    })
    .await
}

#[tokio::test]
async fn slow_scans_leave_turns_to_other_users_and_stop_on_every_node_when_abandoned() {
    alone(async {
        let (cluster, ann) = (all_wide(|_| {}).await, named("ann"));
        let slow = in_time(SLOW_SCAN, join_all((0..4).map(|_| start(&cluster, &ann, SLOW_SCAN)))).await;
        assert!(slow.iter().all(Result::is_ok));
        pass(Duration::from_secs(1)).await;
        let ordinary = "select count(data) > 0 from events";
        assert_eq!(rows(&cluster, &named("bob"), ordinary).await, json!([[true]]));
        drop(slow);
        // Every node's turns for this user's tasks are free again.
        assert_eq!(rows(&cluster, &ann, ordinary).await, json!([[true]]));
    })
    .await
}

#[tokio::test]
async fn a_slow_scan_ends_with_its_time_and_with_its_token() {
    alone(async {
        let short = all_wide(|config| config.time_limit = Duration::from_secs(1)).await;
        let late = in_time("the refusal", short.outcome(SLOW_SCAN, Ask::default())).await;
        assert_eq!(late, "limit");
        assert_eq!(end_of_a_slow_scan(Command::RemoveUser("ann".into())).await.code(), "unauthorized");
    })
    .await
}

/// The error that Ann's query gets from a change that is made while it runs.
async fn end_of_a_slow_scan(change: Command) -> QueryError {
    let (cluster, ann) = (all_wide(|_| {}).await, named("ann"));
    for user in [User { role: Role::Admin, token_hash: User::hash_token("admin"), ..named("admin") }, ann.clone()] {
        cluster.ledger.submit(Command::PutUser(user)).await.unwrap();
    }
    let answer = start(&cluster, &ann, SLOW_SCAN).await.unwrap();
    cluster.ledger.submit(change).await.unwrap();
    in_time("the refusal", to_json(answer)).await.unwrap_err()
}

#[tokio::test]
async fn a_user_who_loses_a_fund_during_a_query_is_told_to_ask_again() {
    alone(async {
        let error =
            end_of_a_slow_scan(Command::PutUser(User { funds: Some(["oak".into()].into()), ..named("ann") })).await;
        assert!(error.code() == "unavailable" && error.to_string().contains("rights changed"), "{error:?}");
    })
    .await
}

#[tokio::test]
async fn the_time_limit_includes_the_wait_for_a_turn() {
    let no_turn = |config: &mut Config| (config.wide_queries, config.time_limit) = (0, Duration::from_millis(200));
    assert_eq!(all_wide(no_turn).await.outcome("select count(data) from events", Ask::default()).await, "limit");
}

#[tokio::test]
async fn hundreds_of_windows_are_refused_before_they_are_planned() {
    alone(async {
        let windows = |count| {
            let windows: Vec<_> = (0..count).map(|nth| format!("rank() over (order by block + {nth})")).collect();
            format!("select {} from blocks where block = 0", windows.join(", "))
        };
        let (cluster, ann) = (Cluster::new().await, named("ann"));
        assert_eq!(in_time("the refusal", cluster.outcome(&windows(900), Ask::default())).await, "limit");
        assert_eq!(rows(&cluster, &ann, &windows(32)).await, json!([vec![1; 32]]));
    })
    .await
}

#[tokio::test]
async fn nested_conditions_that_may_fail_are_planned_at_once_and_keep_their_unknowns() {
    alone(async {
        let (cluster, ann) = (Cluster::new().await, named("ann"));
        let term = |nth: u64| format!("cast(nullif(block % {}, 1)::text as int) > {}", nth + 3, nth / 2);
        let truth = |nth: u64, block: u64| Some(block % (nth + 3)).filter(|&rest| rest != 1).map(|rest| rest > nth / 2);
        let operator = |nth| if nth % 2 == 0 { "or" } else { "and" };
        let left = (1..23).fold(term(0), |all, nth| format!("({all}) {} {}", operator(nth), term(nth)));
        let right = (1..23).fold(term(0), |all, nth| format!("{} {} ({all})", term(nth), operator(nth)));
        let whole = |block| {
            (1..23).fold(truth(0, block), |all, nth| {
                let (deciding, both) = (Some(nth % 2 == 0), [all, truth(nth, block)]);
                if both.contains(&deciding) { deciding } else { all.and(both[1]) }
            })
        };
        let expected: Vec<_> = (0..200).map(|block| [whole(block)]).collect();
        for condition in [left, right] {
            let sql = format!("select {condition} from blocks where block < 200 order by block");
            assert_eq!(rows(&cluster, &ann, &sql).await, json!(expected));
        }
    })
    .await
}

#[tokio::test]
async fn a_json_answer_is_charged_to_its_user_and_others_keep_their_share() {
    alone(async {
        let cluster = Cluster::empty(None, |config| config.memory_bytes = 16 << 20).await.filled().await;
        let (ann, sql) = (named("ann"), "select tx_hash from events");
        let unread = cluster.engine().memory("ann").hold((16 << 20) - 10_000);
        let refusal = start(&cluster, &ann, sql).await.unwrap().json().await.unwrap_err();
        assert!(matches!(refusal, QueryError::Busy(_)), "{refusal}");
        let bobs = rows(&cluster, &named("bob"), sql).await;
        drop(unread);
        assert_eq!(rows(&cluster, &ann, sql).await.as_array().unwrap().len(), bobs.as_array().unwrap().len());
    })
    .await
}

#[tokio::test]
async fn a_look_up_that_is_late_does_not_begin_again_as_a_wide_query() {
    alone(async {
        let all_late = |config: &mut Config| {
            (config.quick_time, config.wide_queries, config.queue_limit) = (Duration::ZERO, 0, Duration::ZERO)
        };
        let (cluster, ann) = (Cluster::empty(None, all_late).await.filled().await, named("ann"));
        // The second has the first one's plan.
        for _ in 0..2 {
            assert_eq!(rows(&cluster, &ann, "select min(tx_index) from events where data = data").await, json!([[0]]));
        }
    })
    .await
}
