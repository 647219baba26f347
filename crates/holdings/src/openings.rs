//! Net balances from block 0, remembered at the borders of rollups, so that a look-up adds only what came since one.

use crate::sheet::Sheet;
use crate::tokens::{Rules, Tokens};
use crate::{AsOf, HoldingsError, keepers};
use accounts::token_range::TokenRange;
use bytes::Bytes;
use corvid::{Height, Span};
use futures::FutureExt;
use futures::future::{BoxFuture, try_join_all};
use holdings_index::cpu::compute;
use holdings_index::definition::{Definition, Key, Name};
use holdings_index::gather::{Gatherer, Order};
use holdings_index::plan::Detail;
use holdings_index::posting::Share;
use holdings_index::section::{self, Excerpt};
use itertools::Itertools;
use ledger::{DecoderVersion, IndexGeneration, State, TokensVersion, View};
use serde::{Deserialize, Serialize};
use std::{hash::Hash, ops::Range, sync::Arc};
use store::{Cache, Patience, cache};

/// Balances are remembered at the borders of these levels of rollups. A higher one has too few rollups to matter.
const LEVELS_KEPT: Range<usize> = 0..3;

/// The same for what the index lacks. Each stage is a look-up in the locator, and few such subjects are asked for twice.
const LEVELS_KEPT_OF_SCANS: Range<usize> = 1..2;

/// How many borders of each level are tried, going back from a question's block, for remembered balances to start from.
const BORDERS_TRIED: usize = 4;

/// Within a rollup, a fund that is summed in shards is also remembered after every so many segments.
const SEGMENTS_PER_STOP: usize = 4;

/// The most segments after a rollup's border that have such stops. There are more only while rollups are owed.
const MOST_SEGMENTS_WITH_STOPS: usize = 256;

/// A fund has another keeper for each stretch of this many blocks, so that a busy one's history is shared out too.
const ERA_BLOCKS: u64 = 1 << 20;

/// What is summed: the certified blocks below `end`, without the postings that take effect only after `until`.
#[derive(Clone, Copy, PartialEq, Eq, Hash, Serialize, Deserialize)]
struct Cut {
    decoder: DecoderVersion,
    end: Height,
    until: Height,
    shard: TokenRange,
    /// No sum of an earlier one will do.
    generation: IndexGeneration,
}

impl Cut {
    /// The certified blocks below `end`.
    fn of(AsOf { view, decoder, block, .. }: &AsOf, shard: TokenRange, end: Height) -> Self {
        let end = end.min(view.log.watermark_end());
        Self { decoder: *decoder, end, until: *block, shard, generation: view.index_generation }
    }

    fn excerpt(self, section: Bytes) -> Excerpt {
        Excerpt { section, sources: Span::new(0, self.end) }
    }

    /// Whether files are kept for it. What has none is read from the events, whose holders do the remembering.
    fn is_indexed(self, view: &State, name: &Name) -> bool {
        name.is_indexed(view, self.decoder)
    }

    fn shards_per_keeper(self, view: &State) -> usize {
        self.shard.in_whole().div_ceil(keepers::of_index(view).len().max(1))
    }

    /// One that later questions can start from.
    fn at_border(self, end: Height) -> Self {
        Self { end, until: Height::MAX, ..self }
    }

    async fn net(self, excerpts: Vec<Vec<Excerpt>>) -> Result<Vec<Bytes>, HoldingsError> {
        // A copy has no spare capacity, so the cache's weights are true.
        let net = move |excerpts: &[Excerpt]| section::net(excerpts, Span::new(0, self.end), self.until);
        Ok(section::combine_each(excerpts, self.shard, move |excerpts| Ok(Bytes::copy_from_slice(&net(excerpts)?)))
            .await?)
    }

