//! Searches an events file of 0.3.0 or 0.4.0 until upkeep has rewritten it.
//!
//! Its own dictionaries rule most pages out, and the others are converted a few at a time. So it takes no more memory than
//! any other search.

use super::fetch::{Remote, TAIL_BYTES};
use super::search::STEP_BYTES;
use super::sieve::Sieve;
use crate::pages::{Content, File, Writer};
use crate::released::{
    self,
    pages::{COLUMNS, End, Pages},
};
use crate::{Damage, ReadError, Reader};
use corvid::Span;
use std::collections::VecDeque;
use std::sync::Arc;
use store::blocking;

pub struct OldEvents<'a> {
    file: Remote<'a>,
    pages: Arc<Pages>,
    /// Those that have not been looked at.
    left: VecDeque<usize>,
    converted: VecDeque<File>,
}

impl<'a> OldEvents<'a> {
    /// Opens a segment's events, whatever their format.
    pub async fn or_current(reader: Reader<'a>, span: Span) -> Result<(Remote<'a>, Option<Box<Self>>), ReadError> {
        match Remote::open_current(reader, reader.segment.events, Content::Events).await? {
            Some(current) => Ok((current, None)),
            None => Box::pin(Self::open(reader, span)).await,
        }
    }

    /// Gives the pages that have any of `span`, with a file that has only their cuts. One of format 1 is converted whole instead.
    async fn open(reader: Reader<'a>, span: Span) -> Result<(Remote<'a>, Option<Box<Self>>), ReadError> {
        let (Reader { store, segment, .. }, listed) = (reader, reader.listed(reader.segment.events)?);
        let mut start = listed.bytes.saturating_sub(TAIL_BYTES);
        let pages: Arc<Pages> = loop {
            let tail = store.read(listed, start..listed.bytes).await?;
            match End::read(&tail, (&segment.summary).into(), listed.bytes)? {
                End::Found(pages) => break pages.into(),
                End::Needs(len) if start > 0 && len > tail.len() => start = listed.bytes.saturating_sub(len as u64),
                End::Needs(_) => return Err(released::damage().into()),
                End::Unpaged => return Ok((Remote::open(reader, segment.events, Content::Events).await?, None)),
            }
        };
        let mut directory = Writer::new(Content::Events, 0, None).directory;
        directory.cuts.clone_from(&pages.cuts);
        let (left, mut head) = (directory.pages_in(span).collect(), File::new(directory.into()));
        head.is_converted = true;
        let file = || Remote::new(store, listed, head.clone());
        Ok((file(), Some(Box::new(Self { file: file(), pages, left, converted: VecDeque::new() }))))
    }

    /// Leaves out the pages whose blocks are not wanted.
    pub fn retain(&mut self, is_wanted: impl Fn(Span) -> bool) {
        self.left.retain(|&page| is_wanted(self.pages.cuts[page].span));
    }

    /// The next page that may pass all `sieves`, as a file of today's format. It fetches at most `most_pages` at once.
    pub async fn next(&mut self, sieves: &[Sieve], most_pages: usize) -> Result<Option<File>, ReadError> {
        while self.converted.is_empty() && !self.left.is_empty() {
            let (mut some, mut bytes, all) = (Vec::new(), 0, self.pages.clone());
            while let Some(page) = self.left.pop_front_if(|_| bytes < STEP_BYTES && some.len() < most_pages) {
                bytes += all.range(page, 0..COLUMNS).count() as u64;
                some.push(page);
            }
            for sieve in sieves {
                let columns = sieve.old_columns();
                let ranges =
                    some.iter().flat_map(|&page| columns.iter().map(move |&column| (page, column..column + 1)));
                self.file.fetch(&Vec::from_iter(ranges.map(|(page, columns)| all.range(page, columns)))).await?;
                let (sieve, all, file) = (sieve.clone(), all.clone(), self.file.head.clone());
                let passing =
                    move |page| sieve.may_pass_old(&all, &file, page).map(|it| it.then_some(page)).transpose();
                some = blocking(move || some.into_iter().filter_map(passing).collect::<Result<_, Damage>>()).await?;
            }
            self.file.fetch(&Vec::from_iter(some.iter().map(|&page| all.range(page, 0..COLUMNS)))).await?;
            let empty = File::new(self.file.head.directory.clone());
            let file = std::mem::replace(&mut self.file.head, empty);
            if !some.is_empty() {
                let convert = move || some.into_iter().map(|page| all.convert(&file, page)).collect::<Result<_, _>>();
                self.converted = blocking(convert).await?;
            }
        }
        Ok(self.converted.pop_front())
    }
}
