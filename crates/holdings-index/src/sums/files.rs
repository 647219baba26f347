//! Reads the files of sums from any copy, through this node's memory. Files never change, so nothing here is ever stale.

use super::file::Directory;
use super::tree::{self, Header};
use crate::HoldingsError;
use crate::cpu::compute;
use crate::order::Extent;
use crate::section::{self, Excerpt, Malformed, SectionHead};
use accounts::TokenRange;
use bytes::Bytes;
use corvid::{Address, Span};
use futures::{FutureExt, StreamExt, TryStreamExt, stream};
use itertools::Itertools;
use ledger::sums::Piece;
use ledger::{File, FileId, View};
use std::time::Duration;
use std::{ops::Range, sync::Arc};
use store::{Cache, Remote, Store, StoreError, cache};

/// The first read of a file. It holds the directory of 4,000 pieces, and the whole of many files at the tip.
const FIRST_BYTES: u64 = 64 << 10;

/// A short read fetches and keeps whole windows of this size. That costs little more, and the neighbours of one fund's
/// tree are then at hand when every fund is asked in turn.
const WINDOW_BYTES: usize = 4 * store::LEAF_BYTES;

/// A longer read is not kept: the ranges of one giant would fill the memory.
const KEPT_BYTES: usize = 256 << 10;

const READS_AT_ONCE: usize = 32;

/// How long a holder waits to learn of the contracts that a file names.
const CATCH_UP: Duration = Duration::from_secs(3);

#[derive(Clone, Copy)]
pub enum Content {
    Postings,
    /// One of their two sections. Those from before an extent come too, since each stands only at its first block.
    Suspects(usize),
}

pub struct Files {
    remote: Remote,
    pub store: Arc<dyn Store>,
    directories: Cache<FileId, Directory>,
    /// By where their trees start.
    headers: Cache<(FileId, usize), Arc<Header>>,
    windows: Cache<(FileId, Range<usize>), Bytes>,
}

impl Files {
    pub fn new(remote: Remote, store: Arc<dyn Store>, cache_bytes: u64) -> Self {
        Self {
            remote,
            store,
            directories: cache(cache_bytes / 4, |_, it: &Directory| it.bytes.len()),
            headers: cache(cache_bytes / 8, |_, it: &Arc<Header>| it.bytes()),
            windows: cache(cache_bytes / 8 * 5, |_, bytes| bytes.len()),
        }
    }

    pub async fn directory(&self, file: &File) -> Result<Directory, HoldingsError> {
        Ok(self.directory_if_sound(file).await??)
    }

    /// The inner error is the file's own, and no other attempt will do better.
    pub async fn directory_if_sound(&self, file: &File) -> Result<Result<Directory, Malformed>, StoreError> {
        let read = async {
            let mut bytes = self.store.read(file, 0..file.bytes.min(FIRST_BYTES)).await.map_err(Ok)?;
            let end = Directory::end(&bytes).map_err(Err)? as u64;
            if end > bytes.len() as u64 {
                bytes = self.store.read(file, 0..end.min(file.bytes)).await.map_err(Ok)?;
            }
            // A copy, because what the store returns may be a slice of something larger.
            Directory::new(Bytes::copy_from_slice(&bytes)).map_err(Err)
        };
        match self.directories.get_or_insert_async(&file.id, read).await {
            Ok(directory) => Ok(Ok(directory)),
            Err(Err(Malformed)) => Ok(Err(Malformed)),
            Err(Ok(unread)) => Err(unread),
        }
    }

    /// A view whose dictionary has the contracts that a file names.
    pub async fn view_for(&self, directory: &Directory) -> Result<View, HoldingsError> {
        Ok(self.remote.view_with(CATCH_UP, |view| view.contracts.includes(directory.contracts())).await?)
    }

    /// Where a piece's tree starts, and its header, unless it has no postings.
    pub async fn header(&self, file: &File, piece: Piece) -> Result<Option<(usize, Arc<Header>)>, HoldingsError> {
        let directory = self.directory(file).await?;
        let tree = directory.find(piece)?;
        if tree.is_empty() {
            return Ok(None);
        }
        let read = async {
            let first =
                async |len: usize| self.look_up(file, &directory, tree.start..tree.end.min(tree.start + len)).await;
            let start = first(Header::most_bytes(&first(tree::FIXED_BYTES).await?)?).await?;
            Ok::<_, HoldingsError>(Arc::new(Header::read(&start, tree.len())?))
        };
        let header = self.headers.get_or_insert_async(&(file.id, tree.start), read).await?;
        if header.shape.span() == piece.1 { Ok(Some((tree.start, header))) } else { Err(Malformed.into()) }
    }

