//! Rewrites pieces: merges small ones, and sorts those of earlier versions.

use crate::QueryLog;
use crate::piece::Builder;
use crate::scan::Scan;
use crate::writer::{Lines, Writer, is_taken};
use anyhow::{Result, bail};
use bytes::{Buf, Bytes};
use futures::{Stream, stream};
use ledger::query_log::{Change, Piece};
use ledger::{File, FileId, State};
use std::collections::{BTreeMap, BTreeSet};
use store::Store;
use tokio::task::block_in_place;
use zstd::stream::raw::{Decoder, Operation};

/// Pieces of like size that are merged at a time.
const FAN_IN: usize = 8;

/// A piece of this [`weight`] is not merged again. A merge takes no further piece once it has twice as much.
const FULL_WEIGHT: u64 = 16 << 20;

/// Pieces below this weight are all of like size.
const LEAST_WEIGHT: u64 = 4 << 10;

/// Old pieces that one commit replaces.
const SORT_PIECES: usize = 128;

const CHUNK_BYTES: usize = 1 << 20;

impl QueryLog {
    /// Rewrites pieces until none is due.
    pub async fn compact(&self) -> Result<()> {
        self.sort_old_pieces().await?;
        while self.merge().await? {}
        Ok(())
    }

    /// Returns whether there was anything to merge.
    async fn merge(&self) -> Result<bool> {
        let view = self.ledger.view();
        let Some(replaces) = plan_merge(&view) else { return Ok(false) };
        let (mut scan, mut builder) = (Scan::default(), Builder::default());
        while !scan.is_done {
            let page = scan.next_page(&*self.store, &view, |id| replaces.contains(&id), usize::MAX).await;
            block_in_place(|| builder.add(page))?;
        }
        if let Some((_, (_, why))) = scan.unreadable.pop_first() {
            bail!(why);
        }
        drop(view);
        self.commit(builder, Change { replaces, ..Change::default() }).await.map(|()| true)
    }

    /// 0.1.0 and 0.2.0 wrote a piece as zstd frames of JSON lines in no order. Those that cannot be read now are left.
    pub(crate) async fn sort_old_pieces(&self) -> Result<()> {
        let (_compacting, mut unreadable) = (self.compacting.lock().await, BTreeSet::new());
        loop {
            let view = self.ledger.view();
            let old = view.query_log.pieces.iter().filter(|(id, piece)| piece.is_none() && !unreadable.contains(*id));
            let files = Vec::from_iter(old.filter_map(|(&id, _)| view.files.get(id).cloned()).take(SORT_PIECES));
            drop(view);
            if files.is_empty() {
                return Ok(());
            }
            let (mut writer, mut replaces) = (Writer::new(self), Vec::new());
            for file in files {
                if !file.copies.is_empty() && writer.add_lines(decompress(&*self.store, &file)?).await? != Lines::Unread
                {
                    replaces.push(file.id);
                } else {
                    unreadable.insert(file.id);
                }
            }
            if !replaces.is_empty()
                && let Err(error) = writer.commit(Change { replaces, ..Change::default() }).await
                && !is_taken(&error)
            {
                return Err(error);
            }
        }
    }
}

/// What it costs to merge: its size, or more if it is unusually well compressed.
fn weight(file: &File, piece: &Piece) -> u64 {
    file.bytes.max(piece.text_bytes / 8)
}

/// The oldest pieces of the lowest tier that has enough. Each tier's pieces weigh [`FAN_IN`] times the last one's.
fn plan_merge(view: &State) -> Option<Vec<FileId>> {
    let mut tiers: BTreeMap<u32, Vec<(FileId, u64)>> = BTreeMap::new();
    for (&id, piece) in &view.query_log.pieces {
        let file = view.files.get(id).expect("a view lists its pieces");
        if let Some(weight) = piece.map(|piece| weight(file, &piece))
            && weight < FULL_WEIGHT
            && file.copies_up(&view.nodes) > 0
        {
            tiers.entry((weight / LEAST_WEIGHT).max(1).ilog(FAN_IN as u64)).or_default().push((id, weight));
        }
    }
    let mut total = 0;
    let has_room = |&(_, weight): &(FileId, u64)| {
        total += weight;
        total - weight < 2 * FULL_WEIGHT
    };
    let due = tiers.into_values().find(|tier| tier.len() >= FAN_IN)?;
    Some(due.into_iter().take(FAN_IN).take_while(has_room).map(|(id, _)| id).collect())
}

/// The text of an old piece, a chunk at a time. One such piece may hold a whole restored log.
fn decompress<'a>(store: &'a dyn Store, file: &'a File) -> Result<impl Stream<Item = Result<Bytes>> + Send + 'a> {
    Ok(stream::try_unfold((Decoder::new()?, Bytes::new(), 0), move |(mut decoder, mut input, mut read)| async move {
        let mut text = vec![0; CHUNK_BYTES];
        if input.is_empty() && read < file.bytes {
            input = store.read(file, read..file.bytes.min(read + CHUNK_BYTES as u64)).await?;
            read += input.len() as u64;
        }
        let status = decoder.run_on_buffers(&input, &mut text)?;
        input.advance(status.bytes_read);
        text.truncate(status.bytes_written);
        Ok((status.bytes_read + status.bytes_written > 0).then(|| (text.into(), (decoder, input, read))))
    }))
}
