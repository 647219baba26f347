//! Books that keep one net amount a day, and books that only seem to.

use crate::*;

/// The breaks, and the line of the first row that is a day's net amount.
fn judge(netting: Option<Netting>, entries: &[Entry], legs: &[Leg]) -> (String, Option<u32>) {
    let result = reconcile_under(Terms { netting, ..TERMS }, Policy::default(), entries, legs);
    (summary(&result), result.first_net_row)
}

#[test]
fn a_days_net_row_stands_for_what_came_and_went() {
    let legs = [moved(20, 1, 900), moved(20, 2, -900), moved(30, 3, 900), moved(30, 4, -900), moved(30, 5, 25)];
    let rows = [booked(20, 0, 0), booked(30, 0, 25)];
    assert_eq!(judge(Some(Netting::Day), &rows, &legs), ("".into(), Some(1)));
    assert_eq!(judge(None, &rows, &legs).1, Some(1));
    assert_eq!(judge(None, &[booked(20, 0, 0)], &legs[..1]), ("Unrecorded [] @20 -900".into(), None));
}

#[test]
fn right_books_of_net_rows_have_no_break_however_few_the_amounts() {
    use rand::prelude::*;
    for seed in 0..200 {
        let (mut random, mut entries, mut legs) = (StdRng::seed_from_u64(seed), Vec::new(), Vec::new());
        for day in 7..103 {
            let amounts = Vec::from_iter((0..random.random_range(0..5)).map(|_| random.random_range(-3..4) * 100));
            amounts.iter().for_each(|&amount| legs.push(moved(day, legs.len() as u32 + 1, amount)));
            let tx = if amounts.len() == 1 && seed % 3 == 0 { legs.len() as u32 } else { 0 };
            let has_row = !amounts.is_empty() && (seed % 2 == 0 || (10..100).contains(&day));
            entries.extend(has_row.then(|| booked(day, tx, amounts.iter().sum())));
        }
        assert_eq!(judge(Some(Netting::Day), &entries, &legs).0, "", "seed {seed}");
    }
}

#[test]
fn errors_that_cancel_within_a_day_never_show_that_books_are_netted() {
    let legs = [moved(20, 1, 1000), moved(20, 2, -50), moved(30, 3, 700), moved(30, 4, -20), moved(40, 5, 7)];
    let rows = [booked(20, 0, 950), booked(30, 0, 680), booked(40, 5, 3), booked(40, 5, 4)];
    assert_eq!(judge(None, &rows[..1], &legs[..2]), ("".into(), Some(1)));
    assert_eq!(judge(None, &rows[..2], &legs[..4]), ("".into(), Some(1)));
    assert_eq!(judge(None, &rows, &legs), ("".into(), Some(1)));
    let breaks = "WrongAmount [1] @20 -50; Unrecorded [] @20 50";
    assert_eq!(judge(Some(Netting::Transaction), &rows[..1], &legs[..2]), (breaks.into(), None));
}

#[test]
fn omitted_round_trips_do_not_show_that_books_are_netted() {
    let day = |day, tx| [moved(day, tx, 900), moved(day, tx + 1, -900), moved(day, tx + 2, 25)];
    let (rows, legs) = ([booked(20, 0, 25), booked(30, 0, 25)], [day(20, 1), day(30, 4)].concat());
    assert_eq!(judge(None, &rows, &legs).0.matches("Unrecorded").count(), 4);
    // A certificate of 0.6.0 is replayed under its own rules.
    let of_second_rules = Valuation { version: Version::V2, ..Valuation::default() };
    assert_eq!(reconcile_valued(TERMS, &of_second_rules, &rows, &legs).counts.netted, 2);
    let itemised = [booked(20, 3, 20), booked(20, 3, 5), booked(30, 0, 25)];
    assert_eq!(judge(None, &itemised, &legs).0.matches("Unrecorded").count(), 4);
}

#[test]
fn the_sum_of_a_transaction_or_of_a_days_receipts_may_equal_a_single_transfer() {
    let swap = [moved(20, 1, 25), moved(20, 1, 900), moved(20, 2, 925), moved(20, 2, -900)];
    assert_eq!(judge(None, &[booked(20, 0, 925), booked(20, 0, 25)], &swap), ("".into(), None));
    let receipts = [moved(20, 1, 50), moved(20, 2, 50), moved(21, 3, 100), moved(21, 4, 30)];
    assert_eq!(judge(None, &[booked(20, 0, 100), booked(21, 0, 130)], &receipts), ("".into(), None));
}

#[test]
fn the_row_of_a_transfer_of_zero_does_not_show_that_books_are_netted() {
    // The row may be of an internal transfer too, or of a transaction that failed.
    for other in [Some(moved(20, 2, 0)), Some(internal(20, 2, 40)), None] {
        let legs = Vec::from_iter([moved(20, 1, -900), moved(20, 3, 900)].into_iter().chain(other));
        assert_eq!(judge(None, &[booked(20, 0, 0)], &legs).1, Some(1));
    }
}

#[test]
fn sums_of_receipts_beside_omitted_round_trips_do_not_show_that_books_are_netted() {
    let day = |day, tx| [900, -900, 20, 5].into_iter().zip(tx..).map(move |(amount, tx)| moved(day, tx, amount));
    let legs = Vec::from_iter(day(20, 1).chain(day(30, 5)));
    assert_eq!(judge(None, &[booked(20, 0, 25), booked(30, 0, 25)], &legs).1, Some(1));
}

#[test]
fn a_net_row_is_noticed_in_any_fund_and_token() {
    let asset = Address::repeat_byte(1).into();
    let netted = [moved(20, 1, 1000), moved(20, 2, -50)].map(|leg| Leg { asset, ..leg });
    let rows = [booked(10, 0, 7), Entry { asset, ..booked(20, 0, 950) }];
    let funds = [(&rows[..1], &[][..]), (&rows, &netted), (&rows[..1], &[])];
    let mut all = Compared::default();
    funds.iter().for_each(|(rows, legs)| all.append(compared(TERMS, &Valuation::default(), rows, legs)));
    assert_eq!(all.finish(&TERMS, |_| None).first_net_row, Some(2));
}
