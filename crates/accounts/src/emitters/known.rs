//! What a node knows of the emitters, so that a question costs a probe for each contract.

use super::first_blocks::FirstBlocks;
use super::{Emitter, Fact, Sign, table};
use crate::read::patience::{self, Waited};
use crate::read::recent::Piece;
use crate::read::scan::{self, Facts, Length, Target};
use crate::read::turns::Class;
use crate::read::{Parts, holes, unavailable};
use crate::{Family, ReadError, Reader};
use corvid::{Address, Height, Span};
use futures::{FutureExt, StreamExt, TryStreamExt, future, stream};
use itertools::Itertools;
use ledger::accounts::Run;
use ledger::runs::RunId;
use ledger::{DecoderVersion, FileId, IndexGeneration, State, View};
use locator::Spans;
use parking_lot::Mutex;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::{collections::BTreeSet, convert::Infallible, sync::Arc, time::Duration};
use store::{Cache, blocking};
use tokio::time::{Instant, sleep};

/// That of balances, and those of the active decoder, the next, and a few that questions name.
const FAMILIES_KEPT: u64 = 6;

/// A table grows while it is kept, so all weigh the same.
const TABLE_WEIGHT: usize = 64 << 10;

/// Runs that are read at once, and shards of each. A shard of a large run may list a million contracts.
const RUNS_AT_ONCE: usize = 4;
const SHARDS_AT_ONCE: usize = 16;

/// After so many runs, the rest are planned again.
const RUNS_PER_VIEW: usize = 32;

/// So few facts are noted on the caller's thread.
const FEW_FACTS: usize = 2048;

/// How long a node's first questions wait for a table that is being written, and how often they look.
const TABLE_PATIENCE: Duration = Duration::from_secs(2);
const POLL_INTERVAL: Duration = Duration::from_millis(50);

/// A writer that has stored no table for this long is no longer waited for.
const WRITER_PATIENCE: Duration = Duration::from_secs(120);

/// The last segment's events tell one branch from another.
type Branch = (Family, IndexGeneration, Span, FileId);

pub struct Emitters {
    settled: Cache<(Family, IndexGeneration), Arc<Known>>,
    /// With the number of facts.
    provisional: Cache<Branch, (Arc<FirstBlocks>, usize)>,
    pub(super) least_table_cost: u64,
}

impl Emitters {
    pub fn new(cache_bytes: u64, least_table_cost: u64) -> Self {
        Self {
            least_table_cost,
            settled: store::cache(2 * FAMILIES_KEPT * TABLE_WEIGHT as u64, |_, _| TABLE_WEIGHT),
            provisional: store::cache(cache_bytes, |_, (_, facts)| size_of::<FirstBlocks>() + 3 * 16 * facts),
        }
    }

    pub(super) fn known(&self, view: &State, family: Family) -> Arc<Known> {
        let new = || Ok::<_, Infallible>(Arc::default());
        let Ok(known) = self.settled.get_or_insert_with(&(family, view.index_generation), new);
        known
    }
}

/// One family's facts of some settled blocks. They never change within a generation of the index.
#[derive(Default)]
pub(super) struct Known {
    pub firsts: FirstBlocks,
    /// The blocks whose facts it has.
    read: Mutex<Spans>,
    /// The files that it has of other runs, or of a table. One that fails in part is taken up from there.
    pub files_read: Mutex<BTreeSet<FileId>>,
    /// Whether a question has needed it.
    is_asked: AtomicBool,
    /// The first file of the table whose successor questions are waiting for, and since when.
    awaited: Mutex<Option<(Option<FileId>, Instant)>>,
    /// On the writer of the table.
    pub table_due_since: Mutex<Option<Instant>>,
    /// Each is held by whoever reads from that kind of source, so that the others wait and then find the blocks read.
    runs_turn: tokio::sync::Mutex<()>,
    scan_turns: [Arc<tokio::sync::Mutex<()>>; 2],
}

