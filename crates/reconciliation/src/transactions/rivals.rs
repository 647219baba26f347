//! Finds the matches that a break's row or movement could just as well have been in. The break may then be about any of them.

use super::account::{Account, Inferred};
use corvid::Millis;
use num_bigint::BigInt;
use std::ops::Range;

/// The most that a break lists beside its own.
const MOST_LISTED: usize = 9;

pub struct Rivals<'a> {
    account: &'a Account<'a>,
    /// By amount and then in chain order.
    matches: Vec<&'a Inferred>,
    /// Where each run ends. In a run, each match could trade with the next.
    ends: Vec<usize>,
}

/// One run, as pairs of a row and a movement.
pub struct Run {
    pub count: usize,
    pub ends: [(usize, usize); 2],
    pub nearest: Vec<(usize, usize)>,
}

impl<'a> Rivals<'a> {
    pub fn of(account: &'a Account<'a>) -> Self {
        let sums = account.findings.iter();
        let sums = sums
            .flat_map(|it| account.rounding.forms(account.sum_moved(&it.legs)).chain([account.sum_booked(&it.rows)]));
        let amounts: foldhash::HashSet<BigInt> = sums.collect();
        let is_rival = |(amount, row, leg): &&Inferred| {
            account.is_booked_inside[*row] && account.is_inside(*leg) && amounts.contains(amount)
        };
        let mut matches = Vec::from_iter(account.inferred.iter().filter(is_rival));
        matches.sort_unstable_by_key(|&(amount, _, leg)| (amount, leg));
        let could_trade =
            |a: &&Inferred, b: &&Inferred| a.0 == b.0 && (account.is_near(a.1, b.2) || account.is_near(b.1, a.2));
        let mut ends = Vec::new();
        matches.chunk_by(could_trade).for_each(|run| ends.push(ends.last().unwrap_or(&0) + run.len()));
        Self { account, matches, ends }
    }

    pub fn of_row(&self, row: usize) -> Option<Run> {
        let account = self.account;
        self.around(account.booked(row), account.rows[row].when.first, |it| account.is_near(row, it.2))
    }

    pub fn of_leg(&self, leg: usize) -> Option<Run> {
        let account = self.account;
        let of = |amount: BigInt| self.around(&amount, account.legs[leg].time, |it| account.is_near(it.1, leg));
        account.rounding.forms(account.moved(leg).clone()).find_map(of)
    }

    /// The runs of the matches of `amount` near `time` that `could_take` it.
    fn around(&self, amount: &BigInt, time: Millis, could_take: impl Fn(&Inferred) -> bool) -> Option<Run> {
        let time_of = |it: &Inferred| self.account.legs[it.2].time;
        let at = self.matches.partition_point(|it| (&it.0, time_of(it)) < (amount, time));
        let close = at.saturating_sub(MOST_LISTED)..self.matches.len().min(at + MOST_LISTED);
        let mut takers = close.clone().filter(|&nth| self.matches[nth].0 == *amount && could_take(self.matches[nth]));
        let first = takers.next()?;
        let run = self.run_of(first).start..self.run_of(takers.next_back().unwrap_or(first)).end;
        let mut nearest = Vec::from_iter(close.filter(|nth| run.contains(nth)));
        nearest.sort_by_key(|&nth| time_of(self.matches[nth]).abs_diff(time));
        let pair = |nth: usize| (self.matches[nth].1, self.matches[nth].2);
        let nearest = nearest.into_iter().take(MOST_LISTED).map(pair).collect();
        Some(Run { count: run.len(), ends: [run.start, run.end - 1].map(pair), nearest })
    }

    fn run_of(&self, nth: usize) -> Range<usize> {
        let run = self.ends.partition_point(|&end| end <= nth);
        run.checked_sub(1).map_or(0, |before| self.ends[before])..self.ends[run]
    }
}

impl Run {
    /// Its ends, and those that are listed.
    pub fn known(&self) -> impl Iterator<Item = (usize, usize)> {
        self.ends.iter().chain(&self.nearest).copied()
    }
}
