//! Matches the rows that have no hash, by amount and date.
//!
//! A row may stand for a transfer, a transaction or a day, and several rows for one transfer. No other sums are tried:
//! among enough amounts some always add up, and that would hide errors.

use super::account::{Account, MOST_PARTS, State};
use super::splits::Splits;
use super::{DAY_MS, Netting, When, pairing};
use crate::Version;
use corvid::Millis;
use foldhash::HashMap;
use num_bigint::BigInt;
use std::collections::BTreeSet;
use std::ops::Range;

/// What one row may stand for.
#[derive(Clone, Copy, PartialEq)]
enum Unit {
    Transfer,
    /// The same, or a side of an internal transfer whose other side has a row too.
    Side,
    Transaction,
    /// All that a transaction brought in, or all that it paid out.
    HalfTransaction,
    Day,
    HalfDay,
}

/// An amount may fit several units, and the first to be tried takes it. So each way of keeping books has its own order.
const HABITS: [&[Unit]; 5] = [&[], &[Unit::Side], &[Unit::Transaction], BY_HALF_DAY, BY_DAY];
const BY_HALF_DAY: &[Unit] = &[Unit::HalfDay];
const BY_DAY: &[Unit] = &[Unit::Day, Unit::HalfDay];

/// What follows any of those.
const ALL_UNITS: [Unit; 6] =
    [Unit::Transfer, Unit::Transaction, Unit::HalfTransaction, Unit::Side, Unit::Day, Unit::HalfDay];

pub fn run(account: &mut Account) {
    let (mut zeros, rows): (Vec<_>, _) =
        account.free_rows().into_iter().partition(|&it| account.rows[it].amount.is_zero());
    account.mark(State::Settled, &zeros, &[]);
    let tries_whole_days = account.context.version >= Version::V2;
    zeros.retain(|_| tries_whole_days);
    if rows.is_empty() && zeros.is_empty() {
        return;
    }
    let best = best_plan(account, (&rows, &zeros));
    for (rows, legs) in best.matches {
        let (rows, legs) = (&best.matched_rows[rows], &best.matched_legs[legs]);
        account.inferred.push((account.sum_booked(rows), rows[0], legs[0]));
        if tries_whole_days && account.is_inside(legs[0]) && account.offset_one_another(legs) {
            account.note_net_row(rows[0]);
        }
        account.settle(rows, legs);
    }
}

/// The first that leaves the fewest rows over. But a sum may equal one of its transfers, so what it leaves of those counts next.
fn best_plan(account: &Account, rows: (&[usize], &[usize])) -> Plan {
    let is_first_version = account.context.version == Version::V1;
    let is_daily = account.context.is_daily;
    let flaws = |plan: &Plan| match is_first_version {
        true => [plan.left_over(account), 0, 0],
        false => [plan.left_over(account), plan.unrecorded(account), if is_daily { 0 } else { plan.netted(account) }],
    };
    let mut best = Plan::make(account, rows, HABITS[0]);
    let mut least = flaws(&best);
    for &habit in HABITS[1..].iter().filter(|&&habit| !is_first_version || habit != BY_HALF_DAY) {
        if least == [0; 3] || (is_first_version && best.legs.is_empty()) {
            break;
        }
        let plan = Plan::make(account, rows, habit);
        let found = flaws(&plan);
        // In other books, days would swallow the movements that were omitted.
        let compared = if habit == BY_DAY && !is_daily { ..1 } else { ..3 };
        if found[compared] < least[compared] {
            (best, least) = (plan, found);
        }
    }
    best
}

/// One way of matching, which is not yet recorded.
#[derive(Default)]
struct Plan {
    /// Those that are still free, in order.
    rows: Vec<usize>,
    legs: Vec<usize>,
    /// Each is a range of `matched_rows`, and one of `matched_legs`.
    matches: Vec<(Range<usize>, Range<usize>)>,
    matched_rows: Vec<usize>,
    matched_legs: Vec<usize>,
}

