//! What real ledgers hold.

use crate::*;

#[track_caller]
fn expect(entries: &[Entry], legs: &[Leg], breaks: &str) {
    assert_eq!(summary(&reconcile(entries, legs)), breaks);
}

#[test]
fn a_transaction_may_be_booked_gross_net_or_split_with_or_without_its_hash() {
    let legs = [moved(20, 1, 700), moved(20, 1, 500), moved(20, 1, -30), internal(20, 1, 90)];
    for amounts in [&[700, 500, -30][..], &[1170], &[1200, -30], &[585, 585], &[350, 350, 500, -30, 90, -90]] {
        for tx in [0, 1] {
            expect(&Vec::from_iter(amounts.iter().map(|&amount| booked(21, tx, amount))), &legs, "");
        }
    }
}

#[test]
fn an_error_within_a_transaction_is_named_alone() {
    let legs = [moved(20, 1, 700), moved(20, 1, 500)];
    for (amounts, breaks) in [
        (&[700][..], "Unrecorded [] @20 -500"),
        (&[700, 50], "WrongAmount [2] @20 -450"),
        (&[-1200], "WrongAmount [1] @20 -2400"),
        (&[700, 500, 9], "NotOnChain [3] 9"),
        (&[700, 500, 700], "Duplicate [3] @20 700"),
        (&[1200, 1200], "Duplicate [2] @20 1200"),
        (&[600, 600, 600], "Duplicate [3] @20 600"),
        (&[1300, -1300, 1200], "NotOnChain [1] 1300; NotOnChain [2] -1300"),
        (&[700, 500, 9000, -9000], "NotOnChain [3] 9000; NotOnChain [4] -9000"),
        (&[9700, 500, -9000], "NotOnChain [3] -9000; WrongAmount [1] @20 9000"),
        (&[9701, 500, -9000], "NotOnChain [3] -9000; WrongAmount [1] @20 9001"),
    ] {
        expect(&Vec::from_iter(amounts.iter().map(|&amount| booked(20, 1, amount))), &legs, breaks);
    }
}

#[test]
fn a_hash_is_never_overruled_by_an_amount() {
    expect(&[booked(20, 2, 700)], &[moved(20, 1, 700)], "NotOnChain [1] 700; Unrecorded [] @20 -700");
    expect(&[booked(90, 1, 700)], &[moved(20, 1, 700)], "");
}

#[test]
fn what_leaves_the_balance_as_it_was_needs_no_row_but_may_not_have_half() {
    let sweep = [moved(20, 1, 90), internal(20, 2, 90), moved(30, 3, 40), moved(30, 3, -40), moved(40, 4, 0)];
    assert_eq!(
        reconcile(&[booked(20, 0, 90)], &sweep).counts,
        Counts { matched: 1, without_hash: 1, netted: 0, outside_period: 0, need_no_row: 3 }
    );
    expect(&[booked(20, 0, 90), booked(20, 0, 90), booked(20, 0, -90)], &sweep, "");
    expect(&[booked(20, 0, 90), booked(20, 0, 90)], &sweep, "Duplicate [2] 90");
    expect(&[booked(20, 1, 90), booked(20, 2, 90)], &sweep, "Unrecorded [] @20 90");
    expect(&[booked(20, 0, 90), booked(30, 0, 40)], &sweep, "Unrecorded [] @30 40");
}

#[test]
fn a_wallet_that_joins_or_leaves_needs_a_row() {
    let carried = |day, direction, amount| Leg { event: None, direction, ..moved(day, 0, amount) };
    let legs = [carried(20, Direction::Joined, 800), carried(50, Direction::Left, -300)];
    expect(&[booked(20, 0, 500), booked(20, 0, 300)], &legs, "Unrecorded [] @50 300");
}

