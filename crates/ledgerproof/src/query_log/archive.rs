//! The entries that have left the spools: compressed pieces in the store, with the same copies as everything else.

use super::Entry;
use super::spool::Spool;
use anyhow::{Error, Result};
use bytes::Bytes;
use futures::{Stream, StreamExt, TryStreamExt, stream};
use ledger::{FileId, Grant, Ledger, Task, View, Work};
use std::fs::{self, File};
use std::io::{BufRead, BufReader, Cursor};
use std::sync::Arc;
use store::{Priority, Store};
use tokio::task::block_in_place;

/// A piece is rewritten with new entries until it is this large, so that the catalogue does not fill with small ones.
const PIECE_BYTES: usize = 256 << 10;

/// Entries that are parsed at a time. The whole log would not fit in memory.
const BATCH_ENTRIES: usize = 4096;

const ZSTD_LEVEL: i32 = 1;

pub struct Archive {
    ledger: Arc<dyn Ledger>,
    store: Arc<dyn Store>,
    /// The piece that this process wrote last. Holding the lock is the right to archive.
    open_piece: tokio::sync::Mutex<Option<(FileId, Bytes)>>,
}

impl Archive {
    pub fn new(ledger: Arc<dyn Ledger>, store: Arc<dyn Store>) -> Self {
        Self { ledger, store, open_piece: Default::default() }
    }

    /// Moves all that `spool` holds now into the store.
    pub async fn take_from(&self, spool: &Spool) -> Result<()> {
        let mut open_piece = self.open_piece.lock().await;
        // The first file may be left from a failed attempt, with newer lines behind it.
        for _ in 0..2 {
            let Some(outgoing) = block_in_place(|| spool.outgoing())? else { break };
            let (replaces, earlier) = open_piece.take().filter(|(_, bytes)| bytes.len() < PIECE_BYTES).unzip();
            let mut bytes = Vec::from(earlier.unwrap_or_default());
            block_in_place(|| zstd::stream::copy_encode(File::open(&outgoing)?, &mut bytes, ZSTD_LEVEL))?;
            let bytes = Bytes::from(bytes);
            *open_piece = Some((self.commit(bytes.clone(), replaces).await?, bytes));
            fs::remove_file(outgoing)?;
        }
        Ok(())
    }

    async fn commit(&self, bytes: Bytes, replaces: Option<FileId>) -> Result<FileId> {
        let grant = Grant::acquire(&self.ledger, Some(Task::Archive)).await?;
        let piece = grant.next_name();
        let files = self.store.put(vec![(piece, bytes)], Priority::Bulk).await?;
        grant.commit(files, Work::Archive { piece, replaces }).await?;
        Ok(piece)
    }

    /// The entries that `view` lists, in no order and with repeats. A `note` stands for each piece that has no copy.
    pub fn read(&self, view: View, note: &dyn Fn(FileId) -> Entry) -> impl Stream<Item = Result<Vec<Entry>>> + use<> {
        let is_lost = |piece: &FileId| view.files.get(*piece).is_some_and(|file| view.is_beyond_repair(file));
        let (lost, pieces): (Vec<_>, Vec<_>) = view.query_log.iter().copied().partition(is_lost);
        let (store, notes) = (self.store.clone(), lost.into_iter().map(note).collect());
        let read = move |piece| {
            let (store, view) = (store.clone(), view.clone());
            async move { batches(store.read_all(view.files.get(piece).expect("a view lists its pieces")).await?) }
        };
        stream::iter([Ok(notes)]).chain(stream::iter(pieces).then(read).map_ok(stream::iter).try_flatten())
    }
}

fn batches(piece: Bytes) -> Result<impl Iterator<Item = Result<Vec<Entry>>>> {
    let mut lines = BufReader::new(zstd::Decoder::with_buffer(Cursor::new(piece))?).split(b'\n').peekable();
    Ok(std::iter::from_fn(move || {
        lines.peek()?;
        // A crash or a full disk can cut a line short. Its answer was never sent, or other nodes have it whole.
        let parse = |line: std::io::Result<Vec<u8>>| line.map(|line| serde_json::from_slice(&line).ok()).transpose();
        let batch = lines.by_ref().take(BATCH_ENTRIES).filter_map(parse);
        Some(block_in_place(|| batch.collect::<Result<_, _>>()).map_err(Error::from))
    }))
}
