//! What the table of supported SQL does not list is refused by name, and what it lists gives one answer in every run.

use crate::fixture::*;
use query::{Mistake, QueryError};

#[tokio::test]
async fn a_refused_combination_is_unsupported_and_no_fault_of_the_data() {
    let cluster = Cluster::new().await;
    for sql in [
        "select string_agg(fund, ',') from funds",
        "select sqrt(amount) from transfers",
        "select array[1] = array[2]",
        "select to_char(time, '%Y') from blocks",
        "select last_value(block) over (order by tx_count) from blocks",
        "select (amount / 3)::text from transfers",
        "select sum(case when tx_count > 1 then 1 end) / count(*) from blocks",
        "select 'a' ~ '(a)\\1'",
    ] {
        let refusal = cluster.ask(sql, at(100)).await.unwrap_err();
        assert!(matches!(refusal, QueryError::Mistaken(Mistake::Unsupported, _)), "{sql}: {refusal:?}");
    }
}

#[tokio::test]
async fn what_is_not_listed_is_refused_by_name() {
    let cases = [
        ("select regr_count(distinct block, tx_index) from events", "regr_count is not"),
        ("select approx_distinct(sender) from transfers", "approx_distinct is not supported: use count(DISTINCT"),
        ("select array_avg(array[1, 2])", "array_avg is not"),
        ("select any_value(block) from blocks", "any_value is not"),
        ("select corr(block, tx_count) from blocks", "corr is not"),
        ("select random()", "random is not"),
        ("select uuid()", "uuid is not"),
        ("select negate(1)", "negate is not"),
        ("select other.abs(1)", "other.abs is not"),
        ("select * from range(1, 3)", "range is not"),
        ("select * from generate_series(3)", "generate_series does not take 1"),
        ("select * from generate_series(1, length(12))", "not supported for (bigint)"),
        ("select 1 # 2", "# is not"),
        ("select 1 << 70", "<< is not"),
        ("select 1 >> 33", ">> is not supported for"),
        ("select 1 <=> 1", "<=> is not"),
        ("select array[1] @> array[1]", "@> is not"),
        ("select x'ff'", "a hex literal is not"),
        ("select 0.1::real", "real is not supported: use double precision"),
        ("select 0.1::float(20)", "float(20) is not"),
        ("select 'ab'::char(4)", "char(4) is not supported: use text"),
        ("select 'ab'::char(4) = 'ab  '::char(4)", "char(4) is not"),
        ("select interval(0) '2 hours 1.6 seconds'", "INTERVAL before ( is not"),
        ("select interval day '1'", "INTERVAL before day is not"),
        ("select nth_value(block, -1) over (order by block) from blocks", "counts from 1"),
        ("select lag(block, null::int) over (order by block) from blocks", "a literal number of rows"),
        ("select '10:00:00.6'::time(0)", "time(0) is not"),
        ("select try_cast('a' as int)", "TRY_CAST is not"),
        ("select array[array['a', 'b']]::text[]", "ARRAY[...] is not supported for (text[])"),
        ("select array[interval '1 day 2 hours']", "ARRAY[...] is not supported for (interval)"),
        ("select exp(100::numeric)", "exp is not supported for (numeric)"),
        ("select length(block) from blocks", "length is not supported for (bigint)"),
        ("select count(*) from funds where fund = from_block", "= is not supported for (text, bigint)"),
        ("select count(*) from transfers, funds where amount < fund", "< is not supported for (numeric, text)"),
        ("select case when true then block else hash::text end from blocks", "CASE is not supported for"),
        ("select date_trunc('century', time) from blocks", "('century', timestamptz)"),
        ("select to_date('2025', 'YY' || 'YY')", "as a literal"),
        ("select true::date", "boolean cannot be cast to date"),
        ("select array[block, null] from blocks order by 1", "ORDER BY an array or a row is not"),
        ("select block from blocks qualify rank() over (order by block) = 1", "QUALIFY is not"),
        ("select block, count(*) from blocks group by all", "not supported"),
        ("select 1 a union by name select 1 a", "UNION BY NAME is not"),
        ("select 1 from blocks left semi join funds on true", "SEMI JOIN funds ON true is not"),
        ("select block from blocks for update", "FOR is not"),
        ("select lag(block) ignore nulls over (order by block) from blocks", "IGNORE NULLS"),
        ("select first_value(block order by block) from blocks", "first_value with ORDER BY is not"),
        ("select abs(distinct block) from blocks", "abs with DISTINCT is not"),
        ("select abs(block) filter (where false) from blocks", "abs with FILTER is not"),
        ("select count(distinct block) over () from blocks", "DISTINCT with OVER is not"),
        ("select count(block, time) from blocks", "count is not supported for"),
        ("select string_agg(fund, ',') from funds", "string_agg needs its own ORDER BY"),
        ("select percentile_cont(0.5) within group (order by amount) from transfers", "use percentile_disc"),
        ("select percentile_cont(block, 0.5) from blocks", "needs its own WITHIN GROUP"),
        ("select x as a, x as b from (values (7)) v(x) group by a, rollup(b) order by 2", "a result twice"),
        ("select x, v.x from (values (7)) v(x) group by cube (1, 2)", "a result twice"),
    ];
    Cluster::new().await.expect(&cases.map(|(sql, words)| (sql, format!("!{words}")))).await;
}

