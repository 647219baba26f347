//! Which contracts are tokens by a block, and which have emitted events that mark an answer, at a probe for each.
//!
//! Every file lists its emitters, and most are not new. So in a large cluster a keeper reads each shard of the lists, and
//! tells the nodes that take questions only the news.

use crate::{AsOf, HoldingsError, keepers};
use corvid::{Address, Height, Span};
use futures::future::{self, BoxFuture, FutureExt, Shared};
use futures::{StreamExt, TryFutureExt, TryStreamExt, stream};
use holdings_index::definition::{EMITTER_SHARDS, Name};
use holdings_index::first_blocks::{Emitter, Fact, FirstBlocks};
use holdings_index::gather::{Gatherer, Order, PATIENCE};
use holdings_index::plan::{self, Detail};
use holdings_index::posting::Share;

use holdings_index::shard::Shard;
use itertools::Itertools;
use ledger::{DecoderVersion, IndexGeneration, Node, State, View};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use std::{collections::VecDeque, convert::Infallible, ops::Range, sync::Arc, time::Duration};
use store::{Cache, Patience, blocking};
use tokio::task::JoinError;

/// Lists kept in memory: that of tokens, and those of the active decoder, the next, and a few that questions name. Each
/// may be there whole and in shards.
const LISTS_KEPT: u64 = 6 * (1 + EMITTER_SHARDS as u64);
/// A list grows while it is kept, so all weigh the same.
const LIST_WEIGHT: usize = 64 << 10;

/// A list is read a rollup of this level at a time, or a higher one, so that memory does not follow the length of history.
const LEVEL_READ: usize = 1;
const READS_AT_ONCE: usize = 3;

/// A keeper is given as long for more segments than this as for a scan. When a whole cluster starts, every node asks it at
/// once, and each that gave up would read the same files itself.
const MANY_SEGMENTS: usize = 64;

/// Facts that are added to a list together.
const FACTS_AT_ONCE: usize = 1 << 16;

/// The most news that is kept at hand for other nodes. Older news costs a pass over the list.
const RECENT_FACTS: usize = 1 << 18;
const RECENT_READS: usize = 256;

/// A list of emitters, or one shard of it.
#[derive(Clone, Copy, PartialEq, Eq, Hash, Serialize, Deserialize)]
struct List {
    /// For undecoded events. Without one, it lists tokens and irregular events, which no ABI changes.
    decoder: Option<DecoderVersion>,
    shard: Option<u8>,
}

impl List {
    fn whole(decoder: Option<DecoderVersion>) -> Self {
        Self { decoder, shard: None }
    }

    fn shard_numbers(self) -> Range<u8> {
        self.shard.map_or(0..EMITTER_SHARDS, |shard| shard..shard + 1)
    }

    fn shards(self) -> impl Iterator<Item = Self> {
        self.shard_numbers().map(move |shard| Self { shard: Some(shard), ..self })
    }

    /// That of its first shard.
    fn name(self) -> Name {
        self.decoder.map_or(Name::Emitters as fn(u8) -> Name, |_| Name::UndecodedEmitters)(self.shard.unwrap_or(0))
    }

    fn decoder(self, view: &State) -> DecoderVersion {
        self.decoder.unwrap_or(view.decoders.active)
    }

    /// A small cluster has none.
    fn keeper(self, view: &State) -> Option<&Node> {
        keepers::choose(keepers::of_index(view), self.decoder.is_some().into(), self.shard)
    }
}

/// The reply has at least the facts whose first block is in `span`, which is certified.
#[derive(Serialize, Deserialize)]
pub struct News {
    list: List,
    span: Span,
    generation: IndexGeneration,
}

impl net::Call for News {
    const NAME: &'static str = "holdings.emitters";
    type Reply = Result<Vec<Fact>, HoldingsError>;
}

pub struct Emitters {
    gatherer: Arc<Gatherer>,
    lists: Cache<(List, IndexGeneration), Arc<Known>>,
}

