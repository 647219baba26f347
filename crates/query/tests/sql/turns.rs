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

/// Fails unless each query is refused as past the watermark or answered, as it says.
async fn assert_judged(cases: impl IntoIterator<Item = (String, bool)>) {
    let (cluster, mut wrong) = (Cluster::new().await, Vec::new());
    for (sql, is_past) in cases {
        let outcome = cluster.ask(&sql, Ask::default()).await.map(|_| ()).map_err(|error| error.code());
        if outcome != if is_past { Err("past_watermark") } else { Ok(()) } {
            wrong.push(format!("{sql:.400}\n  {outcome:?}"));
        }
    }
    assert!(wrong.is_empty(), "judged wrongly:\n{}", wrong.join("\n"));
}

/// `count` periods of a week, and amid them a longer one that ends on the day `@`.
fn weeks(count: usize, row: impl Fn(String) -> String, separator: &str) -> String {
    let week = |nth| format!("date '2025-11-01' - {}, date '2025-11-08' - {0}", 7 * nth);
    let mut rows: Vec<_> = (0..count).map(week).collect();
    rows.insert(count / 2, "date '2024-01-01', @".into());
    rows.into_iter().map(row).collect::<Vec<_>>().join(separator)
}

fn values(count: usize) -> String {
    format!("values {}", weeks(count, |row| format!("({row})"), ", "))
}

#[tokio::test]
async fn a_period_is_judged_by_its_own_start_and_end_wherever_they_are_listed() {
    let dates = "(values (date '2024-01-01'), (date '2025-10-01'), (@)) v(d)";
    let periods = [
        "select (m - interval '1 month')::date, m::date from generate_series(date '2025-01-01', @, interval '1 month') g(m)".into(),
        "select m::date, (m + interval '1 month')::date from generate_series(date '2025-01-01', @ - 1, interval '1 month') g(m)".into(),
        weeks(6, |row| format!("select {row}").replacen(',', " as s,", 1) + " as e", " union all "),
        format!("select d, lead(d) over (order by d) from {dates}"),
        "select d, coalesce(lead(d) over (order by d), @) from (values (date '2024-01-01'), (date '2025-01-01'), (date '2025-07-01')) v(d)".into(),
        format!("select lag(d) over (order by d), d from {dates}"),
        format!("select min(d) - 1, max(d) from {dates}"),
        "select d - 30, d from unnest(array[date '2024-01-01', @]) v(d)".into(),
        values(2),
        values(70),
        values(520),
    ];
    let weights = [
        "least(1, greatest(0, (e - time::date)::numeric / (e - s)))",
        "least(e - s, greatest(0, time::date - s))",
        "greatest(0, least(e, time::date) - s)",
    ];
    let ends = [("date '2025-12-01'", false), ("date '2026-04-01'", true)];
    let cases = periods.iter().flat_map(|periods: &String| {
        weights.iter().flat_map(move |weight| {
            let sql =
                format!("with p(s, e) as ({periods}) select sum({weight}) from blocks, p where committed_events = 1");
            ends.map(|(end, is_past)| (sql.replace('@', end), is_past))
        })
    });
    assert_judged(cases).await;
}

