//! A record that never put a promise to the test does not show that it is kept.

use super::order::{HighWater, record_count};
use super::{Promise, certified_block};
use crate::question::Outcome;
use crate::record::Exchange;

/// Of the promises that any run can test, those that no exchange could have broken.
pub fn untested(all: &[&Exchange]) -> Vec<Promise> {
    let certified = HighWater::new(all, certified_block);
    let shows_w_again =
        |it: &&Exchange| matches!(it.outcome, Outcome::Watermark(_)) && certified.before(it.sent).is_some();
    let counts: Vec<_> = all.iter().filter_map(|it| Some((it, record_count(it)?.0))).collect();
    let counts_again = counts
        .iter()
        .any(|(later, limit)| counts.iter().any(|(earlier, same)| same == limit && earlier.received < later.sent));
    let got = |wanted: fn(&Outcome) -> bool| all.iter().any(|it| wanted(&it.outcome));
    let tests = [
        (Promise::WatermarkNeverFalls, all.iter().any(shows_w_again)),
        (Promise::RefusedPastWatermark, got(|it| matches!(it, Outcome::Refused { status: 409, .. }))),
        (Promise::ExactGaps, got(|it| matches!(it, Outcome::Gaps(_)))),
        (Promise::NoLostRecords, counts_again),
    ];
    tests.into_iter().filter_map(|(promise, is_tested)| (!is_tested).then_some(promise)).collect()
}
