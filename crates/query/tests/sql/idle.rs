//! What a statement holds while nobody reads its answer.

use crate::fixture::{Cluster, to_json, user};
use crate::process::{alone, in_time};
use corvid::Address;
use futures::stream::{self, BoxStream, StreamExt};
use ledger::{Command, Ledger, Ownership, User};
use query::{Ask, Bound, Cells, Config, HoldingsSource, List, Listed, Owner, QueryError};
use serde_json::json;
use std::{iter::repeat_n, sync::Arc, time::Duration};
use tokio::sync::Semaphore;
use tokio::time::sleep;

/// So that a slow machine does not turn a small query into a wide one.
fn always_quick(config: &mut Config) {
    config.quick_time = config.time_limit;
}

const ROWS_IN_LIST: usize = 2000;

/// Like the holdings index, it makes each list in a slot that all users share, and only while that list is polled.
struct OneSlot(Arc<Semaphore>);

impl HoldingsSource for OneSlot {
    fn list(
        &self,
        _: Bound,
        _: Owner,
        list: List,
        _: admission::Account,
    ) -> BoxStream<'static, Result<Listed, QueryError>> {
        let column = |(name, _): (&str, _)| match name {
            "token" => Cells::addresses((0..ROWS_IN_LIST).map(|nth| Address::left_padding_from(&nth.to_be_bytes()))),
            "undecoded" | "unexplained" | "negative" => Cells::flags(repeat_n(false, ROWS_IN_LIST)),
            _ => Cells::texts(repeat_n(Some(1), ROWS_IN_LIST)),
        };
        let slots = self.0.clone();
        let listed = async move {
            let _slot = slots.acquire().await;
            sleep(Duration::from_millis(1)).await;
            Ok(Listed {
                columns: list.fields().into_iter().map(column).collect(),
                wallet_events: [0, 0],
                negative_balances: 0,
            })
        };
        stream::once(listed).boxed()
    }
}

#[tokio::test]
async fn an_idle_cursor_over_many_wallets_keeps_no_slot_of_the_index() {
    alone(async {
        let source = Arc::new(OneSlot(Arc::new(Semaphore::new(1))));
        let configure = |config: &mut Config| (config.holdings = Some(source.clone()), always_quick(config)).1;
        let cluster = Cluster::empty(None, configure).await.filled().await;
        let own = |nth: u16| Ownership {
            wallet: Address::left_padding_from(&nth.to_be_bytes()),
            from_block: 0,
            to_block: None,
        };
        cluster.ledger.apply(Command::ImportFunds([("wide".into(), (1..=900).map(own).collect())].into())).unwrap();
        let bob = User { name: "bob".into(), ..user(None) };
        let ask = async || {
            let sql = "select count(*) from holdings('alpha')";
            let answer = cluster.engine().sql(cluster.ledger.view(), sql, Ask::default(), &bob, Vec::new()).await;
            assert_eq!(to_json(answer.unwrap()).await.unwrap()["rows"], json!([[ROWS_IN_LIST]]));
        };
        ask().await;
        let mut cursor = cluster.answer("select * from wallet_balances('wide')", Ask::default()).await.unwrap();
        cursor.batches.next().await.unwrap().unwrap();
        // The slot goes round in order, so the cursor reads ahead as far as it may within these.
        for _ in 0..50 {
            in_time("another user is answered beside an idle cursor", ask()).await;
        }
    })
    .await
}
