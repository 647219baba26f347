//! The promise itself, on generated queries: a final answer has the same rows and warnings at every later bound, on every
//! node and in every format. The index is a model whose pages come in any size and at any pace.
//!
//! `LEDGERPROOF_TEST_FINALS=20000` tries more.

use crate::exports::whole;
use crate::fixture::*;
use corvid::{Address, B256};
use futures::stream::{self, BoxStream, StreamExt};
use query::{Answer, Ask, Bound, Cells, HoldingsSource, List, Listed, Owner, QueryError};
use rand::{Rng, SeedableRng, rngs::StdRng, seq::IndexedRandom};
use serde_json::{Value, json};
use std::sync::Arc;

/// An owner moves the token `block % 3` in every `step`th block. Token 1 is marked from block 150, and token 2 from 350.
/// The balance is negative in the blocks from 200 to 219 and from 420 on, and an unexplained event comes every 130 blocks.
struct Model {
    step: usize,
}

impl Model {
    fn part(list: List, end: u64, blocks: &[u64]) -> Listed {
        let rows = || blocks.iter().copied();
        let is_negative = |block| (200..220).contains(&block) || block >= 420;
        let column = |(name, _): (&str, _)| match name {
            "token" => Cells::addresses(rows().map(|block| Address::repeat_byte((block % 3) as u8))),
            "block" | "tx_index" | "event_index" | "wallet_count" => Cells::integers(rows().map(Some)),
            "tx_hash" | "sender" | "recipient" => Cells::bytes(rows().map(|_| None::<B256>)),
            "block_time" => Cells::times(rows().map(|block| time(block, 0))),
            "undecoded" => Cells::flags(rows().map(|block| block % 3 == 1 && end >= 150)),
            "unexplained" => Cells::flags(rows().map(|block| block % 3 == 2 && end >= 350)),
            "negative" => Cells::flags(rows().map(is_negative)),
            _ => Cells::texts(rows().map(Some)),
        };
        let negative_balances = rows().filter(|&block| is_negative(block)).count() as u64;
        Listed {
            columns: list.fields().into_iter().map(column).collect(),
            wallet_events: [0, end / 130],
            negative_balances,
        }
    }
}

impl HoldingsSource for Model {
    fn list(
        &self,
        bound: Bound,
        _: Owner,
        list: List,
        _: admission::Account,
    ) -> BoxStream<'static, Result<Listed, QueryError>> {
        let end = bound.block;
        let mut blocks = match list {
            List::Movements { from_block } => {
                Vec::from_iter((from_block..=end).filter(|&it| (it as usize).is_multiple_of(self.step)))
            }
            _ => Vec::from_iter(end.saturating_sub(2)..=end),
        };
        // A step of 0 makes a list that is longer than a file's heading waits for.
        if self.step == 0 {
            blocks = Vec::from_iter((0..=end).flat_map(|block| [block; 30]));
        }
        let mut parts = vec![Self::part(list, end, &[])];
        parts.extend(
            blocks.chunks(rand::random_range(1..40 + blocks.len() / 2)).map(|some| Self::part(list, end, some)),
        );
        let paced = async |part| {
            if rand::random_ratio(1, 20) {
                tokio::time::sleep(std::time::Duration::from_millis(1)).await;
            }
            Ok(part)
        };
        stream::iter(parts).then(paced).boxed()
    }
}

async fn with_model(step: usize) -> Cluster {
    Cluster::empty(None, |config| config.holdings = Some(Arc::new(Model { step }))).await.filled().await
}

