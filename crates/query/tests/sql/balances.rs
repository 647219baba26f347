//! The balance functions' arguments and order, over an index whose lists take their own time.

use crate::fixture::*;
use corvid::{Address, B256};
use futures::stream::{self, BoxStream, StreamExt};
use ledger::{Command, Ownership};
use query::{Bound, Cells, Config, HoldingsSource, List, Listed, Owner, QueryError};
use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher};
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::Duration;

const ROWS_IN_LIST: usize = 6;

/// Gives each owner a few of the chain's tokens. Which of two lists comes first is left to chance.
struct Uneven {
    tokens: Vec<Address>,
}

impl Uneven {
    /// The amounts of a period are its first block. Its first movement is of a wallet that joins.
    fn rows(&self, owner: &Owner, list: List) -> Vec<Cells> {
        let seed = BuildHasherDefault::<DefaultHasher>::new().hash_one(format!("{owner:?}")) as usize;
        let mut tokens: Vec<_> =
            self.tokens.iter().copied().cycle().skip(seed % self.tokens.len()).take(ROWS_IN_LIST).collect();
        tokens.sort();
        let (rows, mut first) = (|| 0..ROWS_IN_LIST as u64, 0);
        if let List::Statement { from_block } | List::Movements { from_block } = list {
            first = from_block;
        }
        if let List::Movements { .. } = list {
            tokens.reverse();
        }
        let column = |(name, _): (&str, _)| match name {
            "token" => Cells::addresses(tokens.iter().copied()),
            "block" => Cells::integers(rows().map(|row| Some(first + row / 3))),
            "tx_index" | "event_index" | "wallet_count" => Cells::integers(rows().map(|row| row.checked_sub(1))),
            "tx_hash" | "sender" | "recipient" => Cells::bytes(rows().map(|_| None::<B256>)),
            "block_time" => Cells::times(rows().map(|_| jiff::Timestamp::UNIX_EPOCH)),
            "undecoded" | "unexplained" | "negative" => Cells::flags(rows().map(|_| false)),
            _ => Cells::texts(rows().map(|_| Some(first))),
        };
        list.fields().into_iter().map(column).collect()
    }
}

impl HoldingsSource for Uneven {
    fn list(
        &self,
        _: Bound,
        owner: Owner,
        list: List,
        _: admission::Account,
    ) -> BoxStream<'static, Result<Listed, QueryError>> {
        let columns = self.rows(&owner, list);
        let later = async {
            tokio::time::sleep(Duration::from_millis(rand::random_range(0..4))).await;
            Ok(Listed { columns, wallet_events: [0, 0], negative_balances: 0 })
        };
        stream::once(later).boxed()
    }
}

fn owning(wallets: impl IntoIterator<Item = Address>) -> Vec<Ownership> {
    wallets.into_iter().map(|wallet| Ownership { wallet, from_block: 0, to_block: None }).collect()
}

/// Beside `alpha` and `beta` it has `fund-0` to `fund-5`, with three wallets each.
pub async fn with_balances(configure: impl Fn(&mut Config)) -> Cluster {
    let events = blocks()[..W as usize].iter().flat_map(|block| block.events().map(|event| event.unwrap().contract));
    let tokens = std::collections::BTreeSet::from_iter(events).into_iter().map(Address::from).collect();
    let source = Arc::new(Uneven { tokens });
    let configure = |config: &mut Config| {
        config.holdings = Some(source.clone());
        configure(config)
    };
    let cluster = Cluster::empty(None, configure).await.filled().await;
    let fund = |nth: u8| (format!("fund-{nth}"), owning((1..=3).map(|it| Address::repeat_byte(nth * 3 + it))));
    cluster.ledger.apply(Command::ImportFunds((0..6).map(fund).collect())).unwrap();
    cluster
}

