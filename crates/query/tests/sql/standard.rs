//! What DataFusion alone would answer differently from PostgreSQL, or would let take all of a node.

use crate::fixture::*;
use std::time::Duration;

#[tokio::test]
async fn sets_conditions_and_joins_follow_the_standard() {
    let x = "(values (null::bigint), (0)) t(x)";
    let cases = [
        ("select count(*) from (values (1), (1), (1), (null), (null) except all values (1), (null)) t".into(), "3"),
        ("select count(*) from (values (1), (1), (1) intersect all values (1.0), (1), (2)) t".into(), "2"),
        ("select count(*) from (select block from events except all select block from events where block <> 10 or tx_index + event_index > 0) t".into(), "1"),
        ("select token, count(*) from transfers where block < 0 group by rollup (token)".into(), "null 0"),
        ("select token, count(*) from transfers where amount < 0 group by cube (token)".into(), "null 0"),
        (format!("select count(*) from {x} where not (x in (1) and x in (2))"), "1"),
        (format!("select count(*) from {x} where x not in (1) or x not in (2)"), "1"),
        (format!("select count(*) from {x} where x in (0, 1, 2, 3) and x in (x * 2, 7, 8, 9)"), "1"),
        ("select count(*) > 0 from events where tx_index <> 0 and 100 / tx_index > 1".into(), "true"),
        ("select count(*) > 0 from events where tx_index = 0 or 100 / tx_index > 1".into(), "true"),
        (format!("select count(*) from {x} where case when x = 0 then true else 1 / x > 1 end"), "1"),
        ("select * from (select 1 a, 2 k) l join (select 3 b, 2 k) r using (k)".into(), "2 1 3"),
        ("select * from (select 1 a, 2 k) l natural join (select 3 b, 2 k) r".into(), "2 1 3"),
        ("select * from (select 1 a, 2 k) l right join (select 3 b, 4 k) r using (k)".into(), "4 null 3"),
        ("select b.block, b.* from (select block from blocks) b order by 1".into(), "0 0"),
        ("select count(*) from (values (1)) a(x) join (select * from (values (1), (2)) t(y) where y = 1) b on 1 = y".into(), "1"),
        ("select 1 from funds f where exists (select count(*) from funds where fund > f.fund)".into(), "!correlated"),
        (format!("select -x as x from {x} order by x + 0"), "0"),
        (
            "with t as (select block, nullif(tx_count, 1) n from blocks) select count(*) from (select a.block, b.n \
             from t a left join t b on a.block = b.block and a.n < 0 where (a.n <> 1 and b.n <> 1) or a.block = 3) z"
                .into(),
            "1",
        ),
        (format!("select count(*) from {x} where 5 not in (select block from blocks where tx_count = t.x + 9999)"), "2"),
        ("select 2 = any(a), 0 > any(a), 1 = any(a) from (values (array[1, null])) t(a)".into(), "null null true"),
        ("select coalesce(rank() over (), 0) / 2".into(), "0"),
        (
            "select 1 from blocks t where exists (select * from (select * from blocks where block = t.block + 1) t)".into(),
            "1",
        ),
        (
            "select count(*) from (select distinct j from (select j, a from (select * from (values (1, 1), (2, 1), \
             (null, 2), (null, null)) v(j, a) order by j nulls last limit 9) s group by rollup (j, a)) r) d"
                .into(),
            "3",
        ),
        (format!("select count(*) from {x} where 1 not in (select x from {x})"), "0"),
        ("select count(*) from (select distinct k from (select k, unnest(array[1, 2]) from (select 1 k group by k) a) b) c".into(), "1"),
        ("select count(*) from blocks having (select count(*) from funds) > 5".into(), "no rows"),
        ("select count(*) from blocks group by rollup (block) having (select count(*) from funds) > 5".into(), "no rows"),
        (
            "select y.j from (select block from blocks where block < 3) x full join (select block, tx_index j from events \
             where block = 10 and tx_index = 0) y on x.block = y.block order by y.j nulls last limit 1"
                .into(),
            "0",
        ),
        (
            "select count(*) from blocks where block + 0 in (case when block < 0 then 9 when block < 9 then block end, -1, -2, -3)".into(),
            "9",
        ),
        ("select * from blocks tablesample bernoulli (1)".into(), "!not supported"),
        ("select * from generate_series(1, 3) with ordinality".into(), "!not supported"),
        ("select (null, null) is null".into(), "!test its values"),
    ];
    Cluster::new().await.expect(&cases).await;
    Cluster::wide().await.expect(&cases).await;
}

