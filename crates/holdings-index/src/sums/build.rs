//! A job that makes files of sums from their members' legs.
//!
//! To find a few thousand wallets in a run costs nearly as much as to find all. So a job reads as many as the node can hold, and
//! only then shares out the work among its cores.

use super::job::{JobError, Outcome, checked_file, least_room};
use super::legs::{LEG_BYTES, Legs, Load, READS_AT_ONCE, events_in};
use super::{Sums, divide, postings};
use crate::HoldingsError;
use crate::definition::Definition;
use corvid::Address;
use futures::{FutureExt, StreamExt, TryStreamExt, stream};
use itertools::Itertools;
use ledger::sums::{Member, Piece, Region, SumsChange};
use ledger::{File, Grant, View};
use std::sync::Arc;
use store::blocking;
use tokio::sync::{Semaphore, SemaphorePermit};

/// The most rows of several members that one job takes.
const MOST_ROWS: u64 = 1 << 23;

/// Every part by block of one member would seek all its wallets again. So its job may hold this much for each row, up to so many
/// times as much as others.
const BYTES_PER_ROW: usize = 1024;
const GIANT_TIMES: usize = 4;

/// So many wallets are read first, to see how large a job is. That sample grows so many times over until it has half a file's
/// bytes, since two busy wallets can make a smaller one far too large.
const SAMPLED_WALLETS: usize = 256;
const SAMPLE_GROWTH: usize = 8;

/// So that all cores have work, files are made down to this fraction of what they may hold.
const FINEST: usize = 4;

/// The member of each of a job's pieces.
type Owners = Arc<[(Arc<Definition>, Arc<Member>)]>;

enum Read<'a> {
    /// With how many legs each wallet has, and the turn of a large job.
    Whole(Legs, Vec<(Address, u64)>, Option<SemaphorePermit<'a>>),
    /// It is to be so many jobs.
    TooLarge(u64, Vec<(Address, u64)>, Load),
}

impl Sums {
    pub(super) async fn build(
        self: &Arc<Self>,
        view: &View,
        region: &Region,
        grant: &Grant,
    ) -> Result<Outcome, JobError> {
        let (pieces, family) = (view.sums.pieces(region), region.family);
        let (span, rows) = (pieces[0].1, divide::rows_of(view, &pieces));
        if pieces.iter().any(|piece| piece.1 != span) {
            return Ok(Outcome::Parts(
                pieces.into_iter().into_group_map_by(|(_, it)| (it.start, it.end)).into_values().collect(),
            ));
        } else if rows > MOST_ROWS && pieces.len() > 1 {
            return Ok(Outcome::Parts(divide::by_member(view, &pieces, rows.div_ceil(MOST_ROWS))));
        }
        let (definitions, events) = (self.define(view, &pieces).await?, events_in(view, span, u64::MAX));
        let members = pieces.iter().map(|(number, _)| view.sums.members[number].clone());
        let owners: Owners = definitions.iter().cloned().zip(members).collect();
        let (legs, is_indexed) = (Legs::new(family, span), view.accounts.of(family).uncovered(span).next().is_none());
        let read = if events < self.config.scanned_events && (!is_indexed || events < 8 * rows) {
            let (legs, counts) = legs.scan((&*self.files.store, view), definitions).await?;
            Read::Whole(legs, counts, None)
        } else {
            self.read_index(view, legs, &owners).boxed().await?
        };
        match read {
            Read::Whole(legs, counts, _turn) => match self.set_apart(view, &pieces, counts, events).await {
                Some(change) => Ok(Outcome::Change(change)),
                None => self.write_files(view, (pieces, owners), legs, grant).boxed().await.map(Outcome::Files),
            },
            Read::TooLarge(count, counts, load) => match self.set_apart(view, &pieces, counts, events).await {
                Some(change) => Ok(Outcome::Change(change)),
                None => Ok(Outcome::Parts(divide::by_cost(view, family, &pieces, count, load.is_mostly_apart()))),
            },
        }
    }

