//! Generated arithmetic on a position and a period's end, within a function that turns where the two meet.

use crate::fixture::*;
use futures::{StreamExt, stream};
use query::Ask;
use rand::{SeedableRng, rngs::StdRng, seq::IndexedRandom};

/// A position, an end on its scale, and values of the end: two that are over, one that is not, and "no end".
const SCALES: [(&str, &str, [&str; 4]); 7] = [
    ("block", "@", ["100", "400", "600", "999999999"]),
    ("block / 100", "@", ["1", "4", "7", "9999999"]),
    ("block", "(@ + 300)", ["1", "100", "300", "999999999"]),
    ("extract(epoch from time)", "extract(epoch from @)", DATES),
    ("(time::date - date '2025-01-01')", "(@ - date '2025-01-01')", DATES),
    ("(time::date - date '2025-12-01')", "@", ["7", "14", "90", "99999"]),
    ("to_char(time, 'YYYYMMDD')::int", "@", ["20251130", "20251225", "20260401", "99991231"]),
];
const DATES: [&str; 4] = ["date '2025-11-30'", "date '2025-12-25'", "date '2026-04-01'", "date '9999-12-31'"];

/// Each changes its sign where the position P meets the end E.
const DISTANCES: [&str; 9] = [
    "E - P",
    "P - E",
    "-(P) + E",
    "1 - P / E::numeric",
    "E::numeric / (P) - 1",
    "2.0 * E - 2.0 * (P)",
    "ln(E::float8) - ln((P)::float8)",
    "E + committed_events - P - committed_events",
    "(E - P) / (E + 0.5)",
];
/// Each keeps the point at which X does.
const STEPS: [&str; 9] = [
    "X",
    "-(X)",
    "(X) * 2.5",
    "(X) + 7 - 7",
    "(X)::float8",
    "(X) * (committed_events + 1)",
    "coalesce(X, 0)",
    "case when committed_events > 0 then X end",
    "power((X)::float8, 3)",
];
const TURNS: [&str; 5] = ["greatest(0, X)", "least(X, 0)", "abs(X)", "sign(X)", "greatest(X, committed_events)"];
/// Ways to write the end: what stands for it, and what that adds to `FROM`. It is B, and A and Z are other items.
const SOURCES: [(&str, &str); 8] = [
    ("B", ""),
    ("e", ", (values (A), (B)) p(e)"),
    ("e", ", (values (Z), (B), (A)) p(e)"),
    ("e", ", unnest(array[A, B]) p(e)"),
    ("e", ", (select A as e union all select B) p"),
    ("(select max(e) from (values (A), (B)) p(e))", ""),
    ("coalesce((select A from funds where false), B)", ""),
    ("(case when committed_events > 9 then A else B end)", ""),
];

#[tokio::test]
async fn a_turn_is_refused_just_if_its_end_is_past_the_watermark_however_it_is_computed() {
    // `LEDGERPROOF_TEST_TURNS=3000` tries more.
    let seeds = std::env::var("LEDGERPROOF_TEST_TURNS").map_or(120, |count| count.parse().unwrap());
    let cases = (0..seeds).flat_map(|seed| {
        let rng = &mut StdRng::seed_from_u64(seed);
        let (position, scaled, [first, over, open, endless]) = *SCALES.choose(rng).unwrap();
        let (end, from) = *SOURCES.choose(rng).unwrap();
        let mut call = DISTANCES.choose(rng).unwrap().replace('P', "#").replace('E', &scaled.replace('@', end));
        for around in [STEPS.choose(rng), STEPS.choose(rng), TURNS.choose(rng)] {
            call = around.unwrap().replace('X', &call);
        }
        let sql = format!("select count({call}) from blocks{from} where block > 0");
        let with = |end| sql.replace('A', first).replace('B', end).replace('Z', endless).replace('#', position);
        [(with(over), false), (with(open), true), (with(open) + " and block <= 511", false)]
    });
    let cluster = &Cluster::new().await;
    let judge = async |(sql, is_past): (String, bool)| {
        // Some divide by zero, once they run.
        let outcome = cluster.ask(&sql, Ask::default()).await.map(|_| ());
        let is_right = match &outcome {
            Err(error) if error.code() == "past_watermark" => is_past,
            Err(error) => !is_past && ["zero", "negative"].iter().any(|word| error.to_string().contains(word)),
            Ok(()) => !is_past,
        };
        (!is_right).then(|| format!("{sql}\n  {outcome:?}"))
    };
    let wrong: Vec<_> = stream::iter(cases).then(judge).filter_map(std::future::ready).collect().await;
    assert!(wrong.is_empty(), "{}", wrong.join("\n"));
}