/// One list's first blocks below some certified block. They never change within a generation of the index.
#[derive(Default)]
struct Known {
    firsts: FirstBlocks,
    progress: Mutex<Progress>,
    /// Held by the one question that reads by itself, after an extension has failed them all.
    reading_alone: tokio::sync::Mutex<()>,
}

#[derive(Default)]
struct Progress {
    /// Every fact from below this block is known.
    end: Height,
    /// The same for each shard, where an extension has got further. One that fails is taken up from there.
    shard_ends: [Height; EMITTER_SHARDS as usize],
    /// The last extension that is under way, and the block that it goes up to. Each ends after the one before.
    extending: Option<(Height, Extension)>,
    /// What the last reads added. Every known fact from `recent_from` on is among it.
    recent: VecDeque<Vec<Fact>>,
    recent_from: Height,
}

type Extension = Shared<BoxFuture<'static, Result<(), HoldingsError>>>;

/// Whether the keeper may be asked. A call from another node is not passed on, since nodes may disagree on who that is.
#[derive(Clone, Copy, PartialEq)]
enum Route {
    Keeper,
    Files,
}

/// What contracts had emitted by one block.
#[derive(Clone)]
pub struct Emitted {
    decoder: DecoderVersion,
    /// They may reach further than `certified_end`, and there be of another branch than the question's.
    tokens: Arc<Known>,
    undecoded: Arc<Known>,
    certified_end: Height,
    above_watermark: Option<Arc<Known>>,
}

impl Emitted {
    /// Gives a contract's place with the first block of each kind but undecoded, and perhaps a later one too.
    #[inline]
    pub fn each(&self, contracts: &[Address], each: impl FnMut(usize, Fact)) {
        self.facts(&self.tokens, &contracts.iter().map(Emitter::new).collect_vec(), each);
    }

    /// Gives the place of each contract that has emitted an undecoded event, perhaps twice.
    #[inline]
    pub fn each_undecoded(&self, contracts: &[Address], mut each: impl FnMut(usize)) {
        let emitters = contracts.iter().map(|contract| Emitter::under(self.decoder, contract)).collect_vec();
        self.facts(&self.undecoded, &emitters, |nth, _| each(nth));
    }

    #[inline]
    fn facts(&self, certified: &Known, emitters: &[Emitter], mut each: impl FnMut(usize, Fact)) {
        certified.firsts.of(emitters, |nth, fact| {
            if fact.block() < self.certified_end {
                each(nth, fact);
            }
        });
        if let Some(provisional) = &self.above_watermark {
            provisional.firsts.of(emitters, each);
        }
    }
}

impl Emitters {
    pub fn new(gatherer: Arc<Gatherer>) -> Self {
        let lists = store::cache(LISTS_KEPT * LIST_WEIGHT as u64, |_, _| LIST_WEIGHT);
        Self { gatherer, lists }
    }

    pub async fn at(&self, as_of: &AsOf) -> Result<Emitted, HoldingsError> {
        let AsOf { view, decoder, block, .. } = as_of;
        let certified_end = view.log.watermark_end().min(block + 1);
        let provisional = Span::new(certified_end, block + 1);
        let above_watermark = (!provisional.is_empty()).then(Arc::<Known>::default);
        let list = async |list| {
            let certified =
                in_time(list, self.known_through(list, view.index_generation, certified_end, Route::Keeper));
            let above = above_watermark.as_ref().map(|known| self.reader(view, list, known).read(provisional).boxed());
            Ok::<_, HoldingsError>(future::try_join(certified, future::try_join_all(above)).await?.0)
        };
        let (tokens, undecoded) = futures::try_join!(list(List::whole(None)), list(List::whole(Some(*decoder))))?;
        Ok(Emitted { decoder: *decoder, tokens, undecoded, certified_end, above_watermark })
    }

