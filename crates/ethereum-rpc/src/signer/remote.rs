//! Asking the finality signers. Their replies count only by their signatures.

use super::Newest;
use super::lineage::Progress;
use super::link::{LONG_WAIT, Link, NEWEST, SHORT_WAIT};
use crate::{Choice, Client, Http};
use corvid::{Chain, Checkpoint, FinalityRule, Height};
use futures::future::join_all;
use std::time::Duration;
use tokio::time::{Instant, sleep};

/// Batches of headers that a signer is brought at once, and the pause while another worker brings them.
const BATCHES_BROUGHT: usize = 4;
const BRINGING_PAUSE: Duration = Duration::from_millis(500);

/// How often a signer that is being brought headers is asked whether its own endpoints have the block after all.
const VOTE_INTERVAL: Duration = Duration::from_secs(5);

/// The later is the more telling.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, thiserror::Error)]
pub enum SignerError {
    #[default]
    #[error("no finality signer answers")]
    Unreachable,
    #[error("the finality signer has another chain ID or chain key")]
    OtherKey,
    #[error("too few of the finality signer's endpoints answer and agree")]
    NoQuorum,
    #[error("the finality signer gets old headers neither from its own endpoints nor from this one")]
    NoHeaders,
}

/// Signers that should share a key. Any one that is sound is enough.
pub struct Signers(Choice<Link>);

impl Signers {
    pub fn new(all: impl IntoIterator<Item: Into<Http>>) -> Self {
        Self(all.into_iter().map(|http| Link::new(http.into())).collect())
    }

    pub async fn rule(&self) -> Result<FinalityRule, SignerError> {
        let rule = self.0.first(|signer| signer.ask("rule", None, LONG_WAIT)).await;
        rule.map(|(_, rule)| rule).map_err(|all| all.into_iter().map(|it| it.1).max().unwrap_or_default())
    }

    /// The highest that any of them has, since one whose node has stopped following the chain goes on answering.
    /// Among equally high ones each has its chance, so that a second history shows.
    pub async fn newest(&self, chain: &Chain) -> Result<Option<Newest>, SignerError> {
        let replies = join_all(self.0.all().iter().map(|signer| newest_of(signer, chain))).await;
        let worst = replies.iter().filter_map(|it| it.as_ref().err().copied()).max().unwrap_or_default();
        let rank = |it: &Newest| (it.checkpoint.height, it.no_quorum_above.is_some(), rand::random::<u64>());
        replies.into_iter().flatten().max_by_key(|newest| newest.as_ref().map(rank)).ok_or(worst)
    }

    pub fn count(&self) -> usize {
        self.0.all().len()
    }

    /// The highest of the `nth` signer alone.
    pub async fn newest_by(&self, nth: usize, chain: &Chain) -> Option<Checkpoint> {
        Some(newest_of(&self.0.all()[nth], chain).await.ok()??.checkpoint)
    }

    pub async fn at_by(&self, nth: usize, chain: &Chain, height: Height) -> Option<Checkpoint> {
        checkpoint_of(&self.0.all()[nth], chain, height).await.ok()?.filter(|it| it.height == height)
    }

    /// `None` unless a finalized checkpoint stands there.
    pub async fn at(&self, chain: &Chain, height: Height) -> Result<Option<Checkpoint>, SignerError> {
        let asking = self.0.first(|signer| async move { checkpoint_of(signer, chain, height).await?.ok_or(None) });
        let problems = match asking.await {
            Ok((_, signed)) => return Ok(Some(signed)),
            Err(problems) => Vec::from_iter(problems.into_iter().map(|it| it.1)),
        };
        let worst = problems.iter().flatten().copied().max().unwrap_or_default();
        if worst < SignerError::NoQuorum && problems.contains(&None) { Ok(None) } else { Err(worst) }
    }

