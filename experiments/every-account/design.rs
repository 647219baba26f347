//! The design that lost: index every account, so that the registry plays no part until a question is asked.
//!
//! A file has a run of rows for each account, in address order, cut into pages that a sparse directory finds. A
//! segment's file has a row for each leg, and a fold's has one for each token. To be generous, tokens are 4-byte
//! numbers from a dictionary that costs nothing, folds keep only net sums, and nothing is read back or sent anywhere.

use alloy_primitives::{Address, Signed};
use corvid::Height;
use itertools::Itertools;
use segment::Transfers;
use std::collections::BTreeMap;

pub type Sum = Signed<320, 5>;

const PAGE_BYTES: usize = 4096;

#[derive(Clone, Copy)]
struct Row {
    token: u32,
    /// From the file's first block.
    block: u16,
    change: Sum,
}

#[derive(Default)]
pub struct File {
    start: Height,
    /// The first account of each page, and where it starts.
    directory: Vec<(Address, usize)>,
    bytes: Vec<u8>,
}

impl File {
    pub fn size(&self) -> usize {
        self.bytes.len() + self.directory.len() * 24
    }

    /// `tokens` has the dictionary's number for each of the segment's contracts.
    pub fn of_segment(start: Height, transfers: &Transfers, tokens: &[u32]) -> Self {
        let mut legs: Vec<u64> = Vec::with_capacity(transfers.rows.len() * 2);
        for (nth, row) in (0u64..).zip(&transfers.rows) {
            legs.extend([u64::from(row.sender) << 32 | nth << 1 | 1, u64::from(row.recipient) << 32 | nth << 1]);
        }
        legs.sort_unstable();
        let mut file = Self { start, ..Self::default() };
        for legs in legs.chunk_by(|a, b| a >> 32 == b >> 32) {
            let row = |leg: &u64| {
                let transfer = &transfers.rows[*leg as u32 as usize >> 1];
                let amount = Sum::from_raw(transfer.amount.to());
                let block = (transfer.position.block - start).try_into().expect("segments are cut at 65,536 blocks");
                Row {
                    token: tokens[transfer.token as usize],
                    block,
                    change: if leg & 1 == 1 { -amount } else { amount },
                }
            };
            file.push(transfers.accounts[(legs[0] >> 32) as usize], legs.iter().map(row));
        }
        file
    }

    pub fn fold(files: &[File]) -> Self {
        let mut fold = Self { start: files[0].start, ..Self::default() };
        let runs = files.iter().map(|file| runs(&file.bytes)).kmerge_by(|a, b| a.0 < b.0);
        let mut all = Vec::new();
        for (account, runs) in &runs.chunk_by(|run| run.0) {
            all.extend(runs.flat_map(|(_, run)| rows(run)));
            all.sort_unstable_by_key(|row| row.token);
            let sum = |rows: &[Row]| Row { block: 0, change: rows.iter().map(|row| row.change).sum(), ..rows[0] };
            fold.push(account, all.chunk_by(|a, b| a.token == b.token).map(sum).filter(|row| !row.change.is_zero()));
            all.clear();
        }
        fold
    }

    /// The zero address is no holder.
    fn push(&mut self, account: Address, rows: impl Iterator<Item = Row>) {
        if account.is_zero() {
            return;
        }
        if self.directory.last().is_none_or(|&(_, start)| self.bytes.len() - start >= PAGE_BYTES) {
            self.directory.push((account, self.bytes.len()));
        }
        self.bytes.extend_from_slice(account.as_slice());
        self.bytes.extend([0; 4]);
        let start = self.bytes.len();
        for row in rows {
            let (magnitude, sign) = (row.change.unsigned_abs(), u8::from(row.change.is_negative()) << 7);
            self.bytes.extend(row.token.to_le_bytes());
            self.bytes.extend(row.block.to_le_bytes());
            self.bytes.push(magnitude.byte_len() as u8 | sign);
            self.bytes.extend_from_slice(&magnitude.to_le_bytes::<40>()[..magnitude.byte_len()]);
        }
        let length = (self.bytes.len() - start) as u32;
        self.bytes[start - 4..start].copy_from_slice(&length.to_le_bytes());
    }

    /// Adds sorted wallets' changes through `block`, and gives the number of pages that it had to read.
    pub fn add_to(&self, balances: &mut BTreeMap<u32, Sum>, wallets: &[Address], block: Height) -> usize {
        let page_of = |wallet: &Address| self.directory.partition_point(|(first, _)| first <= wallet).checked_sub(1);
        let mut pages = 0;
        for (page, wallets) in &wallets.iter().chunk_by(|wallet| page_of(wallet)) {
            let Some(page) = page else { continue };
            let end = self.directory.get(page + 1).map_or(self.bytes.len(), |&(_, start)| start);
            let both =
                runs(&self.bytes[self.directory[page].1..end]).merge_join_by(wallets, |run, wallet| run.0.cmp(wallet));
            let rows = both.filter_map(|pair| pair.both()).flat_map(|((_, run), _)| rows(run));
            for row in rows.filter(|row| self.start + Height::from(row.block) <= block) {
                *balances.entry(row.token).or_default() += row.change;
            }
            pages += 1;
        }
        pages
    }
}

fn runs(mut bytes: &[u8]) -> impl Iterator<Item = (Address, &[u8])> {
    std::iter::from_fn(move || {
        let head = bytes.split_off(..24)?;
        let run = bytes.split_off(..u32::from_le_bytes(*head.last_chunk()?) as usize)?;
        Some((Address::from_slice(&head[..20]), run))
    })
}

fn rows(mut run: &[u8]) -> impl Iterator<Item = Row> {
    std::iter::from_fn(move || {
        let head = run.split_off(..7)?;
        let magnitude =
            Sum::from_raw(alloy_primitives::Uint::from_le_slice(run.split_off(..usize::from(head[6] & 0x7f))?));
        let (token, block) = (u32::from_le_bytes(*head.first_chunk()?), u16::from_le_bytes([head[4], head[5]]));
        Some(Row { token, block, change: if head[6] & 0x80 == 0 { magnitude } else { -magnitude } })
    })
}
