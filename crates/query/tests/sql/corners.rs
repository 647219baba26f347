//! Rare forms of SQL. Each gets PostgreSQL's answer or a refusal that names it, and none an internal error.

use crate::fixture::*;
use serde_json::json;

async fn expect_everywhere(cases: &[(&str, &str)]) {
    Cluster::new().await.expect(cases).await;
    Cluster::wide().await.expect(cases).await;
}

#[tokio::test]
async fn windows_are_ordered_by_times_of_day_and_by_differences() {
    let times = "(values (timestamptz '2025-01-01 09:00Z'), ('2025-01-02 08:00Z'), ('2025-01-03 08:00Z')) v(t)";
    let counts = |window| format!("select sum(n) from (select count(*) over ({window}) n from {times}) w");
    expect_everywhere(&[
        (&counts("order by t::time"), "7"),
        (&counts("order by t - timestamptz '2025-01-02 00:00Z' desc"), "6"),
        (&counts("order by t::time range interval '1 hour' preceding"), "!a RANGE with an offset needs"),
        (&counts("order by t - t range interval '1 hour' preceding"), "!a RANGE with an offset needs"),
    ])
    .await
}

#[tokio::test]
async fn distinct_rows_are_counted_beside_other_totals() {
    let cluster = Cluster::empty(None, |config| config.memory_bytes = 64 << 20).await.filled().await;
    let rows = "transfers, generate_series(1, 20) s(n)";
    let pairs = cluster.rows(&format!("select count(*) from (select distinct sender, n from {rows}) p")).await;
    let beside = format!("select count(distinct (sender, n)), count(distinct n) from {rows}");
    let cases = [
        (&*beside, format!("{} 20", pairs[0][0])),
        (
            "select count(distinct (a, b)), count(*) from (values (1, null), (null, 1), (1, null), (null, null)) v(a, b)",
            "3 4".into(),
        ),
    ];
    cluster.expect(&cases).await;
}

#[tokio::test]
async fn a_total_of_floats_is_rounded_once_beside_a_distinct_count() {
    let terms = "(values (1, 1e20::float8), (1, 1), (2, -1e20)) v(k, x)";
    expect_everywhere(&[
        (&format!("select sum(x) = 1, count(distinct k) from {terms}"), "true 2"),
        (&format!("select sum(x) = 1, max(distinct k) from {terms} group by k > 0"), "true 2"),
    ])
    .await
}

#[tokio::test]
async fn times_are_read_and_binned_as_in_postgres() {
    let midnight = "timestamptz '2025-01-01 00:00Z' + interval '1 hour'";
    let last_of = |rows: &str| format!("select max(t)::text from (values {rows}) v(t)");
    expect_everywhere(&[
        ("select to_timestamp(1735689600.123456::float8)::text", "2025-01-01 00:00:00.123456+00"),
        ("select to_timestamp(1735689600.1234565)::text", "2025-01-01 00:00:00.123456+00"),
        ("select to_timestamp(-1.5::float8)::text", "1969-12-31 23:59:58.5+00"),
        ("select date_bin('-2 days', timestamp '2025-01-05', timestamp '2025-01-01')", "!longer than zero"),
        ("select date_bin('0 days', time, timestamp '2025-01-01') from blocks", "!longer than zero"),
        ("select to_date('2025-11-Jan-16', 'YYYY-MM-Mon-DD')", "!is not a date"),
        ("select to_date('2025-11-Nov-16', 'YYYY-MM-Mon-DD')", "2025-11-16"),
        (&last_of(&format!("(date '2024-01-01'), ({midnight})")), "2025-01-01 01:00:00+00"),
        (&last_of(&format!("({midnight}), (date '2024-01-01'), (timestamp '2024-01-02')")), "2025-01-01 01:00:00+00"),
        (&last_of(&format!("(date '2024-01-01'), (({midnight})::timestamp), (null)")), "2025-01-01 01:00:00"),
    ])
    .await
}

#[tokio::test]
async fn what_the_parser_would_misread_is_refused() {
    let cases = [
        ("select 5k", "!5k is not a number"),
        ("select 0b11", "!0b11 is not a number"),
        ("select 1 from blocks where block = 1or true", "!1or is not a number"),
        ("select 5 k, 1e3, 2\"two\"", "5 1000 2"),
        ("select 1 from funds a join funds b join funds c on b.fund = c.fund on a.fund = b.fund", "!needs brackets"),
        ("select 1 from (funds a join funds b join funds c using (fund) using (wallet))", "!needs brackets"),
    ];
    Cluster::new().await.expect(&cases).await;
}

