//! Names the rows and the movements that nothing has matched. The rows have no hash.

use super::Kind;
use super::account::{Account, State};
use super::input::LONGEST_DAY_MS;
use foldhash::HashSet;
use num_bigint::BigInt;

/// Among more leftovers than this in one window, no amount is taken for a slip of another.
const MOST_NEIGHBOURS: usize = 32;

pub fn run(account: &mut Account) {
    find_duplicates(account);
    let mut legs = account.free_legs();
    legs.retain(|&leg| account.is_inside(leg));
    let (all, mut transactions) = (account.legs, Vec::new());
    for legs in legs.chunk_by(|&a, &b| all[a].transaction() == all[b].transaction()) {
        let is_idle = account.agree(&[], legs);
        let (idle, others): (Vec<_>, Vec<_>) =
            legs.iter().partition(|&&leg| is_idle || all[leg].is_internal() || account.agree(&[], &[leg]));
        account.excuse(&idle);
        transactions.extend((!others.is_empty()).then_some(others));
    }
    find_wrong_amounts(account, &transactions);
    for row in account.free_rows() {
        account.report(Kind::NotOnChain, &[row], &[]);
    }
    for leg in account.free_legs() {
        account.report(Kind::Unrecorded, &[], &[leg]);
    }
}

/// A row repeats the nearest one of its amount within the window that has its movement.
fn find_duplicates(account: &mut Account) {
    let free = account.free_rows();
    if free.is_empty() {
        return;
    }
    let amounts: HashSet<&BigInt> = free.iter().map(|&row| account.booked(row)).collect();
    let misdated = account.findings.iter().filter(|it| it.kind == Kind::WrongPeriod).flat_map(|it| it.rows.clone());
    let matched = (0..account.rows.len()).filter(|&row| account.row_states[row] == State::Settled).chain(misdated);
    let (rows, window) = (account.rows, account.terms.window_ms());
    let key = |row: usize| (&rows[row].amount.0, rows[row].when.first, row);
    let mut matched = Vec::from_iter(matched.map(key).filter(|it| amounts.contains(it.0)));
    matched.sort_unstable();
    for (amount, first, row) in free.into_iter().map(key) {
        let at = matched.partition_point(|it| (it.0, it.1) < (amount, first));
        let span = rows[row].when.widened(window);
        let is_near = |other: usize| rows[other].when.first <= *span.end() && *span.start() <= rows[other].when.last;
        let around = matched[at.saturating_sub(1)..].iter().take(2).filter(|it| it.0 == amount && is_near(it.2));
        if let Some(&(.., original)) = around.min_by_key(|it| it.1.abs_diff(first)) {
            account.report_duplicate(row, original, None);
        }
    }
}

/// Pairs a row and a transaction if each is the only one in the other's window with a like amount.
fn find_wrong_amounts(account: &mut Account, transactions: &[Vec<usize>]) {
    let mut rows = account.free_rows();
    rows.retain(|&row| account.is_booked_inside[row]);
    rows.sort_by_key(|&row| account.rows[row].when.first);
    let starts = Vec::from_iter(rows.iter().map(|&row| account.rows[row].when.first));
    let times = Vec::from_iter(transactions.iter().map(|legs| account.legs[legs[0]].time));
    let moved = Vec::from_iter(transactions.iter().map(|legs| account.sum_moved(legs)));
    let reach = account.terms.window_ms() + LONGEST_DAY_MS;
    let only = |all: &[u64], around: u64, fits: &dyn Fn(usize) -> bool| {
        let near = all.partition_point(|&it| it < around.saturating_sub(reach))
            ..all.partition_point(|&it| it <= around.saturating_add(reach));
        let mut found = Some(near).filter(|near| near.len() <= MOST_NEIGHBOURS)?.filter(|&nth| fits(nth));
        found.next().filter(|_| found.next().is_none())
    };
    let fits = |row: usize, nth: usize| {
        account.is_near(rows[row], transactions[nth][0]) && are_alike(account.booked(rows[row]), &moved[nth])
    };
    let pair = |row: usize| {
        let nth = only(&times, starts[row], &|nth| fits(row, nth))?;
        only(&starts, times[nth], &|row| fits(row, nth)).map(|_| (rows[row], &transactions[nth]))
    };
    for (row, legs) in Vec::from_iter((0..rows.len()).filter_map(pair)) {
        match account.agree(&[row], legs) {
            true => account.settle(&[row], legs),
            false => account.report(Kind::WrongAmount, &[row], legs),
        }
    }
}

/// Whether one could be a slip for the other: in its sign, in its decimal point, or by up to a factor of two.
fn are_alike(a: &BigInt, b: &BigInt) -> bool {
    let (small, large) = (a.magnitude().min(b.magnitude()), a.magnitude().max(b.magnitude()));
    if a.sign() != b.sign() {
        return small == large;
    }
    *large <= small * 2u8 || small.to_string().trim_end_matches('0') == large.to_string().trim_end_matches('0')
}
