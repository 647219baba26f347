//! What a node knows of the emitters, so that a question costs a probe for each contract.

use super::first_blocks::FirstBlocks;
use super::{Emitter, Fact, Sign};
use crate::read::patience::{self, Waited};
use crate::read::recent::Piece;
use crate::read::scan::{self, Facts, Length, Target};
use crate::read::turns::Class;
use crate::read::{Parts, holes, unavailable};
use crate::{Family, ReadError, Reader};
use corvid::{Address, CHECKPOINT_INTERVAL, Height, Span};
use futures::{FutureExt, StreamExt, TryStreamExt, future, stream};
use itertools::Itertools;
use ledger::accounts::Run;
use ledger::runs::RunId;
use ledger::{DecoderVersion, FileId, IndexGeneration, State, View};
use locator::Spans;
use parking_lot::Mutex;
use std::{collections::BTreeSet, convert::Infallible, sync::Arc, time::Duration};
use store::{Cache, blocking};

/// That of balances, and those of the active decoder, the next, and a few that questions name.
const FAMILIES_KEPT: u64 = 6;

/// A table grows while it is kept, so all weigh the same.
const TABLE_WEIGHT: usize = 64 << 10;

/// Runs that are read at once, and shards of each. A shard of a large run may list a million contracts.
const RUNS_AT_ONCE: usize = 4;
const SHARDS_AT_ONCE: usize = 4;

/// After so many runs, the rest are planned again.
const RUNS_PER_VIEW: usize = 32;

/// So few facts are noted on the caller's thread.
const FEW_FACTS: usize = 2048;

/// The follower looks at the ledger at most this often, and leaves a run that failed alone for the other time.
const FOLLOW_INTERVAL: Duration = Duration::from_millis(20);
const RETRY_INTERVAL: Duration = Duration::from_secs(1);

/// Of settled blocks, the follower reads the events of no more than these last ones. Earlier holes are backfill's.
const FOLLOWED_BLOCKS: u64 = 4 * CHECKPOINT_INTERVAL;

/// The last segment's events tell one branch from another.
type Branch = (Family, IndexGeneration, Span, FileId);

pub struct Emitters {
    settled: Cache<(Family, IndexGeneration), Arc<Known>>,
    /// With the number of facts.
    provisional: Cache<Branch, (Arc<FirstBlocks>, usize)>,
}

impl Emitters {
    pub fn new(cache_bytes: u64) -> Self {
        Self {
            settled: store::cache(2 * FAMILIES_KEPT * TABLE_WEIGHT as u64, |_, _| TABLE_WEIGHT),
            provisional: store::cache(cache_bytes, |_, (_, facts)| size_of::<FirstBlocks>() + 3 * 16 * facts),
        }
    }

    fn known(&self, view: &State, family: Family) -> Arc<Known> {
        let new = || Ok::<_, Infallible>(Arc::default());
        let Ok(known) = self.settled.get_or_insert_with(&(family, view.index_generation), new);
        known
    }
}

/// One family's facts of some settled blocks. They never change within a generation of the index.
#[derive(Default)]
struct Known {
    firsts: FirstBlocks,
    /// The blocks whose facts it has.
    read: Mutex<Spans>,
    /// The shards that it has of other runs. A run that fails in part is taken up from there.
    shards_read: Mutex<BTreeSet<FileId>>,
    /// Each is held by whoever reads from that kind of source, so that the others wait and then find the blocks read.
    runs_turn: tokio::sync::Mutex<()>,
    scan_turns: [Arc<tokio::sync::Mutex<()>>; 2],
}

impl Known {
    fn unread(&self, blocks: &Spans) -> Spans {
        blocks.without(&self.read.lock())
    }

    async fn add(self: &Arc<Self>, facts: Vec<Fact>) {
        if facts.len() <= FEW_FACTS {
            self.firsts.note(&facts);
        } else {
            let known = self.clone();
            blocking(move || drop(known.firsts.note(&facts))).await;
        }
    }

