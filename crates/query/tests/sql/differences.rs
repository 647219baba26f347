//! Where PostgreSQL's answer is not the obvious one, it is given or the query is refused.

use crate::fixture::*;
use ledger::Ledger;

#[tokio::test]
async fn a_number_as_text_has_the_places_that_postgres_gives_it() {
    let rewrite = "!round(x::numeric, places)";
    let cases = [
        ("select 1.50 || '%', (2.0 * 1.50 + 1)::text, concat(round(5, 1)), 1.5e3::text", "1.50% 4.000 5.0 1500"),
        ("select sum(x)::text from (values (0.5), (1.5)) v(x)", "2.0"),
        ("select max(x::text) from (values (0.25), (2), (null)) v(x)", "2"),
        ("select coalesce(max(amount), 0)::text from transfers where block < 0", "0"),
        ("select x::text from (values (1.50), (2.0)) v(x)", rewrite),
        ("select (amount / 1e18)::text from transfers", rewrite),
        ("select avg(block) || '' from blocks", rewrite),
        ("select x::numeric::text from (values ('1.50')) v(x)", rewrite),
        (
            "with recursive r(x) as (select 0.5 union all select x * 2 from r where x < 1) select x::text from r",
            rewrite,
        ),
        ("select k::text from (values (1.0)) a(k) join (values (1.00)) b(k) using (k)", rewrite),
        ("select floor(5)::numeric::text", "5"),
        ("select power(10, 18)::text", rewrite),
        ("select concat(floor(block * 1000000000000000)) from blocks", rewrite),
        ("select round(-0.3::float8)::text", rewrite),
        ("select '-0'::float8 || ''", rewrite),
        ("select date_part('year', time) || '' from blocks", "2025"),
        (
            "select round((-0.3::float8)::numeric, 0)::text, round(power(10, 18)::numeric, 0)::text",
            "0 1000000000000000000",
        ),
    ];
    Cluster::new().await.expect(&cases).await;
}

#[tokio::test]
async fn integers_and_what_is_made_of_them_keep_to_their_types() {
    let factorial = |one| {
        format!(
            "with recursive r(n, f) as (select 1, {one} union all select n + 1, f * (n + 1) from r where n < 20) select max(f) from r"
        )
    };
    let cases = [
        ("select round(power(2, -1))".into(), "!to numeric first"),
        ("select (floor(block) / 2)::int from blocks where block = 5".into(), "!to numeric first"),
        ("select round(power(2, -1) * 3), round(power(2, -1)::numeric), round(power(2.0, -1))".into(), "2 1 1"),
        ("select round(coalesce(floor(5), 0.5) / 2)".into(), "!to numeric first"),
        ("select * from generate_series(1, 2147483647 + 1 - 2147483646)".into(), "!can be worked out"),
        ("select y * y from (select x + x y from (values (100::smallint)) v(x)) t".into(), "!16 bits"),
        ("select 2147483647 + 1".into(), "!32 bits"),
        ("select max(block::int * 10000000) from blocks".into(), "!32 bits"),
        ("select 200::smallint * 200::smallint".into(), "!16 bits"),
        (
            "select 2147483647::bigint + 1, max(block * 10000000), 200::smallint * 200 from blocks".into(),
            "2147483648 5110000000 40000",
        ),
        (factorial("1"), "!32 bits"),
        (factorial("1::bigint"), "2432902008176640000"),
    ];
    Cluster::new().await.expect(&cases).await;
    Cluster::wide().await.expect(&cases).await;
}

#[tokio::test]
async fn any_and_all_over_numerics_name_their_rewrite() {
    let cases = [
        ("select count(*) from transfers where amount > any(array[1.5, 100])", "!with OR or AND"),
        ("select count(*) from transfers where amount > any('{1,100}'::numeric[])", "!with OR or AND"),
        ("select 2 = all(array[2.0, 2])", "!with OR or AND"),
        ("select 2 > all(a) from (values (array[1.5])) t(a)", "!with OR or AND"),
        ("select 2 = any(array[1.5, 2]), 2 <> all(array[1.5, 2]), 1.5 > any(array[1, 2])", "true false true"),
    ];
    Cluster::new().await.expect(&cases).await;
}

#[tokio::test]
async fn a_pattern_refuses_the_characters_that_it_would_misread() {
    let cases = [
        (r"select ('e' || chr(769) || 'a') ~ '\ya'", "!combining mark"),
        (r"select ('e' || chr(769) || 'a') ~ '(?:^|\W)a', 'é a' ~ '\ya'", "true true"),
        ("select 'ς' ~* 'σ'", "!the case of ς"),
        ("select 'σ' ~ '(?i)ς'", "!the case of ς"),
        ("select '中' ~* '[[:upper:]]'", "![:alpha:]"),
        ("select 'ΣÉß' ~* 'σéß', 'ς' ~ 'ς'", "true true"),
    ];
    Cluster::new().await.expect(&cases).await;
}

