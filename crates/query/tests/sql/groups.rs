//! Groups that are found by a contract's ID, or once for a run of rows, are those that their values give.

use crate::fixture::{Cluster, EDGE};

#[tokio::test]
async fn groups_by_contract_and_by_time_equal_those_by_their_text() {
    let of_transfers = "count(*), sum(amount), max(block) filter (where amount > 1000) from transfers";
    let cases = [
        (&["token"][..], of_transfers.to_string()),
        (&["token"], format!("{of_transfers} where block between 20 and 100")),
        (&["block / 50", "token", "sender"], of_transfers.into()),
        (&["token"], format!("count(*) filter (where token = '{EDGE}') from transfers")),
        (&["contract"], "count(*), sum(length(data)) from events".into()),
        (&["contract"], "count(*) from undecoded".into()),
        (&["date_trunc('day', block_time)", "block_time::date"], of_transfers.into()),
        (&["block % 7"], of_transfers.into()),
        (&["tx_index"], of_transfers.into()),
    ];
    for cluster in [Cluster::new().await, Cluster::wide().await] {
        for (keys, totals) in &cases {
            let texts = keys.iter().map(|key| format!("({key})::text")).collect::<Vec<_>>().join(", ");
            let by = async |keys: &str| {
                cluster.rows(&format!("select {texts}, {totals} group by {keys} order by {texts}")).await
            };
            let expected = by(&texts).await;
            assert!(expected[1].is_array(), "{totals}");
            assert_eq!(by(&keys.join(", ")).await, expected, "{keys:?}: {totals}");
        }
    }
}
