//! The rule, for the functions that read the holdings index.

use super::remedy;
use crate::fixture::*;
use futures::stream::{self, BoxStream};
use query::{Ask, Bound, HoldingsSource, List, Listed, Owner, QueryError};
use std::sync::Arc;

struct NoRows;

impl HoldingsSource for NoRows {
    fn list(
        &self,
        _: Bound,
        _: Owner,
        _: List,
        _: admission::Account,
    ) -> BoxStream<'static, Result<Listed, QueryError>> {
        Box::pin(stream::empty())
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
    for sql in [&weighted("movements('alpha', 10, 400)"), &weighted("fund_balances('alpha', 10, 400)"), numbered] {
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
