//! Wallets below zero are found whatever has the fund's blocks, and a sound fund's stored sums are enough to show that it has none.

use crate::cases::{STRANGER, owns, transfer};
use crate::naive::{self, Naive};
use crate::world::{Layout, World};
use crate::{Trial, holdings_of, marks, ready};
use corvid::{Address, Asset, Height, U256};
use holdings::{AsOf, Subject};
use ledger::{Command, FundsVersion, Ownership, Token, TokenRule};
use rand::{Rng, SeedableRng, rngs::StdRng};
use std::collections::{BTreeMap, BTreeSet};

const END: Height = 48 * 64;

fn wallet(nth: u8) -> Address {
    Address::repeat_byte(0x10 + nth)
}

fn token(nth: u8) -> Address {
    Address::repeat_byte(5 * nth + 1)
}

/// A wallet mostly gives what it has, however long it has had that. Wallet 0 is so busy that the index saves its sums.
fn events(seed: u64, share_overdrawn: f64) -> String {
    let (mut rng, mut held, mut text) = (StdRng::seed_from_u64(seed), BTreeMap::<_, i64>::new(), String::new());
    for (block, nth) in itertools::iproduct!(0..END, 0..4) {
        let own =
            if nth > 0 { (0, rng.random_range(0..8)) } else { (rng.random_range(1..12), rng.random_range(0..40)) };
        let (balance, overdraws) = (held.entry(own).or_default(), rng.random_bool(share_overdrawn));
        let change = match rng.random_bool(0.5) {
            _ if *balance < 0 && rng.random_bool(0.9 * f64::from(u8::from(nth > 0))) => 0,
            true => rng.random_range(1..1000),
            false => -((*balance).max(0) / rng.random_range(1..3) + i64::from(overdraws)),
        };
        *balance += change;
        let [from, to] = if change < 0 { [wallet(own.0), STRANGER] } else { [STRANGER, wallet(own.0)] };
        text += &transfer(block, token(own.1), from, to, U256::from(change.unsigned_abs()));
    }
    text
}

fn stakes(count: u8) -> Vec<Ownership> {
    let stake = |nth: u8| match (u64::from(nth) * 230, nth % 4) {
        (block, 1) => owns(wallet(nth), block, None),
        (block, 2) => owns(wallet(nth), 0, Some(block)),
        _ => owns(wallet(nth), 0, None),
    };
    (0..count).map(stake).collect()
}

/// Gives how many negative balances it has seen.
async fn check(trial: &mut Trial) -> u64 {
    let (transfers, end, mut seen) = (naive::transfers(&trial.world.blocks), trial.world.end(), 0);
    for (nth, (name, count)) in [("large", 12), ("small", 4)].into_iter().cycle().take(12).enumerate() {
        let block = if nth < 2 { end - 1 } else { trial.block_below(end) };
        let (first, stakes, subject) = (trial.block_below(block + 1), stakes(count), Subject::Fund(name.into()));
        let (as_of, node) = (trial.world.as_of(block, FundsVersion(1)), &trial.world.nodes[nth % 3]);
        let balances = ready(async || node.holdings(&as_of, &subject).await).await;
        let statement = ready(async || node.statement(&as_of, &subject, first).await).await;
        marks::check_rows(&Naive::new(&stakes, &transfers), block, &balances, &statement);
        trial.check_parts_of(&balances, &as_of, &subject).await;
        trial.check_pages_of(&statement, &as_of, &subject).await;
        seen += balances.warnings.negative_balances;
    }
    seen
}

async fn dirty(seed: u64, builds: bool) -> Trial {
    let trial = Trial::of_world(World::new(seed, &events(seed, 0.02), builds).await, seed);
    let funds = [("large".into(), stakes(12)), ("small".into(), stakes(4))];
    trial.world.ledger.apply(Command::ImportFunds(funds.into())).unwrap();
    trial
}

