//! Reads postings for an audit: from the stored bytes, on this node, and with no cache.

use crate::cpu::blocking_unless_small;
use crate::definition::{Definition, LIST_KEYS};
use crate::file::Head;
use crate::plan::{Detail, Source, Step, plan};
use crate::posting::Share;
use crate::roster::Roster;
use crate::section::{self, Excerpt, Malformed};
use crate::{HoldingsError, scan};
use bytes::Bytes;
use corvid::Span;
use itertools::Itertools;
use ledger::{DecoderVersion, File, FileId, Segment, State};
use segment::Transfers;
use std::collections::BTreeMap;
use std::sync::{Arc, OnceLock};
use store::{Store, StoreError, blocking};

#[derive(Debug, thiserror::Error)]
pub(crate) enum Unchecked {
    #[error("a file is lost, or is not to be read")]
    Lost,
    #[error(transparent)]
    Malformed(#[from] Malformed),
    #[error(transparent)]
    Unreadable(#[from] HoldingsError),
}

impl From<StoreError> for Unchecked {
    fn from(error: StoreError) -> Self {
        Self::Unreadable(error.into())
    }
}

pub(crate) fn verdict(result: Result<bool, Unchecked>) -> Result<bool, HoldingsError> {
    match result {
        Ok(agrees) => Ok(agrees),
        Err(Unchecked::Lost) => Ok(true),
        Err(Unchecked::Malformed(_)) => Ok(false),
        Err(Unchecked::Unreadable(error)) => Err(error),
    }
}

/// A definition's number, and which of its postings from which blocks are wanted.
pub(crate) type Wanted = (usize, Share, Span);

/// How far an audit goes.
#[derive(Clone, Copy, PartialEq)]
pub enum Depth {
    /// That of one segment, in the background. It passes over what only other stored events can confirm, which while the
    /// index is being built is all of history.
    Routine,
    Full,
}

pub(crate) struct Auditor<'a> {
    pub store: &'a dyn Store,
    pub view: &'a State,
    pub depth: Depth,
    /// The first file that was needed and is lost.
    lost: OnceLock<StoreError>,
}

impl<'a> Auditor<'a> {
    pub fn new(store: &'a dyn Store, view: &'a State, depth: Depth) -> Self {
        Self { store, view, depth, lost: OnceLock::new() }
    }

    /// Ends an audit that has found no mismatch. A full one does not pass if a lost file kept it from checking something.
    pub fn finish(self) -> Result<(), HoldingsError> {
        self.lost.into_inner().filter(|_| self.depth == Depth::Full).map_or(Ok(()), |error| Err(error.into()))
    }

    fn file(&self, id: FileId) -> Result<&File, Unchecked> {
        let Some(loss) = self.view.file_loss(id) else { return self.view.files.get(id).ok_or(Unchecked::Lost) };
        self.lost.get_or_init(|| StoreError::Unreadable { file: id, cause: loss.to_string() });
        Err(Unchecked::Lost)
    }

    pub async fn read(&self, id: FileId) -> Result<Head, Unchecked> {
        Ok(Head::new(self.store.read_all(self.file(id)?).await?)?)
    }

    /// All of a segment's transfers in `span`.
    pub async fn transfers(
        &self,
        segment: &Segment,
        decoder: DecoderVersion,
        span: Span,
    ) -> Result<Transfers, Unchecked> {
        if self.depth == Depth::Routine {
            return Err(Unchecked::Lost);
        }
        self.file(segment.events)?;
        Ok(scan::transfers(self.store, self.view, segment, decoder, span, None).await?)
    }

    /// Each definition's balances over `span`, and its counts if `decoder` is given. They come from where a question would
    /// take them, which is the stored events wherever no file has them.
    pub async fn excerpts(
        &self,
        definitions: &[Arc<Definition>],
        decoder: Option<DecoderVersion>,
        span: Span,
        detail: Detail,
    ) -> Result<Vec<Vec<Excerpt>>, Unchecked> {
        let shares = [Some(Share::Balances), decoder.map(|_| Share::Counts)];
        let decoder = decoder.unwrap_or(self.view.decoders.active);
        let (mut files, mut events) = (BTreeMap::<FileId, Vec<Wanted>>::new(), BTreeMap::<Span, (_, Vec<_>)>::new());
        for ((nth, definition), share) in definitions.iter().enumerate().cartesian_product(shares.into_iter().flatten())
        {
            for step in plan(self.view, definition, (share, decoder), span, detail) {
                // Only blocks that backfill has yet to store have no step.
                let Step { span, source, .. } = step.map_err(|_| Unchecked::Lost)?;
                match source {
                    Source::File(file) => files.entry(file).or_default().push((nth, share, span)),
                    Source::Events(segment) => {
                        events.entry(span).or_insert((segment.clone(), Vec::new())).1.push((nth, share))
                    }
                }
            }
        }
        let mut excerpts = vec![Vec::new(); definitions.len()];
        for (file, wanted) in files {
            self.add_from_file(file, definitions, wanted, &mut excerpts).await?;
        }
        for (span, (segment, wanted)) in events {
            let numbers = wanted.iter().map(|it| it.0).dedup().collect_vec();
            let lacking = numbers.iter().map(|&nth| definitions[nth].clone()).collect();
            let transfers = self.transfers(&segment, decoder, span).await?;
            let sections = blocking(move || {
                let roster = Roster::new(lacking);
                roster.sections(span, &transfers, &roster.touches(&transfers), None)
            });
            let sections: BTreeMap<usize, Bytes> = numbers.into_iter().zip(sections.await).collect();
            for (nth, share) in wanted {
                excerpts[nth].push(Excerpt { section: section::select(sections[&nth].clone(), share)?, sources: span });
            }
        }
        Ok(excerpts)
    }

    /// Adds what is `wanted` to each definition's excerpts. It keeps nothing else of the file in memory.
    pub async fn add_from_file(
        &self,
        id: FileId,
        definitions: &[Arc<Definition>],
        wanted: Vec<Wanted>,
        excerpts: &mut [Vec<Excerpt>],
    ) -> Result<(), Unchecked> {
        let (file, are_lists) = (self.file(id)?, wanted.iter().all(|it| definitions[it.0].name.lists_emitters()));
        let head = if are_lists { self.read_lists(file).await? } else { self.read(id).await? };
        let keys = wanted.iter().map(|it| definitions[it.0].key).collect_vec();
        let contracts = self.view.contracts.clone();
        let found = blocking_unless_small(head.bytes.len(), move || {
            let copy = |((nth, share, sources), section)| {
                Ok((nth, Excerpt { section: Bytes::copy_from_slice(&section::select(section, share)?), sources }))
            };
            wanted.into_iter().zip(head.sections(keys, &contracts)?).map(copy).collect::<Result<Vec<_>, Malformed>>()
        });
        found.await?.into_iter().for_each(|(nth, excerpt)| excerpts[nth].push(excerpt));
        Ok(())
    }

    /// The start of a file, through its lists of emitters.
    async fn read_lists(&self, file: &File) -> Result<Head, Unchecked> {
        let start = async |end: usize| self.store.read(file, 0..file.bytes.min(end as u64)).await;
        let directory = Head::new(start(Head::directory_end(&start(8).await?)?).await?)?;
        let mut end = directory.bytes.len();
        for key in LIST_KEYS {
            end = end.max(directory.find(key)?.end);
        }
        Ok(Head::new(start(end).await?)?)
    }
}
