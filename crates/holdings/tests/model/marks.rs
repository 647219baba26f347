//! Negative balances, and the key of movements.

use crate::cases::{ONE, OTHER_TOKEN, STRANGER, TOKEN, TWO, at, owns, transfer};
use crate::echoes::{Log, planted};
use crate::naive::{Naive, Row};
use crate::{memory, ready, world::World};
use alloy_primitives::{Address, U256};
use corvid::token::{TRANSFER_BATCH, TRANSFER_SINGLE};
use corvid::{Asset, Block, Height, Span};
use holdings::{AsOf, Balances, Cursor, Movement, Statement, Subject};
use itertools::Itertools;
use ledger::Command;

/// For the model's random subjects. Those with the zero address are left to the test below.
pub fn check_rows(naive: &Naive, block: Height, balances: &Balances, statement: &Statement) {
    if naive.stakes.iter().any(|stake| stake.wallet == Address::ZERO) {
        return;
    }
    let mut overdrawn = naive.overdrawn(block);
    assert!(balances.holdings.iter().all(|row| row.label.negative == overdrawn.contains(&row.asset())));
    assert_eq!(balances.warnings.negative_balances, overdrawn.len() as u64);
    overdrawn.extend(statement.from_block.checked_sub(1).into_iter().flat_map(|before| naive.overdrawn(before)));
    overdrawn.extend(naive.carried_below_zero(statement.from_block, block));
    for line in &statement.lines {
        assert_eq!(line.label.negative, overdrawn.contains(&line.asset()), "{line:?}");
    }
    assert_eq!(statement.warnings.negative_balances, overdrawn.len() as u64);
}

/// Which of a whole list's movements are marked, if its subject never has the zero address.
pub fn of_movements(rows: &[Row], naive: &Naive) -> Vec<bool> {
    let transaction = |row: &Row| row.1.map(|place| (row.0, place.0));
    let is_marked = |(nth, row): (usize, &Row)| {
        let rest = rows[nth..].iter().take_while(|it| row.1.is_some() && transaction(it) == transaction(row));
        let last = rest.filter(|it| it.3 == row.3).last().unwrap_or(row);
        row.1.is_none() && naive.carries_below_zero(row) || row.5.is_negative() && last.5.is_negative()
    };
    rows.iter().enumerate().map(is_marked).collect()
}

/// Every row, in pages of `limit`. The pages' counts must add up to the marks.
async fn movements(world: &World, as_of: &AsOf, first: Cursor, limit: usize) -> Vec<Movement> {
    let (mut rows, mut count, mut next) = (Vec::new(), 0, Some(first));
    for node in world.nodes.iter().cycle() {
        let Some(cursor) = next else { break };
        let page = ready(async || node.movements(as_of, &cursor, limit, &memory()).await).await;
        rows.extend(page.movements);
        count += page.warnings.negative_balances;
        next = page.next.map(|text| text.parse().unwrap());
    }
    assert_eq!(count, rows.iter().filter(|row| row.label.negative).count() as u64);
    rows
}