#[tokio::test(flavor = "multi_thread")]
async fn wallets_below_zero_are_found_in_pieces_in_their_merges_in_gaps_and_after_them() {
    for seed in crate::seeds(130..131) {
        let (mut trial, mut seen) = (dirty(seed, true).await, 0);
        for checkpoints in [24, 2, 2, 2, 2, 10, 6] {
            trial.world.backfill(checkpoints).await;
            seen += check(&mut trial).await;
            trial.world.until_indexed().await;
            seen += check(&mut trial).await;
            trial.lose_an_index_file();
        }
        assert!(seen > 100, "{seen}");
    }
}

/// The busy wallet comes with totals in the gap, so the blocks at which it was below zero there are not seen.
#[tokio::test(flavor = "multi_thread")]
async fn a_later_piece_hides_no_wallet_that_went_below_zero_in_a_gap() {
    let busy = (0..6000).map(|nth| transfer(nth / 4, token(0), STRANGER, wallet(0), U256::ONE));
    let rest = [(1400, wallet(0), STRANGER, 9), (1530, STRANGER, wallet(0), 9), (1600, wallet(0), STRANGER, 5)];
    let rest = rest.map(|(block, from, to, amount)| transfer(block, token(0), from, to, U256::from(amount * 1000)));
    let back = transfer(1601, token(0), STRANGER, wallet(3), U256::from(9000));
    let early = transfer(1300, token(0), wallet(0), STRANGER, U256::from(4000));
    let events: String = busy.chain(rest).chain([early, back]).collect();
    let mut world = World::of_layout(132, &events, true, Layout::Patient).await;
    world.ledger.apply(Command::ImportFunds([("large".into(), stakes(12))].into())).unwrap();
    for checkpoints in [24, 2] {
        world.backfill(checkpoints).await;
        world.until_indexed().await;
    }
    let mut as_of = world.as_of(26 * 64 - 1, FundsVersion(1));
    let sums = &mut std::sync::Arc::make_mut(&mut as_of.view).sums;
    sums.files = sums.files.clone().into_iter().filter(|it| !it.1.region.reaches(corvid::Span::new(0, 1536))).collect();
    let answer = ready(async || world.nodes[0].holdings(&as_of, &Subject::Fund("large".into())).await).await;
    assert_eq!((answer.holdings[0].amount.to_string(), answer.warnings.negative_balances), ("6000".into(), 1));
}

/// A lone wallet's marks come from its own sums.
async fn negative_in_wallets(world: &World, as_of: &AsOf) -> BTreeSet<Asset> {
    let mut all = BTreeSet::new();
    for stake in stakes(12).into_iter().filter(|it| it.covers(as_of.block)) {
        let held = holdings_of(&world.nodes[0], as_of, &Subject::Wallet(stake.wallet)).await;
        all.extend(held.into_iter().filter(|it| it.1.is_negative()).map(|it| it.0));
    }
    all
}

