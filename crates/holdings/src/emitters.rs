//! Which contracts have emitted undecoded events by a block, at the cost of one probe for each token of an answer.

use crate::definition::Name;
use crate::gather::{Gatherer, PATIENCE};
use crate::plan::Detail;
use crate::{AsOf, HoldingsError, section};
use corvid::{Address, Height, Span};
use foldhash::HashMap;
use ledger::{DecoderVersion, Ledger, View};
use moka::{policy::EvictionPolicy, sync::Cache};
use parking_lot::Mutex;
use std::sync::Arc;
use store::blocking;

/// Decoder versions kept in memory: the active one, and a few older ones that questions name.
const VERSIONS_KEPT: u64 = 4;

/// For each contract, the first block with an undecoded event.
type Firsts = HashMap<Address, Height>;

pub struct Emitters(Cache<DecoderVersion, Arc<Version>>);

/// One decoder version's first blocks below some certified block. They never change, so the map only grows.
#[derive(Default)]
struct Version {
    known: Mutex<Arc<Known>>,
    extending: tokio::sync::Mutex<()>,
}

#[derive(Default)]
struct Known {
    end: Height,
    firsts: Firsts,
}

/// The contracts that had emitted undecoded events by one block.
#[derive(Clone)]
pub struct Emitted {
    known: Arc<Known>,
    above_watermark: Arc<Firsts>,
    block: Height,
}

impl Emitted {
    pub fn by(&self, contract: &Address) -> bool {
        self.known.firsts.get(contract).is_some_and(|&first| first <= self.block)
            || self.above_watermark.contains_key(contract)
    }
}

impl Emitters {
    pub fn new() -> Self {
        Self(Cache::builder().eviction_policy(EvictionPolicy::lru()).max_capacity(VERSIONS_KEPT).build())
    }

    pub async fn at(&self, gatherer: &Arc<Gatherer>, as_of: &AsOf) -> Result<Emitted, HoldingsError> {
        let certified_end = as_of.view.log.watermark_end().min(as_of.block + 1);
        let known = self.known_through(gatherer, &as_of.view, as_of.decoder, certified_end).await?;
        let rest = Span::new(certified_end, as_of.block + 1);
        let above_watermark = Arc::new(firsts(gatherer, &as_of.view, as_of.decoder, rest).await?);
        Ok(Emitted { known, above_watermark, block: as_of.block })
    }

    /// Reads all of history's once after a restart, so that the first questions do not have to.
    pub async fn warm_up(&self, gatherer: &Arc<Gatherer>, ledger: &dyn Ledger) {
        let mut view = ledger.view();
        while view.chain.is_none() || ledger.vitals().incarnation().0 == 0 {
            view = ledger.view_after(view.revision).await;
        }
        if view.nodes.get(ledger.vitals().node()).is_some_and(|node| node.info.roles.query)
            && let Err(error) =
                self.known_through(gatherer, &view, view.decoders.active, view.log.watermark_end()).await
        {
            tracing::debug!(%error, "the undecoded events are left to the first question");
        }
    }

    async fn known_through(
        &self,
        gatherer: &Arc<Gatherer>,
        view: &View,
        decoder: DecoderVersion,
        end: Height,
    ) -> Result<Arc<Known>, HoldingsError> {
        let version = self.0.get_with(decoder, Arc::default);
        let enough = || Some(version.known.lock().clone()).filter(|known| known.end >= end);
        if let Some(known) = enough() {
            return Ok(known);
        }
        let turn = tokio::time::timeout(PATIENCE, version.extending.lock()).await;
        let _turn = turn.map_err(|_| HoldingsError::NotReady(Name::Emitters.to_string()))?;
        if let Some(known) = enough() {
            return Ok(known);
        }
        let old = version.known.lock().clone();
        let mut firsts = firsts(gatherer, view, decoder, Span::new(old.end, end)).await?;
        let known = blocking(move || {
            firsts.extend(&old.firsts);
            Arc::new(Known { end, firsts })
        });
        let known = known.await;
        *version.known.lock() = known.clone();
        Ok(known)
    }
}

async fn firsts(
    gatherer: &Arc<Gatherer>,
    view: &View,
    decoder: DecoderVersion,
    span: Span,
) -> Result<Firsts, HoldingsError> {
    if span.is_empty() {
        return Ok(Firsts::default());
    }
    let definition = gatherer.define(view, vec![Name::Emitters]).await.remove(0);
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
