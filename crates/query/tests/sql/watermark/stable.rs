//! Generated queries about a period with an end, asked before that end and after it.
//!
//! `LEDGERPROOF_TEST_PERIODS=20000` tries more.

use crate::fixture::*;
use query::QueryError;
use rand::{SeedableRng, rngs::StdRng, seq::IndexedRandom};
use serde_json::Value;

/// W when a query is first asked, on 25 December. Every end lies between it and the fixture's W.
const EARLY: u64 = 255;

/// A number that rises with the block `{B}` or its time `{T}`, and the end on that scale.
const SCALES: [(&str, &str); 6] = [
    ("{B}", "400"),
    ("{B} / 100", "4"),
    ("({B} - 100)", "300"),
    ("extract(epoch from {T})", "extract(epoch from timestamptz '2025-12-28')"),
    ("({T}::date - date '2025-12-01')", "27"),
    ("to_char({T}, 'YYYYMMDD')::int", "20251228"),
];
/// Ways to write the end `{N}`.
const ENDS: [&str; 8] = [
    "{N}",
    "{N}",
    "(select {N})",
    "(select max(e) from (values ({N} - 1), ({N})) v(e))",
    "(select sum(e) from (values ({N} - {N}), ({N})) v(e))",
    "coalesce((select max(from_block) from funds where false), {N})",
    "coalesce((select max(block) from undecoded where false), {N})",
    "(case when x >= 0 then {N} else 1 end)",
];
/// What is made of a position `{P}` and the end `{E}`.
const TERMS: [&str; 16] = [
    "{E} - {P}",
    "{P} - {E}",
    "-({P}) + {E}",
    "x * ({E} - {P})",
    "x * {E} - x * {P}",
    "greatest(0, {E} - {P})",
    "least({P}, {E})",
    "abs({P} - {E})",
    "least(x, x * {P} / {E})",
    "({E} - {P}) / 2",
    "({P} - {E}) - ({E} - {P})",
    "coalesce({P}, {E}) - {P}",
    "case when {P} < {E} then x end",
    "case when x > 3 then {E} else {P} end",
    "(({P})::bigint::text = {E}::bigint::text)::int",
    "nullif({P}, {E})",
];
/// What is done with the term `{X}`.
const QUERIES: [&str; 8] = [
    "select sum({X}) from {ROWS} where {LIMIT}",
    "select min({X}), max({X}) from {ROWS} where {LIMIT}",
    "select {X}, count(*) from {ROWS} where {LIMIT} group by 1 order by 1",
    "select distinct {X} from {ROWS} where {LIMIT} order by 1",
    "select sum({X}) filter (where {LIMIT}) from {ROWS}",
    "select sum(y) from (select block, t, x, sum({X}) over () as y from {ROWS}) w where {LIMIT}",
    "select count(*), sum({X}) from {ROWS} left join funds on {LIMIT}",
    "select count(*), sum({X}) from funds left join {ROWS} on {LIMIT}",
];
/// Rows with a `block`, its time `t`, another row's position as `other` and `other_t`, and a number `x`.
const ROWS: [&str; 8] = [
    "select block, t, block, t, x from {TABLE}",
    "select block, t, lead(block) over w, lead(t) over w, x from {TABLE} window w as (order by block)",
    "select block, t, lag(block) over w, lag(t) over w, x from {TABLE} window w as (order by block desc)",
    "select block, t, max(block) over (), max(t) over (), x from {TABLE}",
    "select block, t, min(block), min(t), sum(x) from {TABLE} group by 1, 2",
    "select min(block), min(t), max(block), max(t), x from {TABLE} group by x",
    "select block, t, block, t, x from {TABLE} order by block desc limit 150",
    "select block, t, block, t, x from {TABLE} union all select block, t, block, t, 1 from {TABLE}",
];
const TABLE: &str = "(select block, time as t, committed_events % 7 as x from blocks) b where {LIMIT}";
/// Some of these close a table, in some places.
const LIMITS: [&str; 10] = [
    "true",
    "true",
    "block >= 50",
    "block <= 255",
    "block <= 200",
    "t::date < '2025-12-24'",
    "not block > 200",
    "(block <= 200 or x = 1)",
    "coalesce(block, 0) <= 200",
    "block % 1000 <= 500",
];

fn generated(seed: u64) -> String {
    let rng = &mut StdRng::seed_from_u64(seed);
    let (position, end) = *SCALES.choose(rng).unwrap();
    let positions = [("block", "t"), ("other", "other_t")].map(|(b, t)| position.replace("{B}", b).replace("{T}", t));
    let rows = ROWS.map(|rows| format!("({rows}) r(block, t, other, other_t, x)"));
    let [positions, rows] = [&positions[..], &rows].map(|all| all.iter().map(String::as_str).collect::<Vec<_>>());
    let term = TERMS.choose(rng).unwrap().replace("{E}", &ENDS.choose(rng).unwrap().replace("{N}", end));
    let mut sql = QUERIES.choose(rng).unwrap().replace("{X}", &term);
    for (mark, choices) in [("{P}", &positions[..]), ("{ROWS}", &rows), ("{TABLE}", &[TABLE]), ("{LIMIT}", &LIMITS)] {
        while sql.contains(mark) {
            sql = sql.replacen(mark, choices.choose(rng).unwrap(), 1);
        }
    }
    sql
}

/// The rows that `sql` got while W was `block`.
async fn rows_when(cluster: &Cluster, sql: &str, block: u64) -> Result<Value, QueryError> {
    Ok(to_json(when(&cluster.nodes[0], sql, block).await?).await?["rows"].take())
}

#[tokio::test]
async fn a_query_that_is_certified_before_its_end_gives_the_same_rows_after_it() {
    assert!(
        time(EARLY, 0).to_string().starts_with("2025-12-2") && time(EARLY, 0) < "2025-12-27T00:00Z".parse().unwrap()
    );
    let seeds = std::env::var("LEDGERPROOF_TEST_PERIODS").map_or(600, |count| count.parse().unwrap());
    let (cluster, mut certified, mut wrong) = (Cluster::strict().await, 0, Vec::new());
    for sql in (0..seeds).map(generated) {
        match rows_when(&cluster, &sql, EARLY).await {
            Err(QueryError::PastWatermark(_)) => {}
            Err(error) => wrong.push(format!("{sql}\n  {error}")),
            Ok(before) => {
                certified += 1;
                let after = cluster.ask(&sql, provisional()).await.unwrap()["rows"].take();
                wrong.extend(
                    (before != after)
                        .then(|| format!("{sql}\n  {:.100}, then {:.100}", before.to_string(), after.to_string())),
                );
            }
        }
    }
    println!("{certified} of {seeds} were certified");
    assert!(wrong.is_empty(), "{} changed or failed:\n{}", wrong.len(), wrong.join("\n"));
    assert!(certified > seeds / 5, "only {certified} of {seeds} were certified");
}
