//! Joins and groups run on the holders, in bounded memory, and outlive the nodes that run them.

use crate::fixture::*;
use futures::StreamExt;
use query::{Ask, Config};
use std::sync::atomic::Ordering::SeqCst;
use std::time::Duration;

const HOLDERS: &str = "select holder, sum(change) from (select recipient holder, amount change from transfers
    union all select sender, -amount from transfers) legs group by 1 having sum(change) <> 0 order by 2 desc, 1 limit 30";

#[tokio::test]
async fn joins_and_groups_run_on_the_holders_and_give_the_same_rows() {
    let (here, wide) = (Cluster::new().await, Cluster::wide().await);
    // Each question, with how many exchanges are broadcast and how many are shuffled for it.
    for (sql, broadcasts, shuffles) in [
        ("select count(*), sum(amount) from transfers join funds on wallet = recipient", 1, 0),
        ("select count(*), count(fund) from transfers left join funds on wallet = sender", 1, 0),
        ("select count(*) from transfers where sender not in (select wallet from funds)", 1, 0),
        ("select count(*), sum(amount) from transfers, generate_series(1, 3) value where tx_index < value", 1, 0),
        (
            "select count(*), count(*) filter (where coalesce(n, 0) <> committed_events) from tx_counts
            left join (select block, tx_index, count(*) n from events group by 1, 2) e using (block, tx_index)",
            0,
            0,
        ),
        (
            "select count(*) from events e where not exists (select 1 from transfers t
            where (t.block, t.tx_index, t.event_index) = (e.block, e.tx_index, e.event_index))",
            0,
            0,
        ),
        (
            "select count(*), count(a.block), count(t.block) from (select * from approvals where block > 100) a
            full join (select * from transfers where block < 400) t using (block, tx_index)",
            0,
            0,
        ),
        ("select max(n) from (select row_number() over (partition by block order by tx_hash) n from events) e", 0, 0),
        (HOLDERS, 0, 1),
        ("select count(*) filter (where amount > (select avg(amount) from approvals)) from transfers", 0, 0),
        (
            "select sender, sum(amount) * 100 / (select sum(amount) from transfers) from transfers
            group by 1 order by 2 desc, 1 limit 5",
            0,
            1,
        ),
        (
            "select sum(amount), count(*) from (select amount, rank() over (partition by token order by amount) n
            from transfers) t where n = 2",
            0,
            1,
        ),
        (
            "select count(gap), sum(gap), max(total) from (select block - lag(block) over w gap, sum(amount) over w total
            from transfers window w as (partition by sender order by block, tx_index, event_index)) t",
            0,
            1,
        ),
        (
            "select count(*), sum(t.amount) from transfers t join approvals a on owner = sender and a.block < t.block",
            0,
            2,
        ),
    ] {
        let plan = wide.rows(&format!("explain {sql}")).await.to_string();
        let counts = ["ScatterExec", "Broadcast", "Shuffle"].map(|step| plan.matches(step).count());
        // The first few of each partition are also found before the shuffle.
        assert_eq!(sql.contains("rank()"), plan.matches("WindowAggExec").count() == 2, "{plan}");
        assert_eq!(counts, [1, broadcasts, shuffles], "{sql}: {plan}");
        wide.nodes[0].disk.reads.store(0, SeqCst);
        assert_eq!(wide.rows(sql).await, here.rows(sql).await, "{sql}");
        assert_eq!(wide.nodes[0].disk.reads.load(SeqCst), 0, "{sql}");
    }
}

#[tokio::test]
async fn rows_that_meet_in_any_way_equal_those_of_one_node() {
    let (here, wide) = (Cluster::new().await, Cluster::wide().await);
    let sides = [
        "select block k, tx_index v from transfers where event_index = 0 and tx_index < 3",
        "select block k, count(*) v from approvals group by 1",
        "select nullif(tx_index + block, 9) k, count(*) v from events group by 1",
        "select nullif(value * 7, 14) k, value v from generate_series(1, 9) value",
        "select block k, 1 v from blocks where block % 3 = 0 union all select 600, 2",
    ];
    for (nth, (left, right)) in sides.iter().flat_map(|left| sides.map(|right| (left, right))).enumerate() {
        let joins = ["", "left", "right", "full"].map(|kind| {
            format!("select b.k, count(*), sum(a.v), sum(b.v) from ({left}) a {kind} join ({right}) b on a.k = b.k group by 1")
        });
        let tests = [
            format!("exists (select 1 from ({right}) b where a.k = b.k)"),
            format!("not exists (select 1 from ({right}) b where a.k = b.k and a.v <> b.v)"),
            format!("v = 2 or exists (select 1 from ({right}) b where a.k = b.k)"),
            format!("k not in (select k from ({right}) b)"),
        ];
        let tests = tests.map(|test| format!("select k, count(*), sum(v) from ({left}) a where {test} group by 1"));
        for sql in joins.into_iter().chain(tests).skip(nth % 3).step_by(3).map(|sql| sql + " order by 1") {
            let rows = async |cluster: &Cluster| cluster.ask(&sql, provisional()).await.unwrap()["rows"].take();
            assert_eq!(rows(&wide).await, rows(&here).await, "{sql}");
        }
    }
}

