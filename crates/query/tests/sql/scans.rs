//! Scans read no more than they must, run where the files are, and never come up short.

use crate::fixture::*;
use ledger::Ledger;
use query::Ask;
use std::sync::atomic::Ordering::SeqCst;

const BY_TOKEN: &str = "select token, sum(amount), count(*) from transfers group by 1 order by 1";

fn reads(cluster: &Cluster) -> Vec<usize> {
    cluster.nodes.iter().map(|node| node.disk.reads.swap(0, SeqCst)).collect()
}

#[tokio::test]
async fn a_lost_file_fails_the_queries_that_need_it_and_no_others() {
    for cluster in [Cluster::new().await, Cluster::wide().await] {
        let lost = cluster.ledger.view().log.segment_at(300).unwrap().events;
        cluster.store.lose(lost);
        for sql in [
            BY_TOKEN,
            "select * from events",
            "select count(*) from transfers",
            "select * from events where block = 300",
        ] {
            assert_eq!(cluster.outcome(sql, Ask::default()).await, "unavailable", "{sql}");
        }
        let (before, after) = (time(287, 0), time(320, 0));
        for sql in [
            "select * from events where block < 288 or block in (320, 400)".into(),
            format!("select * from transfers where block_time <= '{before}' or block_time >= '{after}'"),
            "select * from events order by block, tx_index, event_index limit 5".into(),
            "select count(*) from events".into(),
        ] {
            assert_eq!(cluster.outcome(&sql, Ask::default()).await, "ok", "{sql}");
        }
    }
}

#[tokio::test]
async fn a_segment_with_no_copies_is_a_gap_and_pages_join_up() {
    let cluster = Cluster::new().await;
    let view = cluster.ledger.view();
    let file = view.files.get(view.log.segment_at(300).unwrap().events).unwrap();
    for copy in file.copies.clone() {
        let lose = ledger::Command::Lose {
            node: copy.node,
            incarnation: copy.incarnation,
            copies: vec![(file.id, copy.name)],
        };
        cluster.ledger.apply(lose).unwrap();
    }
    let (view, mut after, mut rows) = (cluster.ledger.view(), None, Vec::new());
    for _ in 0..3 {
        let page = query::reported_gaps(&view, after, 1);
        rows.extend(page.gaps.iter().map(|gap| (gap.block, gap.last_block, gap.event_index)));
        after = page.next.map(|next| next.parse().unwrap());
    }
    assert_eq!((rows, after), (vec![(288, 319, None), (520, 520, Some(1)), (520, 520, Some(2))], None));
}

#[tokio::test]
async fn wide_scans_run_on_the_holders_and_give_the_same_rows() {
    let (here, scattered) = (Cluster::new().await, Cluster::wide().await);
    for sql in [
        BY_TOKEN,
        "select count(*), avg(amount / 1e18), max(block_time) from transfers where amount % 2 = 0 and sender::text like '0xa%'",
        "select count(distinct sender), sum(distinct amount), round(sum(block::float)) from transfers",
        "select token, count(*), count(distinct sender), count(distinct tx_hash) filter (where amount > 1e18) from transfers group by 1 order by 1",
        "select amount, tx_hash from transfers order by amount desc, tx_hash limit 7",
        "select block, tx_index, event_index from transfers where amount > 1e20 order by 1, 2, 3",
        "select block, tx_index, event_index from transfers where amount > 1e20 order by 1 desc, 2 desc, 3 desc limit 300",
        "select block, count(*) from (select * from events where tx_index = 0 order by block) group by 1 order by 1",
    ] {
        assert_eq!(scattered.rows(sql).await, here.rows(sql).await, "{sql}");
        let reads = reads(&scattered);
        assert!(reads[0] == 0 && reads[1] + reads[2] > 0, "{sql}: {reads:?}");
    }
}

#[tokio::test]
async fn a_scan_outlives_the_nodes_that_were_running_it() {
    let mut cluster = Cluster::wide().await;
    let whole = cluster.rows(BY_TOKEN).await;
    while cluster.nodes.len() > 1 {
        let Node { disk, server, engine: _engine } = cluster.nodes.pop().unwrap();
        disk.reads.store(0, SeqCst);
        let _stalled = disk.stall.write().await;
        let lose_midway = async {
            while disk.reads.load(SeqCst) == 0 {
                tokio::time::sleep(std::time::Duration::from_millis(5)).await;
            }
            server.stop().await;
        };
        assert_eq!(tokio::join!(cluster.rows(BY_TOKEN), lose_midway).0, whole);
    }
}