    fn mark_read(&self, blocks: impl IntoIterator<Item = Span>) {
        let mut read = self.read.lock();
        *read = Spans::union(std::mem::take(&mut read.0).into_iter().chain(blocks).collect());
    }
}

/// What contracts had emitted by one block.
#[derive(Clone)]
pub struct Emitted {
    balances: Tables,
    undecoded: Tables,
}

#[derive(Clone)]
struct Tables {
    /// It may reach further than `settled_end`, and there be of another branch than the question's.
    settled: Arc<Known>,
    settled_end: Height,
    provisional: Option<Arc<FirstBlocks>>,
}

impl Emitted {
    /// Gives a contract's place with the first block of each sign but undecoded, and perhaps a later one too.
    #[inline]
    pub fn each(&self, contracts: &[Address], mut each: impl FnMut(usize, Sign, Height)) {
        self.balances.each(contracts, |nth, fact| each(nth, fact.sign(), fact.block()));
    }

    /// Gives the place of each contract that has emitted an undecoded event, perhaps twice.
    #[inline]
    pub fn each_undecoded(&self, contracts: &[Address], mut each: impl FnMut(usize)) {
        self.undecoded.each(contracts, |nth, _| each(nth));
    }
}

impl Tables {
    #[inline]
    fn each(&self, contracts: &[Address], mut each: impl FnMut(usize, Fact)) {
        let emitters = contracts.iter().map(Emitter::new).collect_vec();
        self.settled.firsts.of(&emitters, |nth, fact| {
            if fact.block() < self.settled_end {
                each(nth, fact);
            }
        });
        if let Some(provisional) = &self.provisional {
            provisional.of(&emitters, each);
        }
    }
}

impl Reader {
    /// What contracts had emitted through `block`.
    pub async fn emitted(&self, view: &View, decoder: DecoderVersion, block: Height) -> Result<Emitted, ReadError> {
        let tables = |family| self.0.tables(view, family, block + 1).boxed();
        let (balances, undecoded) = futures::try_join!(tables(Family::Balances), tables(Family::Undecoded(decoder)))?;
        Ok(Emitted { balances, undecoded })
    }
}

/// The lowest runs that have some of `blocks`.
fn due_runs(view: &State, family: Family, blocks: &Spans) -> Vec<RunId> {
    let Some((first, last)) = blocks.0.first().zip(blocks.0.last()) else { return Vec::new() };
    let lowest =
        |run: &Run| run.cover_in(Span::new(first.start, last.end)).iter().find_map(|&it| blocks.within(it).next());
    let due = view.accounts.of(family).by_id.iter().filter_map(|(&id, run)| Some((lowest(run)?, id)));
    due.k_smallest(RUNS_PER_VIEW).map(|(_, id)| id).collect()
}

impl Parts {
    async fn tables(self: &Arc<Self>, view: &View, family: Family, end: Height) -> Result<Tables, ReadError> {
        let (settled, settled_end) = (self.emitters.known(view, family), view.log.frontier.min(end));
        let span = Span::new(0, settled_end);
        if !settled.unread(&Spans(vec![span])).0.is_empty() {
            self.learn(view.clone(), family, &settled, span).boxed().await?;
        }
        let provisional = self.provisional(view, family, Span::new(settled_end, end)).await?;
        Ok(Tables { settled, settled_end, provisional })
    }

    async fn provisional(
        self: &Arc<Self>,
        view: &View,
        family: Family,
        span: Span,
    ) -> Result<Option<Arc<FirstBlocks>>, ReadError> {
        let Some(last) = view.log.segments_in(span).next_back() else { return Ok(None) };
        let read = async {
            let (branch, (small, large)) = (Arc::<Known>::default(), self.recent.split(view, &Spans(vec![span]))?);
            self.learn_recent(view, family, &branch, &small).await?;
            self.learn_by_scan(view, family, &branch, &large, Class::Large).await?;
            let firsts = Arc::into_inner(branch).expect("its reads have ended").firsts;
            let count = firsts.len();
            Ok::<_, ReadError>((Arc::new(firsts), count))
        };
        Ok(Some(
            self.emitters
                .provisional
                .get_or_insert_async(&(family, view.index_generation, span, last.events), read.boxed())
                .await?
                .0,
        ))
    }

