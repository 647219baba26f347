//! Joins, subqueries, set operations and names. Each answer here is the one that PostgreSQL gives.

use crate::fixture::*;

const TABLES: [(&str, &str); 4] = [
    ("@a", "(values (1, 10), (2, 20), (2, null), (null, 30), (4, 5)) a(k, v)"),
    ("@b", "(values (2, 7), (3, 8), (null, 9), (4, null), (2, 7)) b(k, w)"),
    ("@c", "(values (1, 100), (3, 300), (5, null), (null, 0)) c(k, u)"),
    ("@d", "(values (0.75::float8), (1.25), (2.25)) d(x)"),
];

/// Checks each query's first row, on one node and scattered.
async fn expect(cases: &[(&str, &str)]) {
    let filled = |sql: &str| TABLES.iter().fold(sql.to_string(), |sql, (name, rows)| sql.replace(name, rows));
    let cases: Vec<_> = cases.iter().map(|(sql, wanted)| (filled(sql), wanted)).collect();
    Cluster::new().await.expect(&cases).await;
    Cluster::wide().await.expect(&cases).await;
}

#[tokio::test]
async fn each_key_of_a_join_keeps_its_own_rule_for_null() {
    expect(&[
        ("select count(*) from @a, @b, @c where a.k is not distinct from b.k and c.k = a.k", "0"),
        ("select count(*) from @a join @c on a.k = c.k join @b on a.k + 1 is not distinct from b.k", "2"),
        ("select count(*) from @a join @b on a.k is not distinct from b.k join @c on c.k = coalesce(a.k, 3)", "1"),
        ("select count(*) from @a join @b on a.k is not distinct from b.k where nullif(v, 30) = nullif(w, 9)", "0"),
    ])
    .await;
    let sql = "explain select 1 from events a join events b on a.topic3 is not distinct from b.topic2";
    assert!(Cluster::new().await.rows(sql).await.to_string().contains("HashJoinExec"));
}

#[tokio::test]
async fn joins_by_name_compare_the_right_columns() {
    expect(&[
        ("select count(*) from @a join lateral (select k, w from @b where w < a.v) l using (k)", "2"),
        ("select count(*), count(w) from @a left join lateral (select k, w from @b where w < a.v) l using (k)", "6 2"),
        ("select count(*) from @a natural join lateral (select k, w from @b where w < a.v) l", "2"),
        ("select count(*) from @a natural join (select k::bigint from @c) c", "1"),
        ("select count(*) from @b full join @a using (k) natural join @c", "2"),
        ("select * from (@a join @b using (k)) j order by 1, 2", "2 20 7"),
        ("select count(*) from @a join @b", "!needs ON or USING"),
        ("select count(*) from (select k::int from @a full join @b using (k)) t natural join @c", "2"),
        ("select count(*) from (select distinct on (k) w as k from @a full join @b using (k)) t", "4"),
        ("select k::text from (values (9), (10)) x(k) join (values (9), (10)) y(k) using (k) order by k", "10"),
    ])
    .await;
}

#[tokio::test]
async fn keys_mean_the_results_and_columns_that_postgres_takes_them_for() {
    expect(&[
        ("select count(*) from (select distinct on (1) k, v from @a) t", "4"),
        ("select distinct on (1) k % 2, v from @a order by 1, 2 desc", "0 null"),
        ("select count(*) from (select distinct on (time) time::date from blocks where block < 9) t", "1"),
        ("select distinct on (k) k, v from @a order by k, v::bigint desc, v offset 1", "2 null"),
        ("select distinct on (token) amount from transfers order by token, amount, amount desc", "0"),
        ("select distinct on (2) *, 1 from @a order by 2", "4 5 1"),
        ("select case when k > 1 then -k else k end from @a order by k", "-4"),
        ("select (select max(-k) as v from @c where c.k = a.k) from @a order by v", "-1"),
        ("select k::text, c.u from @a, (select 1 u) c where k > 1 order by k", "2 1"),
        ("select w::text, a.* from @a, (values (9), (10)) b(w) order by w, k", "10 1 10"),
        ("select -k as k from @a order by +k", "-1"),
        ("select v as k from @a order by k + 0", "10"),
        ("select -k as k from @a order by a.k", "-1"),
        ("select k, -sum(v) as v from @a group by k order by abs(sum(v))", "4 -5"),
        ("select k from (select -k as k from @a order by a.k desc nulls last limit 1) t", "-4"),
    ])
    .await;
}

