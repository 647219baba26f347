//! The right answers, worked out from the chain alone with none of the product's decoding, storage or query code.

mod funds;
mod history;
mod items;
mod pages;
mod part;
mod read;
mod sample;
mod tally;
mod unlisted;
mod wallet;

pub use funds::Funds;
pub use items::Asset;
pub use read::BUSIEST_WALLETS;
pub use sample::LAST_TRANSFERS;
pub use tally::TRANSFER_TOPIC;

use crate::digest::Digest;
use crate::fingerprint::Fingerprint;
use crate::lists::PAGE_ROWS;
use crate::question::{Answer, Subject, describe_sum};
use anyhow::{Context, Result};
use dashu_int::{IBig, UBig};
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;
use std::path::Path;

/// The first bytes of a saved oracle.
const FILE_VERSION: &[u8] = b"ledgerproof oracle 6\n";

/// The blocks at which an oracle knows the answers: the last of each `every` blocks, and `through`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Grid {
    pub through: u64,
    pub every: u64,
}

impl Grid {
    pub fn every_block(through: u64) -> Self {
        Self { through, every: 1 }
    }

    /// About `marks` of so many blocks. An odd step keeps them off the checkpoints, where an index would have them ready.
    pub fn spread(blocks: u64, marks: u64) -> Self {
        Self { through: blocks - 1, every: (blocks / marks.max(1)) | 1 }
    }

    /// The first mark at or above a block.
    pub fn mark_from(self, block: u64) -> Option<u64> {
        (block <= self.through).then(|| self.through.min((block + 1).next_multiple_of(self.every) - 1))
    }
}

/// Running totals from block 0.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
struct Mark {
    hash: [u8; 32],
    blocks: Digest,
    events: Digest,
    transfers: Digest,
    amount: UBig,
}

impl Mark {
    fn add(&mut self, other: &Self) {
        self.blocks.add(other.blocks);
        self.events.add(other.events);
        self.transfers.add(other.transfers);
        self.amount += &other.amount;
    }
}

/// How much an oracle keeps.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, clap::ValueEnum)]
pub enum Detail {
    Full,
    /// Judges holdings, counts, sums and its sample, in little time and memory. It can list no balance, and judges no span's rows.
    Brief,
}

#[derive(Debug, PartialEq, Serialize, Deserialize)]
pub struct Oracle {
    grid: Grid,
    detail: Detail,
    marks: BTreeMap<u64, Mark>,
    owners: BTreeMap<String, history::History>,
    sample: sample::Sample,
    unlisted: unlisted::Unlisted,
    #[serde(skip)]
    pages: pages::Pages,
}

impl Oracle {
    pub fn grid(&self) -> Grid {
        self.grid
    }

    pub fn detail(&self) -> Detail {
        self.detail
    }

    /// The canonical block's hash.
    pub fn hash(&self, block: u64) -> Option<String> {
        self.marks.get(&block).map(|mark| const_hex::encode_prefixed(mark.hash))
    }

    /// The number of events up to and including a block.
    pub fn events(&self, block: u64) -> Option<u64> {
        self.marks.get(&block).map(|mark| mark.events.rows)
    }

    pub fn owners(&self) -> Vec<String> {
        self.owners.keys().cloned().collect()
    }

    /// Wallets of no fund whose answers it knows, with the busiest last.
    pub fn sampled_wallets(&self) -> Vec<String> {
        let mut wallets = Vec::from_iter(self.sample.wallets.keys().cloned());
        wallets.sort_by_cached_key(|wallet| self.legs(wallet));
        wallets
    }

    /// How many movements a sampled wallet has in all.
    pub fn legs(&self, wallet: &str) -> Option<usize> {
        self.sample.wallets.get(wallet).map(wallet::Wallet::legs)
    }

    /// The right answer at the last block, about the holdings of a fund that always owned these sampled wallets.
    pub fn answer_for_new_fund(&self, wallets: &[String]) -> Option<Answer> {
        let block = self.grid.through;
        let holdings = |wallet| Some(self.sample.wallets.get(wallet)?.balances(block).sum::<Fingerprint>());
        self.certified(block, wallets.iter().map(holdings).sum::<Option<Fingerprint>>()?.to_string())
    }

    /// So many marks, in order, between which history has about equally many events. Most of its blocks are nearly empty.
    pub fn marks_by_events(&self, count: u64) -> Vec<u64> {
        let marks = Vec::from_iter(self.marks.iter().map(|(&block, mark)| (block, mark.events.rows)));
        let events = marks.last().map_or(0, |last| last.1);
        (1..=count).map(|nth| marks[marks.partition_point(|mark| mark.1 * count < events * nth)].0).collect()
    }

    pub fn sampled_transactions(&self) -> Vec<String> {
        self.sample.transactions.keys().cloned().collect()
    }

