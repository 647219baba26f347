//! When a question waits for stored sums, and when it sums directly.

use super::{Trial, small, throughout};
use accounts::Family;
use corvid::Span;
use futures::FutureExt;
use holdings_index::HoldingsError;
use holdings_index::gather::{Gatherer, Limits};
use holdings_index::sums::{Config, lacking};
use holdings_index::waiting::Seeks;
use ledger::sums::{Member, SumsChange};
use ledger::{Command, DecoderVersion, Health, Node, NodeInfo, Roles, Task, View};
use std::time::Duration;

const HOUR: Duration = Duration::from_secs(3600);

/// With up to 20 runs, the sum of a fund of 5 wallets is short, and that of 300 is not.
const SEEKS: Seeks = Seeks { short: 200, long: 1 << 20 };

/// The fund "large", and so many of 5 wallets.
fn import(trial: &Trial, others: usize) {
    let others = (0..others).map(|nth| (format!("fund {nth}"), throughout(&trial.wallets[100 + nth..][..5])));
    trial.import(others.chain([("large".into(), throughout(&trial.wallets))]));
}

fn gatherer(trial: &Trial, patience: Duration, seeks: Seeks) -> Gatherer {
    let node = &trial.nodes[3];
    Gatherer::new(node.accounts.clone(), node.sums.clone(), 1 << 20, Limits { patience, seeks, ..Limits::default() })
}

async fn ask(trial: &Trial, gatherer: &Gatherer, view: &View, fund: &str) -> Result<View, HoldingsError> {
    gatherer.view_for(view, &trial.fund(fund), (trial.end() - 1, DecoderVersion(0))).await
}

/// A view in which the jobs of both families are open, and one is held.
async fn until_under_way(trial: &Trial) -> View {
    loop {
        let view = trial.view();
        let is_held = view.leases.iter().any(|lease| matches!(lease.task, Task::Sums(_)));
        if is_held && view.families().into_keys().all(|family| view.sums.jobs.values().any(|it| it.family == family)) {
            return view;
        }
        tokio::time::sleep(Duration::from_millis(10)).await;
    }
}

/// No job is divided, so one that has begun stays under way until its files are let through.
fn undivided() -> Config {
    Config { small_fund_rows: 4, scanned_events: 1000, least_copied_legs: u64::MAX, ..Config::default() }
}

#[tokio::test(flavor = "multi_thread")]
async fn in_a_crowd_a_question_waits_for_its_job_unless_its_sum_is_short() {
    let trial = Trial::new(20, undivided(), 20).await;
    let held = trial.store.gate.write().await;
    import(&trial, 64);
    let (view, hasty) = (until_under_way(&trial).await, gatherer(&trial, Duration::ZERO, SEEKS));
    assert!(matches!(ask(&trial, &hasty, &view, "large").await, Err(HoldingsError::NotReady(_))));

    let patient = gatherer(&trial, HOUR, SEEKS);
    assert!(ask(&trial, &patient, &view, "fund 0").now_or_never().is_some());
    let mut waiting = ask(&trial, &patient, &view, "large").boxed();
    assert!((&mut waiting).now_or_never().is_none());
    drop(held);
    let (newer, key) = (waiting.await.unwrap(), trial.fund("large").key);
    assert_eq!(lacking(&newer, key, Family::Balances, Span::new(0, trial.end())), []);
}

#[tokio::test(flavor = "multi_thread")]
async fn the_last_fund_of_a_large_import_still_waits() {
    let trial = Trial::new(20, undivided(), 20).await;
    import(&trial, 64);
    trial.until_idle().await;
    let (_held, key) = (trial.store.gate.write().await, trial.fund("large").key);
    let remove = Vec::from_iter(trial.view().sums.number_of(key));
    trial.ledger.apply(Command::Sums(SumsChange::Members { remove, add: Vec::new() })).unwrap();
    let view = until_under_way(&trial).await;
    assert!(ask(&trial, &gatherer(&trial, HOUR, SEEKS), &view, "large").now_or_never().is_none());
}

