//! The result, as it is sent to clients and signed.

use super::Direction;
use crate::materiality::value_of;
use crate::{Amount, Assessed, Assessment, Class, Materiality, Money, Policy, Worth};
use corvid::{Address, Asset, B256, Height, TokenId};
use num_bigint::BigInt;
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;
use std::ops::Not;

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Reconciled {
    pub counts: Counts,
    /// Every break, whatever its class, by fund, asset, wallet and time.
    pub rows: Vec<Break>,
    /// One for each fund, asset and wallet that has a break or a difference, in that order.
    pub bridges: Vec<Bridge>,
    /// The line of the first row that matches only as a day's net amount. That counts only if the user has allowed it.
    pub first_net_row: Option<u32>,
    /// Of all that came and went in the period.
    pub worth: Worth,
    /// How many of the compared balances are negative on the chain, at either end of the period.
    pub negative_balances: u64,
    /// Those of them that are negative only in one of a fund's wallets, or only as a wallet joins or leaves.
    pub hidden_negative_balances: u64,
    /// Each fund's part of [`Counts::matched`].
    pub matched_by_fund: BTreeMap<String, u64>,
    /// In how many of a fund's assets and wallets the rounding adds up to nothing, so that no bridge shows it.
    pub cancelled_rounding: BTreeMap<String, u64>,
}

impl Reconciled {
    pub fn materiality(&self, policy: &Policy) -> Option<Materiality> {
        let rounded = Vec::from_iter(self.bridges.iter().filter_map(Bridge::rounded_off));
        Materiality::of(policy, &self.worth, self.rows.iter().map(|row| &row.assessment).chain(&rounded))
    }
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Counts {
    /// Rows of the period that agree with the chain.
    pub matched: u64,
    /// Those of them that only an amount and a date tie to a transaction.
    pub without_hash: u64,
    /// Those of these in which a day's receipts and payments offset one another.
    #[serde(default, skip_serializing_if = "is_zero")]
    pub netted: u64,
    /// Rows that are dated outside the period, and are in no break.
    pub outside_period: u64,
    /// Movements of the period that have no row and need none, since they leave the books' balance as it was.
    pub need_no_row: u64,
}

pub(crate) fn is_zero(count: &u64) -> bool {
    *count == 0
}

impl std::ops::AddAssign for Counts {
    fn add_assign(&mut self, other: Self) {
        self.matched += other.matched;
        self.without_hash += other.without_hash;
        self.netted += other.netted;
        self.outside_period += other.outside_period;
        self.need_no_row += other.need_no_row;
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Kind {
    Unrecorded,
    NotOnChain,
    Duplicate,
    WrongAmount,
    WrongPeriod,
}

/// Where a movement is.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Place {
    pub block: Height,
    pub time: String,
    pub movement: Direction,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub tx_index: Option<u32>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub event_index: Option<u32>,
}

/// Equal amounts, any of which may be the one that a break is about.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Candidates {
    /// Of them all. Only the nearest are listed.
    pub count: u64,
    pub lines: Vec<u32>,
    pub tx_hashes: Vec<B256>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Break {
    pub fund: String,
    pub token: Address,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub token_id: Option<TokenId>,
    /// If its rows name one.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub wallet: Option<Address>,
    /// Whether the fund does not own that at any block of the period.
    #[serde(default, skip_serializing_if = "Not::not")]
    pub wallet_not_owned: bool,
    /// Whether its bridge [is marked so](Bridge::negative).
    #[serde(default, skip_serializing_if = "Not::not")]
    pub negative: bool,
    pub kind: Kind,
    /// Of its rows in the file.
    pub lines: Vec<u32>,
    /// Of the first of those.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub date: Option<String>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub tx_hash: Option<B256>,
    /// Of its first movement.
    #[serde(flatten)]
    pub place: Option<Place>,
    /// What each side has of it in the period.
    pub books: Amount,
    pub chain: Amount,
    /// `books - chain`.
    pub difference: Amount,
    /// Whether it is a wrong amount whose row and movement were paired only for being alike.
    #[serde(default, skip_serializing_if = "Not::not")]
    pub without_hash: bool,
    /// The line that a duplicate repeats.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub duplicate_of: Option<u32>,
    /// In place of its line or its movement, if it cannot be told which that is.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub candidates: Option<Candidates>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub symbol: Option<String>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub decimals: Option<u8>,
    #[serde(flatten)]
    pub assessment: Assessment,
}

impl Break {
    pub fn asset(&self) -> Asset {
        Asset { token: self.token, token_id: self.token_id }
    }

