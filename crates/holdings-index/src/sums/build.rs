//! A job that makes files of sums from their members' legs.
//!
//! To find a few thousand wallets in a run costs nearly as much as to find all. So a job reads as many as the node can hold, and
//! only then shares out the work among its cores.

mod suspects;

use super::job::{JobError, LARGE_JOBS, Outcome, SMALL_JOBS, checked_file};
use super::legs::{LEG_BYTES, Legs, Load, MOST_READS_AT_ONCE, READS_AT_ONCE, events_in};
use super::sizing::FILE_GROWTH;
use super::{Config, Sums, divide, postings};
use crate::HoldingsError;
use crate::definition::Definition;
use crate::overdrafts::{Dip, Index};
use admission::Permit;
use corvid::Address;
use futures::{FutureExt, StreamExt, TryStreamExt, stream};
use itertools::Itertools;
use ledger::sums::{Member, Piece, Region, SumsChange};
use ledger::{File, Grant, View};
use std::sync::Arc;
use store::blocking;
use tokio::sync::Semaphore;
use tokio::time::Instant;

/// The most rows of several members that one job takes.
const MOST_ROWS: u64 = 1 << 23;

/// So many wallets are read first, to see whether a job may be too large. That sample grows so many times over until it has half a file's
/// bytes, since two busy wallets can make a smaller one far too large.
const SAMPLED_WALLETS: usize = 256;
const SAMPLE_GROWTH: usize = 8;

/// So that all cores have work, files are made down to this fraction of what they may hold.
const FINEST: usize = 4;

/// The member of each of a job's pieces.
type Owners = Arc<[(Arc<Definition>, Arc<Member>)]>;