#[tokio::test]
async fn joins_and_subqueries_narrow_the_scans_beside_them() {
    let (here, scattered) = (Cluster::new().await, Cluster::wide().await);
    let day = format!("time between '{}' and '{}'", time(300, 0), time(310, 0));
    for (rows, scan) in [
        (format!("transfers join blocks using (block) where {day}"), "transfers, segments=1, blocks=11,"),
        (format!("blocks left join transfers using (block) where {day}"), "transfers, segments=1, blocks=11,"),
        (format!("transfers where block < (select min(block) from blocks where {day})"), "segments=10, blocks=300,"),
        ("transfers where sender in (select wallet from funds)".into(), "blocks=512, filters=1"),
        ("transfers join funds on wallet in (sender, recipient)".into(), "blocks=512, filters=1"),
        ("transfers left join funds on wallet = sender".into(), "blocks=512, filters=0"),
        ("transfers where sender not in (select wallet from funds)".into(), "blocks=512, filters=0"),
        ("transfers join (select * from funds order by 1 limit 1) on wallet = sender".into(), "blocks=512, filters=1"),
        ("transfers join funds on wallet = sender where fund = 'none'".into(), "Exec"),
    ] {
        let sql = format!("select count(*), sum(amount) from {rows}");
        let plan = scattered.rows(&format!("explain {sql}")).await.to_string();
        assert!(plan.contains(scan), "{sql}: {plan}");
        assert_eq!(scattered.rows(&sql).await, here.rows(&sql).await, "{sql}");
    }
}

#[tokio::test]
async fn a_top_n_reads_its_other_columns_only_where_its_rows_are() {
    let (here, scattered) = (Cluster::new().await, Cluster::wide().await);
    let sql = "select * from transfers where tx_index > 0 order by amount desc, block, tx_index, event_index limit 2";
    let plan = scattered.rows(&format!("explain {sql}")).await.to_string();
    assert!(plan.contains("blocks=2,"), "{plan}");
    assert_eq!(scattered.rows(sql).await, here.rows(sql).await);
}

#[tokio::test]
async fn distinct_counts_equal_counts_of_distinct_rows() {
    for cluster in [Cluster::new().await, Cluster::wide().await] {
        for (key, value) in [("block", "topic3"), ("contract", "tx_hash"), ("tx_index", "contract")] {
            // Sorted rows make groups leave the aggregate while others stay.
            let rows =
                |kept: String| format!("(select {kept} from (select * from events order by {key} limit 25000000) e) t");
            let counted = format!(
                "select {key}, count(distinct {value}), count(*) > 0 from {} group by 1 order by 1",
                rows("*".into())
            );
            let listed = format!(
                "select {key}, count({value}), true from {} group by 1 order by 1",
                rows(format!("distinct {key}, {value}"))
            );
            assert_eq!(cluster.rows(&counted).await, cluster.rows(&listed).await, "{counted}");
        }
    }
}

#[tokio::test]
async fn counts_from_the_ledger_equal_counts_of_the_rows() {
    let cluster = Cluster::new().await;
    for table in ["blocks", "tx_counts", "events", "undecoded", "transfers"] {
        let count =
            async |what| cluster.rows(&format!("select {what} from {table} where block between 40 and 500")).await;
        assert_eq!(count("count(*)").await, count("sum(block * 0 + 1)").await, "{table}");
    }
}

#[tokio::test]
async fn branches_of_a_union_that_scan_the_same_rows_share_one_scan() {
    let edge = format!("token = '{EDGE}'");
    for cluster in [Cluster::new().await, Cluster::wide().await] {
        for (first, second, is_shared) in [
            ("recipient as k, amount as v from transfers".into(), "sender, -amount from transfers".into(), true),
            (
                format!("recipient as k, amount as v from transfers where {edge}"),
                format!("sender, -amount from transfers t where t.{edge}"),
                true,
            ),
            (
                "block as k, tx_index as v from transfers where block < 99".into(),
                "tx_index, 100 / (event_index + 1) from transfers where block < 99".into(),
                true,
            ),
            ("1 as k, 2 as v from events".into(), "3, 4 from events".into(), true),
            ("topic1 as k, block as v from events".into(), "topic3, 1 from events".into(), true),
            ("block_time as k, 1 as v from transfers".into(), "block_time, 2 from approvals".into(), false),
            (format!("sender as k, amount as v from transfers where {edge}"), "sender, 1 from transfers".into(), false),
        ] {
            let totals = |rows: String| format!("select k, count(*), sum(v) from ({rows}) legs group by 1 order by 1");
            let sql = totals(format!("select {first} union all select {second}"));
            let apart = totals(format!("select {first} union all (select {second} limit 1000000)"));
            let plan = cluster.rows(&format!("explain {sql}")).await.to_string();
            assert_eq!(plan.contains("legs=2"), is_shared, "{sql}: {plan}");
            assert_eq!(cluster.rows(&sql).await, cluster.rows(&apart).await, "{sql}");
        }
        let legs = "(select block, 1 as leg from blocks union all select block, 2 from blocks) legs";
        cluster
            .expect(&[
                (format!("select count(*) from {legs}"), "1024"),
                (format!("select count(*) from (select * from {legs} limit 600) t"), "600"),
                (format!("select sum(block) from (select block from {legs} order by block limit 5) t"), "4"),
            ])
            .await;
    }
}