#[tokio::test]
async fn collected_values_have_one_order() {
    let letters = "(values ('d'), ('b'), ('e'), ('a'), ('c'), ('a')) v(x)";
    let digits = "0,1,2,3,4,5,6,7,8,9,a,b,c,d,e,f";
    let cases = [
        (format!("select string_agg(distinct x, ',') from {letters}"), "a,b,c,d,e".to_string()),
        (format!("select (array_agg(distinct x))[2], (array_agg(x order by x))[-1] from {letters}"), "b null".into()),
        (format!("select string_agg(x, '' order by length(x)) from {letters}"), "aabcde".into()),
        (
            "select string_agg(distinct right(tx_hash, 1), ','), string_agg(distinct substr(tx_hash, 3, 1), ',') from events".into(),
            format!("{digits} {digits}"),
        ),
        ("select string_agg(distinct wallet, ' ') from funds".into(), format!("{ALICE} {BOB}")),
    ];
    Cluster::new().await.expect(&cases).await;
    Cluster::wide().await.expect(&cases).await;
}

#[tokio::test]
async fn inflow_minus_outflow_is_two_sums_over_a_funds_wallets() {
    let total: bigdecimal::BigDecimal =
        edge_amounts().iter().map(|it| it.to_string().parse::<bigdecimal::BigDecimal>().unwrap()).sum();
    let mut cases = Vec::new();
    for (fund, net) in [("alpha", -&total), ("beta", total.clone()), ("none", 0.into())] {
        let owns = |party: &str| format!("{party} in (select wallet from funds where fund = '{fund}')");
        let by_case = |party| format!("sum(case when {} then amount else 0 end)", owns(party));
        let by_filter = |party| format!("coalesce(sum(amount) filter (where {}), 0)", owns(party));
        for [inflow, outflow] in [["recipient", "sender"].map(by_case), ["recipient", "sender"].map(by_filter)] {
            let rows = format!("select {inflow} - {outflow} from transfers where token = '{EDGE}'");
            let grouped = format!("{rows} group by token having {inflow} >= 0 order by {outflow}");
            cases.extend([rows, grouped].map(|sql| (sql, net.to_string())));
        }
    }
    // These differ only in what they select from.
    let within = |last| format!("count(*) filter (where block in (select * from generate_series(1, {last})))");
    cases.push((format!("select {}, {} from blocks", within(3), within(5)), "3 5".into()));
    let counted = |last| format!("(select count(*) from generate_series(1, {last}) g)");
    cases.push((format!("select {}, {}", counted(3), counted(5)), "3 5".into()));
    Cluster::new().await.expect(&cases).await;
    Cluster::wide().await.expect(&cases).await;
}
