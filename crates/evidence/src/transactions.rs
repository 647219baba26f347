//! The certificate of a reconciliation of transactions, and the checks that need no chain.

pub mod replay;
pub mod words;

use crate::rejection::{Rejection, require};
use crate::{Bound, Fund, wallets};
use corvid::{Address, B256, Height};
use reconciliation::transactions::{Break, Bridge, Counts, Entry, Netting, Terms};
use reconciliation::{Materiality, NamedWallets, Version};
use serde::{Deserialize, Serialize};

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Transactions {
    pub books_sha256: B256,
    /// That in which the file's dates were read, unless they had their own.
    pub zone: String,
    pub terms: Terms,
    /// The last block in which a row's movement was looked for.
    pub until_block: Height,
    pub until_hash: B256,
    pub counts: Counts,
    /// How many registered funds the books omit, of those that the user may see. Absent if one fund was asked about.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub omitted_funds: Option<u64>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub materiality: Option<Materiality>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub named_wallets: Option<NamedWallets>,
    /// Of each compared token that has more than the books keep, in order.
    pub decimals: Vec<Decimals>,
    pub rows: Vec<Break>,
    pub bridges: Vec<Bridge>,
    /// For each of the report's funds, by asset, wallet and line.
    pub entries: Vec<Vec<Entry>>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Decimals {
    pub token: Address,
    pub decimals: u8,
}

impl Transactions {
    /// Each bridge with its breaks, as far as those are in order.
    pub(crate) fn by_bridge(&self) -> impl Iterator<Item = (&Bridge, &[Break])> {
        self.bridges.iter().scan(&self.rows[..], |rest, it| {
            let is_own = |row: &&Break| (&row.fund, row.asset(), row.wallet) == (&it.fund, it.asset(), it.wallet);
            Some((it, rest.split_off(..rest.iter().take_while(is_own).count())?))
        })
    }

    pub(crate) fn check(&self, funds: &[Fund], version: Version) -> Result<(), Rejection> {
        let is_in_order = |rows: &Vec<Entry>| rows.is_sorted_by(|a, b| a.place() < b.place());
        require!(
            self.entries.len() == funds.len() && self.entries.iter().all(is_in_order),
            "the entries are repeated, out of order, or not those of the funds"
        );
        let is_in_order =
            self.bridges.is_sorted_by(|a, b| (&a.fund, a.asset(), a.wallet) < (&b.fund, b.asset(), b.wallet));
        require!(is_in_order, "a bridge is repeated or out of order");
        require!(
            self.decimals.is_sorted_by(|a, b| a.token < b.token),
            "a token's decimals are repeated or out of order"
        );
        for (bridge, own) in self.by_bridge() {
            require!(bridge.adds_up(own), "the bridge of {:?} and {} does not add up", bridge.fund, bridge.asset());
        }
        let bridged: usize = self.by_bridge().map(|it| it.1.len()).sum();
        require!(bridged == self.rows.len(), "a break is out of order, or in no bridge");
        wallets::check_transactions(self, funds, version)?;
        require!(
            version < Version::V3 || self.counts.netted == 0 || self.terms.netting == Some(Netting::Day),
            "a row matches as a day's net amount, and the user did not allow that"
        );
        let assessed = self.rows.iter().map(|row| (row.assessed(), &row.assessment));
        let rounded = self.bridges.iter().filter_map(Bridge::rounded_off);
        Materiality::check(self.materiality.as_ref(), version, assessed, rounded).map_err(Rejection)
    }

    /// The period must be the one between the two blocks that the file proves.
    pub(crate) fn check_period(&self, opening: Option<&Bound>, bound: &Bound) -> Result<(), Rejection> {
        let Terms { from_block, to_block, after_ms, at_ms, .. } = self.terms;
        let cut_off = |bound: &Bound| bound.cut_off_ms.unwrap_or(bound.time_ms);
        let opens = opening.map_or(from_block == 0, |it| (from_block, after_ms) == (it.block + 1, Some(cut_off(it))));
        let closes = (to_block, at_ms) == (bound.block, cut_off(bound));
        require!(
            opens && closes && from_block <= to_block && to_block <= self.until_block,
            "the period is not the one between the file's opening and its bound"
        );
        Ok(())
    }
}