#[tokio::test]
async fn a_recursive_step_gives_no_wider_numbers_than_its_first_rows_have() {
    let counted = |first: &str, step: &str| {
        format!(
            "with recursive r(n, m) as (select {first}, 1::bigint union all select {step}, m from r where n < 3) select max(n) from r"
        )
    };
    let cases = [
        (counted("1", "n + 1"), "3"),
        (counted("1", "(n + m)::int"), "3"),
        (counted("1::bigint", "n + m"), "3"),
        (counted("1", "n + m"), "!gives bigint where its first rows have integer"),
        (counted("1", "n + (select count(*) from funds)"), "!gives bigint where its first rows have integer"),
        (counted("1::smallint", "n + 1"), "!gives integer where its first rows have smallint"),
        (
            counted("1::bigint", "n + extract(day from date '2025-01-01')"),
            "!gives numeric where its first rows have bigint",
        ),
    ];
    Cluster::new().await.expect(&cases).await;
}

#[tokio::test]
async fn a_rank_beside_an_integer_is_a_bigint() {
    let (cluster, ranks) = (Cluster::new().await, "(select row_number() over () r from funds) f");
    for (sql, rows) in [
        (format!("select r from {ranks} union all select -5 order by 1"), json!([[-5], [1], [2]])),
        (format!("select coalesce(nullif(r, 2), -1) from {ranks} order by r"), json!([[1], [-1]])),
        (format!("select case when r > 1 then r else 0 end from {ranks} order by r"), json!([[0], [2]])),
        (format!("select lag(r, 1, -1) over (order by r) from {ranks} order by r"), json!([[-1], [1]])),
    ] {
        assert_eq!(cluster.rows(&sql).await, rows, "{sql}");
    }
}

#[tokio::test]
async fn one_end_too_many_is_a_mistake_and_drops_no_condition() {
    let count = |ends| format!("select count(*) from blocks where block >= case when true then 0 {ends} and block < 3");
    Cluster::new().await.expect(&[(&*count("end"), "3"), (&*count("end end"), "!found: end")]).await;
}

#[tokio::test]
async fn a_union_keeps_the_names_of_a_first_branch_that_has_distinct_on() {
    let first = "select distinct on (v) * from (select block b, event_index::numeric v from events) d order by v, b";
    let union =
        format!("select * from ({first}) u union all select * from (select block b, amount v from approvals) w");
    expect_everywhere(&[(&format!("select * from ({union}) o order by b, v limit 1"), "1 0")]).await
}

#[tokio::test]
async fn groups_are_made_of_columns_whose_nulls_are_in_doubt() {
    expect_everywhere(&[
        (
            "select count(*), sum(c) from (select case when from_block >= block then from_block else block end c
            from blocks join funds on block % 256 = from_block) z",
            "4 512",
        ),
        ("select count(*) from ((select distinct on (block / 100) block from blocks) union select 7) u", "7"),
        ("select count(*) from blocks where block not in (select block from undecoded union all select null)", "0"),
    ])
    .await
}

/// Each operand or item may be NULL as it is written, and turns out not to be.
#[tokio::test]
async fn a_null_in_the_correlated_columns_of_not_in_is_no_null_among_its_items() {
    let outer = "select sum(x) from (values (1, 1), (2, null), (4, 2), (8, 7)) a(x, k) where";
    let inner = "from (values (0, 1), (0, 2), (0, null)) b(y, k) where b.k = a.k";
    let conditions = [
        format!("0 not in (select grouping(y) {inner} group by y)"),
        format!("not (0 in (select grouping(y) {inner} group by y))"),
        format!("x * 0 not in (select grouping(y) {inner} group by y)"),
        format!("nullif(0, 1) not in (select 0 {inner})"),
        format!("0 <> all (select nullif(0, 1) {inner})"),
    ];
    let queries = conditions.map(|condition| format!("{outer} {condition}"));
    expect_everywhere(&queries.each_ref().map(|sql| (sql.as_str(), "10"))).await;
}

#[tokio::test]
async fn the_items_of_in_need_no_table_whatever_step_gives_them() {
    let (outer, inner) = ("select sum(x) from (values (1), (2), (4)) a(x) where x", "from (values (1), (1), (2)) b(y)");
    let cases = [
        (format!("not in (select distinct y as s {inner})"), "4"),
        (format!("not in (select distinct y + 1 {inner})"), "5"),
        (format!("in (select distinct y + 1 {inner})"), "2"),
        (format!("not in (select y as s {inner} except select 1)"), "5"),
        (format!("not in (select y as s {inner} order by y limit 1)"), "6"),
        (format!("not in (select distinct nullif(y, 2) as s {inner})"), "null"),
        (format!("not in (select distinct y as s {inner} where y <= x)"), "4"),
        ("in (values (1), (4))".into(), "5"),
        ("not in (values (1), (4))".into(), "2"),
    ];
    let cases = cases.map(|(test, sum)| (format!("{outer} {test}"), sum));
    expect_everywhere(&cases.each_ref().map(|(sql, sum)| (sql.as_str(), *sum))).await;
}

