//! Joins that could run for ever: with no equality and a side that is larger than memory, or with few distinct keys.

use crate::{fixture::*, process};
use query::Config;
use std::time::Duration;

#[tokio::test]
async fn a_join_with_no_equality_whose_kept_side_does_not_fit_repeats_no_row() {
    let small = |config: &mut Config| (config.memory_bytes, config.threads) = (32 << 20, 4);
    let cluster = Cluster::empty(None, small).await.filled().await;
    let kept = "(select n, lpad(n::text, 400, 'x') t from generate_series(1, 150000) s(n)) k";
    let few = "select m from generate_series(1, 3000000) g(m) where m % 3000000 = 0";
    let sql = format!("select count(*), count(t) from {kept} left join ({few} union all {few}) o on o.m + k.n < 0");
    let large = "(select m, lpad(m::text, 400, 'y') u from generate_series(1, 150000) g(m)) o";
    let neither = format!("select count(t), count(u) from {kept} left join {large} on o.m + k.n < 0");
    cluster.expect(&[(sql, "150000 150000"), (neither, "!limit")]).await;
}

#[tokio::test]
async fn a_range_join_keeps_the_side_that_fits_whichever_was_guessed_to() {
    let large = "(select block, t from blocks, (select lpad(n::text, 400, 'x') t from generate_series(1, 200) s(n)) where block <= 511)";
    let periods = [
        "(select n * 100 as first, n * 100 + 49 as last from generate_series(-1, 4) s(n))",
        "(select block / 100 * 100 as first, min(block) + 49 as last from blocks, generate_series(1, 2) group by 1)",
    ];
    let mut queries = Vec::new();
    for periods in periods {
        let (on, sums) = ("block between first and last", "count(*), sum(block), count(t)");
        for kind in ["inner", "left", "right", "full"] {
            let rows = format!("{large} a {kind} join {periods} p on {on}");
            queries.push(format!("select first, {sums} from {rows} group by 1 order by 1"));
        }
        for test in ["exists", "not exists", "block = 7 or exists"] {
            queries.push(format!("select {sums} from {large} a where {test} (select 1 from {periods} p where {on})"));
        }
    }
    let (roomy, small) =
        (Cluster::new().await, |config: &mut Config| (config.memory_bytes, config.threads) = (32 << 20, 4));
    let cluster = Cluster::empty(None, small).await.filled().await;
    for sql in queries {
        assert_eq!(cluster.rows(&sql).await, roomy.rows(&sql.replace("400, 'x'", "1, 'x'")).await, "{sql}");
    }
}

#[tokio::test]
async fn nested_joins_with_no_equality_each_swap_their_sides_once() {
    let large = "(select n, lpad('', 100, 'x') t from generate_series(1, 400000) s(n))".to_string();
    let small = "(select unnest(array[1]) m)";
    let join = |rows, _| format!("(select coalesce(m, n) n, t from {rows} a left join {small} b on n + m < 0)");
    let sql = format!("select count(t), max(n) from {} r", (0..16).fold(large, join));
    process::alone(async {
        let cluster = Cluster::empty(None, |config| config.memory_bytes = 32 << 20).await;
        process::within(Duration::from_secs(200), cluster.expect(&[(sql, "400000 400000")])).await.expect("an answer");
    })
    .await
}

#[tokio::test]
async fn a_value_that_a_subquery_repeats_is_compared_once() {
    let rows = |values| format!("(select nullif(n % {values}, 0) v from generate_series(1, 600000) s(n))");
    let (few, more) = (rows(3), rows(4));
    let count = |test: String| format!("select count(*) from {more} a where {test}");
    let cases = [
        (count(format!("v not in (select v from {few} b where v is not null)")), "150000"),
        (count(format!("v not in (select v from {few} b)")), "0"),
        (count(format!("v in (select v from {few} b)")), "300000"),
        (count(format!("v is null or v in (select v from {few} b)")), "450000"),
        (count(format!("not exists (select from {few} b where b.v = a.v)")), "300000"),
        (count(format!("exists (select from {few} b where b.v % 2 = a.v % 2 and b.v < a.v)")), "150000"),
    ];
    process::alone(async {
        for wide_rows in [0, u64::MAX] {
            let cluster = Cluster::empty(None, |config| config.wide_rows = wide_rows).await;
            for (sql, count) in &cases {
                process::in_time(sql, cluster.expect(&[(sql, count)])).await;
            }
        }
    })
    .await
}
