//! The same answers from whatever the index has: no runs, some, merged ones, and funds' stored sums or none.

use crate::cases::{ONE, STRANGER, TWO, event, owns, transfer};
use crate::naive::{self, Naive};
use crate::world::{HISTORY, Layout, World};
use crate::{FUNDS, Trial, holdings_of, memory, ready};
use accounts::Family;
use corvid::{Address, Span, U256};
use holdings::{Cursor, HoldingsError, Subject};
use holdings_index::definition::key_of_fund;
use ledger::sums::{Member, SumsChange};
use ledger::{Command, FundsVersion, Ownership};
use rand::seq::SliceRandom;
use std::collections::BTreeSet;
use std::sync::atomic::Ordering::Relaxed;

/// The fund "giant" has every wallet that was sampled. A third of them join, and a third leave.
pub fn import_giant(trial: &Trial) -> Vec<Ownership> {
    let stake = |(nth, &wallet): (u64, &Address)| {
        let (from_block, to_block) = [(0, None), (nth * 17, None), (0, Some(nth * 19 + 1))][nth as usize % 3];
        Ownership { wallet, from_block, to_block }
    };
    let stakes: Vec<Ownership> = (0..).zip(BTreeSet::from_iter(&trial.wallets)).map(stake).collect();
    trial.world.ledger.apply(Command::ImportFunds([("giant".to_owned(), stakes.clone())].into())).unwrap();
    stakes
}

fn giant() -> Subject {
    Subject::Fund("giant".into())
}

#[tokio::test(flavor = "multi_thread")]
async fn answers_are_the_same_as_runs_of_scattered_blocks_fill_the_holes() {
    let mut trial = Trial::new(100, false).await;
    trial.world.backfill(20).await;
    trial.import(&FUNDS);
    trial.world.backfill(40).await;
    let mut spans = Vec::from_iter(trial.world.view().log.segments.values().map(|it| it.span()));
    spans.shuffle(&mut trial.rng);
    let all = Span::new(0, trial.world.end());
    for some in spans.chunks_mut(15) {
        assert!(trial.world.view().accounts.of(Family::Balances).uncovered(all).next().is_some());
        trial.check().await;
        some.sort_by_key(|span| span.start);
        trial.world.index(some, |_| ()).await;
    }
    assert_eq!(trial.world.view().accounts.of(Family::Balances).uncovered(all).next(), None);
    trial.check().await;
}

#[tokio::test(flavor = "multi_thread")]
async fn answers_are_the_same_from_merged_runs() {
    let mut trial = Trial::new(121, true).await;
    trial.import(&FUNDS);
    let mut seen = BTreeSet::new();
    for _ in 0..30 {
        trial.world.backfill(5).await;
        trial.world.until_indexed().await;
        seen.extend(trial.world.view().accounts.of(Family::Balances).by_id.keys().copied());
    }
    assert!(trial.world.view().accounts.of(Family::Balances).by_id.len() < seen.len() / 2, "they have been merged");
    for _ in 0..3 {
        trial.check().await;
    }
}

/// Without stored sums, each question starts from what the ones before it left.
#[tokio::test(flavor = "multi_thread")]
async fn a_giant_fund_equals_the_model_when_asked_again_and_again_with_stored_sums_or_without() {
    for has_sums in [true, false] {
        let mut trial = Trial::new(103, has_sums).await;
        let stakes = import_giant(&trial);
        trial.world.backfill(HISTORY / 64).await;
        match has_sums {
            true => trial.world.until_indexed().await,
            false => trial.world.index(&[Span::new(0, HISTORY)], |_| ()).await,
        }
        assert_eq!(trial.world.has_sums("giant"), has_sums);
        trial.world.nodes.truncate(1);
        let transfers = naive::transfers(&trial.world.blocks);
        for block in [9215, 9216, 9300, 9215, 8703, 9000, HISTORY - 1] {
            let as_of = trial.world.as_of(block, FundsVersion(1));
            trial.check_subject(&as_of, &giant(), &Naive::new(&stakes, &transfers)).await;
        }
    }
}

