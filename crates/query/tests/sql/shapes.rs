//! Joins, subqueries, set operations and names. Each answer here is the one that PostgreSQL gives.

use crate::fixture::*;

const TABLES: [(&str, &str); 3] = [
    ("@a", "(values (1, 10), (2, 20), (2, null), (null, 30), (4, 5)) a(k, v)"),
    ("@b", "(values (2, 7), (3, 8), (null, 9), (4, null), (2, 7)) b(k, w)"),
    ("@c", "(values (1, 100), (3, 300), (5, null), (null, 0)) c(k, u)"),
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
        ("select count(*) from @b full join @a using (k) natural join @c", "!write USING"),
        ("select * from (@a join @b using (k)) j", "!cannot have an alias"),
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
        ("select distinct on (2) *, 1 from @a", "!no * before it"),
        ("select case when k > 1 then -k else k end from @a order by k", "-4"),
        ("select (select max(-k) as v from @c where c.k = a.k) from @a order by v", "-1"),
        ("select k::text, c.u from @a, (select 1 u) c where k > 1 order by k", "2 1"),
        ("select w::text, a.* from @a, (values (9), (10)) b(w) order by w", "!name the result differently"),
        ("select -k as k from @a order by +k", "!plus sign"),
        ("select v as k from @a order by k + 0", "!name the result differently"),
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
        ("select count(*) from @c where exists (select 1 from @a natural join @b where k = 3)", "!k is ambiguous"),
        ("select count(*) from @c where exists (select 1 from @a, @b where k = 3)", "!k is ambiguous"),
        ("select count(*) from @c, lateral (select w from @a, @b where k = 3) l", "!k is ambiguous"),
        ("select count(*) from @c where exists (select 1 from @a, @b where a.k = c.k and u > w)", "1"),
        ("select count(*) from @c where exists (select 1 from @a join @b using (k) where k = 3)", "0"),
    ])
    .await;
}
