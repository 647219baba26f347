//! The ledger's part of large funds' stored sums. They are derived data: they never gate W, and what no file has is summed
//! from the index by account.
//!
//! A file has some members' postings over some settled blocks. No two files have the same member at the same block, and nor
//! do two jobs. So a job either builds what no file has, or takes over whole pieces from other files.

use crate::accounts::Family;
use crate::command::require;
use crate::runs::is_settled;
use crate::{FileId, FundsVersion, IngestLog, Refusal};
use corvid::{Address, Height, Span};
use imbl::OrdMap;
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;
use std::sync::Arc;

/// Names a member. Numbers are never used again.
pub type Number = u32;

pub type JobId = u64;

/// One member's postings over contiguous blocks.
pub type Piece = (Number, Span);

/// A fund's definition that has stored sums.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Member {
    /// A hash of its name and rows, by which a question finds it.
    pub key: u128,
    pub name: String,
    pub since: FundsVersion,
    pub rows: u32,
    /// Busy wallets whose own postings its files leave out, in order. Those are read from the index.
    pub apart: Vec<Address>,
}

/// The same blocks of the members from `first` through `last`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
struct Tile {
    first: Number,
    last: Number,
    span: Span,
}

/// A set of pieces, of which no two of one member touch.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Region {
    pub family: Family,
    tiles: Vec<Tile>,
}

impl Region {
    /// One member's pieces.
    pub fn spans_of(&self, member: Number) -> impl Iterator<Item = Span> {
        self.tiles.iter().filter(move |tile| (tile.first..=tile.last).contains(&member)).map(|tile| tile.span)
    }

    pub fn reaches(&self, span: Span) -> bool {
        self.tiles.iter().any(|tile| tile.span.overlaps(span))
    }

    pub fn overlaps(&self, other: &Region) -> bool {
        let meet = |a: &Tile, b: &Tile| a.first <= b.last && b.first <= a.last && a.span.overlaps(b.span);
        self.family == other.family && self.tiles.iter().any(|a| other.tiles.iter().any(|b| meet(a, b)))
    }