/// `{T}` is a table and `{L}` a limit on it. Each table has the columns `block`, `t`, `x` and `mark`.
const QUERIES: [&str; 11] = [
    "select block, x from {T} a where {L}",
    "select count(*), sum(x) from {T} a where {L}",
    "select mark, count(*) from {T} a where {L} group by 1",
    "select block, x from {T} a where {L} limit 7",
    "select block from {T} a where {L} order by x desc limit 3",
    "select exists (select from {T} a where {L})",
    "select x from {T} a where {L} union select x from {T} a where {L}",
    "select count(*) from (select x from {T} a where {L}) a left join (select x from {T} a where {L}) b on a.x = b.x",
    "select (select count(*) from movements('alpha') a join movements('beta') b using (block) where a.block <= {B} and b.block <= {B} and {M})",
    "select block, sum(x) over (order by block, x) from {T} a where {L}",
    "with c as (select block, t, x from {T} a where {L}) select count(*) from c where x in (select x + 5 from c)",
];
const TABLES: [&str; 8] = [
    "(select block, time as t, committed_events as x, false as mark from blocks)",
    "(select block, block_time as t, amount as x, tx_index = 0 as mark from transfers where tx_index < 2)",
    "(select block, block_time as t, amount as x, negative as mark from movements({F}))",
    "(select block, block_time as t, amount as x, negative as mark from movements({F}, 99))",
    "(select block, block_time as t, amount as x, unexplained as mark from movements({F}))",
    "(select block, block_time as t, amount as x, unexplained as mark from movements({F}, 0, {B}))",
    "(select block, timestamptz '2025-12-21' as t, amount as x, undecoded as mark from fund_balances({F}, {B}, {B}))",
    "(select 1 as block, timestamptz '2025-12-21' as t, closing as x, unexplained as mark from statement({F}, 10, {B}))",
];
const LIMITS: [&str; 10] = [
    "block <= {B}",
    "block <= {B}",
    "block between 50 and {B}",
    "block / 100 = 1",
    "t < '2025-12-{D}'",
    "t::date = '2025-12-{D}'",
    "block <= {B} and mark",
    "(block <= {B} or x = 5)",
    "(block <= {B} or t < '2025-12-{D}')",
    "true",
];

fn generated(rng: &mut StdRng) -> String {
    let mut sql = QUERIES.choose(rng).unwrap().to_string();
    for (mark, choices) in [
        ("{T}", &TABLES[..]),
        ("{L}", &LIMITS),
        ("{M}", &["a.negative", "a.undecoded", "b.unexplained", "b.unexplained_events > 1"]),
        ("{F}", &["'alpha'", "'beta'", "null"]),
        ("{B}", &["120", "210", "255", "300", "430"]),
        ("{D}", &["22", "23", "24", "26"]),
    ] {
        while sql.contains(mark) {
            sql = sql.replacen(mark, choices.choose(rng).unwrap(), 1);
        }
    }
    sql
}

/// The rows in one order, and the warnings. `None` unless it is final.
async fn if_final(answer: Result<Answer, QueryError>, sql: &str) -> Option<Value> {
    let answer = match answer {
        Err(QueryError::PastWatermark(_)) => return None,
        Err(QueryError::Invalid(why)) if why.contains("bound") => return None,
        answer => answer.unwrap_or_else(|error| panic!("{sql}: {error}")),
    };
    let mut reply = to_json(Some(answer).filter(|it| it.bound.is_final)?).await.unwrap();
    reply["rows"].as_array_mut().unwrap().sort_by_cached_key(Value::to_string);
    Some(json!([reply["rows"], reply["warnings"]]))
}

#[tokio::test]
async fn a_final_answer_has_the_same_rows_and_warnings_at_every_later_bound_on_every_node() {
    let seeds = std::env::var("LEDGERPROOF_TEST_FINALS").map_or(300, |count| count.parse().unwrap());
    let (cluster, mut wrong, mut finals, mut warned) = (with_model(5).await, Vec::new(), 0, 0);
    for seed in 0..seeds {
        let rng = &mut StdRng::seed_from_u64(seed);
        let (sql, mut first) = (generated(rng), None::<Value>);
        for block in [255, 255, 360, 440, W] {
            let (node, is_named) = (cluster.nodes.choose(rng).unwrap(), rng.random_bool(0.5));
            // `at` is part of a question only where it is a call's end, which `so_far` says that it is not.
            let ask = Ask { so_far: sql.contains("movements"), ..at(block) };
            let answer = match is_named {
                true => {
                    node.engine.sql(ledger::Ledger::view(&*cluster.ledger), &sql, ask, &user(None), Vec::new()).await
                }
                false => when(node, &sql, block).await,
            };
            match (&first, if_final(answer, &sql).await) {
                (None, found) => first = found,
                (Some(first), Some(later)) if *first != later => {
                    wrong.push(format!(
                        "{sql}\n  {:.300}\n  at {block}: {:.300}",
                        first.to_string(),
                        later.to_string()
                    ));
                }
                (Some(_), None) if block > 255 && !sql.contains("movements") => {
                    wrong.push(format!("{sql}\n  is not final at {block}"))
                }
                _ => {}
            }
        }
        finals += u64::from(first.is_some());
        warned += u64::from(first.is_some_and(|it| it[1] != json!([])));
    }
    assert!(wrong.is_empty(), "{} changed:\n{}", wrong.len(), wrong.join("\n"));
    assert!(finals > seeds / 3 && warned > seeds / 6, "of {seeds}, {finals} were final and {warned} had a warning");
}

