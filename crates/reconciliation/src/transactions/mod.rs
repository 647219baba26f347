//! Matches a fund's booked transactions with its movements, one asset at a time, and one wallet at a time if they name theirs.
//!
//! `by_hash` goes first. `by_amount` then matches the rows that have no hash, and `leftovers` names what remains. All
//! three record their outcomes in an `account`, from which `report` makes the breaks and the bridge.

mod account;
mod answer;
mod by_amount;
mod by_hash;
mod exact;
mod input;
mod leftovers;
mod netting;
mod pairing;
mod report;
mod rivals;
mod splits;

pub(crate) use answer::is_zero;
pub use answer::{Break, Bridge, Candidates, Counts, Kind, Place, Reconciled, is_impossible};
pub use exact::Pairs;
pub use input::{DAY_MS, Direction, Entry, Leg, Terms, When};
pub use netting::Netting;

use crate::{Amount, Valuation, Version};
use account::{Account, Context};
use corvid::{Address, Asset, Height, Millis};
use report::Subject;

/// What the chain and the token list say of an asset.
#[derive(Default)]
pub struct Facts {
    pub symbol: Option<String>,
    pub decimals: Option<u8>,
    /// The fund's or the wallet's balance at the end of the period.
    pub closing: Amount,
    /// Whether it is a fund's, and one of its wallets is below zero before the period or at its end.
    pub is_overdrawn: bool,
}

/// One fund's books and movements.
pub struct Sides<'a> {
    pub fund: &'a str,
    /// Whether it has a hold on a wallet that [meets](Terms::meets) the period.
    pub owns: &'a dyn Fn(Address) -> bool,
    /// In the order of their [places](Entry::place).
    pub entries: &'a [Entry],
    /// In any order: those that the terms [reach](Terms::reach), and those whose hashes they [seek](Terms::sought).
    pub legs: Vec<Leg>,
}

/// A result that still needs the blocks of some dates.
#[derive(Default)]
pub struct Compared {
    result: Reconciled,
    /// For each bridge, the earliest date of a break that has no block in the period.
    dates: Vec<Option<Millis>>,
}

/// `make_room` is told how many breaks and bridges are about to be added, and may refuse them.
pub fn compare<E>(
    Sides { fund, owns, entries, legs }: Sides,
    (terms, valuation): (&Terms, &Valuation),
    mut facts: impl FnMut(Asset, Option<Address>) -> Facts,
    mut make_room: impl FnMut(usize) -> Result<(), E>,
) -> Result<Compared, E> {
    let legs = input::in_order(legs);
    let (mut rows, mut legs, mut compared) = (entries, &legs[..], Compared::default());
    let goes_beyond = entries.iter().any(|entry| !terms.overlaps(entry.when));
    let version = valuation.version;
    let is_daily = terms.netting == Some(Netting::Day) || (version == Version::V2 && netting::has_daily_rows(entries));
    let context = Context { version, goes_beyond, is_daily };
    let (of_row, of_leg) = (|it: &Entry| (it.asset, it.wallet), |it: &Leg| (it.asset, it.wallet));
    while let Some(key @ (asset, wallet)) = rows.first().map(of_row).into_iter().chain(legs.first().map(of_leg)).min() {
        let (own_rows, own_legs);
        (own_rows, rows) = rows.split_at(rows.iter().take_while(|it| of_row(it) == key).count());
        (own_legs, legs) = legs.split_at(legs.iter().take_while(|it| of_leg(it) == key).count());
        let facts = facts(asset, wallet);
        let rounding = valuation.policy.rounding(facts.decimals, version);
        let mut account = Account::new(terms, rounding, own_rows, own_legs, context);
        by_hash::run(&mut account);
        by_amount::run(&mut account);
        leftovers::run(&mut account);
        let result = &mut compared.result;
        result.counts += account.counts();
        result.first_net_row = result.first_net_row.into_iter().chain(account.first_net_row).min();
        if account.is_rounded && account.rounded_off == 0.into() {
            *result.cancelled_rounding.entry(fund.into()).or_default() += 1;
        }
        if valuation.counts(asset) {
            result.worth += valuation.worth(asset, facts.decimals, account.turnover());
        }
        let opening = Amount(&facts.closing.0 - account.in_period(0..0, 0..own_legs.len()).1);
        let is_shown = is_impossible([&opening, &facts.closing], wallet, owns);
        let carries_debt = wallet.is_some_and(|it| !it.is_zero())
            && own_legs.iter().any(|leg| terms.has(leg.block) && leg.carries_debt());
        let is_hidden = !is_shown && (facts.is_overdrawn || carries_debt);
        result.negative_balances += u64::from(is_shown || is_hidden);
        result.hidden_negative_balances += u64::from(is_hidden);
        if !account.is_exact() {
            make_room(account.findings.len() + 1)?;
            let wallet_not_owned = wallet.is_some_and(|it| !owns(it));
            let negative = (is_shown && version >= Version::V3) || (is_hidden && version >= Version::V4);
            let subject = Subject { fund, asset, wallet, wallet_not_owned, negative, facts };
            report::add(&account, subject, valuation, &mut compared);
        }
    }
    compared.result.matched_by_fund.insert(fund.into(), compared.result.counts.matched);
    Ok(compared)
}

impl Compared {
    pub fn counts(&self) -> Counts {
        self.result.counts
    }

    pub fn negative_balances(&self) -> u64 {
        self.result.negative_balances
    }

    /// Adds a fund whose name comes later.
    pub fn append(&mut self, mut other: Self) {
        self.result.counts += other.result.counts;
        self.result.first_net_row = self.result.first_net_row.into_iter().chain(other.result.first_net_row).min();
        self.result.worth += other.result.worth;
        self.result.negative_balances += other.result.negative_balances;
        self.result.hidden_negative_balances += other.result.hidden_negative_balances;
        self.result.matched_by_fund.extend(other.result.matched_by_fund);
        self.result.cancelled_rounding.extend(other.result.cancelled_rounding);
        self.result.rows.append(&mut other.result.rows);
        self.result.bridges.append(&mut other.result.bridges);
        self.dates.append(&mut other.dates);
    }

    /// The moments that [`Self::finish`] will ask about.
    pub fn dates(&self) -> impl Iterator<Item = Millis> {
        self.dates.iter().flatten().copied()
    }

    /// `first_block_from` gives the first block at or after a moment, if there is one.
    pub fn finish(mut self, terms: &Terms, first_block_from: impl Fn(Millis) -> Option<Height>) -> Reconciled {
        let in_period = |date| first_block_from(date).unwrap_or(Height::MAX).max(terms.from_block).min(terms.to_block);
        for (bridge, date) in self.result.bridges.iter_mut().zip(self.dates) {
            bridge.first_divergent_block = bridge.first_divergent_block.into_iter().chain(date.map(in_period)).min();
        }
        self.result
    }
}
