//! The head of the workpapers: what people have said of the chain's figures, which nothing can make again.
//!
//! The entries are in files, and the ledger knows only which files those are and where they end. A file is in the archive
//! before it is listed, and an entry is acknowledged and shown only once the record has its commit.

use crate::command::require;
use crate::stored::Rules;
use crate::{CopyName, File, FileId, Refusal, Revision, State, Subject, User};
use corvid::{B256, Height};
use imbl::{OrdMap, Vector};
use jiff::Timestamp;
use serde::{Deserialize, Serialize};
use std::collections::BTreeSet;

/// So many entries may be made while the archive is copied, and the copy still has all from before.
const EARLIER_FILES: usize = 10_000;

/// The end of some first entries.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct End {
    pub entries: u64,
    /// Of them all, in order.
    pub digest: B256,
}

/// A file of the workpapers, by a name that it keeps in a backup.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(try_from = "String", into = "String")]
pub enum Paper {
    /// The part that follows this many entries.
    Entries(u64),
    /// By its SHA-256.
    Attachment(B256),
}

impl Paper {
    /// Where a restore from a backup leaves it in the new archive.
    pub fn object(self) -> String {
        format!("restored-workpapers/{}", String::from(self))
    }
}

impl From<Paper> for String {
    fn from(paper: Paper) -> Self {
        match paper {
            Paper::Entries(before) => before.to_string(),
            Paper::Attachment(sha256) => sha256.to_string(),
        }
    }
}

impl TryFrom<String> for Paper {
    type Error = &'static str;

    fn try_from(text: String) -> Result<Self, Self::Error> {
        text.parse().map(Self::Entries).or_else(|_| text.parse().map(Self::Attachment)).or(Err("it names no file"))
    }
}

/// A Bloom filter of names. It may have too many, never too few.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Names([u64; 32]);

impl Names {
    fn bits(name: &str) -> impl Iterator<Item = (usize, u64)> {
        let digest = crate::digest(&name);
        (0..4).map(move |nth| (usize::from(digest[2 * nth] % 32), 1 << (digest[2 * nth + 1] % 64)))
    }

    pub fn add(&mut self, name: &str) {
        Self::bits(name).for_each(|(word, bit)| self.0[word] |= bit);
    }

    pub fn may_have(&self, name: &str) -> bool {
        Self::bits(name).all(|(word, bit)| self.0[word] & bit != 0)
    }
}

/// What some entries are about. It tells which answers can do without them.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Topics {
    pub registers: Names,
    pub funds: Names,
    /// The lowest and the highest at which their runs end.
    pub blocks: Option<(Height, Height)>,
}

impl Topics {
    pub fn add(&mut self, other: &Self) {
        for (own, other) in [(&mut self.registers, &other.registers), (&mut self.funds, &other.funds)] {
            own.0.iter_mut().zip(other.0).for_each(|(own, other)| *own |= other);
        }
        self.blocks = self.blocks.into_iter().chain(other.blocks).reduce(|a, b| (a.0.min(b.0), a.1.max(b.1)));
    }

    pub fn may_have_block(&self, block: Height) -> bool {
        self.blocks.is_some_and(|(lowest, highest)| (lowest..=highest).contains(&block))
    }
}

/// Some entries in a row. Their file ends with them, and also has earlier ones if a restore has split it.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Part {
    pub end: End,
    pub topics: Topics,
    /// The entry by which an admin accepted its loss.
    pub given_up_by: Option<u64>,
    /// Whether the entries between its loss and that one are kept, as far as they can be. 0.7.0 dropped them.
    #[serde(default, deserialize_with = "crate::stored::added_since_0_7")]
    #[cfg_attr(test, serde(serialize_with = "crate::stored::tests::unless_released"))]
    pub salvages: bool,
}

