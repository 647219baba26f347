//! A statement that computes for long and gives no rows leaves the threads to others.

use crate::fixture::{Cluster, to_json, user};
use crate::process::{alone, in_time, pass};
use query::{Ask, Config};
use serde_json::json;
use std::time::Duration;

#[tokio::test]
async fn joins_that_pass_no_pair_keep_no_thread_from_another_user() {
    alone(async {
        let few_threads = |config: &mut Config| (config.threads, config.quick_time) = (2, Duration::from_secs(600));
        let cluster = Cluster::empty(None, few_threads).await.filled().await;
        let start = async |name: String, sql: &str| {
            let (snapshot, user) = (cluster.engine().pin(Ask::default()).await?, ledger::User { name, ..user(None) });
            cluster.engine().session(snapshot, &user).run(sql, Vec::new()).await
        };
        let join = "select count(*) from generate_series(1, 2000000) a(n) join generate_series(1, 2000000) b(n)
        on a.n % 2 = b.n % 2 and a.n + b.n < 0";
        let asked = async {
            let mut endless = Vec::new();
            for nth in 0..3 {
                endless.push(start(format!("joiner {nth}"), join).await?);
                pass(Duration::from_millis(500)).await;
            }
            to_json(start("bob".into(), "select 1").await?).await
        };
        let answer = in_time("bob gets an answer", asked).await;
        assert_eq!(answer.unwrap()["rows"], json!([[1]]));
    })
    .await
}
