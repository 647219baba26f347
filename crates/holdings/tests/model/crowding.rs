//! Wallets that count for very many funds, or very many times for one.

use crate::cases::{OTHER_TOKEN, STRANGER, TOKEN, event, owns, transfer};
use crate::naive::{self, Naive};
use crate::{Trial, ready, world::World};
use alloy_primitives::{Address, U256};
use corvid::token::TRANSFER;
use holdings::{AsOf, Books, Cursor, Subject};
use ledger::{Command, DecoderVersion, FundsVersion, Ownership};
use serde_json::json;

const BUSY: Address = Address::repeat_byte(1);
const QUIET: Address = Address::repeat_byte(2);

fn pay(block: u64, wallet: Address, count: u8) -> String {
    let one = |nth| transfer(block, Address::repeat_byte(0xa0 + nth % 4), Address::ZERO, wallet, U256::from(nth));
    (0..count).map(one).collect()
}

fn stakes(wallet: Address) -> Vec<Ownership> {
    Vec::from_iter((0..30).map(|nth| owns(wallet, 900 + 4 * nth, Some(902 + 4 * nth))))
}

/// Each wallet has 720 stakes.
#[tokio::test(flavor = "multi_thread")]
async fn funds_that_share_a_busy_wallet_are_answered_like_any_other() {
    let busy = (70..76).map(|block| pay(block, BUSY, 200));
    let events: String = busy.chain((0..14).map(|nth| pay(nth * 64 + 20, QUIET, 170))).collect();
    let mut trial = Trial::of_world(World::new(2, &events, true).await, 2);
    trial.world.backfill(16).await;
    trial.world.until_indexed().await;

    let funds =
        (0..24).flat_map(|nth| [(format!("busy-{nth}"), stakes(BUSY)), (format!("quiet-{nth}"), stakes(QUIET))]);
    trial.world.ledger.apply(Command::ImportFunds(funds.collect())).unwrap();
    trial.world.until_indexed().await;
    let as_of = trial.world.as_of(1017, FundsVersion(1));
    let transfers = naive::transfers(&trial.world.blocks);
    for (name, wallet) in [("busy-3", BUSY), ("quiet-3", QUIET)] {
        let stakes = stakes(wallet);
        let naive = Naive::new(&stakes, &transfers);
        assert_eq!(naive.holdings(as_of.block).len(), 4);
        trial.check_subject(&as_of, &Subject::Fund(name.into()), &naive).await;
    }
    trial.check_reconciliation(&as_of, &transfers).await;

    let held = Vec::from_iter(Naive::new(&stakes(BUSY), &transfers).holdings(as_of.block));
    let books = Books { funds: (0..24).map(|nth| (format!("busy-{nth}"), held.iter().copied().collect())).collect() };
    let report = ready(async || trial.world.nodes[1].reconcile(&as_of, books.clone(), &crate::memory()).await).await;
    assert_eq!((report.matched, report.breaks), (24 * 4, Vec::new()));
}