    async fn drafts(
        self,
        view: &State,
        tokens: TokensVersion,
        excerpts: Vec<Vec<Excerpt>>,
    ) -> Result<Vec<Sheet>, HoldingsError> {
        let rules = Rules::new(view, tokens, self.decoder)?;
        Ok(section::combine_each(excerpts, self.shard, move |excerpts| Sheet::draft(&rules, excerpts, self.until))
            .await?)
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

/// The reply has the draft of a sheet at the cut's last block for each name.
#[derive(Serialize, Deserialize)]
pub struct Draft(Net, TokensVersion);

impl net::Call for Draft {
    const NAME: &'static str = "holdings.draft";
    type Reply = Result<Vec<Sheet>, HoldingsError>;
}

/// A keeper remembers drafts, and the node that is asked what it made of them.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
enum Stage {
    Draft,
    Marked,
}

/// Certified blocks never change, so nothing here is stale for its generation of the index.
pub struct Openings {
    gatherer: Arc<Gatherer>,
    kept: Cache<(Key, Cut), Bytes>,
    sheets: Cache<(Key, (Cut, TokensVersion, Stage)), Sheet>,
}

impl Openings {
    pub fn new(gatherer: Arc<Gatherer>, cache_bytes: u64) -> Self {
        let kept = cache(cache_bytes / 2, |_, bytes: &Bytes| bytes.len());
        let sheets = cache(cache_bytes / 2, |_, sheet: &Sheet| sheet.weight());
        Self { gatherer, kept, sheets }
    }

    /// Each definition's balances at the bound. `tokens` is awaited while they are summed.
    pub async fn sheets(
        &self,
        as_of: &AsOf,
        definitions: &[Arc<Definition>],
        shard: TokenRange,
        tokens: impl Future<Output = Result<Tokens, HoldingsError>> + Send,
    ) -> Result<(Vec<Sheet>, Tokens), HoldingsError> {
        let (AsOf { view, block, tokens: version, .. }, tokens) = (as_of, tokens.boxed().shared());
        let cut = Cut::of(as_of, shard, block + 1);
        let marked = async |drafts: BoxFuture<'_, Result<Vec<Sheet>, HoldingsError>>| {
            let (drafts, tokens) = futures::try_join!(drafts, tokens.clone())?;
            let bytes = drafts.iter().map(Sheet::bytes).sum();
            let judged = Vec::from_iter(definitions.iter().map(|it| !it.has_zero_address(*block, *block)));
            let marked = drafts.into_iter().zip(judged).map(move |(draft, is_judged)| draft.marked(&tokens, is_judged));
            Ok(compute(bytes, shard, move || marked.collect()).await)
        };
        let sheets = if cut.end <= *block {
            let excerpts = self.excerpts(as_of, definitions, shard, block + 1);
            marked(async { cut.drafts(view, *version, excerpts.await?).await }.boxed()).await?
        } else {
            let here = async { cut.drafts(view, *version, self.certified(view, definitions, cut).await?).await };
            let drafts = self.ask_keeper(view, definitions, cut, |net| Draft(net, *version), here.boxed()).boxed();
            remembered(
                &self.sheets,
                definitions,
                (cut, *version, Stage::Marked),
                |it| it.weight() * shard.in_whole(),
                marked(drafts),
            )
            .await?
        };
        Ok((sheets, tokens.await?))
    }

    /// Each definition's excerpts for the blocks below `end`, with what is yet to take effect by the bound.
    ///
    /// They give right balances, but do not tell what came in from what went out.
    pub async fn excerpts(
        &self,
        as_of: &AsOf,
        definitions: &[Arc<Definition>],
        shard: TokenRange,
        end: Height,
    ) -> Result<Vec<Vec<Excerpt>>, HoldingsError> {
        let (view, cut) = (&as_of.view, Cut::of(as_of, shard, end));
        let here = async { cut.net(self.certified(view, definitions, cut).await?).await }.boxed();
        let certified = remembered(
            &self.kept,
            definitions,
            cut,
            |it| it.len() * shard.in_whole(),
            self.ask_keeper(view, definitions, cut, |net| net, here),
        );
        let provisional = self.gather(view, definitions, cut, Span::new(cut.end, end));
        let (certified, mut excerpts) = futures::try_join!(certified, provisional)?;
        excerpts.iter_mut().zip(certified).for_each(|(excerpts, section)| excerpts.push(cut.excerpt(section)));
        Ok(excerpts)
    }

    pub async fn serve_net(&self, net: Net) -> Result<Vec<Bytes>, HoldingsError> {
        let (cut, (view, definitions)) = (net.cut, self.resolve(net).await?);
        let work = async { cut.net(self.certified(&view, &definitions, cut).await?).await };
        remembered(&self.kept, &definitions, cut, |it| it.len() * cut.shards_per_keeper(&view), work).await
    }

    pub async fn serve_draft(&self, Draft(net, tokens): Draft) -> Result<Vec<Sheet>, HoldingsError> {
        let (cut, (view, definitions)) = (net.cut, self.resolve(net).await?);
        if view.tokens.version < tokens {
            return Err(store::Behind.into());
        }
        let work = async { cut.drafts(&view, tokens, self.certified(&view, &definitions, cut).await?).await };
        remembered(
            &self.sheets,
            &definitions,
            (cut, tokens, Stage::Draft),
            |it| it.weight() * cut.shards_per_keeper(&view),
            work,
        )
        .await
    }

    async fn resolve(&self, Net { names, cut }: Net) -> Result<(View, Vec<Arc<Definition>>), HoldingsError> {
        let view = keepers::view_for(&self.gatherer.remote, cut.end, cut.decoder, cut.generation).await?;
        self.gatherer.define(&view, names).await.map(|definitions| (view, definitions))
    }

    async fn ask_keeper<T, C: net::Call<Reply = Result<T, HoldingsError>>>(
        &self,
        view: &View,
        definitions: &[Arc<Definition>],
        cut: Cut,
        call: impl FnOnce(Net) -> C,
        here: BoxFuture<'_, C::Reply>,
    ) -> C::Reply {
        let names = || definitions.iter().map(|definition| &definition.name);
        let key = definitions.first().map_or(0, |definition| definition.key);
        let keepers = if names().all(|name| cut.is_indexed(view, name)) { keepers::of_index(view) } else { Vec::new() };
        let keeper = keepers::choose(keepers, key, (cut.end / ERA_BLOCKS, cut.shard));
        let call = || call(Net { names: names().cloned().collect(), cut });
        self.gatherer.remote.call_or(keeper, call, Patience::LookUp, here).await
    }

    /// Each definition's excerpts of the cut, gathered from this node.
    async fn certified(
        &self,
        view: &View,
        definitions: &[Arc<Definition>],
        cut: Cut,
    ) -> Result<Vec<Vec<Excerpt>>, HoldingsError> {
        match definitions {
            [only] => Ok(vec![self.by_stages(view, only, cut).await?]),
            _ => self.gather(view, definitions, cut, Span::new(0, cut.end)).await,
        }
    }

    /// Starts from the nearest balances that are remembered, and leaves those at each level's last border for others.
    async fn by_stages(&self, view: &View, only: &Arc<Definition>, cut: Cut) -> Result<Vec<Excerpt>, HoldingsError> {
        let kept = if cut.is_indexed(view, &only.name) { LEVELS_KEPT } else { LEVELS_KEPT_OF_SCANS };
        let levels = || kept.clone().map(|level| borders(view, level, cut.end));
        let recall = |end| Some(cut.at_border(end).excerpt(self.kept.get(&(only.key, cut.at_border(end)))?));
        let in_rollup = Span::new(borders(view, 0, cut.end).next().unwrap_or(0), cut.end);
        let fine = if cut.shard.in_whole() == 1 { Vec::new() } else { stops_in(view, in_rollup) };
        let tried = levels().flat_map(|borders| borders.take(BORDERS_TRIED)).chain(fine.iter().copied());
        let nearest = tried.sorted_unstable().rev().dedup();
        let mut excerpts: Vec<Excerpt> = nearest.filter_map(recall).take(1).collect();
        let start = excerpts.first().map_or(0, |excerpt| excerpt.sources.end);

        // The first question in a rollup does not pay for a stop there, since it may be the only one.
        let fine = fine.last().copied().filter(|_| start >= in_rollup.start);
        let last_borders = levels().filter_map(|mut it| it.next()).chain(fine).filter(|&border| border > start);
        let stops: Vec<Height> = last_borders.sorted_unstable().dedup().collect();
        let spans = [start].into_iter().chain(stops.iter().copied()).chain([cut.end]).tuple_windows();
        let stage = |(start, end)| self.gather(view, std::slice::from_ref(only), cut, Span::new(start, end));
        let stages: Vec<_> = spans.map(stage).collect();
        for (nth, stage) in try_join_all(stages).await?.into_iter().enumerate() {
            excerpts.extend(stage.into_iter().flatten());
            if let Some(border) = stops.get(nth).map(|&end| cut.at_border(end)) {
                let section = border.net(vec![excerpts]).await?.remove(0);
                if fits(&self.kept, section.len() * cut.shards_per_keeper(view)) {
                    self.kept.insert((only.key, border), section.clone());
                }
                excerpts = vec![border.excerpt(section)];
            }
        }
        Ok(excerpts)
    }

    async fn gather(
        &self,
        view: &View,
        definitions: &[Arc<Definition>],
        Cut { decoder, shard, .. }: Cut,
        span: Span,
    ) -> Result<Vec<Vec<Excerpt>>, HoldingsError> {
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

/// One definition is a look-up, and is kept. Many are a sweep, which would only evict those.
async fn remembered<K: Copy + Eq + Hash + Send + Sync + 'static, V: Clone + Send + Sync + 'static>(
    cache: &Cache<(Key, K), V>,
    definitions: &[Arc<Definition>],
    which: K,
    bytes_of_all_shards: impl FnOnce(&V) -> usize,
    work: impl Future<Output = Result<Vec<V>, HoldingsError>>,
) -> Result<Vec<V>, HoldingsError> {
    let [only] = definitions else { return work.await };
    if let Some(known) = cache.get(&(only.key, which)) {
        return Ok(vec![known]);
    }
    let made = work.await?;
    if fits(cache, bytes_of_all_shards(&made[0])) {
        cache.insert((only.key, which), made[0].clone());
    }
    Ok(made)
}

/// One answer of millions of rows must not evict everyone else's.
fn fits<K: Eq + Hash, V: Clone>(cache: &Cache<K, V>, bytes: usize) -> bool {
    bytes as u64 <= cache.capacity() / 2
}

fn stops_in(view: &State, span: Span) -> Vec<Height> {
    let starts = view.log.segments_in(span).take(MOST_SEGMENTS_WITH_STOPS).map(|segment| segment.span().start);
    starts.step_by(SEGMENTS_PER_STOP).skip(1).collect()
}

/// Where a level's rollups end, going back from `end`.
fn borders(view: &State, level: usize, end: Height) -> impl Iterator<Item = Height> {
    let ends = view.index.levels[level].range(..end).rev().map(|(_, rollup)| rollup.span.end);
    ends.filter(move |&border| border <= end)
}
