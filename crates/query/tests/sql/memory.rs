//! What statements are charged, and what ends them when charges are not enough.

use crate::fixture::Cluster;
use crate::process::{alone, peak_mib, take_peak_mib, within};
use admission::{Account, Backstop, Gauge, Usage};
use futures::stream::{self, BoxStream, StreamExt, TryStreamExt};
use ledger::{Command, Ledger, Ownership};
use query::{Ask, Bound, Cells, Config, HoldingsSource, List, Listed, Owner, QueryError};
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::sync::{Arc, OnceLock};
use std::time::Duration;
use tokio::time::sleep;

const MIB: usize = 1 << 20;
/// A batch of it has 8 MB.
const WIDE_ROWS: &str = "select lpad(n::text, 1000, 'x') from generate_series(1, 200000) series(n)";

async fn cluster(memory_bytes: usize) -> Cluster {
    let configure = |config: &mut Config| (config.quick_time, config.memory_bytes) = (config.time_limit, memory_bytes);
    Cluster::empty(None, configure).await.filled().await
}

async fn charged(memory: &Account, bytes: usize) {
    let reached = async {
        while memory.used() < bytes {
            sleep(Duration::from_millis(10)).await;
        }
    };
    within(Duration::from_secs(120), reached).await.expect("it is charged");
}

#[tokio::test]
async fn idle_cursors_are_charged_for_their_rows_until_their_user_can_open_no_more() {
    let cluster = cluster(60 * MIB).await;
    let memory = cluster.engine().memory("analyst");
    let first = cluster.answer(WIDE_ROWS, Ask::default()).await.unwrap();
    charged(&memory, 24 * MIB).await;
    let second = cluster.answer(WIDE_ROWS, Ask::default()).await.unwrap();
    charged(&memory, 60 * MIB).await;
    assert!(matches!(cluster.answer(WIDE_ROWS, Ask::default()).await, Err(QueryError::Busy(_))));
    assert!(cluster.engine().memory("bob").try_hold(14 * MIB).is_ok());
    for answer in [first, second] {
        assert_eq!(answer.batches.try_fold(0, async |rows, it| Ok(rows + it.num_rows())).await, Ok(200_000));
    }
}

#[tokio::test]
async fn an_unread_export_is_charged_for_its_parts_too() {
    let cluster = cluster(1024 * MIB).await;
    let _file = cluster.answer(WIDE_ROWS, Ask::default()).await.unwrap().csv();
    charged(&cluster.engine().memory("analyst"), 60 * MIB).await;
}

#[tokio::test]
async fn a_scan_of_the_breaks_reserves_its_memory_before_it_reads_and_ends_with_its_statement() {
    let reads = Arc::new(());
    let (under_way, account) = (Arc::downgrade(&reads), Arc::new(OnceLock::<Account>::new()));
    let (charged_to, (report, mut used_at_reads)) = (account.clone(), tokio::sync::mpsc::unbounded_channel());
    let source: query::BreaksSource = Arc::new(move |_, _| {
        let read = under_way.upgrade();
        let _ = report.send(charged_to.get().map(Account::used));
        Box::pin(async move { (std::future::pending().await, read).0 })
    });
    let configure = |config: &mut Config| (config.breaks, config.memory_bytes) = (Some(source.clone()), 64 * MIB);
    let cluster = Cluster::empty(None, configure).await.filled().await;
    let memory = account.get_or_init(|| cluster.engine().memory("analyst"));
    let count = || cluster.ask("select count(*) from breaks", Ask::default());
    tokio::select! {
        answer = count() => panic!("{answer:?}"),
        used = used_at_reads.recv() => assert!(used.flatten() >= Some(6 * MIB), "{used:?}"),
    }
    let reads_end = async {
        while Arc::strong_count(&reads) > 1 {
            sleep(Duration::from_millis(10)).await;
        }
    };
    within(Duration::from_secs(120), reads_end).await.expect("it ends");
    let _others = memory.hold(60 * MIB);
    assert!(within(Duration::from_secs(120), count()).await.expect("it is refused").is_err());
}

