//! Wallets of no fund and transactions, drawn at random before history is read.

use super::Asset;
use super::funds::Address;
use super::tally::Event;
use super::wallet::{Leg, Wallet};
use crate::digest::Digest;
use crate::fingerprint::Fingerprint;
use crate::lists::Side;
use dashu_int::UBig;
use foldhash::HashMap;
use parking_lot::Mutex;
use rayon::prelude::*;
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;

/// A wallet with fewer legs is left out, since it would flatter a benchmark. None has too many.
const LEAST_LEGS: usize = 20;

/// The rows of [`crate::question::Subject::LastTransfers`].
pub const LAST_TRANSFERS: usize = 100;

#[derive(Debug, Default, PartialEq, Serialize, Deserialize)]
pub(super) struct Sample {
    pub wallets: BTreeMap<String, Wallet>,
    /// By hash: the digest of the events.
    pub transactions: BTreeMap<String, Digest>,
}

#[derive(Default)]
pub(super) struct Sampler {
    wallets: HashMap<Address, Mutex<Vec<Leg>>>,
    transactions: HashMap<[u8; 32], Mutex<Digest>>,
}

impl Sampler {
    pub fn follow_wallet(&mut self, wallet: Address) {
        self.wallets.insert(wallet, Mutex::default());
    }

    pub fn follow_transaction(&mut self, hash: [u8; 32]) {
        self.transactions.insert(hash, Mutex::default());
    }

    /// The digest of the transaction's events, if it is followed.
    pub fn transaction(&self, hash: &[u8]) -> Option<&Mutex<Digest>> {
        self.transactions.get(hash)
    }

    pub fn follows(&self, wallet: &Address) -> bool {
        self.wallets.contains_key(wallet)
    }

    pub fn add(&self, event: &Event<'_>, [sender, recipient]: [&Address; 2], asset: &Asset, amount: &UBig) {
        let sides: &[_] = if sender == recipient {
            &[(sender, Side::Internal)]
        } else {
            &[(sender, Side::Out), (recipient, Side::In)]
        };
        for &(wallet, side) in sides {
            let Some(legs) = self.wallets.get(wallet) else { continue };
            let row = event.leg_digest([sender, recipient], asset, amount);
            let amount = Fingerprint::of(&asset.token, asset.id.as_ref(), amount);
            legs.lock().push(Leg { position: event.position, asset: asset.clone(), side, amount, row });
        }
    }

    pub fn finish(self) -> Sample {
        let wallets = self.wallets.into_iter().map(|(wallet, legs)| (wallet, legs.into_inner()));
        let wallets = Vec::from_iter(wallets.filter(|(_, legs)| legs.len() >= LEAST_LEGS));
        let hex = const_hex::encode_prefixed::<&[u8]>;
        Sample {
            wallets: wallets
                .into_par_iter()
                .map(|(it, legs)| (const_hex::encode_prefixed(it), Wallet::new(legs)))
                .collect(),
            transactions: self.transactions.iter().map(|(hash, digest)| (hex(hash), *digest.lock())).collect(),
        }
    }
}
