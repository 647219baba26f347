//! What a user may not do or see, and the limits on what they may.

use crate::fixture::*;
use corvid::Address;
use futures::stream::BoxStream;
use query::{Ask, Bound, Cells, Extra, HoldingsSource, List, Listed, Owner, Param, QueryError};
use serde_json::json;
use std::{sync::Arc, time::Duration};

#[tokio::test]
async fn nothing_is_written_set_or_read_from_a_file() {
    let (cluster, dir) = (Cluster::new().await, tempfile::tempdir().unwrap());
    let (existing, absent) = (dir.path().join("in.csv"), dir.path().join("out.csv"));
    std::fs::write(&existing, "a\n1\n").unwrap();
    let (existing, absent_name) = (existing.display(), absent.display());
    for sql in [
        format!("create external table t (a int) stored as textfile location '{existing}'"),
        format!("select * from '{existing}'"),
        format!("select * from \"file://{existing}\""),
        format!("select * from read_csv('{existing}')"),
        format!("copy (select 1) to '{absent_name}'"),
        format!("explain analyze copy (select 1) to '{absent_name}'"),
        "drop table events".into(),
        "create view v as select 1".into(),
        "select 1 as a into t".into(),
        "insert into funds (fund) values ('x')".into(),
        "with gone as (delete from funds returning *) select * from gone".into(),
        "update blocks set block = 1".into(),
        "set datafusion.sql_parser.parse_float_as_decimal = true".into(),
        "prepare p as select 1".into(),
        "select 1; select 2".into(),
        String::new(),
    ] {
        assert!(matches!(cluster.outcome(&sql, Ask::default()).await, "forbidden" | "invalid"), "{sql}");
    }
    assert!(!absent.exists());
}

struct OneTokenEach;

impl HoldingsSource for OneTokenEach {
    fn list(
        &self,
        bound: Bound,
        _: Owner,
        _: List,
        _: admission::Account,
    ) -> BoxStream<'static, Result<Listed, QueryError>> {
        let token = Cells::addresses(EDGE.parse::<Address>().into_iter());
        let amount = Cells::texts([Some(format!("-{}", bound.block))].into_iter());
        let no_item = Cells::texts([None::<String>].into_iter());
        let marks = [false, true, true].map(|mark| Cells::flags([mark].into_iter()));
        let columns = [token, amount, no_item].into_iter().chain(marks).collect();
        Box::pin(futures::stream::iter([Ok(Listed { columns, wallet_events: [2, 3], negative_balances: 1 })]))
    }
}

#[tokio::test]
async fn a_limited_user_sees_only_their_funds_and_their_own_books() {
    let cluster = Cluster::empty(None, |config| config.holdings = Some(Arc::new(OneTokenEach))).await.filled().await;
    let ask = async |sql: &str| {
        let books =
            Extra::books([("alpha".into(), EDGE.parse::<corvid::Address>().unwrap().into(), "-510".into())]).unwrap();
        let answer = cluster
            .engine()
            .sql(ledger::Ledger::view(&*cluster.ledger), sql, Ask::default(), &user(Some(&["alpha"])), vec![books])
            .await?;
        Ok::<_, QueryError>(to_json(answer).await?["rows"].take())
    };
    assert_eq!(ask("select fund, wallet from funds").await, Ok(json!([["alpha", ALICE]])));
    assert_eq!(ask("select count(*) from funds where 1 / (length(fund) - 4) = 1").await, Ok(json!([[1]])));
    assert_eq!(
        ask("select b.amount - h.amount from books b join holdings('alpha') h using (token)").await,
        Ok(json!([["1"]]))
    );
    let lookups = "select (select fund from funds where wallet = recipient), recipient in (select wallet from funds), \
        exists (select 1 from funds where wallet = recipient), (select fund from funds where wallet = sender limit 1)";
    let to_bob = format!("{lookups} from transfers where token = '{EDGE}' and block = 10");
    assert_eq!(ask(&to_bob).await, Ok(json!([[null, false, false, "alpha"]])));
    assert_eq!(ask("select exists (select 1 from holdings('beta'))").await.unwrap_err().code(), "forbidden");
    assert_eq!(ask("select * from holdings('beta')").await.unwrap_err().code(), "forbidden");
    for function in ["fund_balances", "wallet_balances", "statement", "movements"] {
        assert_eq!(ask(&format!("select * from {function}('beta')")).await.unwrap_err().code(), "forbidden");
    }
    let all = "select fund, as_of, block, amount, unexplained, unexplained_events from fund_balances(null, 7, '9') order by 3";
    assert_eq!(ask(all).await, Ok(json!([["alpha", "7", 7, "-7", true, 3], ["alpha", "9", 9, "-9", true, 3]])));
    assert_eq!(ask("select wallet from wallet_balances('alpha')").await, Ok(json!([[ALICE]])));
    assert_eq!(ask("select fund, wallet from wallet_balances(null)").await, Ok(json!([["alpha", ALICE]])));
    assert_eq!(ask("select * from fund_balances(null, 99999999)").await.unwrap_err().code(), "past_watermark");
    assert_eq!(cluster.outcome("select * from books", Ask::default()).await, "invalid");
}