#[tokio::test]
async fn a_long_list_is_charged_before_it_is_parsed() {
    let cluster = cluster(64 * MIB).await;
    let sql = format!("select 1 where 1 in ({})", vec!["1"; 20_000].join(","));
    let others = cluster.engine().memory("analyst").hold(60 * MIB);
    assert!(matches!(cluster.answer(&sql, Ask::default()).await, Err(QueryError::Busy(_))));
    drop(others);
    cluster.answer(&sql, Ask::default()).await.unwrap();
}

/// Lists of one page each, which take a while to make.
#[derive(Default)]
struct Pages {
    rows: usize,
    /// How many are being made, and the most that ever were.
    under_way: Arc<[AtomicUsize; 2]>,
}

impl HoldingsSource for Pages {
    fn list(&self, _: Bound, _: Owner, list: List, _: Account) -> BoxStream<'static, Result<Listed, QueryError>> {
        let (rows, under_way) = (self.rows, self.under_way.clone());
        let page = async move {
            let [now, most] = &*under_way;
            most.fetch_max(now.fetch_add(1, Relaxed) + 1, Relaxed);
            sleep(Duration::from_millis(5)).await;
            now.fetch_sub(1, Relaxed);
            let column = |(name, _): (&str, _)| match name {
                "undecoded" | "unexplained" | "negative" => Cells::flags(std::iter::repeat_n(false, rows)),
                _ => Cells::texts(std::iter::repeat_n(None::<u8>, rows)),
            };
            Ok(Listed {
                columns: list.fields().into_iter().map(column).collect(),
                wallet_events: [0, 0],
                negative_balances: 0,
            })
        };
        stream::once(page).boxed()
    }
}

/// A node with twelve funds, two of them the fixture's, where a user may have 32 MiB.
async fn with_movements(source: Arc<Pages>) -> Cluster {
    let configure = |config: &mut Config| {
        (config.quick_time, config.memory_bytes) = (config.time_limit, 32 * MIB);
        config.holdings = Some(source.clone());
    };
    let cluster = Cluster::empty(None, configure).await.filled().await;
    let wallet = Ownership { wallet: corvid::Address::repeat_byte(1), from_block: 0, to_block: None };
    cluster.ledger.apply(Command::ImportFunds((0..10).map(|nth| (format!("f{nth}"), vec![wallet])).collect())).unwrap();
    cluster
}

#[tokio::test]
async fn many_calls_of_movements_take_turns_and_small_pages_cost_little() {
    let source = Arc::new(Pages { rows: 3, ..Pages::default() });
    let cluster = with_movements(source.clone()).await;
    let sql = ["select fund from movements(null, null, null)"; 12].join(" union all ");
    let batches = cluster.answer(&sql, Ask::default()).await.unwrap().batches;
    let rows = batches.try_fold(0, async |rows, it| Ok(rows + it.num_rows())).await.unwrap();
    assert_eq!(rows, 12 * 12 * 3);
    assert!(source.under_way[1].load(Relaxed) <= 8);
}

#[tokio::test]
async fn a_page_of_movements_that_does_not_fit_is_refused_as_busy() {
    let cluster = with_movements(Arc::new(Pages { rows: 100_000, ..Pages::default() })).await;
    let sql = "select count(*) from movements('f0', null, null)";
    let others = cluster.engine().memory("analyst").hold(28 * MIB);
    let count = async || cluster.answer(sql, Ask::default()).await.unwrap().batches.try_collect::<Vec<_>>().await;
    assert!(matches!(count().await, Err(QueryError::Busy(_))));
    drop(others);
    count().await.unwrap();
}

/// A machine of 1,000 bytes, and how many are taken.
struct Machine(Arc<AtomicUsize>);

impl Gauge for Machine {
    fn read(&mut self) -> Option<Usage> {
        let resident = self.0.load(Relaxed);
        Some(Usage { resident, free: 1000 - resident })
    }

    fn release(&mut self) {}
}

