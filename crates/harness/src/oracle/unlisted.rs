//! What a brief oracle follows besides the listed funds and its sample: the busiest wallets, and a giant fund to import later.
//!
//! They have too many legs to keep, so each is added up as a fund is.

use super::funds::Address;
use super::history::History;
use super::{BUSIEST_WALLETS, Detail, Funds, Grid, Oracle};
use anyhow::Result;
use corvid_sim::Simulator;
use rand::{SeedableRng, rngs::StdRng};
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;

/// The giant's name while the chain is read.
const GIANT: &str = "the giant";

#[derive(Debug, Default, PartialEq, Serialize, Deserialize)]
pub(super) struct Unlisted {
    /// By address.
    pub busiest: BTreeMap<String, History>,
    giant: Option<(Vec<Address>, History)>,
}

impl Oracle {
    /// A brief oracle that also follows the busiest wallets of no fund, and a fund of up to `giant` others.
    pub fn of_long_history(
        simulator: &Simulator,
        mut funds: Funds,
        grid: Grid,
        wallets: usize,
        giant: usize,
    ) -> Result<Self> {
        let accounts = simulator.accounts() as usize;
        let in_no_fund = |rank: usize| Some(simulator.account(rank as u64)).filter(|it| !funds.has_wallet(it));
        let busiest = Vec::from_iter((0..accounts).filter_map(in_no_fund).take(BUSIEST_WALLETS));
        let ranks = rand::seq::index::sample(&mut StdRng::seed_from_u64(1), accounts, accounts.min(2 * giant));
        let others = ranks.into_iter().filter_map(in_no_fund).filter(|it| !busiest.contains(it));
        let giant = Vec::from_iter(others.take(giant));
        let busiest = Vec::from_iter(busiest.iter().map(const_hex::encode_prefixed));
        busiest.iter().try_for_each(|wallet| funds.add(wallet, wallet, 0, None))?;
        giant.iter().try_for_each(|wallet| funds.add(GIANT, &const_hex::encode_prefixed(wallet), 0, None))?;

        let mut oracle = Self::from_generator(simulator, funds, grid, Detail::Brief, wallets)?;
        oracle.unlisted = Unlisted {
            busiest: busiest.iter().filter_map(|wallet| oracle.owners.remove_entry(wallet)).collect(),
            giant: oracle.owners.remove(GIANT).map(|history| (giant, history)),
        };
        Ok(oracle)
    }

    /// The giant's wallets, and the right answer about its holdings at the last block.
    pub fn giant(&self) -> Option<(Vec<String>, crate::question::Answer)> {
        let ((wallets, history), block) = (self.unlisted.giant.as_ref()?, self.grid.through);
        let answer = self.certified(block, history.fingerprint(block).to_string())?;
        Some((wallets.iter().map(const_hex::encode_prefixed).collect(), answer))
    }
}