#[tokio::test]
async fn subqueries_and_functions_name_their_columns_as_postgres_does() {
    expect(&[
        ("select count(*) from @a where exists (select 1 from (select k::int from @c) t where k = 4)", "0"),
        ("with t as (select coalesce(max(k), 0), min(k)::text from @a) select coalesce, t.min from t", "4 1"),
        ("select max(abs) from @a, lateral (select abs(w) from @b where b.k = a.k) l", "7"),
        ("select sum(g), sum(u) from GENERATE_SERIES(1, 3) g, unnest(array[5]) u", "6 15"),
        ("select max(n) from pg_catalog.generate_series(1, 3) g(n)", "3"),
    ])
    .await;
}

#[tokio::test]
async fn no_clause_is_ignored() {
    expect(&[
        ("with recursive t as (select k from @a union select 9 order by 1 limit 2) select sum(k) from t", "3"),
        ("with recursive t(n) as (select 1 union select 2 order by 1 offset 1) select sum(n) from t", "2"),
        ("with recursive t(n) as (select 1 union select n + 1 from t where n < 5 limit 2) select 1", "!is recursive"),
        ("select count(*) from blocks start with block = 1 connect by block = 2", "!CONNECT BY"),
    ])
    .await;
}

#[tokio::test]
async fn rows_and_sets_are_compared_in_a_common_type_and_with_unknowns() {
    expect(&[
        ("select x / 2 from (select 1 x except select 2.0) t", "0.5"),
        ("select '01' intersect select 1", "1"),
        ("select count(*) from (select k from @a except all select 2.0) t", "4"),
        ("select wallet from funds where fund = 'alpha' except select topic0 from events", ALICE),
        ("select ((1, null::int)) = ((1, null::int)), (1, null::int) between (1, 0) and (1, 5)", "null null"),
        ("select (2, 1) not between (1, 5) and (2, 0), (2, 0) between (1, 5) and (2, 0)", "true true"),
        ("select 1>-1, -2>=-1, 1<>-1, -1<=-1", "true false true true"),
    ])
    .await;
}

#[tokio::test]
async fn a_subquery_can_look_up_one_value_for_each_row() {
    expect(&[
        ("select count(*), sum(x) from (select (select u from @c where c.k = a.k) x from @a) t", "5 100"),
        ("select (select w from @b where b.k = a.k) from @a", "!more than one row"),
        ("select count(*) from @a where k = 4 and (select w from @b where b.k = a.k) is null", "1"),
        ("select case when k = 2 then 0 else (select w from @b where b.k = a.k) end from @a where k = 2", "0"),
        ("select (select v from @a where a.k = b.k order by v desc limit 1) from @b where k = 2", "null"),
        ("select (select v + 1 from @a where a.k = b.k order by -v limit 1) from @b where k = 2", "21"),
        ("select (select round(u) from @c where c.k = a.k) / 8 from @a where k = 1", "12.5"),
        ("select (select fund from funds where wallet = sender) f from transfers order by f limit 1", "alpha"),
        ("select (select time from blocks where block = 600 and tx_count = k) from @a", "!past_watermark"),
    ])
    .await;
}

