//! Which contracts have emitted undecoded events by a block, at the cost of one probe for each token of an answer.
//!
//! Every file lists its emitters, and most are not new. So in a large cluster one keeper reads the lists, and tells the
//! nodes that take questions only the news.

use crate::definition::Name;
use crate::gather::{Gatherer, PATIENCE};
use crate::plan::Detail;
use crate::remote::{BRIEF_SILENCE, LONG_SILENCE};
use crate::{AsOf, HoldingsError, keepers, section};
use corvid::{Address, Height, Span};
use foldhash::HashMap;
use futures::FutureExt;
use ledger::{DecoderVersion, View};
use moka::{policy::EvictionPolicy, sync::Cache};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use std::sync::Arc;
use store::blocking;

/// Decoder versions kept in memory: the active one, and a few older ones that questions name.
const VERSIONS_KEPT: u64 = 4;

/// For each contract, the first block with an undecoded event.
type Firsts = HashMap<Address, Height>;

/// The reply has the contracts whose first undecoded event is in `span`, which is certified.
#[derive(Serialize, Deserialize)]
pub struct News {
    decoder: DecoderVersion,
    span: Span,
}

impl net::Call for News {
    const NAME: &'static str = "holdings.emitters";
    type Reply = Result<Firsts, HoldingsError>;
}

pub struct Emitters {
    gatherer: Arc<Gatherer>,
    versions: Cache<DecoderVersion, Arc<Version>>,
}

/// One decoder version's first blocks below some certified block. They never change, so the map only grows.
#[derive(Default)]
struct Version {
    known: Mutex<Known>,
    extending: Arc<tokio::sync::Mutex<()>>,
}

#[derive(Clone, Default)]
struct Known {
    end: Height,
    firsts: Arc<Firsts>,
}

/// For whom the list is wanted.
#[derive(Clone, Copy, PartialEq)]
enum Asker {
    Question,
    /// It is never passed on, since nodes may disagree for a moment on who the keeper is.
    OtherNode,
}

/// The contracts that had emitted undecoded events by one block.
#[derive(Clone)]
pub struct Emitted {
    certified: Arc<Firsts>,
    above_watermark: Arc<Firsts>,
    block: Height,
}

impl Emitted {
    pub fn by(&self, contract: &Address) -> bool {
        self.certified.get(contract).is_some_and(|&first| first <= self.block)
            || self.above_watermark.contains_key(contract)
    }
}

impl Emitters {
    pub fn new(gatherer: Arc<Gatherer>) -> Self {
        let versions = Cache::builder().eviction_policy(EvictionPolicy::lru()).max_capacity(VERSIONS_KEPT).build();
        Self { gatherer, versions }
    }

    pub async fn at(&self, as_of: &AsOf) -> Result<Emitted, HoldingsError> {
        let certified_end = as_of.view.log.watermark_end().min(as_of.block + 1);
        let (certified, above_watermark) = futures::try_join!(
            self.known_through(as_of.decoder, certified_end, Asker::Question),
            read(&self.gatherer, &as_of.view, as_of.decoder, Span::new(certified_end, as_of.block + 1)),
        )?;
        Ok(Emitted { certified, above_watermark: Arc::new(above_watermark), block: as_of.block })
    }

    pub async fn serve(&self, News { decoder, span }: News) -> Result<Firsts, HoldingsError> {
        let firsts = self.known_through(decoder, span.end, Asker::OtherNode).await?;
        let news = move || firsts.iter().filter(|(_, first)| span.contains(**first)).map(|(&a, &b)| (a, b)).collect();
        Ok(blocking(news).await)
    }

    /// Reads all of history's once after a restart, so that the first questions do not have to.
    pub async fn warm_up(&self) {
        let ledger = &self.gatherer.remote.ledger;
        let mut view = ledger.view();
        while view.chain.is_none() || ledger.vitals().incarnation().0 == 0 {
            view = ledger.view_after(view.revision).await;
        }
        if view.nodes.get(ledger.vitals().node()).is_some_and(|node| node.info.roles.query)
            && let Err(error) =
                self.known_through(view.decoders.active, view.log.watermark_end(), Asker::Question).await
        {
            tracing::debug!(%error, "the undecoded events are left to the first question");
        }
    }

    async fn known_through(
        &self,
        decoder: DecoderVersion,
        end: Height,
        asker: Asker,
    ) -> Result<Arc<Firsts>, HoldingsError> {
        let version = self.versions.get_with(decoder, Arc::default);
        let enough = || Some(version.known.lock().clone()).filter(|known| known.end >= end).map(|known| known.firsts);
        if let Some(firsts) = enough() {
            return Ok(firsts);
        }
        let extended = async {
            let turn = version.extending.clone().lock_owned().await;
            if let Some(firsts) = enough() {
                return Ok(firsts);
            }
            // It goes on if this question is given up, because others are waiting behind it.
            let extension = version.clone().extend(self.gatherer.clone(), decoder, end, asker);
            let task = tokio::spawn(async move { (extension.await, turn).0 });
            task.await.map_err(|error| HoldingsError::Unavailable(error.to_string()))?
        };
        let not_ready = |_| HoldingsError::NotReady(Name::Emitters.to_string());
        tokio::time::timeout(PATIENCE, extended).await.map_err(not_ready)?
    }
}

impl Version {
    /// The active version goes past `end` to the newest W, so that one turn serves every question that is waiting.
    async fn extend(
        self: Arc<Self>,
        gatherer: Arc<Gatherer>,
        decoder: DecoderVersion,
        end: Height,
        asker: Asker,
    ) -> Result<Arc<Firsts>, HoldingsError> {
        let view = keepers::view_for(&gatherer.remote, end, decoder).await?;
        let (Known { end: start, mut firsts }, is_active) =
            (self.known.lock().clone(), decoder == view.decoders.active);
        let span = Span::new(start, if is_active { view.log.watermark_end() } else { end });
        let keeper = keepers::choose(keepers::of_index(&view), 0, 0).filter(|_| asker == Asker::Question);
        let patience = if is_active { BRIEF_SILENCE } else { LONG_SILENCE };
        let local = read(&gatherer, &view, decoder, span).boxed();
        let mut news = gatherer.remote.call_or(keeper, || News { decoder, span }, patience, local).await?;
        let firsts = blocking(move || {
            news.retain(|contract, _| !firsts.contains_key(contract));
            if !news.is_empty() {
                Arc::make_mut(&mut firsts).extend(news);
            }
            firsts
        });
        let firsts = firsts.await;
        *self.known.lock() = Known { end: span.end, firsts: firsts.clone() };
        Ok(firsts)
    }
}

/// Every emitter in `span`, with its first block there.
async fn read(
    gatherer: &Arc<Gatherer>,
    view: &View,
    decoder: DecoderVersion,
    span: Span,
) -> Result<Firsts, HoldingsError> {
    if span.is_empty() {
        return Ok(Firsts::default());
    }
    let definition = gatherer.define(view, vec![Name::Emitters]).await?.remove(0);
    let pieces = gatherer.pieces(view, &definition, decoder, span, Detail::SUMS).await?;
    blocking(move || {
        let mut firsts = Firsts::default();
        section::merge(&pieces, |contract, postings| {
            firsts.extend(postings.iter().map(|posting| (contract, posting.source)).min());
        })?;
        Ok(firsts)
    })
    .await
}