#[tokio::test]
async fn a_node_that_is_short_of_memory_refuses_statements_and_then_ends_the_largest() {
    let (cluster, resident) = (cluster(1024 * MIB).await, Arc::<AtomicUsize>::default());
    let mut backstop = Backstop::new(cluster.engine().budget(), Machine(resident.clone()), 1000);
    let mut look_at = |bytes| (resident.store(bytes, Relaxed), backstop.look());
    look_at(0);
    let small = cluster.answer("select * from generate_series(1, 200000)", Ask::default()).await.unwrap();
    let large = cluster.answer(WIDE_ROWS, Ask::default()).await.unwrap();
    let (mut small, mut large) = (small.batches, large.batches);
    small.next().await.unwrap().unwrap();
    large.next().await.unwrap().unwrap();
    charged(&cluster.engine().memory("analyst"), 24 * MIB).await;
    look_at(850);
    assert!(matches!(cluster.answer("select 1", Ask::default()).await, Err(QueryError::Busy(_))));
    look_at(950);
    assert!(matches!(large.try_collect::<Vec<_>>().await, Err(QueryError::Busy(why)) if why.contains("out of memory")));
    small.try_collect::<Vec<_>>().await.unwrap();
    look_at(100);
    cluster.answer("select 1", Ask::default()).await.unwrap();
}

#[tokio::test]
async fn a_part_of_a_join_is_not_charged_for_the_rows_of_other_parts() {
    let small = |config: &mut Config| (config.memory_bytes, config.wide_rows) = (24 * MIB, 0);
    // The copies of one block's row take 240 kB, and those of all blocks 123 MB.
    let rows = "(select lpad(block::text, 4000) x from blocks) t, generate_series(1, 60) value";
    let sql = format!("select count(*), max(length(x || value)) from {rows}");
    Cluster::empty(None, small).await.filled().await.expect(&[(sql, "30720 4002")]).await;
}

/// A cluster where a user may have 64 MiB, and a query that needs over 4.
async fn with_a_hungry_query() -> (Cluster, &'static str) {
    let small = |config: &mut Config| (config.memory_bytes, config.wide_rows) = (64 * MIB, 0);
    let hungry = "select length(string_agg(lpad(n::text, 1000), '' order by n)) from generate_series(1, 6000) s(n)";
    (Cluster::empty(None, small).await.filled().await, hungry)
}

#[tokio::test]
async fn a_refusal_for_memory_that_its_user_holds_elsewhere_says_so() {
    let (cluster, hungry) = with_a_hungry_query().await;
    let cursor = cluster.engine().memory("analyst").hold(60 * MIB);
    cluster.expect(&[(hungry, "!Your other statements held 60 of your 64 MiB")]).await;
    drop(cursor);
    cluster.expect(&[(hungry, "6000000")]).await;
}

#[tokio::test]
async fn a_wide_query_that_lacks_memory_beside_another_is_run_again_after_it() {
    alone(async {
        let (cluster, hungry) = with_a_hungry_query().await;
        let (answer, disks) = (cluster.rows(hungry).await, || cluster.nodes.iter().map(|node| &node.disk));
        let taken = cluster.engine().memory("analyst").hold(60 * MIB);
        assert_eq!(cluster.outcome(hungry, Ask::default()).await, "limit");
        let reads = || disks().map(|disk| disk.reads.load(Relaxed)).sum::<usize>();
        let (stalled, before) = (futures::future::join_all(disks().map(|disk| disk.stall.write())).await, reads());
        let second = async {
            while reads() == before {
                sleep(Duration::from_millis(10)).await;
            }
            let mut asking = std::pin::pin!(cluster.rows(hungry));
            // It can get no answer yet, and a refusal would panic.
            assert_eq!(within(Duration::from_secs(1), &mut asking).await, None);
            drop((taken, stalled));
            asking.await
        };
        assert_eq!(tokio::join!(cluster.rows("select sum(amount) from transfers"), second).1, answer);
    })
    .await
}

