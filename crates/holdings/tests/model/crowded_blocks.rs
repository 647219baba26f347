//! Blocks in which one wallet has more movements than a page holds.

use crate::cases::{ONE, STRANGER, TOKEN, transfer};
use crate::world::World;
use crate::{memory, ready};
use alloy_primitives::U256;
use futures::TryStreamExt;
use holdings::{AsOf, Cursor, HoldingsError, MAX_PAGE_ROWS, MOVEMENT_BYTES, Movement, Subject};
use ledger::FundsVersion;
use std::sync::atomic::Ordering::Relaxed;

/// In each of two blocks.
const ROWS: usize = 3 * MAX_PAGE_ROWS + 7;

async fn crowded() -> (World, AsOf, Cursor) {
    let events = [10, 11].map(|block| transfer(block, TOKEN, STRANGER, ONE, U256::ONE).repeat(ROWS));
    let mut world = World::new(1, &events.concat(), false).await;
    world.backfill(2).await;
    let as_of = world.as_of(100, FundsVersion(0));
    let first = Cursor::first(&as_of, Some(Subject::Wallet(ONE)), 0, None);
    ready(async || world.nodes[0].movements(&as_of, &first, 10, &memory()).await).await;
    (world, as_of, first)
}

#[tokio::test]
async fn a_short_page_is_charged_for_all_of_its_block_and_not_for_the_next() {
    let (world, as_of, first) = crowded().await;
    let page = async |cursor: &Cursor, rows| {
        let memory = admission::Budget::new("memory", rows * MOVEMENT_BYTES).account("ann");
        world.nodes[0].movements(&as_of, cursor, 10, &memory).await
    };
    assert!(matches!(page(&first, ROWS - 1).await, Err(HoldingsError::Limit(_))));
    let second = page(&first, ROWS).await.unwrap().next.unwrap().parse().unwrap();
    assert_eq!(page(&second, ROWS).await.unwrap().movements[9].balance.to_string(), "20");
}

#[tokio::test]
async fn a_whole_list_reads_each_block_once() {
    let (world, as_of, first) = crowded().await;
    let reads = || world.store.reads.swap(0, Relaxed);
    reads();
    world.nodes[0].movements(&as_of, &first, MAX_PAGE_ROWS, &memory()).await.unwrap();
    let (of_a_page, balances) =
        (reads(), |rows: &[Movement]| Vec::from_iter(rows.iter().map(|it| it.balance.to_string())));
    let parts: Vec<_> =
        world.nodes[0].clone().all_movements(as_of, first, memory(), balances).try_collect().await.unwrap();
    assert!(parts.iter().all(|part| part.len() <= MAX_PAGE_ROWS));
    assert!(parts.concat().into_iter().eq((1..=2 * ROWS).map(|it| it.to_string())));
    let of_all = reads();
    assert!(of_all < 4 * of_a_page, "{of_all} reads, where a page takes {of_a_page}");
}