    /// Reads the facts of `span`, which is settled.
    async fn learn(
        self: &Arc<Self>,
        mut view: View,
        family: Family,
        known: &Arc<Known>,
        span: Span,
    ) -> Result<(), ReadError> {
        let (mut patience, mut unreadable) = (self.waits.begin(family, span), Vec::new());
        loop {
            let (this, table) = (self.clone(), known.clone());
            let from_runs = async move { Ok(this.learn_from_runs(view, family, &table, span, unreadable).await) };
            (view, unreadable) = patience.outliving(from_runs).await?;
            let (small, large) = self.recent.split(&view, &known.unread(&Spans(vec![span])))?;
            self.learn_recent(&view, family, known, &small).await?;
            if large.0.is_empty() {
                return Ok(());
            }
            let length = self.scanner.length::<Facts>(&view, &scan::targets(&view, &large.0));
            let is_long = length == Length::Long;
            let turn = &known.scan_turns[usize::from(is_long)];
            if length > Length::Short && turn.try_lock().is_ok() {
                match patience.wait_for_runs(&self.remote, &view, &mut unreadable).await {
                    Waited::Came(newer) => {
                        view = newer;
                        continue;
                    }
                    Waited::StillComing if is_long => return Err(ReadError::NotReady(span)),
                    Waited::StillComing | Waited::NoneComing => {}
                }
            }
            if !is_long {
                let _turn = turn.lock().await;
                return self.learn_by_scan(&view, family, known, &known.unread(&large), Class::Large).await;
            }
            let turn = patience.within(turn.clone().lock_owned()).await?;
            let (this, known, class) = (self.clone(), known.clone(), Class::Background);
            let scan =
                async move { (this.learn_by_scan(&view, family, &known, &known.unread(&large), class).await, turn).0 };
            return patience.outliving(scan).await;
        }
    }

    /// Reads the runs that cover blocks of `span` which are not known. Gives those that failed.
    ///
    /// It keeps to the newest view. A node that has fallen behind the workers so reads their runs' merges, which have
    /// each fact only once.
    async fn learn_from_runs(
        &self,
        mut view: View,
        family: Family,
        known: &Arc<Known>,
        span: Span,
        mut unreadable: Vec<RunId>,
    ) -> (View, Vec<RunId>) {
        loop {
            let due = due_runs(
                &view,
                family,
                &known.unread(&Spans(vec![span])).without(&holes(&view, family, span, &unreadable)),
            );
            if due.is_empty() {
                return (view, unreadable);
            }
            // A few at a time, so that a question about early blocks is not behind the follower for long.
            for some in due.chunks(RUNS_AT_ONCE) {
                let _turn = known.runs_turn.lock().await;
                let reads = some.iter().map(|&id| self.learn_run(&view, family, known, id).boxed()).collect_vec();
                unreadable.extend(future::join_all(reads).await.into_iter().filter_map(Result::err));
            }
            patience::move_on(&self.remote, &mut view, span);
        }
    }

    async fn learn_run(&self, view: &View, family: Family, known: &Arc<Known>, id: RunId) -> Result<(), RunId> {
        let run = &view.accounts.of(family).by_id[&id];
        let cover = Spans(run.cover.clone());
        let unread = known.unread(&cover);
        // A merge is not read again for the few blocks of the tip's newest run, or if nothing is left.
        if unread != cover
            && let Ok((small, large)) = self.recent.split(view, &unread)
            && large.0.is_empty()
            && self.learn_recent(view, family, known, &small).await.is_ok()
        {
            return Ok(());
        }
        let read = async |shard: FileId| {
            let file = view.files.get(shard).ok_or_else(|| unavailable("a shard is not listed"))?;
            known.add(self.files.facts(file, &view.contracts).await?).await;
            known.shards_read.lock().insert(shard);
            Ok::<_, ReadError>(())
        };
        let due = run.shards.iter().filter(|shard| !known.shards_read.lock().contains(shard));
        let reads = due.map(|&shard| read(shard).boxed()).collect_vec();
        stream::iter(reads).buffer_unordered(SHARDS_AT_ONCE).try_collect::<()>().await.map_err(|error| {
            tracing::debug!(%error, "a run's facts were not read, and are taken from the events");
            id
        })?;
        known.mark_read(cover.0);
        run.shards.iter().for_each(|shard| _ = known.shards_read.lock().remove(shard));
        Ok(())
    }