#[tokio::test]
async fn distinct_totals_filtered_windows_and_joins_on_either_column_equal_those_of_one_node() {
    let (here, wide) = (Cluster::new().await, Cluster::wide().await);
    let totals = "count(distinct tx_hash), sum(block), count(distinct topic1) filter (where tx_index > 1), count(*),
        avg(distinct block * 1000 + tx_index)";
    let wallets = "(select distinct topic1 wallet from events order by 1 nulls first limit 400) w";
    for sql in [
        format!("select {totals} from events"),
        format!("select nullif(block % 3, 0), {totals} from events group by 1 order by 1"),
        "select sum(n) from (select count(*) filter (where tx_index = 1) over (partition by contract) n from events) e"
            .into(),
        "select event_index > 0, count(distinct tx_hash), count(distinct data) from events group by 1 order by 1"
            .into(),
        format!(
            "select wallet, count(*), sum(block) from events join {wallets} on wallet in (topic2, topic1, topic3)
            and (block > 9 or wallet = topic1) group by 1 order by 1"
        ),
    ] {
        assert_eq!(wide.rows(&sql).await, here.rows(&sql).await, "{sql}");
    }
}

#[tokio::test]
async fn a_fragment_may_have_any_number_of_steps() {
    let joins: String = (0..60).map(|nth| format!(" left join funds f{nth} on f{nth}.wallet = sender")).collect();
    let sql = format!("select count(f59.fund) from transfers{joins}");
    let wide = Cluster::empty(None, |config| config.wide_rows = 0).await.filled().await;
    wide.expect(&[(sql, edge_amounts().len().to_string())]).await;
    assert_eq!(wide.nodes[0].disk.reads.load(SeqCst), 0);
}

#[tokio::test]
async fn one_group_may_have_more_distinct_values_than_fit_in_memory() {
    let small = |config: &mut Config| (config.memory_bytes, config.wide_rows) = (24 << 20, 0);
    let sql = "select count(*), count(distinct md5(concat_ws(' ', block, tx_index, event_index, value)))
        from events, generate_series(1, 15) value";
    let rows = 15 * events_in(corvid::Span::new(0, W + 1));
    Cluster::empty(None, small).await.filled().await.expect(&[(sql, format!("{rows} {rows}"))]).await;
}

#[tokio::test]
async fn shuffled_rows_stay_in_memory_when_the_disk_has_no_room() {
    let full =
        |config: &mut Config| (config.memory_bytes, config.spill_bytes, config.wide_rows) = (32 << 20, 100_000, 0);
    let sql = "select sum(n) from (select count(*) n from events, generate_series(1, 12) value group by tx_hash, event_index, value) e";
    let rows = 12 * events_in(corvid::Span::new(0, W + 1));
    Cluster::empty(None, full).await.filled().await.expect(&[(sql, rows.to_string())]).await;
}

#[tokio::test]
async fn groups_that_cannot_spill_are_made_in_halves_and_a_sort_that_cannot_meets_a_limit() {
    let full = |config: &mut Config| (config.memory_bytes, config.spill_bytes, config.wide_rows) = (32 << 20, 0, 0);
    let events = events_in(corvid::Span::new(0, 32));
    let copies = 400_000 / events;
    let rows = format!("events, generate_series(1, {copies}) value where block < 32");
    let groups =
        format!("select sum(n) from (select count(*) n from {rows} group by block, tx_hash, event_index, value) e");
    let sorted = format!("select tx_hash, topic0, value from {rows} order by 1, 2, 3");
    let cases = [(groups, (copies * events).to_string()), (sorted, "!limit".into())];
    Cluster::empty(None, full).await.filled().await.expect(&cases).await;
}