/// Node `a` shares the work for a fund of this size.
#[tokio::test(flavor = "multi_thread")]
async fn a_new_large_fund_is_not_ready_until_it_is_whole_and_is_then_summed_only_from_there() {
    let mut trial = Trial::new(102, false).await;
    trial.world.backfill(40).await;
    trial.world.index(&[Span::new(0, 40 * 64)], |_| ()).await;
    let stakes = import_giant(&trial);
    let (node, as_of) = (trial.world.nodes[0].clone(), trial.world.as_of(40 * 64 - 1, FundsVersion(1)));
    holdings_of(&node, &as_of, &Subject::Wallet(Address::ZERO)).await;
    let view = trial.world.view();
    let early = Vec::from_iter(view.log.segments.values().map(|segment| segment.events));

    // These blocks have no run, so they are read from the store whatever the node remembers.
    trial.world.backfill(10).await;
    let store = trial.world.store.clone();
    let stalled = store.gate.write().await;
    let as_of = trial.world.as_of(50 * 64 - 1, FundsVersion(1));
    assert!(matches!(node.holdings(&as_of, &giant()).await, Err(HoldingsError::NotReady(_))));
    drop(stalled);
    holdings_of(&node, &as_of, &giant()).await;

    // Summing it from block 0 would now fail.
    trial.world.backfill(2).await;
    let as_of = trial.world.as_of(52 * 64 - 9, FundsVersion(1));
    holdings_of(&node, &as_of, &Subject::Wallet(Address::ZERO)).await;
    early.into_iter().for_each(|file| trial.world.lose(file));
    trial.world.drop_runs();
    let (as_of, transfers) = (trial.world.as_of(as_of.block, as_of.funds), naive::transfers(&trial.world.blocks));
    assert_eq!(holdings_of(&node, &as_of, &giant()).await, Naive::new(&stakes, &transfers).holdings(as_of.block));
    assert!(trial.world.nodes[2].holdings(&as_of, &giant()).await.is_err());
}

#[tokio::test(flavor = "multi_thread")]
async fn running_balances_have_what_a_wallet_brings_from_blocks_that_the_stored_sums_lack() {
    let mut trial = Trial::of_layout(124, true, Layout::Patient).await;
    let (early, late) = (40 * 64, 44 * 64);
    let stake =
        |(nth, &wallet): (u64, &Address)| Ownership { wallet, from_block: nth % 2 * (early + 9), to_block: None };
    let stakes = Vec::from_iter((0..).zip(BTreeSet::from_iter(&trial.wallets)).map(stake));
    trial.world.ledger.apply(Command::ImportFunds([("giant".to_owned(), stakes.clone())].into())).unwrap();
    for checkpoints in [early / 64, (late - early) / 64] {
        trial.world.backfill(checkpoints).await;
        trial.world.until_indexed().await;
    }
    let mut as_of = trial.world.as_of(late - 1, FundsVersion(1));
    let sums = &mut std::sync::Arc::make_mut(&mut as_of.view).sums;
    let later = sums.files.clone().into_iter().filter(|(_, file)| !file.region.reaches(Span::new(0, 1)));
    sums.files = later.collect();

    let (transfers, first) = (naive::transfers(&trial.world.blocks), late - 64);
    let naive = Naive::new(&stakes, &transfers);
    let rows = trial.pages(&as_of, Cursor::first(&as_of, Some(giant()), first, None), 1000, &naive).await;
    assert!(!rows.is_empty() && rows == naive.movements(first, as_of.block));
}

/// Imports the giant and `others`, whose wallets have no events, and makes them all members.
fn import_members(trial: &Trial, others: u8) -> Vec<Ownership> {
    let (stakes, ledger) = (import_giant(trial), &trial.world.ledger);
    let stake = |wallet| Ownership { wallet, from_block: 0, to_block: None };
    let fund = |nth| Vec::from_iter((0..9).map(|row| stake(Address::left_padding_from(&[7, nth, row]))));
    ledger.apply(Command::ImportFunds((0..others).map(|nth| (format!("quiet-{nth}"), fund(nth))).collect())).unwrap();
    let funds = &trial.world.view().funds;
    let add = funds.iter(funds.version).map(|(name, rows)| Member {
        key: key_of_fund(funds, &name.to_string(), funds.version),
        name: name.to_string(),
        since: funds.since(name, funds.version).unwrap(),
        rows: rows.len() as u32,
        apart: Vec::new(),
    });
    ledger.apply(Command::Sums(SumsChange::Members { remove: Vec::new(), add: add.collect() })).unwrap();
    stakes
}

