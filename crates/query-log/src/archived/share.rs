//! The log's share of one store's disk. Once that is full, the oldest copies give way to newer ones.
//!
//! A copy goes only after the archive's has just been read whole.

use super::copies::{Copies, room_for};
use super::{CONCURRENT_ROUNDS, HISTORY, KINDS};
use crate::line;
use crate::piece::Frame;
use crate::room::{self, Gauge};
use crate::round::Round;
use crate::spool::unless_absent;
use anyhow::{Result, ensure};
use archive::{Archive, Error};
use bytes::Bytes;
use futures::future::try_join_all;
use jiff::Timestamp;
use net::durable;
use serde::{Deserialize, Serialize};
use std::collections::VecDeque;
use std::sync::Arc;
use std::time::{Duration, Instant};
use std::{fs, io};

/// Has the time of the newest object that found no room.
const DROPPED_FILE: &str = "past-share";

/// No further copy is read back beside so many bytes.
const BATCH_BYTES: u64 = 16 << 20;

#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
pub(super) enum Verdict {
    Kept,
    /// The share is full of newer objects.
    TooOld,
    /// It is larger than the whole share.
    TooLarge,
    /// It only stands in, and the share has no room to spare.
    NotNeeded,
}

/// Why a store is given a copy.
#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
pub(super) enum Need {
    /// It lets the spools go, so it may take the room that they may.
    New,
    Repair,
    /// It stands in for that of a store which is down. It pushes out no other, which might be an object's last.
    StandIn,
}

pub(crate) struct Share {
    pub copies: Arc<Copies>,
    gauge: Gauge,
    archive: Archive,
    /// The room that the copies take, with those that are being written. It is locked while room is made.
    usage: tokio::sync::Mutex<u64>,
    /// Each write holds it shared. Which copy is the oldest is known only once those have ended.
    writes: tokio::sync::RwLock<()>,
    /// The time of the newest object that found no room, and when one last did.
    dropped: parking_lot::Mutex<Option<(Timestamp, Instant)>>,
}

struct Old {
    time: Timestamp,
    name: String,
    room: u64,
    /// `None` if the copy is damaged.
    bytes: Option<Bytes>,
}

impl Old {
    fn read(copies: &Copies, name: String) -> io::Result<Self> {
        let bytes = copies.read(&name).ok().flatten();
        let time = bytes.as_ref().map_or(Timestamp::MIN, |bytes| time_of(&name, bytes));
        Ok(Self { time, room: copies.room(&name)?, name, bytes })
    }
}

impl Share {
    pub fn open(copies: Arc<Copies>, gauge: Gauge, archive: Archive) -> Self {
        let noted = fs::read(copies.dir.join(DROPPED_FILE)).ok().and_then(|text| line::parse(text.get(1..)?));
        let dropped = noted.map(|time| (time, Instant::now())).into();
        Self { copies, gauge, archive, usage: Default::default(), writes: Default::default(), dropped }
    }

    pub(super) async fn keep(&self, name: String, bytes: Bytes, need: Need) -> Result<Verdict> {
        let is_new = need == Need::New;
        let (space, room) = (self.space().await?, room_for(bytes.len()));
        let (share, mut usage) = (room::share(&space), self.usage.lock().await);
        let excess = (*usage + room).saturating_sub(share);
        let time = || time_of(&name, &bytes);
        if need == Need::StandIn && excess > 0 {
            return Ok(Verdict::NotNeeded);
        } else if room > share {
            return self.note_dropped(time()).await.map(|()| Verdict::TooLarge);
        } else if excess > 0 && self.has(name.clone()).await {
            return Ok(Verdict::Kept);
        }
        // What was over the share before is left to `trim`.
        let goal = *usage - excess.min(room);
        while *usage > goal {
            let old = self.oldest(*usage - goal).await?;
            if !is_new && old.iter().map(|it| it.time).max() >= Some(time()) {
                return self.note_dropped(time()).await.map(|()| Verdict::TooOld);
            }
            self.give_up(old, &mut usage).await?;
        }
        let space = if excess > 0 { self.space().await? } else { space };
        if is_new {
            room::check(space, room as usize, true)?
        } else {
            room::check_beside_reserve(space, room)?
        }
        *usage += room;
        let writing = self.writes.read().await;
        drop(usage);
        let written = self.copies.run(move |copies| copies.write(&name, &bytes)).await;
        drop(writing);
        if let unused @ 1.. = *written.as_ref().unwrap_or(&room) {
            let mut usage = self.usage.lock().await;
            *usage = usage.saturating_sub(unused);
        }
        Ok(written.map(|_| Verdict::Kept)?)
    }

