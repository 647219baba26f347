//! Which answers are final.

use crate::fixture::*;
use query::{Ask, Param};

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
async fn a_limit_past_the_bound_is_refused_unless_the_figures_so_far_are_asked_for() {
    let cluster = Cluster::strict().await;
    let verdict = async |limit: &str, ask| match cluster.ask(&format!("select count(*) from blocks {limit}"), ask).await
    {
        Ok(answer) => {
            if answer["final"] == true {
                "final"
            } else {
                "so far"
            }
        }
        Err(error) => error.code(),
    };
    let eve = (0..W).rfind(|&block| time(block, 0) < "2025-12-25T00:00Z".parse().unwrap()).unwrap();
    for (limit, bound, wanted) in [
        ("where block <= 300", at(300), ["final", "final"]),
        ("where block <= 301", at(300), ["invalid", "so far"]),
        ("where block between 400 and 450", at(300), ["invalid", "so far"]),
        ("where block > 300", at(300), ["invalid", "so far"]),
        ("where block / 200 = 1", at(300), ["past_watermark", "so far"]),
        ("where block <= 512", at(300), ["past_watermark", "past_watermark"]),
        ("where time < '2025-12-25'", at("2025-12-24Z"), ["final", "final"]),
        // The day's last block is as good as its date.
        ("where time < '2025-12-25'", at(eve), ["final", "final"]),
        ("where time < '2025-12-25'", at(eve - 1), ["invalid", "so far"]),
        ("where time::date = '2025-12-24'", at(eve - 1), ["past_watermark", "so far"]),
        ("where time::date = '2025-12-26'", at("2025-12-24Z"), ["invalid", "so far"]),
    ] {
        let found = [verdict(limit, bound).await, verdict(limit, Ask { so_far: true, ..bound }).await];
        assert_eq!(found, wanted, "{limit} at {:?}", bound.at);
    }
    let refusal = cluster.ask("select sum(600 - block) from blocks", at(300)).await.unwrap_err().to_string();
    assert!(refusal.contains("add `blocks.block <= 300`"), "{refusal}");
}

#[tokio::test]
async fn a_test_that_keeps_rows_with_no_block_closes_no_table() {
    let (cluster, mut faults) = (Cluster::strict().await, Vec::new());
    let idle = "from funds f left join transfers t on t.recipient = f.wallet";
    let cases = [
        (format!("select wallet {idle} where block is not distinct from null"), false),
        (format!("select wallet {idle} where not null is distinct from block_time"), false),
        (format!("select wallet {idle} join (values (5), (null)) v(n) on block is not distinct from n"), false),
        (format!("select wallet {idle} where block is not distinct from (select 5 where false)"), false),
        (format!("select null::bigint intersect select block {idle}"), false),
        (format!("select null::bigint except select block {idle}"), false),
        (
            "select wallet from transfers right join funds on recipient = wallet where block is not distinct from null"
                .into(),
            false,
        ),
        (
            "select wallet from transfers full join funds on recipient = wallet where block is not distinct from null"
                .into(),
            false,
        ),
        ("select count(*) from transfers group by rollup (block) having block is not distinct from null".into(), false),
        (format!("select wallet {idle} where block = 5"), true),
        ("select count(*) from transfers where block is not distinct from 5".into(), true),
        ("select n from generate_series(0, 9) s(n) except select block from transfers".into(), true),
    ];
    for (sql, is_final) in cases {
        let answer = cluster.ask(&sql, Ask::default()).await.map(|mut answer| answer["final"].take());
        if answer != Ok(is_final.into()) {
            faults.push(format!("{sql}: {answer:?}"));
        }
    }
    assert!(faults.is_empty(), "{faults:#?}");

    let session = cluster.engine().session(cluster.engine().pin(Ask::default()).await.unwrap(), &user(None));
    let sql = format!("select wallet {idle} where block is not distinct from $1");
    assert_eq!(to_json(session.run(&*sql, vec![Param::Null]).await.unwrap()).await.unwrap()["final"], false);
}

#[tokio::test]
async fn a_plan_that_was_kept_for_the_figures_so_far_is_refused_without_that() {
    let (cluster, sql) = (Cluster::strict().await, "select sum(block) from blocks");
    for (ask, outcome) in [(so_far(), "ok"), (Ask::default(), "past_watermark"), (so_far(), "ok")] {
        assert_eq!(cluster.outcome(sql, ask).await, outcome);
    }
}
