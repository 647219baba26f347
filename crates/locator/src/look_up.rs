//! Finds the blocks that may have some keys. Holders probe their own files, and each gets one call.

use crate::format::{Entry, Layout, key_of, page_of, prefix};
use crate::read::{READS_AT_ONCE, Shard, by_shard};
use crate::{Error, Locator, Spans, overlap};
use corvid::Span;
use futures::future::join_all;
use futures::{FutureExt, StreamExt, stream};
use ledger::locator::{Run, RunId};
use ledger::{FileId, NodeName, Segment, State, View};
use quick_cache::{Weighter, sync::Cache};
use segment::Key;
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;
use std::sync::Arc;
use store::Patience;
use tokio::task::JoinSet;

/// A run's blocks are scanned if the keys are on more than one page in this many.
const DENSE: u32 = 5;

/// So few hits are taken one by one, and so few keys are probed, however small the run.
const FEW: usize = 256;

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

#[derive(Clone)]
pub(crate) struct BySize;

impl Weighter<Question, Arc<Found>> for BySize {
    fn weight(&self, Question { keys, runs }: &Question, found: &Arc<Found>) -> u64 {
        (256 + size_of_val(&**keys) + 2 * size_of_val(&**runs) + size_of_val(&*found.pages.0)) as u64
    }
}

pub(crate) type Answers = Cache<Question, Arc<Found>, BySize>;

/// The reply has the pages found in each file, or `None` where there are too many.
#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct Probe {
    /// In order.
    keys: Vec<Entry>,
    files: Vec<(FileId, Layout)>,
}

type Hits = Vec<Option<Vec<u32>>>;

impl net::Call for Probe {
    const NAME: &'static str = "locator.probe";
    type Reply = Result<Hits, Error>;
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
        let reached = runs.iter().filter(|(_, run)| !run.cover_in(span).is_empty()).map(|(&id, _)| id);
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

    async fn find(&self, view: &State, Question { keys, runs: ids }: &Question) -> Result<Arc<Found>, Arc<Found>> {
        let runs: Vec<&Run> = ids.iter().map(|id| &*view.locator.by_id[id]).collect();
        let mut hits: Vec<Result<Option<Vec<u32>>, Error>> = vec![Ok(Some(Vec::new())); runs.len()];
        let calls = self.share_out(view, &runs, keys).into_iter().map(|(holder, (probe, owners))| async move {
            let (holder, here) = (holder.and_then(|it| view.nodes.get(it)), self.probe(view, &probe));
            (self.remote.call_or(holder, || probe.clone(), Patience::LookUp, here).await, owners)
        });
        for (reply, owners) in join_all(calls.collect::<Vec<_>>()).await {
            for (nth, owner) in owners.into_iter().enumerate() {
                match (reply.as_ref().map(|reply| reply.get(nth)), &mut hits[owner]) {
                    (Ok(Some(Some(pages))), Ok(Some(all))) => all.extend(pages),
                    (Err(error), hits) => *hits = Err(error.clone()),
                    (_, hits @ Ok(_)) => *hits = Ok(None),
                    (_, Err(_)) => {}
                }
            }
        }
        let spans = runs.into_iter().zip(hits).map(|(run, hits)| async move {
            let Some(mut pages) = hits?.filter(|it| it.len() <= most_hits(run.shape.pages)) else { return Ok(None) };
            pages.sort_unstable();
            pages.dedup();
            self.files.spans(view, run, &pages).await.map(Some)
        });
        let (mut pages, mut to_scan, mut failure) = (Vec::new(), Vec::new(), None);
        for (id, spans) in ids.iter().zip(join_all(spans.collect::<Vec<_>>()).await) {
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

    /// What to ask of each node, with the number of the run that each file belongs to. `None` is this node.
    ///
    /// A node that is called anyway is preferred, and the same runs lead to the same choice, whose cache then serves.
    fn share_out<'a>(
        &self,
        view: &'a State,
        runs: &[&Run],
        keys: &[Entry],
    ) -> BTreeMap<Option<&'a NodeName>, (Probe, Vec<usize>)> {
        let mut calls = BTreeMap::<_, (Probe, Vec<usize>)>::new();
        for (nth, run) in runs.iter().enumerate() {
            for (shard, keys) in by_shard(run, keys) {
                let id = run.shards[shard as usize];
                let elsewhere = view.files.get(id).filter(|file| file.copy_on(self.remote.here()).is_none());
                let holders = elsewhere.map_or_else(Vec::new, |file| store::holders(&view.nodes, file));
                let mut names = holders.iter().map(|holder| &holder.info.name);
                let holder = names.clone().find(|&name| calls.contains_key(&Some(name))).or(names.next());
                let (probe, owners) = calls.entry(holder).or_default();
                probe.keys.extend(keys);
                probe.files.push((id, Layout { shape: run.shape, shard }));
                owners.push(nth);
            }
        }
        for (probe, _) in calls.values_mut() {
            probe.keys.sort();
            probe.keys.dedup();
        }
        calls
    }

    pub(crate) async fn probe(&self, view: &State, Probe { keys, files }: &Probe) -> Result<Hits, Error> {
        let probe = async |id: FileId, layout: Layout| {
            let before = |shard| keys.partition_point(|&key| prefix(key, layout.shape.shard_bits.into()) < shard);
            let (file, most) = (view.files.get(id).ok_or(Error::Unlisted)?, most_hits(layout.shape.pages));
            let keys = &keys[before(layout.shard)..before(layout.shard + 1)];
            let entries = self.files.probe(Shard { file, layout }, keys, most).await?;
            Ok((entries.len() <= most).then(|| entries.into_iter().map(page_of).collect()))
        };
        let probes: Vec<_> = files.iter().map(|&(id, layout)| probe(id, layout).boxed()).collect();
        let hits: Vec<_> = stream::iter(probes).buffered(READS_AT_ONCE).collect().boxed().await;
        hits.into_iter().collect()
    }
}