#[tokio::test(flavor = "multi_thread")]
async fn books_of_funds_that_share_a_busy_wallet_are_compared_at_any_block_without_its_events() {
    let busy = (70..76).map(|block| pay(block, BUSY, 200));
    let others = (0..16).map(|nth| nth * 64 + 20).chain([904, 905, 906]).map(|block| pay(block, BUSY, 5));
    let mut trial = Trial::of_world(World::new(2, &busy.chain(others).collect::<String>(), true).await, 2);
    trial.world.backfill(16).await;
    let names = || (0..24).map(|nth| format!("busy-{nth}"));
    trial.world.ledger.apply(Command::ImportFunds(names().map(|name| (name, stakes(BUSY))).collect())).unwrap();
    trial.world.until_indexed().await;
    let (world, view) = (&trial.world, trial.world.view());

    let (transfers, early) = (naive::transfers(&world.blocks), view.log.segment_at(70).unwrap().events);
    let check = async |block, tokens: u64| {
        let held = Vec::from_iter(Naive::new(&stakes(BUSY), &transfers).holdings(block));
        let books = Books { funds: names().map(|name| (name, held.iter().copied().collect())).collect() };
        let as_of = world.as_of(block, FundsVersion(1));
        let report = ready(async || world.nodes[0].reconcile(&as_of, books.clone(), &crate::memory()).await).await;
        assert_eq!((report.matched, report.breaks), (24 * tokens, Vec::new()), "at block {block}");
    };
    // A scan from block 0 would now fail.
    world.lose(early);
    for (block, tokens) in [(904, 4), (900, 4), (905, 4), (906, 0), (908, 4), (1017, 4)] {
        check(block, tokens).await;
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn books_under_an_earlier_decoder_are_compared() {
    let events = (0..16).map(|nth| nth * 64 + 20).chain([904, 905]).map(|block| pay(block, QUIET, 5));
    let mut trial = Trial::of_world(World::new(2, &events.collect::<String>(), true).await, 2);
    trial.world.backfill(16).await;
    trial.add_abi().await;
    let (stakes, names) = (vec![owns(QUIET, 0, None)], || (0..2).map(|nth| format!("quiet-{nth}")));
    trial.world.ledger.apply(Command::ImportFunds(names().map(|name| (name, stakes.clone())).collect())).unwrap();
    trial.world.until_indexed().await;
    let (world, transfers) = (&trial.world, naive::transfers(&trial.world.blocks));
    let check = async |block| {
        let held = Vec::from_iter(Naive::new(&stakes, &transfers).holdings(block));
        let books = Books { funds: names().map(|name| (name, held.iter().copied().collect())).collect() };
        let as_of = AsOf { decoder: DecoderVersion(0), ..world.as_of(block, FundsVersion(1)) };
        let report = ready(async || world.nodes[0].reconcile(&as_of, books.clone(), &crate::memory()).await).await;
        assert_eq!((report.matched, report.breaks), (2 * held.len() as u64, Vec::new()), "at block {block}");
    };
    check(904).await;
    check(905).await;
}

/// `BUSY` has 10,000 transfers before `events`, and the fund "often" has `stakes`.
async fn trial_of_a_fickle_fund(events: &str, stakes: &[Ownership]) -> Trial {
    let early: String = (1..51).map(|block| pay(block, BUSY, 200)).collect();
    let mut trial = Trial::of_world(World::new(2, &(early + events), true).await, 2);
    trial.world.backfill(16).await;
    trial.world.ledger.apply(Command::ImportFunds([("often".into(), stakes.to_vec())].into())).unwrap();
    trial.world.until_indexed().await;
    trial
}

#[tokio::test(flavor = "multi_thread")]
async fn a_fund_that_takes_a_busy_wallet_hundreds_of_times_is_answered() {
    let stakes = Vec::from_iter((0..1000).map(|nth| owns(BUSY, 100 + 2 * nth, Some(101 + 2 * nth))));
    let mut trial = trial_of_a_fickle_fund("", &stakes).await;
    let (transfers, as_of) = (naive::transfers(&trial.world.blocks), trial.world.as_of(1016, FundsVersion(1)));
    let (naive, node) = (Naive::new(&stakes, &transfers), trial.world.nodes[0].clone());
    assert_eq!(naive.holdings(as_of.block).len(), 4);
    trial.check_period(&node, &as_of, &Subject::Fund("often".into()), &naive, 980).await;
}

/// Transfers of every direction between two wallets and a stranger, with items, and with events that nothing explains.
fn dealings(block: u64) -> String {
    let parties = [BUSY, QUIET, STRANGER];
    let (sender, recipient) = (parties[block as usize % 3], parties[block as usize / 3 % 3]);
    let topics = [TRANSFER.into(), sender.into_word(), recipient.into_word(), U256::from(block % 4).into()];
    let item = json!({"block": block, "address": OTHER_TOKEN, "topics": topics, "data": "0x"});
    // The second token has no transfer after block 50, and so only joins and leaves.
    let malformed = [TOKEN, Address::repeat_byte(0xa0)].map(|it| event(block, it, sender, recipient, "0x01".into()));
    format!(
        "{}{item}\n{}",
        transfer(block, TOKEN, sender, recipient, U256::MAX - U256::from(block)),
        malformed.concat()
    )
}

#[tokio::test(flavor = "multi_thread")]
async fn every_answer_about_a_fund_that_takes_wallets_often_agrees_with_the_model() {
    let often = |wallet, every: u64, owned: u64| {
        (0..1000).map(move |nth| owns(wallet, 100 + every * nth, Some(100 + every * nth + owned)))
    };
    let stakes = Vec::from_iter(often(BUSY, 10, 4).chain(often(QUIET, 14, 8).take(12)).chain([owns(QUIET, 290, None)]));
    let mut trial = trial_of_a_fickle_fund(&String::from_iter((90..330).map(dealings)), &stakes).await;
    let (transfers, fund) = (naive::transfers(&trial.world.blocks), Subject::Fund("often".into()));
    let (naive, node) = (Naive::new(&stakes, &transfers), trial.world.nodes[0].clone());
    for (first, last) in [(60, 99), (60, 340), (100, 200), (101, 199), (144, 214), (145, 213), (250, 250), (251, 300)] {
        let as_of = trial.world.as_of(last, FundsVersion(1));
        trial.check_period(&node, &as_of, &fund, &naive, first).await;
        trial.check_reconciliation(&as_of, &transfers).await;

        let cursor = Cursor::first(&as_of, Some(fund.clone()), 0, None);
        let listed = ready(async || node.unexplained(&as_of, &cursor, 1000).await).await.events.len() as u64;
        let counted = ready(async || node.holdings(&as_of, &fund).await).await.warnings.unexplained.wallet_events;
        assert_eq!([listed, counted], [trial.skipped(&as_of).naming(&stakes); 2], "through block {last}");
    }
}
