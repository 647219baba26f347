//! Everything that stays fixed while a statement, or a transaction, runs.

use crate::bound::{hash_and_time, time_of};
use crate::tables::holders::Holders;
use crate::{Ask, Bound, QueryError, Stamp};
use admission::{Budget, Held};
use ledger::{State, View};
use locator::Locator;
use segment::Decoder;
use sql::watermark::{Horizon, Stated};
use std::sync::Arc;
use store::Store;

/// One view of the ledger with its bound. It keeps the view's files on disk, so let go of it when idle.
#[derive(Clone)]
pub struct Snapshot {
    /// Each statement decides whether it is final.
    pub stamp: Stamp,
    pub(crate) ask: Ask,
    pub(crate) view: View,
    pub(crate) store: Arc<dyn Store>,
    pub(crate) locator: Option<Arc<Locator>>,
    pub(crate) accounts: Option<Arc<accounts::Reader>>,
    pub(crate) examine: Option<crate::Examine>,
    pub(crate) breaks: Option<crate::BreaksSource>,
    pub(crate) holders: Arc<Holders>,
    pub(crate) decoder: Arc<Decoder>,
    decoder_memory: Option<Arc<Held>>,
    /// Limits past this are refused. A provisional query has none.
    pub horizon: Option<Horizon>,
    /// Whether a table with no limit may have its blocks and times used in any way.
    pub so_far: bool,
    bound: Result<Bound, QueryError>,
}

impl Snapshot {
    pub(crate) async fn new(
        view: View,
        store: Arc<dyn Store>,
        config: &crate::Config,
        holders: Arc<Holders>,
        ask: Ask,
    ) -> Result<Self, QueryError> {
        let versions @ (.., decoder_version) = ask.versions(&view)?;
        let decoder = if decoder_version == view.decoders.active {
            Decoder::of(&view.decoders, decoder_version)
        } else {
            // It may have to be built again, behind those of others.
            let decoders = view.decoders.clone();
            store::blocking(move || Decoder::of(&decoders, decoder_version)).await
        };
        let decoder = decoder.map_err(QueryError::unavailable)?;
        let bound = Bound::resolve(view.clone(), &*store, ask).await;
        let stamp = match &bound {
            Ok(bound) => Stamp { is_final: false, ..bound.stamp() },
            Err(error) if ask.at.is_some() || ask.period.is_some() => return Err(error.clone()),
            // Gaps matter most when nothing is certified.
            Err(_) => Stamp::unbounded(&view, versions),
        };
        let mut horizon = None;
        if stamp.certified {
            let block = view.log.certified_end() - 1;
            let time = view.chain_kind.closed_through(time_of(&view, &*store, block).await?);
            // No later block is in a closed period, whatever its time.
            let time_falls = ask.period.is_none() && view.time_falls_at().is_some();
            let stated = match (ask.period, ask.at) {
                (Some(_), _) => Stated::Period,
                (None, Some(_)) => Stated::Bound,
                (None, None) => Stated::Nothing,
            };
            let bound = match stamp.block.filter(|&own| own < block) {
                Some(own) => Some((own, time_of(&view, &*store, own + 1).await?.saturating_sub(1))),
                None => None,
            };
            horizon = Some(Horizon { block, time, time_falls, bound, stated });
        }
        let (locator, examine, breaks) = (config.locator.clone(), config.examine.clone(), config.breaks.clone());
        Ok(Self {
            stamp,
            ask,
            view,
            store,
            locator,
            accounts: config.accounts.clone(),
            examine,
            breaks,
            holders,
            decoder,
            decoder_memory: None,
            horizon,
            so_far: ask.so_far,
            bound,
        })
    }

    /// Charges its reader for an earlier decoder, which the node may be keeping for it alone.
    pub(crate) fn charged(mut self, memory: &Budget) -> Result<Self, QueryError> {
        let is_earlier = self.decoder.version() != self.view.decoders.active;
        if let Some(reader) = self.ask.reader.filter(|_| is_earlier).and_then(|it| self.view.access.listed_holder(it)) {
            self.decoder_memory = Some(Arc::new(memory.account(&reader.name).try_hold(self.decoder.bytes())?));
        }
        Ok(self)
    }

    pub fn view(&self) -> &View {
        &self.view
    }

    /// Whether a later `view` still has its block. A fork may have replaced a provisional one.
    pub async fn stands_in(&self, view: &State) -> Result<bool, QueryError> {
        let Some(block) = self.stamp.block.filter(|_| !self.stamp.certified) else { return Ok(true) };
        Ok(block < view.log.linked_end()
            && Some(hash_and_time(view, &*self.store, block).await?.0) == self.stamp.block_hash)
    }

    /// Fails while no block can be answered for.
    pub fn bound(&self) -> Result<&Bound, QueryError> {
        self.bound.as_ref().map_err(Clone::clone)
    }
}
