//! Reads pieces in order of time, a page at a time.
//!
//! Between pages it keeps only the last key, so it needs no view meanwhile and pieces may be merged under it. A page has
//! a bounded size however the pieces overlap.

use crate::entry::{Entry, Key, Order, Sorted};
use crate::piece::{Index, Source};
use anyhow::Result;
use bytes::Bytes;
use jiff::Timestamp;
use ledger::query_log::Piece;
use ledger::{FileId, State};
use std::collections::BTreeMap;
use store::Store;

/// A page is larger only if it is one entry.
const PAGE_BYTES: usize = 8 << 20;

#[derive(Clone, Debug, Default)]
pub struct Filter {
    pub user: Option<String>,
    /// Only entries at or after this time.
    pub since: Option<Timestamp>,
    /// Only entries before this time.
    pub until: Option<Timestamp>,
}

impl Filter {
    pub(crate) fn overlaps(&self, first: Timestamp, last: Timestamp) -> bool {
        self.since.is_none_or(|since| since <= last) && self.until.is_none_or(|until| first < until)
    }

    fn admits(&self, entry: &Entry) -> bool {
        self.user.as_ref().is_none_or(|user| *user == entry.user) && self.overlaps(entry.time, entry.time)
    }
}

#[derive(Default)]
pub(crate) struct Scan {
    pub filter: Filter,
    pub order: Order,
    /// Entries up to this key have been given.
    pub after: Option<Key>,
    pub is_done: bool,
    /// Pieces that could not be stored. They are read as well.
    pub held: Vec<(Piece, Bytes)>,
    /// The pieces that were needed and passed over, with the reason.
    pub unreadable: BTreeMap<FileId, (Piece, String)>,
}

/// The lowest entries met so far.
struct Page {
    entries: Sorted,
    max_entries: usize,
    /// The lowest key that there was no room for.
    end: Option<Key>,
}

impl Page {
    fn offer(&mut self, key: Key, entry: Entry) {
        if self.end.is_none_or(|end| key < end) {
            self.entries.insert(key, entry);
            while self.entries.len() > self.max_entries || (self.entries.len() > 1 && self.entries.bytes > PAGE_BYTES) {
                self.end = self.entries.pop_last();
            }
        }
    }
}

impl Scan {
    /// The next entries of those pieces of `view` that `includes` picks: at least one, unless it is done.
    pub async fn next_page(
        &mut self,
        store: &dyn Store,
        view: &State,
        includes: impl Fn(FileId) -> bool,
        max_entries: usize,
    ) -> Vec<Entry> {
        let mut page = Page { entries: Sorted::default(), max_entries, end: None };
        let sorted = view.query_log.pieces.iter().filter_map(|(&id, &piece)| Some((id, piece?)));
        let mut pieces = Vec::from_iter(sorted.filter(|(id, _)| includes(*id) && !self.unreadable.contains_key(id)));
        pieces.sort_by_key(|(_, piece)| self.order.span(piece.first, piece.last));
        for (id, piece) in pieces {
            if self.needs(&page, piece.first, piece.last) {
                let file = view.files.get(id).expect("a view lists its pieces");
                if let Err(error) = self.read(Source::Stored(store, file), &piece, &mut page).await {
                    self.unreadable.insert(id, (piece, format!("{error:#}")));
                }
            }
        }
        for (piece, bytes) in &self.held {
            if self.needs(&page, piece.first, piece.last) {
                self.read(Source::Held(bytes), piece, &mut page).await.expect("this process made it");
            }
        }
        let entries = page.entries.into_vec();
        (self.after, self.is_done) =
            (entries.last().map(|last| self.order.key(last)).or(self.after), page.end.is_none());
        entries
    }

    fn needs(&self, page: &Page, first: Timestamp, last: Timestamp) -> bool {
        let (low, high) = self.order.span(first, last);
        self.filter.overlaps(first, last)
            && self.after.is_none_or(|after| after.time <= high)
            && page.end.is_none_or(|end| low <= end.time)
    }

    async fn read(&self, source: Source<'_>, piece: &Piece, page: &mut Page) -> Result<()> {
        let Index { users, mut frames } = Index::read(source, piece).await?;
        if self.filter.user.as_ref().is_some_and(|user| !users.contains(user)) {
            return Ok(());
        }
        frames.sort_by_key(|frame| self.order.span(frame.first, frame.last));
        for frame in frames {
            if !self.needs(page, frame.first, frame.last) {
                continue;
            }
            for entry in frame.read(source).await? {
                let key = self.order.key(&entry);
                if self.filter.admits(&entry) && self.after.is_none_or(|after| after < key) {
                    page.offer(key, entry);
                }
            }
        }
        Ok(())
    }
}
