//! One fund's or wallet's rows and movements of one asset, and what has become of each. Both are named by their places in it.

use super::{Counts, Entry, Kind, Leg, Terms};
use crate::stop::checkpoint;
use crate::{Amount, Parts, Rounding, Version};
use num_bigint::{BigInt, BigUint, Sign};

/// The most rows that are added up for one movement, unless a hash or their date ties them together.
pub const MOST_PARTS: usize = crate::rounding::MOST_PARTS;

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum State {
    Free,
    /// It has its counterpart, or needs none.
    Settled,
    Reported,
}

/// A break to be.
pub struct Finding {
    pub kind: Kind,
    pub rows: Vec<usize>,
    pub legs: Vec<usize>,
    /// Of a duplicate: the row that it repeats, and a movement of their transaction if they name one.
    pub original: Option<(usize, Option<usize>)>,
}

/// A match that no hash confirms: the books' amount, the first row and the first movement.
pub type Inferred = (BigInt, usize, usize);

/// What an account's own rows and movements do not show.
#[derive(Clone, Copy)]
pub struct Context {
    pub version: Version,
    /// Whether some row is dated outside the period, so that the file was not cut to it.
    pub goes_beyond: bool,
    /// Whether each row is taken to stand for a whole day.
    pub is_daily: bool,
}

pub struct Account<'a> {
    pub context: Context,
    pub terms: &'a Terms,
    pub rounding: Rounding,
    pub rows: &'a [Entry],
    pub legs: &'a [Leg],
    pub row_states: Vec<State>,
    pub leg_states: Vec<State>,
    /// Whether the books have each row in the period.
    pub is_booked_inside: Vec<bool>,
    pub findings: Vec<Finding>,
    pub inferred: Vec<Inferred>,
    /// The books less the chain, over all that is settled in the period.
    pub rounded_off: BigInt,
    /// Whether anything was rounded off, even if all that adds up to nothing.
    pub is_rounded: bool,
    /// The line of the first row that was matched as a day's net amount.
    pub first_net_row: Option<u32>,
    /// All but those that follow from `row_states`.
    counts: Counts,
}

impl<'a> Account<'a> {
    pub fn new(terms: &'a Terms, rounding: Rounding, rows: &'a [Entry], legs: &'a [Leg], context: Context) -> Self {
        Self {
            context,
            terms,
            rounding,
            rows,
            legs,
            row_states: vec![State::Free; rows.len()],
            leg_states: vec![State::Free; legs.len()],
            is_booked_inside: rows.iter().map(|row| terms.overlaps(row.when)).collect(),
            findings: Vec::new(),
            inferred: Vec::new(),
            rounded_off: BigInt::ZERO,
            is_rounded: false,
            first_net_row: None,
            counts: Counts::default(),
        }
    }

