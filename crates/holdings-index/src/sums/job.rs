//! One job: it writes the file of its region, or else divides the region into jobs that fit a worker's memory.

use super::legs::{LEG_BYTES, Legs, Load, events_in};
use super::measure::Measure;
use super::members::name_of;
use super::tree::{Header, Shape, TreeWriter};
use super::{Sums, file, plan, postings};
use crate::HoldingsError;
use crate::definition::Definition;
use crate::order::Detail;
use crate::section::{self, Excerpt, Malformed};
use bytes::Bytes;
use corvid::Address;
use futures::{FutureExt, StreamExt, TryStreamExt, stream};
use itertools::Itertools;
use ledger::sums::{JobId, Piece, Region, SumsChange};
use ledger::{Command, Contracts, File, Grant, LedgerError, Refusal, State, View, Work};
use std::{ops::Range, sync::Arc};
use store::{Priority, Unpublished, blocking};

/// Each job reads every one of its wallets. So that of a giant may hold this much for each, and is not cut into hundreds.
const BYTES_PER_ROW: usize = 128;

/// The most rows of several members that one job takes.
const MOST_ROWS: u64 = 1 << 23;

/// While cores are idle, a job is divided down to this fraction of what it may hold.
const FINEST: usize = 4;

/// Two trees are read together if no more lies between them. It is about what one more request costs.
const GAP_BYTES: usize = 64 << 10;
const READS_AT_ONCE: usize = 8;

#[derive(Debug, thiserror::Error)]
pub enum JobError {
    #[error("another node has done the job, or it is no longer due")]
    Taken,
    #[error("what was read back does not add up to the legs")]
    ReadBack,
    #[error("{0}")]
    Other(String),
}

impl From<LedgerError> for JobError {
    fn from(error: LedgerError) -> Self {
        match error {
            LedgerError::Refused(Refusal::Taken | Refusal::Fenced(_)) => Self::Taken,
            other => Self::Other(other.to_string()),
        }
    }
}

impl From<HoldingsError> for JobError {
    fn from(error: HoldingsError) -> Self {
        Self::Other(error.to_string())
    }
}

/// A piece's tree, and what it must add up to.
type Tree = (Piece, Vec<u8>, Measure);

enum Outcome {
    Trees(Vec<Tree>, View),
    Parts(Vec<Vec<Piece>>),
    /// The job cannot be done as it is, and this ends it.
    Change(SumsChange),
}

impl Sums {
    /// The bytes of legs or of trees that a job may hold.
    pub(super) fn room_for(&self, view: &State, job: &Region) -> usize {
        let only = job.is_of_one().then(|| view.sums.pieces(job)).and_then(|pieces| pieces.first().copied());
        let rows = only.map_or(0, |(member, _)| view.sums.members[&member].rows as usize);
        self.config.job_bytes.max(rows * BYTES_PER_ROW)
    }

    pub(super) async fn write(self: &Arc<Self>, job: JobId, grant: &Grant) -> Result<(), JobError> {
        let view = self.remote.ledger.view();
        let region = view.sums.jobs.get(&job).ok_or(JobError::Taken)?;
        let outcome = match view.sums.inputs(region).next().is_some() {
            true => self.merge(&view, region).boxed().await?,
            false => self.build(&view, region).boxed().await?,
        };
        let change = match outcome {
            Outcome::Trees(trees, view) => {
                let bytes = blocking(move || checked_file(trees, &view.contracts)).await?;
                let work = |files: &mut store::NewFiles<'_>| Work::Sums(files.add(&bytes));
                return match self.files.store.publish(grant, Priority::Bulk, &[], work).await {
                    Ok(_) => Ok(()),
                    Err(Unpublished::Ledger(error)) => Err(error.into()),
                    Err(error) => Err(JobError::Other(error.to_string())),
                };
            }
            Outcome::Parts(parts) => {
                let regions = parts.into_iter().map(|pieces| view.sums.region(region.family, pieces)).collect();
                SumsChange::Open { instead_of: Some(job), regions }
            }
            Outcome::Change(change) => change,
        };
        Ok(self.remote.ledger.submit(Command::Sums(change)).await.map(drop)?)
    }

