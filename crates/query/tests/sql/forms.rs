//! Valid SQL that DataFusion, or its parser, fails on. Each form gets PostgreSQL's answer, or a refusal that says why.

use crate::fixture::{ALICE, Cluster, user};
use query::{Ask, Param};

/// Checks each query's one column, as a sorted list, or else words of its error after a `!`.
async fn expect(cases: &[(String, &str)]) {
    let listed = |sql| format!("select string_agg(coalesce(v::text, '-'), ',' order by v) from ({sql}) r(v)");
    let cases = Vec::from_iter(cases.iter().map(|(sql, wanted)| (listed(sql), wanted)));
    Cluster::empty(None, |_| {}).await.expect(&cases).await;
}

#[tokio::test]
async fn a_list_may_begin_with_a_subquery_and_a_subquery_with_values_or_a_bracket() {
    let cases = [
        ("k in ((select 1), 5)", "1,5"),
        ("k not in ( ((select 1)) , (select 5))", "7"),
        ("k in ((select 2) * 2 + 1)", "5"),
        ("k::text in ((select '1'), '7')", "1,7"),
        ("(k, 2) in (((select 1), 2), (5, 3))", "1"),
        ("k in ((select 1) union (select 5))", "1,5"),
        ("k in ((select 1 union select 5))", "1,5"),
        ("k = any (values (1), (7))", "1,7"),
        ("k > all (values (1), (5))", "7"),
        ("k = any ( (select 1) union (select 5) )", "1,5"),
        ("k = ((select 5) intersect (select 5))", "5"),
        ("k = (values (7))", "7"),
    ];
    expect(&cases.map(|(test, rows)| (format!("select k from (values (1), (5), (7)) t(k) where {test}"), rows))).await;
}

#[tokio::test]
async fn a_frames_offset_may_be_a_fraction_only_over_floats() {
    let cases = [
        ("n::float8 range 1.5 preceding", "1,3,5"),
        ("n::float8 / 2 range between 0.4 preceding and 0.5::float8 following", "3,3,5"),
        ("n rows 1::bigint preceding", "1,3,5"),
        ("n range 1.5 preceding", "!needs a float"),
        ("to_timestamp(n) range 7 preceding", "!must be an interval"),
        ("to_timestamp(n) range (interval '1 second') preceding", "1,3,5"),
        ("to_timestamp(n) range '1 second'::interval preceding", "1,3,5"),
        ("to_timestamp(n) range between (('1 second'::interval)) preceding and ('1 second') following", "3,5,6"),
        ("to_timestamp(n) range ('1 second')::interval preceding", "1,3,5"),
        ("to_timestamp(n) range cast('1 second' as interval) preceding", "1,3,5"),
        ("to_timestamp(n) range '1'::interval preceding", "1,3,5"),
        ("n rows '1'::int preceding", "1,3,5"),
        ("n range '1.5' preceding", "!no quotes"),
        ("n::float8 range 1.5::int preceding", "!must be a literal"),
        ("n::float8 range -1.5 preceding", "!must be a literal"),
        ("n rows 1 + 1 preceding", "!must be a literal"),
    ];
    for form in ["select sum(n) over (order by @) from #", "select sum(n) over w from # window w as (order by @)"] {
        let form = form.replace('#', "generate_series(1, 3) s(n)");
        expect(&cases.map(|(window, sums)| (form.replace('@', window), sums))).await;
    }
}

#[tokio::test]
async fn values_whose_types_the_planner_mistakes_are_answered_or_refused_with_advice() {
    let steps = |cast| {
        format!(
            "with recursive r(d, n) as (select (timestamp '2025-01-02' - timestamp '2025-01-01'){cast}, 1
            union all select d + interval '1 hour', n + 1 from r where n < 2) select d::text from r"
        )
    };
    let lateral = "select count(*) + (select 10) c from generate_series(1, 3) s(n) where n = k";
    expect(&[
        ("select count(*) from generate_series(null::int, 3)".into(), "0"),
        ("select count(*) from generate_series(1, 3, nullif(1, 1))".into(), "0"),
        ("values (case when false then 1 else 2.5 end), (3)".into(), "2.5,3"),
        ("values (abs(case when false then 1 else 2.5 end))".into(), "2.5"),
        (steps(""), "!cast those to interval"),
        (steps("::interval"), "1 day,1 day 01:00:00"),
        (format!("select c from (values (1), (5)) t(k), lateral ({lateral}) l"), "!after a total"),
    ])
    .await;
}