#[tokio::test(flavor = "multi_thread")]
async fn while_many_funds_lack_sums_a_question_takes_those_that_come_after_it() {
    for (others, takes_sums) in [(70, true), (3, false)] {
        let mut trial = Trial::of_layout(124, true, Layout::Patient).await;
        let (stakes, store) = (import_members(&trial, others), trial.world.store.clone());
        let stalled = store.gate.write().await;
        trial.world.backfill(40).await;
        let as_of = trial.world.as_of(40 * 64 - 1, FundsVersion(2));
        assert!(as_of.view.sums.files.is_empty());
        drop(stalled);
        trial.world.until_indexed().await;

        store.files_read.lock().clear();
        let (world, transfers) = (&trial.world, naive::transfers(&trial.world.blocks));
        let expected = Naive::new(&stakes, &transfers).holdings(as_of.block);
        assert_eq!(holdings_of(&world.nodes[0], &as_of, &giant()).await, expected);
        assert_eq!(world.files_of_sums().iter().any(|file| store.files_read.lock().contains(file)), takes_sums);
    }
}

/// A scan would read each of the 150 segments at least once, for each question.
#[tokio::test(flavor = "multi_thread")]
async fn balances_need_no_events_for_any_wallet_or_for_a_fund_that_is_new_or_replaced() {
    let mut trial = Trial::of_layout(101, true, Layout::Patient).await;
    trial.import(&FUNDS[..2]);
    trial.world.backfill(HISTORY / 64).await;
    trial.world.until_indexed().await;
    let runs = trial.world.view().accounts.clone();
    trial.import(&FUNDS[1..3]);

    let (world, transfers) = (&trial.world, naive::transfers(&trial.world.blocks));
    let wallet = Ownership { wallet: trial.wallets[0], from_block: 0, to_block: None };
    world.store.files_read.lock().clear();
    for as_of in [1, 2].map(|version| world.as_of(HISTORY - 1, FundsVersion(version))) {
        let funds = as_of.view.funds.iter(as_of.funds).map(|(name, stakes)| (Subject::Fund(name.into()), stakes));
        for (node, (subject, stakes)) in
            world.nodes.iter().zip(funds.chain([(Subject::Wallet(wallet.wallet), [wallet].into())]))
        {
            assert_eq!(
                holdings_of(node, &as_of, &subject).await,
                Naive::new(&stakes, &transfers).holdings(as_of.block)
            );
            node.statement(&as_of, &subject, 5000).await.unwrap();
        }
    }
    assert_eq!(world.segments_read(), 0);
    world.until_indexed().await;
    assert_eq!(world.view().accounts, runs, "an import leaves the runs alone");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_page_of_movements_reads_only_the_segments_of_its_rows() {
    let mut trial = Trial::of_layout(109, true, Layout::Patient).await;
    import_giant(&trial);
    trial.world.backfill(HISTORY / 64).await;
    trial.world.until_indexed().await;
    let (world, as_of) = (&trial.world, trial.world.as_of(HISTORY - 1, FundsVersion(1)));
    for subject in [giant(), Subject::Wallet(trial.wallets[0])] {
        let cursor = Cursor::first(&as_of, Some(subject), 7000, None);
        world.segments_read();
        let page = ready(async || world.nodes[0].movements(&as_of, &cursor, 5, &memory()).await).await;
        assert_eq!(page.movements.len(), 5);
        assert!((1..=7).contains(&world.segments_read()));
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn the_wallets_of_a_fund_have_the_models_balances_in_pages_of_any_size() {
    let mut trial = Trial::of_world(World::of_layout(123, "", true, Layout::Patient).await, 123);
    let stakes = import_giant(&trial);
    trial.world.backfill(HISTORY / 64).await;
    trial.world.until_indexed().await;
    let (as_of, transfers) = (trial.world.as_of(4000, FundsVersion(1)), naive::transfers(&trial.world.blocks));
    let of_wallet = |&Ownership { wallet, .. }: &Ownership| {
        let held = Naive::new(&[Ownership { wallet, from_block: 0, to_block: None }], &transfers).holdings(as_of.block);
        held.into_iter().map(move |(asset, amount)| (wallet, asset, amount))
    };
    let expected = Vec::from_iter(stakes.iter().filter(|it| it.covers(as_of.block)).flat_map(of_wallet));
    for limit in [1 + expected.len() / 200, 1 + expected.len() / 7, holdings::MAX_PAGE_ROWS] {
        let (mut next, mut rows) = (Some(Cursor::first_by_wallet(&as_of, "giant".into(), None)), Vec::new());
        while let Some(cursor) = next {
            let page = ready(async || trial.world.nodes[0].holdings_by_wallet(&as_of, &cursor, limit).await).await;
            assert!(page.holdings.len() == limit || page.next.is_none());
            rows.extend(page.holdings.iter().map(|it| (it.wallet, it.holding.asset(), it.holding.amount)));
            next = page.next.map(|text| text.parse().unwrap());
        }
        assert_eq!(rows, expected, "in pages of {limit}");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_fund_that_is_removed_and_comes_back_is_right_in_every_version() {
    let mut trial = Trial::new(1, true).await;
    trial.import(&FUNDS[..3]);
    for name in &FUNDS[..2] {
        trial.world.backfill(25).await;
        trial.world.ledger.apply(Command::RemoveFund(name.to_string())).unwrap();
        trial.world.backfill(25).await;
        trial.world.until_indexed().await;
        trial.check().await;
        trial.revert();
        trial.check().await;
    }
}

/// It has 30,000 legs in 4,096 tokens, so a run keeps it in several ranges of tokens, with saved sums.
#[tokio::test(flavor = "multi_thread")]
async fn a_page_of_a_busy_wallet_reads_only_its_tokens_and_all_its_answers_equal_the_model() {
    let pay = |nth: u64| {
        // The lowest range has no token, and the highest has the only events that nothing explains.
        let token = Address::right_padding_from(&(0x0400 + (nth % 4096) as u16 * 15).to_be_bytes());
        let (sender, recipient) = if nth.is_multiple_of(3) { (ONE, STRANGER) } else { (STRANGER, ONE) };
        transfer(nth / 50, token, sender, recipient, U256::from(nth) << 200)
    };
    let odd = (0..6).map(|nth| event(nth * 100, Address::repeat_byte(0xff), STRANGER, ONE, "0x01".into()));
    let world = World::of_layout(2, &String::from_iter((0..30_000).map(pay).chain(odd)), false, Layout::Patient).await;
    let mut trial = Trial::of_world(world, 2);
    trial.world.backfill(10).await;
    trial.world.index(&[Span::new(0, 640)], |_| ()).await;
    let (node, wallet, as_of) =
        (trial.world.nodes[0].clone(), Subject::Wallet(ONE), trial.world.as_of(590, FundsVersion(0)));
    holdings_of(&node, &as_of, &Subject::Wallet(TWO)).await;

    let bytes = || trial.world.store.bytes_read.swap(0, Relaxed);
    let page =
        async || node.holdings_page(&as_of, &Cursor::first_of_holdings(&as_of, wallet.clone()), 10).await.unwrap();
    page().await;
    bytes();
    assert_eq!(page().await.holdings.len(), 10);
    let of_page = bytes();
    assert_eq!(node.holdings(&as_of, &wallet).await.unwrap().warnings.unexplained.wallet_events, 6);
    let of_all = bytes();
    assert_eq!(node.wallets_warnings(&as_of, &wallet).await.unwrap().unexplained.wallet_events, 6);
    let of_warnings = bytes();
    assert!(of_page * 2 < of_all && of_warnings * 20 < of_all, "{of_page} and {of_warnings} of {of_all} bytes");

    let (stakes, transfers) = ([owns(ONE, 0, None)], naive::transfers(&trial.world.blocks));
    for first in [0, 500] {
        trial.check_period(&node, &as_of, &wallet, &Naive::new(&stakes, &transfers), first).await;
    }
}
