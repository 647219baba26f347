//! A job's search for the wallets that may be below zero in its blocks.

use crate::HoldingsError;
use crate::overdrafts::{DIPS_PER_READ, Dip, Index, uncovered};
use crate::sums::Config;
use crate::sums::legs::{Legs, MOST_READS_AT_ONCE, events_in};
use accounts::{Detail, Family, TokenRange, Want};
use corvid::{Height, Span};
use futures::{FutureExt, StreamExt, TryStreamExt, stream};
use itertools::Itertools;
use ledger::State;
use std::sync::Arc;
use store::blocking;
use tokio::time::Instant;

const WALLETS_PER_READ: usize = 4096;

/// A wallet is very busy if its opening balances take more than this part of what a file holds.
const FILE_SHARE: u64 = 2;

/// The dips of all its wallets that no earlier blocks cover, in order.
pub async fn of_job(index: Index<'_>, legs: &Arc<Legs>, config: &Config) -> Result<Vec<Dip>, HoldingsError> {
    let (all, span, began) = (legs.clone(), legs.span(), Instant::now());
    let (wallets, floor) = (blocking(move || all.wallets()).await, floor(index.view, span.start, config));
    let find = |some: &[_]| {
        let (legs, some) = (legs.clone(), some.to_vec());
        async move { blocking(move || legs.dips(some)).await }.boxed()
    };
    let step = wallets.len().div_ceil(config.threads).clamp(WALLETS_PER_READ / 16, WALLETS_PER_READ);
    let mut suspects = stream::iter(wallets.chunks(step).map(find).collect_vec())
        .buffer_unordered(config.threads)
        .map_ok(|dips| stream::iter(dips.chunks(DIPS_PER_READ).map(|some| Ok(some.to_vec())).collect_vec()))
        .try_flatten()
        .map_ok(|dips| of_dips(index, dips, (floor, span), config).boxed())
        .try_buffer_unordered(MOST_READS_AT_ONCE)
        .try_concat()
        .boxed()
        .await?;
    if began.elapsed().as_secs() > 0 {
        let (seconds, suspects) = (began.elapsed().as_secs_f32(), suspects.len());
        tracing::debug!(%span, floor, wallets = wallets.len(), suspects, seconds, "a job has looked for wallets below zero");
    }
    Ok(blocking(move || (suspects.sort_unstable(), suspects).1).await)
}

/// A very busy wallet's dips all stay suspects. Some are covered only near block 0, so each of its many jobs would read most of its
/// history, all from the same few stores. A question reads that once, and only for its own tokens.
async fn of_dips(
    index: Index<'_>,
    dips: Vec<Dip>,
    (floor, span): (Height, Span),
    config: &Config,
) -> Result<Vec<Dip>, HoldingsError> {
    if floor >= span.start {
        return Ok(dips);
    }
    let wallets = dips.iter().map(|it| it.wallet).dedup().collect_vec();
    let before = Want {
        span: Span::new(floor, span.start),
        detail: Detail::Net,
        tokens: TokenRange::ALL,
        only: None,
        only_names: false,
    };
    let sizes = index.accounts.sizes(index.view, Family::Balances, &wallets, &before, true).await;
    let busy = wallets
        .into_iter()
        .zip(sizes)
        .filter(|it| it.1 > config.file_bytes as u64 / FILE_SHARE)
        .map(|it| it.0)
        .collect_vec();
    let (mut left, others): (Vec<_>, Vec<_>) = dips.into_iter().partition(|it| busy.binary_search(&it.wallet).is_ok());
    left.extend(uncovered(index, others, (floor, span)).await?);
    Ok(left)
}

/// How far a job may look back from `start` without a long scan. What it leaves uncovered only costs questions a read.
fn floor(view: &State, start: Height, config: &Config) -> Height {
    let holes = view.accounts.of(Family::Balances).uncovered(Span::new(0, start)).collect_vec();
    let mut events = 0;
    let is_too_much = |hole: &&Span| {
        events += events_in(view, **hole, config.scanned_events);
        events >= config.scanned_events
    };
    holes.iter().rev().find(is_too_much).map_or(0, |hole| hole.end)
}
