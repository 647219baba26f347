//! The rule, for the functions that read the holdings index.

use super::remedy;
use crate::fixture::*;
use datafusion::arrow::datatypes::DataType;
use futures::stream::{self, BoxStream};
use query::{Ask, Bound, Cells, HoldingsSource, List, Listed, Owner, QueryError};
use std::{iter::empty, sync::Arc};

struct NoRows;

impl HoldingsSource for NoRows {
    fn list(
        &self,
        _: Bound,
        _: Owner,
        list: List,
        _: admission::Account,
    ) -> BoxStream<'static, Result<Listed, QueryError>> {
        let cells = |(_, of)| match of {
            DataType::Boolean => Cells::flags(empty()),
            _ => Cells::texts(empty::<Option<&str>>()),
        };
        let columns = list.fields().into_iter().map(cells).collect();
        Box::pin(stream::iter([Ok(Listed { columns, wallet_events: [0, 0], negative_balances: 0 })]))
    }
}

#[tokio::test]
async fn a_call_is_closed_by_its_own_end_or_by_the_condition_that_its_refusal_names() {
    let cluster = Cluster::empty(None, |config| config.holdings = Some(Arc::new(NoRows))).await.filled().await;
    let refusal = async |sql: &str| {
        let view = ledger::Ledger::view(&*cluster.ledger);
        cluster.engine().sql(view, sql, Ask::default(), &user(None), Vec::new()).await.err()
    };
    let weighted = |call| format!("select sum(amount * (400 - block)) from {call}");
    let numbered = "select * from (select row_number() over () as n from statement('alpha')) s where n < 9";
    let joined = "select 1 from movements('alpha') m join transfers t on t.block_time = m.block_time";
    for sql in
        [&weighted("movements('alpha', 10, 400)"), &weighted("fund_balances('alpha', 10, 400)"), numbered, joined]
    {
        assert_eq!(refusal(sql).await, None, "{sql}");
    }
    let open = [
        "movements('alpha')",
        "movements('alpha', 10) m",
        "movements('alpha', 10, null)",
        "fund_balances('alpha', 10, null) b",
    ];
    for sql in open.map(weighted) {
        let message = refusal(&sql).await.expect(&sql).to_string();
        assert_eq!(refusal(&remedy::followed(&sql, &message).expect(&message)).await, None, "{message}");
    }
}

#[tokio::test]
async fn balances_and_movements_are_final_at_a_stated_end() {
    let cluster = Cluster::empty(None, |config| config.holdings = Some(Arc::new(NoRows))).await.filled().await;
    let cases = [
        ("movements('alpha')", false),
        ("movements('alpha', 10)", false),
        ("movements('alpha', 10, 400)", true),
        ("movements('alpha') where block <= 400", true),
        ("statement('alpha', 10)", false),
        ("statement('alpha', 10, '2025-12-25Z')", true),
        ("fund_balances('alpha', 10, 400)", true),
        ("fund_balances('alpha', 10, null)", false),
        // It has rows only while the bound is no later.
        ("fund_balances('alpha') where block <= 450", false),
        ("holdings('alpha')", false),
    ];
    for (call, is_final) in cases {
        let sql = format!("select count(*) from {call}");
        for (ask, wanted) in [(Ask::default(), is_final), (at(450), true), (Ask { so_far: true, ..at(450) }, is_final)]
        {
            assert_eq!(cluster.ask(&sql, ask).await.unwrap()["final"], wanted, "{sql} with {ask:?}");
        }
    }
    // The marks of a call with no end describe all blocks through the bound.
    for columns in ["*", "undecoded", "count(*) filter (where unexplained)", "undecoded_events", "unexplained_events"] {
        for (end, ask, is_final) in
            [("null", Ask::default(), false), ("null", at(450), true), ("400", Ask::default(), true)]
        {
            let sql = format!("select {columns} from movements('alpha', 10, {end}) where block <= 400");
            assert_eq!(cluster.ask(&sql, ask).await.unwrap()["final"], is_final, "{sql} with {ask:?}");
        }
    }
    for (limit, resume_after) in [("", 400), ("where block <= 300", 300)] {
        let sql = format!("select * from movements('alpha', 10, 400) {limit}");
        assert_eq!(crate::exports::ends_of(&cluster, &sql, Ask::default()).await, (400, Some(resume_after)));
    }
}

#[tokio::test]
async fn a_mark_is_known_by_its_call_and_not_by_its_name() {
    let cluster = Cluster::empty(None, |config| config.holdings = Some(Arc::new(NoRows))).await.filled().await;
    let joined = |second, column| {
        format!(
            "select (select count(*) from movements('alpha') a join {second} b on a.block = b.block \
             where a.block <= 100 and b.block <= 100 and b.{column})"
        )
    };
    for (sql, is_final) in [
        (joined("movements('beta')", "unexplained"), false),
        (joined("movements('beta')", "undecoded_events > 0"), false),
        (joined("movements('beta')", "negative"), true),
        (joined("movements('beta', 0, 100)", "unexplained"), true),
        (joined("(select block, true as unexplained from blocks)", "unexplained"), true),
    ] {
        assert_eq!(cluster.ask(&sql, Ask::default()).await.unwrap()["final"], is_final, "{sql}");
    }
}

#[tokio::test]
async fn a_filter_on_an_intervals_name_needs_a_call_that_names_its_end() {
    let cluster = Cluster::empty(None, |config| config.holdings = Some(Arc::new(NoRows))).await.filled().await;
    for (end, rest, ask, wanted) in [
        ("null", "where as_of < '2026-01-01'", at(300), Err("past_watermark")),
        ("null", "where as_of < '2026-01-01'", Ask { so_far: true, ..at(300) }, Ok(false)),
        ("300", "where as_of < '2026-01-01'", at(300), Ok(true)),
        ("null", "group by left(as_of, 7), as_of order by as_of", at(300), Ok(true)),
    ] {
        let sql = format!("select as_of from statement('alpha', 10, {end}, 'every day') {rest}");
        let answer =
            cluster.engine().sql(ledger::Ledger::view(&*cluster.ledger), &sql, ask, &user(None), Vec::new()).await;
        assert_eq!(answer.map(|it| it.bound.is_final).map_err(|error| error.code()), wanted, "{sql}");
    }
}
