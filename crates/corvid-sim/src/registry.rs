//! The lists that an auditor brings: which funds own which wallets, and what tokens are called.

use crate::{
    Profile,
    generator::{
        flows,
        population::{Population, Role},
    },
    random::{Rng, Stream},
};
use anyhow::{Result, ensure};
use corvid::{Address, Height};
use std::collections::HashSet;

/// One wallet in this many is bought, sold or passed between funds during history.
const CHANGES_HANDS_ONE_IN: u64 = 25;
/// Only the most used tokens have a listing, as on a real chain.
const LISTED_TOKENS: u64 = 5000;
/// Keeps the funds file under a gigabyte.
const MAX_WALLETS: u64 = 10_000_000;

/// The wallets of each fund but the last, which has a single dormant one.
pub fn fund_sizes(profile: &Profile) -> Result<Vec<u64>> {
    let size = |rank: u64| profile.largest_fund_wallets() as f64 / libm::pow(rank as f64, profile.fund_skew);
    let sizes: Vec<_> =
        (1..profile.funds.max(2)).take(profile.funds as usize).map(|rank| (size(rank) as u64).max(1)).collect();
    let (wallets, most) = (sizes.iter().sum::<u64>(), MAX_WALLETS.min(profile.account_count() / 2));
    ensure!(
        wallets <= most,
        "funds would own {wallets} wallets, over {most}: raise accounts, or lower funds or largest_fund"
    );
    Ok(sizes)
}

/// Distinct account ranks in random order, which together see about `fund_share` of the traffic if they can.
fn choose_wallets(profile: &Profile, population: &Population, count: u64, rng: &mut Rng) -> Vec<u64> {
    let regular_share = 1.0 - profile.hot_share - profile.one_off_share;
    let traffic = |rank: u64| {
        let hot = if rank < profile.hot_accounts { profile.hot_share / profile.hot_accounts as f64 } else { 0.0 };
        hot + regular_share * population.accounts.probability(rank)
    };
    let mut budget = profile.fund_share - regular_share * count as f64 / profile.account_count() as f64;
    let (mut seen, mut ranks) = (HashSet::new(), Vec::new());
    let mut busy = 1;
    while (ranks.len() as u64) < count {
        let affordable = traffic(busy) <= budget && !seen.contains(&busy) && busy < profile.account_count();
        let rank = if affordable { busy } else { rng.below(profile.account_count()) };
        if seen.insert(rank) {
            budget -= if affordable { traffic(rank) } else { 0.0 };
            ranks.push(rank);
            let (last, other) = (ranks.len() - 1, rng.below(ranks.len() as u64) as usize);
            ranks.swap(last, other);
        }
        busy = population.accounts.rank(rng.word());
    }
    ranks
}

pub fn funds_csv(profile: &Profile, population: &Population, sizes: &[u64]) -> String {
    let rng = &mut Rng::new(profile.seed, Stream::Funds);
    let mut ranks = choose_wallets(profile, population, sizes.iter().sum(), rng).into_iter();
    let mut csv = String::from("fund,wallet,from_block,to_block\n");
    let mut row = |fund: u64, wallet: [u8; 20], from: Height, to: Option<Height>| {
        let to = to.map(|to| to.to_string()).unwrap_or_default();
        csv += &format!("fund-{:04},{:#x},{from},{to}\n", fund + 1, Address::from(wallet));
    };
    let funds = sizes.len() as u64;
    for (fund, &size) in (0..).zip(sizes) {
        for (index, rank) in ranks.by_ref().take(size as usize).enumerate() {
            let wallet = population.address(Role::Account, rank);
            let block = 1 + rng.below(profile.history_blocks - 1);
            // A fund keeps its first wallet throughout, so that it exists at every block.
            match rng.below(3 * CHANGES_HANDS_ONE_IN) {
                0 if index > 0 => row(fund, wallet, block, None),
                1 if index > 0 => row(fund, wallet, 0, Some(block)),
                2 if index > 0 && funds > 1 => {
                    row(fund, wallet, 0, Some(block));
                    row((fund + 1) % funds, wallet, block, None);
                }
                _ => row(fund, wallet, 0, None),
            }
        }
    }
    if profile.funds > funds {
        row(funds, population.address(Role::Dormant, 0), 0, None);
    }
    csv
}

pub fn tokens_csv(profile: &Profile, population: &Population) -> String {
    let row = |rank: u64| {
        let token = Address::from(population.address(Role::Token, rank));
        format!("{token:#x},TK{},{}\n", rank + 1, flows::decimals(rank))
    };
    "token,symbol,decimals\n".to_owned()
        + &(0..profile.contract_count().min(LISTED_TOKENS)).map(row).collect::<String>()
}
