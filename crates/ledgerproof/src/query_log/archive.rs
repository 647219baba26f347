//! The entries that have left the spools: compressed pieces in the store, with the same copies as everything else.

use super::Entry;
use super::spool::Spool;
use anyhow::{Context, Error, Result};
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
    ///
    /// The stream holds no view, or a reader that stalls would keep every node from collecting. So the pieces that may yet
    /// be replaced are read now. A full one stays listed, and is looked up when its turn comes.
    pub async fn read(
        &self,
        view: View,
        note: &(dyn Fn(FileId) -> Entry + Sync),
    ) -> Result<impl Stream<Item = Result<Vec<Entry>>> + use<>> {
        let (mut notes, mut small, mut full) = (Vec::new(), Vec::new(), Vec::new());
        for &piece in &view.query_log {
            match view.files.get(piece).expect("a view lists its pieces") {
                file if view.is_beyond_repair(file) => notes.push(note(piece)),
                file if file.bytes < PIECE_BYTES as u64 => small.push(Ok(self.store.read_all(file).await?)),
                _ => full.push(piece),
            }
        }
        let (ledger, store) = (self.ledger.clone(), self.store.clone());
        let read = move |piece| {
            let (view, store) = (ledger.view(), store.clone());
            async move { Ok(store.read_all(view.files.get(piece).context("a piece of the log is gone")?).await?) }
        };
        let pieces = stream::iter(small).chain(stream::iter(full).then(read));
        let entries = pieces.map(|piece: Result<Bytes>| batches(piece?).map(stream::iter)).try_flatten();
        Ok(stream::iter([Ok(notes)]).chain(entries))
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

#[cfg(test)]
mod tests {
    use super::*;
    use ledger::{Command, LocalLedger, NodeInfo, Roles};
    use serde_json::json;
    use std::collections::BTreeSet;

    /// A piece with an entry for each of `users`, whose request is random numbers.
    fn piece_of(users: &[&str], noise_words: usize) -> Bytes {
        let request: String = (0..noise_words).map(|_| rand::random::<u32>().to_string()).collect();
        let entry =
            |user| json!({"time": "2026-01-01T00:00:00Z", "nonce": 0, "node": "n1", "user": user, "request": request});
        let lines: Vec<String> = users.iter().map(|user| entry(user).to_string()).collect();
        zstd::encode_all(lines.join("\n").as_bytes(), ZSTD_LEVEL).unwrap().into()
    }

    #[tokio::test(flavor = "multi_thread")]
    async fn a_stalled_reader_holds_no_view_and_misses_no_entry() -> Result<()> {
        let node = |name: &str| NodeInfo { name: name.into(), address: String::new(), zone: None, roles: Roles::ALL };
        let ledger = LocalLedger::new(node("n1"));
        ledger.apply(Command::Found(Box::default()))?;
        ledger.join(node("n2"));
        let archive = Archive::new(ledger.clone(), store::MemoryStore::new(ledger.clone()));
        let full = piece_of(&["full"], PIECE_BYTES);
        assert!(full.len() >= PIECE_BYTES);
        archive.commit(full, None).await?;
        let open = archive.commit(piece_of(&["open"], 1), None).await?;

        let view = ledger.view();
        let watched = Arc::downgrade(&view);
        let stalled = archive.read(view, &|_| unreachable!("nothing is lost")).await?;
        archive.commit(piece_of(&["open", "later"], 1), Some(open)).await?;
        assert_eq!(watched.strong_count(), 0);
        let users: BTreeSet<String> = stalled.try_concat().await?.into_iter().map(|entry| entry.user).collect();
        assert_eq!(Vec::from_iter(users), ["full", "open"]);
        Ok(())
    }
}
