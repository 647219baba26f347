//! What a period's package takes from the registers.

use crate::reach::DISPUTED;
use crate::standing::Run;
use crate::{Compared, Reader, Result, Row, RunRow, require};
use admission::Metered;
use corvid::B256;
use jiff::Timestamp;
use ledger::PeriodName;
use std::collections::{BTreeMap, BTreeSet};

/// A run, as far as it is about some chosen funds.
#[derive(Debug)]
pub struct ScheduledRun {
    pub run: RunRow,
    pub funds: Vec<String>,
    /// How many of them it has compared wallet by wallet.
    pub by_wallet: usize,
    /// How many of their differences it has set aside.
    pub set_aside: u64,
    /// Whether the small differences of those whose last run it is reach the threshold together.
    pub is_material: bool,
    /// Its other warnings about any of them.
    pub warnings: Vec<String>,
    /// Those about the funds whose last run it is, each with its funds.
    pub standing_warnings: Vec<(String, Vec<String>)>,
    /// Whether it is their last run, and has not kept its warnings.
    pub may_hide_warnings: bool,
    /// Whether it is their last run, and has not kept whether it set aside rounding of theirs.
    pub may_hide_rounding: bool,
    /// Whether it has not kept how much their own small differences are worth, though they have some breaks.
    pub may_be_material: bool,
    /// Whether it may have looked at blocks that a resolution has replaced. It is then no fund's last.
    pub is_disputed: bool,
}

/// A fund's last run of one kind.
#[derive(Debug)]
pub struct LastRun {
    pub books_sha256: B256,
    /// How many of the fund's differences it has set aside, and how many more that are rounding which cancels.
    pub set_aside: u64,
    pub cancelled_rounding: u64,
    /// Whether it has saved the small differences as breaks. That depends on all its funds, so no package says it.
    pub has_small_breaks: bool,
    /// Whether the rounding of transactions is neither among its breaks nor counted.
    pub may_hide_rounding: bool,
}

/// The runs that have compared just one period, and their breaks.
#[derive(Debug, Default)]
pub struct Schedule {
    /// Oldest first.
    pub runs: Vec<ScheduledRun>,
    pub breaks: Vec<Row>,
    pub last_runs: BTreeMap<(Compared, String), LastRun>,
    /// The first and the last entry of each lost file that may have been about it, and was given up.
    pub given_up: Vec<(u64, u64)>,
    /// When the registers last went on from a copy, and the funds that may have had later entries, if any may.
    ///
    /// Those have a last run from before then. If the copy was known to be older, an explanation from before counts too.
    pub stale: Option<(Timestamp, BTreeSet<String>)>,
}

impl Reader<'_> {
    /// What a package of these funds has, from all registers. The user may see them all, but its readers may see no other.
    pub fn schedule(&self, period: PeriodName, funds: &BTreeSet<String>) -> Result<Schedule> {
        let (period, mut schedule) = (self.period(period)?, Schedule::default());
        let names = Vec::from_iter(funds.iter().map(String::as_str));
        schedule.given_up = self.registers.holes.check_block(period.basis.block, &names)?;
        let all = self.registers.by_name.values().flat_map(|register| self.runs(register));
        let mut runs = Vec::from_iter(
            all.filter(|run| period.has(&run.terms.basis) && run.terms.funds.among(funds).next().is_some()),
        );
        runs.sort_by_key(|run| run.origin.entry);
        if !runs.is_empty() {
            let rows = self.registers.breaks.keys().filter_map(|&id| self.row_among(id, Some(funds), Some(period)));
            schedule.breaks.extend(Metered(rows));
        }
        let standing = schedule.breaks.iter().filter(|row| row.state.stands());
        let with_breaks = BTreeSet::from_iter(standing.map(|row| (row.compared, &*row.finding.fund)));
        for run @ Run { origin, terms, .. } in Metered(runs.into_iter()) {
            let own = Vec::from_iter(terms.funds.among(funds).cloned());
            let last = |fund: &String| self.registers.runs.last(fund, &terms.basis, self.through);
            let ended =
                Vec::from_iter(own.iter().filter(|it| last(it).is_some_and(|it| it.origin.entry == origin.entry)));
            let (is_disputed, register) = (self.disputes.touch(run), terms.register);
            if let Some(fund) = ended.first() {
                require!(!is_disputed, Conflict, "the last run of {fund:?}, in the register {register}, {DISPUTED}");
            }
            let set_aside_of = |fund: &String| terms.set_aside.get(fund).copied().unwrap_or(0);
            let cancelled_of = |fund: &String| terms.cancelled_rounding.get(fund).copied().unwrap_or(0);
            for &fund in &ended {
                let last = LastRun {
                    books_sha256: terms.books_sha256,
                    set_aside: set_aside_of(fund),
                    cancelled_rounding: cancelled_of(fund),
                    has_small_breaks: terms.is_material_in_aggregate,
                    may_hide_rounding: terms.may_hide_rounding(),
                };
                schedule.last_runs.insert((terms.basis.compared, fund.clone()), last);
                if let Some(back) = self.went_back.filter(|it| origin.entry <= it.entries) {
                    schedule.stale.get_or_insert((back.time, BTreeSet::new())).1.insert(fund.clone());
                }
            }
            let is_material = terms.is_material_for(|fund| ended.binary_search_by_key(&fund, |it| it.as_str()).is_ok());
            let has_breaks = ended.iter().any(|fund| with_breaks.contains(&(terms.basis.compared, fund.as_str())));
            let warnings = terms.warnings.iter().filter(|(_, about)| about.among(funds).next().is_some());
            let standing_warnings = warnings.clone().filter_map(|(line, about)| {
                let funds = Vec::from_iter(ended.iter().copied().filter(|fund| about.contains(fund)).cloned());
                (!funds.is_empty()).then(|| (line.clone(), funds))
            });
            schedule.runs.push(ScheduledRun {
                run: self.run_row_for(run, Some(funds)),
                by_wallet: own.iter().filter(|&fund| terms.by_wallet.contains(fund)).count(),
                set_aside: own.iter().map(|fund| set_aside_of(fund) + cancelled_of(fund)).sum(),
                is_material: is_material == Some(true),
                standing_warnings: standing_warnings.collect(),
                warnings: warnings.map(|(line, _)| line.clone()).collect(),
                may_hide_warnings: !ended.is_empty() && terms.may_hide_warnings(),
                may_hide_rounding: !ended.is_empty() && terms.may_hide_rounding(),
                may_be_material: is_material.is_none() && has_breaks,
                is_disputed,
                funds: own,
            });
        }
        if let Some(back) = self.went_back.filter(|it| !it.is_routine) {
            // A new run keeps an explanation and its approval, though a lost entry may have replaced them.
            let is_old = |row: &&Row| {
                let explained = self.visible(row.id, Some(period)).and_then(|it| it.standing.explained.clone());
                row.state.stands() && explained.is_some_and(|it| it.origin.entry <= back.entries)
            };
            for row in schedule.breaks.iter().filter(is_old) {
                schedule.stale.get_or_insert((back.time, BTreeSet::new())).1.insert(row.finding.fund.to_string());
            }
        }
        Ok(schedule)
    }
}