    pub(super) async fn define(
        self: &Arc<Self>,
        view: &View,
        pieces: &[Piece],
    ) -> Result<Vec<Arc<Definition>>, HoldingsError> {
        let (this, view, pieces) = (self.clone(), view.clone(), pieces.to_vec());
        let define = move |(number, _): Piece| {
            let member = &view.sums.members[&number];
            let definition =
                this.definitions.get_or_make(name_of(member), &view.funds).filter(|it| it.key == member.key);
            definition.ok_or_else(|| HoldingsError::Unavailable(format!("the fund list lacks {}", name_of(member))))
        };
        blocking(move || pieces.into_iter().map(define).collect()).await
    }

    async fn build(self: &Arc<Self>, view: &View, region: &Region) -> Result<Outcome, HoldingsError> {
        let (pieces, family) = (view.sums.pieces(region), region.family);
        let (span, rows) = (pieces[0].1, rows_of(view, &pieces));
        if pieces.iter().any(|piece| piece.1 != span) {
            return Ok(Outcome::Parts(
                pieces.into_iter().into_group_map_by(|(_, it)| (it.start, it.end)).into_values().collect(),
            ));
        } else if rows > MOST_ROWS && pieces.len() > 1 {
            return Ok(Outcome::Parts(by_member(view, &pieces, rows.div_ceil(MOST_ROWS))));
        }
        let (definitions, events) = (self.define(view, &pieces).await?, events_in(view, span, u64::MAX));
        let is_indexed = view.accounts.of(family).uncovered(span).next().is_none();
        let mut legs = Legs::new(family, span);
        let counts = if events < self.config.scanned_events && (!is_indexed || events < 8 * rows) {
            let counts;
            (legs, counts) = legs.scan((&*self.files.store, view), definitions.clone()).await?;
            counts
        } else {
            let members = pieces.iter().map(|(number, _)| view.sums.members[number].clone());
            let (room, owners) = (self.room_for(view, region), definitions.iter().cloned().zip(members).collect_vec());
            let (wallets, mut load) = blocking(move || Load::new(&owners, span)).await;
            let mut parts = legs.read((&self.accounts, view), &wallets, (2 * room / LEG_BYTES) as u64);
            while let Some(part) = parts.try_next().await? {
                // What ends early stands for the whole span.
                let is_whole = part.span == span;
                load.add(
                    &part,
                    if is_whole { 1 } else { (events / events_in(view, part.span, u64::MAX).max(1)).max(2) },
                );
                let count = self.parts_for(view, load.foreseen(), room, part.places.start == 0);
                if !is_whole || (count > 1 && (span.len() > 1 || pieces.len() > 1)) {
                    return Ok(match self.set_apart(view, &pieces, load.legs(&wallets), events).await {
                        Some(change) => Outcome::Change(change),
                        None => Outcome::Parts(divided(view, &pieces, count.max(2), load.is_mostly_apart())),
                    });
                }
                legs.add(&wallets, part);
            }
            load.legs(&wallets)
        };
        if let Some(change) = self.set_apart(view, &pieces, counts, events).await {
            return Ok(Outcome::Change(change));
        }
        let (this, view) = (self.clone(), view.clone());
        let trees = move || {
            let tree = |(&piece, definition): (&Piece, &Arc<Definition>)| {
                let apart = &view.sums.members[&piece.0].apart;
                let (tree, due) = postings::tree((definition, apart), &legs, this.config.leaf_legs, &view.contracts)?;
                Ok::<_, Malformed>((piece, tree, due))
            };
            Ok(Outcome::Trees(pieces.iter().zip(&definitions).map(tree).try_collect()?, view))
        };
        blocking(trees).await
    }

