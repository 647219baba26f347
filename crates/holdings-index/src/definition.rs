//! The sets of wallets that the index keeps a history for.

use crate::HoldingsError;
use crate::posting::Share;
use corvid::{Address, Height, Span};
use ledger::{DecoderVersion, Funds, FundsVersion, Ownership, State, index::Cohort};
use serde::{Deserialize, Serialize};
use std::{fmt, ops::Range, sync::Arc};

/// Names a definition's section in every file. It hashes the definition, so a file is never read as another fund's.
pub type Key = u128;

/// The lists of emitters lie side by side at the start of a file, so they are read without the rest.
pub const LIST_KEYS: Range<Key> = 0..2 * EMITTER_SHARDS as Key;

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
    /// Not a holder: its section says when each contract first showed itself a token, or emitted an irregular event.
    /// There is one for each of [`EMITTER_SHARDS`].
    Emitters(u8),
    /// The same for undecoded events. Unlike the other list, it depends on the decoder.
    UndecodedEmitters(u8),
    /// See [`Definition::narrowed`]. No file has it.
    Narrowed {
        name: String,
        since: FundsVersion,
        period: Span,
    },
}

/// The lists of emitters are cut by contract into this many parts, since one node cannot merge them as fast as a
/// hundred write them.
pub const EMITTER_SHARDS: u8 = 16;

/// Of a token in such a list, which is a hash. Its other bytes pick a place in memory.
pub fn emitter_shard(token: &Address) -> u8 {
    token[8] % EMITTER_SHARDS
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

    /// The members of a cohort. The lists of emitters count as dating from version 0.
    pub fn members<'a>(cohort: &'a Cohort, view: &'a State) -> impl Iterator<Item = Name> + 'a {
        let current = view.funds.names(cohort.at).map(|(name, since)| Name::Fund { name: name.to_owned(), since });
        let lists = (0..EMITTER_SHARDS).flat_map(|shard| [Name::Emitters(shard), Name::UndecodedEmitters(shard)]);
        current.chain(lists).filter(|name| name.is_in(cohort, view))
    }

    pub fn lists_emitters(&self) -> bool {
        matches!(self, Name::Emitters(_) | Name::UndecodedEmitters(_))
    }

    /// The postings that it can have.
    pub fn share(&self) -> Share {
        match self {
            Name::Fund { .. } | Name::Narrowed { .. } | Name::Wallet(_) => Share::All,
            Name::Emitters(_) => Share::Balances,
            Name::UndecodedEmitters(_) => Share::Counts,
        }
    }

    /// The version that it dates from, if the index ever has it.
    pub fn since(&self) -> Option<FundsVersion> {
        match self {
            Name::Fund { since, .. } => Some(*since),
            Name::Wallet(_) | Name::Narrowed { .. } => None,
            Name::Emitters(_) | Name::UndecodedEmitters(_) => Some(FundsVersion(0)),
        }
    }

    /// Whether a registry is new enough to have it.
    pub fn is_known(&self, funds: &Funds) -> bool {
        !matches!(self, Name::Fund { since, .. } | Name::Narrowed { since, .. } if *since > funds.version)
    }

    /// Whether the index keeps it up to date.
    pub fn is_current(&self, view: &State) -> bool {
        self.is_in(&whole_registry(view.funds.version), view)
    }

    /// Whether files are kept for it under that decoder.
    pub fn is_indexed(&self, view: &State, decoder: DecoderVersion) -> bool {
        decoder == view.decoders.active && self.is_current(view)
    }

    pub fn is_in(&self, cohort: &Cohort, view: &State) -> bool {
        match self {
            Name::Fund { name, since } => {
                cohort.since.contains(since)
                    && view.funds.since(name, cohort.at) == Some(*since)
                    && !view.left_out.has(name, *since)
            }
            Name::Wallet(_) | Name::Narrowed { .. } => false,
            Name::Emitters(_) | Name::UndecodedEmitters(_) => cohort.since.contains(&FundsVersion(0)),
        }
    }
}

impl fmt::Display for Name {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Name::Fund { name, .. } | Name::Narrowed { name, .. } => write!(f, "fund {name}"),
            Name::Wallet(wallet) => write!(f, "wallet {wallet:#x}"),
            Name::Emitters(_) | Name::UndecodedEmitters(_) => f.write_str("the list of tokens' marks"),
        }
    }
}

/// Every fund of a version, which is what a segment's own file covers.
pub fn whole_registry(at: FundsVersion) -> Cohort {
    Cohort { at, since: FundsVersion(0)..at.next() }
}

#[derive(Debug)]
pub struct Definition {
    pub name: Name,
    pub key: Key,
    /// Sorted. Those of one wallet neither overlap nor touch, so no balance is counted twice.
    pub stakes: Arc<[Ownership]>,
    /// The further stakes of a [narrowed](Definition::narrowed) fund, likewise.
    pub(crate) inner: Vec<Ownership>,
}

impl Definition {
    /// `None` if this registry does not have the fund's version yet.
    pub fn new(name: Name, funds: &Funds) -> Option<Self> {
        let key_of = |hash: &[u8; 32]| Key::from_le_bytes(*hash.first_chunk().expect("16 of 32 bytes"));
        let (key, stakes) = match &name {
            Name::Fund { name, since } => {
                let (_, rows) = funds.get(name, *since).filter(|(then, _)| then == since)?;
                // Nearly every fund's rows can be shared with the registry.
                let are_apart = rows.array_windows().all(|[a, b]| !runs_into(a, b)) && rows.iter().all(has_blocks);
                (key_of(&funds.digest_of([name], *since).0), if are_apart { rows } else { united(&rows).into() })
            }
            Name::Narrowed { name: fund, since, period } => {
                let whole = Self::new(Name::Fund { name: fund.clone(), since: *since }, funds)?;
                let parts = [whole.key, period.start.into(), period.end.into()].map(Key::to_le_bytes);
                let key = key_of(blake3::hash(parts.as_flattened()).as_bytes());
                let (stakes, inner) = crate::narrowing::split(&whole.stakes, *period);
                return Some(Self { name, key, stakes: stakes.into(), inner });
            }
            &Name::Wallet(wallet) => {
                let key = key_of(blake3::hash(wallet.as_slice()).as_bytes());
                (key, [Ownership { wallet, from_block: 0, to_block: None }].into())
            }
            &Name::Emitters(shard) => (shard.into(), Arc::default()),
            &Name::UndecodedEmitters(shard) => ((EMITTER_SHARDS + shard).into(), Arc::default()),
        };
        Some(Self { name, key, stakes, inner: Vec::new() })
    }

    /// Whether its stakes are the very rows that the registry has for its fund now, and so take no memory of their own.
    pub fn shares_rows_with(&self, funds: &Funds) -> bool {
        let Name::Fund { name, .. } = &self.name else { return false };
        funds.get(name, funds.version).is_some_and(|(_, rows)| Arc::ptr_eq(&rows, &self.stakes))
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
