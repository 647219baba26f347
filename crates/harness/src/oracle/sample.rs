//! Wallets of no fund and transactions, drawn at random from history, with their answers at its end.

use super::funds::{Address, Funds};
use super::tally::Event;
use crate::digest::Digest;
use crate::rpc::Position;
use dashu_int::{IBig, UBig};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, HashMap};
use std::ops::RangeInclusive;

/// The transfers of a wallet that is kept. A busier one costs by its history, whatever the index.
const TRANSFERS: RangeInclusive<usize> = 20..=300;

/// The rows of [`crate::question::Subject::LastTransfers`].
pub const LAST_TRANSFERS: usize = 100;

#[derive(Debug, Default, PartialEq, Serialize, Deserialize)]
pub(super) struct Sample {
    /// By address: the digests of the holdings, and of the last transfers.
    pub wallets: BTreeMap<String, (Digest, Digest)>,
    /// By hash: the digest of the events.
    pub transactions: BTreeMap<String, Digest>,
}

/// A transfer's position, its row's digest, its token, and what it adds to the balance.
type Leg = (Position, Digest, Address, IBig);

#[derive(Default)]
pub(super) struct Sampler {
    wallets: HashMap<Address, Mutex<Vec<Leg>>>,
    transactions: HashMap<[u8; 32], Mutex<Digest>>,
}

impl Sampler {
    /// Follows the event's transaction, and its recipient if no fund has that.
    pub fn follow(&mut self, event: &Event<'_>, funds: &Funds) {
        let recipient = event.parties().map(|(_, recipient)| *recipient).filter(|it| !funds.wallets.contains_key(it));
        self.wallets.extend(recipient.map(|wallet| (wallet, Mutex::default())));
        self.transactions.insert(event.tx_hash.try_into().expect("a hash has 32 bytes"), Mutex::default());
    }

    pub fn add_event(&self, event: &Event<'_>, row: Digest) {
        if let Some(digest) = self.transactions.get(event.tx_hash) {
            digest.lock().add(row);
        }
    }

    pub fn add_transfer(&self, event: &Event<'_>, sender: &Address, recipient: &Address, row: Digest) {
        for wallet in [Some(sender), Some(recipient).filter(|&it| it != sender)].into_iter().flatten() {
            if let Some(mut legs) = self.wallets.get(wallet).map(Mutex::lock).filter(|it| it.len() <= *TRANSFERS.end())
            {
                let sign = i8::from(wallet == recipient) - i8::from(wallet == sender);
                legs.push((event.position, row, *event.contract, IBig::from(UBig::from_be_bytes(event.data)) * sign));
            }
        }
    }

    pub fn finish(self) -> Sample {
        let wallets = self.wallets.into_iter().map(|(wallet, legs)| (wallet, legs.into_inner()));
        let wallets = wallets.filter(|(_, legs)| TRANSFERS.contains(&legs.len()));
        let hex = const_hex::encode_prefixed::<&[u8]>;
        Sample {
            wallets: wallets.map(|(wallet, legs)| (const_hex::encode_prefixed(wallet), answers(legs))).collect(),
            transactions: self.transactions.iter().map(|(hash, digest)| (hex(hash), *digest.lock())).collect(),
        }
    }
}

fn answers(mut legs: Vec<Leg>) -> (Digest, Digest) {
    legs.sort_unstable_by_key(|(position, ..)| *position);
    let (mut balances, mut last) = (BTreeMap::<_, IBig>::new(), Digest::default());
    legs.iter().for_each(|(.., token, change)| *balances.entry(token).or_default() += change);
    legs.iter().rev().take(LAST_TRANSFERS).for_each(|(_, row, ..)| last.add(*row));
    let balances = balances.into_iter().filter(|(_, balance)| !balance.is_zero());
    (Digest::of_holdings(balances.map(|(token, balance)| (token, balance.to_string()))), last)
}