    /// Into how many jobs one of `bytes` is divided. Once it is under way, that is done only for want of room.
    fn parts_for(&self, view: &State, bytes: usize, room: usize, is_early: bool) -> u64 {
        let idle = (view.workers().count() * runtime::cores() + 1).saturating_sub(view.sums.jobs.len());
        let needed = if bytes > room / 2 * 3 { bytes.div_ceil(room) } else { 1 };
        needed.max(if is_early { idle.min(bytes / (room / FINEST)) } else { 1 }) as u64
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

    async fn merge(self: &Arc<Self>, view: &View, region: &Region) -> Result<Outcome, HoldingsError> {
        let (mut inputs, mut newest) = (Vec::<(&File, Vec<(Piece, Range<usize>)>)>::new(), view.clone());
        for (id, input) in view.sums.inputs(region).collect_vec() {
            let file = view.files.get(id).expect("it is listed");
            let directory = self.files.directory(file).await?;
            if !newest.contracts.includes(directory.contracts()) {
                newest = self.files.view_for(&directory).await?;
            }
            let is_taken = |&(member, span): &Piece| region.spans_of(member).any(|it| it.covers(span));
            let pieces = view.sums.pieces(input).into_iter().filter(is_taken);
            inputs.push((file, pieces.map(|it| directory.find(it).map(|range| (it, range))).try_collect()?));
        }
        let weights = inputs.iter().flat_map(|(_, trees)| trees).map(|(piece, range)| (*piece, range.len() as u64));
        let weights = weights.sorted_by_key(|&((member, span), _)| (member, span.start)).collect_vec();
        let parts = plan::divide(&weights, self.room_for(view, region) as u64);
        if parts.len() > 1 {
            return Ok(Outcome::Parts(parts));
        }
        let reads = inputs.iter().map(|(file, trees)| self.read_trees(file, trees).boxed()).collect_vec();
        let mut trees = stream::iter(reads).buffered(READS_AT_ONCE).try_concat().boxed().await?;
        let (pieces, leaf_legs) = (view.sums.pieces(region), self.config.leaf_legs);
        let files = inputs.iter().map(|(file, _)| file.id).collect();
        Ok(blocking(move || {
            trees.sort_by_key(|&((member, span), _)| (member, span.start));
            let mut rest = &trees[..];
            let join = |piece: Piece| {
                let len =
                    rest.iter().take_while(|((member, span), _)| *member == piece.0 && piece.1.covers(*span)).count();
                joined(piece, rest.split_off(..len).expect("they were counted"), leaf_legs, &newest.contracts)
            };
            match pieces.into_iter().map(join).try_collect() {
                Ok(trees) => Outcome::Trees(trees, newest),
                Err(error @ Malformed) => {
                    tracing::error!(%error, "funds' sums could not be merged, and are built again");
                    Outcome::Change(SumsChange::Drop(files))
                }
            }
        })
        .await)
    }

    /// Those that have any postings.
    async fn read_trees(
        &self,
        file: &File,
        trees: &[(Piece, Range<usize>)],
    ) -> Result<Vec<(Piece, Bytes)>, HoldingsError> {
        let filled = trees.iter().filter(|(_, range)| !range.is_empty()).collect_vec();
        let reads = store::coalesce(filled.iter().map(|(_, range)| range.clone()), GAP_BYTES);
        let (mut filled, mut found) = (filled.into_iter().peekable(), Vec::new());
        for read in reads {
            let bytes = self.files.read_range(file, &read).await?;
            while let Some((piece, range)) = filled.next_if(|(_, range)| range.end <= read.end) {
                found.push((*piece, bytes.slice(range.start - read.start..range.end - read.start)));
            }
        }
        Ok(found)
    }
}

fn rows_of(view: &State, pieces: &[Piece]) -> u64 {
    pieces.iter().map(|(member, _)| u64::from(view.sums.members[member].rows)).sum()
}

/// At least two parts. Every part by member would have to read the wallets that are apart.
fn divided(view: &State, pieces: &[Piece], count: u64, is_mostly_apart: bool) -> Vec<Vec<Piece>> {
    if pieces.len() > 1 && (!is_mostly_apart || pieces[0].1.len() == 1) {
        return by_member(view, pieces, count);
    }
    let part = |span| pieces.iter().map(|&(member, _)| (member, span)).collect();
    plan::cut(view, pieces[0].1, count).into_iter().map(part).collect()
}

/// At least two parts, of several members' pieces.
fn by_member(view: &State, pieces: &[Piece], count: u64) -> Vec<Vec<Piece>> {
    let weights = pieces.iter().map(|&piece| (piece, rows_of(view, &[piece]))).collect_vec();
    plan::divide(&weights, rows_of(view, pieces).div_ceil(count.max(2)))
}

fn checked_file(trees: Vec<Tree>, contracts: &Contracts) -> Result<Bytes, JobError> {
    let (pieces, due): (Vec<Piece>, Vec<Measure>) = trees.iter().map(|&(piece, _, due)| (piece, due)).unzip();
    let bytes = file::write(&trees.into_iter().map(|(piece, tree, _)| (piece, tree)).collect_vec(), contracts);
    if file::verify(&bytes, &pieces, contracts) == Ok(due) { Ok(bytes) } else { Err(JobError::ReadBack) }
}

/// One tree from the leaves of several, which are in order. It must add up to what they did when they were made from legs.
fn joined(piece: Piece, trees: &[(Piece, Bytes)], leaf_legs: usize, contracts: &Contracts) -> Result<Tree, Malformed> {
    let (mut due, mut leaves, mut blocks) = (Measure::default(), Vec::new(), Vec::new());
    let (sample_bytes, mut bytes) = (leaf_legs, 0);
    for ((_, span), tree) in trees {
        let header = Header::read(tree, tree.len())?;
        due += header.measure;
        if *span == piece.1 {
            return Ok((piece, tree.to_vec(), due));
        }
        for (node, sources) in header.shape.cover(*span, Detail::Legs) {
            bytes += header.bytes_of(node, true);
            blocks.resize(bytes / sample_bytes, sources.start);
            for range in header.sections(node, true).filter(|range| !range.is_empty()) {
                leaves.push(Excerpt { section: section::with_addresses(&tree[range], contracts, |_| true)?, sources });
            }
        }
    }
    let (mut writer, mut tree) = (TreeWriter::new(Shape::cut(piece.1, blocks, LEG_BYTES)), Vec::new());
    section::merge_with_items(&leaves, |token, own, items| {
        writer.push(&token, contracts.id_of(&token).unwrap_or(Contracts::UNLISTED), own, items);
    })?;
    writer.finish(due, &mut tree);
    Ok((piece, tree, due))
}

#[cfg(test)]
mod tests {
    use super::super::measure::OfLegs;
    use super::*;
    use crate::posting::{Kind, Posting};
    use accounts::{Leg, Role};
    use corvid::{Position, Span, U256, token::Form};