    /// The same for `endpoint`'s history, if any signer has that. One whose own endpoints lack the block is brought the
    /// headers down to it.
    pub async fn at_with_headers(
        &self,
        chain: &Chain,
        height: Height,
        endpoint: &Client,
    ) -> Result<Option<Checkpoint>, SignerError> {
        let mut worst = match self.at(chain, height).await {
            Err(error @ SignerError::NoQuorum) => error,
            Ok(Some(signed)) if self.0.all().len() > 1 => {
                return self.prefer_own(signed, chain, endpoint).await.map(Some);
            }
            signed => return signed,
        };
        for signer in self.0.all() {
            match self.bring_headers(signer, chain, height, endpoint).await {
                Ok(signed) => return Ok(Some(signed)),
                Err(error) => worst = worst.max(error),
            }
        }
        Err(worst)
    }

    /// The first to answer may have stopped on a history that `endpoint` has left. Its word alone would hide the conflict.
    async fn prefer_own(&self, first: Checkpoint, chain: &Chain, endpoint: &Client) -> Result<Checkpoint, SignerError> {
        let headers = endpoint.headers(&[first.height]).await.unwrap_or_default();
        let own = headers.into_iter().flatten().next().map(|header| header.hash);
        if own == Some(first.hash) {
            return Ok(first);
        }
        let replies = join_all(self.0.all().iter().map(|signer| checkpoint_of(signer, chain, first.height))).await;
        let rivals = replies.iter().flatten().flatten().filter(|it| it.hash != first.hash);
        match rivals.max_by_key(|it| Some(it.hash) == own) {
            Some(rival) => Ok(*rival),
            None if own.is_none() => Ok(first),
            None => replies.into_iter().filter_map(Result::err).max().map_or(Ok(first), Err),
        }
    }

    async fn bring_headers(
        &self,
        signer: &Link,
        chain: &Chain,
        height: Height,
        endpoint: &Client,
    ) -> Result<Checkpoint, SignerError> {
        newest_of(signer, chain).await?;
        let (path, mut headers) = (format!("checkpoints/{height}"), Vec::new());
        let (mut needed, mut voted) = (None, Instant::now());
        loop {
            match signer.ask(&path, Some(std::mem::take(&mut headers)), LONG_WAIT).await? {
                None => return Err(SignerError::NoQuorum),
                Some(Progress::Signed(signed)) => return checked(signed, chain),
                Some(Progress::Wait) => sleep(BRINGING_PAUSE).await,
                Some(Progress::Needs(top)) if needed == Some(top) => return Err(SignerError::NoHeaders),
                Some(Progress::Needs(top)) => {
                    (needed, headers) = (Some(top), headers_down(endpoint, top, height).await)
                }
            }
            if voted.elapsed() > VOTE_INTERVAL {
                if let Ok(Some(signed)) = self.at(chain, height).await {
                    return Ok(signed);
                }
                voted = Instant::now();
            }
        }
    }
}

/// The RLP of the first few headers from `top` down towards `bottom`, as far as the endpoint has them.
async fn headers_down(endpoint: &Client, top: Height, bottom: Height) -> Vec<u8> {
    let mut heights = Vec::from_iter((bottom + 1..=top).rev().take(BATCHES_BROUGHT * endpoint.batch_calls()));
    loop {
        match endpoint.headers(&heights).await {
            Err(error) if !error.is_outage() => heights.truncate(heights.len() / 2),
            served => return served.into_iter().flatten().map_while(Result::ok).flat_map(|it| it.rlp).collect(),
        }
    }
}

fn checked(checkpoint: Checkpoint, chain: &Chain) -> Result<Checkpoint, SignerError> {
    checkpoint.is_signed_by(chain).then_some(checkpoint).ok_or(SignerError::OtherKey)
}

async fn checkpoint_of(signer: &Link, chain: &Chain, height: Height) -> Result<Option<Checkpoint>, SignerError> {
    let signed: Option<_> = signer.ask(&format!("checkpoints/{height}"), None, LONG_WAIT).await?;
    signed.map(|signed| checked(signed, chain)).transpose()
}

async fn newest_of(signer: &Link, chain: &Chain) -> Result<Option<Newest>, SignerError> {
    let newest: Option<Newest> = signer.ask(NEWEST, None, SHORT_WAIT).await?;
    newest.map(|it| checked(it.checkpoint, chain).map(|_| it)).transpose()
}