#[tokio::test]
async fn oversized_questions_and_answers_are_refused() {
    let small = |config: &mut query::Config| {
        (config.json_bytes, config.memory_bytes, config.spill_bytes) = (10_000, 100_000, 0)
    };
    let cluster = Cluster::empty(None, small).await.filled().await;
    for sql in [
        "select * from events".into(),
        "select count(a.data = b.data) from events a join events b using (tx_hash)".into(),
        format!("select 1{}", " + 1".repeat(1000)),
        format!("select 1{}", " + 1".repeat(19_000)),
        format!("select 1{}", " union select 1".repeat(9000)),
        format!("select 1 from funds{}", ", funds".repeat(9000)),
        (1..14).fold("with t0 as (select 1)".into(), |sql: String, n| {
            format!("{sql}, t{n} as (select * from t{0} union select * from t{0})", n - 1)
        }) + " select * from t13",
        format!("select 1{}", " + 1".repeat(500_000)),
        format!("select '{}'", "x".repeat(5 << 20)),
    ] {
        assert_eq!(cluster.outcome(&sql, Ask::default()).await, "limit", "{sql:.80}");
    }
    assert_eq!(query::parse(&format!("select 1{}", " + 1".repeat(19_000))).unwrap_err().code(), "limit");
    assert_eq!(cluster.outcome(&format!("select 1{}", " + 1".repeat(120)), Ask::default()).await, "ok");
}

/// `core`, put `times` in place of the `X` in `form`.
fn nested(form: &str, times: usize, core: &str) -> String {
    let (before, after) = form.split_once('X').unwrap();
    [&before.repeat(times), core, &after.repeat(times)].concat()
}

/// A CTE for each of `steps`, in which `T` is the one before.
fn chained(step: &str, steps: usize) -> String {
    let cte = |n: usize| format!(", t{} as ({})", n + 1, step.replace('T', &format!("t{n}")));
    let ctes: String = (0..steps).map(cte).collect();
    format!("with t0 as (select block x from blocks){ctes} select count(*) from t{steps} where x < 0")
}

/// Without a limit, each of these would overflow a stack or keep a thread busy for years.
#[tokio::test]
async fn deep_nesting_is_refused_or_answered_at_once() {
    let select = |form, times, core| format!("select {} from blocks where block = 3", nested(form, times, core));
    let refused = [
        select("(X)", 5000, "1"),
        select("interval X", 9000, "1"),
        select("interval X day", 200, "1"),
        select("position(X)", 40, "'a'"),
        format!("select null::{}", nested("X[]", 9000, "int")),
        format!("select null::{}", nested("array<X>", 6000, "int")),
        format!("select null::{}", nested("table(a X)", 6000, "int")),
        select("coalesce(X, 1)", 40, "nullif(block, 1)"),
        select("(X between false and true)", 22, "(block = 1)"),
        select("((X, 1) > (true, 1))", 22, "(block = 1)"),
        select("((X, 1) in ((true, 1), (true, 2), (true, 3)))", 20, "(block = 1)"),
        select("(X > any(array[true, block = 2]))", 20, "(block = 1)"),
        select("from_block not in (select from_block from funds where X)", 14, "true"),
        chained("select * from T union all select * from T", 40),
        chained("select x + x x from T", 40),
        chained(&format!("select x{} x from T", " + 1".repeat(20)), 400),
    ];
    let cluster = Cluster::new().await;
    cluster.expect(&refused.map(|sql| (sql, "!limit"))).await;
    cluster.expect(&[(select("cast(X)", 40, "1"), "!invalid")]).await;
    let joins: String = (0..30).map(|n| format!(" full join (select fund from funds) f{n} using (fund)")).collect();
    let answered = [
        (select("abs(X)", 40, "block"), "3"),
        (select("coalesce(null, X)", 30, "block"), "3"),
        (format!("select min(fund), count(*) from funds{joins}"), "alpha 2"),
        (chained("select x from T", 200), "0"),
    ];
    cluster.expect(&answered).await;
}

