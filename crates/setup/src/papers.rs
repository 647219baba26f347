//! The files of the workpapers in a backup. They may come to many gigabytes, so each has a line of the JSON to itself.

use super::{Backup, checksum};
use anyhow::{Context, Result, ensure};
use archive::Archive;
use base64::{Engine, prelude::BASE64_STANDARD};
use bytes::Bytes;
use corvid::B256;
use futures::stream::{self, BoxStream};
use futures::{Stream, StreamExt};
use ledger::workpapers::{End, Head, Paper, Part};
use ledger::{FileId, State};
use sha2::{Digest, Sha256};
use std::collections::{BTreeMap, BTreeSet, HashSet};
use std::fs::File;
use std::io::{BufRead, BufReader};
use std::ops::Range;
use tokio::task::block_in_place;

const HAS_CHANGED: &str = "the backup has changed";

impl Backup {
    /// The text of its file, with each of the `papers` that could be read.
    pub fn stream(self, papers: BoxStream<'static, (Paper, Option<Bytes>)>) -> impl Stream<Item = Vec<u8>> {
        let (mut start, mut sum) = (serde_json::to_vec(&self).expect("it is plain data"), checksum::Running::default());
        start.pop();
        // Each line ends in a comma, and a null follows the last.
        start.extend(b",\"papers\":[\n");
        let start = sum.add(start);
        let rest = stream::unfold(Some((papers, sum, Vec::new())), async |state| {
            let (mut papers, mut sum, mut lacking) = state?;
            while let Some((paper, file)) = papers.next().await {
                let Some(file) = file else {
                    lacking.push(paper);
                    continue;
                };
                let line = || format!("[\"{}\",\"{}\"],\n", String::from(paper), BASE64_STANDARD.encode(file));
                return Some((block_in_place(|| sum.add(line().into())), Some((papers, sum, lacking))));
            }
            let end = sum.add(format!("null],\"lacking_papers\":{}", serde_json::json!(lacking)).into());
            Some(([end, sum.trailer()].concat(), None))
        });
        stream::iter([start]).chain(rest)
    }

    fn has_paper(&self, paper: Paper) -> bool {
        let is_listed = self.genesis.workpapers.as_ref().is_some_and(|head| head.papers.contains_key(&paper));
        is_listed && !self.lacking_papers.contains(&paper)
    }

    /// Its files with some of the entries in `part`, which follows `before` entries. A restore may have split one since.
    fn files_of(&self, before: u64, part: &Part) -> impl Iterator<Item = (u64, &Part)> {
        let parts = self.genesis.workpapers.iter().flat_map(|head| head.parts.range(..part.end.entries));
        parts
            .map(|(start, saved)| (*start, saved))
            .filter(move |(start, saved)| saved.end.entries > before && self.has_paper(Paper::Entries(*start)))
    }

    /// The SHA-256 of each attachment and entry that is in its file. What its head lists does not count.
    pub fn register_contents(&self) -> Result<HashSet<B256>> {
        let (digest, mut contents) = (|bytes: &[u8]| B256::new(Sha256::digest(bytes).into()), HashSet::new());
        // One from before there were registers has other lines.
        for saved in self.genesis.workpapers.as_ref().map(|_| self.saved_papers()).transpose()?.into_iter().flatten() {
            match saved? {
                (Paper::Attachment(_), file) => _ = contents.insert(digest(&file)),
                (Paper::Entries(_), file) => contents.extend(lines(&zstd::decode_all(&file[..])?).map(digest)),
            }
        }
        Ok(contents)
    }

    /// Reads them from its file, one at a time.
    fn saved_papers(&self) -> Result<impl Iterator<Item = Result<(Paper, Vec<u8>)>> + use<>> {
        let parse = |line: std::io::Result<Vec<u8>>| {
            let line = line?;
            let Some(pair) = line.strip_suffix(b",") else { return Ok(None) };
            let (paper, text): (Paper, &str) = serde_json::from_slice(pair).context(HAS_CHANGED)?;
            Ok(Some((paper, BASE64_STANDARD.decode(text)?)))
        };
        let file = File::open(self.file.as_ref().context("the backup has no file")?)?;
        Ok(BufReader::new(file).split(b'\n').skip(1).map(parse).filter_map(Result::transpose))
    }