#[tokio::test]
async fn exists_and_in_can_be_results_and_in_can_take_a_row() {
    let tests =
        "exists (select 1 from @b where b.k = a.k), k in (select k from @b), k not in (select w from @b where w > 0)";
    expect(&[
        (&format!("select {tests} from @a where k = 1"), "false null true"),
        (&format!("select {tests} from @a where k = 4"), "true true true"),
        (&format!("select {tests} from @a where k is null"), "false null null"),
        ("select exists (select 1 from events where block = 30), not exists (select 1 from @a offset 5)", "true true"),
        ("select sum(case when k in (select k from @b) then v end), count(exists (select from @c)) from @a", "25 5"),
        ("select exists (select 1 from @b where b.k = a.k), sum(v) from @a group by 1 order by 1", "false 40"),
        ("select exists (select 1 from events where block = 600)", "!past_watermark"),
        ("select 600 in (select block from events where block <= 600)", "!past_watermark"),
        ("select count(*) from @a where (k, v - 13) in (select k, w from @b) or k = 1", "2"),
        ("select count(*) from @a where not (k, v) in (select k, w from @b)", "!invalid"),
        ("select count(*) from events where (block, tx_index) in (select 600, 0)", "!past_watermark"),
    ])
    .await;
}

#[tokio::test]
async fn a_name_that_two_tables_of_a_subquery_have_is_not_taken_from_the_outer_row() {
    expect(&[
        ("select count(*) from @c where exists (select 1 from @a natural join @b where k = 3)", "0"),
        ("select count(*) from @c where exists (select 1 from @a, @b where k = 3)", "!k is ambiguous"),
        ("select count(*) from @c, lateral (select w from @a, @b where k = 3) l", "!k is ambiguous"),
        ("select count(*) from @c where exists (select 1 from @a, @b where a.k = c.k and u > w)", "1"),
        ("select count(*) from @c where exists (select 1 from @a join @b using (k) where k = 3)", "0"),
    ])
    .await;
}

#[tokio::test]
async fn columns_of_one_name_in_a_correlated_subquery_stay_apart() {
    expect(&[
        ("select count(*) from @c where exists (select 1 from @a, @b where a.k < c.k and b.k > c.k)", "1"),
        ("select sum((select count(*) from @a, @b where a.k = c.k and b.k = c.k + 1)) from @c", "2"),
        ("select count(*) from @c where k in (select a.k from @a, @b where b.k = c.k + 1 and v > 5)", "1"),
        ("select count(*) from @c, lateral (select a.k from @a, @b where b.k = c.k + 1) l", "15"),
        ("select count(*) from @c where exists (select 1 from @a join @b using (k) where k = c.k + 1)", "2"),
        (
            "select count(*) from @a full join @b using (k) where exists (select 1 from (values (3)) t(j) where j = k)",
            "1",
        ),
        ("select sum((select count(*) from (values (2), (4)) t(j) where j = k)) from @a join @b using (k)", "5"),
    ])
    .await;
}

#[tokio::test]
async fn in_among_the_results_tests_the_outer_row() {
    expect(&[
        ("with t as (select * from @a) select count(*) filter (where k in (select k * 2 from t where k = j)) from t, (select 1 j) o", "2"),
        ("with t as (select * from @a) select k in (select v / 5 from t where k = j) from t, (select 1 j) o where v = 20", "true"),
    ])
    .await;
}

#[tokio::test]
async fn a_lateral_join_compares_the_outer_table_with_an_inner_one_of_its_name() {
    expect(&[
        ("with t as (select * from @a) select count(*) from t cross join (select 2 j) o join lateral (select k from t where k >= j) l on l.k > t.k", "5"),
        ("with t as (select * from @a) select count(*) from t cross join (select 2 j) o join lateral (select k from t where k >= j) l using (k)", "5"),
    ])
    .await;
}