    pub async fn serve(&self, News { list, span, generation }: News) -> Result<Vec<Fact>, HoldingsError> {
        let view = self.view_for(list, generation, span.end).await?;
        // A new keeper does not make the caller wait while it reads all of history.
        let known = if self.known(&view, list).progress.lock().end < span.start {
            let part = Arc::default();
            self.reader(&view, list, &part).read(span).await?;
            part
        } else {
            let known = self.known_through(list, generation, span.end, Route::Files);
            if is_long(&view, span) { known.await? } else { in_time(list, known).await? }
        };
        Ok(blocking(move || known.first_in(span)).await)
    }

    /// Reads what the index lists as soon as it does, so that no question has to: after a restart, as W moves, and
    /// before a new decoder takes over.
    pub async fn follow(&self, interval: Duration) {
        let ledger = &self.gatherer.remote.ledger;
        let mut view = ledger.view();
        while view.chain.is_none() || ledger.vitals().incarnation().0 == 0 {
            view = ledger.view_after(view.revision).await;
        }
        drop(view);
        loop {
            self.catch_up(ledger.view()).await;
            tokio::time::sleep(interval).await;
        }
    }

    async fn catch_up(&self, view: View) {
        let here = self.gatherer.remote.here();
        let wholes = [None].into_iter().chain(view.decoders.wanted().into_iter().map(Some)).map(List::whole);
        let is_kept = |list: &List| list.keeper(&view).is_some_and(|node| node.info.name == *here);
        let kept = wholes.clone().flat_map(List::shards).filter(is_kept);
        let asked = wholes.filter(|_| view.nodes.get(here).is_some_and(|node| node.info.roles.query));
        let read = |list: List| {
            let (known, decoder) = (self.known(&view, list), list.decoder(&view));
            let rest = Span::new(known.progress.lock().end, view.log.watermark_end());
            let end = plan::indexed_end(&view, list.name(), decoder, rest);
            let route =
                if list.shard.is_none() && decoder == view.decoders.active { Route::Keeper } else { Route::Files };
            self.reader(&view, list, &known).reach(end, end, route)
        };
        let reads: Vec<_> = kept.chain(asked).map(read).collect();
        if let Err(error) = future::try_join_all(reads).await {
            tracing::debug!(%error, "the list of emitters is left to the next question");
        }
    }

    fn known(&self, view: &State, list: List) -> Arc<Known> {
        let Ok(known) =
            self.lists.get_or_insert_with(&(list, view.index_generation), || Ok::<_, Infallible>(Arc::default()));
        known
    }

    fn reader(&self, view: &View, list: List, known: &Arc<Known>) -> Reader {
        Reader { gatherer: self.gatherer.clone(), view: view.clone(), list, known: known.clone() }
    }

    async fn view_for(&self, list: List, generation: IndexGeneration, end: Height) -> Result<View, HoldingsError> {
        keepers::view_for(&self.gatherer.remote, end, list.decoder.unwrap_or_default(), generation).await
    }

    async fn known_through(
        &self,
        list: List,
        generation: IndexGeneration,
        end: Height,
        route: Route,
    ) -> Result<Arc<Known>, HoldingsError> {
        let view = self.view_for(list, generation, end).await?;
        let known = self.known(&view, list);
        if end <= known.progress.lock().end {
            return Ok(known);
        }
        // Going on to W spares the questions that follow. An older version is scanned, so it goes no further than asked.
        let furthest = if list.decoder(&view) == view.decoders.active { view.log.watermark_end() } else { end };
        let reader = self.reader(&view, list, &known);
        match reader.clone().reach(end, furthest, route).await {
            // What could not be read may lie above `end`.
            Err(HoldingsError::Unavailable(_)) => reader.reach_alone(end).await?,
            result => result?,
        }
        Ok(known)
    }
}

async fn in_time<T>(list: List, read: impl Future<Output = Result<T, HoldingsError>>) -> Result<T, HoldingsError> {
    tokio::time::timeout(PATIENCE, read).await.map_err(|_| HoldingsError::NotReady(list.name().to_string()))?
}