#[tokio::test]
async fn keys_subqueries_and_orders_are_not_trusted_too_far() {
    let v = "(values (1, 10), (1, 11), (2, 30), (null, 5)) v(k, n)";
    let cases = [
        (
            format!(
                "select count(*) from (select k from (select k, max(n) n from {v} group by k) t group by k, rollup (n)) u"
            ),
            "6",
        ),
        (
            format!(
                "select count(*) from (select distinct (n / 100.0)::bigint from (select n from {v} group by n) t) u"
            ),
            "1",
        ),
        ("select count(distinct s) from (select 'a' s from blocks) t where s like 'A%' and 1 < (select count(*) from funds)".into(), "0"),
        (format!("select (select count(*) is not null from {v} where k = b.block) from blocks b"), "!a constant"),
        (
            "select count(*) from (values (0), (1)) x(j) join (select j, (j is null)::int::bigint k from (select * from \
             (values (0), (null)) x(j) where false union all select * from (values (0), (1)) x(j)) x) y \
             on x.j = y.j where y.k in (x.j, 2)"
                .into(),
            "1",
        ),
        (
            "select count(*) from (values (1, 7), (5, 7)) z(j, i) join ((values (0, 7), (null, 7)) x(j, i) join (values (0), \
             (1)) y(j) on x.j = y.j / 2) on z.j = coalesce(x.j, y.j) where z.i = 7 or x.i = 8"
                .into(),
            "0",
        ),
        ("select (select block from blocks where block < 0) is null".into(), "true"),
        (format!("select sum(k) from (select k from {v} order by n desc offset 2) t"), "1"),
        (format!("select n from (select * from {v} order by n desc) t limit 1"), "30"),
        (
            "select sum(n), count(*) < 20 from (select (select count(*) from blocks b where b.time::date = d.day) n \
             from (select distinct time::date as day from blocks) d) t"
                .into(),
            "512 true",
        ),
        (format!("select (select count(*) from {v} where k = b.block having count(*) < 2) from blocks b where block = 1"), "null"),
        (
            format!("select (select max(c) from (select count(*) c from {v} where k = b.block group by n) g) from blocks b where block = 1"),
            "1",
        ),
        (format!("select * from blocks b, lateral (select distinct k from {v} where n < b.block) t"), "!a grouping"),
        (format!("select count(*) from blocks b where exists (select 1 from {v} where n < b.block limit 1)"), "506"),
    ];
    Cluster::new().await.expect(&cases).await;
    Cluster::wide().await.expect(&cases).await;
}

#[tokio::test]
async fn windows_and_sort_keys_are_read_as_written() {
    let v = "(values (1, 9), (1, 11), (2, 30), (3, -5)) v(k, n)";
    let cases = [
        (format!("select sum(n) over (w order by n) from {v} window w as (partition by k)"), "!written out"),
        (format!("select n::text from {v} order by n desc"), "9"),
        (format!("select n from {v} order by (1)"), "-5"),
        (format!("select -k k from {v} group by k order by k + 0"), "-1"),
        (format!("select array_agg(n) from (select n from {v} order by n) t"), "!its own ORDER BY"),
        (format!("select n, row_number() over () from (select n from {v} order by n desc) t order by 2"), "30 1"),
        (format!("select sum(n::float8) over (order by n rows 1 preceding) from {v} order by n"), "-5.0"),
        (format!("select percentile_cont(0.9) within group (order by n desc) from {v}"), "-0.8000000000000025"),
        (format!("select percentile_cont(0.25) within group (order by n) from {v} group by k order by k"), "9.5"),
        (
            "select row(1, null::int) = row(1, null::int), 'at ' || timestamp '2025-03-01'".into(),
            "null at 2025-03-01 00:00:00",
        ),
        (
            "select count(*) from generate_series(timestamp '2025-01-01', timestamp '2025-01-02', interval '1 hour')"
                .into(),
            "25",
        ),
        ("select count(*) > 0 from (select * from events where tx_index = 1 limit 4294967296) t".into(), "true"),
        (
            format!("select array_agg(distinct k order by k), array_agg(distinct k order by k desc) from {v}"),
            "[1,2,3] [3,2,1]",
        ),
        (format!("select rpad('a', n, 'b') from {v} order by n"), ""),
        (format!("select sum(n * 0.5 / 100), sum(distinct (k * 1.0 / 1e2)), sum(n / 10) from {v}"), "0.225 0.06 4"),
        ("select 1 isnull".into(), "!IS NULL"),
    ];
    Cluster::new().await.expect(&cases).await;
    Cluster::wide().await.expect(&cases).await;
}

