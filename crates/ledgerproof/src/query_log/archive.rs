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
            block_in_place(|| zstd::stream::copy_encode(File::open(&outgoing)?, &mut bytes, 1))?;
            let bytes = Bytes::from(bytes);
            let grant = Grant::acquire(&self.ledger, Some(Task::Archive)).await?;
            let piece = grant.next_name();
            let files = self.store.put(vec![(piece, bytes.clone())], Priority::Bulk).await?;
            grant.commit(files, Work::Archive { piece, replaces }).await?;
            *open_piece = Some((piece, bytes));
            fs::remove_file(outgoing)?;
        }
        Ok(())
    }

    /// The entries that `view` lists, in no order and with repeats.
    pub fn read(&self, view: View) -> impl Stream<Item = Result<Vec<Entry>>> + use<> {
        let (store, pieces) = (self.store.clone(), view.query_log.clone());
        let read = move |piece| {
            let (store, view) = (store.clone(), view.clone());
            async move {
                // A piece whose every copy is lost is gone for good, and must not take the rest of the log with it.
                let Some(file) = view.files.get(piece).filter(|file| !file.copies.is_empty()) else { return Ok(None) };
                batches(store.read_all(file).await?).map(Some)
            }
        };
        stream::iter(pieces).then(read).try_filter_map(async |batches| Ok(batches.map(stream::iter))).try_flatten()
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
