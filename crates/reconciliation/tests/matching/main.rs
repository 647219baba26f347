//! Books and movements that are written by hand, or made with known errors.

mod cases;
mod classes;
mod exact;
mod netting;
mod planted;

use corvid::{Address, B256, Millis};
use reconciliation::transactions::*;
use reconciliation::{Amount, Policy, Valuation, Version};
use std::convert::Infallible;

/// Each day has one block, at noon, with the day's number. The period is days 10 through 99.
const TERMS: Terms = Terms {
    from_block: 10,
    to_block: 99,
    after_ms: Some(10 * DAY_MS - 1),
    at_ms: 100 * DAY_MS - 1,
    window_days: 3,
    netting: None,
};

fn noon(day: u64) -> Millis {
    day * DAY_MS + DAY_MS / 2
}

fn hash(tx: u32) -> B256 {
    B256::left_padding_from(&tx.to_be_bytes())
}

fn moved(day: u64, tx: u32, amount: i64) -> Leg {
    let (direction, event) = (if amount < 0 { Direction::Out } else { Direction::In }, Some((tx, hash(tx), 0)));
    let (asset, amount) = (Address::ZERO.into(), Amount(amount.into()));
    Leg { asset, wallet: None, block: day, time: noon(day), event, direction, amount }
}

fn internal(day: u64, tx: u32, amount: i64) -> Leg {
    Leg { direction: Direction::Internal, ..moved(day, tx, amount) }
}

/// With no hash if `tx` is 0.
fn booked(day: u64, tx: u32, amount: i64) -> Entry {
    Entry {
        line: 0,
        date: jiff::civil::date(1970, 1, 1) + jiff::Span::new().days(day as i64),
        when: When { first: day * DAY_MS, last: (day + 1) * DAY_MS - 1 },
        tx_hash: (tx > 0).then(|| hash(tx)),
        asset: Address::ZERO.into(),
        wallet: None,
        amount: Amount(amount.into()),
    }
}

fn reconcile_under(terms: Terms, policy: Policy, entries: &[Entry], legs: &[Leg]) -> Reconciled {
    reconcile_valued(terms, &Valuation { policy, ..Valuation::default() }, entries, legs)
}

fn reconcile_valued(terms: Terms, valuation: &Valuation, entries: &[Entry], legs: &[Leg]) -> Reconciled {
    compared(terms, valuation, entries, legs).finish(&terms, |time| Some((time + DAY_MS / 2 - 1) / DAY_MS))
}

/// The token has 2 decimals, no balance is negative, and the rows are numbered from 1.
fn compared(terms: Terms, valuation: &Valuation, entries: &[Entry], legs: &[Leg]) -> Compared {
    let entries = Vec::from_iter(entries.iter().zip(1..).map(|(entry, line)| Entry { line, ..entry.clone() }));
    let sides = Sides { fund: "oak", owns: &|wallet| !wallet.is_zero(), entries: &entries, legs: legs.into() };
    let facts = |_, _| Facts { decimals: Some(2), closing: Amount(i64::MAX.into()), ..Facts::default() };
    let Ok(compared) = compare(sides, (&terms, valuation), facts, |_| Ok::<_, Infallible>(()));
    compared
}

fn reconcile(entries: &[Entry], legs: &[Leg]) -> Reconciled {
    reconcile_under(TERMS, Policy::default(), entries, legs)
}

/// Each break's kind, lines, block and difference, and how many candidates it has.
fn summary(result: &Reconciled) -> String {
    let words = |row: &Break| {
        let block = row.place.as_ref().map(|it| format!(" @{}", it.block)).unwrap_or_default();
        let doubt = row.candidates.as_ref().map(|it| format!(" of {}", it.count)).unwrap_or_default();
        format!("{:?} {:?}{block} {}{doubt}", row.kind, row.lines, row.difference)
    };
    Vec::from_iter(result.rows.iter().map(words)).join("; ")
}