    /// What a piece has of an extent, or of `only` some of its tokens, from the `first` through the `last`.
    pub async fn excerpts(
        &self,
        file: &File,
        piece: Piece,
        extent: Extent,
        (only, [first, last]): (Option<Vec<Address>>, [Address; 2]),
        content: Content,
    ) -> Result<Vec<Excerpt>, HoldingsError> {
        let Some((start, header)) = self.header(file, piece).await? else { return Ok(Vec::new()) };
        let (directory, tokens) = (&self.directory(file).await?, extent.tokens);
        let read = async |range: Range<usize>, sources: Span| {
            Ok::<_, HoldingsError>((
                self.section(file, directory, start + range.start..start + range.end, tokens).await?,
                sources,
            ))
        };
        let ranges = match content {
            Content::Postings => {
                let of = |(node, sources)| header.sections(node, tokens.has_items).map(move |range| (range, sources));
                header.shape.cover(extent.span, extent.detail).into_iter().flat_map(of).collect_vec()
            }
            Content::Suspects(nth) => vec![(header.suspects()[nth].clone(), Span::new(piece.1.start, extent.span.end))],
        };
        let reads = ranges.into_iter().filter(|it| !it.0.is_empty()).map(|it| read(it.0, it.1).boxed()).collect_vec();
        if reads.is_empty() {
            return Ok(Vec::new());
        }
        let stored: Vec<_> = stream::iter(reads).buffered(READS_AT_ONCE).try_collect().boxed().await?;
        let (view, bytes) = (self.view_for(directory).await?, stored.iter().map(|it| it.0.0.len()).sum());
        let finish = move |((section, uncut), sources): ((Bytes, TokenRange), Span)| {
            let is_wanted = |token: &Address| {
                section::rank(&first) <= section::rank(token)
                    && uncut.has(token)
                    && only.as_ref().is_none_or(|only| only.binary_search(token).is_ok())
            };
            Ok(Excerpt { section: section::some_with_addresses(&section, &view.contracts, &last, is_wanted)?, sources })
        };
        Ok(compute(bytes, tokens, move || stored.into_iter().map(finish).try_collect::<_, _, Malformed>()).await?)
    }

    /// A stored section, and the range of tokens that is still to be cut from it.
    async fn section(
        &self,
        file: &File,
        directory: &Directory,
        range: Range<usize>,
        tokens: TokenRange,
    ) -> Result<(Bytes, TokenRange), HoldingsError> {
        let tokens = TokenRange { has_items: true, ..tokens };
        if tokens != TokenRange::ALL && range.len() >= section::TABLED_BYTES {
            let start = self.look_up(file, directory, range.start..range.start + section::HEAD_BYTES).await?;
            let head = SectionHead::read(&start)?;
            if let Some(found) = head.find(tokens, range.len())? {
                let entries = self.look_up(file, directory, range.start + found.start..range.start + found.end).await?;
                return Ok((head.with_entries(&entries), TokenRange::ALL));
            }
        }
        Ok((self.look_up(file, directory, range).await?, tokens))
    }

    async fn look_up(&self, file: &File, directory: &Directory, range: Range<usize>) -> Result<Bytes, HoldingsError> {
        if range.is_empty() {
            return Ok(Bytes::new());
        } else if range.end <= directory.bytes.len() {
            return Ok(directory.bytes.slice(range));
        } else if range.len() > KEPT_BYTES {
            return self.read_range(file, &range).await;
        }
        // A malformed range beyond the file's end stays so, and the store refuses it.
        let end = range.end.next_multiple_of(WINDOW_BYTES).min(file.bytes as usize).max(range.end);
        let window = range.start / WINDOW_BYTES * WINDOW_BYTES..end;
        let read = async { Ok::<_, HoldingsError>(Bytes::copy_from_slice(&self.read_range(file, &window).await?)) };
        let bytes = self.windows.get_or_insert_async(&(file.id, window.clone()), read).await?;
        Ok(bytes.slice(range.start - window.start..range.end - window.start))
    }

    pub async fn read_range(&self, file: &File, range: &Range<usize>) -> Result<Bytes, HoldingsError> {
        Ok(self.store.read(file, range.start as u64..range.end as u64).await?)
    }
}
