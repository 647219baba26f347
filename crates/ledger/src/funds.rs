//! The versioned registry of which fund owns which wallet, and the list of token names.

use crate::FundsVersion;
use corvid::{Address, Height};
use imbl::OrdMap;
use serde::{Deserialize, Serialize};
use std::{collections::BTreeMap, sync::Arc};

/// A fund's hold on a wallet over a span of blocks.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Ownership {
    pub wallet: Address,
    pub from_block: Height,
    /// Exclusive. `None` while the wallet is owned.
    pub to_block: Option<Height>,
}

impl Ownership {
    pub fn covers(&self, block: Height) -> bool {
        self.from_block <= block && self.to_block.is_none_or(|to| block < to)
    }
}

/// How a token is displayed. It never enters a sum.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Token {
    pub symbol: String,
    pub decimals: u8,
}

/// Each definition that a fund has had, under the version that brought it.
type Definitions = OrdMap<FundsVersion, Arc<[Ownership]>>;

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Funds {
    by_name: OrdMap<String, Definitions>,
    pub version: FundsVersion,
}

impl Funds {
    /// A fund's wallets in `version`, sorted, with the version that last changed them.
    pub fn get(&self, name: &str, version: FundsVersion) -> Option<(FundsVersion, &Arc<[Ownership]>)> {
        self.by_name.get(name)?.get_prev(&version).map(|(since, wallets)| (*since, wallets))
    }

    /// Every fund in `version`, by name.
    pub fn iter(&self, version: FundsVersion) -> impl Iterator<Item = (&str, &Arc<[Ownership]>)> {
        self.by_name.iter().filter_map(move |(name, all)| Some((name.as_str(), all.get_prev(&version)?.1)))
    }

    /// Redefines the funds named, and leaves the others. An import that changes nothing makes no version.
    pub fn import(&mut self, funds: BTreeMap<String, Vec<Ownership>>) -> FundsVersion {
        let (before, after) = (self.version, self.version.next());
        for (name, mut wallets) in funds {
            wallets.sort_unstable();
            wallets.dedup();
            if self.get(&name, before).is_none_or(|(_, known)| **known != *wallets) {
                self.by_name.entry(name).or_default().insert(after, wallets.into());
                self.version = after;
            }
        }
        self.version
    }
}
