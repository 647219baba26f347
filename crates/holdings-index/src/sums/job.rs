//! One job: it writes the files of its region, or else divides the region into jobs that fit a worker's memory.

use super::legs::LEG_BYTES;
use super::measure::Measure;
use super::members::name_of;
use super::sizing::FILE_GROWTH;
use super::tree::{Header, Shape, TreeWriter};
use super::{Sums, divide, file};
use crate::HoldingsError;
use crate::definition::Definition;
use crate::order::Detail;
use crate::overdrafts::suspects;
use crate::section::{self, Excerpt, Malformed};
use bytes::Bytes;
use futures::{FutureExt, StreamExt, TryStreamExt, stream};
use itertools::Itertools;
use ledger::sums::{JobId, Piece, Region, SumsChange};
use ledger::{Command, Contracts, File, FileId, Grant, LedgerError, Refusal, State, View, Work};
use std::{ops::Range, sync::Arc};
use store::{Priority, Unpublished, blocking};

/// Two trees are read together if no more lies between them. It is about what one more request costs.
const GAP_BYTES: usize = 64 << 10;
const READS_AT_ONCE: usize = 8;

/// Jobs that make one file's worth take turns for memory with those that make more.
pub const SMALL_JOBS: &str = "small sums";
pub const LARGE_JOBS: &str = "large sums";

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
pub type Tree = (Piece, Vec<u8>, Measure);

pub enum Outcome {
    /// They are stored, and yet to be committed.
    Files(Vec<(Vec<Piece>, File)>),
    Parts(Vec<Vec<Piece>>),
    /// The job cannot be done as it is, and this ends it.
    Change(SumsChange),
}

impl Sums {
    /// The bytes of legs or of trees that one of a job's files may have.
    pub(super) fn room_for(&self, view: &State, job: &Region) -> usize {
        let only = job.is_of_one().then(|| view.sums.pieces(job)).and_then(|pieces| pieces.first().copied());
        self.config.file_bytes.max(only.map_or(0, |piece| self.config.giant_file_bytes(view, piece)))
    }

    pub(super) async fn write(self: &Arc<Self>, job: JobId, grant: &Grant) -> Result<(), JobError> {
        let view = self.remote.ledger.view();
        let region = view.sums.jobs.get(&job).ok_or(JobError::Taken)?;
        let outcome = match view.sums.inputs(region).next().is_some() {
            true => self.merge(&view, region, grant).boxed().await?,
            false => self.build(&view, region, grant).boxed().await?,
        };
        let region_of = |pieces| view.sums.region(region.family, pieces);
        let change = match outcome {
            Outcome::Files(files) => {
                let (parts, files): (Vec<_>, Vec<_>) =
                    files.into_iter().map(|(pieces, file)| ((file.id, region_of(pieces)), file)).unzip();
                let work = |_: &mut store::NewFiles<'_>| Work::Sums(parts.clone());
                return match self.files.store.publish(grant, Priority::Bulk, &files, work).await {
                    Ok(_) => Ok(()),
                    Err(Unpublished::Ledger(error)) => Err(error.into()),
                    Err(error) => Err(JobError::Other(error.to_string())),
                };
            }
            Outcome::Parts(parts) => {
                SumsChange::Open { instead_of: Some(job), regions: parts.into_iter().map(region_of).collect() }
            }
            Outcome::Change(change) => change,
        };
        Ok(self.remote.ledger.submit(Command::Sums(change)).await.map(drop)?)
    }