#[tokio::test]
async fn no_name_or_type_is_guessed() {
    let steps = |first, next| {
        format!(
            "with recursive r(x) as (select {first} union all select {next} from r where x < 2) select max(x) from r"
        )
    };
    let five = "(values (5)) v(block)";
    let cases = [
        ("select k / 2 from (select 1.0 k) a join (select 1 k) b using (k)".into(), "!cast one side, or write ON"),
        (format!("select block * 2000000000 from blocks join {five} using (block)"), "10000000000"),
        (format!("select s / 2 from (select sum(block) s from blocks join {five} using (block)) t"), "2.5"),
        (
            format!("select s / 2 from (select sum(block) s from {five} join blocks using (block)) t"),
            "!sum(...)::numeric",
        ),
        (steps("1", "x + 1.5::float8"), "!cast those to double precision"),
        (steps("1.0", "x + 1.5"), "2.5"),
        (steps("1", "(x + 1.5)::int"), "3"),
        ("select k from (select a.k, b.k from (select 1 k) a, (select 2 k) b) t".into(), "!invalid"),
        ("select sum from (select sum(1), sum(2)) t".into(), "!invalid"),
        ("select * from (select a.k, b.k from (select 1 k) a, (select 2 k) b) t".into(), "1 2"),
        ("select user from (select 1 as \"user\") t".into(), "!for a column"),
        ("select \"user\" from (select 1 as \"user\") t".into(), "1"),
        ("select generate_series, unnest from generate_series(3, 3), unnest(array[4])".into(), "3 4"),
    ];
    Cluster::new().await.expect(&cases).await;
}

#[tokio::test]
async fn an_answer_that_reads_the_clock_is_not_certified() {
    let cluster = Cluster::new().await;
    for (end, is_certified) in [("now()", false), ("current_date", false), ("date '2025-01-01'", true)] {
        let start = format!("{end} - interval '100 years'");
        let series = format!("generate_series({start}, {start}, interval '1 day') g");
        for rows in [format!("blocks where time > {start}"), format!("blocks join {series} on time > g")] {
            let answer = cluster.ask(&format!("select count(*) from {rows}"), Default::default()).await.unwrap();
            assert_eq!(
                (&answer["rows"][0][0], &answer["certified"]),
                (&(W + 1).into(), &is_certified.into()),
                "{rows}"
            );
        }
    }
}

#[tokio::test]
async fn ties_are_broken_in_one_way_wherever_a_query_runs() {
    let (position, back) = ("block, tx_index, event_index", "block desc, tx_index desc, event_index desc");
    let in_window = |call: &str, window: &str| {
        format!("select {call} over (partition by token {window}), tx_hash from transfers order by 2, 1 limit 300")
    };
    // Each has an `@` where the order that it is given stands.
    let cases = [
        ("select sender from transfers where amount % 2 = 0 @ limit 40 offset 9".into(), format!("order by {position}")),
        ("select sender from transfers order by tx_index @ limit 40".into(), format!(", {position}")),
        ("select sender from transfers order by block desc @ limit 40".into(), format!(", {back}")),
        ("select token, count(*) from transfers group by 1 @ limit 9".into(), "order by 1".into()),
        ("select distinct on (token) sender from transfers order by token @".into(), format!(", {position}")),
        ("select time, sender from transfers join blocks using (block) @ limit 40".into(), format!("order by {position}")),
        ("select block, sender from transfers union select block, owner from approvals @ limit 40".into(), "order by 1, 2".into()),
        (
            "with c as (select * from transfers order by tx_index desc @ limit 1) select a.sender, b.token from c a, c b".into(),
            format!(", {back}"),
        ),
        ("select (select sender from transfers t where t.block = b.block @ limit 1) from blocks b order by block".into(), "order by 1".into()),
        (in_window("row_number()", "@"), format!("order by {position}")),
        (in_window("lag(amount)", "order by tx_index @"), format!(", {position}")),
        (in_window("first_value(amount)", "order by tx_index @"), format!(", {position}")),
        (in_window("sum(amount)", "order by tx_index @ rows 2 preceding"), format!(", {position}")),
    ];
    for cluster in [Cluster::new().await, Cluster::wide().await] {
        for (sql, order) in &cases {
            assert_eq!(
                cluster.rows(&sql.replace('@', "")).await,
                cluster.rows(&sql.replace('@', order)).await,
                "{sql}"
            );
        }
        let cases = [
            (in_window("last_value(amount)", "order by tx_index"), "!a frame of ROWS"),
            ("select 2 where false union all select 3 union all select 1 limit 1".into(), "3"),
            ("select * from (select 3 union all select 4 union all select 1) t limit 1 offset 1".into(), "4"),
            ("select x, row_number() over () from unnest(array['b', 'a']) x".into(), "b 1"),
            ("select * from generate_series(9000000000000000000, 1, -1) limit 1".into(), "9000000000000000000"),
        ];
        cluster.expect(&cases).await;
    }
}

#[tokio::test]
async fn a_limit_on_one_table_needs_no_sort() {
    let cluster = Cluster::new().await;
    for order in ["", "order by block", "where amount > 5 order by block desc", "order by block, tx_index, event_index"]
    {
        let plan = cluster.rows(&format!("explain select sender from transfers {order} limit 10")).await.to_string();
        assert!(plan.contains("order=") && !plan.contains("SortExec"), "{plan}");
    }
}

#[tokio::test]
async fn a_limit_on_a_join_reads_only_the_blocks_that_it_needs() {
    let (here, wide) = (Cluster::new().await, Cluster::wide().await);
    wide.store.lose(wide.ledger.view().log.segment_at(300).unwrap().events);
    for rows in [
        "transfers join blocks using (block)",
        "transfers left join funds on wallet = sender where block >= 100",
        "funds right join transfers on wallet = sender order by block desc",
        "(values (0), (1)) v(n) join transfers on n = tx_index",
        "(select block, sender from transfers union all select block, owner from approvals) t order by block",
        "transfers union all select block, owner from approvals",
    ] {
        let sql = format!("select block, sender from {rows} limit 3 offset 1");
        assert_eq!(wide.rows(&sql).await, here.rows(&sql).await, "{sql}");
    }
    let rare = "select block from transfers join blocks using (block) where amount < 0 limit 1";
    assert_eq!(wide.outcome(rare, Default::default()).await, "unavailable");
}