    /// The files that its registers need, and that it does not have.
    pub fn lacking_papers(&self) -> BTreeSet<Paper> {
        let unlisted = self.genesis.workpapers.iter().flat_map(Head::unlisted_parts);
        unlisted.chain(self.lacking_papers.iter().copied()).collect()
    }

    /// Leaves its papers in a new archive, from which the cluster takes them into its stores.
    pub(crate) async fn unpack_papers(&mut self, archive: &Archive) -> Result<()> {
        if self.genesis.workpapers.as_ref().is_some_and(|head| !head.parts.is_empty()) {
            let unpacked = self.unpack(archive, |paper| vec![(paper, None)]).await?;
            note_lacking_papers(self.lacking_papers().len());
            let papers = unpacked.into_iter().map(|paper| (paper, None::<FileId>));
            self.genesis.workpapers.get_or_insert_default().papers = papers.collect();
        }
        Ok(())
    }

    /// Makes the objects that are wanted of each of its papers, and gives those. Some have only a range of its entries.
    async fn unpack(
        &self,
        archive: &Archive,
        wanted_of: impl Fn(Paper) -> Vec<(Paper, Option<Range<u64>>)>,
    ) -> Result<Vec<Paper>> {
        let mut unpacked = Vec::new();
        for saved in self.saved_papers()? {
            let (saved, whole) = saved?;
            for (paper, entries) in wanted_of(saved) {
                let file = entries.map_or_else(|| Ok(whole.clone()), |entries| excerpt(&whole, entries))?;
                archive.put(&paper.object(), file.into()).await?;
                unpacked.push(paper);
            }
        }
        Ok(unpacked)
    }

    /// Whether its entries through `end` are known to be the first of those that `head` has.
    fn leads_to(&self, end: End, head: &Head) -> bool {
        let mut ends = head.parts.values().map(|it| it.end).chain(head.earlier.iter().map(|it| it.end));
        let was_recorded = self.archive.as_ref().is_some_and(|archive| !archive.was_behind);
        let is_unbroken = self.genesis.workpapers.as_ref().is_some_and(|saved| saved.went_back == head.went_back);
        // Equal digests show it whatever has happened since.
        ends.any(|known| known == end) || (was_recorded && is_unbroken)
    }
}

fn lines(text: &[u8]) -> impl Iterator<Item = &[u8]> {
    text.split_inclusive(|&byte| byte == b'\n')
}

/// A file with only some of the entries of `file`, which are counted from 0. Each is a line in a frame of its own.
fn excerpt(file: &[u8], entries: Range<u64>) -> Result<Vec<u8>> {
    let text = zstd::decode_all(file)?;
    let lines = Vec::from_iter(lines(&text));
    let lines = lines.get(entries.start as usize..entries.end as usize).context(HAS_CHANGED)?;
    Ok(lines.iter().map(|line| zstd::encode_all(*line, 1)).collect::<Result<Vec<_>, _>>()?.concat())
}

/// The files of the registers that an archive lacks, by what a backup and the archive's earlier files have of them.
#[derive(Default)]
pub struct Rescue {
    pub whole: BTreeSet<Paper>,
    /// Files of entries that have grown since the backup, each as it was then.
    beginnings: BTreeMap<Paper, Part>,
    /// The same from the archive itself, where it has more of them than the backup.
    earlier: BTreeMap<Paper, (Part, Bytes)>,
    /// For entries from the backup: which of its files has them, and where.
    sources: BTreeMap<Paper, (Paper, Range<u64>)>,
    /// How many it does not have whole.
    lost: usize,
}

