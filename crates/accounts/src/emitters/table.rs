//! The stored table of a family's first facts. One worker writes it, and spares every other node the runs' own lists.
//!
//! Those repeat each fact for every worker and run, and lie in thousands of shards. The table has each once, in a few files.

use super::Fact;
use super::known::Known;
use crate::format::{FACT_BYTES, put_facts, read_facts};
use crate::read::{Parts, holes, unavailable};
use crate::{Family, ReadError};
use bytes::Bytes;
use corvid::Span;
use futures::{FutureExt, StreamExt, TryStreamExt, stream};
use itertools::Itertools;
use ledger::accounts::{EmitterTable, Run};
use ledger::{FileId, Grant, NodeName, State, Task, View, Work};
use locator::Spans;
use std::sync::Arc;
use store::{NewFiles, Priority, Store, blocking};

/// Each file goes to other stores and to another object, since every node reads all of them at one moment.
const FILE_FACTS: usize = 1 << 17;
const FILES_AT_ONCE: usize = 8;

/// Reading the runs' lists is reckoned in a table's facts: so many for each shard, and one for so many legs.
const SHARD_COST: u64 = 4096;
const LEGS_PER_FACT: u64 = 16;

/// Lists that cost less than this are worth no table.
pub const LEAST_COST: u64 = 1 << 17;

/// If they cost so many times as much, which is about a second, no question reads them: every node would at once.
pub(super) const PROHIBITIVE: u64 = 128;

/// It does even then if its own part is at most so many times as much, as the tip's newest runs are.
pub(super) const SLIGHT: u64 = 4;

/// The family's table, unless it has lost a file.
pub(crate) fn readable(view: &State, family: Family) -> Option<&EmitterTable> {
    view.accounts.emitters(family).filter(|table| table.files.iter().all(|&file| view.file_loss(file).is_none()))
}

/// It tells the family's table from earlier ones.
pub(super) fn first_file(view: &State, family: Family) -> Option<FileId> {
    view.accounts.emitters(family).and_then(|table| table.files.first().copied())
}

/// Whether it costs over `limit` to read the lists of every run that has some of `blocks`.
pub(super) fn costs_over(view: &State, family: Family, blocks: &Spans, limit: u64) -> bool {
    let is_needed = |run: &&Arc<Run>| match blocks.0.len() < run.cover.len() {
        true => blocks.0.iter().any(|&span| !run.cover_in(span).is_empty()),
        false => run.cover.iter().any(|&span| blocks.within(span).next().is_some()),
    };
    let mut cost = 0;
    view.accounts.of(family).by_id.values().rev().filter(is_needed).any(|run| {
        cost += run.shards.len() as u64 * SHARD_COST + run.checksum.count / LEGS_PER_FACT;
        cost > limit
    })
}

/// The blocks of `span` that have runs.
pub(super) fn indexed(view: &State, family: Family, span: Span) -> Spans {
    Spans(vec![span]).without(&holes(view, family, span, &[]))
}

/// Those of `blocks` that the table lacks.
pub(super) fn beyond(view: &State, family: Family, blocks: &Spans) -> Spans {
    blocks.without(&Spans(readable(view, family).map_or(Vec::new(), |table| table.cover.clone())))
}

/// Whether the runs beyond the table cost more than it, and than `least_cost`.
pub(super) fn is_behind(view: &State, family: Family, least_cost: u64) -> bool {
    let beyond = beyond(view, family, &Spans(vec![Span::new(0, view.log.frontier)]));
    costs_over(view, family, &beyond, readable(view, family).map_or(0, |table| table.facts).max(least_cost))
}

/// One that has lost a file is replaced however small it is.
pub(super) fn is_due(view: &State, family: Family, least_cost: u64) -> bool {
    let is_lost = view.accounts.emitters(family).is_some() && readable(view, family).is_none();
    is_behind(view, family, if is_lost { 0 } else { least_cost })
}

/// Those whose facts questions need without naming a decoder version, now or soon.
pub(super) fn families(view: &State) -> impl Iterator<Item = Family> + use<> {
    [Family::Balances].into_iter().chain(view.decoders.wanted().into_iter().map(Family::Undecoded))
}

