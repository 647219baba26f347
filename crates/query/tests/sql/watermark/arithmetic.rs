//! Arithmetic on a position and a period's end. Each query says whether its end is past the watermark.

use super::{Verdict, assert_verdicts};
use crate::fixture::W;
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
async fn a_clamp_at_an_end_past_the_watermark_is_refused_however_it_is_computed() {
    let cases = (0..120).flat_map(|seed| {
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
    assert_judged(cases).await;
}

/// Fails unless each query whose end is past the watermark is refused, and each other can be answered.
async fn assert_judged(cases: impl IntoIterator<Item = (String, bool)>) {
    let verdict = |is_past| if is_past { Verdict::Refused } else { Verdict::Answerable };
    assert_verdicts(cases.into_iter().map(|(sql, is_past)| (sql, verdict(is_past)))).await;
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
async fn an_end_past_the_watermark_is_refused_wherever_it_is_listed() {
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
async fn lengths_totals_rates_and_last_intervals_that_end_past_the_watermark_are_refused() {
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

/// Each query with an end that is over, and with one that is not.
fn with_both_ends(queries: impl IntoIterator<Item = String>) -> impl Iterator<Item = (String, bool)> {
    queries.into_iter().flat_map(|sql| [(sql.replace('@', "400"), false), (sql.replace('@', "600"), true)])
}

#[tokio::test]
async fn an_end_that_is_multiplied_by_data_or_counted_out_by_row_numbers_is_refused() {
    let queries = [
        "select count(greatest(0, amount - amount * block / @)) from transfers",
        "select count(greatest(0, amount * @ - amount * block)) from transfers",
        "select count(abs(tx_index * block - @ * tx_index)) from transfers",
        "select count(least(amount / 1000, round(amount / 1000 * block / @, 2))) from transfers",
        "select count(least(amount * tx_index, tx_index * amount * greatest(0, block - 100) / (@ - 100))) from transfers",
        "select count(least(amount, vested)) from (select amount, block * amount / @ as vested from transfers) t",
        "select count(least(amount, amount * block / e)) from transfers, (values (100), (@)) p(e)",
        "select sum(greatest(0, e - block)) from blocks, (select @ / 2 * row_number() over (order by k) as e from (values (1), (2)) v(k)) p",
    ];
    assert_judged(with_both_ends(queries.map(String::from))).await;
}

#[tokio::test]
async fn arithmetic_on_positions_that_stop_in_time_can_be_answered() {
    let queries = [
        "select count(least(amount, tx_index * block / 600)) from transfers",
        "select count(least(before, amount * block / 600)) from (select amount, block, lag(amount) over (order by block) as before from transfers) t",
        "select count(least(amount, amount * least(block, 400) / 600)) from transfers",
        "select count(least(amount * 600, least(amount * block, amount * 400))) from transfers",
        "select count(least(amount, amount * case when block < 400 then block else 400 end / 600)) from transfers",
        "select count(case when block < 400 then least(amount, amount * block / 600) end) from transfers",
        "select count(least(amount, amount * block / 600)) filter (where block < 400) from transfers",
        "select count(nullif(amount * (600 - block), 0)) from transfers where block < 400",
    ];
    assert_judged(queries.map(|sql| (sql.into(), false))).await;
}

#[tokio::test]
async fn a_comparison_of_two_forms_of_a_position_ends_where_they_meet() {
    let conditions = [
        ("block - 2000 < 2000 - block", true),
        ("block < 1024 - block", false),
        ("block <= 1024 - block", true),
        ("block >= 1022 - block", false),
        ("block > 1022 - block", true),
        ("2 * block < block + 600", true),
        ("2 * block < block + 400", false),
        ("date '2026-04-01' - time::date > time::date - date '2025-12-01'", true),
        ("date '2025-12-25' - time::date > time::date - date '2025-12-01'", false),
        ("block < block / 100 * 100 + 50", false),
        ("time < date_trunc('month', time) + interval '29 days'", false),
    ];
    assert_judged(conditions.map(|(test, is_past)| (format!("select count(*) from blocks where {test}"), is_past)))
        .await;
}

const HELD: &str = "(select block, tx_count, time::date as day, lead(block) over w as next, lead(time::date) over w as next_day \
                    from blocks window w as (order by block)) b";

#[tokio::test]
async fn a_clamp_past_the_watermark_is_refused_beside_any_default() {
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
async fn a_last_interval_is_refused_however_its_length_is_written() {
    let lengths = [
        "coalesce(next - block, @ - block)",
        "-block + coalesce(next, @)",
        "case when next is null then @ - block else next - block end",
        "coalesce(block - next, block - @)",
        "coalesce((next - block + 1) * 12, (@ - block + 1) * 12)",
        "coalesce(next - block + 1000, @ + 1000 - block)",
        "coalesce(tx_count * (next - block), tx_count * (@ - block))",
        "tx_count * coalesce(next, @) - tx_count * block",
    ];
    let no_intervals = [
        "coalesce(next - block, 600)",
        "coalesce(tx_count, 600 - block)",
        "coalesce(next - 100, 0) + (600 - block)",
        "coalesce(next - block, 0) * (600 - block)",
        "case when tx_count = 1 then next - block else 600 - block end",
    ];
    let total = |length| format!("select sum({length}) from {HELD}");
    assert_judged(with_both_ends(lengths.map(total)).chain(no_intervals.map(|it| (total(it), false)))).await;
}

/// The length of intervals that end at `e`, which comes from these `bounds`.
fn clamped(bounds: &str) -> String {
    format!("select sum(least(coalesce(next, 999), e) - least(block, e)) from {HELD} {bounds}")
}

#[tokio::test]
async fn a_default_beyond_a_listed_clamp_is_refused_if_the_clamp_may_be_null() {
    let list = "(values (300), (400)) v(d)";
    let bounds = [
        (", (values (300), (400)) p(e)".into(), false),
        (", generate_series(100, 400, 100) p(e)".into(), false),
        (format!(", (select d + 1 as e from {list} where d > 300) p"), false),
        (format!(", (select (select max(d) from {list}) as e) p"), false),
        (format!(", (select coalesce(lead(d) over (order by d), 500) as e from {list}) p"), false),
        (", (values (300), (null)) p(e)".into(), true),
        (", (values (300), (999999999)) p(e)".into(), true),
        ("left join (values (300), (400)) p(e) on tx_count = 1".into(), true),
        (format!(", (select lead(d) over (order by d) as e from {list}) p"), true),
        (format!(", (select nullif(d, 300) as e from {list}) p"), true),
        (format!(", (select d as e from {list} group by rollup (d)) p"), true),
        (format!(", (select (select d from {list} where d = 0) as e) p"), true),
        (", unnest(array[300, 400]) p(e)".into(), false),
        (", (select unnest(array['Q1', 'Q2', 'open']) as name, unnest(array[300, 400]) as e) p".into(), true),
        (", (select 100 * n as e from generate_series(1, 4) s(n)) p".into(), false),
        (", (select nullif(n, 200) as e from generate_series(100, 300, 100) s(n)) p".into(), true),
        (", (select coalesce(nullif(n, 200), 999) as e from generate_series(100, 300, 100) s(n)) p".into(), true),
        (", (select n % 1100 as e from generate_series(200, 1200, 200) s(n)) p".into(), true),
        (", (select 1000 - abs(n) as e from generate_series(-800, 800, 200) s(n)) p".into(), true),
    ];
    assert_judged(bounds.map(|(bounds, is_past): (String, _)| (clamped(&bounds), is_past))).await;
}

#[tokio::test]
async fn a_default_beyond_a_clamp_that_a_filtered_subquery_gives_can_be_answered() {
    let bound = ", (select (select d from (values (300), (400)) v(d) where d = 400) as e) p";
    assert_judged([(clamped(bound), false)]).await;
}

#[tokio::test]
async fn an_end_is_refused_where_only_the_rows_show_that_it_is_one() {
    let queries = [
        format!("select sum(case when next is null then 600 - block end) from {HELD}"),
        "select sum(case when n = 1 then 600 - block else next - block end) from (select block, lag(block) over w as next, row_number() over w as n from blocks window w as (order by block desc)) b".into(),
        "select count(case when tx_index = 0 then least(amount, amount * block / 600) end) from transfers".into(),
        "select sum(greatest(0, e - block)) from blocks, (select 300 * row_number() over (order by k) as e from (values (1), (2), (3)) v(k) where k < 3) p".into(),
    ];
    assert_judged(queries.map(|sql| (sql, true))).await;
}

#[tokio::test]
async fn a_difference_of_opposite_forms_of_a_position_is_refused() {
    assert_judged([("select count(*) from blocks where (block - 2000) - (2000 - block) < 0".into(), true)]).await;
}

/// `total` over blocks that have the positions of other rows, with a plain upper limit above the windows or beneath them.
fn beside_other_rows(total: &str, is_beneath: bool) -> String {
    let (beneath, above) = if is_beneath { ("block <= 300", "true") } else { ("true", "block <= 300") };
    format!(
        "select {total} from (select block, time, lead(block) over w as next, lead(time) over w as next_time,
            lag(block) over w as prev, lag(block, -1) over w as after, max(block) over w as so_far,
            lag(block) over (order by block desc) as newer, lead(block) over (order by block desc) as older,
            max(block) over (partition by tx_count) as last, min(time) over (partition by tx_count) as first
        from blocks where {beneath} window w as (order by block)) b where {above}"
    )
}

#[tokio::test]
async fn a_limit_above_a_window_does_not_close_what_it_reads_from_later_rows() {
    let totals = [
        "sum(coalesce(next, 600) - block)",
        "sum(coalesce(newer, 600) - block)",
        "sum(coalesce(after, 600) - block)",
        "sum(coalesce(next - block, 600 - block))",
        "sum(coalesce(next_time::date, date '2026-06-30') - time::date)",
        "sum(least(last, 600))",
        "sum(abs(next - 600))",
        "count(*) filter (where to_char(next_time, 'Mon YYYY') = 'Jun 2026')",
    ];
    let cases = totals.iter().flat_map(|total| [true, false].map(|it| (beside_other_rows(total, it), !it)));
    let in_one_condition = beside_other_rows("count(*)", false) + " and to_char(next_time, 'Mon YYYY') = 'Jun 2026'";
    assert_judged(cases.chain([(in_one_condition, true)])).await;
}

#[tokio::test]
async fn arithmetic_on_own_and_earlier_rows_can_be_answered() {
    let totals = [
        "sum(next - block)",
        "sum(coalesce(next, 400) - block)",
        "sum(least(coalesce(next, 999), 400) - block)",
        "count(*) filter (where next - block > 5 or next < block + 5 or block > 0.9 * last)",
        "count(*) filter (where coalesce(next_time, '2030-12-31') > '2025-12-01')",
        "sum(next - block) filter (where to_char(time, 'Mon YYYY') = 'Nov 2025')",
        "sum(least(prev, 600) + least(older, 600) + least(so_far, 600))",
        "count(*) filter (where time - first < interval '30 days' and to_char(first, 'Mon YYYY') = 'Nov 2025')",
    ];
    assert_judged(totals.map(|total| (beside_other_rows(total, false), false))).await;
}

#[tokio::test]
async fn a_last_interval_whose_start_is_null_at_the_watermark_is_refused() {
    assert_judged([(format!("select sum(coalesce(next, 600) - nullif(block, {W})) from {HELD}"), true)]).await;
}

#[tokio::test]
async fn an_average_balance_is_refused_until_its_period_is_over() {
    let held = "(select block, amount, lead(block) over w as next, sum(amount) over w as balance, \
                row_number() over (order by block desc) as n from transfers window w as (order by block)) h";
    let totals = [
        "sum(amount * (@ - block))",
        "sum(balance * case when n = 1 then @ - block else next - block end)",
        "sum(balance * (next - block)) + sum(balance * (@ - block)) filter (where next is null)",
        "sum(least(amount + n, (amount + n) * block / @))",
        "sum(least(amount / n, amount / n * block / @))",
        "sum(greatest(0, (select sum(k) from generate_series(@ / 2, @ / 2 + 1) s(k)) - block))",
        "sum(balance * (next - block)) + sum(amount) * (@ - max(block))",
        "count(*) filter (where block - (select max(block) from blocks) < @ - 511)",
        "@ - max(block)",
    ];
    assert_judged(with_both_ends(totals.map(|total| format!("select {total} from {held}")))).await;
}
