//! How soon an event that every source withholds is reported by its position, in history or at the tip.

use crate::client::{Client, Roaming};
use crate::question::{Outcome, Question};
use crate::rpc::{Position, Rpc};
use crate::wait::{require, until, within};
use anyhow::{Context, Result, bail, ensure};
use futures::future::try_join_all;
use serde_json::json;
use std::cell::Cell;
use std::time::Instant;

/// How far above the head events are withheld, so that the calls arrive before the block is mined.
const LEAD_BLOCKS: u64 = 3;

/// A coming block's events are unknown, so the first of this many transactions are withheld. Some are silent.
const TIP_TRANSACTIONS: u64 = 12;

/// Withholds events of `block`, or else of a coming one, and times their report and its end.
pub async fn run(clients: &[Client], sources: &[Rpc], block: Option<u64>) -> Result<()> {
    let (nodes, source) = (Roaming::new(clients)?, sources.first().context("--source is needed")?);
    let events = match block {
        Some(block) => vec![middle_event(source, block).await?],
        None => coming_events(source).await?,
    };
    let calls = sources.iter().flat_map(|source| events.iter().map(|event| source.control("withhold", event)));
    let reported = async {
        try_join_all(calls).await?;
        let reached = match block {
            Some(block) => leased(&nodes, block).await?,
            None => mined(source, events[0].block).await?,
        };
        let (listed, seen) = until("the gap to be listed", || listed_exactly(&nodes, source, &events)).await?;
        let watermark = until("W", || nodes.ask(Client::watermark)).await?;
        ensure!(watermark < Some(events[0].block), "W is {watermark:?}, past the gap");
        anyhow::Ok((listed, seen - reached))
    };
    let reported = reported.await;
    let release = json!({"kind": "withhold"});
    try_join_all(sources.iter().map(|source| source.control("release", &release))).await?;
    let ((listed, took), released) = (reported?, Instant::now());
    let since = if block.is_some() { "leased" } else { "mined" };
    println!(
        "block {} was {since}, and {:.2} s later exactly its {listed} withheld events were listed",
        events[0].block,
        took.as_secs_f64()
    );
    let cleared = || async { require(gaps_in(&nodes, events[0].block).await?.is_empty(), "it is still listed") };
    until("the gap to clear", cleared).await?;
    println!("the gap cleared {:.2} s after their release", released.elapsed().as_secs_f64());
    Ok(())
}

async fn middle_event(source: &Rpc, block: u64) -> Result<Position> {
    let logs = source.logs(block..=block).await?;
    Ok(logs.get(logs.len() / 2).with_context(|| format!("block {block} has no events"))?.position())
}

async fn coming_events(source: &Rpc) -> Result<Vec<Position>> {
    let block = source.head().await?.number + LEAD_BLOCKS;
    Ok((0..TIP_TRANSACTIONS).map(|tx_index| Position { block, tx_index, event_index: 0 }).collect())
}

async fn leased(nodes: &Roaming, block: u64) -> Result<Instant> {
    let has_begun = || async {
        // A cluster that does not answer yet has leased nothing.
        let Ok(status) = nodes.ask(Client::status).await else { return Ok(false) };
        let mut ranges = status.leases.iter().filter(|lease| lease.task == "range");
        let is_certified = status.watermark.is_some_and(|watermark| watermark.block >= Some(block));
        Ok(is_certified || status.gaps > 0 || ranges.any(|lease| lease.to > Some(block)))
    };
    last_moment_before(&format!("block {block} to be leased"), has_begun).await
}

async fn mined(source: &Rpc, block: u64) -> Result<Instant> {
    let has_begun = || async { Ok(source.head().await?.number >= block) };
    last_moment_before(&format!("block {block} to be mined"), has_begun).await
}

/// When the last poll that found `has_begun` false was sent, so that a time counted from it errs on the long side.
async fn last_moment_before<F: Future<Output = Result<bool>>>(
    what: &str,
    has_begun: impl Fn() -> F,
) -> Result<Instant> {
    let before = Cell::new(None);
    let poll = || async {
        let sent = Instant::now();
        if !has_begun().await? {
            before.set(Some(sent));
            bail!("it is not");
        }
        Ok(())
    };
    within(super::BACKFILL_LIMIT, what, poll).await?;
    before.get().with_context(|| format!("it was too late to wait for {what}"))
}

/// How many events are listed and when that was seen, if they are all of the withheld ones that exist.
async fn listed_exactly(nodes: &Roaming, source: &Rpc, withheld: &[Position]) -> Result<(usize, Instant)> {
    let block = withheld[0].block;
    let (listed, seen) = (gaps_in(nodes, block).await?, Instant::now());
    ensure!(!listed.is_empty(), "none is listed");
    let logs = source.logs(block..=block).await?;
    let real: Vec<_> = logs.iter().map(|log| log.position()).filter(|event| withheld.contains(event)).collect();
    ensure!(listed == real, "{listed:?} are listed, not {real:?}");
    Ok((listed.len(), seen))
}

async fn gaps_in(nodes: &Roaming, block: u64) -> Result<Vec<Position>> {
    let gaps = nodes.ask(async |client| match Question::Gaps.ask(client).await {
        Outcome::Gaps(gaps) => Ok(gaps),
        other => bail!("{other:?}"),
    });
    Ok(gaps.await?.into_iter().filter(|gap| gap.block == block).collect())
}
