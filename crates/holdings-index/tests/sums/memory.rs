//! What sums may take of a node, and on whose account.

use super::*;
use admission::{Budget, JobMemory};
use futures::FutureExt;
use holdings_index::HoldingsError;
use holdings_index::order::Kinds;
use std::time::Duration;

const SPELLS: u64 = 400;

/// The fund "swept" owns the busiest wallet in many spells, which begin at block 5,000.
async fn swept(builds: bool) -> (Trial, Gatherer) {
    let trial = Trial::new(21, Config { builds, ..small() }, 150).await;
    let spell =
        |nth| Ownership { wallet: trial.wallets[0], from_block: 5000 + 10 * nth, to_block: Some(5004 + 10 * nth) };
    trial.import([("swept".into(), (0..SPELLS).map(spell).collect())]);
    let gatherer = gatherer(&trial, 8);
    (trial, gatherer)
}

fn gatherer(trial: &Trial, shared_stakes: usize) -> Gatherer {
    let limits = Limits { shared_stakes, patience: Duration::from_secs(240), ..Limits::default() };
    Gatherer::new(trial.nodes[0].accounts.clone(), trial.nodes[0].sums.clone(), 64 << 20, limits)
}

/// The balances before block `end`.
fn order(trial: &Trial, fund: &str, end: Height, focus: Focus) -> Order {
    let (definitions, span) = (vec![trial.fund(fund)], Span::new(0, end));
    Order {
        view: trial.view(),
        definitions,
        decoder: DecoderVersion(0),
        span,
        detail: Detail::Net,
        shard: TokenRange::ALL,
        focus,
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn what_a_swept_wallet_carries_in_a_period_takes_two_postings_for_each_asset() {
    let (trial, shared) = swept(false).await;
    for (gatherer, start, until) in
        itertools::iproduct!([&shared, &gatherer(&trial, usize::MAX)], [4000, 5000, 5502], [7000, 7004, 9500])
    {
        let totals = async |period_start| {
            let order = order(&trial, "swept", start, Focus { period_start, ..Focus::until(until) });
            let (mut totals, mut count) = (BTreeMap::<_, Posting>::new(), 0);
            for excerpt in gatherer.of_family(&order, Family::Balances).await.unwrap().concat() {
                let add = |token: &Address, item: Option<&U256>, it: &Posting| {
                    if matches!(it.kind, Kind::Joined | Kind::Left) && (start..=until).contains(&it.effective) {
                        count += 1;
                        totals
                            .entry((*token, item.copied(), it.form, it.kind))
                            .and_modify(|sum| sum.add(it))
                            .or_insert(*it);
                    }
                };
                excerpt.each_posting(add).unwrap();
            }
            (totals.into_iter().map(|(key, sum)| (key, sum.amount, sum.count)).collect_vec(), count)
        };
        let (summed, count) = totals(Some(start)).await;
        assert!(!summed.is_empty() && summed == totals(None).await.0);
        // A shared piece that tells the blocks apart serves later questions too.
        let is_first = (start, until) == (4000, 7000);
        assert!(
            count == summed.len() || (std::ptr::eq(gatherer, &shared) && !is_first),
            "{count} for {}",
            summed.len()
        );
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_question_about_a_swept_wallets_events_gets_no_posting_for_each_spell() {
    for has_stored_sums in [false, true] {
        let (trial, gatherer) = swept(has_stored_sums).await;
        if has_stored_sums {
            trial.until_idle().await;
        }
        for (detail, kinds) in
            [(Detail::Legs, Kinds::TRANSFERS), (Detail::Sums, Kinds::TRANSFERS), (Detail::Net, Kinds::COUNTS)]
        {
            let order = Order { detail, ..order(&trial, "swept", 4000, Focus { kinds, ..Focus::until(9500) }) };
            let mut blocks = Vec::new();
            for excerpt in gatherer.of_family(&order, Family::Balances).await.unwrap().concat() {
                excerpt
                    .each_posting(|_, _, it| blocks.extend((it.kind == Kind::Joined).then_some(it.effective)))
                    .unwrap();
            }
            assert!(blocks.iter().all_equal(), "{detail:?} with stored sums: {has_stored_sums}");
        }
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn postings_that_outgrow_their_users_memory_are_refused_and_leave_no_charge() {
    let (trial, shared) = swept(false).await;
    let order = order(&trial, "swept", 5000, Focus::until(9500));
    for gatherer in [shared, gatherer(&trial, usize::MAX)] {
        let [ann, bob] = [64 << 10, 1 << 30].map(|bytes| Budget::new("memory", bytes).account("user"));
        let refusal = ann.for_request().own(gatherer.excerpts(&order)).await.err();
        assert!(matches!(refusal, Some(HoldingsError::Limit(_))), "{refusal:?}");
        bob.for_request().own(gatherer.excerpts(&order)).await.unwrap();
        assert_eq!([ann.used(), bob.used()], [0, 0]);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn the_sums_that_one_user_has_abandoned_cost_another_no_answer() {
    let trial = Trial::new(22, Config { builds: false, ..small() }, 20).await;
    let name = |nth: usize| format!("fund {nth}");
    trial.import((0..=300).map(|nth| (name(nth), throughout(&trial.wallets[nth % 50..][..4]))));
    let (gatherer, budget) = (gatherer(&trial, 4), Budget::new("memory", 1 << 30));
    let ask = async |user, nth| {
        let order = order(&trial, &name(nth), trial.end(), Focus::until(trial.end() - 1));
        budget.account(user).for_request().own(gatherer.of_family(&order, Family::Balances)).await
    };
    let stalled = trial.store.reading.write().await;
    for nth in 0..300 {
        assert!(ask("ann", nth).now_or_never().is_none(), "question {nth} was refused");
    }
    let (answer, ()) = tokio::join!(biased; ask("bob", 300), async { drop(stalled) });
    assert!(!answer.unwrap()[0].is_empty());
}

#[tokio::test(flavor = "multi_thread")]
async fn a_large_job_waits_for_the_memory_that_other_jobs_hold() {
    let memory = JobMemory::of_workers(1);
    let mut trial = Trial::new(23, Config { memory: memory.clone(), job_bytes: 64 << 20, ..small() }, 150).await;
    let merge = memory.reserve("merges", memory.bytes()).await;
    trial.import([("giant".into(), throughout(&trial.wallets))]);
    trial.until("begun", |view| !view.sums.jobs.is_empty()).await;
    tokio::time::sleep(Duration::from_secs(3)).await;
    assert_eq!(trial.files(), []);
    drop(merge);
    trial.check(&[trial.fund("giant")], 1).await;
}