    async fn learn_recent(
        &self,
        view: &View,
        family: Family,
        known: &Arc<Known>,
        pieces: &[Piece<'_>],
    ) -> Result<(), ReadError> {
        let listings = self.recent.get(view, family, pieces).await?;
        let facts = listings.iter().flat_map(|(span, listing)| listing.facts(family, span.end));
        known.add(facts.collect()).await;
        known.mark_read(pieces.iter().map(|piece| piece.span));
        Ok(())
    }

    /// What it has read stays known if it fails. It stops early if runs have given the rest.
    async fn learn_by_scan(
        self: &Arc<Self>,
        view: &View,
        family: Family,
        known: &Arc<Known>,
        blocks: &Spans,
        class: Class,
    ) -> Result<(), ReadError> {
        let scanning = self.scanning(view, family, Facts, class);
        let mut replies = scanning.run(scan::targets(view, &blocks.0));
        while !known.unread(blocks).0.is_empty()
            && let Some(reply) = replies.try_next().await?
        {
            let (targets, facts): (Vec<Target>, Vec<_>) = reply.into_iter().unzip();
            known.add(facts.concat()).await;
            known.mark_read(targets.iter().map(|target| target.span));
        }
        Ok(())
    }

    /// On a node that takes questions, reads new runs and the tip's segments as soon as they are listed, so that no
    /// question has to: after a start, as W moves, and before a new decoder takes over.
    pub(crate) async fn follow(self: Arc<Self>) {
        let (ledger, mut revision, mut frontier) = (&self.remote.ledger, Default::default(), 0);
        loop {
            let view = ledger.view_after(revision).await;
            if std::mem::replace(&mut frontier, view.log.frontier) != view.log.frontier {
                self.recent.forget_covered(&view);
                self.memos.forget_unclaimed();
            }
            let takes_questions = view.nodes.get(self.remote.here()).is_some_and(|node| node.info.roles.query);
            let has_failed = takes_questions && self.catch_up(&view).boxed().await.is_err();
            revision = if has_failed { Default::default() } else { view.revision };
            drop(view);
            tokio::time::sleep(if has_failed { RETRY_INTERVAL } else { FOLLOW_INTERVAL }).await;
        }
    }

    async fn catch_up(&self, view: &View) -> Result<(), ReadError> {
        let settled = Span::new(0, view.log.frontier);
        let mut failed = Vec::new();
        for family in [Family::Balances].into_iter().chain(view.decoders.wanted().into_iter().map(Family::Undecoded)) {
            failed.extend(
                self.learn_from_runs(view.clone(), family, &self.emitters.known(view, family), settled, Vec::new())
                    .await
                    .1,
            );
        }
        let tip = Span::new(
            view.log.history_end.max(view.log.frontier.saturating_sub(FOLLOWED_BLOCKS)),
            view.log.linked_end(),
        );
        for family in
            [Family::Balances, Family::Undecoded(view.decoders.active)].into_iter().filter(|_| !tip.is_empty())
        {
            let (known, holes) = (self.emitters.known(view, family), holes(view, family, tip, &[]));
            self.recent.get(view, family, &self.recent.split(view, &holes)?.0).await?;
            let unread = known.unread(&Spans(holes.within(settled).collect()));
            self.learn_recent(view, family, &known, &self.recent.split(view, &unread)?.0).await?;
        }
        if failed.is_empty() { Ok(()) } else { Err(unavailable("a run was not read")) }
    }
}