fn is_long(view: &State, span: Span) -> bool {
    view.log.segments_in(span).nth(MANY_SEGMENTS).is_some()
}

impl Progress {
    /// What is left to read of `span` for some shard of `list`.
    fn rest(&self, list: List, span: Span) -> Span {
        let ends = list.shard_numbers().map(|shard| self.shard_ends[usize::from(shard)].max(self.end));
        Span::new(ends.fold(span.end, Height::min).max(span.start), span.end)
    }

    /// Notes that the facts of `span` have been added. That counts only for a shard that has all earlier ones.
    fn note(&mut self, list: List, span: Span) {
        for shard in list.shard_numbers() {
            let end = &mut self.shard_ends[usize::from(shard)];
            if span.start <= self.end.max(*end) {
                *end = span.end.max(*end);
            }
        }
    }
}

impl Known {
    /// Pure CPU.
    fn add(&self, facts: &[Fact]) {
        let news = self.firsts.note(facts);
        let mut progress = self.progress.lock();
        progress.recent.extend((!news.is_empty()).then_some(news));
        while progress.recent.len() > RECENT_READS || progress.recent.iter().map(Vec::len).sum::<usize>() > RECENT_FACTS
        {
            let forgotten = progress.recent.pop_front().into_iter().flatten();
            progress.recent_from = forgotten.fold(progress.recent_from, |from, fact| from.max(fact.block() + 1));
        }
    }

    /// At least the known facts whose first block is in `span`. Pure CPU.
    fn first_in(&self, span: Span) -> Vec<Fact> {
        let (progress, is_wanted) = (self.progress.lock(), |fact: Fact| span.contains(fact.block()));
        if progress.recent_from <= span.start {
            return progress.recent.iter().flatten().copied().filter(|&fact| is_wanted(fact)).collect();
        }
        drop(progress);
        self.firsts.all(is_wanted)
    }

    /// A failure ends the extensions behind it too, so the next question starts again from what is known.
    fn finish(&self, end: Height, is_done: bool) {
        let progress = &mut *self.progress.lock();
        if is_done {
            progress.end = progress.end.max(end);
        }
        progress.extending.take_if(|(last_end, _)| !is_done || *last_end <= progress.end);
    }
}

/// Adds to what is known of one list.
#[derive(Clone)]
struct Reader {
    gatherer: Arc<Gatherer>,
    view: View,
    list: List,
    known: Arc<Known>,
}

impl Reader {
    /// Reads the blocks below `end` that are not known, and no others, whoever else is reading them.
    async fn reach_alone(self, end: Height) -> Result<(), HoldingsError> {
        let known = self.known.clone();
        let _turn = known.reading_alone.lock().await;
        self.learn(Span::new(0, end), Route::Files).await?;
        known.finish(end, true);
        Ok(())
    }