#[tokio::test]
async fn a_join_larger_than_memory_is_answered_and_frees_what_it_took() {
    let small = |config: &mut Config| (config.memory_bytes, config.wide_rows) = (24 << 20, 0);
    let cluster = Cluster::empty(None, small).await.filled().await;
    // The first is shuffled. The others are by block, and in the last one segment's rows are too many.
    let most = 400_000 / events_in(corvid::Span::new(0, 32));
    for (key, blocks, copies) in [("block * 1000 + tx_index", W + 1, 30), ("block", 32, 500), ("block", 32, most)] {
        let rows = format!(
            "(select tx_hash, contract, {key} k, tx_index, event_index, value
            from events, generate_series(1, {copies}) value where block < {blocks})"
        );
        let sql = format!(
            "select count(*) filter (where a.tx_hash = b.tx_hash and a.contract = b.contract)
            from {rows} a join {rows} b using (k, tx_index, event_index, value)"
        );
        cluster.expect(&[(sql, (copies * events_in(corvid::Span::new(0, blocks))).to_string())]).await;
    }
    while cluster.nodes.iter().any(|node| node.engine.memory("analyst").used() > 0) {
        tokio::time::sleep(Duration::from_millis(5)).await;
    }
}

/// The first stages have been run when an answer begins, and the last has not.
#[tokio::test]
async fn an_exchange_is_written_again_when_the_node_that_kept_it_is_lost() {
    let pairs = "select count(*), sum(n * m) from (select tx_hash, count(*) n from events group by 1) e
        join (select tx_hash, max(sender::text) s, count(*) m from transfers group by 1) t using (tx_hash) group by s order by 1, 2";
    for sql in [HOLDERS, pairs] {
        for lost in [1, 2] {
            let mut cluster = Cluster::wide().await;
            let whole = cluster.rows(sql).await;
            let answer = cluster.answer(sql, Ask::default()).await.unwrap();
            for node in cluster.nodes.split_off(3 - lost) {
                node.server.stop().await;
            }
            assert_eq!(to_json(answer).await.unwrap()["rows"], whole, "{sql}");
        }
    }
}

#[tokio::test]
async fn a_long_answer_has_each_row_once_though_its_nodes_are_lost_midway() {
    let sql = "select block, tx_index, event_index, value, data from events, generate_series(1, 40) value";
    let mut cluster = Cluster::wide().await;
    let mut batches = cluster.answer(sql, Ask::default()).await.unwrap().batches;
    let (mut rows, expected) = (0, 40 * events_in(corvid::Span::new(0, W + 1)) as usize);
    while let Some(batch) = batches.next().await {
        rows += batch.unwrap().num_rows();
        if cluster.nodes.len() > 1 && rows > expected / cluster.nodes.len() {
            cluster.nodes.pop().unwrap().server.stop().await;
        }
    }
    assert_eq!((rows, cluster.nodes.len()), (expected, 1));
}

/// Flips a bit of each file under `dir` that has not had one flipped.
fn damage(dir: &std::path::Path, damaged: &mut std::collections::HashSet<std::path::PathBuf>) {
    use std::os::unix::fs::FileExt;
    for path in std::fs::read_dir(dir).into_iter().flatten().flatten().map(|entry| entry.path()) {
        let mut byte = [0];
        match std::fs::File::options().read(true).write(true).open(&path) {
            Ok(file) if file.read_exact_at(&mut byte, 50_000).is_ok() && damaged.insert(path.clone()) => {
                file.write_all_at(&[byte[0] ^ 1], 50_000).unwrap()
            }
            Ok(_) => {}
            Err(_) => damage(&path, damaged),
        }
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn damage_to_spilled_rows_gives_no_wrong_answer() {
    let rows = "(select md5(concat(tx_hash, event_index, value)) m from events, generate_series(1, 30) value) e";
    let total = "select sum(('0x' || m)::bytea::numeric) from";
    let shuffled = format!("{total} (select m from {rows} group by m) g");
    let sorted = format!("{total} (select m, row_number() over (order by m) n from {rows}) s where n > 0");
    // The shuffle's rows wait in spools, and the sort spills by itself.
    for (sql, wide_rows) in [(shuffled, 0), (sorted, u64::MAX)] {
        let dirs = std::sync::Mutex::new(Vec::new());
        let small = |config: &mut Config| {
            (config.memory_bytes, config.wide_rows, config.quick_time) = (32 << 20, wide_rows, config.time_limit);
            dirs.lock().unwrap().push(config.dir.clone());
        };
        let cluster = Cluster::empty(None, small).await.filled().await;
        let dirs = dirs.into_inner().unwrap();
        let mut damaged = Default::default();
        let damaging = async {
            loop {
                dirs.iter().for_each(|dir| damage(dir, &mut damaged));
                tokio::time::sleep(std::time::Duration::from_millis(1)).await;
            }
        };
        let answer =
            tokio::select! { answer = cluster.ask(&sql, Default::default()) => answer, never = damaging => never };
        assert!(!damaged.is_empty(), "nothing was spilled: {sql}: {answer:?}");
        match answer {
            Ok(answer) => assert_eq!(answer["rows"], cluster.rows(&format!("{total} {rows}")).await, "{sql}"),
            Err(error) => assert_eq!(error.code(), "unavailable", "{sql}: {error}"),
        }
    }
}
