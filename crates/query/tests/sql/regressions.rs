//! Queries that a release of DataFusion answered wrongly here. Each runs on one node, and scattered.

use crate::fixture::*;

async fn expect(cases: &[(impl AsRef<str>, impl AsRef<str>)]) {
    Cluster::new().await.expect(cases).await;
    Cluster::wide().await.expect(cases).await;
}

/// A query for the values of `rows`' column `v` in one text.
fn listed(rows: &str) -> String {
    format!("select string_agg(v::text, ',' order by v) from ({rows}) listed")
}

#[tokio::test]
async fn the_branches_of_a_union_within_a_wider_one_meet_by_position() {
    let links = "with links as (select block a, block + 5 b, block n from blocks where block = 1)";
    let of_middle = |middle: &str| {
        let rows = format!("select a, b, n from links union all {middle} union all select 0, 0, 0.5");
        (listed(&format!("{links} select concat(a, b, n > 0.7) v from ({rows}) u")), "00f,16t,61t")
    };
    let middles = [
        "select distinct b, a, n from links",
        "select distinct b payee, a payer, n + 0 from links",
        "(select b, a, n from links order by n limit 9)",
        "(select b, a, n from links intersect select 6, 1, 1)",
    ];
    expect(&middles.map(of_middle)).await;
}

#[tokio::test]
async fn a_page_that_is_sorted_again_keeps_its_rows() {
    let page = "(select block / 10 v, count(*) n from blocks group by 1 order by v desc limit 3 offset 4) page";
    let cluster = Cluster::new().await;
    for order in ["v desc", "v desc, n"] {
        let rows = cluster.rows(&format!("select v from {page} order by {order}")).await;
        assert_eq!(rows, serde_json::json!([[47], [46], [45]]), "{order}");
    }
    expect(&[(listed(&format!("select v + rank() over (order by v desc) * 100 v from {page}")), "147,246,345")]).await;
}

#[tokio::test]
async fn a_sort_above_a_limit_keeps_the_rows_that_the_limit_takes() {
    let largest_of = |rows: &str| format!("select * from (select v from {rows} limit 3) first order by v desc");
    expect(&[
        (largest_of("(values (20), (10), (30), (900), (800), (700)) list(v)"), "30"),
        (largest_of("generate_series(1, 100) series(v)"), "3"),
    ])
    .await;
}

#[tokio::test]
async fn a_recursive_union_keeps_the_rows_after_two_that_mirror_each_other() {
    let trace = "with recursive
        paid(payer, payee) as (values ('a', 'b'), ('a', 'c'), ('b', 'c'), ('c', 'b'), ('c', 'd'), ('c', 'e'), ('e', 'f')),
        flow(token, payer, payee) as (
            select 't', * from paid where payer = 'a'
            union select token, p.* from flow f join paid p on p.payer = f.payee)
        select payer || payee v from flow";
    let first_rows = "with recursive
        r(x, a, b) as (values ('t', 'a', 'b'), ('t', 'b', 'a'), ('t', 'c', 'd') union select * from r)
        select a || b v from r";
    expect(&[(listed(trace), "ab,ac,bc,cb,cd,ce,ef"), (listed(first_rows), "ab,ba,cd")]).await;
}

#[tokio::test]
async fn a_recursive_union_does_not_take_a_day_and_24_hours_for_two_rows() {
    let sql =
        "with recursive r(i) as (select interval '1 day' union select interval '24 hours' from r) select * from r";
    expect(&[(sql, "!intervals cannot be grouped or matched")]).await;
}

#[tokio::test]
async fn each_round_of_a_recursion_starts_afresh() {
    // The best row of one round is better than all rows of the next.
    let next_block = "with recursive r(v) as (select 100::bigint union all
        (select block from r join blocks on block > v and block < 105 order by block limit 1)) select v from r";
    expect(&[(listed(next_block), "100,101,102,103,104")]).await;
}