/// `ONE` is at -10 from block 20 until 60, and `TWO` has 500. The zero address is at -600.
#[tokio::test]
async fn a_negative_balance_is_marked_unless_it_has_the_zero_addresss() {
    let events = [
        (5, TOKEN, Address::ZERO, ONE, 100),
        (5, TOKEN, Address::ZERO, TWO, 500),
        (20, TOKEN, ONE, STRANGER, 110),
        (30, OTHER_TOKEN, STRANGER, ONE, 1),
        (60, TOKEN, STRANGER, ONE, 10),
    ];
    let events = events.map(|(block, token, from, to, amount)| transfer(block, token, from, to, U256::from(amount)));
    let mut world = World::new(1, &events.concat(), true).await;
    let funds = [
        ("one", vec![owns(ONE, 0, None)]),
        ("both", vec![owns(ONE, 0, None), owns(TWO, 0, None)]),
        ("joining", vec![owns(ONE, 30, None), owns(TWO, 0, None)]),
        ("leaving", vec![owns(ONE, 0, Some(30)), owns(TWO, 0, Some(50))]),
        ("arriving", vec![owns(ONE, 30, None), owns(TWO, 25, None)]),
        ("together", vec![owns(ONE, 30, Some(50)), owns(TWO, 30, Some(50))]),
        ("minting", vec![owns(Address::ZERO, 0, Some(40)), owns(ONE, 0, None)]),
    ];
    world.ledger.apply(Command::ImportFunds(funds.map(|(name, all)| (name.into(), all)).into())).unwrap();
    world.backfill(2).await;
    let (node, fund) = (&world.nodes[0], |name: &str| Subject::Fund(name.into()));

    for (subject, block, expected) in [
        (fund("one"), 19, 0),
        (fund("one"), 20, 1),
        (fund("one"), 60, 0),
        (Subject::Wallet(ONE), 59, 1),
        (Subject::Wallet(Address::ZERO), 10, 0),
        (fund("both"), 19, 0),
        (fund("both"), 60, 0),
        (fund("both"), 20, 1),
        (fund("joining"), 29, 0),
        (fund("joining"), 30, 1),
        (fund("minting"), 19, 0),
        (fund("minting"), 39, 1),
        (fund("minting"), 40, 1),
    ] {
        let as_of = at(&world, block);
        let whole = ready(async || node.holdings(&as_of, &subject).await).await;
        let one = ready(async || node.holding(&as_of, &subject, TOKEN.into()).await).await;
        for Balances { holdings, warnings } in [whole, one] {
            let marked = holdings.iter().filter(|row| row.label.negative).count() as u64;
            assert_eq!([marked, warnings.negative_balances], [expected; 2], "{subject:?} at {block}");
        }
    }

    for name in ["both", "minting"] {
        let as_of = at(&world, 30);
        let first = Cursor::first_by_wallet(&as_of, name.into(), Some(TOKEN.into()));
        let page = ready(async || node.holdings_by_wallet(&as_of, &first, 100).await).await;
        let marked = page.holdings.iter().filter(|row| row.holding.label.negative).map(|row| row.wallet);
        assert_eq!((marked.collect_vec(), page.warnings.negative_balances), (vec![ONE], 1), "{name}");
    }

    for (name, first, last, is_marked, rows) in [
        ("one", 0, 19, false, &[false][..]),
        ("one", 0, 30, true, &[false, true]),
        ("one", 30, 70, true, &[false]),
        ("one", 0, 70, false, &[false, true, false]),
        ("joining", 10, 70, true, &[true, false]),
        ("leaving", 10, 70, true, &[false, true, false]),
        ("leaving", 31, 70, false, &[false]),
        ("arriving", 10, 70, true, &[false, true, false]),
        ("arriving", 10, 29, false, &[false]),
        ("together", 10, 70, true, &[true, true]),
        ("both", 0, 70, false, &[false; 4]),
        ("both", 60, 70, true, &[false]),
        ("both", 10, 59, true, &[false]),
        ("minting", 10, 39, true, &[false]),
        ("minting", 10, 70, false, &[false, false, false]),
        ("minting", 10, 40, true, &[false, false]),
    ] {
        let (as_of, what) = (at(&world, last), format!("{name} from {first} through {last}"));
        let found = ready(async || node.statement_of_token(&as_of, &fund(name), first, TOKEN.into()).await).await;
        assert_eq!(
            (found.lines[0].label.negative, found.warnings.negative_balances),
            (is_marked, is_marked.into()),
            "{what}"
        );
        let listed =
            movements(&world, &as_of, Cursor::first(&as_of, Some(fund(name)), first, Some(TOKEN.into())), 1).await;
        assert_eq!(listed.iter().map(|row| row.label.negative).collect_vec(), rows, "{what}");
    }
}