#[tokio::test(flavor = "multi_thread")]
async fn outside_a_crowd_only_a_long_sum_waits() {
    let trial = Trial::new(20, undivided(), 20).await;
    let _held = trial.store.gate.write().await;
    import(&trial, 3);
    let view = until_under_way(&trial).await;
    for (long, waits) in [(SEEKS.long, false), (200, true)] {
        let patient = gatherer(&trial, HOUR, Seeks { long, ..SEEKS });
        assert_eq!(ask(&trial, &patient, &view, "large").now_or_never().is_none(), waits);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn sums_that_do_not_come_are_waited_for_only_once() {
    let trial = Trial::new(20, Config { builds: false, ..small() }, 20).await;
    import(&trial, 64);
    let funds = &trial.view().funds;
    let add = funds.iter(funds.version).map(|(name, rows)| {
        let (key, rows) = (trial.fund(name).key, rows.len() as u32);
        Member { key, name: name.into(), since: funds.version, rows, apart: Vec::new() }
    });
    trial.ledger.apply(Command::Sums(SumsChange::Members { remove: Vec::new(), add: add.collect() })).unwrap();
    let view = trial.view();
    assert!(ask(&trial, &gatherer(&trial, HOUR, SEEKS), &view, "large").now_or_never().is_none());
    let gatherer = gatherer(&trial, Duration::from_millis(200), SEEKS);
    assert!(ask(&trial, &gatherer, &view, "large").await.is_ok());
    assert!(ask(&trial, &gatherer, &view, "large").now_or_never().is_some());
}

/// The stores take no sums, though the job has its lease.
#[tokio::test(flavor = "multi_thread")]
async fn sums_that_get_no_further_are_waited_for_only_so_long() {
    let trial = Trial::new(20, undivided(), 20).await;
    let _held = trial.store.gate.write().await;
    import(&trial, 64);
    let (view, gatherer) = (until_under_way(&trial).await, gatherer(&trial, Duration::from_millis(100), SEEKS));
    let mut refusals = 0;
    while ask(&trial, &gatherer, &view, "large").await.is_err() {
        refusals += 1;
        assert!(refusals < 50);
    }
    assert!(refusals > 0 && ask(&trial, &gatherer, &view, "large").now_or_never().is_some());
}

#[tokio::test(flavor = "multi_thread")]
async fn no_sums_are_waited_for_while_the_stores_take_no_writes() {
    let trial = Trial::new(20, undivided(), 20).await;
    let _held = trial.store.gate.write().await;
    import(&trial, 64);
    for Node { info, incarnation, health, .. } in until_under_way(&trial).await.nodes.iter().cloned() {
        let health = Health { writable: false, ..health };
        trial.ledger.apply(Command::SetHealth { node: info.name, incarnation, health }).unwrap();
    }
    let answer = ask(&trial, &gatherer(&trial, HOUR, SEEKS), &trial.view(), "large").now_or_never();
    assert!(matches!(answer, Some(Ok(_))));
}

fn has_sums(trial: &Trial, view: &View) -> bool {
    lacking(view, trial.fund("large").key, Family::Balances, Span::new(0, 64)).is_empty()
}

/// A new ABI waits for such sums, and the close of a period waits for the ABI.
#[tokio::test(flavor = "multi_thread")]
async fn sums_are_planned_while_a_later_range_waits_for_the_source() {
    let trial = Trial::new(20, undivided(), 20).await;
    let next = Span::new(trial.end(), 2 * trial.end());
    let middle = next.end - 64;
    let checkpoints = vec![trial.sim.checkpoint(next.last())];
    trial.ledger.apply(Command::Settle { checkpoints, cuts: vec![middle, next.end] }).unwrap();
    import(&trial, 0);
    trial.until("summed", |view| has_sums(&trial, view)).await;
    assert!(trial.view().is_backfilling());

    // Later blocks wait for the last of them, and are owed meanwhile.
    trial.store_range(Span::new(next.start, middle)).await;
    trial
        .until("indexed", |view| view.accounts.of(Family::Balances).uncovered(Span::new(0, middle)).next().is_none())
        .await;
    trial.until("idle", |_| trial.nodes[0].sums.is_idle()).await;
    assert!(trial.nodes[0].sums.backlog().await > 0);
}

#[tokio::test(flavor = "multi_thread")]
async fn another_worker_plans_sums_while_the_first_is_up_and_does_nothing() {
    let trial = Trial::new(20, undivided(), 20).await;
    trial.until_idle().await;
    let (_listener, address) = net::testing::listener().await;
    let roles = Roles { ledger: false, worker: true, store: false, query: false };
    let _hung = trial.ledger.join(NodeInfo { name: "0".into(), address, zone: None, roles });
    import(&trial, 0);
    trial.until("summed", |view| has_sums(&trial, view)).await;
}