#[tokio::test]
async fn the_step_of_a_recursion_takes_the_types_of_its_first_rows() {
    let ends_in = |first: &str, next: &str, last: &str| {
        let rounds = format!("select 1, {first} union all select n + 1, {next} from r where n < 3");
        (format!("with recursive r(n, v) as ({rounds}) select v = '{last}' from r where n = 3"), "true")
    };
    expect(&[
        ends_in("'a'", "v || n::text", "a12"),
        ends_in("0.5", "n", "2"),
        ends_in("0.5::float8", "n", "2"),
        ends_in("timestamp '2025-01-01 10:00'", "v::date + 1", "2025-01-03"),
        ends_in(&format!("'{ALICE}'::address"), &format!("'{BOB}'"), BOB),
    ])
    .await;
}

#[tokio::test]
async fn a_total_beside_the_correlated_rows_of_a_subquery_changes_no_row() {
    let own = "(select token, count(*) n from transfers where sender = f.wallet group by 1) own";
    let total = "(select count(*) all_rows from blocks) total";
    let mut cases = Vec::new();
    for sides in [format!("{own}, {total}"), format!("{total}, {own}")] {
        let rows = format!("(select n, all_rows from {sides}) x");
        cases.extend([
            (
                format!("select count(*), min(fund), max(all_rows) from funds f cross join lateral {rows}"),
                "1 alpha 512",
            ),
            (format!("select count(*), count(all_rows) from funds f left join lateral {rows} on n > 0"), "2 1"),
            (format!("select count(*), min(fund) from funds f where exists (select 1 from {rows})"), "1 alpha"),
            (format!("select sum((select max(all_rows) from {rows})) from funds f"), "512"),
        ]);
    }
    expect(&cases).await;
}

#[tokio::test]
async fn a_range_frame_has_all_null_peers_whatever_batches_they_are_in() {
    let sizes = |frame: &str| {
        let rows = "(select case when g < 4 then g end k from generate_series(1, 20003) g) keyed";
        let size = format!("select k, count(*) over (order by k {frame}) n from {rows}");
        format!("select min(n), max(n) from ({size}) sizes where k is null")
    };
    expect(&[
        (sizes("range between 2 preceding and 1 preceding"), "20000 20000"),
        (sizes("nulls first range between 2 preceding and 1 preceding"), "20000 20000"),
        (sizes("range between unbounded preceding and 1 preceding"), "20003 20003"),
        (sizes("desc range between 1 following and 2 following"), "20000 20000"),
    ])
    .await;
}

#[tokio::test]
async fn case_labels_addresses_and_hashes() {
    let label = |subject: &str, first: &str, second: &str| {
        format!("case {subject} when '{first}' then 'first' when '{second}' then 'second' else 'other' end")
    };
    let labels = ["sender", "recipient", "token"].map(|party| label(party, ALICE, BOB)).join(", ");
    let hashes = label("hash", &header(3).hash().to_string(), &header(4).hash().to_string());
    expect(&[
        (format!("select distinct {labels} from transfers where token = '{EDGE}'"), "first second other"),
        (
            listed(&format!("select block || {hashes} v from blocks where block between 2 and 4")),
            "2other,3first,4second",
        ),
    ])
    .await;
}

#[tokio::test]
async fn a_guard_holds_in_the_condition_of_a_join_with_no_equality() {
    let matches = |join: &str, test: &str| {
        let rows = "(select block b, block % 2 d from blocks where block < 4) b";
        format!("select count(low) from {rows} {join} (values (0, 1), (2, 9)) band(low, high) on {test}")
    };
    expect(&[
        (matches("join", "case when d > 0 then b / d between low and high else false end"), "2"),
        (matches("left join", "d > 0 and b / d between low and high"), "2"),
        (matches("left join", "d = 0 or b / d between low and high"), "6"),
        (matches("full join", "high > 99 and b / d > 0 or low = 0"), "5"),
    ])
    .await;
}

