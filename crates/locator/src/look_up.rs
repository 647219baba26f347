//! Finds the blocks that may have some keys. A key's shards of all runs are on the same stores, so it takes one call.

use crate::format::{Entry, Layout, key_of, page_of};
use crate::read::{READS_AT_ONCE, Shard, by_shard};
use crate::{Error, Locator, Spans, overlap};
use corvid::Span;
use futures::{FutureExt, StreamExt, TryStreamExt, future::BoxFuture, stream};
use itertools::Itertools;
use ledger::{File, Segment, State, View};
use ledger::{locator::Run, runs::RunId};
use segment::Key;
use serde::{Deserialize, Serialize};
use std::sync::Arc;
use store::{Cache, Patience, RemoteTask};
use tokio::runtime::Handle;
use tokio::task::JoinSet;

/// A run's blocks are scanned if the keys are on more than one page in this many.
const DENSE: u32 = 5;

/// So few hits are taken one by one, and so few keys are probed, however small the run.
const FEW: usize = 256;

/// A few keys are sought in all runs if their blocks reach more than this. It takes about as many calls, and the parts
/// of one question then share an answer.
const FEW_RUNS: usize = 16;

/// Each round of a look-up tries this many times the keys of the last, so that little is read for keys that are everywhere.
const ROUND_GROWTH: usize = 4;

/// A call that seeks more rows than this, as a new fund's does in many runs, gives way to look-ups. So many run at once.
const LONG_PROBE_ROWS: usize = 1024;
pub(crate) const LONG_PROBES_AT_ONCE: usize = 16;

/// The blocks that may have any of some keys. No other block has one.
#[derive(Clone, Debug, PartialEq)]
pub struct Located {
    /// In order, and not touching. One may cross the border of a segment.
    pub spans: Vec<Span>,
    /// How many of those blocks are there only because no run could rule them out: they are not covered, their run
    /// cannot be read, or the keys are on so many of its pages that a scan is cheaper.
    pub scanned_blocks: u64,
}

impl Located {
    /// Each stored segment that has some of the blocks, with those, in order.
    pub fn by_segment<'a>(&self, view: &'a State) -> Vec<(&'a Arc<Segment>, Vec<Span>)> {
        let mut found = Vec::<(&Arc<Segment>, Vec<Span>)>::new();
        for &span in &self.spans {
            for segment in view.log.segments_in(span) {
                match found.last_mut().filter(|(last, _)| Arc::ptr_eq(last, segment)) {
                    Some((_, spans)) => spans.push(overlap(span, segment.span())),
                    None => found.push((segment, vec![overlap(span, segment.span())])),
                }
            }
        }
        found
    }
}

/// Runs never change, so the same question always has the same answer.
#[derive(Clone, PartialEq, Eq, Hash)]
pub(crate) struct Question {
    keys: Arc<[Entry]>,
    runs: Arc<[RunId]>,
}

#[derive(Default)]
pub(crate) struct Found {
    pages: Spans,
    to_scan: Vec<RunId>,
}

pub(crate) type Answers = Cache<Question, Arc<Found>>;

pub(crate) fn answers(bytes: u64) -> Answers {
    store::cache(bytes, |Question { keys, runs }, found| {
        size_of_val(&**keys) + 2 * size_of_val(&**runs) + size_of_val(&*found.pages.0)
    })
}

/// A shard, under its run's number in the question.
type Item = (usize, RunId, Layout);

/// The reply has what was found in each shard, or `None` where that is too much.
#[derive(Serialize, Deserialize)]
pub(crate) struct Probe {
    /// In order.
    keys: Vec<Entry>,
    shards: Vec<Item>,
}

/// The blocks of the pages that were found.
type Hits = Vec<Span>;

type Probed = Result<Vec<(usize, Option<Hits>)>, Error>;

impl net::Call for Probe {
    const NAME: &'static str = "locator.probe";
    type Reply = Probed;
}

struct Probing<'a> {
    locator: &'a Arc<Locator>,
    view: &'a View,
    keys: &'a [Entry],
}

