//! The comparison that clears a saved break.

use crate::*;

/// Whether the first transaction is paired, and whether all is.
fn paired(entries: &[Entry], legs: &[Leg]) -> [bool; 2] {
    let (pairs, asset) = (Pairs::of(&TERMS, entries, legs), legs[0].asset);
    [pairs.has_transaction(asset, hash(1), legs[0].wallet), pairs.has_all(asset)]
}

#[test]
fn only_a_row_of_each_movements_own_amount_pairs_with_it() {
    let legs = [moved(20, 1, 700), moved(20, 1, 500), moved(20, 1, -30), internal(20, 1, 90)];
    for (amounts, is_paired) in [
        (&[700, 500, -30][..], true),
        (&[90, 700, -90, 500, -30, 0], true),
        (&[1170], false),
        (&[600, 600, -30], false),
        (&[700, 500, -30, 90], false),
        (&[700, 500, -30, 90, -90, 90, -90], false),
        (&[700, 500, -30, 5, -5], false),
    ] {
        let entries = Vec::from_iter(amounts.iter().map(|&amount| booked(21, 1, amount)));
        assert_eq!(paired(&entries, &legs), [is_paired; 2], "{amounts:?}");
    }
}

#[test]
fn nothing_without_a_hash_pairs_off_and_nothing_cancels() {
    let carried = |day, direction, amount| Leg { event: None, direction, ..moved(day, 0, amount) };
    let (joined, left) = (carried(80, Direction::Joined, 800), carried(90, Direction::Left, -800));
    assert_eq!(paired(&[booked(20, 0, 800)], std::slice::from_ref(&joined)), [false; 2]);
    assert_eq!(paired(&[], &[joined, left]), [false; 2]);
    assert_eq!(paired(&[], &[moved(20, 1, 40), moved(20, 1, -40)]), [false; 2]);
    assert_eq!(paired(&[booked(20, 1, 7), booked(30, 0, 9), booked(40, 0, -9)], &[moved(20, 1, 7)]), [true, false]);
    assert_eq!(paired(&[booked(20, 1, 7), booked(120, 0, 9)], &[moved(20, 1, 7)]), [true; 2]);
}

#[test]
fn a_spare_row_of_its_hash_in_any_wallet_keeps_a_movement_unpaired() {
    let [first, second] = [1, 2].map(|byte| Some(Address::repeat_byte(byte)));
    let row = |wallet, amount| Entry { wallet, ..booked(20, 1, amount) };
    let legs = [Leg { wallet: first, ..moved(20, 1, 900) }, Leg { wallet: second, ..moved(20, 1, -900) }];
    assert_eq!(paired(&[row(first, 900), row(second, 40)], &legs[..1]), [false; 2]);
    assert_eq!(paired(&[row(first, 900)], &legs), [true, false]);
    assert_eq!(paired(&[row(first, 900), row(second, -900)], &legs), [true; 2]);
}
