//! Net balances from block 0, remembered at the borders of folds, so that a look-up adds only what came since one.

use crate::{AsOf, HoldingsError, keepers};
use bytes::Bytes;
use corvid::{Height, Span};
use futures::{FutureExt, future::try_join_all};
use holdings_index::cache::weight;
use holdings_index::definition::{Definition, Key, Name};
use holdings_index::gather::{Gatherer, Order};
use holdings_index::plan::Detail;
use holdings_index::posting::Share;
use holdings_index::section::{self, Piece};
use holdings_index::shard::Shard;
use itertools::Itertools;
use ledger::{DecoderVersion, IndexEdition, State, View};
use moka::sync::Cache;
use serde::{Deserialize, Serialize};
use std::{ops::Range, sync::Arc};
use store::Patience;

/// Balances are remembered at the borders of these levels of folds. A higher one has too few folds to matter.
const LEVELS_KEPT: Range<usize> = 0..3;

/// The same for what the index lacks. Each stage is a look-up in the locator, and few such subjects are asked for twice.
const LEVELS_KEPT_OF_SCANS: Range<usize> = 1..2;

/// How many borders of each level are tried, going back from a question's block, for remembered balances to start from.
const BORDERS_TRIED: usize = 4;

/// A fund has another keeper for each stretch of this many blocks, so that a busy one's history is shared out too.
const ERA_BLOCKS: u64 = 1 << 20;

/// What is summed: the certified blocks below `end`, without the postings that take effect only after `until`.
#[derive(Clone, Copy, PartialEq, Eq, Hash, Serialize, Deserialize)]
struct Cut {
    decoder: DecoderVersion,
    end: Height,
    until: Height,
    shard: Shard,
    /// No sum of an earlier one will do.
    edition: IndexEdition,
}

impl Cut {
    fn piece(self, section: Bytes) -> Piece {
        Piece { section, sources: Span::new(0, self.end) }
    }

    /// Whether files are kept for it. What has none is read from the events, whose holders do the remembering.
    fn is_indexed(self, view: &State, name: &Name) -> bool {
        self.decoder == view.decoders.active && name.is_current(&view.funds)
    }

    /// One that later questions can start from.
    fn at_border(self, end: Height) -> Self {
        Self { end, until: Height::MAX, ..self }
    }

    async fn net(self, pieces: Vec<Vec<Piece>>) -> Result<Vec<Bytes>, HoldingsError> {
        // A copy has no spare capacity, so the cache's weights are true.
        let net = move |pieces: &[Piece]| section::net(pieces, Span::new(0, self.end), self.until);
        Ok(section::combine_each(pieces, move |pieces| Ok(Bytes::copy_from_slice(&net(pieces)?))).await?)
    }
}

/// The reply has a section of net balances for each name.
#[derive(Serialize, Deserialize)]
pub struct Net {
    names: Vec<Name>,
    cut: Cut,
}

impl net::Call for Net {
    const NAME: &'static str = "holdings.net";
    type Reply = Result<Vec<Bytes>, HoldingsError>;
}

pub struct Openings {
    gatherer: Arc<Gatherer>,
    /// Certified blocks never change, so nothing here is stale for its edition of the index.
    kept: Cache<(Key, Cut), Bytes>,
}

impl Openings {
    pub fn new(gatherer: Arc<Gatherer>, cache_bytes: u64) -> Self {
        Self { gatherer, kept: Cache::builder().max_capacity(cache_bytes).weigher(|_, bytes| weight(bytes)).build() }
    }

    /// Each definition's pieces for the blocks below `end`, with what is yet to take effect by the bound.
    ///
    /// They give right balances, but do not tell what came in from what went out.
    pub async fn pieces(
        &self,
        as_of: &AsOf,
        definitions: &[Arc<Definition>],
        shard: Shard,
        end: Height,
    ) -> Result<Vec<Vec<Piece>>, HoldingsError> {
        let AsOf { view, decoder, block, .. } = as_of;
        let cut = Cut {
            decoder: *decoder,
            end: end.min(view.log.watermark_end()),
            until: *block,
            shard,
            edition: view.index_edition,
        };
        let provisional = self.gather(view, definitions, cut, Span::new(cut.end, end));
        let (certified, mut pieces) = futures::try_join!(self.ask_keeper(view, definitions, cut), provisional)?;
        pieces.iter_mut().zip(certified).for_each(|(pieces, section)| pieces.push(cut.piece(section)));
        Ok(pieces)
    }

