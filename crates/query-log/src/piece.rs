//! The stored form of entries: zstd frames of JSON lines in order of time, and then an [`Index`] in postcard.

use crate::Entry;
use anyhow::Result;
use bytes::Bytes;
use jiff::Timestamp;
use ledger::File;
use ledger::query_log::Piece;
use serde::{Deserialize, Serialize};
use std::collections::BTreeSet;
use std::ops::Range;
use store::Store;
use tokio::task::block_in_place;

/// A frame ends with the entry that brings its text to this size. It is the least that a reader reads.
const FRAME_BYTES: usize = 256 << 10;

const ZSTD_LEVEL: i32 = 1;

/// How every frame begins.
pub(crate) const MAGIC: [u8; 4] = zstd::zstd_safe::MAGICNUMBER.to_le_bytes();

#[derive(Default, Serialize, Deserialize)]
pub(crate) struct Index {
    pub users: BTreeSet<String>,
    pub frames: Vec<Frame>,
}

#[derive(Serialize, Deserialize)]
pub(crate) struct Frame {
    pub first: Timestamp,
    pub last: Timestamp,
    bytes: Range<u64>,
}

/// Where a piece's bytes are.
#[derive(Clone, Copy)]
pub(crate) enum Source<'a> {
    Stored(&'a dyn Store, &'a File),
    Held(&'a Bytes),
}

impl Source<'_> {
    async fn read(self, range: Range<u64>) -> Result<Bytes> {
        Ok(match self {
            Self::Stored(store, file) => store.read(file, range).await?,
            Self::Held(bytes) => bytes.slice(range.start as usize..range.end as usize),
        })
    }
}

impl Index {
    pub async fn read(source: Source<'_>, piece: &Piece) -> Result<Self> {
        let end = match source {
            Source::Stored(_, file) => file.bytes,
            Source::Held(bytes) => bytes.len() as u64,
        };
        Ok(postcard::from_bytes(&source.read(piece.index_at..end).await?)?)
    }

    /// That of a file which no ledger describes. `None` unless it is a piece, and was written to its end.
    pub fn find(bytes: &[u8]) -> Option<Self> {
        let (mut ranges, mut at) = (Vec::new(), 0);
        while let Ok(length) = zstd::zstd_safe::find_frame_compressed_size(bytes.get(at..)?) {
            ranges.push(at as u64..(at + length) as u64);
            at += length;
        }
        let index: Self = postcard::from_bytes(&bytes[at..]).ok()?;
        index.frames.iter().map(|frame| &frame.bytes).eq(&ranges).then_some(index)
    }
}

impl Frame {
    pub async fn read(&self, source: Source<'_>) -> Result<Vec<Entry>> {
        let frame = source.read(self.bytes.clone()).await?;
        block_in_place(|| {
            let text = zstd::decode_all(&*frame)?;
            Ok(serde_json::Deserializer::from_slice(&text).into_iter().collect::<Result<_, _>>()?)
        })
    }
}

#[derive(Default)]
pub(crate) struct Builder {
    bytes: Vec<u8>,
    index: Index,
    text_bytes: u64,
    /// The next frame, and its first and last time.
    text: Vec<u8>,
    period: Option<(Timestamp, Timestamp)>,
}

impl Builder {
    /// They must be in order, and follow those added before.
    pub fn add(&mut self, entries: Vec<Entry>) -> Result<()> {
        for entry in entries {
            serde_json::to_writer(&mut self.text, &entry)?;
            self.text.push(b'\n');
            self.period = Some((self.period.map_or(entry.time, |(first, _)| first), entry.time));
            self.index.users.insert(entry.user);
            if self.text.len() >= FRAME_BYTES {
                self.end_frame()?;
            }
        }
        Ok(())
    }

    fn end_frame(&mut self) -> Result<()> {
        let Some((first, last)) = self.period.take() else { return Ok(()) };
        let start = self.bytes.len() as u64;
        let mut compressor = zstd::bulk::Compressor::new(ZSTD_LEVEL)?;
        // The file's hash is in the ledger, and may be lost with it.
        compressor.include_checksum(true)?;
        self.bytes.extend(compressor.compress(&self.text)?);
        self.index.frames.push(Frame { first, last, bytes: start..self.bytes.len() as u64 });
        self.text_bytes += self.text.len() as u64;
        self.text.clear();
        Ok(())
    }

    /// `None` if it has no entries.
    pub fn finish(mut self) -> Result<Option<(Piece, Bytes)>> {
        self.end_frame()?;
        let Some((oldest, newest)) = self.index.frames.first().zip(self.index.frames.last()) else { return Ok(None) };
        let (text_bytes, index_at) = (self.text_bytes, self.bytes.len() as u64);
        let piece = Piece { first: oldest.first, last: newest.last, text_bytes, index_at };
        Ok(Some((piece, postcard::to_extend(&self.index, self.bytes)?.into())))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use ledger::{CopyName, Epoch};
    use store::{MemoryStore, Priority};

    async fn read(piece: &Piece, bytes: Vec<u8>) -> Result<Vec<Entry>> {
        let (store, mut entries) = (MemoryStore::default(), Vec::new());
        let file =
            store.put(vec![(CopyName { epoch: Epoch(1), seq: 0 }, bytes.into())], Priority::Bulk).await?.remove(0);
        for frame in Index::read(Source::Stored(&store, &file), piece).await?.frames {
            entries.extend(frame.read(Source::Stored(&store, &file)).await?);
        }
        Ok(entries)
    }

    /// The store's hashes catch such damage, so a changed text may pass here.
    #[tokio::test(flavor = "multi_thread")]
    async fn a_damaged_piece_is_refused_or_gives_no_more_entries_than_it_had() -> Result<()> {
        let entry = |nonce| Entry { nonce, user: "ana".into(), request: format!("select {nonce}"), ..Entry::default() };
        let (entries, mut builder) = (Vec::from_iter((0..9).map(entry)), Builder::default());
        builder.add(entries.clone())?;
        let (piece, sound) = builder.finish()?.expect("it has entries");
        assert_eq!(read(&piece, sound.to_vec()).await?, entries);
        for at in 0..sound.len() {
            assert!(read(&piece, sound[..at].to_vec()).await.is_err(), "cut at {at}");
            for run in [&[sound[at] ^ 1][..], &[sound[at] ^ 0xf0], &[0xff, 0xff, 0xff, 0xff, 0x0f]] {
                let mut bytes = sound.to_vec();
                bytes[at..].iter_mut().zip(run).for_each(|(byte, new)| *byte = *new);
                assert!(read(&piece, bytes).await.map_or(0, |read| read.len()) <= entries.len(), "byte {at}");
            }
        }
        Ok(())
    }
}