    /// Whether it names a single member.
    pub fn is_of_one(&self) -> bool {
        self.tiles.iter().all(|tile| (tile.first, tile.last) == (self.tiles[0].first, self.tiles[0].first))
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SumsFile {
    /// What is read from it. Members that leave and merges make that less than it holds.
    pub region: Region,
    /// The [`Sums::area`] that it was written with.
    pub area: u64,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum SumsChange {
    /// Ends some memberships, and then numbers the new members in their order. One whose key is there already is passed over.
    Members { remove: Vec<Number>, add: Vec<Member> },
    /// Opens a job for each region, in place of one that was too large for a worker, if any.
    Open { instead_of: Option<JobId>, regions: Vec<Region> },
    /// Drops files that are lost or of no more use, and the jobs that would read them.
    Drop(Vec<FileId>),
    /// Drops the files and jobs of a family that is no longer asked about.
    Retire(Family),
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Sums {
    pub members: OrdMap<Number, Arc<Member>>,
    numbers: OrdMap<u128, Number>,
    pub files: OrdMap<FileId, Arc<SumsFile>>,
    /// Each is to write the files of its region.
    pub jobs: OrdMap<JobId, Arc<Region>>,
    next_number: Number,
    next_job: JobId,
}

impl Sums {
    pub fn number_of(&self, key: u128) -> Option<Number> {
        self.numbers.get(&key).copied()
    }

    /// Those of members that have not left, in order.
    pub fn pieces(&self, region: &Region) -> Vec<Piece> {
        let of_tile = |&Tile { first, last, span }| self.members.range(first..=last).map(move |(&it, _)| (it, span));
        let mut pieces: Vec<Piece> = region.tiles.iter().flat_map(of_tile).collect();
        pieces.sort_by_key(|&(member, span)| (member, span.start));
        pieces
    }

    /// Joins the pieces that touch. They must not overlap.
    pub fn region(&self, family: Family, mut pieces: Vec<Piece>) -> Region {
        pieces.sort_by_key(|&(member, span)| (member, span.start));
        pieces.dedup_by(|(next, above), (member, below)| {
            let touches = next == member && below.end == above.start;
            below.end = if touches { above.end } else { below.end };
            touches
        });
        pieces.sort_by_key(|&(member, span)| (span.start, span.end, member));
        let mut tiles: Vec<Tile> = Vec::new();
        for (member, span) in pieces {
            let is_next = |last| member == last + 1 || self.members.range(last + 1..member).next().is_none();
            match tiles.last_mut() {
                Some(tile) if tile.span == span && is_next(tile.last) => tile.last = member,
                _ => tiles.push(Tile { first: member, last: member, span }),
            }
        }
        Region { family, tiles }
    }

    /// Its rows times their blocks, which stands for the room that it takes.
    pub fn area(&self, region: &Region) -> u64 {
        self.area_below(region, Height::MAX)
    }

    fn area_below(&self, region: &Region, end: Height) -> u64 {
        let rows = |it: &Tile| self.members.range(it.first..=it.last).map(|(_, it)| u64::from(it.rows)).sum::<u64>();
        let blocks = |it: &Tile| it.span.end.min(end).saturating_sub(it.span.start);
        region.tiles.iter().fold(0, |area, tile| area.saturating_add(rows(tile).saturating_mul(blocks(tile))))
    }

    /// The [area](Self::area) of a family's files in the blocks below `end`.
    pub fn stored_area(&self, family: Family, end: Height) -> u64 {
        let own = self.files.values().filter(|file| file.region.family == family);
        own.fold(0, |area, file| area.saturating_add(self.area_below(&file.region, end)))
    }

    /// The files from which a job takes pieces.
    pub fn inputs<'a>(&'a self, job: &'a Region) -> impl Iterator<Item = (FileId, &'a Region)> {
        self.files.iter().map(|(&id, file)| (id, &file.region)).filter(|(_, region)| region.overlaps(job))
    }

    /// Returns the files dropped.
    pub(crate) fn change(&mut self, change: SumsChange, log: &IngestLog) -> Result<Vec<FileId>, Refusal> {
        match change {
            SumsChange::Members { remove, add } => {
                for member in remove.iter().filter_map(|number| self.members.remove(number)) {
                    self.numbers.remove(&member.key);
                }
                for member in add {
                    if self.number_of(member.key).is_none() {
                        self.numbers.insert(member.key, self.next_number);
                        self.members.insert(self.next_number, Arc::new(member));
                        self.next_number += 1;
                    }
                }
                Ok(if remove.is_empty() { Vec::new() } else { self.forget_former_members() })
            }
            SumsChange::Open { instead_of, regions } => {
                if instead_of.is_some_and(|job| self.jobs.remove(&job).is_none()) {
                    return Err(Refusal::Taken);
                }
                regions.into_iter().try_for_each(|region| self.open(region, log)).map(|()| Vec::new())
            }
            SumsChange::Drop(files) => Ok(self.drop_files(|id| files.contains(&id))),
            SumsChange::Retire(family) => Ok(self.drop_where(|region| region.family == family)),
        }
    }

    fn names_members(&self, region: &Region) -> bool {
        region.tiles.iter().all(|tile| tile.first <= tile.last && tile.last < self.next_number)
    }

    fn open(&mut self, region: Region, log: &IngestLog) -> Result<(), Refusal> {
        require!(self.names_members(&region), "the job names no member");
        // Unsettled blocks may be replaced while they are read.
        let (starts, ends) = (region.tiles.iter().map(|it| it.span.start), region.tiles.iter().map(|it| it.span.end));
        let hull = Span::new(starts.min().unwrap_or(0), ends.max().unwrap_or(0));
        require!(is_settled(log, hull), "{hull} is not settled");
        let region = self.region(region.family, self.pieces(&region));
        if self.jobs.values().any(|job| job.overlaps(&region)) || !self.is_new_or_whole(&region) {
            return Err(Refusal::Taken);
        }
        if !region.tiles.is_empty() {
            self.jobs.insert(self.next_job, Arc::new(region));
            self.next_job += 1;
        }
        Ok(())
    }

    /// Whether no file has any of `job`, or whole pieces of files make up just that.
    fn is_new_or_whole(&self, job: &Region) -> bool {
        let is_taken = |&(member, span): &Piece| job.spans_of(member).any(|it| it.overlaps(span));
        let taken = Vec::from_iter(self.inputs(job).flat_map(|(_, input)| self.pieces(input)).filter(is_taken));
        taken.is_empty() || self.region(job.family, taken) == *job
    }

    /// Lists a job's files, and returns those that are left with nothing.
    pub(crate) fn commit(&mut self, job: JobId, files: Vec<(FileId, Region)>) -> Result<Vec<FileId>, Refusal> {
        let region = self.jobs.remove(&job).ok_or(Refusal::Taken)?;
        require!(files.iter().all(|(_, part)| self.names_members(part)), "a file names no member");
        let parts = Vec::from_iter(files.into_iter().map(|(file, part)| (file, self.pieces(&part))));
        let mut all = Vec::from_iter(parts.iter().flat_map(|(_, pieces)| pieces).copied());
        all.sort_by_key(|&(member, span)| (member, span.start));
        let are_apart = all.array_windows().all(|[a, b]| a.0 != b.0 || a.1.end <= b.1.start);
        let is_whole = are_apart && self.pieces(&self.region(region.family, all)) == self.pieces(&region);
        require!(is_whole, "the files do not make up the job");
        let is_left = |&(member, span): &Piece| !region.spans_of(member).any(|it| it.overlaps(span));
        let rest = |input| self.region(region.family, self.pieces(input).into_iter().filter(is_left).collect());
        let mut replaced = self.narrow(self.inputs(&region).map(|(id, input)| (id, rest(input))).collect());
        for (file, pieces) in parts {
            let region = self.region(region.family, pieces);
            match region.tiles.is_empty() {
                true => replaced.push(file),
                false => _ = self.files.insert(file, Arc::new(SumsFile { area: self.area(&region), region })),
            }
        }
        Ok(replaced)
    }

    /// Gives files smaller regions, and returns those that have none left.
    fn narrow(&mut self, regions: BTreeMap<FileId, Region>) -> Vec<FileId> {
        let mut emptied = Vec::new();
        for (id, region) in regions {
            match region.tiles.is_empty() {
                true => emptied.extend(self.files.remove(&id).map(|_| id)),
                false => Arc::make_mut(&mut self.files[&id]).region = region,
            }
        }
        emptied
    }

    fn forget_former_members(&mut self) -> Vec<FileId> {
        let rest = |region: &Region| {
            let is_member = |number| self.members.contains_key(&number);
            let is_stale = region.tiles.iter().any(|tile| !is_member(tile.first) || !is_member(tile.last));
            is_stale.then(|| self.region(region.family, self.pieces(region)))
        };
        let jobs = Vec::from_iter(self.jobs.iter().filter_map(|(&id, job)| Some((id, rest(job)?))));
        let files = self.files.iter().filter_map(|(&id, file)| Some((id, rest(&file.region)?))).collect();
        for (id, region) in jobs {
            _ = if region.tiles.is_empty() { self.jobs.remove(&id) } else { self.jobs.insert(id, Arc::new(region)) };
        }
        self.narrow(files)
    }

    /// Drops the files that reach `span`, and the jobs that may have read anything of it. Returns the files.
    pub(crate) fn discard(&mut self, span: Span) -> Vec<FileId> {
        self.drop_where(|region| region.reaches(span))
    }

    fn drop_where(&mut self, is_dropped: impl Fn(&Region) -> bool) -> Vec<FileId> {
        self.end_jobs(&is_dropped);
        let files = self.files.clone();
        self.drop_files(|id| is_dropped(&files[&id].region))
    }

    /// Drops each file that `is_gone`, and the jobs that take pieces from it. Returns the files.
    pub(crate) fn drop_files(&mut self, is_gone: impl Fn(FileId) -> bool) -> Vec<FileId> {
        let gone = Vec::from_iter(self.files.keys().copied().filter(|&id| is_gone(id)));
        let files = Vec::from_iter(gone.iter().filter_map(|id| self.files.remove(id)));
        self.end_jobs(|job| files.iter().any(|file| file.region.overlaps(job)));
        gone
    }

    fn end_jobs(&mut self, is_ended: impl Fn(&Region) -> bool) {
        for id in Vec::from_iter(self.jobs.iter().filter(|(_, job)| is_ended(job)).map(|(&id, _)| id)) {
            self.jobs.remove(&id);
        }
    }
}