impl RemoteTask for Probing<'_> {
    type Item = Item;
    type Result = (usize, Option<Hits>);
    type Error = Error;
    type Call = Probe;

    fn file<'a>(&'a self, (_, run, layout): &'a Item) -> Option<(&'a File, usize)> {
        Some((Shard::of(self.view, self.view.locator.by_id.get(run)?, layout.shard).ok()?.file, 0))
    }

    fn fewest_calls(&self) -> Option<u64> {
        self.keys.first().copied()
    }

    fn patience(&self) -> Patience {
        Patience::LookUp
    }

    fn call(&self, shards: Vec<Item>) -> Probe {
        let keys = shards.iter().flat_map(|&(.., layout)| layout.own(self.keys)).copied();
        Probe { keys: keys.sorted().dedup().collect(), shards }
    }

    fn here(&self, shards: Vec<Item>) -> BoxFuture<'_, Probed> {
        self.locator.probe(self.view, self.call(shards)).boxed()
    }
}

fn most_hits(pages: u32) -> usize {
    FEW.max((pages / DENSE) as usize)
}

/// Probing for a key costs about as much as reading a page.
fn is_worth_probing(run: &Run, keys: usize, span: Span) -> bool {
    let blocks = |span| run.cover_in(span).iter().map(|&it| overlap(it, span).len()).sum::<u64>();
    let pages = || u128::from(run.shape.pages) * u128::from(blocks(span)) / u128::from(blocks(Span::new(0, u64::MAX)));
    keys <= FEW || keys as u128 <= pages()
}

impl Locator {
    /// The blocks of `span` that may have any of `keys`. It may be called on any runtime.
    pub async fn locate(self: &Arc<Self>, view: &View, keys: &[Key], span: Span) -> Located {
        let mut keys: Vec<Entry> = keys.iter().map(|key| key_of(key.fingerprint())).collect();
        keys.sort_unstable();
        keys.dedup();
        if keys.is_empty() {
            return Located { spans: Vec::new(), scanned_blocks: 0 };
        }
        let runs = &view.locator.by_id;
        let is_wide = keys.len() <= FEW && runs.values().filter(|it| !it.cover_in(span).is_empty()).count() > FEW_RUNS;
        let reached = runs.iter().filter(|(_, run)| is_wide || !run.cover_in(span).is_empty()).map(|(&id, _)| id);
        let (probed, skipped): (Vec<RunId>, _) = reached.partition(|id| is_worth_probing(&runs[id], keys.len(), span));
        let found = self.shared(view, Question { keys: keys.into(), runs: probed.into() }).await;
        let covers = skipped.iter().chain(&found.to_scan).flat_map(|id| runs[id].cover_in(span));
        let mut spans: Vec<Span> = covers.map(|&it| overlap(it, span)).chain(view.locator.uncovered(span)).collect();
        let scanned_blocks = spans.iter().map(|it| it.len()).sum();
        spans.extend(found.pages.within(span));
        Located { spans: Spans::union(spans).0, scanned_blocks }
    }

    /// Equal questions are answered once. An answer that a failure made wider is not kept.
    async fn shared(self: &Arc<Self>, view: &View, question: Question) -> Arc<Found> {
        let finding = async {
            if Handle::try_current().is_ok_and(|current| current.id() == self.home.id()) {
                return self.find(view, &question).boxed().await;
            }
            let (mut task, locator, view, asked) = (JoinSet::new(), self.clone(), view.clone(), question.clone());
            task.spawn_on(async move { locator.find(&view, &asked).await }, &self.home);
            let cut_short = || Err(Arc::new(Found { to_scan: question.runs.to_vec(), ..Found::default() }));
            task.join_next().await.and_then(Result::ok).unwrap_or_else(cut_short)
        };
        if question.runs.is_empty() {
            return Arc::default();
        }
        self.answers.get_or_insert_async(&question, finding).await.unwrap_or_else(|widened| widened)
    }