    /// Removes a copy that two other stores have.
    pub(super) async fn take_back(&self, name: String) -> Result<()> {
        let old = self.copies.run(move |copies| Old::read(copies, name)).await?;
        self.read_back(&old).await?;
        let mut usage = self.usage.lock().await;
        *usage = usage.saturating_sub(self.copies.run(move |copies| copies.remove(&old.name)).await?);
        Ok(())
    }

    /// Counts the copies, since an operator may have removed some, and drops what is over the share, as after an upgrade.
    ///
    /// Returns how long the count took.
    pub(super) async fn trim(&self) -> Result<Duration> {
        let usage = self.usage.lock().await;
        // The count takes the place of `before`, so it must find every copy that is in that.
        drop(self.writes.write().await);
        let (began, before) = (Instant::now(), *usage);
        drop(usage);
        let counted = self.copies.run(count).await?;
        let (took, mut usage) = (began.elapsed(), self.usage.lock().await);
        *usage = (*usage + counted).saturating_sub(before);
        drop(usage);
        loop {
            let (share, mut usage) = (room::share(&self.space().await?), self.usage.lock().await);
            if *usage <= share {
                return Ok(took);
            }
            self.give_up(self.oldest(*usage - share).await?, &mut usage).await?;
        }
    }

    /// Entries up to this time may have no copy on any store.
    pub(super) fn dropped_until(&self) -> Option<Timestamp> {
        self.dropped.lock().map(|(time, _)| time)
    }

    /// A comparison that began so long `ago` has found a copy of everything on some store.
    pub(super) async fn forget_dropped(&self, ago: Duration) -> io::Result<()> {
        let _usage = self.usage.lock().await;
        if self.dropped.lock().take_if(|(_, at)| at.elapsed() > ago).is_some() {
            self.copies.run(|copies| unless_absent(fs::remove_file(copies.dir.join(DROPPED_FILE)))).await?;
        }
        Ok(())
    }

    async fn space(&self) -> io::Result<store::Space> {
        let gauge = self.gauge;
        self.copies.run(move |copies| gauge(&copies.beside)).await
    }

    async fn give_up(&self, old: Vec<Old>, usage: &mut u64) -> Result<()> {
        ensure!(!old.is_empty(), "the query log's copies have yet to be counted again");
        try_join_all(old.iter().map(|it| self.read_back(it))).await?;
        if let Some(time) = old.iter().filter(|it| it.bytes.is_some()).map(|it| it.time).max() {
            self.note_dropped(time).await?;
        }
        let remove = move |copies: &Copies| old.iter().map(|it| copies.remove(&it.name)).sum::<io::Result<u64>>();
        *usage = usage.saturating_sub(self.copies.run(remove).await?);
        Ok(())
    }

    /// Succeeds once the archive has been seen to have whatever this copy has.
    async fn read_back(&self, Old { name, bytes, .. }: &Old) -> Result<()> {
        let Some(bytes) = bytes else { return Ok(()) };
        if let Ok(None) | Err(Error::Damaged { .. } | Error::Unreadable { .. }) = self.archive.get(name).await {
            self.archive.put(name, bytes.clone()).await?;
        }
        ensure!(self.archive.get(name).await?.as_ref() == Some(bytes), "the archive does not keep {name}");
        Ok(())
    }

    /// Two nodes may send the same object, and no room is made for the second.
    async fn has(&self, name: String) -> bool {
        drop(self.writes.write().await);
        matches!(self.copies.run(move |copies| copies.read(&name)).await, Ok(Some(_)))
    }

