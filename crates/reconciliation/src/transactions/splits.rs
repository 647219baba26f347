//! Finds the rows of one date that are the parts of one transfer or transaction.

use super::account::{Account, MOST_PARTS};
use crate::Version;
use corvid::Millis;
use num_bigint::BigInt;
use std::collections::BTreeSet;

/// The most movements in one band of amounts that are looked at for a sum.
const MOST_TRIED: usize = 32;

/// The most steps in the search for the best way to share out one date's rows.
const MOST_STEPS: usize = 1000;

/// Whether it is in the period, its band of amounts, its time and its movements.
type Whole<'a> = (bool, BigInt, Millis, &'a [usize]);

/// Some of a few rows, a bit for each, and what they add up to.
type Share<'s, 'a> = (u32, &'s Whole<'a>);

pub struct Splits<'a> {
    account: &'a Account<'a>,
    is_across: bool,
    /// That of a band. Its amounts are alike to the books, and their movements are kept in order of time.
    width: BigInt,
    free: BTreeSet<Whole<'a>>,
}

impl<'a> Splits<'a> {
    pub fn new(account: &'a Account<'a>, units: impl Iterator<Item = &'a [usize]>, is_across: bool) -> Self {
        let width = if account.context.version >= Version::V4 { account.rounding.half_unit() } else { 1.into() };
        let whole = |legs: &'a [usize]| {
            (account.is_inside(legs[0]), account.sum_moved(legs) / &width, account.legs[legs[0]].time, legs)
        };
        Self { account, is_across, free: units.map(whole).collect(), width }
    }

    /// The earliest first, which leaves the most to later dates.
    fn fitting<'s>(&'s self, rows: &[usize]) -> impl Iterator<Item = &'s Whole<'a>> {
        let account = self.account;
        let (side, booked) = (account.is_booked_inside[rows[0]] != self.is_across, account.sum_booked(rows));
        let (lost, times) = (account.rounding.most_lost(rows.len()), account.rows[rows[0]].when);
        let times = times.widened(account.terms.window_ms());
        let in_bands = |first, last| {
            let range = (side, first, *times.start(), &[][..])..=(side, last, *times.end(), &[usize::MAX]);
            self.free.range(range).take(MOST_TRIED)
        };
        let (first, last) = ((&booked - &lost) / &self.width, (booked + lost) / &self.width);
        let mut near = Vec::new();
        if account.context.version >= Version::V4 {
            let bands = std::iter::successors(Some(first), |band| (*band < last).then(|| band + 1));
            near.extend(bands.flat_map(|band| in_bands(band.clone(), band)));
            near.sort_by_key(|it| it.2);
        } else {
            near.extend(in_bands(first, last).filter(|it| times.contains(&it.2)));
        }
        near.into_iter().filter(move |it| account.agree(rows, it.3))
    }

    /// Matches rows of one sign that follow one another. Gives those that are left.
    pub fn match_runs(&mut self, all: &[usize], mut add: impl FnMut(&[usize], &[usize])) -> Vec<usize> {
        let (account, mut rest, mut left) = (self.account, all, Vec::new());
        while let Some(&first) = rest.first() {
            // Rows of both signs could cancel, and an invented receipt and payment would pass for parts.
            let has_sign = |&&row: &&usize| account.booked(row).sign() == account.booked(first).sign();
            let is_whole = rest.len() == all.len() && all.len() > MOST_PARTS && all.iter().all(|it| has_sign(&it));
            let most = rest.iter().take(MOST_PARTS).take_while(has_sign).count();
            let mut lengths = is_whole.then_some(all.len()).into_iter().chain(2..=most);
            let found = lengths.find_map(|length| Some((length, self.fitting(&rest[..length]).next()?.clone())));
            match &found {
                Some((length, whole)) => add(&rest[..*length], self.free.take(whole).expect("it is free").3),
                None => left.push(first),
            }
            rest = &rest[found.map_or(1, |it| it.0)..];
        }
        left
    }

    /// Matches as many as it can of up to [`MOST_PARTS`] rows of one sign, whatever their order in the books.
    pub fn match_any(&mut self, mut rows: Vec<usize>, mut add: impl FnMut(&[usize], &[usize])) {
        let account = self.account;
        rows.sort_by_key(|&row| (account.rows[row].when, account.booked(row)));
        let chosen =
            |bits: u32| Vec::from_iter((0..rows.len()).filter(|nth| bits >> nth & 1 == 1).map(|nth| rows[nth]));
        let (all, mut shares) = ((1 << rows.len()) - 1, Vec::new());
        for bits in (1..=all).filter(|bits: &u32| bits.count_ones() > 1) {
            shares.extend(self.fitting(&chosen(bits)).take(MOST_PARTS / 2).map(|whole| (bits, whole)));
        }
        shares.sort_by_key(|(bits, _)| bits.count_ones());
        let mut search = Search { shares: &shares, taken: Vec::new(), best: Vec::new(), steps: 0 };
        search.share_out(all);
        for (bits, whole) in Vec::from_iter(search.best.into_iter().map(|(bits, whole)| (bits, whole.clone()))) {
            add(&chosen(bits), self.free.take(&whole).expect("it is free").3);
        }
    }
}

/// For the shares with no row or movement in common that have the most rows, and then the most movements.
struct Search<'s, 'a> {
    shares: &'s [Share<'s, 'a>],
    taken: Vec<Share<'s, 'a>>,
    best: Vec<Share<'s, 'a>>,
    steps: usize,
}

impl Search<'_, '_> {
    fn share_out(&mut self, rows: u32) {
        let worth = |shares: &[Share]| (shares.iter().map(|it| it.0.count_ones()).sum::<u32>(), shares.len());
        if worth(&self.taken) > worth(&self.best) {
            self.best.clone_from(&self.taken);
        }
        self.steps += 1;
        if rows == 0 || self.steps > MOST_STEPS {
            return;
        }
        let first = 1 << rows.trailing_zeros();
        for &(bits, whole) in self.shares.iter().filter(|(bits, _)| bits & first != 0 && bits & !rows == 0) {
            if self.taken.iter().all(|(_, other)| other.3 != whole.3) {
                self.taken.push((bits, whole));
                self.share_out(rows & !bits);
                self.taken.pop();
            }
        }
        self.share_out(rows & !first);
    }
}