#[tokio::test]
async fn a_lateral_subquery_may_have_only_results() {
    let lateral = |join: &str, on: &str| {
        let rows = format!("(values (1), (2), (3)) t(a) {join} lateral (select a * 10 b, a / 1e1 c) l {on}");
        format!("select count(*), count(b), sum(b + c) from {rows}")
    };
    expect(&[
        (lateral("cross join", ""), "3 3 60.6"),
        (lateral("join", "on b > 10"), "2 2 50.5"),
        (lateral("left join", "on b > 10"), "3 2 50.5"),
        (lateral("left join", "on true, lateral (select b + a d) m where d = 22"), "1 1 20.2"),
    ])
    .await;
    let doubling: String = (0..40).map(|n| format!(", lateral (select l{n}.x + l{n}.x x) l{}", n + 1)).collect();
    expect(&[(format!("select 1 from (select tx_count x from blocks) l0{doubling} where l40.x > 0"), "!limit")]).await;
}

#[tokio::test]
async fn a_correlated_total_may_be_divided_by_a_subquery() {
    let share = |total: &str| {
        let share =
            format!("select {total} / (select count(*) from funds) from blocks where block / 4 = k and block < 99");
        listed(&format!("select coalesce(({share}), -1)::bigint v from (values (0), (1), (100)) t(k)"))
    };
    expect(&[(share("sum(block)"), "-1,3,11"), (share("count(*)"), "0,2,2")]).await;
}

#[tokio::test]
async fn a_column_of_values_has_the_type_in_which_its_cells_meet() {
    let total = |rows: &str| format!("select sum(v / 2) from (values {rows}) t(v)");
    expect(&[
        (total("(1), (extract(epoch from timestamptz '2025-12-28'))"), "883440000.5"),
        (total("(extract(year from date '2025-01-01')), (extract(epoch from interval '1.5 seconds'))"), "1013.25"),
        (total("(1), (abs(-1.5)), (case when true then 2.5 end), (null), (10 ^ 1)"), "7.5"),
        (total("(1), (3)"), "1"),
        (
            listed("with t(v) as (values (date '2025-01-01'), ('2025-01-02')) select v + 1 v from t"),
            "2025-01-02,2025-01-03",
        ),
        (listed("select not v v from (values (true), ('f')) t(v)"), "false,true"),
        ("select count(*) from blocks where block in (values (1), (greatest(2, 1.5)))".into(), "2"),
    ])
    .await;
}

#[tokio::test]
async fn a_correlated_total_may_stand_beside_a_subquery_and_have_a_condition() {
    let total = "select count(*) + (select 10) from blocks where block / 4 = k and block < 99 having count(*) > 0";
    let of_each = |total: &str| listed(&format!("select coalesce(({total}), -1) v from (values (0), (100)) t(k)"));
    let spread = "select max(block) - min(block) + (select 10) from blocks where block / 4 = k and block < 99";
    expect(&[(of_each(total), "-1,14"), (of_each(spread), "-1,13")]).await;
}

#[tokio::test]
async fn a_number_in_an_aggregates_order_is_a_constant() {
    let (cluster, rows) = (Cluster::new().await, "from (values (1, 30), (2, 10), (3, 20)) t(k, v)");
    let session = cluster.engine().session(cluster.engine().pin(Default::default()).await.unwrap(), &user(None));
    for key in ["1", "+1", "1 desc", "0", "-1", "7", "$1"] {
        let sql = format!(
            "select string_agg(v::text, ',' order by {key}, v), array_to_string(array_agg(v order by {key}, v), ',') {rows}"
        );
        let answer = session.run(&*sql, vec![query::Param::Number("1".into())]).await.expect(&sql);
        assert_eq!(to_json(answer).await.unwrap()["rows"], serde_json::json!([["10,20,30", "10,20,30"]]), "{sql}");
    }
}