    /// Every step of the matching reads amounts, so this and [`Self::moved`] are where it can be stopped.
    pub fn booked(&self, row: usize) -> &'a BigInt {
        checkpoint();
        &self.rows[row].amount.0
    }

    pub fn moved(&self, leg: usize) -> &'a BigInt {
        checkpoint();
        &self.legs[leg].amount.0
    }

    pub fn sum_booked(&self, rows: &[usize]) -> BigInt {
        rows.iter().map(|&row| self.booked(row)).sum()
    }

    pub fn sum_moved(&self, legs: &[usize]) -> BigInt {
        legs.iter().map(|&leg| self.moved(leg)).sum()
    }

    pub fn is_inside(&self, leg: usize) -> bool {
        self.terms.has(self.legs[leg].block)
    }

    /// The other side of an internal transfer.
    pub fn other_side(&self, leg: usize) -> usize {
        if *self.moved(leg) > BigInt::ZERO { leg + 1 } else { leg - 1 }
    }

    /// Whether a movement is within the window of a row's date.
    pub fn is_near(&self, row: usize, leg: usize) -> bool {
        self.rows[row].when.widened(self.terms.window_ms()).contains(&self.legs[leg].time)
    }

    pub fn free_rows(&self) -> Vec<usize> {
        (0..self.rows.len()).filter(|&row| self.row_states[row] == State::Free).collect()
    }

    pub fn free_legs(&self) -> Vec<usize> {
        (0..self.legs.len()).filter(|&leg| self.leg_states[leg] == State::Free).collect()
    }

    /// The books may have rounded each row, or each movement before they added those up. A row of zero excuses nothing.
    pub fn agree(&self, rows: &[usize], legs: &[usize]) -> bool {
        let parts: Parts = rows.iter().map(|&row| self.booked(row)).collect();
        let external = legs.iter().filter(|&&leg| !self.legs[leg].is_internal()).map(|&leg| self.moved(leg));
        let chain = (&self.sum_moved(legs), (parts.count > 0).then_some(external));
        let booked = self.sum_booked(rows);
        self.rounding.explain((&booked, parts), chain).is_some() && !self.overstate_flows(rows, legs)
    }

    /// Whether rows cancel one another by more than their movements do.
    pub fn overstate_flows(&self, rows: &[usize], legs: &[usize]) -> bool {
        let moved = || cancelled(legs.iter().map(|&leg| self.moved(leg))) + self.rounding.most_lost(legs.len());
        rows.len() > 1 && cancelled(rows.iter().map(|&row| self.booked(row))) > moved()
    }

    fn by_transaction<'b>(&self, legs: &'b [usize]) -> impl Iterator<Item = &'b [usize]> {
        legs.chunk_by(|&a, &b| self.legs[a].transaction() == self.legs[b].transaction())
    }

    /// For each transaction among `legs` that changes the books' balance, its movements that do.
    pub fn needing_rows(&self, legs: &[usize]) -> impl Iterator<Item = Vec<usize>> {
        let counts = |&leg: &usize| !self.legs[leg].is_internal() && !self.agree(&[], &[leg]);
        let needed = move |legs: &[usize]| Vec::from_iter(legs.iter().copied().filter(counts));
        self.by_transaction(legs).filter(|legs| !self.agree(&[], legs)).map(needed).filter(|legs| !legs.is_empty())
    }

    /// Whether one transaction among `legs` adds to the balance, and another takes from it.
    pub fn offset_one_another(&self, legs: &[usize]) -> bool {
        let has = |sign| self.needing_rows(legs).any(|legs| self.sum_moved(&legs).sign() == sign);
        legs.len() > 1 && has(Sign::Plus) && has(Sign::Minus)
    }

    /// Notes a row that stands for transactions which offset one another.
    pub fn note_net_row(&mut self, row: usize) {
        self.first_net_row = self.first_net_row.into_iter().chain([self.rows[row].line]).min();
        self.counts.netted += u64::from(self.is_booked_inside[row]);
    }

    /// Records that rows stand for movements, of which there is at least one, and all on one side of the period's edge.
    pub fn settle(&mut self, rows: &[usize], legs: &[usize]) {
        let (is_inside, time) = (self.is_inside(legs[0]), self.legs[legs[0]].time);
        if self.context.goes_beyond && !is_inside {
            // The edge cuts this date in two, and the chain says on which side the row belongs.
            let rightly_dated = rows.iter().filter(|&&row| self.rows[row].when.widened(0).contains(&time));
            rightly_dated.for_each(|&row| self.is_booked_inside[row] = false);
        }
        if rows.iter().any(|&row| self.is_booked_inside[row] != is_inside) {
            return self.report(Kind::WrongPeriod, rows, legs);
        }
        if is_inside {
            self.round_off(self.sum_booked(rows) - self.sum_moved(legs));
            if self.rows[rows[0]].tx_hash.is_none() && legs.iter().any(|&leg| self.legs[leg].event.is_some()) {
                self.counts.without_hash += rows.len() as u64;
            }
        }
        self.mark(State::Settled, rows, legs);
    }

    /// Records that movements of the period add up to nothing that the books could show.
    pub fn excuse(&mut self, legs: &[usize]) {
        let is_second_side = |leg: usize| self.legs[leg].is_internal() && self.other_side(leg) < leg;
        self.counts.need_no_row += legs.iter().filter(|&&leg| !is_second_side(leg)).count() as u64;
        for legs in self.by_transaction(legs).collect::<Vec<_>>() {
            self.round_off(-self.sum_moved(legs));
        }
        self.mark(State::Settled, &[], legs);
    }

    fn round_off(&mut self, difference: BigInt) {
        self.is_rounded |= difference != BigInt::ZERO;
        self.rounded_off += difference;
    }

    /// It is a break if any of it is in the period.
    pub fn report(&mut self, kind: Kind, rows: &[usize], legs: &[usize]) {
        self.add(Finding { kind, rows: rows.into(), legs: legs.into(), original: None });
    }

    pub fn report_duplicate(&mut self, row: usize, of: usize, leg: Option<usize>) {
        self.add(Finding { kind: Kind::Duplicate, rows: vec![row], legs: Vec::new(), original: Some((of, leg)) });
    }

    fn add(&mut self, mut finding: Finding) {
        let is_of_period = finding.rows.iter().any(|&row| self.is_booked_inside[row])
            || finding.legs.iter().any(|&leg| self.is_inside(leg));
        self.mark(if is_of_period { State::Reported } else { State::Settled }, &finding.rows, &finding.legs);
        finding.rows.sort_unstable();
        self.findings.extend(is_of_period.then_some(finding));
    }

    pub fn mark(&mut self, state: State, rows: &[usize], legs: &[usize]) {
        rows.iter().for_each(|&row| self.row_states[row] = state);
        legs.iter().for_each(|&leg| self.leg_states[leg] = state);
    }

    pub fn is_exact(&self) -> bool {
        self.findings.is_empty() && self.rounded_off == BigInt::ZERO
    }

    /// What the books and the chain have of these in the period.
    pub fn in_period(&self, rows: impl Iterator<Item = usize>, legs: impl Iterator<Item = usize>) -> (BigInt, BigInt) {
        let booked = rows.filter(|&row| self.is_booked_inside[row]).map(|row| self.booked(row));
        (booked.sum(), legs.filter(|&leg| self.is_inside(leg)).map(|leg| self.moved(leg)).sum())
    }

    /// All that came and went in the period, without signs: by the books, and on the chain.
    pub fn turnover(&self) -> [Amount; 2] {
        let rows = (0..self.rows.len()).filter(|&row| self.is_booked_inside[row]);
        let legs = (0..self.legs.len()).filter(|&leg| self.is_inside(leg) && !self.legs[leg].is_internal());
        let booked: BigUint = rows.map(|row| self.booked(row).magnitude()).sum();
        [booked, legs.map(|leg| self.moved(leg).magnitude()).sum()].map(|sum| Amount(sum.into()))
    }

    pub fn counts(&self) -> Counts {
        let settled = |is_inside: bool| {
            let all = self.row_states.iter().zip(&self.is_booked_inside);
            all.filter(|&it| it == (&State::Settled, &is_inside)).count() as u64
        };
        Counts { matched: settled(true), outside_period: settled(false), ..self.counts }
    }
}

/// The smaller of all receipts and all payments.
fn cancelled<'a>(amounts: impl Iterator<Item = &'a BigInt> + Clone) -> BigInt {
    let total = |sign| amounts.clone().filter(|amount| amount.sign() == sign).sum::<BigInt>();
    total(Sign::Plus).min(-total(Sign::Minus))
}