    /// No answer about the owner at this block has more rows. A full oracle gives their exact number.
    pub fn most_rows(&self, owner: &str, block: u64) -> Option<usize> {
        self.history(owner, block).map(|history| history.most_rows(block))
    }

    pub fn largest_owner(&self) -> Option<&str> {
        self.owners.keys().map(String::as_str).max_by_key(|owner| self.most_rows(owner, self.grid.through))
    }

    /// The balances that are not zero, by asset.
    pub fn holdings(&self, owner: &str, block: u64) -> Option<impl Iterator<Item = (&Asset, &IBig)>> {
        self.history(owner, block).filter(|_| self.detail == Detail::Full).map(|history| history.balances(block))
    }

    fn history(&self, owner: &str, block: u64) -> Option<&history::History> {
        self.owners.get(Funds::original(owner)).filter(|_| self.marks.contains_key(&block))
    }

    /// From now on it expects funds' holdings without their items.
    pub fn drop_items(&mut self) {
        self.owners.values_mut().for_each(history::History::drop_items);
    }

    /// The summary of the right answer at a block, or `None` if that is off the grid.
    pub fn expect(&self, subject: &Subject, block: u64) -> Option<String> {
        let (last, genesis) = (self.marks.get(&block)?, Mark::default());
        let before = |from: u64| match from.min(block + 1) {
            0 => Some(&genesis),
            from => self.marks.get(&(from - 1)),
        };
        let (wallets, at_end) = (&self.sample.wallets, Some(&self.sample).filter(|_| block == self.grid.through));
        let learnt = |name: &String| self.pages.get(&(name.clone(), block)).map(Fingerprint::to_string);
        Some(match *subject {
            Subject::Wallet { ref wallet } if !wallets.contains_key(wallet) => learnt(wallet)?,
            Subject::FirstHoldings { ref owner } if self.detail == Detail::Brief => learnt(owner)?,
            Subject::Wallet { ref wallet } => {
                wallets.get(wallet)?.balances(block).take(PAGE_ROWS).sum::<Fingerprint>().to_string()
            }
            Subject::Statement { ref wallet, from } => wallets.get(wallet)?.statement(from, block).to_string(),
            Subject::Movements { ref wallet, from } => wallets.get(wallet)?.movements(from, block).to_string(),
            Subject::LastTransfers { ref wallet } => at_end?.wallets.get(wallet)?.last_transfers.to_string(),
            Subject::Transaction { ref hash } => at_end?.transactions.get(hash)?.to_string(),
            Subject::FirstHoldings { ref owner } => {
                fingerprint_of(self.holdings(owner, block)?.take(PAGE_ROWS)).to_string()
            }
            Subject::Holdings { ref owner } => self.history(owner, block)?.fingerprint(block).to_string(),
            Subject::Events { .. } | Subject::Transfers { .. } | Subject::Blocks { .. }
                if self.detail == Detail::Brief =>
            {
                return None;
            }
            Subject::Events { from } => last.events.minus(before(from)?.events).to_string(),
            Subject::Transfers { from } => last.transfers.minus(before(from)?.transfers).to_string(),
            Subject::Blocks { from } => last.blocks.minus(before(from)?.blocks).to_string(),
            Subject::EventCount { from } => last.events.minus(before(from)?.events).rows.to_string(),
            Subject::TransferSum { from } => {
                let before = before(from)?;
                describe_sum(last.transfers.minus(before.transfers).rows, &last.amount - &before.amount)
            }
        })
    }

    /// The right certified answer at a block.
    pub fn answer(&self, subject: &Subject, block: u64) -> Option<Answer> {
        self.certified(block, self.expect(subject, block)?)
    }

    fn certified(&self, block: u64, summary: String) -> Option<Answer> {
        Some(Answer { certified: true, block, block_hash: self.hash(block)?, summary })
    }

    pub fn save(&self, path: &Path) -> Result<()> {
        let bytes = postcard::to_extend(self, FILE_VERSION.to_vec())?;
        std::fs::write(path, bytes).with_context(|| format!("cannot write {}", path.display()))
    }

    pub fn load(path: &Path) -> Result<Self> {
        let bytes = std::fs::read(path).with_context(|| format!("cannot read {}", path.display()))?;
        Ok(postcard::from_bytes(bytes.strip_prefix(FILE_VERSION).context("not an oracle file of this version")?)?)
    }
}

fn fingerprint_of<'a>(balances: impl Iterator<Item = (&'a Asset, &'a IBig)>) -> Fingerprint {
    balances.map(|(asset, balance)| Fingerprint::of_balance(&asset.token, asset.id.as_ref(), balance.clone())).sum()
}

#[cfg(test)]
pub(crate) mod tests;