/// Each warning's count, in the order of the answer's list.
fn counts(warnings: &str) -> Vec<u64> {
    let after_colon =
        warnings.split(": ").skip(1).map(|rest| rest.split(|it: char| !it.is_ascii_digit()).next().unwrap());
    after_colon.filter_map(|count| count.parse().ok()).collect()
}

#[tokio::test]
async fn a_query_has_the_warnings_of_its_calls_however_few_of_their_rows_it_takes() {
    let cluster = with_model(5).await;
    // Negative balances, unexplained events and their tokens, and undecoded tokens.
    for (sql, wanted) in [
        ("select 1 from movements('alpha', 0, 400)", &[4, 3, 1, 1][..]),
        ("select 1 from movements('alpha', 0, 400) where amount < 50 limit 1", &[4, 3, 1, 1]),
        ("select exists (select from movements('alpha', 0, 400) where amount < 50)", &[4, 3, 1, 1]),
        ("select 1 from movements('alpha', 0, 400) a, movements('alpha', 0, 400) b where a.amount < 0", &[4, 3, 1, 1]),
        ("select 1 from movements(null, 0, 400) limit 1", &[8, 6, 1, 1]),
        ("select 1 from movements(null, 0, 400) where fund = 'beta'", &[4, 3, 1, 1]),
        ("select 1 from movements('alpha') where block <= 140", &[1]),
        ("select 1 from movements('alpha') where block <= 140 or block_time < '2025-12-23'", &[1]),
        (
            "with m as (select block, block_time from movements('alpha')) \
             select 1 from m where block <= 140 union all select 1 from m where block_time < '2025-12-23'",
            &[1],
        ),
        // These are pages.
        ("select 1 from movements('alpha', 0, 400) limit 1", &[3, 1]),
        ("select 1 from movements('alpha', 0, 400) limit 1 offset 40", &[2, 3, 1, 1]),
        ("select 1 from fund_balances('alpha', 100, 201, 300) where block = 100", &[2, 2, 1]),
        ("select 1 from holdings('alpha') where amount = 0", &[3, 3, 1, 1]),
    ] {
        let answer = cluster.ask(sql, Ask::default()).await.unwrap();
        assert_eq!(counts(&answer["warnings"].to_string()), wanted, "{sql}");
        let file = whole(cluster.answer(sql, Ask::default()).await.unwrap().csv()).await.unwrap();
        let file = String::from_utf8(file).unwrap();
        assert_eq!(counts(file.lines().next().unwrap()), wanted, "{sql}: {file:.500}");
    }
}

#[tokio::test]
async fn a_long_file_of_movements_has_its_warnings_beside_its_last_row() {
    let (cluster, sql) = (with_model(0).await, "select block from movements('alpha', null, 430) where amount < 400");
    let file = whole(cluster.answer(sql, Ask::default()).await.unwrap().csv()).await.unwrap();
    let file = String::from_utf8(file).unwrap();
    let [heading, rows @ .., last] = &Vec::from_iter(file.lines())[..] else { panic!("{file}") };
    assert!(heading.contains("any warnings are beside the last row"), "{heading}");
    assert!(rows.len() == 400 * 30 - 1 && rows.iter().all(|row| row.ends_with(',')));
    assert!(last.starts_with("399,") && counts(last) == [31 * 30, 3, 1, 1], "{last}");
}
