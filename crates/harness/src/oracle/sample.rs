//! Wallets of no fund and transactions, drawn at random from history, with their answers at its end.

use super::funds::{Address, Funds};
use super::items::ItemTransfer;
use super::tally::Event;
use super::{Asset, fingerprint_of};
use crate::digest::Digest;
use crate::fingerprint::Fingerprint;
use crate::rpc::Position;
use dashu_int::{IBig, UBig};
use foldhash::HashMap;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;
use std::ops::RangeInclusive;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

/// The transfers of a wallet that is kept. A busier one costs by its history, whatever the index.
const TRANSFERS: RangeInclusive<usize> = 20..=300;

/// The rows of [`crate::question::Subject::LastTransfers`].
pub const LAST_TRANSFERS: usize = 100;

#[derive(Debug, Default, PartialEq, Serialize, Deserialize)]
pub(super) struct Sample {
    /// By address: the holdings, and the digest of the last transfers.
    pub wallets: BTreeMap<String, (Fingerprint, Digest)>,
    /// By hash: the digest of the events.
    pub transactions: BTreeMap<String, Digest>,
}

#[derive(Default)]
struct Followed {
    /// Each ERC-20 transfer's position, and its row's digest.
    transfers: Vec<(Position, Digest)>,
    balances: BTreeMap<Asset, IBig>,
}

#[derive(Default)]
pub(super) struct Sampler {
    /// Each with whether it has proved too busy, so that threads do not queue for the busiest wallets' locks.
    wallets: HashMap<Address, (AtomicBool, Box<Mutex<Followed>>)>,
    transactions: HashMap<[u8; 32], Mutex<Digest>>,
}

impl Sampler {
    /// Follows the event's transaction, and its recipient if no fund has that.
    pub fn follow(&mut self, event: &Event<'_>, funds: &Funds) {
        let recipient = event.parties().map(|(_, recipient)| *recipient).filter(|it| !funds.wallets.contains_key(it));
        self.wallets.extend(recipient.map(|wallet| (wallet, Default::default())));
        self.transactions.insert(event.tx_hash.try_into().expect("a hash has 32 bytes"), Mutex::default());
    }

    /// The digest of the transaction's events, if it is followed.
    pub fn transaction(&self, hash: &[u8]) -> Option<&Mutex<Digest>> {
        self.transactions.get(hash)
    }

    pub fn add_transfer(
        &self,
        event: &Event<'_>,
        sender: &Address,
        recipient: &Address,
        mut row: impl FnMut() -> Digest,
    ) {
        self.each_party(sender, recipient, |wallet, sign| {
            wallet.transfers.push((event.position, row()));
            let balance = wallet.balances.entry(Asset { token: *event.contract, id: None }).or_default();
            *balance += IBig::from(UBig::from_be_bytes(event.data)) * sign;
        });
    }

    pub fn add_items(&self, moved: &ItemTransfer<'_>) {
        self.each_party(moved.sender, moved.recipient, |wallet, sign| {
            for (asset, amount) in &moved.items {
                *wallet.balances.entry(asset.clone()).or_default() += IBig::from(amount.clone()) * sign;
            }
        });
    }

    pub fn follows(&self, wallet: &Address) -> bool {
        self.wallets.get(wallet).is_some_and(|(is_too_busy, _)| !is_too_busy.load(Relaxed))
    }

    /// Gives each party that is followed and not yet too busy, with the sign of what it gains.
    fn each_party(&self, sender: &Address, recipient: &Address, mut each: impl FnMut(&mut Followed, i8)) {
        for wallet in [Some(sender), Some(recipient).filter(|&it| it != sender)].into_iter().flatten() {
            if let Some((is_too_busy, followed)) = self.wallets.get(wallet)
                && !is_too_busy.load(Relaxed)
            {
                let mut followed = followed.lock();
                each(&mut followed, i8::from(wallet == recipient) - i8::from(wallet == sender));
                is_too_busy.store(followed.transfers.len() > *TRANSFERS.end(), Relaxed);
            }
        }
    }

    pub fn finish(self) -> Sample {
        let wallets = self.wallets.into_iter().map(|(wallet, (_, followed))| (wallet, followed.into_inner()));
        let wallets = wallets.filter(|(_, followed)| TRANSFERS.contains(&followed.transfers.len()));
        let hex = const_hex::encode_prefixed::<&[u8]>;
        Sample {
            wallets: wallets.map(|(wallet, it)| (const_hex::encode_prefixed(wallet), answers(it))).collect(),
            transactions: self.transactions.iter().map(|(hash, digest)| (hex(hash), *digest.lock())).collect(),
        }
    }
}

fn answers(Followed { mut transfers, balances }: Followed) -> (Fingerprint, Digest) {
    transfers.sort_unstable_by_key(|(position, _)| *position);
    let mut last = Digest::default();
    transfers.iter().rev().take(LAST_TRANSFERS).for_each(|(_, row)| last.add(*row));
    (fingerprint_of(balances.iter().filter(|(_, balance)| !balance.is_zero())), last)
}