/// A file of entries before it was extended. Only the archive has it.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Earlier {
    /// The entries before its part.
    pub before: u64,
    pub end: End,
    pub file: File,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Head {
    pub(crate) end: End,
    /// Only the last entry can be waiting for the record.
    before_last: End,
    added_at: Revision,
    /// No break's number is used again, even if its entry is lost.
    pub last_break: usize,
    /// Each under the number of entries before it.
    pub parts: OrdMap<u64, Part>,
    /// One with no ID is still [an object](Paper::object) of the archive.
    pub papers: OrdMap<Paper, Option<FileId>>,
    /// The last time that a restore or an operator's choice gave up whatever had come after the end.
    #[serde(default)]
    pub went_back: Option<WentBack>,
    /// The newest, oldest first. A restore falls back on them, since a copy of a running cluster's archive may have a later
    /// record than packs.
    #[serde(default, deserialize_with = "crate::stored::added_since_0_7")]
    #[cfg_attr(test, serde(serialize_with = "crate::stored::tests::unless_released"))]
    pub earlier: Vector<Earlier>,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct WentBack {
    /// The entries that were left.
    pub entries: u64,
    pub time: Timestamp,
    /// Whether it has only ever been restored from archives that nothing showed to be older copies.
    #[serde(default, deserialize_with = "crate::stored::added_since_0_7")]
    #[cfg_attr(test, serde(serialize_with = "crate::stored::tests::unless_released"))]
    pub is_routine: bool,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Change {
    Append(Box<Append>),
    /// Papers of a backup have become files of the store.
    Adopt(Vec<(Paper, FileId)>),
}

/// One more entry.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Append {
    /// What it was checked against.
    pub after: End,
    /// Its [`End::digest`].
    pub digest: B256,
    pub topics: Topics,
    pub last_break: usize,
    pub part: FileId,
    /// Whether `part` begins with the entries of the last part, and replaces it. So files stay few.
    pub extends_last: bool,
    pub attachments: Vec<(B256, FileId)>,
    /// Parts that [are lost](State::lost_papers), or whose objects are.
    pub gives_up: Vec<u64>,
    /// Who must still have this token and these rights.
    pub author: User,
    /// Attachments that are lost.
    #[serde(default, deserialize_with = "crate::stored::added_since_0_7")]
    #[cfg_attr(test, serde(serialize_with = "crate::stored::tests::unless_released"))]
    pub gives_up_attachments: Vec<B256>,
}

impl Change {
    pub fn files(&self) -> Vec<FileId> {
        match self {
            Self::Append(it) => it.attachments.iter().map(|(_, id)| *id).chain([it.part]).collect(),
            Self::Adopt(papers) => papers.iter().map(|(_, id)| *id).collect(),
        }
    }
}

impl Head {
    pub fn files(&self) -> impl Iterator<Item = FileId> {
        self.papers.values().flatten().copied()
    }

    /// Whether it is still [an object](Paper::object) of the archive.
    pub fn is_object(&self, paper: Paper) -> bool {
        self.papers.get(&paper) == Some(&None)
    }

    /// The packs that the archive must keep, though they may have no listed file.
    pub fn earlier_packs(&self) -> impl Iterator<Item = CopyName> {
        self.earlier.iter().filter_map(|it| Some(it.file.archived?.pack))
    }

    /// The files of entries that a backup lacked when it was restored, and that nobody has given up.
    pub fn unlisted_parts(&self) -> impl Iterator<Item = Paper> {
        let kept = self.parts.iter().filter(|(_, part)| part.given_up_by.is_none());
        kept.map(|(before, _)| Paper::Entries(*before)).filter(|paper| !self.papers.contains_key(paper))
    }

    /// Goes on from here, though there may have been more entries.
    ///
    /// Breaks' numbers skip ahead as versions do, but to the time in microseconds, since one run takes many.
    pub fn go_on(&mut self, time: Timestamp, is_routine: bool) {
        self.skip_to(time.as_microsecond(), time, is_routine);
    }

    fn skip_to(&mut self, number: i64, time: Timestamp, is_routine: bool) {
        let number = usize::try_from(number).unwrap_or(0);
        self.last_break = if self.last_break < number { number } else { self.last_break + number };
        let is_routine = is_routine && self.went_back.is_none_or(|earlier| earlier.is_routine);
        self.went_back = Some(WentBack { entries: self.end.entries, time, is_routine });
    }

    /// As a cluster has it that has lost every file. Its registers are refused, and no number is used again.
    pub fn without_files(&self) -> Self {
        Self { papers: OrdMap::new(), ..self.for_backup() }
    }

    /// As a cluster has it that is founded from a backup.
    pub fn for_backup(&self) -> Self {
        let papers = self.papers.keys().map(|&paper| (paper, None::<FileId>)).collect();
        Self { before_last: self.end, added_at: Revision::default(), papers, earlier: Vector::new(), ..self.clone() }
    }
}

impl Rules {
    /// Earlier files of entries are remembered, more can be given up, and less is dropped with it.
    fn confines_lost_papers(self) -> bool {
        self > Self::V0_7
    }

    fn skips_breaks_by_microseconds(self) -> bool {
        self > Self::V0_7
    }
}

impl State {
    pub(crate) fn accept_loss_of_workpapers(&mut self, time: Timestamp) {
        match self.rules.skips_breaks_by_microseconds() {
            true => self.workpapers.go_on(time, false),
            false => self.workpapers.skip_to(time.as_millisecond(), time, false),
        }
    }

    /// Has a restored cluster take `paper` from its [object](Paper::object), in place of a file that cannot be read.
    ///
    /// If the object has only the `beginning` of a file of entries, the rest becomes a part of its own. That keeps the file,
    /// which may yet be put back.
    pub fn replace_paper(&mut self, paper: Paper, beginning: Option<Part>) {
        let mut replaced = self.workpapers.papers.insert(paper, None).flatten();
        if let (Paper::Entries(before), Some(beginning)) = (paper, beginning) {
            let (parts, kept) = (&mut self.workpapers.parts, beginning.end.entries);
            let whole = parts.insert(before, beginning);
            parts.extend(whole.map(|rest| (kept, rest)));
            self.workpapers.papers.extend(replaced.take().map(|id| (Paper::Entries(kept), Some(id))));
        }
        self.files.unlist(replaced, self.revision);
    }

    /// The entries that no disk can take back. No other may be shown, or built upon.
    pub fn recorded_workpapers(&self) -> End {
        if self.awaits_workpaper() { self.workpapers.before_last } else { self.workpapers.end }
    }

    /// Whether an entry is committed, and waits for the record.
    pub fn awaits_workpaper(&self) -> bool {
        self.record.has_begun() && self.workpapers.added_at > self.recorded_revision()
    }

    /// How many of their files a restore would lack, and a store can still upload. All count while the archive may have
    /// gone back, and has not been listed.
    pub fn unarchived_workpapers(&self) -> usize {
        let suspects = match self.record.mended_at {
            Some(_) => self.workpapers.files().collect(),
            None => self.inventory().unarchived_originals.union(self.record.uploads.iter().map(|it| it.1).collect()),
        };
        suspects
            .iter()
            .filter_map(|id| self.files.get(*id))
            .filter(|it| it.is_original && !it.copies.is_empty())
            .count()
    }

    /// Those that no store and no archive has, as far as is known, and that nobody has given up.
    pub fn lost_papers(&self) -> impl Iterator<Item = Paper> {
        let is_gone = |id| self.files.get(id).is_none_or(|it| it.copies.is_empty() && it.archive_copy().is_none());
        let gone = self.workpapers.papers.iter().filter(move |(_, id)| id.is_some_and(is_gone));
        self.workpapers.unlisted_parts().chain(gone.map(|(paper, _)| *paper))
    }

    /// Returns the files that it replaces.
    pub(crate) fn change_workpapers(&mut self, change: Change) -> Result<Vec<FileId>, Refusal> {
        match change {
            Change::Append(append) => self.append_workpaper(*append),
            Change::Adopt(adopted) => {
                let papers = &mut self.workpapers.papers;
                if adopted.iter().any(|(paper, _)| papers.get(paper) != Some(&None)) {
                    return Err(Refusal::Taken);
                }
                papers.extend(adopted.into_iter().map(|(paper, id)| (paper, Some(id))));
                Ok(Vec::new())
            }
        }
    }

    fn append_workpaper(&mut self, append: Append) -> Result<Vec<FileId>, Refusal> {
        let Append { after, digest, mut topics, last_break, part, extends_last, attachments, author, .. } = append;
        let parts = append.gives_up.into_iter().map(Paper::Entries);
        let gives_up = Vec::from_iter(parts.chain(append.gives_up_attachments.into_iter().map(Paper::Attachment)));
        if after != self.workpapers.end || self.awaits_workpaper() {
            return Err(Refusal::Taken);
        }
        if !self.access.lists(&author) {
            return Err(Refusal::Overtaken(Subject::user(&author.name)));
        }
        let confines = self.rules.confines_lost_papers();
        let lost = if gives_up.is_empty() { BTreeSet::new() } else { self.lost_papers().collect() };
        // Only the writer can see that an object is lost.
        let is_lost = |paper: &Paper| lost.contains(paper) || (confines && self.workpapers.is_object(*paper));
        require!(gives_up.iter().all(is_lost), "a file of entries has come back, and is not given up");
        let (head, end) = (&mut self.workpapers, End { entries: after.entries + 1, digest });
        let is_extended = |(first, it): &&(u64, Part)| {
            let paper = Paper::Entries(*first);
            extends_last && it.given_up_by.is_none() && !lost.contains(&paper) && !gives_up.contains(&paper)
        };
        let last = head.parts.get_max().filter(is_extended);
        require!(last.is_some() == extends_last, "there is no file of entries to extend");
        last.inspect(|(_, last)| topics.add(&last.topics));
        let first = last.map_or(after.entries, |(first, _)| *first);
        if confines && let Some(file) = head.papers.get(&Paper::Entries(first)).and_then(|id| self.files.get((*id)?)) {
            head.earlier.push_back(Earlier {
                before: first,
                end: after,
                file: File { copies: Vec::new(), ..file.clone() },
            });
            if head.earlier.len() > EARLIER_FILES {
                head.earlier.pop_front();
            }
        }
        head.parts.insert(first, Part { end, topics, given_up_by: None, salvages: false });
        (head.before_last, head.end, head.added_at, head.last_break) = (after, end, self.revision, last_break);

        let mut replaced = Vec::new();
        for paper in gives_up {
            if let Paper::Entries(first) = paper {
                let part = &mut head.parts[&first];
                (part.given_up_by, part.salvages) = (Some(end.entries), confines);
            }
            replaced.extend(head.papers.remove(&paper).flatten());
        }
        let attachments = attachments.into_iter().map(|(sha256, id)| (Paper::Attachment(sha256), id));
        for (paper, id) in attachments.chain([(Paper::Entries(first), part)]) {
            replaced.extend(head.papers.insert(paper, Some(id)).flatten());
        }
        Ok(replaced)
    }
}