enum Read {
    /// With how many legs each wallet has, and the memory of a large job.
    Whole(Legs, Vec<(Address, u64)>, Option<Permit>),
    /// With its wallets.
    TooLarge(Vec<Address>, Load),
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
        let began = Instant::now();
        let read = if events < self.config.scanned_events && (!is_indexed || events < 8 * rows) {
            let (legs, counts) = legs.scan((&*self.files.store, view), definitions).await?;
            Read::Whole(legs, counts, None)
        } else {
            self.read_index(view, legs, (&pieces, &owners)).boxed().await?
        };
        if events >= self.config.scanned_events {
            let (seconds, fits) = (began.elapsed().as_secs_f32(), matches!(read, Read::Whole(..)));
            tracing::debug!(lease = grant.lease().epoch.0, ?family, %span, rows, fits, seconds, "a job has read its legs");
        }
        match read {
            Read::Whole(legs, counts, memory) => {
                let bytes = counts.iter().map(|it| it.1 as usize * LEG_BYTES).sum::<usize>();
                if let Some(change) = self.set_apart(view, &pieces, counts, events).await {
                    return Ok(Outcome::Change(change));
                }
                let _memory = match memory {
                    Some(memory) => memory,
                    None => self.config.memory.reserve(SMALL_JOBS, FILE_GROWTH * bytes).await,
                };
                self.write_files(view, (pieces, owners), legs, grant).boxed().await.map(Outcome::Files)
            }
            Read::TooLarge(wallets, load) => {
                if let Some(change) = self.set_apart(view, &pieces, load.legs(&wallets), events).await {
                    return Ok(Outcome::Change(change));
                }
                let (view, size) = (view.clone(), (load.foreseen() as u64, self.room_for_legs(&owners) as u64));
                let config = self.config.clone();
                let parts = blocking(move || {
                    let weights = pieces.into_iter().zip(load.weights(&wallets, &owners)).collect_vec();
                    divide::by_cost((&view, &config), family, &weights, size, load.is_mostly_apart())
                });
                Ok(Outcome::Parts(parts.await))
            }
        }
    }

    /// A job that seems too large has its other wallets surveyed, and is divided only if it is. So its parts mostly fit at once.
    async fn read_index(
        &self,
        view: &View,
        mut legs: Legs,
        (pieces, owners): (&[Piece], &Owners),
    ) -> Result<Read, HoldingsError> {
        let (span, all, index) = (legs.span(), owners.clone(), (&*self.accounts, view));
        let (wallets, mut load) = blocking(move || Load::new(&all, span)).await;
        let (room, half) = (self.room_for_legs(owners), self.config.file_bytes / 2);
        let giant_file = if let [only] = *pieces { self.config.giant_file_bytes(view, only) } else { 0 };
        let (memory, needed) = (&self.config.memory, self.config.large_job_bytes(room, giant_file));
        let (can_divide, mut is_surveyed, mut turn) = (span.len() > 1 || owners.len() > 1, false, None);
        let foreseen =
            |load: &Load, is_surveyed: bool| if is_surveyed || load.read() >= half { load.foreseen() } else { 0 };
        // Once it is under way, to divide it would waste what it has read.
        let most = |load: &Load| if load.read() < room / 2 { room / 2 * 3 } else { room * 3 };
        let needs_turn = |foreseen: usize| foreseen > self.config.file_bytes / 2 * 3;
        let mut was_refused = false;
        loop {
            let done = load.done();
            if can_divide && !is_surveyed && (was_refused || foreseen(&load, false) > most(&load)) {
                load.expect(legs.survey(index, &wallets[done..]).await);
                (is_surveyed, was_refused) = (true, false);
            }
            if is_surveyed && (was_refused || load.foreseen() > most(&load)) {
                return Ok(Read::TooLarge(wallets, load));
            } else if turn.is_none() && needs_turn(foreseen(&load, is_surveyed)) {
                turn = Some(memory.reserve(LARGE_JOBS, needed).await);
            }
            if done == wallets.len() {
                return Ok(Read::Whole(legs, load.legs(&wallets), turn));
            }
            let is_sample = !is_surveyed && load.read() < half;
            let end = wallets.len().min(if is_sample { SAMPLED_WALLETS.max(done * SAMPLE_GROWTH) } else { usize::MAX });
            let (known, bytes) = if is_surveyed { (wallets.len(), load.foreseen()) } else { (done, load.read()) };
            let step = (half * known / bytes.max(1)).min((end - done).div_ceil(READS_AT_ONCE));
            // Nothing large is fetched before its memory is reserved.
            let limit = if turn.is_some() || is_surveyed { room * 3 } else { self.config.file_bytes / 2 * 3 };
            let most_bytes = if can_divide { limit as u64 } else { u64::MAX };
            let at_once = if turn.is_some() { room / self.config.file_bytes } else { 0 };
            let pace = (step, at_once.clamp(READS_AT_ONCE, MOST_READS_AT_ONCE));
            let mut parts = legs.read(index, (&wallets, done..end), pace, (u64::MAX, most_bytes));
            while let Some(part) = parts.try_next().await? {
                let Some(part) = part else {
                    was_refused = true;
                    break;
                };
                load.add(&part);
                legs.add(&wallets, part);
                let foreseen = foreseen(&load, is_surveyed);
                if turn.is_none() && needs_turn(foreseen) {
                    turn = memory.try_reserve(LARGE_JOBS, needed);
                }
                // The reads under way are dropped: left standing, they could hold up the jobs whose turn it is.
                if (can_divide && foreseen > most(&load)) || (turn.is_none() && needs_turn(foreseen)) {
                    break;
                }
            }
        }
    }

    fn room_for_legs(&self, owners: &Owners) -> usize {
        self.config.legs_bytes(if let [(_, only)] = &owners[..] { only.rows.into() } else { 0 })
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

    /// Makes a file on each thread, and stores it while the next is made.
    async fn write_files(
        &self,
        view: &View,
        (pieces, owners): (Vec<Piece>, Owners),
        legs: Legs,
        grant: &Grant,
    ) -> Result<Vec<(Vec<Piece>, File)>, JobError> {
        let (most, leaf_legs, cores) = (self.config.file_bytes, self.config.leaf_legs, self.config.threads);
        let (legs, index) = (Arc::new(legs), Index { accounts: &self.accounts, view, is_for_job: true, seen: &[] });
        let suspects = suspects::of_job(index, &legs, &self.config).await?;
        let work = Arc::new(Work { view: view.clone(), pieces, owners, legs, suspects, leaf_legs });
        let (whole, config) = (work.clone(), self.config.clone());
        let files = blocking(move || whole.files(&config)).await;
        let threads = &Semaphore::new(cores);
        let write = |pieces: Vec<Piece>| {
            let (work, own) = (work.clone(), pieces.clone());
            let shares = if let [only] = pieces[..] {
                (self.config.giant_file_bytes(view, only) / (2 * most)).clamp(1, cores)
            } else {
                1
            };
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
    legs: Arc<Legs>,
    suspects: Vec<Dip>,
    leaf_legs: usize,
}

impl Work {
    /// The pieces of each file, which has about [`Config::file_bytes`] or fewer.
    fn files(&self, config: &Config) -> Vec<Vec<Piece>> {
        let (most, cores) = (config.file_bytes, config.threads);
        let bytes = self.owners.iter().map(|(definition, member)| self.legs.bytes_of(definition, &member.apart));
        let weights = self.pieces.iter().copied().zip(bytes).collect_vec();
        let usual = (weights.iter().map(|it| it.1).sum::<u64>() as usize / cores).clamp(most / FINEST, most);
        divide::into_files(&self.view, &weights, usual as u64, |it| {
            usual.max(config.giant_file_bytes(&self.view, it)) as u64
        })
    }

    fn file(&self, pieces: &[Piece]) -> Result<bytes::Bytes, JobError> {
        let contracts = &self.view.contracts;
        let tree = |&piece: &Piece| {
            let (definition, member) = &self.owners[self.pieces.partition_point(|it| it.0 < piece.0)];
            let made = postings::tree(
                (definition, &member.apart),
                (&self.legs, &self.suspects, piece.1),
                self.leaf_legs,
                contracts,
            );
            made.map(|(tree, due)| (piece, tree, due))
        };
        checked_file(pieces.iter().map(tree).try_collect().map_err(HoldingsError::from)?, contracts)
    }
}
