//! The stored form of entries: zstd frames of JSON lines, in order of time.

use crate::archived::PIECES;
use crate::entry::{Entry, Order, Sorted};
use anyhow::Result;
use archive::Archive;
use bytes::Bytes;
use jiff::{SignedDuration, Timestamp};
use serde::{Deserialize, Serialize};
use std::collections::BTreeSet;
use tokio::task::block_in_place;
use xxhash_rust::xxh3::xxh3_64;

/// A frame ends with the entry that brings it to this size. It is the least that a reader decodes.
const FRAME_BYTES: usize = 256 << 10;

/// Entries that are sorted at a time. Before compression, a piece has no more.
const SORT_BYTES: usize = 32 << 20;

/// A piece up to this size is kept in its round, so a quiet cluster writes one object for each.
const INLINE_BYTES: usize = 32 << 10;

/// Entries this far apart go in different pieces, so that a wrong clock or a late end does not widen the others' period.
const GAP: SignedDuration = SignedDuration::from_mins(2);

/// A sparse log is not cut at every gap.
const MOST_CUTS: usize = 8;

const ZSTD_LEVEL: i32 = 3;

/// The times and the users of some entries, by which a reader passes them over.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct Extent {
    pub first: Timestamp,
    pub last: Timestamp,
    /// Short hashes of their names.
    users: BTreeSet<u16>,
}

impl Extent {
    pub fn empty_at(time: Timestamp) -> Self {
        Self { first: time, last: time, users: BTreeSet::new() }
    }

    pub fn join(mut self, other: Self) -> Self {
        self.users.extend(other.users);
        Self { first: self.first.min(other.first), last: self.last.max(other.last), users: self.users }
    }

    pub fn may_have(&self, user: &str) -> bool {
        self.users.contains(&ANY_USER) || self.users.contains(&user_hash(user))
    }

    pub fn of_any_user(self) -> Self {
        Self { users: [ANY_USER].into(), ..self }
    }
}

/// No name's hash.
const ANY_USER: u16 = u16::MAX;

/// It is stored. Postcard takes two bytes for 14 bits.
fn user_hash(user: &str) -> u16 {
    xxh3_64(user.to_lowercase().as_bytes()) as u16 >> 2
}

#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct Piece {
    pub extent: Extent,
    pub content: Content,
}

/// A piece's [`Frame`]s, in postcard.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) enum Content {
    Inline(Bytes),
    /// The name of an object in the archive.
    Object(String),
}

#[derive(Serialize, Deserialize)]
pub(crate) struct Frame {
    pub first: Timestamp,
    pub last: Timestamp,
    compressed: Bytes,
}

impl Frame {
    pub fn entries(&self) -> Result<Vec<Entry>> {
        let text = zstd::decode_all(&*self.compressed)?;
        Ok(serde_json::Deserializer::from_slice(&text).into_iter().collect::<Result<_, _>>()?)
    }
}

impl Piece {
    /// `entries` are in order, and there is at least one.
    fn of(entries: &[Entry]) -> Result<Self> {
        let (mut frames, mut text, mut start) = (Vec::new(), Vec::new(), 0);
        for (nth, entry) in entries.iter().enumerate() {
            serde_json::to_writer(&mut text, entry)?;
            text.push(b'\n');
            if text.len() >= FRAME_BYTES || nth + 1 == entries.len() {
                let compressed = zstd::bulk::compress(&text, ZSTD_LEVEL)?.into();
                frames.push(Frame { first: entries[start].time, last: entry.time, compressed });
                text.clear();
                start = nth + 1;
            }
        }
        let users = entries.iter().map(|entry| user_hash(&entry.user)).collect();
        let extent = Extent { first: entries[0].time, last: entries[entries.len() - 1].time, users };
        Ok(Self { extent, content: Content::Inline(postcard::to_stdvec(&frames)?.into()) })
    }

    /// The name of its object, unless it is in its round.
    pub fn object(&self) -> Option<&String> {
        if let Content::Object(name) = &self.content { Some(name) } else { None }
    }

    pub fn inline_bytes(&self) -> usize {
        if let Content::Inline(bytes) = &self.content { bytes.len() } else { 0 }
    }
}

/// Turns records in any order into pieces, in bounded memory.
pub(crate) struct Packer {
    entries: Sorted,
    pub pieces: Vec<Piece>,
    /// Where large pieces go. Without it they stay in memory.
    archive: Option<Archive>,
}

impl Packer {
    pub fn new(archive: Option<&Archive>) -> Self {
        Self { entries: Sorted::default(), pieces: Vec::new(), archive: archive.cloned() }
    }

    /// Call [`Self::pack_if_full`] now and then.
    pub fn add(&mut self, entry: Entry) {
        self.entries.insert(Order::OldestFirst.key(&entry), entry);
    }

    pub async fn pack_if_full(&mut self) -> Result<()> {
        if self.entries.bytes >= SORT_BYTES { self.pack().await } else { Ok(()) }
    }

    pub async fn finish(mut self) -> Result<Vec<Piece>> {
        self.pack().await.map(|()| self.pieces)
    }

    async fn pack(&mut self) -> Result<()> {
        let (entries, mut cuts) = (Vec::from_iter(std::mem::take(&mut self.entries).into_entries()), 0);
        let runs = entries.chunk_by(|a, b| {
            let is_cut = cuts < MOST_CUTS && b.time.duration_since(a.time) > GAP;
            cuts += usize::from(is_cut);
            !is_cut
        });
        for mut piece in block_in_place(|| runs.map(Piece::of).collect::<Result<Vec<_>>>())? {
            if let (Some(archive), Content::Inline(bytes)) = (&self.archive, &piece.content)
                && bytes.len() > INLINE_BYTES
            {
                // The names sort by age, which is the order in which stores give their copies up.
                let (last, random) = (piece.extent.last, rand::random::<u64>());
                let name =
                    format!("{PIECES}/{}/{:016x}{random:016x}", last.strftime("%F"), last.as_nanosecond() as u64);
                archive.create(&name, bytes.clone()).await?;
                piece.content = Content::Object(name);
            }
            self.pieces.push(piece);
        }
        Ok(())
    }
}