    /// If nobody is reading some of the blocks below `end`, starts to read on to `furthest`. It does not wait for earlier
    /// reads to end, because during backfill nearly every question at W finds one under way.
    fn reach(self, end: Height, furthest: Height, route: Route) -> BoxFuture<'static, Result<(), HoldingsError>> {
        let known = self.known.clone();
        let mut progress = known.progress.lock();
        let (start, before) = match &progress.extending {
            Some((start, extension)) if progress.end < end => (*start, extension.clone().boxed()),
            _ => (progress.end, future::ok(()).boxed()),
        };
        if end <= start {
            return before;
        }
        // In a task, since it must go on if this question is given up.
        let task = tokio::spawn(async move {
            let result = futures::try_join!(before, self.learn(Span::new(start, furthest), route)).map(drop);
            self.known.finish(furthest, result.is_ok());
            result
        });
        let ended = |task: Result<_, JoinError>| task.map_err(|error| HoldingsError::Unavailable(error.to_string()))?;
        progress.extending.insert((furthest, task.map(ended).boxed().shared())).1.clone().boxed()
    }

    fn rest(&self, span: Span) -> Span {
        self.known.progress.lock().rest(self.list, span)
    }

    async fn learn(&self, span: Span, route: Route) -> Result<(), HoldingsError> {
        if route == Route::Files || self.list.keeper(&self.view).is_none() {
            return self.clone().read(self.rest(span)).await;
        }
        let shards = self.list.shards().map(|list| Self { list, ..self.clone() }.ask_keeper(span).boxed());
        // One that fails does not end the others.
        future::join_all(shards.collect_vec()).await.into_iter().collect()
    }

    async fn ask_keeper(self, span: Span) -> Result<(), HoldingsError> {
        let (Self { gatherer, view, list, .. }, span) = (&self, self.rest(span));
        if span.is_empty() {
            return Ok(());
        }
        let is_look_up = list.decoder(view) == view.decoders.active && !is_long(view, span);
        let patience = if is_look_up { Patience::LookUp } else { Patience::Scan };
        let here = async { self.clone().read(span).await.map(|()| Vec::new()) }.boxed();
        let call = || News { list: *list, span, generation: view.index_generation };
        let (news, known) =
            (gatherer.remote.call_or(list.keeper(view), call, patience, here).await?, self.known.clone());
        if !news.is_empty() {
            blocking(move || known.add(&news)).await;
        }
        self.known.progress.lock().note(*list, span);
        Ok(())
    }

    /// Adds the facts that the index lists for `span`.
    async fn read(self, span: Span) -> Result<(), HoldingsError> {
        let levels = &self.view.index.levels;
        let end_of_widest = |&block: &Height| {
            let rollups = levels[LEVEL_READ..].iter().rev().filter_map(|rollups| rollups.get_next(&block));
            let first = rollups.filter(|(_, rollup)| rollup.span.end <= span.end).min_by_key(|&(&start, _)| start);
            (block < span.end).then(|| first.map_or(span.end, |(_, rollup)| rollup.span.end))
        };
        let parts = std::iter::successors(Some(span.start), end_of_widest).tuple_windows();
        let read = |part| self.read_part(part).map_ok(move |()| part).boxed();
        let reads = parts.map(|(start, end)| read(Span::new(start, end))).collect_vec();
        let note = |part| self.known.progress.lock().note(self.list, part);
        stream::iter(reads).buffered(READS_AT_ONCE).map_ok(note).try_collect().await
    }

    async fn read_part(&self, span: Span) -> Result<(), HoldingsError> {
        let (Self { gatherer, view, list, .. }, known) = (self, self.known.clone());
        let definitions = gatherer.define(view, list.shards().map(List::name).collect()).await?;
        let (decoder, detail) = (list.decoder(view), Detail::SUMS);
        let order =
            Order { view: view.clone(), definitions, decoder, span, detail, shard: Shard::ALL, share: Share::All };
        let shards = gatherer.for_question(order).await?;
        blocking(move || {
            for excerpts in shards {
                Fact::all_in(decoder, &excerpts)?.chunks(FACTS_AT_ONCE).for_each(|facts| known.add(facts));
            }
            Ok(())
        })
        .await
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_shard_is_taken_up_where_its_unbroken_reads_end() {
        let (whole, mut progress) = (List::whole(None), Progress { end: 10, ..Progress::default() });
        let [one, other] = [0, 1].map(|shard| List { shard: Some(shard), ..whole });
        let starts = |progress: &Progress| [one, other, whole].map(|list| progress.rest(list, Span::new(0, 50)).start);
        progress.note(one, Span::new(10, 30));
        progress.note(other, Span::new(11, 40));
        assert_eq!(starts(&progress), [30, 10, 10]);
        progress.note(whole, Span::new(10, 20));
        progress.note(whole, Span::new(30, 60));
        assert_eq!(starts(&progress), [50, 20, 20]);
    }
}