#[test]
fn a_row_may_be_a_days_total() {
    let legs = [moved(20, 1, 700), moved(20, 2, 500), moved(20, 3, -30), moved(21, 4, 7)];
    expect(&[booked(20, 0, 1170), booked(21, 0, 7)], &legs, "");
    expect(&[booked(20, 0, 1200), booked(20, 0, -30), booked(21, 0, 7)], &legs, "");
}

#[test]
fn errors_that_offset_are_both_found() {
    let breaks = "WrongAmount [1] @20 5; WrongAmount [2] @20 -5";
    expect(&[booked(20, 0, 705), booked(20, 0, 95)], &[moved(20, 1, 700), moved(20, 2, 100)], breaks);
}

#[test]
fn cut_off_is_tested_at_both_edges_and_in_both_directions() {
    for tx in [0, 1] {
        for (day_booked, day_moved, breaks, diverges) in [
            (99, 100, "WrongPeriod [1] @100 7", Some(99)),
            (100, 99, "WrongPeriod [1] @99 -7", Some(99)),
            (11, 9, "WrongPeriod [1] @9 7", Some(11)),
            (9, 10, "WrongPeriod [1] @10 -7", Some(10)),
            (100, 101, "", None),
        ] {
            let result = reconcile(&[booked(day_booked, tx, 7)], &[moved(day_moved, 1, 7)]);
            let block = result.bridges.first().and_then(|it| it.first_divergent_block);
            assert_eq!((&*summary(&result), block), (breaks, diverges));
        }
    }
    expect(&[booked(99, 0, 7)], &[moved(97, 1, 7), moved(100, 2, 7)], "");
    expect(&[booked(100, 1, 7), booked(99, 1, 7)], &[moved(100, 1, 7)], "Duplicate [2] @100 7");
}

#[test]
fn a_day_that_the_bound_cuts_is_in_the_period_unless_the_file_goes_on() {
    let terms = Terms { at_ms: noon(100) - 1, ..TERMS };
    let judge = |entries: &[Entry]| summary(&reconcile_under(terms, Policy::default(), entries, &[moved(100, 1, 7)]));
    assert_eq!(judge(&[booked(100, 1, 7)]), "WrongPeriod [1] @100 7");
    assert_eq!(judge(&[booked(100, 1, 7), booked(120, 2, 8)]), "");
}

#[test]
fn equal_amounts_are_never_told_apart_by_a_guess() {
    let legs = [moved(20, 1, 7), moved(21, 2, 7), moved(40, 3, 7)];
    expect(&[booked(22, 0, 7), booked(22, 0, 7), booked(40, 0, 7)], &legs, "");
    expect(&[booked(20, 0, 7), booked(21, 0, 7)], &legs, "Unrecorded [] @40 -7");
    let result = reconcile(&[booked(20, 0, 7), booked(40, 0, 7)], &legs);
    assert_eq!((&*summary(&result), result.bridges[0].first_divergent_block), ("Unrecorded [] -7 of 2", Some(20)));
    assert_eq!(result.rows[0].candidates.as_ref().unwrap().tx_hashes, [hash(2), hash(1)]);
    expect(&[booked(39, 0, 7), booked(41, 0, 7)], &legs[2..], "Duplicate [] 7 of 2");
    expect(&[booked(39, 0, 7), booked(41, 3, 7)], &legs[2..], "Duplicate [1] 7");
    let alike = [moved(20, 1, 700), moved(21, 2, 720)];
    expect(&[booked(20, 0, 710)], &alike, "NotOnChain [1] 710; Unrecorded [] @20 -700; Unrecorded [] @21 -720");
    expect(&[booked(20, 0, 13)], &alike[..1], "NotOnChain [1] 13; Unrecorded [] @20 -700");
}

#[test]
fn daily_payments_that_are_booked_late_all_match() {
    let legs = Vec::from_iter((20..90).map(|day| moved(day, day as u32, 7)));
    expect(&Vec::from_iter((22..92).map(|day| booked(day, 0, 7))), &legs, "");
}