#[tokio::test(flavor = "multi_thread")]
async fn a_rule_that_comes_after_the_sums_finds_its_own_wallets_below_zero() {
    for builds in [true, false] {
        let mut world = dirty(134, builds).await.world;
        for checkpoints in [30, 10] {
            world.backfill(checkpoints).await;
            if builds {
                world.until_indexed().await;
            }
        }
        let mut counts = BTreeSet::new();
        for rule in [TokenRule::Standard, TokenRule::NonFungible, TokenRule::Wrapped] {
            let listed = (0..40).step_by(2).map(|nth| (token(nth), Token { symbol: "T".into(), decimals: 0, rule }));
            world.ledger.apply(Command::ImportTokens(listed.collect())).unwrap();
            for (block, node) in itertools::iproduct!([700, 40 * 64 - 1], &world.nodes) {
                let as_of = world.as_of(block, FundsVersion(1));
                let answer = ready(async || node.holdings(&as_of, &Subject::Fund("large".into())).await).await;
                let due = negative_in_wallets(&world, &as_of).await;
                assert!(answer.holdings.iter().all(|row| row.label.negative == due.contains(&row.asset())));
                assert_eq!(answer.warnings.negative_balances, due.len() as u64, "{rule:?} at {block}");
                counts.insert(due.len());
            }
        }
        assert!(counts.len() > 2, "{counts:?}");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_nodes_first_question_about_a_sound_fund_reads_no_leg_that_its_stored_sums_have() {
    let mut world = World::of_layout(136, &events(136, 0.0), true, Layout::Patient).await;
    let (stakes, subject) = (stakes(12), Subject::Fund("large".into()));
    world.ledger.apply(Command::ImportFunds([("large".into(), stakes.clone())].into())).unwrap();
    for checkpoints in [30, 18] {
        world.backfill(checkpoints).await;
        world.until_indexed().await;
    }
    let (as_of, transfers) = (world.as_of(END - 9, FundsVersion(1)), naive::transfers(&world.blocks));
    // It reads the emitters, which the runs have too.
    holdings_of(&world.nodes[0], &as_of, &Subject::Wallet(STRANGER)).await;
    // Nothing else can be read, and no worker makes it again.
    let (view, mut gone) = (world.view(), world.files_of_runs());
    gone.extend(view.log.segments.values().map(|it| it.events));
    gone.into_iter().for_each(|file| world.lose(file));
    world.drop_runs();
    let as_of = world.as_of(as_of.block, as_of.funds);
    let held = holdings_of(&world.nodes[0], &as_of, &subject).await;
    assert_eq!(held, Naive::new(&stakes, &transfers).holdings(as_of.block));
    ready(async || world.nodes[0].statement(&as_of, &subject, 40 * 64).await).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_wallet_with_more_dips_than_a_question_holds_is_judged_all_the_same() {
    let ids =
        |first: u64| [64, 96 + 32 * 1000, 1000].into_iter().chain(first..first + 1000).chain([1000]).chain([1; 1000]);
    let batch = |first| marks::log(corvid::token::TRANSFER_BATCH, [wallet(0), wallet(3)], &Vec::from_iter(ids(first)));
    let mut world = World::new(140, "", false).await;
    world.ledger.apply(Command::ImportFunds([("small".into(), stakes(4))].into())).unwrap();
    world.backfill(2).await;
    let block = world.sim.blocks(corvid::Span::single(128)).next().unwrap();
    world.follow(vec![crate::echoes::planted(block, vec![(0..17).map(|nth| batch(nth * 1000)).collect()])]).await;
    let (as_of, subject) = (world.as_of(128, FundsVersion(1)), Subject::Fund("small".into()));
    let answer = ready(async || world.nodes[0].holdings(&as_of, &subject).await).await;
    assert_eq!((answer.holdings.len(), answer.warnings.negative_balances), (0, 17_000));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_job_does_not_look_back_through_a_very_busy_wallet_and_questions_still_judge_it() {
    let gift = |nth: u64| {
        let token = Address::left_padding_from(&(nth + 1).to_be_bytes());
        transfer(nth / 8, token, STRANGER, wallet(0), U256::MAX >> 8)
    };
    let first = Address::with_last_byte(1);
    let paid = [first, token(0)].map(|token| transfer(1600, token, wallet(0), wallet(3), U256::ONE));
    let events: String = (0..8000).map(gift).chain(paid).collect();
    let mut world = World::of_layout(142, &events, true, Layout::Patient).await;
    world.ledger.apply(Command::ImportFunds([("large".into(), stakes(12))].into())).unwrap();
    let mut read = Vec::new();
    for checkpoints in [24, 2] {
        world.backfill(checkpoints).await;
        world.until_indexed().await;
        let (as_of, subject) = (world.as_of(world.end() - 1, FundsVersion(1)), Subject::Fund("large".into()));
        let whole = ready(async || world.nodes[0].holdings(&as_of, &subject).await).await;
        assert_eq!(whole.warnings.negative_balances, read.len() as u64);
        world.store.files_read.lock().clear();
        ready(async || world.nodes[0].holding(&as_of, &subject, first.into()).await).await;
        read.push(world.files_of_runs().iter().any(|it| world.store.files_read.lock().contains(it)));
    }
    assert!(read[1], "the job has covered the payment, so it has read the wallet's history");
}