/// The fund has `ONE`, and `TWO` for block 140 alone. Block 130 has the transactions.
async fn with_transactions(transactions: Vec<Vec<Log>>) -> World {
    let mut world = World::new(2, "", true).await;
    let funds = [("oak".into(), vec![owns(ONE, 0, None), owns(TWO, 140, Some(141))])];
    world.ledger.apply(Command::ImportFunds(funds.into())).unwrap();
    world.backfill(2).await;
    let plant = |block: Block| if block.header.height == 130 { planted(block, transactions.clone()) } else { block };
    world.follow(world.sim.blocks(Span::new(128, 150)).map(plant).collect()).await;
    world
}

pub fn log(topic0: [u8; 32], [from, to]: [Address; 2], data: &[u64]) -> Log {
    ([topic0, [0; 32], from.into_word().0, to.into_word().0], data.into())
}

async fn of_oak(world: &World, (first, last): (Height, Height), only: Option<Asset>, limit: usize) -> Vec<Movement> {
    let as_of = at(world, last);
    movements(world, &as_of, Cursor::first(&as_of, Some(Subject::Fund("oak".into())), first, only), limit).await
}

#[tokio::test]
async fn a_dip_below_zero_is_marked_only_if_it_outlasts_its_transaction() {
    let [paid, received] =
        [[ONE, STRANGER], [STRANGER, ONE]].map(|parties| move |id| log(TRANSFER_SINGLE, parties, &[id, 1]));
    let world = with_transactions(vec![vec![paid(1), paid(2), received(1)], vec![received(2)]]).await;
    for limit in 1..=4 {
        let marks = of_oak(&world, (0, 149), None, limit).await.iter().map(|row| row.label.negative).collect_vec();
        assert_eq!(marks, [false, true, false, false], "in pages of {limit}");
    }
}

#[tokio::test]
async fn each_movement_has_one_key_of_its_own_in_every_list() {
    let batch = |to| log(TRANSFER_BATCH, [Address::ZERO, to], &[64, 192, 3, 7, 8, 7, 3, 1, 1, 1]);
    let world = with_transactions(vec![vec![batch(TWO), batch(ONE)]]).await;
    let ids = |rows: Vec<Movement>| rows.into_iter().map(|row| row.movement_id).collect_vec();
    let token = of_oak(&world, (0, 149), None, 1).await[0].token;
    let carried = ["140-joined", "141-left"].map(|kind| [7, 8].map(|id| format!("{kind}-{token:#x}-{id}")));
    let all = [&[0, 1, 2].map(|nth| format!("130-0-1-{nth}"))[..], carried.as_flattened()].concat();
    for limit in [1, 2, 100] {
        assert_eq!(ids(of_oak(&world, (0, 149), None, limit).await), all);
        assert_eq!(ids(of_oak(&world, (130, 140), None, limit).await), all[..5]);
        assert_eq!(ids(of_oak(&world, (141, 141), None, limit).await), all[5..]);
        let of_item = of_oak(&world, (0, 149), Some(Asset::item(token, U256::from(7))), limit).await;
        assert_eq!(ids(of_item), [0, 2, 3, 5].map(|nth| all[nth].clone()));
    }
}

#[tokio::test]
async fn known_issue_wallets_that_leave_together_with_a_sum_of_zero_have_no_movement_to_mark() {
    let mut world = World::new(1, &transfer(5, TOKEN, ONE, TWO, U256::from(400)), true).await;
    let stakes = vec![owns(ONE, 0, Some(30)), owns(TWO, 0, Some(30))];
    world.ledger.apply(Command::ImportFunds([("oak".into(), stakes)].into())).unwrap();
    world.backfill(2).await;
    let (as_of, oak) = (at(&world, 40), Subject::Fund("oak".into()));
    let statement = ready(async || world.nodes[0].statement(&as_of, &oak, 10).await).await;
    assert_eq!(statement.warnings.negative_balances, 1);
    assert_eq!(of_oak(&world, (10, 40), None, 10).await, [], "it has been mended, so its known issue can go");
}