/// A matcher that compared each row with each movement would not finish.
#[test]
fn very_many_equal_amounts_may_share_a_window() {
    let legs = Vec::from_iter((0..200_000).map(|tx| moved(20 + u64::from(tx) / 70_000, tx + 1, 7)));
    let result = reconcile(&Vec::from_iter((0..150_000).map(|nth| booked(20 + nth % 4, 0, 7))), &legs);
    assert_eq!((result.counts.matched, result.rows.len()), (150_000, 50_000));
    assert!(result.rows.iter().all(|row| row.candidates.as_ref().is_some_and(|it| it.tx_hashes.len() == 10)));
}

#[test]
fn rounded_rows_match_and_what_was_rounded_off_is_in_the_bridge() {
    let legs = [moved(20, 1, 1049), moved(30, 2, -250), moved(40, 3, 350), moved(50, 4, 49), moved(60, 5, 870)];
    for tx in [0, 1] {
        let entries =
            [booked(20, tx, 1000), booked(30, 2 * tx, -200), booked(40, 3 * tx, 400), booked(60, 5 * tx, 800)];
        let result = reconcile_under(TERMS, Policy { places: Some(0), ..Policy::default() }, &entries, &legs);
        assert_eq!(summary(&result), "WrongAmount [4] @60 -70");
        assert_eq!([&result.bridges[0].rounding, &result.bridges[0].difference].map(Amount::to_string), ["2", "-68"]);
    }
}

#[test]
fn rows_of_zero_do_not_turn_an_error_into_rounding() {
    let entries = [1200, 0, 0, 0, 0].map(|amount| booked(20, 1, amount));
    let result =
        reconcile_under(TERMS, Policy { places: Some(0), ..Policy::default() }, &entries, &[moved(20, 1, 1000)]);
    assert_eq!(summary(&result), "WrongAmount [1, 2, 3, 4, 5] @20 200");
}

#[test]
fn neither_many_rows_nor_many_transfers_turn_an_error_into_rounding() {
    let differences = |entries: &[Entry], legs: &[Leg]| {
        let result = reconcile_under(TERMS, Policy { places: Some(0), ..Policy::default() }, entries, legs);
        Vec::from_iter(result.rows.iter().map(|row| row.difference.to_string())).join(" ")
    };
    assert_eq!(differences(&vec![booked(20, 1, 100); 1000], &[moved(20, 1, 70_000)]), "30000");
    let transfers = vec![moved(20, 1, 101); 1000];
    for (amount, breaks) in [(101_000, ""), (100_000, ""), (140_000, "39000")] {
        assert_eq!(differences(&[booked(20, 1, amount)], &transfers), breaks);
    }
    assert_eq!(differences(&[3300, 3300, 3300].map(|it| booked(20, 1, it)), &[moved(20, 1, 10_000)]), "");
}

#[test]
fn matches_with_no_hash_are_counted() {
    let joined = Leg { event: None, direction: Direction::Joined, ..moved(20, 0, 800) };
    let legs = [moved(20, 1, 700), moved(20, 1, -30), internal(20, 1, 90), joined];
    for (tx, amounts, doubtful) in [(1, &[700, -30, 90, -90][..], 0), (1, &[600, 70], 0), (0, &[700, -30], 2)] {
        let entries = amounts.iter().map(|&amount| booked(20, tx, amount)).chain([booked(20, 0, 800)]);
        let Reconciled { counts, rows, .. } = reconcile(&Vec::from_iter(entries), &legs);
        assert_eq!((rows.len(), counts.without_hash), (0, doubtful), "{amounts:?}");
    }
}

#[test]
fn a_mistyped_amount_that_equals_a_nearby_row_is_no_duplicate() {
    for (amount, other, breaks) in [
        (700, 710, "WrongAmount [2] @20 -10"),
        (701, 710, "WrongAmount [2] @20 -9"),
        (701, 709, "WrongAmount [2] @20 -8"),
        (701, 655, "Duplicate [2] 701; Unrecorded [] @20 -655"),
    ] {
        expect(&[booked(20, 0, amount), booked(20, 0, amount)], &[moved(20, 1, amount), moved(20, 2, other)], breaks);
    }
}

