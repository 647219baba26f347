//! Wallets of no fund and transactions, drawn at random before history is read.

use super::funds::Address;
use super::wallet::{Leg, Wallet};
use crate::digest::Digest;
use foldhash::HashMap;
use rayon::prelude::*;
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;

/// A drawn wallet with fewer legs is left out, since it would flatter a benchmark. None has too many.
const LEAST_LEGS: usize = 20;

/// The rows of [`crate::question::Subject::LastTransfers`].
pub const LAST_TRANSFERS: usize = 100;

#[derive(Debug, Default, PartialEq, Serialize, Deserialize)]
pub(super) struct Sample {
    pub wallets: BTreeMap<String, Wallet>,
    /// By hash: the digest of the events.
    pub transactions: BTreeMap<String, Digest>,
}

impl Sample {
    pub fn new(legs: HashMap<Address, Vec<Leg>>, transactions: HashMap<[u8; 32], Digest>) -> Self {
        let wallets = Vec::from_iter(legs).into_par_iter();
        Self {
            wallets: wallets.map(|(wallet, legs)| (const_hex::encode_prefixed(wallet), Wallet::new(legs))).collect(),
            transactions: transactions
                .into_iter()
                .map(|(hash, digest)| (const_hex::encode_prefixed(hash), digest))
                .collect(),
        }
    }

    pub fn drop_quiet_wallets(&mut self) {
        self.wallets.retain(|_, wallet| wallet.legs() >= LEAST_LEGS);
    }
}
