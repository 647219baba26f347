//! How often the log writes to the archive.

use crate::rig::{Cluster, PATIENT, eventually, info};
use anyhow::Result;
use ledger::Roles;
use net::{Call, Routes};
use parking_lot::Mutex;
use query_log::Timeouts;
use serde::{Deserialize, Serialize};
use std::sync::Arc;
use std::time::Duration;

/// The call that asks for a place in a batch.
#[derive(Serialize, Deserialize)]
struct Gather;

#[derive(Serialize, Deserialize)]
enum Gathered {
    Saved,
    ComeBackIn(Duration),
    Failed,
}

impl Call for Gather {
    const NAME: &'static str = "query-log/gather";
    type Reply = Gathered;
}

#[tokio::test(flavor = "multi_thread")]
async fn one_failed_batch_costs_a_writer_one_write() -> Result<()> {
    // For each batch, the requests that the writer had made of the archive before it.
    let (cluster, requests) = (Cluster::of(3).await?, Arc::new(Mutex::new(Vec::new())));
    let ((listener, address), mut routes) = (net::testing::listener().await, Routes::of("gatherer"));
    let (noted, archive) = (requests.clone(), cluster.nodes[&0].archive.clone());
    routes.handle(move |Gather| {
        noted.lock().push(archive.requests());
        std::future::ready(if noted.lock().len() == 1 { Gathered::Failed } else { Gathered::Saved })
    });
    let _gatherer = routes.serve(listener, &cluster.credentials)?;
    cluster.ledger.join(info("gatherer", address, Roles::ALL));

    eventually("a second batch", async || cluster.ask(0, "busy").await.is_ok() && requests.lock().len() > 1).await;
    let requests = requests.lock();
    assert_eq!(requests[1] - requests[0], 2, "one write, and its look at the archive's marker");
    Ok(())
}

/// Its answer waits for a mark, or the loss of a lone question could go unnoticed.
#[tokio::test(flavor = "multi_thread")]
async fn known_issue_each_question_after_a_quiet_spell_costs_a_write() {
    let cluster = Cluster::with(Timeouts { quiet: Duration::ZERO, ..PATIENT }, "   ").await.unwrap();
    let (first, asked) = (cluster.nodes[&1].archive.requests(), 3);
    for ended in 1..=asked {
        cluster.log(1).request("ana", "lone".into()).record(Ok(None)).await.unwrap();
        let last_marks = async || cluster.marks().await.iter().filter(|mark| mark["is_final"] == true).count();
        eventually("its stream's end", async || last_marks().await >= ended).await;
    }
    assert!(cluster.nodes[&1].archive.requests() - first >= asked);
}
