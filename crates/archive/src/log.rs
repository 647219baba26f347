//! A list of entries, each an object that is created only if absent, and holds the hash of the one before.
//!
//! So of two writers at the same position one wins, and whoever remembers a [`Position`] notices a log that has gone
//! back or taken another course. An object is two sealed parts: a short header with both hashes, and the content.

use crate::key::SEAL_BYTES;
use crate::{Archive, Error, Key, Result};
use bytes::Bytes;
use futures::{Stream, StreamExt, TryStreamExt, stream};
use serde::{Deserialize, Serialize};

const HEADER_BYTES: usize = 64 + SEAL_BYTES;

/// To see that an entry is still there, so much of it is read. A longer one's content is checked only by its readers.
const GLANCE_BYTES: usize = 16 << 10;

/// How many entries a reader fetches at once.
const READ_AHEAD: usize = 16;

/// An entry's number, from 1, and a hash of it and all before it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Position {
    pub number: u64,
    pub hash: [u8; 32],
}

impl Position {
    /// That of an empty log.
    pub const START: Self = Self { number: 0, hash: [0; 32] };

    fn followed_by(self, key: &Key, content: &[u8]) -> Self {
        let number = self.number + 1;
        Self { number, hash: key.hash("LedgerProof archive entry", &[&number.to_le_bytes(), &self.hash, content]) }
    }
}

#[derive(Clone, Debug, PartialEq)]
pub struct Entry {
    pub position: Position,
    pub previous: Position,
    pub content: Bytes,
}

#[derive(Clone, Debug, PartialEq)]
pub enum Appended {
    /// The content is there, whether this call or another with the same content wrote it.
    Done(Position),
    /// This came first.
    Taken(Entry),
}

#[derive(Clone)]
pub struct Log {
    archive: Archive,
    folder: String,
}

impl Log {
    pub(crate) fn new(archive: Archive, folder: &str) -> Self {
        Self { archive, folder: folder.into() }
    }

    pub fn archive(&self) -> &Archive {
        &self.archive
    }

    /// The name of an entry's object. A folder has a thousand at most, so that no listing is long.
    pub fn name(&self, number: u64) -> String {
        format!("{}/{:06}/{:03}/{:03}", self.folder, number / 1_000_000, number / 1000 % 1000, number % 1000)
    }

    /// Where `content` would stand if it were appended at `after`.
    pub fn position_after(&self, after: Position, content: &[u8]) -> Position {
        after.followed_by(self.archive.key(), content)
    }

    /// Writes the entry that follows `after`, if there is none. It is durable when this returns.
    pub async fn append(&self, after: Position, content: Bytes) -> Result<Appended> {
        self.confirm(after).await?;
        self.archive.probe().await?;
        let (position, name, sealed) = self.seal(after, content).await;
        if self.archive.create_sealed(&name, sealed).await? {
            return Ok(Appended::Done(position));
        }
        let found = linked(after, self.get(position.number).await?.ok_or_else(|| self.archive.vanished(&name))?)?;
        Ok(if found.position == position { Appended::Done(position) } else { Appended::Taken(found) })
    }

    /// The entry that follows `after`. None means that at some moment of this call, nothing did.
    pub async fn next(&self, after: Position) -> Result<Option<Entry>> {
        let (next, ()) = futures::try_join!(self.peek(after.number + 1), self.confirm(after))?;
        next.map(|entry| linked(after, entry)).transpose()
    }

    /// Every entry that follows `after`, through the last that was there at the start. It ends at its first error.
    pub fn read(&self, after: Position) -> impl Stream<Item = Result<Entry>> + Send + Unpin + use<> {
        let log = self.clone();
        let entries = stream::once(async move {
            let (last, ()) = futures::try_join!(log.last_number(), log.confirm(after))?;
            let fetch = move |number| {
                let log = log.clone();
                async move { log.get(number).await?.ok_or(Error::Lacks { number }) }
            };
            Ok::<_, Error>(stream::iter(after.number + 1..=last).map(fetch).buffered(READ_AHEAD))
        });
        let checked = entries.try_flatten().scan(Some(after), |reached, entry: Result<Entry>| {
            let entry = reached.map(|after| linked(after, entry?));
            *reached = entry.iter().flatten().next().map(|entry| entry.position);
            std::future::ready(entry)
        });
        checked.boxed()
    }

    /// One entry, which is shown to be this archive's under that number, but not to follow the one before.
    pub async fn get(&self, number: u64) -> Result<Option<Entry>> {
        match self.peek(number).await? {
            None => self.archive.identify().await.map(|()| None),
            found => Ok(found),
        }
    }