    async fn read_index(&self, view: &View, mut legs: Legs, owners: &Owners) -> Result<Read<'_>, HoldingsError> {
        let (span, all) = (legs.span(), owners.clone());
        let (events, most_legs) = (events_in(view, span, u64::MAX), (2 * self.config.file_bytes / LEG_BYTES) as u64);
        let (wallets, mut load) = blocking(move || Load::new(&all, span)).await;
        let (room, mut turn) = (self.room_for_legs(owners), None);
        while load.done() < wallets.len() {
            let (done, half) = (load.done(), self.config.file_bytes / 2);
            let is_sample = load.read() < half;
            let end = wallets.len().min(if is_sample { SAMPLED_WALLETS.max(done * SAMPLE_GROWTH) } else { usize::MAX });
            let step = (half * done / load.read().max(1)).min((end - done).div_ceil(READS_AT_ONCE));
            let mut parts = legs.read((&self.accounts, view), (&wallets, done..end, step), most_legs);
            while let Some(part) = parts.try_next().await? {
                // What ends early stands for the whole span.
                let is_whole = part.span == span;
                let times = if is_whole { 1 } else { (events / events_in(view, part.span, u64::MAX).max(1)).max(2) };
                load.add(&part, times);
                let foreseen = if load.read() < half { 0 } else { load.foreseen() };
                // Once it is under way, to divide it would waste what it has read.
                let is_too_large = foreseen > if load.read() < room / 2 { room / 2 * 3 } else { room * 3 };
                if (is_too_large || !is_whole) && (span.len() > 1 || owners.len() > 1) {
                    let count = (load.foreseen().div_ceil(room) as u64).max(times);
                    return Ok(Read::TooLarge(count, load.legs(&wallets), load));
                }
                legs.add(&wallets, part);
                if turn.is_none() && foreseen > self.config.file_bytes / 2 * 3 {
                    turn = self.large_jobs.try_acquire().ok();
                    if turn.is_none() {
                        // Reads that were left standing could hold up the jobs whose turn it is.
                        drop(parts);
                        turn = self.large_jobs.acquire().await.ok();
                        break;
                    }
                }
            }
        }
        Ok(Read::Whole(legs, load.legs(&wallets), turn))
    }

    fn room_for_legs(&self, owners: &Owners) -> usize {
        let (usual, rows) = (self.config.job_bytes, if let [(_, only)] = &owners[..] { only.rows } else { 0 });
        (rows as usize * BYTES_PER_ROW).clamp(usual, GIANT_TIMES * usual)
    }

    async fn set_apart(
        self: &Arc<Self>,
        view: &View,
        pieces: &[Piece],
        legs: Vec<(Address, u64)>,
        events: u64,
    ) -> Option<SumsChange> {
        let (this, view, pieces) = (self.clone(), view.clone(), pieces.to_vec());
        blocking(move || this.sharing.lock().change((&view, &this.definitions, &this.config), &pieces, &legs, events))
            .await
    }

    /// Makes a file on each core, and stores it while the next is made.
    async fn write_files(
        &self,
        view: &View,
        (pieces, owners): (Vec<Piece>, Owners),
        legs: Legs,
        grant: &Grant,
    ) -> Result<Vec<(Vec<Piece>, File)>, JobError> {
        let (most, leaf_legs, cores) = (self.config.file_bytes, self.config.leaf_legs, runtime::cores());
        let work = Arc::new(Work { view: view.clone(), pieces, owners, legs, leaf_legs });
        let whole = work.clone();
        let files = blocking(move || whole.files(most, cores)).await;
        let threads = &Semaphore::new(cores);
        let write = |pieces: Vec<Piece>| {
            let (work, own) = (work.clone(), pieces.clone());
            let shares = if let [only] = pieces[..] { (least_room(view, only) / most).clamp(1, cores) } else { 1 };
            async move {
                let turn = threads.acquire_many(shares as u32).await;
                let bytes = blocking(move || work.file(&own)).await?;
                drop(turn);
                Ok((pieces, self.store(grant, bytes).await?))
            }
            .boxed()
        };
        stream::iter(files.into_iter().map(write).collect_vec()).buffer_unordered(2 * cores).try_collect().await
    }
}

/// What a job's threads share.
struct Work {
    view: View,
    pieces: Vec<Piece>,
    owners: Owners,
    legs: Legs,
    leaf_legs: usize,
}

impl Work {
    /// The pieces of each file, which has `most` bytes or fewer.
    fn files(&self, most: usize, cores: usize) -> Vec<Vec<Piece>> {
        let bytes = self.owners.iter().map(|(definition, member)| self.legs.bytes_of(definition, &member.apart));
        let weights = self.pieces.iter().copied().zip(bytes).collect_vec();
        let usual = (weights.iter().map(|it| it.1).sum::<u64>() as usize / cores).clamp(most / FINEST, most);
        divide::into_files(&self.view, &weights, usual as u64, |it| usual.max(least_room(&self.view, it)) as u64)
    }

    fn file(&self, pieces: &[Piece]) -> Result<bytes::Bytes, JobError> {
        let contracts = &self.view.contracts;
        let tree = |&piece: &Piece| {
            let (definition, member) = &self.owners[self.pieces.partition_point(|it| it.0 < piece.0)];
            let made = postings::tree((definition, &member.apart), (&self.legs, piece.1), self.leaf_legs, contracts);
            made.map(|(tree, due)| (piece, tree, due))
        };
        checked_file(pieces.iter().map(tree).try_collect().map_err(HoldingsError::from)?, contracts)
    }
}