#[tokio::test]
async fn a_negated_in_keeps_the_rows_whose_subquery_is_empty() {
    expect(&[
        ("select count(*) from @c where not (7 in (select 7 from @a where a.k = c.k))", "3"),
        ("select count(*) from @c where (7 = any (select 7 from @a where a.k = c.k)) = false", "3"),
        ("select count(*) from @c where not (coalesce(u, 0) in (select coalesce(v, 0) * 10 from @a where a.k = c.k))", "3"),
        ("select count(*) from @c where case when 7 in (select w from @b where b.k = c.k - 1) then false else true end", "3"),
        ("select count(*) from @a where k not in (select k from @c where k > 0 union all select null)", "0"),
    ])
    .await;
}

#[tokio::test]
async fn a_star_lists_each_shared_column_once_and_first() {
    expect(&[
        ("select * from @c cross join (select 0 o) o left join @a using (k) where u = 300", "3 300 0 null"),
        ("select * from @b join (select 0 o) o on true left join @a using (k) order by w nulls first", "4 null 0 5"),
        ("select * from @a left join @c on a.k = c.k where v in (select v from @a join @c using (k))", "1 10 1 100"),
        ("select * from (select 1 x, 2 y, 3 z) l natural join (select 2 y, 1 x) r", "1 2 3"),
        ("select * from @a natural full join @b natural full join @c order by 1 desc nulls last", "5 null null null"),
        ("select * from @c right join (@a full join @b using (k)) using (k) where k = 3", "3 300 null 8"),
        ("select j.* from (@a join @b using (k)) j(n) where n = 4", "4 5 null"),
    ])
    .await;
}

#[tokio::test]
async fn a_key_means_the_result_of_a_tables_star() {
    expect(&[
        ("select b.* from @a left join @b using (k) order by k, w", "2 7"),
        ("select count(*) from (select distinct on (k) c.* from @a left join @c using (k)) t", "2"),
    ])
    .await;
}

#[tokio::test]
async fn clauses_after_brackets_and_later_ctes_are_read_as_in_postgres() {
    expect(&[
        ("with recursive n as (select count(*) from blocks), blocks as (select * from @a) select * from n", "5"),
        ("(select k from @a limit 1) order by v", "4"),
        ("(select k from @a limit 1) order by k desc nulls last", "4"),
        ("select count(*) from ((select k from @a order by k limit 3) offset 2) t", "3"),
        ("with t as (select 1 n) select * from (with t as (select n + 1 n from t) select n from t) u, t", "2 1"),
    ])
    .await;
}

#[tokio::test]
async fn totals_that_differ_only_in_brackets_casts_or_subqueries_are_different() {
    expect(&[
        ("select count(*) filter (where (k = 1 or k = 2) and v = 20), count(*) filter (where k = 1 or k = 2 and v = 20) from @a", "1 2"),
        ("select max(v), max(v::text) from @a", "30 5"),
        ("select v::text, v::int::boolean, count(*) from @a group by 1, v::int::boolean order by 1", "10 true 1"),
        ("select sum((select max(k) from @c)), sum((select max(k) from @c where u > 0)) from @a", "25 15"),
        ("select rank() over (order by v), rank() over (order by v::text) from @a order by v", "1 4"),
    ])
    .await;
}

#[tokio::test]
async fn a_filter_above_a_grouping_tells_a_column_from_its_cast() {
    expect(&[
        ("select count(*) from (select v, v::text from @a group by 1, 2) t(v, s) where s > '25'", "2"),
        ("select count(*) from (select x from @d group by x, x::int) t where x > 1.2", "2"),
        ("select count(*) from (select 1 from @d group by x, x::int having x::int = 1) t", "2"),
    ])
    .await;
}

#[tokio::test]
async fn a_filter_on_a_column_stays_above_a_window_over_its_cast() {
    let times = "(values (timestamp '2025-01-01 10:00'), (timestamp '2025-01-01 14:00')) v(t)";
    let counted = format!("select max(t) t, count(*) over (partition by max(t)::date) c from {times} group by t");
    let listed =
        format!("select u, count(*) over (partition by u::date) c from (select unnest(array[t]) u from {times})");
    expect(&[
        (&format!("select c from ({counted}) z where t > '2025-01-01 12:00'"), "2"),
        (&format!("select c from ({listed}) z where u > '2025-01-01 12:00'"), "2"),
    ])
    .await;
}

