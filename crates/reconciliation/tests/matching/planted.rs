//! Random books.

use crate::*;
use rand::prelude::*;

#[test]
fn just_the_planted_errors_are_found() {
    for seed in 0..300 {
        let mut random = StdRng::seed_from_u64(seed);
        let (mut entries, mut legs, mut planted) = (Vec::new(), Vec::new(), Vec::new());
        for tx in 1..200 {
            let (day, named) = (random.random_range(10..97), tx * random.random_range(0..2));
            let count = random.random_range(1..4);
            let amounts = Vec::from_iter((0..count).map(|_| random.random_range(-1i64 << 50..1 << 50)));
            legs.extend(amounts.iter().map(|&amount| moved(day, tx, amount)));
            legs.extend(random.random_bool(0.1).then(|| internal(day, tx, amounts[0].abs())));
            let net: i64 = amounts.iter().sum();
            let style = random.random_range(0..3);
            let mut rows = [amounts, vec![net], vec![net / 3, net - net / 3]][style].clone();
            match random.random_range(0..60) {
                0 if style == 0 => planted.push((Kind::Unrecorded, -rows.remove(0))),
                1 if style < 2 || named > 0 => {
                    rows.push(rows[0]);
                    planted.push((Kind::Duplicate, rows[0]));
                }
                2 if named > 0 => {
                    rows[0] += 1;
                    planted.push((Kind::WrongAmount, 1));
                }
                3 => {
                    entries.push(booked(day, 1000 + tx, net));
                    planted.push((Kind::NotOnChain, net));
                }
                4 => {
                    entries.push(booked(99, 1000 * named, net + 1));
                    legs.push(moved(101, 1000 * tx, net + 1));
                    planted.push((Kind::WrongPeriod, net + 1));
                }
                _ => {}
            }
            let day = day + random.random_range(0..4);
            entries.extend(rows.into_iter().map(|amount| booked(day, named, amount)));
        }
        let result = reconcile(&entries, &legs);
        let mut found =
            Vec::from_iter(result.rows.iter().map(|row| (row.kind, i64::try_from(&row.difference.0).unwrap())));
        [&mut found, &mut planted].into_iter().for_each(|all| all.sort_by_key(|it| (it.1, it.0 as u8)));
        assert_eq!(found, planted, "seed {seed}");
    }
}

/// Few amounts, hashes and days, so that every rule meets every other.
#[test]
fn the_bridge_adds_up_whatever_the_books_and_the_order_of_the_movements() {
    for seed in 0..5000 {
        let mut random = StdRng::seed_from_u64(seed);
        let mut draw = || (random.random_range(0..12u32), random.random_range(-4..5) * 5, random.random_range(0..6));
        let day = |tx: u32| 95 + u64::from(tx) * 2 / 3;
        let leg = |(tx, amount, dice): (u32, i64, u32)| match dice {
            0 => internal(day(tx), tx + 1, amount.abs()),
            _ => moved(day(tx), tx + 1, amount),
        };
        let mut legs = Vec::from_iter((0..seed % 17).map(|_| leg(draw())));
        let entry = |(tx, amount, dice)| booked(day(tx) + u64::from(dice / 2), (tx + 1) * (dice % 2), amount);
        let entries = Vec::from_iter((0..seed % 19).map(|_| entry(draw())));
        let policy = Policy { places: (seed % 3 > 0).then_some(1), truncated: seed % 3 == 2, ..Policy::default() };
        let result = reconcile_under(TERMS, policy.clone(), &entries, &legs);

        let of_period = entries.iter().filter(|it| it.when.last <= TERMS.at_ms).map(|it| it.amount.0.clone());
        let external = legs.iter().filter(|it| it.block <= TERMS.to_block && it.direction != Direction::Internal);
        let difference = Amount(of_period.chain(external.map(|it| -&it.amount.0)).sum());
        let steps = result.rows.iter().map(|it| &it.difference.0).chain(result.bridges.iter().map(|it| &it.rounding.0));
        assert_eq!(Amount(steps.sum()), difference, "seed {seed}");
        legs.shuffle(&mut random);
        assert_eq!(reconcile_under(TERMS, policy, &entries, &legs), result, "seed {seed}");
    }
}

#[test]
fn the_order_of_the_rows_changes_no_break() {
    for seed in 0..3000 {
        let random = &mut StdRng::seed_from_u64(seed);
        let draw = |random: &mut StdRng| {
            let amount = *[-60, -40, -20, 10, 20, 30, 40, 60, 100].choose(random).unwrap();
            (random.random_range(98..102), amount)
        };
        let legs =
            Vec::from_iter((1..6).map(|tx| (draw(random), tx)).map(|((day, amount), tx)| moved(day, tx, amount)));
        let mut rows = Vec::from_iter((0..8).map(|_| {
            let (day, amount) = draw(random);
            booked(day, if random.random_ratio(1, 4) { random.random_range(1..3) } else { 0 }, amount)
        }));
        let breaks = |rows: &[Entry]| {
            let words = |it: &Break| {
                let (block, hashes) =
                    (it.place.as_ref().map(|it| it.block), it.candidates.as_ref().map(|it| &it.tx_hashes));
                let date = it.date.as_ref().filter(|_| block.is_none() && it.tx_hash.is_none());
                format!("{:?} {} {block:?} {:?} {date:?} {hashes:?}", it.kind, it.difference, it.tx_hash)
            };
            let mut all = Vec::from_iter(reconcile(rows, &legs).rows.iter().map(words));
            all.sort();
            all
        };
        let first = breaks(&rows);
        rows.shuffle(random);
        assert_eq!(breaks(&rows), first, "seed {seed}");
    }
}