#[tokio::test]
async fn a_name_that_is_both_a_fund_and_a_wallet_is_refused() {
    let cluster = with_balances(|_| {}).await;
    let [alice, bob] = [ALICE, BOB].map(|wallet| wallet.parse().unwrap());
    let funds = [(ALICE.into(), owning([alice, bob])), (BOB.into(), owning([bob]))];
    cluster.ledger.apply(Command::ImportFunds(funds.into())).unwrap();
    let mut cases = vec![(format!("select distinct fund from fund_balances('{ALICE}')"), ALICE)];
    for function in ["statement", "movements", "wallet_balances"] {
        let wallet = |name: &str| format!("select distinct wallet from {function}('{name}')");
        // The fund that is only its own wallet has that wallet's rows.
        cases.extend([(wallet(ALICE), "!both a fund and a wallet"), (wallet(BOB), BOB)]);
        cases.push((wallet(&ALICE.to_uppercase()), ALICE));
    }
    cluster.expect(&cases).await;
    let (sql, limited) = (format!("select * from statement('{ALICE}')"), user(Some(&["alpha"])));
    let view = ledger::Ledger::view(&*cluster.ledger);
    let unaware = cluster.engine().sql(view, &sql, Default::default(), &limited, Vec::new()).await;
    assert!(unaware.is_ok(), "a user learns of a fund that they may not see");
}

#[tokio::test]
async fn a_period_that_starts_before_the_chain_has_all_history() {
    let mut cases = Vec::new();
    for (after, first_block) in [(time(0, -1), "0"), (time(0, 0), "1")] {
        cases.push((format!("select min(opening) from statement('alpha', '{after}', null)"), first_block));
        cases.push((format!("select min(block) from movements('alpha', '{after}', 9)"), first_block));
    }
    cases.push((format!("select * from statement('alpha', null, '{}')", time(0, -1)), "!before the first block"));
    with_balances(|_| {}).await.expect(&cases).await;
}

#[tokio::test]
async fn a_call_about_all_funds_reads_only_those_that_a_condition_names() {
    struct Counting(AtomicUsize);
    impl HoldingsSource for Counting {
        fn list(
            &self,
            _: Bound,
            _: Owner,
            _: List,
            _: admission::Account,
        ) -> BoxStream<'static, Result<Listed, QueryError>> {
            self.0.fetch_add(1, Relaxed);
            stream::empty().boxed()
        }
    }
    let source = Arc::new(Counting(0.into()));
    let cluster = with_balances(|config| config.holdings = Some(source.clone())).await;
    let mut read = Vec::new();
    for condition in
        ["fund = 'alpha'", "fund in ('alpha', 'beta', 'none')", "fund = 'none'", "fund = 'alpha' or amount > 0"]
    {
        cluster.expect(&[(format!("select count(*) from fund_balances(null) where {condition}"), "0")]).await;
        read.push(source.0.swap(0, Relaxed));
    }
    assert!(read[0] > 0 && read == [1, 2, 0, 8].map(|funds| funds * read[0]), "{read:?}");
}

#[tokio::test]
async fn movements_go_by_their_position() {
    let cases = [
        ("select fund, block, tx_index from movements(null) limit 1", "alpha 0 null"),
        ("select fund, block, tx_index from movements(null) limit 1 offset 8", "beta 0 1"),
        ("select block, tx_index from movements('beta') limit 1 offset 2", "0 1"),
        ("select block, tx_index from movements('beta') order by block desc limit 1", "1 4"),
    ];
    with_balances(|_| {}).await.expect(&cases).await;
}

#[tokio::test]
async fn a_moment_that_is_worked_out_follows_the_zone() {
    let (cluster, zone) = (with_balances(|_| {}).await, "Asia/Tokyo");
    let session = cluster.engine().session(cluster.engine().pin(Default::default()).await.unwrap(), &user(None));
    let session = session.in_zone(query::Zone::new(zone).unwrap());
    let (instant, wall) = (time(100, 0), time(100, 0).in_tz(zone).unwrap().datetime());
    for moment in [
        format!("timestamptz '{wall}'::text"),
        format!("(timestamptz '{instant}' at time zone '{zone}')::text || ' {zone}'"),
        format!("to_char(timestamptz '{instant}', 'YYYY-MM-DD HH24:MI:SS.MS') || ' {zone}'"),
        format!("timestamp '{wall}Z'::text || ' {zone}'"),
    ] {
        let sql = format!("select distinct block from fund_balances('alpha', {moment})");
        let answer = to_json(session.run(&*sql, Vec::new()).await.unwrap()).await.unwrap();
        assert_eq!(answer["rows"], serde_json::json!([[100]]), "{sql}");
    }
}