#[tokio::test]
async fn a_sort_key_is_not_taken_for_a_key_of_the_grouping_that_looks_like_it() {
    expect(&[
        ("select v::text from @a group by v::text, v order by a.v", "5"),
        ("select x::int / 2, x from @d group by 1, 2 order by x::numeric / 2 desc offset 1", "0 1.25"),
        ("select k % (select max(k) from @c), k from @a group by 1, 2 order by k % (select max(k) from @b)", "4 4"),
        ("select (k | 1) & 6, k from @a group by 1, 2 order by k | (1 & 6) desc nulls last, k offset 1", "2 2"),
        (
            "select rank() over p, rank() over q from @a window p as (order by v), q as (order by v::text) order by v",
            "1 4",
        ),
    ])
    .await;
}

#[tokio::test]
async fn each_unnest_gives_its_own_items() {
    expect(&[
        ("select unnest(array[x]), unnest(array[x::int]) from @d where x = 1.25", "1.25 1"),
        ("select unnest(array[x::float8]), unnest(array[x::int]) from (values (1.25::float8)) d(x)", "1.25 1"),
        ("select unnest((select array_agg(k order by k) from @a where k = 1)), unnest((select array_agg(k order by k) from @a where k = 4))", "1 4"),
    ])
    .await;
}

#[tokio::test]
async fn a_key_is_found_however_it_is_spelt() {
    expect(&[
        ("select cast(x as integer) + 1, count(*) from @d group by (x)::int4 order by x::INT", "2 2"),
        ("select date(time) is null from blocks where block = 0 group by time::date", "false"),
        ("select distinct sum(k + 1) from @a group by k order by SUM((k + 1))", "2"),
        ("select distinct x::int from @d order by cast(x as int4) desc", "2"),
        ("select count(d) from (select x::int d from @d group by grouping sets ((x::int, x), (cast(x as int)))) t", "5"),
        ("select grouping(x::int), grouping(x::int + 1) from @d group by rollup (x::int, x::int + 1) order by 1, 2 desc", "0 1"),
        ("select count(*) filter (where k in (select k from @b)), count(1) filter (where k in (select k from @c)) from @a", "3 1"),
    ])
    .await;
}

#[tokio::test]
async fn keys_of_grouping_sets_that_postgres_would_count_otherwise_are_refused() {
    expect(&[("select count(*) from blocks group by rollup (block, block::bigint)", "!have the same value")]).await;
    let cluster = Cluster::new().await;
    let session = cluster.engine().session(cluster.engine().pin(Default::default()).await.unwrap(), &user(None));
    let sql = "select block / $1 a, block / $2 b, count(*) from blocks group by rollup (a), b";
    let run = |sizes: [&str; 2]| session.run(sql, sizes.map(|size| query::Param::Number(size.into())).into());
    assert!(run(["100", "10"]).await.is_ok());
    assert!(run(["100", "100"]).await.is_err_and(|error| error.to_string().contains("have the same value")));
}

#[tokio::test]
async fn a_constant_key_of_grouping_sets_leaves_equal_constants_alone() {
    let day = "date '2025-01-02'";
    expect(&[
        ("select count(*) * 100, count(*), 100 l from @a group by rollup (l, k) order by 2 desc, l desc", "500 5 null"),
        ("select count(*) from (select 0 l, k from @a group by rollup (l, k) having count(*) > 0) t", "6"),
        ("select count(*) over (), 1 one from @a group by rollup (one) order by one", "2 1"),
        ("select count(m), count(l) from (select 'x' l, 'x' || count(*) m from @a group by cube (l)) t", "2 1"),
        (
            &format!("select count(e), count(d) from (select {day} d, {day} + max(k) e from @a group by rollup (d)) t"),
            "2 1",
        ),
        (&format!("select grouping({day}), {day} d from @a group by rollup (d) order by 1"), "0 2025-01-02"),
    ])
    .await;
}

