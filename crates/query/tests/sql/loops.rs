//! Joins with no equality, of which one side is larger than memory.

use crate::fixture::*;
use query::Config;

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