/// A request is charged for all that it allocates, and a list has the most unused room just past a power of two.
#[tokio::test]
async fn the_table_of_books_is_made_in_little_more_memory_than_it_keeps() {
    alone(async {
        let (count, token) = ((1 << 20) + 1, corvid::Address::ZERO.into());
        let books =
            query::Extra::books(admission::Metered(0..count).map(|nth| ("alpha".into(), token, nth.to_string())))
                .unwrap();
        assert_eq!(books.rows.num_rows(), count);
        let peak = peak_mib();
        assert!(peak < 160, "{peak} MiB");
    })
    .await
}

#[tokio::test]
async fn long_lists_are_read_in_steps_and_give_the_same_rows() {
    alone(async {
        let address = |nth: u32| corvid::Address::left_padding_from(&nth.to_be_bytes());
        let row = |nth| Ownership { wallet: address(nth), from_block: nth.into(), to_block: None };
        let fund = |nth: u32| (format!("{nth:0>200}"), Vec::from_iter((nth * 100_000..(nth + 1) * 100_000).map(row)));
        let token = |nth: u32| ledger::Token { symbol: format!("T{nth}"), decimals: 6, rule: Default::default() };
        let tokens = Command::ImportTokens((0..140_000).map(|nth| (address(nth), token(nth))).collect());
        let clusters = [cluster(256 * MIB).await, Cluster::wide().await];
        for cluster in &clusters {
            cluster.ledger.apply(Command::ImportFunds((0..5).map(fund).collect())).unwrap();
            cluster.ledger.apply(tokens.clone()).unwrap();
        }
        take_peak_mib();
        let at_rest = peak_mib();
        let all = "select count(*), count(distinct fund), sum(from_block)::text from funds";
        assert_eq!(clusters[0].rows(all).await, serde_json::json!([[500_002, 7, "124999750000"]]));
        assert!(peak_mib() - at_rest < 50, "it took {} MiB", peak_mib() - at_rest);

        let of_two = format!("select count(*) from funds where fund in ('{:0>200}', '{:0>200}')", 1, 3);
        let joined = "select count(*) from transfers t join funds f on f.wallet = t.sender where f.fund < 'b'";
        for cluster in &clusters {
            let own = cluster
                .rows(&format!(
                    "select count(*) from transfers where sender in \
                (select wallet from funds where fund = 'alpha') or sender < '{}'",
                    address(500_000)
                ))
                .await;
            assert_eq!(cluster.rows(joined).await, own);
            assert_eq!(cluster.rows(&of_two).await, serde_json::json!([[200_000]]));
            assert_eq!(cluster.rows("select count(*) from tokens").await, serde_json::json!([[140_000]]));
            let last = "select symbol from tokens order by token desc limit 1";
            assert_eq!(cluster.rows(last).await, serde_json::json!([["T139999"]]));
        }
        let (restricted, view) = (crate::fixture::user(Some(&["alpha"])), clusters[0].ledger.view());
        let own = clusters[0].engine().sql(view, "select count(*) from funds", Ask::default(), &restricted, Vec::new());
        assert_eq!(crate::fixture::to_json(own.await.unwrap()).await.unwrap()["rows"], serde_json::json!([[1]]));
    })
    .await
}

#[tokio::test]
async fn an_earlier_decoder_is_charged_to_whoever_keeps_it() {
    let user = ledger::User { role: ledger::Role::Admin, ..crate::fixture::user(None) };
    let cluster = cluster(256 * MIB).await;
    cluster.ledger.apply(Command::PutUser(user.clone())).unwrap();
    let memory = cluster.engine().memory(&user.name);
    let pin = |decoder_version| {
        cluster.engine().pin(Ask { reader: Some(user.token_hash), decoder_version, ..Ask::default() })
    };
    let _active = pin(None).await.unwrap();
    assert_eq!(memory.used(), 0);
    let earlier = pin(Some(Default::default())).await.unwrap();
    assert!(memory.used() > 0);
    let rest = memory.try_hold(memory.limit() - memory.used()).unwrap();
    assert!(matches!(pin(Some(Default::default())).await, Err(QueryError::Busy(_))));
    drop((earlier, rest));
    assert_eq!(memory.used(), 0);
}
