//! Finds a report's negative balances from its amounts, so that a file which marks none is warned of too.
//!
//! The zero address's balance is a token's supply with a minus sign, so no sum that has it is judged. That a sum hides one
//! wallet's negative balance is only attested, until a replay checks it.

use crate::rejection::{Rejection, require};
use crate::{Amount, Answer, Fund, Report, Wallet};
use corvid::{Address, Asset, Height};
use foldhash::HashSet;
use num_bigint::Sign;
use reconciliation::Version;

fn is_negative(amount: &Amount) -> bool {
    amount.0.sign() == Sign::Minus
}

/// Whether the fund owns the zero address at any block from `first` through `last`.
fn has_zero_address(fund: &Fund, first: Height, last: Height) -> bool {
    let covers_any = |hold: &Wallet| hold.from_block <= last && hold.covers(first.max(hold.from_block));
    fund.wallets.iter().any(|hold| hold.wallet == Address::ZERO && covers_any(hold))
}

impl Report {
    /// Tells by a fund's name whether its sums are judged at `block`.
    fn judged_at(&self, block: Height) -> impl Fn(&str) -> bool {
        let exempt = self.funds.iter().filter(|fund| has_zero_address(fund, block, block));
        let exempt = HashSet::from_iter(exempt.flat_map(|fund| fund.name.as_deref()));
        move |fund| !exempt.contains(fund)
    }

    /// For each row that can be marked, whether it has a negative balance, and whether it is marked.
    fn judged_rows(&self, block: Height) -> Vec<(bool, bool)> {
        let is_judged = |first, last| !self.funds.iter().any(|fund| has_zero_address(fund, first, last));
        match &self.answer {
            Answer::Holdings { rows } => {
                let closes = is_judged(block, block);
                rows.iter().map(|row| (closes && is_negative(&row.amount), row.negative)).collect()
            }
            Answer::Statement { from_block, rows } => {
                let before = from_block.saturating_sub(1);
                let (opens, carries) = (is_judged(before, before), is_judged(before, block));
                let judged = [opens, carries, carries, is_judged(block, block)];
                let judge = |row: &crate::Line| {
                    let balances = [&row.opening, &row.joined, &row.left, &row.closing];
                    (judged.into_iter().zip(balances).any(|(is, it)| is && is_negative(it)), row.negative)
                };
                rows.iter().map(judge).collect()
            }
            Answer::Reconciliation { rows, .. } => {
                let closes = self.judged_at(block);
                let is_judged = |row: &crate::Break| row.wallet.map_or(closes(&row.fund), |it| it != Address::ZERO);
                rows.iter().map(|row| (is_negative(&row.chain) && is_judged(row), row.negative)).collect()
            }
            Answer::Transactions(_) => Vec::new(),
        }
    }

    /// Whether each row has a negative balance, of those that can be marked.
    pub(crate) fn negative_rows(&self, block: Height) -> Vec<bool> {
        self.judged_rows(block).into_iter().map(|(is_negative, is_marked)| is_negative || is_marked).collect()
    }

    /// How many rows have a negative amount of their own.
    pub(crate) fn count_shown_negative(&self, block: Height) -> u64 {
        self.judged_rows(block).into_iter().filter(|row| row.0).count() as u64
    }

    /// Whether it would mark a fund's sum for one wallet's negative balance.
    pub(crate) fn goes_by_wallets(&self) -> bool {
        self.judges_wallets || self.compared_under() >= Version::V4
    }

    /// Compares the marks of funds' sums with the assets that a replay has found `overdrawn` in each fund's wallets. Gives the
    /// number of those that are in no row whose own amounts are negative.
    pub(crate) fn check_overdrawn(&self, block: Height, overdrawn: &[HashSet<Asset>]) -> Result<u64, Rejection> {
        let mut hidden: usize = overdrawn.iter().map(HashSet::len).sum();
        let sums = self.answer.keys().into_iter().zip(self.judged_rows(block)).filter(|(key, _)| key.2.is_none());
        for ((fund, asset, _), (is_negative, is_marked)) in sums {
            let nth = self.funds.binary_search_by_key(&Some(fund), |it| it.name.as_deref()).unwrap_or(0);
            let is_overdrawn = overdrawn.get(nth).is_some_and(|it| it.contains(&asset));
            hidden -= usize::from(is_negative && is_overdrawn);
            require!(
                !self.goes_by_wallets() || is_marked == (is_negative || is_overdrawn),
                "the mark of {asset} does not fit its wallets' balances on the chain"
            );
        }
        Ok(hidden as u64)
    }

    /// The larger of the stated count and of what the file's own amounts show.
    pub(crate) fn count_negative(&self, block: Height) -> u64 {
        let closes = self.judged_at(block);
        let in_rows = self.negative_rows(block).into_iter().filter(|&is| is).count();
        let elsewhere = match &self.answer {
            Answer::Holdings { .. } | Answer::Statement { .. } => 0,
            // An entry that has no break is the chain's balance.
            Answer::Reconciliation { rows, books, .. } => {
                let is_judged = |it: &crate::BookEntry| it.wallet.map_or(closes(&it.fund), |it| it != Address::ZERO);
                let entries = books.iter().filter(|entry| is_negative(&entry.amount) && is_judged(entry));
                let mut agreeing = HashSet::from_iter(entries.map(|entry| (&entry.fund, entry.asset(), entry.wallet)));
                for row in rows.iter().filter(|row| row.kind != crate::BreakKind::WalletNotOwned) {
                    agreeing.remove(&(&row.fund, row.asset(), row.wallet));
                }
                agreeing.len()
            }
            Answer::Transactions(it) => {
                let opens = self.judged_at(it.terms.from_block.saturating_sub(1));
                let has_one = |it: &&reconciliation::transactions::Bridge| {
                    is_negative(&it.opening) && opens(&it.fund) || is_negative(&it.chain) && closes(&it.fund)
                };
                it.bridges.iter().filter(has_one).count()
            }
        };
        self.negative_balances.unwrap_or(0).max((in_rows + elsewhere) as u64)
    }

    /// A file that counts negative balances marks those rows, and no others unless it judges wallets. One that does not marks none.
    pub(crate) fn check_negative(&self, block: Height) -> Result<(), Rejection> {
        let (rows, stated) = (self.judged_rows(block), self.negative_balances);
        let is_right = |(&(is_negative, is_marked), (.., wallet)): (&(bool, bool), (_, _, Option<_>))| {
            is_marked == (is_negative && stated.is_some()) || (is_marked && self.judges_wallets && wallet.is_none())
        };
        let are_right = rows.iter().zip(self.answer.keys()).all(is_right);
        require!(are_right, "the rows that are marked as negative are not those with a negative balance");
        let marked = rows.iter().filter(|row| row.1).count() as u64;
        let has_all_rows =
            !self.judges_wallets && matches!(self.answer, Answer::Holdings { .. } | Answer::Statement { .. });
        let fits = stated.map_or(!self.judges_wallets, |count| {
            count > 0 && if has_all_rows { count == marked } else { count >= marked }
        });
        require!(fits, "negative_balances is not the count of the marked rows");
        Ok(())
    }
}