#[tokio::test]
async fn floats_and_subscripts_follow_postgres() {
    let cases = [
        ("select (array[1, 2, 3])[-1], (array[1, 2, 3])[-1:2], (array[1, 2, 3])[1:-1]", "null [1,2] []"),
        ("select 1::float8 / 0", "!division by zero"),
        ("select block::float8 / (block - block) from blocks", "!division by zero"),
        ("select ln(0::float8)", "!no float can hold"),
        ("select count(*) from blocks where block <> 0 and 1 / block::float8 > 0.4 and block < 99", "2"),
        ("select round(2.5::float8), round(3.5::float8), round(-0.5::float8) = 0", "2.0 4.0 true"),
    ];
    Cluster::new().await.expect(&cases).await;
}

#[tokio::test]
async fn times_and_text_follow_postgres() {
    let cases = [
        ("select (timestamptz '2025-03-30 20:00Z' at time zone 'Asia/Tokyo')::text", "2025-03-31 05:00:00"),
        ("select (timestamp '2025-10-26 01:30' at time zone 'Europe/London')::text", "2025-10-26 01:30:00+00"),
        ("select timestamptz '2025-05-31 16:00Z' at time zone 'Asia/Tokyo' < date '2025-06-01'", "false"),
        ("select now() at time zone '+09:00'", "!name of a time zone"),
        (
            "select '2025-03-30 02:00+09'::date, '2025-03-30 02:00+09'::timestamp::text",
            "2025-03-30 2025-03-30 02:00:00",
        ),
        ("select (date '2025-01-31' - interval '1 second')::text", "2025-01-30 23:59:59"),
        ("select timestamp '2025-03-31 10:00' - timestamp '2025-03-30' > interval '1 day'", "true"),
        ("select interval '1 day' = interval '24 hours', interval '1 month' < '40 days'", "true true"),
        ("select extract(epoch from timestamp '2025-03-01 00:00:01.5' - timestamp '2025-03-01')", "1.5"),
        (
            "select extract(second from timestamp '2025-03-01 00:00:01.5'), date_part('epoch', date '1970-01-02')",
            "1.5 86400.0",
        ),
        ("select extract(week from now() - timestamptz '2025-03-01')", "!not supported for"),
        ("select count(*) from blocks where time > 1700000000", "!do not mix"),
        (
            "select to_char(timestamp '2025-03-01 14:05', 'YYYY-MM-DD HH24:MI'), to_char(date '2025-03-01', 'YYYY')",
            "2025-03-01 14:05 2025",
        ),
        ("select to_timestamp(1766396754.929)::text", "2025-12-22 09:45:54.929+00"),
        ("select greatest(interval '1 day', interval '25 hours')", "!not supported for"),
        ("select count(*) from blocks where to_char(time, 'YYYY-MM') = '2100-02'", "!past_watermark"),
        ("select count(*) from blocks where to_char(time, 'YYYY-MM') = '2000-02' or to_char(time, 'DD') = '32'", "0"),
        ("select -2 ^ 2", "!ambiguous"),
        ("select (-2) ^ 2, -(2 ^ 2)", "4 -4"),
        ("select to_char(now(), 'Month')", "!no pattern"),
        ("select 2.7::float8::bigint, 2.5::float8::int, 'abcdef'::varchar(3)", "3 2 abc"),
        (
            r"select 'a%' like 'a/%' escape '/', 'ab' like 'a/%' escape '/', 'a\b' like '%' || '\b' escape '/'",
            "true false true",
        ),
        (r"select x ~ '.*', y ~ 'a\\c' from (values (null::text, 'a\c')) t(x, y)", "null true"),
        (r"select regexp_replace('abc', '(b)', '$1\&\1')", "a$1bbc"),
        ("select 'abc' similar to 'a%'", "!not supported"),
    ];
    Cluster::new().await.expect(&cases).await;
}