#[test]
fn the_rows_of_one_side_of_an_internal_transfer_may_split_it_but_not_cancel() {
    let rows = |amounts: [i64; 3]| amounts.map(|amount| booked(20, 1, amount));
    expect(&rows([100, -60, -40]), &[internal(20, 1, 100)], "");
    expect(&rows([100, -150, 50]), &[internal(20, 1, 100)], "NotOnChain [3] 50; WrongAmount [2] @20 -50");
}

#[test]
fn a_pair_with_no_hash_is_immaterial_only_if_both_its_sides_are() {
    let valuation = Valuation {
        policy: Policy { threshold: "1000".parse().ok(), ..Policy::default() },
        prices: [(Address::ZERO.into(), "100".parse().ok())].into_iter().collect(),
        ..Valuation::default()
    };
    for (tx, amount, class, gross) in
        [(1, 2_000_000, "immaterial", "40"), (0, 2_000_000, "material", "4000040"), (0, 400, "immaterial", "840")]
    {
        let result = reconcile_valued(TERMS, &valuation, &[booked(22, tx, amount + 40)], &[moved(20, 1, amount)]);
        let totals = result.materiality(&valuation.policy).unwrap().totals;
        assert_eq!((totals.len(), totals[0].class.name(), &*totals[0].gross_value.to_string()), (1, class, gross));
    }
}

#[test]
fn truncated_parts_cannot_be_more_than_their_movement() {
    let policy = || Policy { places: Some(0), truncated: true, ..Policy::default() };
    for (tx, sign) in [(0, 1), (0, -1), (1, 1), (1, -1)] {
        for (first, agrees) in [(800, true), (1000, true), (1100, false)] {
            let rows = [first, 1000, 1000].map(|amount| booked(20, tx, sign * amount));
            let result = reconcile_under(TERMS, policy(), &rows, &[moved(20, 1, sign * 3040)]);
            assert_eq!(result.rows.is_empty(), agrees, "{first}");
        }
    }
}

#[test]
fn the_first_version_still_gives_its_own_breaks() {
    let first = Valuation { version: Version::V1, ..Valuation::default() };
    for (tx, rows, legs, breaks) in [
        (0, &[950][..], vec![moved(20, 1, 1000), moved(20, 2, -50)], ""),
        (0, &[0], vec![moved(20, 1, 9), moved(20, 2, -9)], "Unrecorded [] @20 -9; Unrecorded [] @20 9"),
        (0, &[700, 700], vec![moved(20, 1, 700), moved(20, 2, 710)], "Duplicate [2] 700; Unrecorded [] @20 -710"),
        (0, &[700], vec![moved(20, 1, 710)], "WrongAmount [1] @20 -10"),
        (1, &[100, -150, 50], vec![internal(20, 1, 100)], "WrongAmount [2, 3] @20 0"),
    ] {
        let result = reconcile_valued(TERMS, &first, &Vec::from_iter(rows.iter().map(|&it| booked(20, tx, it))), &legs);
        assert_eq!((&*summary(&result), result.counts.netted), (breaks, 0));
        assert!(result.rows.iter().all(|row| !row.without_hash));
    }
}

#[test]
fn known_issue_an_entry_and_its_reversal_are_two_breaks() {
    let rows = [1300, -1300, 1200].map(|amount| booked(20, 0, amount));
    expect(&rows, &[moved(20, 1, 1200)], "NotOnChain [1] 1300; NotOnChain [2] -1300");
}

#[test]
fn known_issue_an_error_before_the_period_is_in_no_bridge() {
    assert_eq!(reconcile(&[booked(8, 1, 900)], &[moved(8, 1, 700)]).bridges, []);
}