    /// The highest number that has an object, sound or not, or 0.
    pub async fn last_number(&self) -> Result<u64> {
        // A crash or a deletion can leave a folder empty, so the search may have to go back.
        let mut pending = vec![(self.folder.clone(), 0, 0)];
        while let Some((folder, depth, above)) = pending.pop() {
            let names = self.archive.list(&folder).await?;
            let width = if depth == 0 { 6 } else { 3 };
            let is_ours = |name: &&String| name.len() == width && name.bytes().all(|byte| byte.is_ascii_digit());
            let parts = names.iter().filter(is_ours).flat_map(|name| name.parse().map(|part: u64| (name, part)));
            let mut inside = parts.map(|(name, part)| (format!("{folder}/{name}"), depth + 1, above * 1000 + part));
            if depth < 2 {
                pending.extend(inside);
            } else if let Some((_, _, number)) = inside.next_back() {
                return Ok(number);
            }
        }
        Ok(0)
    }

    /// Writes the entry that follows `previous` where that is absent or damaged, whatever has become of `previous`.
    ///
    /// A damaged entry is replaced unconditionally. So the caller must know that `content` is what it held.
    pub async fn mend(&self, previous: Position, content: Bytes) -> Result<Position> {
        self.archive.check_for_write().await?;
        let (position, name, sealed) = self.seal(previous, content).await;
        if self.archive.create_sealed(&name, sealed.clone()).await? {
            return Ok(position);
        }
        match self.get(position.number).await {
            Ok(Some(found)) if found.position == position => Ok(position),
            Ok(Some(_)) => Err(Error::Lacks { number: position.number }),
            Ok(None) => Err(self.archive.vanished(&name)),
            Err(Error::Damaged { .. }) => self.archive.put_sealed(&name, sealed).await.map(|()| position),
            Err(error) => Err(error),
        }
    }

    /// Succeeds if the log has the entry at `position`. That also shows that the archive is there, and is this cluster's.
    pub async fn confirm(&self, position: Position) -> Result<()> {
        let (number, name) = (position.number, self.name(position.number));
        if position == Position::START {
            return self.archive.identify().await;
        }
        let Some(start) = self.archive.download(&name, Some(0..GLANCE_BYTES as u64)).await? else {
            return self.archive.identify().await.and(Err(Error::Lacks { number }));
        };
        let hash = match start.len() {
            GLANCE_BYTES => open_header(self.archive.key(), &name, &start).map(|[_, hash]| hash),
            _ => open(self.archive.key(), &name, number, &start).map(|entry| entry.position.hash),
        };
        if self.archive.or_damaged(&name, hash).await? == position.hash { Ok(()) } else { Err(Error::Lacks { number }) }
    }

    /// [`Self::get`] in one request. None is worth nothing unless the caller also shows that the archive is there.
    pub async fn peek(&self, number: u64) -> Result<Option<Entry>> {
        let name = self.name(number);
        let Some(sealed) = self.archive.download(&name, None).await? else { return Ok(None) };
        let entry = self.archive.crypt(&name, sealed, move |key, name, sealed| open(key, name, number, &sealed)).await;
        self.archive.or_damaged(&name, entry).await.map(Some)
    }

    async fn seal(&self, after: Position, content: Bytes) -> (Position, String, Bytes) {
        let seal = move |key: &Key, name: &str, content: Bytes| {
            let position = after.followed_by(key, &content);
            let mut sealed = key.seal(name, [after.hash, position.hash].as_flattened());
            key.seal_onto(&mut sealed, name, &content);
            (position, name.to_owned(), sealed.into())
        };
        self.archive.crypt(&self.name(after.number + 1), content, seal).await
    }
}

fn linked(after: Position, entry: Entry) -> Result<Entry> {
    if entry.previous == after { Ok(entry) } else { Err(Error::Lacks { number: after.number }) }
}

fn open_header(key: &Key, name: &str, sealed: &[u8]) -> Option<[[u8; 32]; 2]> {
    key.open(name, sealed.get(..HEADER_BYTES)?)?.as_chunks().0.try_into().ok()
}

fn open(key: &Key, name: &str, number: u64, sealed: &[u8]) -> Option<Entry> {
    let [before, hash] = open_header(key, name, sealed)?;
    let previous = Position { number: number.checked_sub(1)?, hash: before };
    let content = key.open(name, &sealed[HEADER_BYTES..])?;
    let position = previous.followed_by(key, &content);
    (position.hash == hash).then(|| Entry { position, previous, content: content.into() })
}