#[tokio::test]
async fn a_quotient_has_a_fraction_where_postgres_gives_one() {
    let totals = "(select sum(block) s, sum(case when block < 100 then 1 else 0 end) few, count(*) n from blocks) t";
    let cases = [
        ("select ceil(extract(month from date '2025-04-01') / 3), date_part('day', date '2025-04-07') / 2".into(), "2 3.5"),
        ("select m / 5 from (select extract(month from time) m from blocks group by rollup (extract(month from time))) t order by 1".into(), "2.4"),
        ("select round(count(*), 2) / 5, floor(max(block)) / 2, abs(max(block)) / 2 from blocks".into(), "102.4 255.5 255"),
        (format!("select s / n, few / n, s::bigint / n, coalesce(s, 0) / n from {totals}"), "255.5 0 255 255.5"),
        (format!("select max(s) / 512, (select s from {totals}) / 512 from {totals}"), "255.5 255.5"),
        ("select sum(case when block < 128 then 1 end)::numeric / count(*), length(sum(block)::text) / 4 from blocks".into(), "0.25 1"),
        ("select x / 2 from (values (3), (-(1))) v(x) order by x desc".into(), "1"),
    ];
    Cluster::new().await.expect(&cases).await;
    Cluster::wide().await.expect(&cases).await;
}

#[tokio::test]
async fn text_is_read_as_the_time_that_postgres_reads() {
    let cases = [
        (
            "select '2025-03-31 01:00:00 +02:00'::date, '2025-03-31 23:59:59.9999999'::date, '2025-3-4'::date",
            "2025-03-31 2025-03-31 2025-03-04",
        ),
        (
            "select x::date, x::timestamp::text, x::timestamptz::text from (values ('2025-03-31 01:00+02')) v(x)",
            "2025-03-31 2025-03-31 01:00:00 2025-03-30 23:00:00+00",
        ),
        (
            "select '2025-07-31 10:00:00 Europe/London'::timestamptz::text, '2025-07-31 10:00:00 Europe/London'::timestamp::text",
            "2025-07-31 09:00:00+00 2025-07-31 10:00:00",
        ),
        ("select '2025-07-31 10:00:00 CET'::timestamptz", "!not a date or time"),
        ("select '2025-03-31 23:59:60'::timestamp", "!not a date or time"),
        (
            "select count(*) from (values ('none'), ('2025-03-31')) v(x) where x <> 'none' and x::date > '2025-01-01'",
            "1",
        ),
        ("select extract(epoch from '1'::interval), extract(epoch from -interval '1 day 2 hours')", "1 -93600"),
        ("select (date '2025-02-01' + interval '1 month - 1 day')::date", "2025-02-28"),
        ("select interval '1.5' day", "!fraction"),
        ("select * from generate_series(date '2025-01-01', date '2025-03-01', interval '1 month -1 day')", "!one sign"),
        (
            "select * from generate_series('2025-01-01 01:00:00+02'::timestamp, timestamp '2025-01-02', interval '1 day')",
            "2025-01-01T01:00:00",
        ),
    ];
    Cluster::new().await.expect(&cases).await;
}