#[tokio::test]
async fn a_comparison_with_no_list_is_unknown() {
    expect_everywhere(&[
        ("select not (1 > all(null)), not 1.5 = any(null), 1 <> all((null))", "null null null"),
        ("select count(*) > any(null) from blocks where block < 0", "null"),
        ("select count(*) from transfers where not amount = any(null)", "0"),
    ])
    .await;
}

#[tokio::test]
async fn a_count_of_rows_is_any_number_rounded() {
    let total = |counts| format!("select sum(x) from (select x from generate_series(1, 9) g(x) order by x {counts}) s");
    expect_everywhere(&[
        (&total("limit 2::numeric"), "3"),
        (&total("limit 2.5 offset 0.6"), "9"),
        (&total("limit 2.5::float8"), "3"),
        (&total("limit 1 + 1"), "3"),
        ("select (select t.block from blocks t where t.block = b.block order by 1 limit (1)) from blocks b where block = 7", "7"),
        (&total("limit true"), "!invalid"),
        (&total("limit (select 1)"), "!LIMIT and OFFSET take no subquery"),
    ])
    .await;
}

#[tokio::test]
async fn a_correlated_value_is_limited_to_one_row_in_any_spelling() {
    let first = |count| {
        format!(
            "select (select t.block from blocks t where t.block = b.block order by 1 limit {count}) from blocks b where block = 7"
        )
    };
    expect_everywhere(&[(&first("'1'"), "7"), (&first("('1')::bigint"), "7"), (&first("1::int"), "7")]).await;
}

#[tokio::test]
async fn a_difference_of_times_keeps_its_days_whatever_it_meets() {
    let (late, early) = ("timestamp '2025-03-01 07:00'", "timestamp '2025-01-02'");
    let days = |rows: String| format!("select min(extract(day from x)) from ({rows}) s(x)");
    let (binned, dated) =
        (format!("{late} - date_bin('1 hour', {early}, '2020-01-01')"), format!("{late} - date '2025-01-01'"));
    expect_everywhere(&[
        (&days(format!("select greatest({binned}, {dated})")), "59"),
        (&days(format!("select max(coalesce({binned}, {dated})) from blocks where block < 2")), "58"),
        (&days(format!("select {binned} union select {dated}")), "58"),
        (&days(format!("select {late} - {early} + '1 hour'")), "58"),
        (&days(format!("select '1 hour' + ({late} - {early})")), "58"),
        (&days(format!("select {late} - {early} union all select {late} - date '2025-01-01'")), "58"),
        (&days(format!("select coalesce({late} - {early}, date '2025-01-01' - {late})")), "58"),
        (&days(format!("select case when true then {late} - date '2025-01-01' else {late} - {early} end")), "59"),
        (&days(format!("select {late} - {early} union all select now() - {early} where false")), "58"),
    ])
    .await;
}

#[tokio::test]
async fn array_length_is_an_integer_and_nullif_as_wide_as_its_first_argument() {
    let quarter = |term| format!("select n / 4 from (select sum({term}) n from blocks where block < 5) s");
    let steps = "select 1 union all select n + array_length(array[n], 1) from r where n < 6";
    expect_everywhere(&[
        (&quarter("array_length(array[block, block], 1)"), "2"),
        (&quarter("nullif(2, block + 9)"), "2"),
        (&quarter("nullif(block, 9)"), "2.5"),
        (&format!("with recursive r(n) as ({steps}) select max(n) from r"), "6"),
    ])
    .await;
}

#[tokio::test]
async fn nullif_keeps_a_time_that_the_clocks_skip() {
    let cluster = Cluster::new().await;
    for (value, wanted) in [
        ("nullif(timestamp '2024-09-08 00:30', timestamptz '2024-09-08 01:00')::text", "2024-09-08 00:30:00"),
        ("nullif(timestamp '2024-09-08 00:30', timestamptz '2024-09-08 01:30')::text", "null"),
        ("nullif(timestamp '2024-09-08 00:30', null::timestamptz)::text", "2024-09-08 00:30:00"),
        ("nullif(nullif(timestamp '2024-09-08 00:30', now()), now())::text", "2024-09-08 00:30:00"),
        ("nullif(date '2024-09-08', timestamptz '2024-09-08 01:00')::text", "null"),
    ] {
        let session = cluster.engine().session(cluster.engine().pin(Default::default()).await.unwrap(), &user(None));
        let session = session.in_zone(query::Zone::new("America/Santiago").unwrap());
        let answer = to_json(session.run(&*format!("select {value}"), Vec::new()).await.unwrap()).await.unwrap();
        assert_eq!(joined(answer["rows"][0].as_array().unwrap(), " "), wanted, "{value}");
    }
}
