//! Which blocks an endpoint has finalized, for the signer and for a replay.
//!
//! Behind a load balancer each call may reach another node, which may be on a fork. So a block that is asked for by number
//! counts only if parent hashes lead to it from the one that was called finalized.

use crate::blocks::block_call;
use crate::{Client, Error};
use alloy_primitives::U64;
use corvid::{B256, CHECKPOINT_INTERVAL, Height};
use futures::{StreamExt, TryStreamExt, stream};
use quick_cache::sync::Cache;
use serde::Deserialize;
use serde::de::DeserializeOwned;
use serde_json::json;
use serde_json::value::RawValue;
use std::convert::Infallible;
use std::sync::Arc;
use tokio::sync::Mutex;

/// Further below the finalized block, a block is linked to the one so far above it instead, unless the endpoint shows two
/// histories there. Otherwise each start would read every header of the chain before it could sign the first.
const USUAL_LINK: u64 = 64 * CHECKPOINT_INTERVAL;

const STEPS_AT_ONCE: usize = 8;

/// How often a block is asked for while another, or none, is given.
const ATTEMPTS: usize = 16;

/// Enough for hundreds of workers, each at another height.
const REMEMBERED_STEPS: usize = 1 << 16;

#[derive(Debug, thiserror::Error)]
pub enum NoVote {
    #[error(transparent)]
    Endpoint(#[from] Error),
    #[error("serves chain {0}, not {1}")]
    OtherChain(u64, u64),
    #[error("is too slow")]
    Slow,
    #[error("names no finalized block")]
    NoFinality,
    #[error("has no finalized block {0}")]
    Lacks(Height),
    #[error("serves no block {0} that links to its finalized one")]
    Unlinked(Height),
}

/// What an endpoint says of a block.
#[derive(Clone, Copy, Deserialize)]
#[serde(rename_all = "camelCase")]
struct Link {
    number: U64,
    hash: B256,
    parent_hash: B256,
}

/// The way from the block `top` down to an ancestor that is at most a checkpoint away.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
struct Step {
    top: Height,
    bottom: Height,
}

fn steps(top: Height, bottom: Height) -> impl Iterator<Item = Step> {
    let from = move |top: Height| {
        (top > bottom).then(|| Step { top, bottom: (top - top % CHECKPOINT_INTERVAL).saturating_sub(1).max(bottom) })
    };
    std::iter::successors(from(top), move |step| from(step.bottom))
}

/// How far a step has been read: parent hashes lead from the block `top` to `hash`, which is at `height`.
#[derive(Clone, Copy)]
struct Descent {
    top: B256,
    height: Height,
    hash: B256,
    /// Whether a block of another history was served on the way.
    is_contested: bool,
}

pub struct Witness {
    pub client: Client,
    descents: Cache<Step, Arc<Mutex<Option<Descent>>>>,
}

impl Witness {
    pub fn new(client: Client) -> Self {
        Self { client, descents: Cache::new(REMEMBERED_STEPS) }
    }

    pub(super) async fn finalized_end(&self, chain_id: u64) -> Result<Height, NoVote> {
        Ok(self.finalized(Some(chain_id), &[]).await?.0.number.to::<u64>().saturating_add(1))
    }

    /// The hash of its finalized block at `height`. It must serve the chain with `chain_id`, if that is given.
    pub async fn vote(&self, chain_id: Option<u64>, height: Height) -> Result<B256, NoVote> {
        // A false link that was remembered must not outlast the endpoint's fault.
        self.link(chain_id, height).await.inspect_err(|problem| {
            if let NoVote::Unlinked(_) = problem {
                self.descents.clear();
            }
        })
    }

    async fn link(&self, chain_id: Option<u64>, height: Height) -> Result<B256, NoVote> {
        let mut reach = USUAL_LINK;
        'further: loop {
            let furthest = height.saturating_add(reach);
            let (finalized, served) = self.finalized(chain_id, &[height, furthest]).await?;
            let top = furthest.min(finalized.number.to());
            let anchor = [Some(finalized), served[1]].into_iter().flatten().find(|it| it.number == U64::from(top));
            let mut hash = anchor.filter(|_| top >= height && served[0].is_some()).ok_or(NoVote::Lacks(height))?.hash;
            self.read_ahead(top, height).await?;
            for step in steps(top, height) {
                let descent = self.descend(step, Some(hash)).await?;
                if step.top == top && descent.is_contested && hash != finalized.hash {
                    reach = reach.saturating_mul(2);
                    continue 'further;
                }
                hash = descent.hash;
            }
            return self.block(height, hash, served[0]).await.map(|_| hash);
        }
    }