#[test]
fn halves_may_be_rounded_to_even() {
    let legs = [moved(20, 1, 250), moved(20, 2, 350), moved(20, 3, -450), moved(20, 3, -650), moved(60, 4, 300)];
    for tx in [0, 1] {
        let entries = [booked(20, 0, 200), booked(20, 0, 400), booked(20, 3 * tx, -400), booked(60, 0, 300)];
        let result = reconcile_under(TERMS, Policy { places: Some(0), ..Policy::default() }, &entries, &legs);
        assert_eq!(summary(&result), "Unrecorded [] @20 650");
    }
}

#[test]
fn an_invented_round_trip_is_no_part_of_a_movement() {
    let legs = [moved(20, 1, 40), moved(20, 1, -40), moved(20, 2, 7)];
    let entries = [900, -900, 3, 4].map(|amount| booked(20, 0, amount));
    expect(&entries, &legs, "NotOnChain [1] 900; NotOnChain [2] -900");
}

#[test]
fn an_entry_comes_back_from_its_text() {
    let item = Entry { asset: corvid::Asset::item(Address::ZERO, corvid::U256::MAX), ..booked(20, 1, -7) };
    for entry in [booked(20, 0, 7), item] {
        assert_eq!(serde_json::from_value::<Entry>(serde_json::json!(entry)).unwrap(), entry);
    }
}

#[test]
fn matching_that_is_no_longer_wanted_stops_before_it_has_a_break() {
    let (wanted, entries) = (std::cell::Cell::new(None), [booked(20, 0, 5)]);
    let guard = reconciliation::stop::Wanted::default();
    let work = guard.guard(|| {
        let sides = Sides { fund: "oak", owns: &|_| false, entries: &entries, legs: vec![moved(20, 1, 900)] };
        let facts = |_, _| (drop(wanted.take()), Facts::default()).1;
        compare(sides, (&TERMS, &Valuation::default()), facts, |_| Err("it came to its breaks")).map(drop)
    });
    wanted.set(Some(guard));
    assert_eq!(work(), None);
}

#[test]
fn the_parts_of_a_transfer_need_not_stand_together() {
    let rows = |amounts: &[i64]| Vec::from_iter(amounts.iter().map(|&amount| booked(20, 0, amount)));
    expect(&rows(&[60, 7, 40]), &[moved(20, 1, 100)], "NotOnChain [2] 7");
    expect(&rows(&[60, -7, 40]), &[moved(20, 1, 100)], "NotOnChain [2] -7");
    // If 10 and 40 took the 50, nothing would make the 72.
    expect(&rows(&[10, 17, 40, 33, 22]), &[moved(20, 1, 50), moved(20, 2, 72)], "");
    expect(&rows(&[10, 17, 40, 33, 62]), &[moved(20, 1, 50), moved(20, 2, 112)], "");
    let second = Valuation { version: Version::V2, ..Valuation::default() };
    assert!(reconcile_valued(TERMS, &second, &rows(&[60, 7, 40]), &[moved(20, 1, 100)]).rows.len() > 1);
}

#[test]
fn a_rounded_receipt_that_recurs_is_matched_with_its_parts_on_every_day() {
    let days = || 10..100u64;
    for (truncated, offsets) in [(false, -49..50), (true, 0..99)] {
        let offset = |day: u64| offsets.start + (day as i64 * 37) % (offsets.end - offsets.start);
        let legs = Vec::from_iter(days().map(|day| moved(day, day as u32, 100_000 + offset(day))));
        let entries = Vec::from_iter(days().flat_map(|day| [60_000, 40_000].map(|amount| booked(day, 0, amount))));
        let policy = Policy { places: Some(0), truncated, ..Policy::default() };
        assert_eq!(summary(&reconcile_under(TERMS, policy.clone(), &entries, &legs)), "");
        let third = Valuation { policy, version: Version::V3, ..Valuation::default() };
        assert!(
            !reconcile_valued(TERMS, &third, &entries, &legs).rows.is_empty(),
            "a certificate of 0.7.0 replays as it was made"
        );
    }
}