    pub async fn serve(&self, Net { names, cut }: Net) -> Result<Vec<Bytes>, HoldingsError> {
        let view = keepers::view_for(&self.gatherer.remote, cut.end, cut.decoder, cut.edition).await?;
        let definitions = self.gatherer.define(&view, names).await?;
        self.remembered(&definitions, cut, self.work_out(&view, &definitions, cut)).await
    }

    async fn ask_keeper(
        &self,
        view: &View,
        definitions: &[Arc<Definition>],
        cut: Cut,
    ) -> Result<Vec<Bytes>, HoldingsError> {
        let ask = async {
            let names = || definitions.iter().map(|definition| &definition.name);
            let key = definitions.first().map_or(0, |definition| definition.key);
            let keepers =
                if names().all(|name| cut.is_indexed(view, name)) { keepers::of_index(view) } else { Vec::new() };
            let keeper = keepers::choose(keepers, key, (cut.end / ERA_BLOCKS, cut.shard));
            let call = || Net { names: names().cloned().collect(), cut };
            self.gatherer
                .remote
                .call_or(keeper, call, Patience::LookUp, self.work_out(view, definitions, cut).boxed())
                .await
        };
        self.remembered(definitions, cut, ask).await
    }

    /// One definition is a look-up, and is kept. Many are a sweep, which would only evict those.
    async fn remembered(
        &self,
        definitions: &[Arc<Definition>],
        cut: Cut,
        work: impl Future<Output = Result<Vec<Bytes>, HoldingsError>>,
    ) -> Result<Vec<Bytes>, HoldingsError> {
        let [only] = definitions else { return work.await };
        if let Some(section) = self.kept.get(&(only.key, cut)) {
            return Ok(vec![section]);
        }
        let sections = work.await?;
        self.kept.insert((only.key, cut), sections[0].clone());
        Ok(sections)
    }

    async fn work_out(
        &self,
        view: &View,
        definitions: &[Arc<Definition>],
        cut: Cut,
    ) -> Result<Vec<Bytes>, HoldingsError> {
        let pieces = match definitions {
            [only] => vec![self.by_stages(view, only, cut).await?],
            _ => self.gather(view, definitions, cut, Span::new(0, cut.end)).await?,
        };
        cut.net(pieces).await
    }

    /// Starts from the nearest balances that are remembered, and leaves those at each level's last border for others.
    async fn by_stages(&self, view: &View, only: &Arc<Definition>, cut: Cut) -> Result<Vec<Piece>, HoldingsError> {
        let kept = if cut.is_indexed(view, &only.name) { LEVELS_KEPT } else { LEVELS_KEPT_OF_SCANS };
        let levels = || kept.clone().map(|level| borders(view, level, cut.end));
        let recall = |end| Some(cut.at_border(end).piece(self.kept.get(&(only.key, cut.at_border(end)))?));
        let nearest = levels().flat_map(|borders| borders.take(BORDERS_TRIED)).sorted_unstable().rev().dedup();
        let mut pieces: Vec<Piece> = nearest.filter_map(recall).take(1).collect();
        let start = pieces.first().map_or(0, |piece| piece.sources.end);

        let last_borders = levels().filter_map(|mut borders| borders.next()).filter(|&border| border > start);
        let stops: Vec<Height> = last_borders.sorted_unstable().dedup().collect();
        let spans = [start].into_iter().chain(stops.iter().copied()).chain([cut.end]).tuple_windows();
        let stage = |(start, end)| self.gather(view, std::slice::from_ref(only), cut, Span::new(start, end));
        let stages: Vec<_> = spans.map(stage).collect();
        for (nth, stage) in try_join_all(stages).await?.into_iter().enumerate() {
            pieces.extend(stage.into_iter().flatten());
            if let Some(border) = stops.get(nth).map(|&end| cut.at_border(end)) {
                let section = border.net(vec![pieces]).await?.remove(0);
                self.kept.insert((only.key, border), section.clone());
                pieces = vec![border.piece(section)];
            }
        }
        Ok(pieces)
    }

    async fn gather(
        &self,
        view: &View,
        definitions: &[Arc<Definition>],
        Cut { decoder, shard, .. }: Cut,
        span: Span,
    ) -> Result<Vec<Vec<Piece>>, HoldingsError> {
        let order = Order {
            view: view.clone(),
            definitions: definitions.to_vec(),
            decoder,
            span,
            detail: Detail::Net,
            shard,
            share: Share::All,
        };
        self.gatherer.for_question(order).boxed().await
    }
}

/// Where a level's folds end, going back from `end`.
fn borders(view: &State, level: usize, end: Height) -> impl Iterator<Item = Height> {
    let ends = view.index.levels[level].range(..end).rev().map(|(_, fold)| fold.span.end);
    ends.filter(move |&border| border <= end)
}