impl Rescue {
    pub fn plan(lacking: BTreeSet<Paper>, head: &Head, backup: Option<&Backup>) -> Self {
        let mut rescue = Self::default();
        for &paper in &lacking {
            let Some(backup) = backup else { break };
            let Paper::Entries(before) = paper else {
                rescue.whole.extend(backup.has_paper(paper).then_some(paper));
                continue;
            };
            let Some(part) = head.parts.get(&before) else { continue };
            let is_source = |(start, saved): &(u64, &Part)| *start <= before && backup.leads_to(saved.end, head);
            let Some((start, saved)) = backup.files_of(before, part).find(is_source) else { continue };
            let end = saved.end.entries.min(part.end.entries);
            if saved.end.entries < part.end.entries {
                rescue.beginnings.insert(paper, saved.clone());
            } else if saved.end.entries > part.end.entries || saved.end == part.end {
                rescue.whole.insert(paper);
            } else {
                continue;
            }
            rescue.sources.insert(paper, (Paper::Entries(start), before - start..end - start));
        }
        Self { lost: lacking.len() - rescue.whole.len(), ..rescue }
    }

    /// The entries that are known to be there of the part which follows `before`.
    pub fn reach(&self, before: u64) -> u64 {
        let paper = Paper::Entries(before);
        let beginning = self.beginnings.get(&paper).or(self.earlier.get(&paper).map(|it| &it.0));
        if self.whole.contains(&paper) { u64::MAX } else { beginning.map_or(before, |it| it.end.entries) }
    }

    /// Takes the `file` of a longer beginning.
    pub fn add_earlier(&mut self, before: u64, beginning: Part, file: Bytes) {
        self.beginnings.remove(&Paper::Entries(before));
        self.sources.remove(&Paper::Entries(before));
        self.earlier.insert(Paper::Entries(before), (beginning, file));
    }

    pub fn tell(&self) {
        if let count @ 1.. = self.whole.len() {
            eprintln!("note: the archive lacks {count} files of the registers of breaks, which the backup has whole");
        }
        let of_backup = self.beginnings.values().map(|part| ("the backup", part));
        for (source, part) in of_backup.chain(self.earlier.values().map(|(part, _)| ("an earlier file", part))) {
            let last = part.end.entries;
            eprintln!(
                "note: the archive lacks a file of the registers' entries, which {source} has up to entry {last}"
            );
        }
        note_lacking_papers(self.lost);
    }

    /// Has the cluster that starts from `state` on `archive` take them.
    pub async fn carry_out(mut self, backup: Option<&Backup>, archive: &Archive, state: &mut State) -> Result<()> {
        for (paper, (beginning, file)) in self.earlier {
            archive.put(&paper.object(), file).await?;
            state.replace_paper(paper, Some(beginning));
        }
        let count = self.whole.len() + self.beginnings.len();
        let Some(backup) = backup.filter(|_| count > 0) else { return Ok(()) };
        let wanted_of = |saved| match saved {
            Paper::Attachment(_) => Vec::from_iter(self.whole.contains(&saved).then_some((saved, None))),
            Paper::Entries(_) => {
                let taken = self.sources.iter().filter(|(_, (source, _))| *source == saved);
                taken.map(|(paper, (_, entries))| (*paper, Some(entries.clone()))).collect()
            }
        };
        let papers = backup.unpack(archive, wanted_of).await?;
        ensure!(papers.len() == count, HAS_CHANGED);
        papers.into_iter().for_each(|paper| state.replace_paper(paper, self.beginnings.remove(&paper)));
        Ok(())
    }
}

/// Gives a `rehearsal` the papers that the cluster with `state` has yet to take into its stores.
pub async fn copy_objects(state: &State, archive: &Archive, rehearsal: &Archive) -> Result<()> {
    for (paper, _) in state.workpapers.papers.iter().filter(|(_, id)| id.is_none()) {
        match archive.get(&paper.object()).await {
            Ok(Some(bytes)) => rehearsal.put(&paper.object(), bytes).await?,
            Ok(None) | Err(archive::Error::Damaged { .. }) => {}
            Err(error) => return Err(error.into()),
        }
    }
    Ok(())
}

fn note_lacking_papers(count: usize) {
    if count > 0 {
        eprintln!(
            "note: {count} files of the registers of breaks are missing. The registers and packages that need them are refused \
             until an admin runs `breaks give-up`"
        );
    }
}
