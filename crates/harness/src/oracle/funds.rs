//! Who owns which wallet, and when.

use anyhow::{Context, Result};
use foldhash::HashMap;
use serde::Deserialize;
use std::collections::BTreeMap;
use std::path::Path;

pub type Address = [u8; 20];

/// It parts the name of a fund from the number of its copy.
const COPY_MARK: &str = "-copy-";

/// The owners whose holdings the oracle tracks.
#[derive(Clone, Debug, Default)]
pub struct Funds {
    /// Each owner's number, by name.
    pub(super) owners: BTreeMap<String, usize>,
    pub(super) wallets: HashMap<Address, Vec<Ownership>>,
}

#[derive(Clone, Copy, Debug)]
pub(super) struct Ownership {
    pub owner: usize,
    pub from: u64,
    /// Exclusive.
    pub to: Option<u64>,
}

#[derive(Deserialize)]
struct Line {
    fund: String,
    wallet: String,
    from_block: Option<u64>,
    to_block: Option<u64>,
}

impl Funds {
    /// Reads a clean funds file.
    pub fn read(path: &Path) -> Result<Self> {
        Self::parse(&std::fs::read_to_string(path).with_context(|| format!("cannot read {}", path.display()))?)
    }

    pub fn parse(text: &str) -> Result<Self> {
        let mut funds = Self::default();
        for line in csv::Reader::from_reader(text.as_bytes()).deserialize() {
            let line: Line = line?;
            funds.add(&line.fund, &line.wallet, line.from_block.unwrap_or(0), line.to_block)?;
        }
        Ok(funds)
    }

    pub fn add(&mut self, owner: &str, wallet: &str, from: u64, to: Option<u64>) -> Result<()> {
        let next = self.owners.len();
        let owner = *self.owners.entry(owner.into()).or_insert(next);
        let wallet = const_hex::decode_to_array(wallet).with_context(|| format!("{wallet} is not an address"))?;
        self.wallets.entry(wallet).or_default().push(Ownership { owner, from, to });
        Ok(())
    }

    pub fn has_wallet(&self, wallet: &Address) -> bool {
        self.wallets.contains_key(wallet)
    }

    /// For a fund with the same rows as another. The oracle expects the same answers of it.
    pub fn name_of_copy(fund: &str, number: u32) -> String {
        format!("{fund}{COPY_MARK}{number:08x}")
    }

    pub(super) fn original(name: &str) -> &str {
        name.split_once(COPY_MARK).map_or(name, |(original, _)| original)
    }

    pub fn names(&self) -> Vec<String> {
        self.owners.keys().cloned().collect()
    }
}
