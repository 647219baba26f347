//! What one user may add to the log.

use crate::rig::{Cluster, name, noise};
use anyhow::Result;
use ledger::Command;

#[tokio::test(flavor = "multi_thread")]
async fn past_the_allowance_a_users_long_requests_are_refused_and_cut_and_no_others() -> Result<()> {
    let (cluster, long) = (Cluster::of(3).await?, noise(1 << 20));
    cluster.ledger.apply(Command::SetCapacity { node: name(0), bytes: 100 << 20, cache_bytes: None })?;
    let request = |user, text: &str| cluster.log(0).request(user, text.into());
    cluster.ask(0, &long).await?;
    assert!(cluster.ask(0, &long).await.is_err_and(|error| error.to_string().contains("256 KiB a day")));
    assert!(request("ana", &long).begin(None).await.is_err());
    // Its error could tell as much as an answer.
    assert!(request("ana", &long).record(Err("no such wallet".into())).await.is_err());
    request("ana", "short").record(Err(long.clone())).await?;
    let repetitive = "select 1 union all ".repeat(1000);
    cluster.ask(0, &repetitive).await?;
    request("ben", &long).record(Ok(None)).await?;

    let entries = cluster.read(Default::default(), None).await?.0;
    let cut = format!("{}… (cut from {} bytes)", &long[..256], long.len());
    let requests = Vec::from_iter(entries.iter().map(|entry| entry.request.as_str()));
    assert!(requests == [&long, &cut, &cut, &cut, "short", &repetitive, &long]);
    assert!(entries[1..4].iter().all(|entry| entry.error.as_ref().is_some_and(|it| it.contains("used up"))));
    assert_eq!(entries[4].error, Some(cut));
    Ok(())
}