    /// Rounding has been allowed for in the matching.
    pub fn assessed(&self) -> Assessed<'_> {
        let &Self { ref books, ref chain, decimals, without_hash, .. } = self;
        let is_qualitative = self.negative || self.wallet_not_owned;
        Assessed { books, chain, decimals, rows: None, may_be_unrelated: without_hash, is_qualitative }
    }
}

/// Leads from the chain's closing balance of one asset to the books'.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Bridge {
    pub fund: String,
    pub token: Address,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub token_id: Option<TokenId>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub wallet: Option<Address>,
    /// Whether `opening` or `chain` is [impossible](is_impossible), or one wallet's part of either is.
    #[serde(default, skip_serializing_if = "Not::not")]
    pub negative: bool,
    /// That of its earliest break. `None` if it has only rounding.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub first_divergent_block: Option<Height>,
    /// The chain's balance before the period, and at its end.
    pub opening: Amount,
    pub chain: Amount,
    pub unrecorded: Amount,
    pub not_on_chain: Amount,
    pub duplicate: Amount,
    pub wrong_amount: Amount,
    pub wrong_period: Amount,
    pub rounding: Amount,
    /// `opening` and the period's rows.
    pub books: Amount,
    /// `books - chain`, and also the sum of the [steps](Self::steps).
    pub difference: Amount,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub symbol: Option<String>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub decimals: Option<u8>,
    /// That at which `rounding` is valued.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub price: Option<Money>,
}

impl Bridge {
    pub fn asset(&self) -> Asset {
        Asset { token: self.token, token_id: self.token_id }
    }

    /// Its rounding is one difference of that class.
    pub fn rounded_off(&self) -> Option<Assessment> {
        let value = |priced| value_of(self.rounding.0.clone(), priced).into();
        let (class, value) = (Some(Class::Rounding), self.price.as_ref().zip(self.decimals).map(value));
        (!self.rounding.is_zero()).then(|| Assessment { class, value, ..Assessment::default() })
    }

    /// One for each [`Kind`], in order, and then the rounding.
    pub fn steps(&self) -> [&Amount; 6] {
        [&self.unrecorded, &self.not_on_chain, &self.duplicate, &self.wrong_amount, &self.wrong_period, &self.rounding]
    }

    /// Whether its steps are the sums of `breaks`, and lead from one balance to the other.
    pub fn adds_up(&self, breaks: &[Break]) -> bool {
        self.steps().into_iter().zip(&sums_by_kind(breaks)).all(|(step, sum)| step == sum)
            && self.steps().into_iter().map(|step| &step.0).sum::<BigInt>() == self.difference.0
            && &self.books.0 - &self.chain.0 == self.difference.0
    }
}

/// Whether one of the `balances` of a wallet, or else of a fund, is negative. Tokens are minted from the zero address, so
/// its balances may be, and those of a fund that `owns` it.
pub fn is_impossible(balances: [&Amount; 2], wallet: Option<Address>, owns: &dyn Fn(Address) -> bool) -> bool {
    balances.iter().any(|it| it.0 < BigInt::ZERO) && !wallet.map_or_else(|| owns(Address::ZERO), |it| it.is_zero())
}

pub(super) fn sums_by_kind(breaks: &[Break]) -> [Amount; 5] {
    let mut sums: [Amount; 5] = Default::default();
    breaks.iter().for_each(|row| sums[row.kind as usize].0 += &row.difference.0);
    sums
}
