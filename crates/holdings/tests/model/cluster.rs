//! What only a backfill in progress or a large cluster brings: holes, and nodes that fall silent.

#![allow(clippy::disallowed_methods)]

use crate::naive::{self, Naive};
use crate::world::HISTORY;
use crate::{FUNDS, Trial, check_undecoded, holdings_of, ready};
use corvid::Span;
use holdings::{Amount, AsOf, HoldingsError, Subject};
use ledger::{Command, FundsVersion, Ownership};
use rand::seq::SliceRandom;

#[tokio::test(flavor = "multi_thread")]
async fn a_range_that_is_late_changes_no_answer() {
    let mut trial = Trial::new(106, true).await;
    trial.import(&FUNDS[..3]);
    let mut ranges = trial.world.open_ranges(HISTORY / 64);
    let late = ranges.remove(3);
    ranges.shuffle(&mut trial.rng);
    for span in ranges {
        trial.world.store_range(span).await;
    }
    assert_eq!(trial.world.view().log.watermark_end(), late.start);
    let below = trial.world.blocks[..late.start as usize].to_vec();
    trial.check_view(trial.world.view(), &below).await;

    trial.world.store_range(late).await;
    trial.check().await;
    trial.world.until_indexed().await;
    trial.check().await;
}

#[tokio::test(flavor = "multi_thread")]
async fn holders_that_fall_silent_cost_no_answer() {
    let mut trial = Trial::new(107, true).await;
    trial.import(&FUNDS);
    trial.world.backfill(70).await;
    trial.world.until_indexed().await;
    for name in ["a", "e", "f", "g", "h", "i", "j", "k"] {
        trial.world.silence(name).await;
    }
    let (as_of, transfers) = (trial.world.as_of(70 * 64 - 5, FundsVersion(1)), naive::transfers(&trial.world.blocks));
    for (name, stakes) in as_of.view.funds.iter(as_of.funds) {
        let holdings = holdings_of(&trial.world.nodes[3], &as_of, &Subject::Fund(name.into())).await;
        assert_eq!(holdings, Naive::new(&stakes, &transfers).holdings(as_of.block));
    }
}

/// Reads are held back, so each question finds the undecoded events of the ones before it still being read.
#[tokio::test(flavor = "multi_thread")]
async fn questions_that_overlap_while_w_rises_get_their_own_blocks_marks() {
    let mut trial = Trial::new(111, false).await;
    let stakes: Vec<_> =
        trial.wallets.iter().map(|&wallet| Ownership { wallet, from_block: 0, to_block: None }).collect();
    trial.world.ledger.apply(Command::ImportFunds([("giant".to_owned(), stakes.clone())].into())).unwrap();
    let ranges = trial.world.open_ranges(HISTORY / 64);
    let (stalled, mut questions) = (trial.world.store.gate.write().await, Vec::new());
    for ranges in ranges.chunks(10) {
        for &span in ranges {
            trial.world.store_range(span).await;
        }
        let (node, as_of) = (trial.world.nodes[0].clone(), trial.world.as_of(ranges[9].last() - 3, FundsVersion(1)));
        questions.push(tokio::spawn(async move {
            loop {
                match node.holdings(&as_of, &Subject::Fund("giant".into())).await {
                    Err(HoldingsError::NotReady(_)) => {}
                    answer => return (as_of, answer.unwrap()),
                }
            }
        }));
    }
    drop(stalled);
    let (transfers, mut marked) = (naive::transfers(&trial.world.blocks), 0);
    for question in questions {
        let (as_of, answer) = question.await.unwrap();
        let marks = answer.holdings.iter().map(|row| (row.token, row.label.marks.undecoded));
        check_undecoded(&answer.warnings.undecoded, marks, &trial.skipped(&as_of), &Naive::new(&stakes, &transfers));
        marked += answer.warnings.undecoded.tokens;
    }
    assert!(marked > 0);
}

#[tokio::test(flavor = "multi_thread")]
async fn what_is_remembered_for_a_balance_leaves_a_statement_its_flows() {
    let mut trial = Trial::new(113, false).await;
    for _ in 0..2 {
        trial.import(&FUNDS[..1]);
        trial.world.backfill(40).await;
    }
    let (as_of, transfers) = (trial.world.as_of(80 * 64 - 1, FundsVersion(1)), naive::transfers(&trial.world.blocks));
    let subject = Subject::Fund(FUNDS[0].into());
    let (_, stakes) = as_of.view.funds.get(FUNDS[0], as_of.funds).unwrap();
    let naive = Naive::new(&stakes, &transfers);
    holdings_of(&trial.world.nodes[0], &as_of, &subject).await;
    for node in trial.world.nodes.clone() {
        trial.check_period(&node, &as_of, &subject, &naive, 0).await;
    }
}

/// Registers a fund of the busiest wallets, with enough of them for the first node to share the work for it.
fn import_busy(trial: &Trial, name: &str) {
    let stakes = trial.wallets[..40].iter().map(|&wallet| Ownership { wallet, from_block: 0, to_block: None });
    trial.world.ledger.apply(Command::ImportFunds([(name.to_owned(), stakes.collect())].into())).unwrap();
}

/// Checks the holdings, and the close of a statement that reads certified and provisional blocks as one span.
async fn check_closing(trial: &Trial, as_of: &AsOf, fund: &str) -> Vec<(holdings::Asset, Amount)> {
    let subject = Subject::Fund(fund.into());
    let statement = ready(async || trial.world.nodes[0].statement(as_of, &subject, 0).await).await;
    let closing = statement.lines.iter().map(|line| (line.asset(), line.closing)).filter(|(_, sum)| !sum.is_zero());
    let transfers = naive::transfers(trial.world.blocks_of(as_of));
    let expected = Naive::new(&as_of.view.funds.get(fund, as_of.funds).unwrap().1, &transfers).holdings(as_of.block);
    assert_eq!(holdings_of(&trial.world.nodes[0], as_of, &subject).await, expected);
    assert!(closing.clone().eq(expected));
    closing.collect()
}

/// The node's newer view has the question's last block, and a hole below it.
#[tokio::test(flavor = "multi_thread")]
async fn a_provisional_question_keeps_its_view_while_backfill_stores_the_tip_again() {
    let mut trial = Trial::new(116, false).await;
    trial.world.backfill(20).await;
    trial.world.follow(trial.world.sim.blocks(Span::new(20 * 64, 22 * 64)).collect()).await;
    import_busy(&trial, "oak");
    let as_of = trial.world.as_of(22 * 64 - 1, FundsVersion(1));
    let ranges = trial.world.open_ranges(3);
    trial.world.store_range(ranges[1]).await;
    check_closing(&trial, &as_of, "oak").await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_sum_is_of_its_questions_branch_whichever_was_summed_before_or_is_stored_now() {
    let mut trial = Trial::new(118, false).await;
    let tip = Span::new(40 * 64, 40 * 64 + 30);
    trial.world.backfill(40).await;
    trial.world.follow(trial.world.doomed(tip)).await;
    ["oak", "yew"].iter().for_each(|name| import_busy(&trial, name));
    let orphaned = trial.world.as_of(tip.last(), FundsVersion(2));
    let before = check_closing(&trial, &orphaned, "oak").await;
    trial.world.pin();

    trial.world.follow(trial.world.sim.blocks(tip).collect()).await;
    assert_ne!(check_closing(&trial, &trial.world.as_of(tip.last(), FundsVersion(2)), "oak").await, before);
    assert_eq!(check_closing(&trial, &orphaned, "yew").await, before);
}