#[tokio::test]
async fn the_last_day_of_9999_is_written_as_any_other() {
    expect(&[
        ("select timestamp '9999-12-31 23:59:59.999999'".into(), "9999-12-31 23:59:59.999999"),
        ("select timestamptz '9999-12-31 12:00+01'".into(), "9999-12-31 11:00:00+00"),
    ])
    .await;
}

#[tokio::test]
async fn a_guard_reaches_into_a_subquery() {
    let cases = [
        ("select k from P where k = 0 or exists (select 1 from Q where n = 4 / k)", "0,2"),
        ("select k from P where not exists (select 1 from Q where n / k = 1) or k = 0", "0,4,-"),
        ("select k from P where k = 0 or 4 / k in (select n from Q)", "0,2"),
        ("select k from P where k = 0 or 4 / k not in (select n from Q)", "0,4"),
        ("select k <> 0 and exists (select 1 from Q where n = 4 / k) from P", "false,false,false,true"),
        ("select case when k <> 0 then (select count(*) from Q where n = 4 / k) end from P", "0,1,-,-"),
        ("select case k when 0 then 9 else (select n from Q where n = 4 / k) end from P", "2,9,-,-"),
        ("select sum(case when k > 0 then (select count(*) from Q where n = 4 / k) end) from P", "1"),
        ("select sum((select n from Q where n = 4 / k)) filter (where k > 0) from P", "2"),
        ("select count(*) filter (where k = 0 or exists (select 1 from Q where n = 4 / k)) from P", "2"),
        ("select count(*) filter (where k <> 0 and 4 / k in (select n from Q)) from P", "1"),
        ("select count(*) from P group by case when k > 0 then (select n from Q where n = 4 / k) end", "1,3"),
        ("select count(*) from P group by rollup (k <> 0 and 4 / k not in (select n from Q))", "1,1,2,4"),
        // One total's guard is not another's.
        (
            "select sum(case when k > 2 then v else 0 end) + sum(v)
            from (select k, (select n from Q where n = 6 / (k + 1)) as v from P)",
            "2",
        ),
        (
            "select count((select n from Q where n = 6 / (k + 1))) filter (where k > 2)
            + sum((select n from Q where n = 6 / (k + 1))) from P",
            "2",
        ),
        // A guard that is unknown decides nothing, and one whose table has the name of the subquery's is about its own.
        ("select k from P where k = 0 or exists (select 1 from Q where n = 4 / coalesce(k, 2))", "0,2,-"),
        (
            "select k from P join (values (0), (2), (4)) q(n) on n = k
            where q.n = 0 or exists (select 1 from (values (1)) q(n) where q.n = 4 / k)",
            "0,4",
        ),
    ];
    let whole = |sql: &str| sql.replace('P', "(values (0), (2), (4), (null)) p(k)").replace('Q', "(values (2)) q(n)");
    expect(&cases.map(|(sql, rows)| (whole(sql), rows))).await;
}

#[tokio::test]
async fn a_statement_with_a_parameter_is_described_as_it_is_run() {
    let cluster = Cluster::new().await;
    let session = cluster.engine().session(cluster.engine().pin(Ask::default()).await.unwrap(), &user(None));
    let (number, text) = (|it: &str| Param::Number(it.into()), |it: &str| Param::Text(it.into()));
    for (sql, value) in [
        ("select * from generate_series($1::int, 3)", number("1")),
        ("select * from generate_series(1, 9, $1::bigint + 1)", number("1")),
        ("select * from generate_series($1::date, date '2025-01-03', interval '1 day')", text("2025-01-01")),
        ("select timestamptz '2025-01-01 00:00Z' at time zone $1", text("Asia/Tokyo")),
        ("select date_trunc('day', timestamptz '2025-01-01 00:00Z', $1::text)", text("Asia/Tokyo")),
        ("select count(*) from tokens where symbol = $1 or token::text = $1", text("TK1")),
        ("select block from events where block < 9 and (contract = $1 or topic1::text = $1)", text(ALICE)),
        ("select symbol = $1, count(*) from tokens where token = $1 group by symbol = $1", text(ALICE)),
        ("select date_part($1, timestamp '2025-01-05')", text("day")),
        ("select to_char(timestamp '2025-01-05', $1), to_date('2025-02', $1)", text("YYYY-MM")),
        ("select sum(n) over (order by n rows $1::int preceding) from generate_series(1, 3) s(n)", number("1")),
    ] {
        let described = session.describe(sql).await.unwrap_or_else(|error| panic!("{sql}: {error}"));
        let columns = [described, session.run(sql, vec![value]).await.unwrap().columns];
        let [described, run] =
            columns.map(|all| Vec::from_iter(all.fields().iter().map(|it| query::type_name(it.data_type()))));
        assert_eq!(described, run, "{sql}");
    }
}