    /// Writes the copies of one of a job's files.
    pub(super) async fn store(&self, grant: &Grant, bytes: Bytes) -> Result<File, JobError> {
        let stored = self.files.store.put_named(grant, Priority::Bulk, |files| files.add(&bytes)).await;
        Ok(stored.map_err(HoldingsError::from)?.1.remove(0))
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

    async fn merge(self: &Arc<Self>, view: &View, region: &Region, grant: &Grant) -> Result<Outcome, JobError> {
        let (mut inputs, mut newest) = (Vec::<(&File, Vec<(Piece, Range<usize>)>)>::new(), view.clone());
        for (id, input) in view.sums.inputs(region).collect_vec() {
            let file = view.files.get(id).expect("it is listed");
            let Ok(directory) = self.files.directory_if_sound(file).await.map_err(HoldingsError::from)? else {
                return Ok(build_again(vec![id]));
            };
            if newest.contracts.len() < directory.contracts().len {
                newest = self.files.view_for(&directory).await?;
            }
            let is_taken = |&(member, span): &Piece| region.spans_of(member).any(|it| it.covers(span));
            let pieces = view.sums.pieces(input).into_iter().filter(is_taken);
            let tree = |it| Some((it, directory.find(it).ok().filter(|range| range.end as u64 <= file.bytes)?));
            match pieces.map(tree).collect() {
                Some(trees) if newest.contracts.includes(directory.contracts()) => inputs.push((file, trees)),
                _ => return Ok(build_again(vec![id])),
            }
        }
        let weights = inputs.iter().flat_map(|(_, trees)| trees).map(|(piece, range)| (*piece, range.len() as u64));
        let weights = weights.sorted_by_key(|&((member, span), _)| (member, span.start)).collect_vec();
        let parts = divide::by_weight(&weights, self.room_for(view, region) as u64);
        if parts.len() > 1 {
            return Ok(Outcome::Parts(parts));
        }
        let _memory = self
            .config
            .memory
            .reserve(SMALL_JOBS, FILE_GROWTH * weights.iter().map(|it| it.1 as usize).sum::<usize>())
            .await;
        let reads = inputs.iter().map(|(file, trees)| self.read_trees(file, trees).boxed()).collect_vec();
        let mut trees = stream::iter(reads).buffered(READS_AT_ONCE).try_concat().boxed().await?;
        let (pieces, leaf_legs) = (view.sums.pieces(region), self.config.leaf_legs);
        let merged = blocking(move || {
            trees.sort_by_key(|&((member, span), _)| (member, span.start));
            let mut rest = &trees[..];
            let join = |piece: Piece| {
                let len =
                    rest.iter().take_while(|((member, span), _)| *member == piece.0 && piece.1.covers(*span)).count();
                joined(piece, rest.split_off(..len).expect("they were counted"), leaf_legs, &newest.contracts)
            };
            pieces.into_iter().map(join).try_collect().map(|trees| checked_file(trees, &newest.contracts))
        });
        Ok(match merged.await {
            Ok(Ok(bytes)) => Outcome::Files(vec![(view.sums.pieces(region), self.store(grant, bytes).await?)]),
            // Leaves that disagree with their header show only when the new file is read back.
            Ok(Err(_)) | Err(Malformed) => build_again(inputs.iter().map(|(file, _)| file.id).collect()),
        })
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

/// Ends a merge that would fail again and again with these inputs.
fn build_again(files: Vec<FileId>) -> Outcome {
    tracing::error!(?files, "files of funds' sums could not be merged, and are built again");
    Outcome::Change(SumsChange::Drop(files))
}

pub fn checked_file(trees: Vec<Tree>, contracts: &Contracts) -> Result<Bytes, JobError> {
    let (pieces, due): (Vec<Piece>, Vec<Measure>) = trees.iter().map(|&(piece, _, due)| (piece, due)).unzip();
    let bytes = file::write(&trees.into_iter().map(|(piece, tree, _)| (piece, tree)).collect_vec(), contracts);
    if file::verify(&bytes, &pieces, contracts) == Ok(due) { Ok(bytes) } else { Err(JobError::ReadBack) }
}

/// One tree from the leaves of several, which are in order. It must add up to what they did when they were made from legs.
fn joined(piece: Piece, trees: &[(Piece, Bytes)], leaf_legs: usize, contracts: &Contracts) -> Result<Tree, Malformed> {
    let (mut due, mut leaves, mut blocks) = (Measure::default(), Vec::new(), Vec::new());
    let (sample_bytes, mut bytes) = (leaf_legs, 0);
    let mut suspects = Vec::new();
    for ((_, span), tree) in trees {
        let header = Header::read(tree, tree.len())?;
        due += header.measure;
        if *span == piece.1 {
            return Ok((piece, tree.to_vec(), due));
        }
        suspects.push((*span, header.suspects().map(|range| &tree[range])));
        for (node, sources) in header.shape.cover(*span, Detail::Legs) {
            bytes += header.bytes_of(node, true);
            blocks.resize(bytes / sample_bytes, sources.start);
            for range in header.sections(node, true).filter(|range| !range.is_empty()) {
                leaves.push(Excerpt { section: section::with_addresses(&tree[range], contracts)?, sources });
            }
        }
    }
    let (mut writer, mut tree) = (TreeWriter::new(Shape::cut(piece.1, blocks, LEG_BYTES)), Vec::new());
    section::merge_with_items(&leaves, |token, own, items| {
        writer.push(&token, contracts.id_of(&token).unwrap_or(Contracts::UNLISTED), own, items);
    })?;
    writer.finish(due, suspects::joined(&suspects, piece.1)?, &mut tree);
    Ok((piece, tree, due))
}

#[cfg(test)]
mod tests {
    use super::super::measure::OfLegs;
    use super::*;
    use crate::posting::{Kind, Posting};
    use accounts::{Leg, Role};
    use corvid::{Address, Position, Span, U256, token::Form};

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
            writer.finish(due, Default::default(), &mut tree);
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
