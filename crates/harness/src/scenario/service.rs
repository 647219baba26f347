//! What a cluster must still do while a fault lasts. Otherwise one that merely waits for its end would pass.

use super::file::Service;
use super::jobs;
use crate::chain::Chain;
use crate::client::{Client, Status};
use crate::question::{Question, Subject};
use crate::record::Recorder;
use crate::wait::{require, until};
use anyhow::Result;
use futures::future::try_join_all;
use serde_json::json;

/// Service is owed only by a cluster that has got over the last fault. During another, it must have a voter to spare.
pub async fn await_slack(clients: &[&Client], is_during_another: bool) -> Result<()> {
    for client in clients {
        until(&format!("{} to be ready", client.url()), || async { client.get("/readyz", &[]).await?.ok() }).await?;
    }
    let has_one_to_spare = || async {
        let statuses = try_join_all(clients.iter().map(|client| client.status())).await?;
        let voters =
            |status: &Status| Vec::from_iter(status.nodes.iter().filter(|it| it.voter == Some(true)).map(|it| it.up));
        let have_slack = |up: Vec<bool>| up.iter().filter(|up| **up).count() > up.len() / 2 + 1;
        require(statuses.iter().map(voters).filter(|up| !up.is_empty()).all(have_slack), "a bare majority is up")
    };
    if is_during_another { until("a voter to spare", has_one_to_spare).await } else { Ok(()) }
}

/// Waits until each of `clients` gives `service`, and, if `is_archive_blamed`, names the archive in its status.
pub async fn demand(
    service: Service,
    is_archive_blamed: bool,
    clients: &[&Client],
    chain: &Chain,
    recorder: &Recorder,
) -> Result<()> {
    let fund = chain.funds()?.names().swap_remove(0);
    // The head is not settled yet, so only a W that still moves gets there.
    let block = if service == Service::Answers { chain.history_end() } else { chain.rpc().head().await?.number };
    let ask = async |client: &Client| {
        let block = client.certified(block).await?;
        for subject in [Subject::TransferSum { from: 0 }, Subject::Holdings { owner: fund.clone() }] {
            recorder.insist(client, Question::at(subject, block)).await?;
        }
        if service != Service::Answers {
            let change = || async { client.put("/v1/users/witness", &json!({"role": "analyst"})).await?.ok() };
            until("a change to be acknowledged", change).await?;
        }
        if is_archive_blamed {
            let is_named = || async {
                let stalled = client.status().await?.stalled;
                require(stalled.iter().any(|reason| reason.contains("archive")), format!("it has {stalled:?}"))
            };
            until("the status to name the archive", is_named).await?;
        }
        anyhow::Ok(())
    };
    let jobs = async { if service == Service::Jobs { jobs::demand(clients, chain, recorder).await } else { Ok(()) } };
    tokio::try_join!(try_join_all(clients.iter().map(|client| ask(client))), jobs).map(drop)
}
