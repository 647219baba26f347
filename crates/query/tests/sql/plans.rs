//! A plan that is kept for a look-up gives what a new one would.

use crate::fixture::{ALICE, BOB, Cluster, EDGE, at, provisional, to_json, user};
use ledger::Ledger;
use query::{Ask, Param, Zone};

#[tokio::test]
async fn a_kept_plan_serves_other_values_bounds_and_zones_as_a_new_one_does() {
    let cluster = Cluster::strict().await;
    let hashes = cluster.rows("select min(tx_hash), max(tx_hash) from transfers").await;
    let mistyped = ALICE.replacen('a', "A", 1);
    let values = [ALICE, BOB, EDGE, &mistyped, hashes[0][0].as_str().unwrap(), hashes[0][1].as_str().unwrap()];
    let look_ups = [
        "select * from transfers where tx_hash = $1".into(),
        "select count(*), sum(amount) from transfers where (sender = $1 or recipient = $1) and block <= 30".into(),
        format!("select count(*) from transfers where sender = $1 and sender = '{ALICE}'"),
        format!("select count(*) from transfers where recipient = $1 and '{ALICE}' <> recipient"),
        r#"select count(*) as "'VALUE'" from transfers where sender = $1"#.into(),
        "select count(*) from undecoded where reason = $1".into(),
        "select fund from funds where wallet = $1".into(),
    ];
    let of_times = [
        "select count(*) from transfers where block <= 600".to_string(),
        format!("select count(*) from blocks where time <= '{}'", crate::fixture::time(300, 0).strftime("%F")),
    ];
    let cases =
        look_ups.iter().flat_map(|sql| values.map(|value| (sql, value))).chain(of_times.iter().map(|sql| (sql, "")));
    for (ask, zone) in
        [(Ask::default(), "UTC"), (provisional(), "UTC"), (at(20), "UTC"), (Ask::default(), "Asia/Tokyo")]
    {
        let snapshot = cluster.engine().pin(ask).await.unwrap();
        let session = cluster.engine().session(snapshot, &user(None)).in_zone(Zone::new(zone).unwrap());
        let answer = async |sql: String, params| to_json(session.run(&*sql, params).await?).await;
        for (sql, value) in cases.clone() {
            let sql = sql.replace("VALUE", value);
            let written = sql.replace("$1", &format!("'{value}'"));
            // With a truth value in it, a statement is no look-up.
            let fresh = answer(format!("{written} and true"), Vec::new()).await;
            let (sql, params) = if ask.at.is_some() {
                (sql.clone(), vec![Param::Text(value.into())])
            } else {
                (written.clone(), Vec::new())
            };
            assert_eq!(answer(sql, params).await, fresh, "{written}");
        }
    }
}

#[tokio::test]
async fn a_kept_plan_keeps_no_view() {
    let cluster = Cluster::new().await;
    let view = std::sync::Arc::new(ledger::State::clone(&cluster.ledger.view()));
    let (kept, sql) =
        (std::sync::Arc::downgrade(&view), format!("select count(*) from transfers where sender = '{ALICE}'"));
    cluster.engine().json(view, sql, Ask::default(), &user(None), Vec::new()).await.unwrap();
    let released = async {
        while kept.strong_count() > 0 {
            tokio::time::sleep(std::time::Duration::from_millis(10)).await;
        }
    };
    crate::process::within(std::time::Duration::from_secs(300), released).await.expect("the view is let go");
}

#[tokio::test]
async fn a_table_in_a_later_branch_is_read_at_each_questions_own_bound() {
    let cluster = Cluster::new().await;
    for block in [30, 20] {
        let snapshot = cluster.engine().pin(Ask { so_far: true, ..at(block) }).await.unwrap();
        let session = cluster.engine().session(snapshot, &user(None));
        let answer = async |sql: &str| to_json(session.run(sql, Vec::new()).await.unwrap()).await.unwrap();
        let sql = "values (10), (25) except select block from blocks where block >= 0";
        assert_eq!(answer(sql).await, answer(&format!("{sql} and true")).await, "at {block}");
    }
}
