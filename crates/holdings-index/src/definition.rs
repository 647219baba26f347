//! The sets of wallets that the index keeps a history for.

use crate::HoldingsError;
use corvid::{Address, Height, Span};
use ledger::{Funds, FundsVersion, Ownership};
use serde::{Deserialize, Serialize};
use std::{fmt, sync::Arc};

/// A hash of a definition, so that what is stored or remembered is never read as another fund's.
pub type Key = u128;

/// Whose balances are asked for.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Subject {
    Fund(String),
    /// Any address, registered or not.
    Wallet(Address),
}

/// Names a definition to any node that has the registry.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Name {
    Fund {
        name: String,
        /// The version that last changed it.
        since: FundsVersion,
    },
    Wallet(Address),
    /// Some of a fund's stakes. It has no stored sums, and is not passed between nodes.
    Part(Box<Name>),
}

impl Name {
    pub fn of(subject: &Subject, funds: &Funds, version: FundsVersion) -> Result<Self, HoldingsError> {
        match subject {
            Subject::Wallet(wallet) => Ok(Name::Wallet(*wallet)),
            Subject::Fund(_) if !funds.has(version) => {
                Err(HoldingsError::Invalid(format!("the fund list has no version {version} yet")))
            }
            Subject::Fund(name) => match funds.since(name, version) {
                Some(since) => Ok(Name::Fund { name: name.clone(), since }),
                None => Err(HoldingsError::UnknownFund { name: name.clone(), version }),
            },
        }
    }

    /// The version that it dates from, if the index ever has it.
    pub fn since(&self) -> Option<FundsVersion> {
        match self {
            Name::Fund { since, .. } => Some(*since),
            Name::Wallet(_) | Name::Part(_) => None,
        }
    }

    /// Whether it is the newest version of a fund.
    pub fn is_current(&self, funds: &Funds) -> bool {
        matches!(self, Name::Fund { name, since } if funds.since(name, funds.version) == Some(*since))
    }

    /// Whether a registry is new enough to have it.
    pub fn is_known(&self, funds: &Funds) -> bool {
        !matches!(self, Name::Fund { since, .. } if *since > funds.version)
    }
}

impl fmt::Display for Name {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Name::Fund { name, .. } => write!(f, "fund {name}"),
            Name::Wallet(wallet) => write!(f, "wallet {wallet:#x}"),
            Name::Part(whole) => whole.fmt(f),
        }
    }
}

#[derive(Debug)]
pub struct Definition {
    pub name: Name,
    pub key: Key,
    /// Sorted. Those of one wallet neither overlap nor touch, so no balance is counted twice.
    pub stakes: Arc<[Ownership]>,
}

impl Definition {
    /// `None` if this registry does not have the fund's version yet.
    pub fn new(name: Name, funds: &Funds) -> Option<Self> {
        let (key, stakes) = match &name {
            Name::Fund { name, since } => {
                let (_, rows) = funds.get(name, *since).filter(|(then, _)| then == since)?;
                // Nearly every fund's rows can be shared with the registry.
                let are_apart = rows.array_windows().all(|[a, b]| !runs_into(a, b)) && rows.iter().all(has_blocks);
                (key_of_fund(funds, name, *since), if are_apart { rows } else { united(&rows).into() })
            }
            &Name::Wallet(wallet) => return Some(Self::of_wallet(wallet)),
            Name::Part(_) => return None,
        };
        Some(Self { name, key, stakes })
    }

    pub fn of_wallet(wallet: Address) -> Self {
        let (key, stake) =
            (key_of(blake3::hash(wallet.as_slice()).as_bytes()), Ownership { wallet, from_block: 0, to_block: None });
        Self { name: Name::Wallet(wallet), key, stakes: [stake].into() }
    }

    /// The blocks at which its wallets join or leave, in no order.
    pub fn edges(&self) -> impl Iterator<Item = Height> {
        self.stakes
            .iter()
            .flat_map(|stake| [stake.from_block, end_of(stake)])
            .filter(|edge| (1..Height::MAX).contains(edge))
    }

    /// Its stakes that begin or end in `span`. They give all that is brought and taken there.
    pub fn carriers(&self, span: Span) -> Self {
        let stakes = self.stakes.iter().filter(|stake| span.contains(stake.from_block) || span.contains(end_of(stake)));
        let parts = [self.key, span.start.into(), span.end.into()].map(Key::to_le_bytes);
        let key = key_of(blake3::hash(parts.as_flattened()).as_bytes());
        Self { name: Name::Part(Box::new(self.name.clone())), key, stakes: stakes.copied().collect() }
    }

    pub fn stakes_on(&self, wallet: Address) -> impl Iterator<Item = &Ownership> {
        stakes_on(&self.stakes, wallet)
    }

    pub fn owns(&self, wallet: Address, block: Height) -> bool {
        owns(&self.stakes, wallet, block)
    }

    /// Whether it owns the zero address at any block from `first` through `last`. That balance is a token's supply with
    /// a minus sign, so a sum that has it may rightly be negative.
    pub fn has_zero_address(&self, first: Height, last: Height) -> bool {
        self.stakes_on(Address::ZERO).any(|stake| stake.from_block <= last && first < end_of(stake))
    }
}

/// It costs a pass over the fund, unless that has not changed since `version`.
pub fn key_of_fund(funds: &Funds, name: &String, version: FundsVersion) -> Key {
    key_of(&funds.digest_of([name], version).0)
}

fn key_of(hash: &[u8; 32]) -> Key {
    Key::from_le_bytes(*hash.first_chunk().expect("16 of 32 bytes"))
}

fn stakes_on(sorted: &[Ownership], wallet: Address) -> impl Iterator<Item = &Ownership> {
    let first = sorted.partition_point(|stake| stake.wallet < wallet);
    sorted[first..].iter().take_while(move |stake| stake.wallet == wallet)
}

pub fn owns(sorted: &[Ownership], wallet: Address, block: Height) -> bool {
    stakes_on(sorted, wallet).any(|stake| stake.covers(block))
}

/// The first block at which a wallet is no longer owned.
pub fn end_of(stake: &Ownership) -> Height {
    stake.to_block.unwrap_or(Height::MAX)
}

fn has_blocks(stake: &Ownership) -> bool {
    stake.from_block < end_of(stake)
}

/// Whether two stakes in order are on one wallet, and overlap or touch.
#[inline]
fn runs_into(last: &Ownership, next: &Ownership) -> bool {
    last.wallet == next.wallet && next.from_block <= end_of(last)
}

/// Joins the stakes on one wallet that overlap or touch.
pub fn united(sorted: &[Ownership]) -> Vec<Ownership> {
    let mut stakes: Vec<Ownership> = Vec::with_capacity(sorted.len());
    for next in sorted.iter().filter(|stake| has_blocks(stake)) {
        match stakes.last_mut() {
            Some(last) if runs_into(last, next) => {
                last.to_block = last.to_block.zip(next.to_block).map(|(a, b)| a.max(b));
            }
            _ => stakes.push(*next),
        }
    }
    stakes
}