#[tokio::test]
async fn a_constant_key_of_grouping_sets_is_null_in_totals_wherever_postgres_takes_it_for_the_key() {
    let (day, month) = ("date '2025-01-02'", "to_char(date '2024-10-13', 'YYYY-MM')");
    let first = format!("date_trunc('month', {day})");
    let most = |window: &str, named: &str| {
        format!("select max(n) from (select {day} d, count(*) over {window} n from @a group by rollup (d) {named}) t")
    };
    expect(&[
        (&format!("select coalesce({month}, 'total') from @a group by rollup ({month}) order by 1 desc"), "total"),
        (&most(&format!("(partition by {day})"), ""), "1"),
        (&most("w", &format!("window w as (partition by {day})")), "1"),
        (&format!("select {first} is null from @a group by rollup ({first})"), "!reads no column and is repeated"),
        (&format!("select count({first}), {first} m from @a group by rollup (m) order by m desc"), "5 null"),
    ])
    .await;
}

#[tokio::test]
async fn a_key_of_grouping_sets_is_known_in_each_spelling() {
    let twins = |a: &str, b: &str| format!("select {a} a, {b} b from blocks group by rollup (a), b");
    let totals = |result: &str, key: &str| {
        let rows = "(values (' a', date '2025-01-02')) r(s, d)";
        format!("select count(*), count(x) from (select {result} x from {rows} group by s, d, rollup ({key})) t")
    };
    expect(&[
        (&twins("abs(block)", "ABS(block)"), "!is a result twice"),
        (&twins("time::date", "cast(time as date)"), "!is a result twice"),
        (&twins("time::date", "date(time)"), "!is a result twice"),
        (&twins("time at time zone 'UTC'", "timezone('UTC', time)"), "!is a result twice"),
        (&twins("block = any (array[1])", "block in (1)"), "!is a result twice"),
        ("select count(*) from blocks group by rollup (+block), block", "!have the same value"),
        ("select count(*) from blocks group by block in (1), rollup (block = any (array[1]))", "!have the same value"),
        ("select 1 from funds group by substr(fund, 1, 1), rollup (substring(fund, 1, 1))", "!have the same value"),
        ("select 1 from blocks group by extract(day from time), rollup (extract('DAY' from time))", "!the same value"),
        ("select +block, block from blocks group by block, rollup (+block)", "!have the same value"),
        ("select count(*) from blocks group by rollup (block::varchar), block::text", "!have the same value"),
        ("select count(*) from (select from @c group by rollup (abs(k), ABS(k))) t", "9"),
        (&totals("btrim(s)", "trim(s)"), "2 1"),
        (&totals("timezone('UTC', d::timestamp)", "d::timestamp at time zone 'UTC'"), "2 1"),
        (&totals("s ~~ 'a'", "s like 'a'"), "2 1"),
        (&totals("extract('year' from d)", "extract(year from d)"), "2 1"),
    ])
    .await;
}

#[tokio::test]
async fn keys_of_grouping_sets_that_only_postgres_reads_as_one_or_as_two_are_refused() {
    let pairs = [
        ("block between 1 and 2", "block >= 1 and block <= 2"),
        ("block not between 1 and 2", "block < 1 or block > 2"),
        ("block in (1)", "block = 1"),
        ("block not in (1)", "block <> 1"),
        ("block is distinct from null", "block is not null"),
        ("block is not distinct from null", "block is null"),
        ("case when block = 1 then 1 end", "case when block = 1 then 1 else null end"),
        ("time::timestamp(6)", "time::timestamp"),
    ];
    let case = |(one, other)| (format!("select 1 from blocks group by {one}, rollup ({other})"), "!the same value");
    Cluster::new().await.expect(&pairs.map(case)).await;
}