    async fn find(
        self: &Arc<Self>,
        view: &View,
        Question { keys, runs: ids }: &Question,
    ) -> Result<Arc<Found>, Arc<Found>> {
        let runs: Vec<&Run> = ids.iter().map(|id| &*view.locator.by_id[id]).collect();
        let mut hits: Vec<Result<Option<Hits>, Error>> = vec![Ok(Some(Hits::default())); runs.len()];
        let (mut rest, mut count) = (&keys[..], FEW);
        while let Some(keys) = rest.split_off(..count.min(rest.len())).filter(|keys| !keys.is_empty()) {
            self.probe_runs(view, &runs, keys, &mut hits).await;
            count *= ROUND_GROWTH;
        }
        let (mut pages, mut to_scan, mut failure) = (Vec::new(), Vec::new(), None);
        for (id, spans) in ids.iter().zip(hits) {
            match spans {
                Ok(Some(spans)) => pages.extend(spans),
                unnamed => {
                    to_scan.push(*id);
                    failure = failure.or(unnamed.err());
                }
            }
        }
        let found = Arc::new(Found { pages: Spans::union(pages), to_scan });
        let Some(error) = failure else { return Ok(found) };
        tracing::debug!(%error, "a run of the locator was not read, and its blocks are scanned");
        Err(found)
    }

    /// Adds to the `hits` of each run that has neither failed nor too many.
    async fn probe_runs(
        self: &Arc<Self>,
        view: &View,
        runs: &[&Run],
        keys: &[Entry],
        hits: &mut [Result<Option<Hits>, Error>],
    ) {
        let (mut shards, mut awaited, mut failure) = (Vec::new(), vec![0; runs.len()], Error::Unlisted);
        for (nth, run) in runs.iter().enumerate().filter(|&(nth, _)| matches!(hits[nth], Ok(Some(_)))) {
            for (shard, _) in by_shard(run, keys) {
                shards.push((nth, run.shards[0], Layout { shape: run.shape, shard }));
                awaited[nth] += 1;
            }
        }
        let probing = Probing { locator: self, view, keys };
        let mut replies = store::on_holders(&self.remote, view, &probing, shards);
        while let Some(reply) = replies.next().await {
            for (nth, more) in reply.map_err(|error| failure = error).unwrap_or_default() {
                awaited[nth] -= 1;
                if let Ok(so_far) = &mut hits[nth] {
                    *so_far = so_far.take().zip(more).and_then(|(mut all, more)| {
                        all.extend(more);
                        (all.len() <= most_hits(runs[nth].shape.pages)).then_some(all)
                    });
                }
            }
        }
        for (hits, _) in hits.iter_mut().zip(awaited).filter(|&(_, awaited)| awaited != 0) {
            *hits = Err(failure.clone());
        }
    }

    pub(crate) async fn probe(self: &Arc<Self>, view: &View, probe: Probe) -> Probed {
        if probe.shards.iter().map(|(.., layout)| layout.own(&probe.keys).len()).sum::<usize>() <= LONG_PROBE_ROWS {
            return self.probe_shards(view, &probe).await;
        }
        // A thread cannot be stopped, so the turn goes with the work.
        let (turn, locator, view) = (self.long_probes.clone().acquire_owned().await, self.clone(), view.clone());
        store::on_background_thread(async move { (locator.probe_shards(&view, &probe).await, turn).0 }.boxed()).await
    }

    async fn probe_shards(&self, view: &State, Probe { keys, shards }: &Probe) -> Probed {
        let probe = async |(nth, id, layout): Item| {
            let (run, most) = (view.locator.by_id.get(&id).ok_or(Error::Unlisted)?, most_hits(layout.shape.pages));
            let entries = self.files.probe(Shard::of(view, run, layout.shard)?, layout.own(keys), most).await?;
            if entries.len() > most {
                return Ok((nth, None));
            }
            let numbers = entries.into_iter().map(page_of).sorted_unstable().dedup().collect_vec();
            Ok((nth, Some(self.files.spans(view, run, layout.shard, &numbers).await?)))
        };
        let probes: Vec<_> = shards.iter().map(|&item| probe(item).boxed()).collect();
        stream::iter(probes).buffer_unordered(READS_AT_ONCE).try_collect().boxed().await
    }
}