    async fn oldest(&self, room: u64) -> io::Result<Vec<Old>> {
        drop(self.writes.write().await);
        self.copies.run(move |copies| oldest(copies, room.min(BATCH_BYTES))).await
    }

    async fn note_dropped(&self, time: Timestamp) -> Result<()> {
        let known = self.dropped_until();
        let time = known.map_or(time, |known| known.max(time));
        *self.dropped.lock() = Some((time, Instant::now()));
        if known != Some(time) {
            let save = move |copies: &Copies| {
                durable::create_dir(&copies.dir)?;
                durable::write(&copies.dir.join(DROPPED_FILE), &line::encode(&time))
            };
            // On a full disk it must not stand in the way of making room.
            self.copies.run(save).await.inspect_err(|error| tracing::warn!(%error, "cannot note dropped copies")).ok();
        }
        Ok(())
    }
}

fn count(copies: &Copies) -> io::Result<u64> {
    let mut bytes = 0;
    for kind in KINDS {
        for folder in copies.list(kind)? {
            bytes += copies.list(&folder)?.iter().map(|name| copies.room(name)).sum::<io::Result<u64>>()?;
        }
    }
    Ok(bytes)
}

/// The oldest copies, until they take so much `room` or are as many as are read back at once.
///
/// Within a kind, the names are in order of age.
fn oldest(copies: &Copies, mut room: u64) -> io::Result<Vec<Old>> {
    let next = |(folders, names): &mut (VecDeque<String>, VecDeque<String>)| loop {
        if let Some(name) = names.pop_front() {
            return Old::read(copies, name).map(Some);
        }
        let Some(folder) = folders.pop_front() else { return Ok(None) };
        *names = copies.list(&folder)?.into();
    };
    let (mut kinds, mut found) = (Vec::new(), Vec::new());
    for kind in KINDS {
        let mut rest = (copies.list(kind)?.into(), VecDeque::new());
        kinds.extend(next(&mut rest)?.map(|first| (first, rest)));
    }
    while room > 0 && found.len() < CONCURRENT_ROUNDS {
        let Some(nth) = (0..kinds.len()).min_by_key(|&nth| kinds[nth].0.time) else { break };
        let (old, mut rest) = kinds.swap_remove(nth);
        room = room.saturating_sub(old.room);
        found.push(old);
        kinds.extend(next(&mut rest)?.map(|first| (first, rest)));
    }
    Ok(found)
}

/// About the time of an object's newest entry. One that cannot be decoded is the oldest.
fn time_of(name: &str, bytes: &[u8]) -> Timestamp {
    let time = match name.starts_with(HISTORY) {
        true => Round::decode(bytes).ok().map(|round| round.time),
        false => postcard::from_bytes::<Vec<Frame>>(bytes).ok().and_then(|frames| Some(frames.last()?.last)),
    };
    time.unwrap_or(Timestamp::MIN)
}

#[cfg(test)]
mod tests {
    use super::*;
    use archive::{Key, Location};

    #[tokio::test]
    async fn a_count_does_not_forget_a_copy_that_is_being_written() -> Result<()> {
        let dir = tempfile::tempdir()?;
        let archive = Archive::open(&Location::Folder(dir.path().join("archive")), Key([0; 32]))?;
        let gauge: Gauge = |_| Ok(store::Space { size: 1 << 30, free: 1 << 30, reserve: 0 });
        let share = Share::open(Copies::new(dir.path().join("spool")), gauge, archive);
        // As `keep` leaves it when its write begins.
        *share.usage.lock().await = room_for(1);
        let writing = share.writes.read().await;
        let write = async {
            // A count that does not wait has ended by then.
            tokio::time::sleep(Duration::from_millis(100)).await;
            let written = share.copies.write(&format!("{HISTORY}/0/1"), b"a");
            drop(writing);
            anyhow::Ok(written?)
        };
        tokio::try_join!(share.trim(), write)?;
        assert_eq!(*share.usage.lock().await, room_for(1));
        Ok(())
    }
}