#[tokio::test]
async fn a_named_window_belongs_to_its_own_select() {
    let inner = "select count(*) over w from @c window w as (order by u) order by 1 limit 1";
    expect(&[
        (&format!("select ({inner}), count(*) over w from @a window w as ()"), "1 5"),
        (&format!("select ({inner})"), "1"),
        ("select v from @a window w as (order by v desc nulls last) order by rank() over w", "30"),
    ])
    .await;
}

#[tokio::test]
async fn a_result_with_no_alias_goes_by_the_name_that_postgres_gives_it() {
    expect(&[
        ("select (k + 0)::text from (values (1, 'b'), (2, 'a')) t(k, text) order by text", "1"),
        ("select count(*) from (select k, floor(v) from @a) a natural join (select k, ceil(u) from @c) c", "1"),
        ("select extract(year from time), count(*) from blocks group by extract", "2025 512"),
        ("select Über from (select 1 \"Über\", 2 \"über\") t", "1"),
    ])
    .await;
    let sql = "select *, floor(1.5), 1 as Übertrag from (select 1::int, abs(1)) t";
    let answer = Cluster::new().await.ask(sql, Default::default()).await.unwrap();
    assert_eq!(answer["columns"], serde_json::json!(["?column?", "abs", "?column?", "Übertrag"]));
}

#[tokio::test]
async fn a_correlated_subquery_may_read_groups_and_subqueries() {
    let limits = "a.k <= (select max(k) from @c where c.k = b.k) and a.v > (select max(k) from @c where u = w + 292)";
    let counts = "select count(*) k, count(w) n from @b where b.k = a.k";
    expect(&[
        ("select sum((select n from (select k, count(*) n from @b group by k) b where b.k = a.k)) from @a", "5"),
        ("select (select count(*) from @b group by k having b.k > a.k) from @a where k = 1", "!write a join"),
        ("select count(*) from @a where exists (select from (select w from @b where b.k = a.k) t where w = 7)", "2"),
        (&format!("select sum(u) from @a left join lateral ({counts}) l on true full join @c on c.k = l.k"), "400"),
        ("select count(*), count(w) from @a left join lateral (select w from (select w from @b where b.k = a.k) t) l on true", "7 4"),
        (&format!("select count(*) from @a, lateral (select w from @b where {limits}) l"), "2"),
        ("select count(*) from ((select distinct on (k) k from (values (1)) t(k)) union select 2) t", "2"),
    ])
    .await;
}

#[tokio::test]
async fn a_subquery_may_name_the_outer_row_at_two_levels() {
    let rows = "from (select * from @b where b.k = a.k) t where";
    expect(&[
        (&format!("select count(*) from @a where exists (select * {rows} w < v)"), "1"),
        (&format!("select count(*) from @a where not exists (select 1 {rows} w < v)"), "4"),
        (&format!("select sum((select count(*) {rows} w = v - 13)) from @a"), "2"),
        (&format!("select count(*), count(w) from @a left join lateral (select w {rows} w < v) l on true"), "6 2"),
    ])
    .await;
}

#[tokio::test]
async fn lateral_joins_may_follow_and_hold_each_other() {
    let first = "@a left join lateral (select count(*) n from @b where b.k = a.k) l on true";
    let second = "left join lateral (select sum(u) s from @c where c.k = n + 1) m on true";
    let inner = "select u from @b, lateral (select u from @c where c.k = b.k + 1";
    expect(&[
        (&format!("select sum(n), sum(s) from {first} {second}"), "5 800"),
        (&format!("select count(*), sum(u) from @a, lateral ({inner}) m where b.k = a.k) l"), "5 1200"),
        (&format!("select count(*) from @a, lateral ({inner} and u > v) m) l"), "!not supported here"),
    ])
    .await;
}