/// How many tables the workers have yet to write.
pub fn tables_owed(view: &State) -> u64 {
    families(view).filter(|&family| is_due(view, family, LEAST_COST)).count() as u64
}

/// The worker that follows the family's runs and writes its table.
pub(super) fn writer(view: &State, family: Family) -> Option<&NodeName> {
    jobs::Workers::of(view)
        .fit()
        .iter()
        .copied()
        .min_by_key(|worker| jobs::rendezvous_hash(jobs::scatter(family), worker))
}

/// The table, if that is the cheapest way to the facts of some `unread` blocks.
pub(super) fn worth_reading<'a>(view: &'a State, family: Family, unread: &Spans) -> Option<&'a EmitterTable> {
    let table = readable(view, family)?;
    let unread = unread.intersect(&Spans(table.cover.clone()));
    let has_holes = unread.0.iter().any(|&span| view.accounts.of(family).uncovered(span).next().is_some());
    (has_holes || costs_over(view, family, &unread, table.facts / 2)).then_some(table)
}

/// The facts in one of a table's files.
pub(crate) async fn read_file(store: &dyn Store, view: &State, id: FileId) -> Result<Vec<Fact>, ReadError> {
    let file = view.files.get(id).ok_or_else(|| unavailable("a file of emitters is not listed"))?;
    Ok(read_facts(&store.read_all(file).await?))
}

impl Parts {
    /// What it has read stays known if it fails.
    pub(super) async fn learn_table(
        &self,
        view: &State,
        table: &EmitterTable,
        known: &Arc<Known>,
    ) -> Result<(), ReadError> {
        let (growing, facts) = (known.clone(), table.facts as usize);
        blocking(move || growing.firsts.make_room_for(facts)).await;
        let read = async |id: FileId| {
            known.add(read_file(&*self.store, view, id).await?).await;
            known.files_read.lock().insert(id);
            Ok::<_, ReadError>(())
        };
        let mut due = table.files.iter().copied().filter(|id| !known.files_read.lock().contains(id)).collect_vec();
        // Nodes that start together then ask different stores.
        due.sort_by_cached_key(|id| jobs::rendezvous_hash(id.seq, self.remote.here()));
        let reads = due.into_iter().map(|id| read(id).boxed()).collect_vec();
        stream::iter(reads).buffer_unordered(FILES_AT_ONCE).try_collect::<()>().await?;
        known.mark_read(table.cover.iter().copied());
        table.files.iter().for_each(|id| _ = known.files_read.lock().remove(id));
        Ok(())
    }

    /// `known` must be of this view's generation.
    pub(super) async fn write_table(
        &self,
        view: &View,
        family: Family,
        known: &Arc<Known>,
        leases: &jobs::Leases,
    ) -> Result<(), ReadError> {
        let (end, generation, known) = (view.log.frontier, view.index_generation, known.clone());
        // Before the facts, which only grow.
        let settled = Spans(vec![Span::new(0, end)]);
        let Spans(cover) = settled.without(&known.unread(&settled));
        let encode = move || {
            let mut bytes = Vec::with_capacity(known.firsts.len() * FACT_BYTES);
            known.firsts.each_before(end, |fact| put_facts(&[fact], &mut bytes));
            Bytes::from(bytes)
        };
        let bytes = blocking(encode).await;
        let work = |new: &mut NewFiles<'_>| {
            let parts = bytes.chunks(FILE_FACTS * FACT_BYTES).map(|part| bytes.slice_ref(part));
            let stretch = u64::MAX / parts.len().max(1) as u64;
            let files = (0..).zip(parts).map(|(nth, part)| new.add_keyed(nth * stretch, &part)).collect();
            Work::Emitters(EmitterTable {
                cover: cover.clone(),
                facts: (bytes.len() / FACT_BYTES) as u64,
                files,
                generation,
            })
        };
        let publish = async |grant: &Grant| self.store.publish(grant, Priority::Bulk, &[], &work).await;
        leases.hold(Task::Emitters(family), publish).await.map(drop).map_err(unavailable)
    }
}
