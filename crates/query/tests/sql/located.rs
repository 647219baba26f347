//! Filters and joins on addresses and hashes give what a scan gives, from the located pages alone.

use crate::fixture::{ALICE, BOB, Cluster, EDGE, all_wide, blocks, provisional};
use corvid::{Address, B256};
use query::Ask;
use std::sync::atomic::Ordering::SeqCst;

/// Each query, and whether it needs only a few of the 16 segments.
fn queries() -> Vec<(String, bool)> {
    let mut queries = vec![
        (format!("select block, amount from transfers where sender = '{ALICE}' order by block desc limit 5"), true),
        (format!("select count(*) from transfers where sender = '{BOB}' or recipient = '{BOB}'"), true),
        (format!("select count(*), max(block_time) from transfers where '{BOB}' in (sender, recipient)"), true),
        (format!("select count(*) from transfers where '{BOB}' not in (sender, recipient)"), false),
        (format!("select count(*) from transfers where '{BOB}' in (sender, '{BOB}')"), false),
        (format!("select count(*) from transfers where token = '{EDGE}' and recipient = '{BOB}' and block > 20"), true),
        (format!("select count(*) from events where contract in ('{EDGE}', '{ALICE}')"), true),
        (
            format!("select count(*) from events where topic1 = '{}'", ALICE.parse::<Address>().unwrap().into_word()),
            true,
        ),
        (format!("select count(*), max(block) from events where tx_hash = '{}'", B256::repeat_byte(9)), true),
        (format!("select count(*) from transfers where sender = '{ALICE}' or block = 400"), false),
        (format!("select count(*) from transfers where sender <> '{ALICE}'"), false),
        (format!("select count(*) from events where topic3 = '{}'", B256::with_last_byte(1)), false),
    ];
    for block in blocks()[..520].iter().step_by(37).chain(&blocks()[515..516]) {
        let Some(event) = block.events().map(Result::unwrap).last() else { continue };
        let (hash, contract) = (B256::from(event.tx_hash), Address::from(event.contract));
        queries.push((
            format!("select * from events where tx_hash = '{hash}' order by block, tx_index, event_index"),
            true,
        ));
        queries.push((format!("select count(*), sum(amount) from transfers where token = '{contract}'"), false));
        let mut transfers =
            block.events().map(Result::unwrap).filter_map(|it| it.movement().map(|it| [*it.sender, *it.recipient]));
        if let Some([sender, recipient]) = transfers.next().map(|parties| parties.map(Address::from)) {
            let rows = "select block, tx_index, event_index, amount from transfers where";
            queries.push((format!("{rows} sender = '{sender}' order by 1, 2, 3"), false));
            queries.push((
                format!("{rows} recipient in ('{sender}', '{recipient}') or token = '{EDGE}' order by 1, 2, 3"),
                false,
            ));
        }
        for (nth, topic) in event.topics.iter().enumerate() {
            queries.push((format!("select count(*) from events where topic{nth} = '{}'", B256::from(topic)), false));
        }
    }
    queries
}

async fn segments_read(cluster: &Cluster, sql: &str) -> usize {
    let plan = cluster.rows(&format!("explain {sql}")).await.to_string();
    let counts = plan.split("segments=").skip(1).map(|rest| rest.split(',').next().unwrap().parse::<usize>().unwrap());
    counts.sum()
}

#[tokio::test]
async fn a_filter_reads_only_the_located_pages_and_gives_what_a_scan_gives() {
    let scanning = Cluster::new().await;
    for cluster in [Cluster::located(|_| ()).await, Cluster::located(all_wide).await] {
        for (sql, is_narrow) in queries() {
            for ask in [Ask::default(), provisional()] {
                let (found, expected) = (cluster.ask(&sql, ask).await, scanning.ask(&sql, ask).await);
                assert_eq!(found.unwrap()["rows"], expected.unwrap()["rows"], "{sql}");
            }
            assert!(!is_narrow || segments_read(&cluster, &sql).await <= 2, "{sql}");
        }
    }
}

#[tokio::test]
async fn blocks_that_only_the_locator_covers_lose_no_transfer() {
    let (scanning, cluster) = (Cluster::new().await, Cluster::with_locator(|_| ()).await);
    for (sql, _) in queries().into_iter().filter(|(sql, _)| sql.contains("sender") || sql.contains("topic1")) {
        assert_eq!(cluster.rows(&sql).await, scanning.rows(&sql).await, "{sql}");
    }
}

#[tokio::test]
async fn a_join_with_a_funds_wallets_reads_only_their_pages() {
    let sql = "select count(*) from transfers t join funds f on t.sender = f.wallet where f.fund = 'alpha'";
    let cluster = Cluster::wide().await;
    let expected = (cluster.rows(sql).await, segments_read(&cluster, sql).await);
    let cluster = Cluster::located(all_wide).await;
    assert_eq!((cluster.rows(sql).await, segments_read(&cluster, sql).await, expected.1), (expected.0, 2, 16));
}

#[tokio::test]
async fn holders_probe_their_own_runs_and_silent_ones_are_gone_round() {
    let cluster = Cluster::located(|_| ()).await;
    let holders = &cluster.nodes[1..];
    let sql = |wallet| format!("select count(*) from transfers where sender = '{wallet}' or recipient = '{wallet}'");
    let expected = Cluster::new().await.rows(&sql(BOB)).await;
    assert_eq!(cluster.rows(&sql(ALICE)).await, expected);
    assert!(holders.iter().any(|node| node.disk.reads.load(SeqCst) > 0));
    let _stalled = (holders[0].disk.stall.write().await, holders[1].disk.stall.write().await);
    assert_eq!((cluster.rows(&sql(BOB)).await, segments_read(&cluster, &sql(BOB)).await), (expected, 2));
}

#[tokio::test]
async fn a_located_page_is_searched_by_its_holder_or_else_fetched() {
    let mut cluster = Cluster::located(|_| ()).await;
    let sql = format!("select *, block_time from transfers where sender = '{ALICE}' order by block desc limit 9");
    let expected = Cluster::new().await.rows(&sql).await;
    // Planning it leaves the index's small run in a cache. From then on the node that is asked can read nothing.
    segments_read(&cluster, &sql).await;
    let stalled = cluster.nodes[0].disk.stall.write().await;
    assert_eq!(cluster.rows(&sql).await, expected);
    drop(stalled);
    let stalled = (cluster.nodes[1].disk.stall.write().await, cluster.nodes[2].disk.stall.write().await);
    assert_eq!(cluster.rows(&sql).await, expected);
    drop(stalled);
    for node in cluster.nodes.split_off(1) {
        node.server.stop().await;
    }
    assert_eq!(cluster.rows(&sql).await, expected);
}