#[tokio::test]
async fn a_correlated_subquery_may_compare_two_widths_of_a_type() {
    let texts = "(select k, right(k::text || '', 1) s, reverse('2') t, k::int i from @a)";
    let chosen = format!("(select case when k > 2 then t else k::text end c from {texts} x) z");
    expect(&[
        (&format!("select sum((select count(*) from {texts} y where y.i = b.k)) from @b"), "5"),
        (&format!("select sum((select count(*) from {texts} y where y.t = z.c)) from {chosen}"), "15"),
        (&format!("select count(*) from @b where k::text in (select t from {texts} y where y.t = b.k::text)"), "2"),
    ])
    .await;
}

#[tokio::test]
async fn a_subquery_in_values_is_refused_by_name() {
    expect(&[("select * from (values ((select max(k) from @a)), (1)) v", "!a subquery in VALUES")]).await;
}

#[tokio::test]
async fn the_items_of_an_array_see_ctes_and_the_outer_row() {
    expect(&[
        ("with blocks as (select 7 block) select (array[(select max(block) from blocks)])[1]", "7"),
        ("select count(*) from @a where exists (select from @b where b.k > all (array[a.k, 3]))", "3"),
    ])
    .await;
}

/// Before each subquery was checked only once, this would have taken days.
#[tokio::test]
async fn a_chain_of_subqueries_is_planned_in_the_time_that_a_query_has() {
    let chain = |hop: &str| {
        let hops = (1..=40).map(|nth| format!(", h{nth} as (select k from @a where {hop} from h{}))", nth - 1));
        format!("with h0 as (select 4 k){} select * from h40", hops.collect::<String>())
    };
    expect(&[(&chain("k in (select k"), "4"), (&chain("k = (select max(k)"), "4")]).await;
}

#[tokio::test]
async fn a_key_may_be_given_twice() {
    expect(&[
        ("select k, v, count(*) from @a group by (k, v), k, () order by 1", "1 10 1"),
        ("select distinct on (1, 2) k + 1, k + 1, v from @a order by 1, 2, v", "2 2 10"),
        ("select distinct on (k, k) v from @a order by k desc nulls last, k", "5"),
        ("select count(*), count(k) from (select k from @a group by rollup (k, k)) t", "9 6"),
        ("select count(*), count(k) from (select k from @a group by cube (k, k)) t", "13 9"),
        ("select count(*) from (select 1 from @a group by cube ((k, v), k)) t", "15"),
    ])
    .await;
}

#[tokio::test]
async fn a_join_may_have_two_keys_that_are_made_of_one_column() {
    let keys = "a.time::date = b.time::date and a.time::text = b.time::text and a.block < 9 and b.block < 9";
    expect(&[
        (&format!("select count(*) from blocks a join blocks b on {keys}"), "9"),
        (&format!("select count(*) from blocks a where exists (select from blocks b where {keys})"), "9"),
    ])
    .await;
}

#[tokio::test]
async fn a_cte_may_hide_a_later_one_or_name_the_outer_row_twice() {
    let twice = "with t as (select * from @a where k > c.k) select 1 from t, t s where s.v < t.v";
    expect(&[
        (
            "with recursive a as (with b as (select 1 x) select x from b), b as (select x + 1 from a) select * from b",
            "2",
        ),
        (
            "with recursive a as (with b as (select x + 1 from b) select * from b), b as (select 1 x) select * from a",
            "2",
        ),
        (&format!("select count(*) from @c where exists ({twice})"), "1"),
    ])
    .await;
}

#[tokio::test]
async fn a_subquery_whose_conditions_cannot_be_kept_apart_is_refused() {
    let tests =
        "(k = c.k or exists (select from @b where w = v)) and (v = u or exists (select from @b where b.k = a.k))";
    let farther = "exists (select from @b where b.k = a.k and w > u)";
    expect(&[
        (&format!("select count(*) from @c where exists (select from @a where {tests})"), "!not supported here"),
        (&format!("select count(*) from @c where exists (select from @a where {farther})"), "!not supported here"),
    ])
    .await;
}