#[tokio::test]
async fn an_endless_query_meets_the_time_limit() {
    let cluster = Cluster::empty(None, |config| config.time_limit = Duration::from_millis(200)).await;
    let endless = "select sum(value % 2) from generate_series(1, 9000000000000000000) value";
    assert_eq!(cluster.outcome(endless, Ask::default()).await, "limit");
}

#[tokio::test]
async fn wide_queries_take_turns_and_dropping_one_frees_its_turn() {
    let one_at_once = |config: &mut query::Config| (config.wide_rows, config.wide_queries) = (10_000, 1);
    let cluster = Cluster::empty(None, one_at_once).await.filled().await;
    let endless = "select sum(block % value) from events, generate_series(1, 9000000000000000000) value";
    let first = cluster.answer(endless, Ask::default()).await.unwrap();
    let mut second = Box::pin(cluster.rows("select count(data) > 0 from events"));
    tokio::select! {
        biased;
        _ = &mut second => panic!("two wide queries ran at once"),
        () = async { for _ in 0..20 { cluster.rows("select * from blocks where block = 1").await; } } => {}
    }
    drop(first);
    assert_eq!(second.await, json!([[true]]));
}

#[tokio::test]
async fn statements_are_described_and_then_run_with_parameters() {
    let cluster = Cluster::new().await;
    let session = cluster.engine().session(cluster.engine().pin(Ask::default()).await.unwrap(), &user(None));
    let sql = "select sum(amount) * $1, count(*) from transfers where token = $2 and amount < $3 and block <= $4 and sender = any($5) limit $6";
    let described = session.describe(sql).await.unwrap();
    assert_eq!(described.field(0).data_type(), &query::NUMERIC);
    use query::ParamType::{Array, Bigint, Float, Numeric, Text};
    let types = session.parameter_types(sql, vec![None; 6]).await.unwrap();
    assert_eq!(types, [Numeric, Text, Numeric, Bigint, Array(Text.into()), Bigint].map(Some));
    // asyncpg cuts the fraction off a number that it is told to send as an integer.
    let ratio = "select token from transfers where block < $1 group by 1 having sum(block) / count(*) > $2
        and $3 in (select case when block > 0 then block else 0.5 end from blocks)
        and max(case when block > 0 then block else 0.5::float8 end) > $4";
    let types = session.parameter_types(ratio, vec![None; 4]).await.unwrap();
    assert_eq!(types, [Bigint, Numeric, Numeric, Float].map(Some));
    let text = |text: &str| Param::Text(text.into());
    let params = |block| {
        vec![
            Param::Number("-2".into()),
            text(EDGE),
            text("1e30"),
            text(block),
            Param::List(vec![text(ALICE)]),
            text("1"),
        ]
    };
    let answer = to_json(session.run(sql, params("12")).await.unwrap()).await.unwrap();
    assert_eq!(answer["rows"], json!([["-200000000000000000002", 2]]));
    assert_eq!(session.run(sql, params("512")).await.err().unwrap().code(), "past_watermark");
    assert_eq!(session.run(sql, Vec::new()).await.err().unwrap().code(), "invalid");
    assert!(session.tables().iter().any(|(name, columns)| name == "approvals" && columns.index_of("tx_hash").is_ok()));
}

#[tokio::test]
async fn a_negative_parameter_can_be_negated() {
    let cluster = Cluster::new().await;
    let session = cluster.engine().session(cluster.engine().pin(Ask::default()).await.unwrap(), &user(None));
    let run = async |sql, number: &str| to_json(session.run(sql, vec![Param::Number(number.into())]).await?).await;
    assert_eq!(run("select -$1, - -$1, 1 - $1", "-5").await.unwrap()["rows"], json!([[5, -5, 6]]));
    assert_eq!(run("select -$1", "-0.5").await.unwrap()["rows"], json!([["0.5"]]));
    assert_eq!(run("select x / 2 from (values (-$1)) v(x)", "-5").await.unwrap()["rows"], json!([[2]]));
    assert!(run("select -$1", "-9223372036854775808").await.unwrap_err().to_string().contains("64 bits"));
}