impl Plan {
    fn make(account: &Account, (rows, zeros): (&[usize], &[usize]), habit: &[Unit]) -> Self {
        let mut plan = Self { rows: rows.into(), legs: account.free_legs(), ..Self::default() };
        // A match across the period's edge is a break, so it is the last resort.
        for is_across in [false, true] {
            for &unit in habit.iter().chain(&ALL_UNITS) {
                plan.step(account, |plan| plan.match_equal(account, unit, is_across));
            }
            for unit in [Unit::Transfer, Unit::Transaction] {
                plan.step(account, |plan| plan.match_split(account, unit, is_across));
            }
        }
        // A row of zero needs no movement, but may stand for a day on which all that came also went.
        let left_over = std::mem::replace(&mut plan.rows, zeros.into());
        plan.step(account, |plan| plan.match_equal(account, Unit::Day, false));
        Self { rows: left_over, ..plan }
    }

    /// How many transactions of the period still need a row.
    fn unrecorded(&self, account: &Account) -> usize {
        account.needing_rows(&self.legs).filter(|legs| account.is_inside(legs[0])).count()
    }

    fn netted(&self, account: &Account) -> usize {
        self.matches.iter().filter(|(_, legs)| account.offset_one_another(&self.matched_legs[legs.clone()])).count()
    }

    fn left_over(&self, account: &Account) -> usize {
        self.rows.iter().filter(|&&row| account.is_booked_inside[row]).count()
    }

    fn step(&mut self, account: &Account, step: impl FnOnce(&mut Self)) {
        let drop_taken = |free: &mut Vec<usize>, taken: &[usize], all: usize| {
            let mut is_taken = vec![false; all];
            taken.iter().for_each(|&nth| is_taken[nth] = true);
            free.retain(|&nth| !is_taken[nth]);
        };
        if !self.rows.is_empty() && !self.legs.is_empty() {
            let (rows, legs) = (self.matched_rows.len(), self.matched_legs.len());
            step(self);
            drop_taken(&mut self.rows, &self.matched_rows[rows..], account.rows.len());
            drop_taken(&mut self.legs, &self.matched_legs[legs..], account.legs.len());
        }
    }

    fn add(&mut self, rows: &[usize], legs: &[usize]) {
        let append = |all: &mut Vec<usize>, more: &[usize]| {
            all.extend(more);
            all.len() - more.len()..all.len()
        };
        self.matches.push((append(&mut self.matched_rows, rows), append(&mut self.matched_legs, legs)));
    }

    /// Matches single rows with units of their amount.
    fn match_equal(&mut self, account: &Account, unit: Unit, is_across: bool) {
        let mut amounts = HashMap::<&BigInt, usize>::default();
        let class_of_row = |&row: &usize| {
            let (next, when) = (amounts.len(), account.rows[row].when);
            let class = (*amounts.entry(account.booked(row)).or_insert(next), account.is_booked_inside[row]);
            (class, when.last, row)
        };
        let mut rows = Vec::from_iter(self.rows.iter().map(class_of_row));
        let units = self.units(account, unit);
        let may_offset = account.terms.netting != Some(Netting::Transaction);
        let allowed = units.iter().filter(|legs| may_offset || !account.offset_one_another(legs));
        let mut units = Vec::from_iter(allowed.filter_map(|legs| {
            let amount = account.rounding.forms(account.sum_moved(legs)).find_map(|it| amounts.get(&it).copied())?;
            Some(((amount, account.is_inside(legs[0]) != is_across), legs))
        }));
        rows.sort_unstable();
        units.sort_unstable();
        let (mut rest, mut found) = (&units[..], Vec::new());
        for rows in rows.chunk_by(|a, b| a.0 == b.0) {
            rest = &rest[rest.iter().take_while(|unit| unit.0 < rows[0].0).count()..];
            match (rows, &rest[..rest.iter().take_while(|unit| unit.0 == rows[0].0).count()]) {
                (_, []) => {}
                (&[(.., row)], &[(_, legs)]) => found.extend(account.is_near(row, legs[0]).then_some((row, legs))),
                (_, units) => {
                    let dates = Vec::from_iter(rows.iter().map(|row| account.rows[row.2].when));
                    let times = Vec::from_iter(units.iter().map(|unit| account.legs[unit.1[0]].time));
                    let pairs = pairing::pairs(&dates, &times, account.terms.window_ms());
                    found.extend(pairs.into_iter().map(|(row, unit)| (rows[row].2, units[unit].1)));
                }
            }
        }
        let sides = found.iter().map(|(_, legs)| legs[0]).filter(|&leg| account.legs[leg].is_internal());
        let sides = BTreeSet::from_iter(sides);
        found.retain(|(_, legs)| !sides.contains(&legs[0]) || sides.contains(&account.other_side(legs[0])));
        found.into_iter().for_each(|(row, legs)| self.add(&[row], legs));
    }