    /// Its finalized block, and what it has at `heights`.
    async fn finalized(&self, chain_id: Option<u64>, heights: &[Height]) -> Result<(Link, Vec<Option<Link>>), NoVote> {
        let mut calls = vec![("eth_chainId", json!([])), ("eth_getBlockByNumber", json!(["finalized", false]))];
        calls.extend(heights.iter().map(|&height| block_call(height, false)));
        let mut replies = self.client.call_all(&calls).await?.into_iter();
        let served = read::<U64>(replies.next().flatten()).ok_or(Error::Malformed)?.to();
        if let Some(chain_id) = chain_id.filter(|&it| it != served) {
            return Err(NoVote::OtherChain(served, chain_id));
        }
        let mut blocks = replies.map(read);
        Ok((blocks.next().flatten().ok_or(NoVote::NoFinality)?, blocks.collect()))
    }

    /// Reads several steps at once, each from whatever block is served at its top, so that latency does not add up.
    async fn read_ahead(&self, top: Height, bottom: Height) -> Result<(), NoVote> {
        let read = |step| async move {
            match self.descend(step, None).await {
                Ok(_) | Err(NoVote::Unlinked(_) | NoVote::Lacks(_)) => Ok(()),
                Err(problem) => Err(problem),
            }
        };
        stream::iter(steps(top, bottom)).map(Ok).try_for_each_concurrent(STEPS_AT_ONCE, read).await
    }

    /// Reads what is not known yet of a step, from the block with the hash `top` if that is given.
    async fn descend(&self, step: Step, top: Option<B256>) -> Result<Descent, NoVote> {
        let Ok(known) = self.descents.get_or_insert_with(&step, || Ok::<_, Infallible>(Arc::default()));
        let mut known = known.lock().await;
        let begin = |top| Descent { top, height: step.top, hash: top, is_contested: false };
        if let Some(top) = top.filter(|&top| known.is_none_or(|it| it.top != top)) {
            *known = Some(Descent { is_contested: known.is_some(), ..begin(top) });
        }
        loop {
            let next = match *known {
                Some(descent) if descent.height == step.bottom => return Ok(descent),
                begun => begun.map_or(step.top, |descent| descent.height),
            };
            let heights = (step.bottom + 1..=next).rev().take(self.client.batch_calls());
            let calls = Vec::from_iter(heights.clone().map(|it| block_call(it, false)));
            for (height, served) in heights.zip(self.client.call_all::<Link>(&calls).await?) {
                let descent = known.or(served.map(|it| begin(it.hash))).ok_or(NoVote::Lacks(height))?;
                let (block, is_contested) = self.block(height, descent.hash, served).await?;
                let is_contested = is_contested || descent.is_contested;
                *known = Some(Descent { height: height - 1, hash: block.parent_hash, is_contested, ..descent });
            }
        }
    }

    /// The block at `height` that has `hash`, and whether another came before it. The first may have been `served` already.
    async fn block(&self, height: Height, hash: B256, mut served: Option<Link>) -> Result<(Link, bool), NoVote> {
        let mut is_contested = false;
        for _ in 0..ATTEMPTS {
            if let Some(block) = served.filter(|block| block.hash == hash && block.number == U64::from(height)) {
                return Ok((block, is_contested));
            }
            is_contested |= served.is_some();
            let (method, params) = block_call(height, false);
            served = self.client.call(method, params).await?;
        }
        Err(if is_contested { NoVote::Unlinked(height) } else { NoVote::Lacks(height) })
    }
}

fn read<T: DeserializeOwned>(result: Option<Box<RawValue>>) -> Option<T> {
    serde_json::from_str(result?.get()).ok()
}