#[tokio::test]
async fn mixed_types_and_shadowed_names_follow_postgres() {
    let v = "(values (1, 9), (1, 11), (2, 30), (3, -5)) v(k, n)";
    let noon = "timestamptz '2025-03-01 12:00Z'";
    let cases = [
        (
            format!("select (greatest({noon}, date '2025-01-01') at time zone 'Asia/Tokyo')::text"),
            "2025-03-01 21:00:00",
        ),
        (
            format!("select (case when k = 1 then date '2025-01-01' else {noon} end)::text from {v} order by k"),
            "2025-01-01 00:00:00+00",
        ),
        (
            format!("select x::text from (select date '2025-01-01' x union all select {noon}) t order by x"),
            "2025-01-01 00:00:00+00",
        ),
        (
            format!("select coalesce(null::date, '2025-01-01'), max(case when k = 1 then '100' else n end) from {v}"),
            "2025-01-01 100",
        ),
        (
            format!("select lag(date '2025-01-01', 1, {noon}) over (order by k)::text from {v} order by k, 1 desc"),
            "2025-03-01 12:00:00+00",
        ),
        ("select min(x) from (select '10' x union all select 9) t".into(), "9"),
        ("select date_part('second', timestamp '2025-03-01 00:00:01.5'), numeric(3, 1) '1.55'".into(), "1.5 1.6"),
        ("select extract(day from max(time) - min(time) + interval '1 hour') from blocks".into(), "7"),
        (
            "select count(*) over (order by time::date range interval '36 hours' preceding) from blocks".into(),
            "!whole days",
        ),
        ("select floor(log(1000::float8))".into(), "3.0"),
        ("select count(g.*) from funds left join gaps g on false".into(), "!whole row"),
        (format!("select k, sum(n) as n from {v} group by k order by sum(n) desc"), "2 30"),
        (format!("select k as n from {v} order by -n"), "2"),
        (format!("select max(n) as n from {v} group by k order by min(n)"), "-5"),
        ("select max(n) as n from (values (1, 9), (1, 11), (2, 10)) v(k, n) group by k order by min(n)".into(), "11"),
        ("select 95 >= all(array['9', '100'])".into(), "!not supported for"),
        ("select 95 >= all(array[9, 100]), '95' >= all(array['9', '100'])".into(), "false true"),
        (format!("select k as m from {v} order by -m"), "3"),
    ];
    Cluster::new().await.expect(&cases).await;
    Cluster::wide().await.expect(&cases).await;
}

#[tokio::test]
async fn no_function_builds_without_limit() {
    let doubled = (0..20).fold("select hash x from blocks".into(), |inner: String, _| {
        format!("select concat(x, x) x from ({inner} limit 9) t")
    });
    let cases = [
        "select lpad('', 2000000000, 'x')".into(),
        "select rpad(tx_hash, block * 1000000) from events".into(),
        "select replace(tx_hash, '0', lpad('', 4000, '0')) from events".into(),
        "with recursive r(x) as (select 'a' union all select x || x from r) select count(x) from r".into(),
        doubled,
        format!("select count(*) from blocks group by cube ({}block)", "block, ".repeat(40)),
        format!("select '{}' from events", "x".repeat(100_000)),
    ];
    Cluster::new().await.expect(&cases.map(|sql: String| (sql, "!limit"))).await;
}

#[tokio::test]
async fn endless_work_over_few_rows_counts_as_wide_and_can_be_stopped() {
    let endless = [
        "select count(*) from blocks a, blocks b, blocks c, blocks d, blocks e where a.block + b.block + c.block + d.block <> e.block",
        "select max(value) from generate_series(1, 9000000000000000000) value",
        "with recursive r(x) as (select 1 union all select x from r) select max(x) from r",
    ];
    let no_turns = |config: &mut query::Config| {
        (config.quick_time, config.wide_queries, config.queue_limit) = (Duration::ZERO, 0, Duration::ZERO)
    };
    let short = |config: &mut query::Config| config.time_limit = Duration::from_secs(2);
    Cluster::empty(None, no_turns).await.filled().await.expect(&endless.map(|sql| (sql, "!busy"))).await;
    Cluster::empty(None, short).await.filled().await.expect(&endless.map(|sql| (sql, "!ran for longer"))).await;
}