    /// Matches units with several free rows of one date and sign.
    fn match_split(&mut self, account: &Account, unit: Unit, is_across: bool) {
        let units = self.units(account, unit);
        let mut splits = Splits::new(account, units.iter(), is_across);
        let is_by_line = account.context.version < Version::V3;
        let group = |&row: &usize| {
            let is_paid = !is_by_line && *account.booked(row) < BigInt::ZERO;
            (account.rows[row].date, account.is_booked_inside[row], is_paid)
        };
        let mut rows = self.rows.clone();
        rows.sort_by_key(group);
        for all in rows.chunk_by(|a, b| group(a) == group(b)).filter(|all| all.len() > 1) {
            let mut add = |rows: &[usize], legs: &[usize]| self.add(rows, legs);
            let left = if is_by_line || all.len() > MOST_PARTS { splits.match_runs(all, &mut add) } else { all.into() };
            if !is_by_line && (2..=MOST_PARTS).contains(&left.len()) {
                splits.match_any(left, &mut add);
            }
        }
    }

    fn units(&self, account: &Account, unit: Unit) -> Units {
        // Only the rows know the books' zone.
        let dates = self.rows.iter().take_while(|_| matches!(unit, Unit::Day | Unit::HalfDay));
        let days: BTreeSet<When> =
            dates.map(|&row| account.rows[row].when).filter(|when| when.last - when.first > DAY_MS / 2).collect();
        let key = |nth: usize| {
            let leg = Some(&account.legs[nth]).filter(|leg| unit == Unit::Side || !leg.is_internal())?;
            let group = match unit {
                Unit::Transfer | Unit::Side => (nth as u64, None),
                Unit::Transaction | Unit::HalfTransaction => leg.transaction(),
                Unit::Day | Unit::HalfDay => {
                    let day = days.range(..=When { first: leg.time, last: Millis::MAX }).next_back();
                    (day.filter(|day| leg.time <= day.last)?.first, None)
                }
            };
            let is_paid = matches!(unit, Unit::HalfTransaction | Unit::HalfDay) && leg.amount.0 < BigInt::ZERO;
            Some(((group, is_paid, account.is_inside(nth)), nth))
        };
        let mut keyed = Vec::from_iter(self.legs.iter().copied().filter_map(key));
        keyed.sort();
        let lengths = keyed.chunk_by(|a, b| a.0 == b.0).map(<[_]>::len).collect();
        Units { legs: keyed.into_iter().map(|it| it.1).collect(), lengths }
    }
}

/// Groups of free movements, end to end.
struct Units {
    legs: Vec<usize>,
    lengths: Vec<usize>,
}

impl Units {
    fn iter(&self) -> impl Iterator<Item = &[usize]> {
        self.lengths.iter().scan(&self.legs[..], |rest, &length| rest.split_off(..length))
    }
}
