//! Wallets that count for very many funds.

use crate::cases::{owns, transfer};
use crate::naive::{self, Naive};
use crate::{Trial, ready, world::World};
use alloy_primitives::{Address, U256};
use holdings::{Books, Subject};
use ledger::{Command, FundsVersion};

const BUSY: Address = Address::repeat_byte(1);
const QUIET: Address = Address::repeat_byte(2);

/// Each wallet has 720 claims. The quiet one fits in any segment's share of a patch, but not in that of many segments at once.
#[tokio::test(flavor = "multi_thread")]
async fn only_the_funds_that_share_a_busy_wallet_are_left_out_and_all_are_answered() {
    let pay = |block, wallet, count: u8| {
        let one = |nth| transfer(block, Address::repeat_byte(0xa0 + nth % 4), Address::ZERO, wallet, U256::from(nth));
        (0..count).map(one).collect::<String>()
    };
    let busy = (70..76).map(|block| pay(block, BUSY, 200));
    let events: String = busy.chain((0..14).map(|nth| pay(nth * 64 + 20, QUIET, 170))).collect();
    let mut trial = Trial::of_world(World::new(2, &events, true).await, 2);
    trial.world.backfill(16).await;
    trial.world.until_folded().await;

    let stakes = |wallet| Vec::from_iter((0..30).map(|nth| owns(wallet, 900 + 4 * nth, Some(902 + 4 * nth))));
    let funds =
        (0..24).flat_map(|nth| [(format!("busy-{nth}"), stakes(BUSY)), (format!("quiet-{nth}"), stakes(QUIET))]);
    trial.world.ledger.apply(Command::ImportFunds(funds.collect())).unwrap();
    trial.world.until_folded().await;
    let as_of = trial.world.as_of(1017, FundsVersion(1));
    for (name, since) in as_of.view.funds.names(as_of.funds) {
        assert_eq!(as_of.view.left_out.has(name, since), name.starts_with("busy"), "{name}");
    }

    let transfers = naive::transfers(&trial.world.blocks);
    for (name, wallet) in [("busy-3", BUSY), ("quiet-3", QUIET)] {
        let stakes = stakes(wallet);
        let naive = Naive::new(&stakes, &transfers);
        assert_eq!(naive.holdings(as_of.block).len(), 4);
        trial.check_subject(&as_of, &Subject::Fund(name.into()), &naive).await;
    }
    trial.check_reconciliation(&as_of, &transfers).await;

    // A batch of these alone is too much to sum at once.
    let held = Vec::from_iter(Naive::new(&stakes(BUSY), &transfers).holdings(as_of.block));
    let books = Books { funds: (0..24).map(|nth| (format!("busy-{nth}"), held.clone())).collect() };
    let report = ready(async || trial.world.nodes[1].reconcile(&as_of, books.clone(), &crate::memory()).await).await;
    assert_eq!((report.matched, report.breaks), (24 * 4, Vec::new()));
}