#[tokio::test]
async fn lengths_totals_rates_and_last_intervals_are_judged_by_the_end_that_they_give() {
    let rates: Vec<_> = (1..=25).map(|rate| format!("({rate})")).collect();
    let start = "(select s from (values (date '2024-01-01', 1), (date '2025-11-01', 2)) p(s, k) where k = 2)";
    let held = "(select block, time, lead(time) over (order by block) as next from blocks) b";
    let queries = [
        format!("select sum(greatest(0, (e - time::date) * r)) from blocks, ({}) p(s, e), (values {}) r(r) where committed_events = 1", values(24), rates.join(", ")),
        "select sum(greatest(0, s + days - time::date)) from blocks, (select date '2025-01-01' as s, @ - date '2025-01-01' as days union all select date '2025-12-20', 2) p".into(),
        "select abs(sum(amount * (@ - block_time::date)) / 365 - max(total)) from transfers, (select sum(x) as total from (values (1000), (2000)) v(x)) b".into(),
        "select sum(greatest(0, date '2025-01-01' + n::int - time::date)) from blocks, (select sum(n) as n from (select 200 as n union all select @ - date '2025-01-01' - 200) v) p".into(),
        "select sum(greatest(0, 12 * (extract(year from @) - extract(year from time)) + extract(month from @) - extract(month from time))) from blocks".into(),
        format!("select sum(least(1, (time::date - {start})::numeric / (@ - {start}))) from blocks"),
        "select block from blocks order by greatest(time::date - @, @ - time::date) limit 1".into(),
        format!("select sum(block * (coalesce(next, @)::date - time::date)) from {held}"),
        format!("select sum(block * extract(epoch from coalesce(next, e) - time)) from {held}, (values (date '2025-01-01'), (@)) p(e)"),
        "select sum(n::date - time::date) from (select time, lead(time, 1, @::timestamptz) over (order by block) as n from blocks) b".into(),
    ];
    let ends = [("date '2025-12-01'", false), ("date '2026-04-01'", true), ("date '2200-01-01'", false)];
    let cases = queries.iter().flat_map(|sql| ends.map(|(end, is_past)| (sql.replace('@', end), is_past)));
    let last = "select sum(coalesce(next, @) - block) from (select block, lead(block) over (order by block) as next from blocks) b";
    let by_block = [("512", false), ("513", true)].map(|(end, is_past)| (last.replace('@', end), is_past));
    assert_judged(cases.chain(by_block)).await;
}

#[tokio::test]
#[should_panic(expected = "judged wrongly")]
async fn known_issue_an_end_that_is_multiplied_by_data_or_counted_out_by_row_numbers_is_refused() {
    let queries = [
        "select sum(greatest(0, amount - amount * block / 600)) from transfers",
        "select sum(greatest(0, amount * 600 - amount * block)) from transfers",
        "select sum(greatest(0, e - block)) from blocks, (select 300 * row_number() over (order by k) as e from (values (1), (2)) v(k)) p",
    ];
    assert_judged(queries.map(|sql| (sql.into(), true))).await;
}

const HELD: &str = "(select block, time::date as day, lead(block) over w as next, lead(time::date) over w as next_day \
                    from blocks window w as (order by block)) b";

#[tokio::test]
async fn a_clamp_is_no_last_interval_and_hides_a_default_beyond_it() {
    let weights = [
        (
            "greatest(0, least(coalesce(next_day, date '2030-12-31'), date '2025-12-01') - greatest(day, date '2025-09-01'))",
            false,
        ),
        (
            "greatest(0, least(coalesce(next_day, date '2030-12-31'), date '2026-04-01') - greatest(day, date '2025-09-01'))",
            true,
        ),
        ("least(greatest(day - date '2024-01-01', 0), 366) - least(greatest(day - date '2025-07-01', 0), 92)", false),
        ("least(greatest(day - date '2024-01-01', 0), 366) - least(greatest(day - date '2025-07-01', 0), 300)", true),
        ("least(coalesce(next, 999), 400) - least(block, 400)", false),
        ("least(coalesce(next, 999), 600) - block", true),
        ("least(coalesce(next, 600), 999999999) - block", true),
        ("least(coalesce(next, 600), null) - block", true),
        ("greatest(coalesce(next, 600), 400) - block", true),
    ];
    assert_judged(weights.map(|(weight, is_past)| (format!("select sum({weight}) from {HELD}"), is_past))).await;
}

#[tokio::test]
#[should_panic(expected = "judged wrongly")]
async fn known_issue_a_last_interval_is_refused_however_its_length_is_written() {
    let lengths = ["coalesce(next - block, 600 - block)", "-block + coalesce(next, 600)"];
    assert_judged(lengths.map(|length| (format!("select sum({length}) from {HELD}"), true))).await;
}

#[tokio::test]
#[should_panic(expected = "judged wrongly")]
async fn known_issue_a_default_beyond_a_listed_clamp_is_answered() {
    let length = "least(coalesce(next, 999), e) - least(block, e)";
    assert_judged([(format!("select sum({length}) from {HELD}, (values (300), (400)) p(e)"), false)]).await;
}