impl Known {
    pub fn unread(&self, blocks: &Spans) -> Spans {
        blocks.without(&self.read.lock())
    }

    pub async fn add(self: &Arc<Self>, facts: Vec<Fact>) {
        if facts.len() <= FEW_FACTS {
            self.firsts.note(&facts);
        } else {
            let known = self.clone();
            blocking(move || drop(known.firsts.note(&facts))).await;
        }
    }

    pub fn mark_read(&self, blocks: impl IntoIterator<Item = Span>) {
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
        if !settled.is_asked.load(Relaxed) {
            settled.is_asked.store(true, Relaxed);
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
            patience.within(self.wait_for_table(&mut view, family, known, span)).await?;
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

    /// It waits for as long as the runs beyond the table are prohibitive, unless its writer gets nowhere. A node's first
    /// questions also wait briefly for the table that ends a backfill.
    async fn wait_for_table(&self, view: &mut View, family: Family, known: &Known, span: Span) {
        let began = Instant::now();
        while patience::move_on(&self.remote, view, span) {
            let is_first = !known.is_asked.load(Relaxed) && began.elapsed() < TABLE_PATIENCE;
            let times = if is_first && !view.is_backfilling() { 1 } else { table::PROHIBITIVE };
            let needed = || table::beyond(view, family, &known.unread(&table::indexed(view, family, span)));
            let slight = self.emitters.least_table_cost.saturating_mul(times.min(table::SLIGHT));
            if !self.awaits_table(view, family, times) || !table::costs_over(view, family, &needed(), slight) {
                *known.awaited.lock() = None;
                break;
            }
            let last = table::first_file(view, family);
            let since = {
                let awaited = &mut *known.awaited.lock();
                awaited.take_if(|(table, _)| *table != last);
                awaited.get_or_insert((last, Instant::now())).1
            };
            if since.elapsed() > WRITER_PATIENCE {
                break;
            }
            sleep(POLL_INTERVAL).await;
        }
        known.is_asked.store(true, Relaxed);
    }

    /// Reads the table or the runs that have blocks of `span` which are not known. Gives the first files of those that failed.
    ///
    /// It keeps to the newest view. A node that has fallen behind the workers so reads their runs' merges, which have
    /// each fact only once.
    pub(super) async fn learn_from_runs(
        &self,
        mut view: View,
        family: Family,
        known: &Arc<Known>,
        span: Span,
        mut unreadable: Vec<RunId>,
    ) -> (View, Vec<RunId>) {
        let wanted = Spans(vec![span]);
        loop {
            let stored = || table::worth_reading(&view, family, &known.unread(&wanted));
            if let Some(table) = stored().filter(|it| it.files.first().is_none_or(|id| !unreadable.contains(id))) {
                let _turn = known.runs_turn.lock().await;
                if stored().is_some()
                    && let Err(error) = self.learn_table(&view, table, known).boxed().await
                {
                    tracing::debug!(%error, "the table of emitters was not read, and the runs are");
                    unreadable.extend(table.files.first());
                }
            }
            let due = due_runs(&view, family, &known.unread(&wanted).without(&holes(&view, family, span, &unreadable)));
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
            known.add(self.files.facts(file).await?).await;
            known.files_read.lock().insert(shard);
            Ok::<_, ReadError>(())
        };
        let due = run.shards.iter().filter(|shard| !known.files_read.lock().contains(shard));
        let reads = due.map(|&shard| read(shard).boxed()).collect_vec();
        stream::iter(reads).buffer_unordered(SHARDS_AT_ONCE).try_collect::<()>().await.map_err(|error| {
            tracing::debug!(%error, "a run's facts were not read, and are taken from the events");
            id
        })?;
        known.mark_read(cover.0);
        run.shards.iter().for_each(|shard| _ = known.files_read.lock().remove(shard));
        Ok(())
    }

    pub(super) async fn learn_recent(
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
}
