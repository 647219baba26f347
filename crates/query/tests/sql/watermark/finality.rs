//! Which answers are final.

use crate::fixture::*;
use query::Ask;

#[tokio::test]
async fn an_answer_is_final_only_if_all_its_tables_are_closed() {
    let cluster = Cluster::strict().await;
    let cases = [
        ("select 1", true),
        ("select * from funds", true),
        ("select count(*) from transfers where block <= 400", true),
        ("select count(*) from transfers where block_time::date = '2025-12-24'", true),
        ("select count(*) from transfers t, blocks b where t.block < 9 and b.block < 9", true),
        ("select count(*) from transfers", false),
        ("select count(*) from transfers where block >= 400", false),
        ("select count(*) from transfers where block <= 400 or amount > 5", false),
        ("select count(*) filter (where block <= 400) from transfers", false),
        ("select count(*) from transfers t join blocks using (block) where t.block < 9", false),
        ("select count(*) from transfers where block < 9 and token in (select token from approvals)", false),
        ("select * from (select block, count(*) over () from blocks) b where block < 9", false),
        ("select now(), count(*) from blocks where block < 9", false),
        ("select * from gaps", false),
        // No check can see these ends.
        ("select sum(amount) / 90 from transfers", false),
        ("select 600 - count(*) from blocks", false),
        ("select sum(committed_events) from (select * from blocks order by block limit 600) b", false),
        ("select * from (select row_number() over (order by block) as n from blocks) t where n = 3000", false),
    ];
    // All but the first `ask` find a look-up's plan in the cache.
    for (sql, is_final) in cases {
        for (ask, wanted) in
            [(Ask::default(), is_final), (so_far(), is_final), (at(450), is_final), (provisional(), false)]
        {
            assert_eq!(cluster.ask(sql, ask).await.unwrap()["final"], wanted, "{sql} with {ask:?}");
        }
    }
}

#[tokio::test]
async fn a_plan_that_was_kept_for_the_figures_so_far_is_refused_without_that() {
    let (cluster, sql) = (Cluster::strict().await, "select sum(block) from blocks");
    for (ask, outcome) in [(so_far(), "ok"), (Ask::default(), "past_watermark"), (so_far(), "ok")] {
        assert_eq!(cluster.outcome(sql, ask).await, outcome);
    }
}