#[tokio::test]
async fn a_long_value_is_not_copied_into_more_rows_than_there_is_memory_for() {
    let long = "(select string_agg(tx_hash, '' order by block) x from events where block < 300)";
    let many =
        |column: &str, times| format!("select {} from generate_series(1, 9000) value", vec![column; times].join(", "));
    let joins = |rows: &str| {
        let crossed = format!("select max(length(x || block)) from {long} t, {rows}");
        [crossed, format!("select max(length(x)) from {long} t join {rows} on length(x) % 1 = block % 1")]
    };
    let cases = [
        (format!("select {long} from events"), "!more memory"),
        (
            format!("select max(x) over () from (select * from {long} t union all select tx_hash::text from events) t"),
            "!more memory",
        ),
        (
            format!("select x, unnest(l) from {long} t, (select array_agg(block order by block) l from events) u"),
            "!more memory",
        ),
        (many("lpad(value::text, 4000)", 1000), "!too long"),
        (many("lpad('', 4000)", 1000), "!too long"),
        (many("1", 2000), "!columns"),
        (format!("select count(x) from {long} t join blocks on block < 3 and x <> hash::text"), "3"),
    ];
    // As a wide query; as a small one that has all the time it needs; and as one that has none, on a machine that is busy.
    for (wide_rows, quick_seconds) in [(0, 0), (u64::MAX, 600), (u64::MAX, 0)] {
        let small = |config: &mut query::Config| {
            (config.memory_bytes, config.wide_rows) = (64 << 20, wide_rows);
            config.quick_time = std::time::Duration::from_secs(quick_seconds);
        };
        let cluster = Cluster::empty(None, small).await.filled().await;
        cluster.expect(&cases).await;
        // A join is cut into parts that fit, so it is refused only if the copies for one block are too many.
        if quick_seconds > 0 {
            let ([crossed, hashed], length) = (joins("events"), 66 * events_in(corvid::Span::new(0, 300)));
            cluster.expect(&[(crossed, (length + 3).to_string()), (hashed, length.to_string())]).await;
        }
        for sql in joins("(select block from events, generate_series(1, 1000)) e") {
            cluster.expect(&[(sql, "!more memory")]).await;
            assert!(cluster.engine().memory("analyst").used() < 8 << 20, "the next statement has the memory");
        }
    }
}

#[tokio::test]
async fn sorts_and_aggregates_larger_than_memory_spill() {
    let small = |config: &mut query::Config| (config.memory_bytes, config.wide_rows) = (96 << 20, 0);
    let rows = "(select tx_hash, data, block * 100 + value n from events, generate_series(1, 60) value) t";
    let events = events_in(corvid::Span::new(0, W + 1)) * 60;
    let cases = [
        (
            format!("select max(r) from (select row_number() over (order by tx_hash, n, data) r from {rows}) u"),
            events.to_string(),
        ),
        (format!("select sum(c) from (select count(*) c from {rows} group by tx_hash, n, data) u"), events.to_string()),
    ];
    Cluster::empty(None, small).await.filled().await.expect(&cases).await;
}

#[tokio::test]
async fn an_aggregate_ends_though_merging_what_it_spilled_takes_half_the_memory() {
    let small = |config: &mut query::Config| (config.memory_bytes, config.wide_rows) = (96 << 20, 0);
    let rows = "(select tx_hash, data, block * 1000 + value n from events, generate_series(1, 80) value) t";
    let sql = format!("select sum(c) from (select count(*) c from {rows} group by tx_hash, n, data) u");
    let events = events_in(corvid::Span::new(0, W + 1)) * 80;
    Cluster::empty(None, small).await.filled().await.expect(&[(sql, events.to_string())]).await;
}

#[tokio::test]
async fn windows_and_limits_stay_within_the_memory_for_queries() {
    let cluster = Cluster::empty(None, |config| config.memory_bytes = 1 << 20).await.filled().await;
    let cases = [
        ("select max(data), max(n) from (select data, sum(block) over () n from events) t", "!more memory"),
        ("select max(n) from (select count(block) over () n from blocks) t", "512"),
        ("select max(block) from blocks group by tx_count order by 1 desc limit 1000000000000", "511"),
        ("select array_agg(block) over () from events", "!with OVER"),
    ];
    cluster.expect(&cases).await;
}
