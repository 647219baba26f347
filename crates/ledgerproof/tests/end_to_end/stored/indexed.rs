//! Brings a small cluster's index by account to have what otherwise only a large one's has.

use super::recorded;
use crate::breaks::{CASH, OAK, address};
use anyhow::Result;
use corvid::B256;
use corvid::token::{TRANSFER, TRANSFER_BATCH};
use harness::chain::Site;
use harness::wait::{require, until};
use ledger::accounts::Family;
use serde_json::json;

/// It gets so many transfers and items that its run saves its sums of both, and its fund's tree has several leaves.
pub const BUSY: u64 = 0xc << 40;
/// It has sent all that without having it, so its balances are negative.
pub const DEBTOR: u64 = 0xd << 40;
/// `OAK` has 1,000 of each from block 10 on.
pub const OAKS_TOKENS: [u64; 3] = [CASH, CASH + 1, CASH + 2];
const ITEMS: u64 = CASH + 3;

/// The lines of a profile's `extra_events`, all in the first segment.
pub fn extra_events() -> String {
    let word = |number: u64| format!("{number:064x}");
    let log = |block: u64, token: u64, topic0: [u8; 32], parties: &[u64], data: &[u64]| {
        let parties = parties.iter().map(|&party| format!("0x{}", word(party)));
        let topics = Vec::from_iter([B256::new(topic0).to_string()].into_iter().chain(parties));
        let data = format!("0x{}", String::from_iter(data.iter().copied().map(word)));
        format!("{}\n", json!({"block": block, "address": address(token), "topics": topics, "data": data}))
    };
    let amount = |nth: u64| (nth + 1).wrapping_mul(0x9e37_79b9_7f4a_7c15);
    let transfer = |nth: u64| log(1 + nth / 72, CASH, TRANSFER, &[DEBTOR, BUSY], &[amount(nth)]);
    let batch = |nth: u64| {
        let (ids, amounts) = ((0..100).map(|id| id % 8), (0..100).map(|id| amount(id + nth) >> 32));
        let data = Vec::from_iter([64, 64 + 32 * 101, 100].into_iter().chain(ids).chain([100]).chain(amounts));
        log(1 + nth, ITEMS, TRANSFER_BATCH, &[DEBTOR, DEBTOR, BUSY], &data)
    };
    let gifts = OAKS_TOKENS.map(|token| log(10, token, TRANSFER, &[DEBTOR, OAK], &[1000]));
    gifts.into_iter().chain((0..4400).map(transfer)).chain((0..44).map(batch)).collect()
}

/// Rows of `fund,wallet`. The large fund has enough for stored sums.
pub fn funds() -> String {
    let large = (0..20).map(|nth| format!("large,{}\n", address(BUSY + nth)));
    format!("small,{}\n{}", address(OAK), String::from_iter(large))
}

/// Nothing is lost here, so a run goes only by a merge.
pub async fn until_runs_merge(site: &Site) -> Result<()> {
    let seen = parking_lot::Mutex::new([Vec::new(), Vec::new()]);
    let have_merged = || async {
        let (state, mut seen) = (recorded(site).await?, seen.lock());
        let legs = state.accounts.of(Family::Balances);
        let now = [Vec::from_iter(state.locator.by_id.keys().copied()), Vec::from_iter(legs.by_id.keys().copied())];
        seen.iter_mut().zip(&now).for_each(|(seen, now)| seen.extend(now.iter().copied()));
        let has_lost_one = |(seen, now): (&Vec<_>, &Vec<_>)| seen.iter().any(|id| !now.contains(id));
        require(seen.iter().zip(&now).all(has_lost_one), "an index still has every run")
    };
    until("a merge in each index", have_merged).await
}