#[tokio::test]
async fn functions_of_a_blocks_time_are_the_same_for_each_of_its_rows() {
    let parts = "date_trunc('hour', block_time), extract(minute from block_time), to_char(block_time, 'Mon DD HH24')";
    let cluster = Cluster::wide().await;
    let of_rows = format!("select distinct block, {parts} from tx_counts where block < 40 order by 1");
    let of_rows = cluster.rows(&of_rows).await;
    assert!(of_rows.as_array().unwrap().len() > 3);
    for row in of_rows.as_array().unwrap() {
        let time = format!("timestamptz '{}'", time(row[0].as_u64().unwrap(), 0));
        assert_eq!(cluster.rows(&format!("select {}, {}", row[0], parts.replace("block_time", &time))).await[0], *row);
    }
}

#[tokio::test]
async fn a_filter_on_the_funds_name_keeps_just_its_rows() {
    let count = |filter: &str| format!("select count(*) from funds where {filter}");
    let cases = [
        ("fund = 'alpha'", "1"),
        ("fund in ('beta', 'alpha', 'beta', null, 'gamma')", "2"),
        ("'beta' in (fund, 'beta')", "2"),
        ("fund = 'alpha' or from_block = 0", "2"),
        ("fund = 'alpha' and fund in ('beta', 'c', 'd', 'e')", "0"),
        ("fund not in ('alpha', 'c', 'd', 'e')", "1"),
    ];
    Cluster::new().await.expect(&cases.map(|(filter, rows)| (count(filter), rows))).await;
}

#[tokio::test]
async fn scans_of_hundreds_of_segments_give_the_same_rows() {
    let (few, many) = (Cluster::new().await, Cluster::empty(None, |_| {}).await.filled_by(1).await);
    for sql in [
        BY_TOKEN,
        "select count(*) from events where block between 7 and 500",
        "select * from transfers order by block desc, tx_index desc, event_index desc limit 3",
        "select fund, count(*), sum(amount) from transfers join funds on wallet = sender group by 1 order by 1",
    ] {
        assert_eq!(many.rows(sql).await, few.rows(sql).await, "{sql}");
    }
    let plan = many.rows(&format!("explain {BY_TOKEN}")).await.to_string();
    assert!(plan.contains("segments=512, blocks=512"), "{plan}");
}

#[tokio::test]
async fn sums_of_short_terms_pass_128_bits_and_come_back() {
    let terms =
        "(select n, n % 2 as k, (n % 2 * 2 - 1) * (power(2, 120) - 1) as v from generate_series(1, 1000) t(n)) t";
    let sliding = "sum(abs(v)) over (order by n rows 299 preceding)";
    Cluster::new()
        .await
        .expect(&[
            (format!("select sum(v), sum(abs(v)) = 1000 * max(v), avg(-abs(v)) = min(v) from {terms}"), "0 true true"),
            (
                format!(
                    "select bool_and(s = 500 * v) from (select sum(v) as s, max(v) as v from {terms} group by k) g"
                ),
                "true",
            ),
            (
                format!(
                    "select bool_and(s = least(n, 300) * abs(v)) from (select n, v, {sliding} as s from {terms}) w"
                ),
                "true",
            ),
        ])
        .await;
}

#[tokio::test]
async fn subqueries_that_differ_only_in_their_number_of_branches_are_each_run() {
    const LEG: &str = "select block from blocks";
    let total = |legs: &[&str]| format!("(select sum(block) from ({}) b)", legs.join(" union all "));
    // With these, both subqueries are bound with as many names, and so their names do not tell them apart.
    let (with_unused, nested) = (format!("(with u as ({LEG}) {LEG})"), format!("select block from ({LEG}) x"));
    let sql = format!("select {}, {}", total(&[LEG, &with_unused]), total(&[LEG, LEG, &nested]));
    let once = W * (W + 1) / 2;
    for cluster in [Cluster::new().await, Cluster::wide().await] {
        cluster.expect(&[(&sql, format!("{} {}", 2 * once, 3 * once))]).await;
    }
}