    #[test]
    fn a_file_is_refused_unless_it_has_just_the_postings_of_its_legs() {
        let (token, span, mut due) = (Address::repeat_byte(7), Span::new(0, 100), OfLegs::default());
        let stakes = Definition::of_wallet(Address::ZERO).stakes;
        let posting = |block| {
            let (position, amount) = (Position { block, tx_index: 0, event_index: 0 }, U256::from(block));
            due.add(
                &stakes,
                &Leg { position, token, item: None, form: Form::Transfer, role: Role::Sent, amount },
                false,
            );
            Posting { amount: amount.into(), ..Posting::one_event(Kind::Out, Form::Transfer, block, block) }
        };
        let (sound, due) = (span.heights().map(posting).collect_vec(), due.finish(Kind::Irregular));
        let is_taken = |change: fn(&mut Vec<Posting>)| {
            let (mut writer, mut tree) = (TreeWriter::new(Shape::cut(span, span.heights().collect(), 3)), Vec::new());
            let mut postings = sound.clone();
            change(&mut postings);
            writer.push(&token, Contracts::UNLISTED, &mut postings, &mut []);
            writer.finish(due, &mut tree);
            checked_file(vec![((0, span), tree, due)], &Contracts::default()).is_ok()
        };
        assert!(is_taken(|_| {}));
        let changes: [fn(&mut Vec<Posting>); 7] = [
            |all| all.clear(),
            |all| _ = all.remove(0),
            |all| all.push(all[5]),
            |all| all[5].kind = Kind::Internal,
            |all| all[5].effective += 1,
            |all| all[5].amount += (U256::ONE << 200_usize).into(),
            |all| (all[5].amount, all[6].amount) = (all[6].amount, all[5].amount),
        ];
        assert_eq!(changes.map(is_taken), [false; 7]);
    }
}
