//! Ranged reads from the archive, checked against the ledger's hash like those from a disk.

use super::queueing::Queueing;
use super::window::{Slot, Window};
use super::{Archived, parts, path};
use crate::CHUNK_BYTES;
use crate::blocking;
use crate::chunks::{Sums, covering, pieces};
use archive::{Error, Packs, Part, Result};
use bytes::Bytes;
use futures::{Stream, StreamExt, TryStreamExt, future::try_join_all, stream};
use ledger::{ArchiveCopy, CopyName, File, PackFolder};
use std::{ops::Range, sync::Arc, time::Duration};
use tokio::task::{JoinSet, unconstrained};
use tokio::time::{Instant, sleep};

/// The wait before a request is made again beside the first, plus a microsecond for every [`HEDGE_BYTES_PER_MICROSECOND`].
/// It is about the 95th percentile of a bucket's first byte.
pub(super) const HEDGE_AFTER: Duration = Duration::from_millis(150);
const HEDGE_BYTES_PER_MICROSECOND: u64 = 20;
const ATTEMPTS: usize = 3;

/// A long read is made of requests of this size, so many at once. One connection to a bucket gives about 100 MB/s.
pub(super) const REQUEST_BYTES: u64 = 4 << 20;
const REQUESTS_IN_FLIGHT: usize = 4;

/// A read of up to this much goes through the cache, since a look-up makes several in the same chunks.
const SHORT_BYTES: u64 = 2 * CHUNK_BYTES as u64;

/// A request of this size is a scan's, and no look-up waits behind it.
const LARGE_BYTES: u64 = 512 << 10;

/// An archive that has replied within this time is only busy, however slow some requests are. The second is for large transfers.
const SILENCE: Duration = Duration::from_secs(2);
pub(super) const LONG_SILENCE: Duration = Duration::from_secs(15);

/// A large request, or one of the store's own upkeep, is so many times more patient before it is made again.
const BULK_PATIENCE: u32 = 20;

/// Who waits for a read.
#[derive(Clone, Copy)]
enum Reader {
    Caller,
    Upkeep,
    /// The store fetches a copy. Questions go first.
    Refill,
}

pub(super) struct Windows {
    small: Window,
    large: Window,
    upkeep: Window,
    pub refill: Window,
    queueing: parking_lot::Mutex<Queueing>,
}

impl Default for Windows {
    fn default() -> Self {
        Self {
            small: Window::new(8..=128, Duration::from_millis(500)),
            large: Window::new(2..=8, SILENCE),
            upkeep: Window::new(2..=32, Duration::from_secs(1)),
            refill: Window::new(2..=32, Duration::from_secs(1)),
            queueing: Default::default(),
        }
    }
}

impl Windows {
    /// Takes in the reply to a question's small read, which had `begun` then.
    pub fn note_look_up(&self, begun: Instant) {
        if self.queueing.lock().note(begun.elapsed()) {
            self.refill.give_way(begun);
        }
    }
}

impl Archived {
    /// It runs as a task, so that a caller who pauses it keeps no turn from others. Dropping it ends the task.
    pub async fn read(self: &Arc<Self>, file: &File, copy: ArchiveCopy, range: Range<u64>) -> Result<Bytes> {
        let (this, file, mut task) = (self.clone(), file.clone(), JoinSet::new());
        task.spawn(async move { this.read_range(&file, copy, range).await });
        match task.join_next().await.expect("it was spawned above") {
            Ok(read) => read,
            Err(error) if error.is_panic() => std::panic::resume_unwind(error.into_panic()),
            Err(_runtime_is_ending) => std::future::pending().await,
        }
    }

    async fn read_range(&self, file: &File, copy: ArchiveCopy, range: Range<u64>) -> Result<Bytes> {
        self.traffic.lock().cache_misses += 1;
        self.missed.lock().extend(self.is_bucket().then_some(file.id));
        let whole = covering(&range, file.bytes);
        let read = if whole.end - whole.start <= SHORT_BYTES {
            let cached = async |chunk: Range<u64>| {
                let key = (file.hash, chunk.start);
                self.chunks.get_or_insert_async(&key, self.checked(file, copy, chunk, Reader::Caller)).await
            };
            try_join_all(pieces(whole.clone(), CHUNK_BYTES as u64).map(cached)).await
        } else {
            self.stream(file, copy, whole.clone(), Reader::Caller).try_collect().await
        };
        let bytes = joined(read.inspect_err(|error| self.doubt(file, error))?);
        Ok(bytes.slice((range.start - whole.start) as usize..(range.end - whole.start) as usize))
    }

    pub(super) async fn read_all(&self, file: &File, copy: ArchiveCopy) -> Result<Bytes> {
        let read = self.stream(file, copy, 0..file.bytes, Reader::Refill).try_collect().await;
        read.map(joined).inspect_err(|error| self.doubt(file, error))
    }

    /// Reads all that the archive has of `file`, past every cache.
    pub(super) async fn is_whole(&self, file: &File, copy: ArchiveCopy) -> Result<bool> {
        let read = async {
            self.sums.insert(file.hash, self.fetch_sums(file, copy, Reader::Upkeep).await?);
            self.stream(file, copy, 0..file.bytes, Reader::Upkeep).try_for_each(async |_| Ok(())).await
        };
        found_whole(read.await)
    }

    pub(super) fn doubt(&self, file: &File, error: &Error) {
        let is_doubtful = error.is_damaged_pack() || matches!(error, Error::Unreadable { .. });
        self.doubted.lock().extend(is_doubtful.then_some(file.id));
    }

    fn stream(
        &self,
        file: &File,
        copy: ArchiveCopy,
        chunks: Range<u64>,
        reader: Reader,
    ) -> impl Stream<Item = Result<Bytes>> {
        let requests = pieces(chunks, REQUEST_BYTES).map(move |piece| self.checked(file, copy, piece, reader));
        stream::iter(Vec::from_iter(requests)).buffered(REQUESTS_IN_FLIGHT)
    }

    async fn checked(&self, file: &File, copy: ArchiveCopy, chunks: Range<u64>, reader: Reader) -> Result<Bytes> {
        let ([part, _], start, hash) = (parts(file.hash, file.bytes, copy.offset), chunks.start, file.hash);
        // A whole file is checked by itself.
        let sums = async {
            match chunks == (0..file.bytes) {
                true => Ok(None),
                false => self.sums.get_or_insert_async(&hash, self.fetch_sums(file, copy, reader)).await.map(Some),
            }
        };
        let (bytes, sums) = tokio::try_join!(self.fetch(copy, part, chunks.clone(), reader), sums)?;
        let is_right = move |bytes: &Bytes| match &sums {
            Some(sums) => sums.vouch_for(start, bytes),
            None => crate::file_hash(bytes) == hash,
        };
        blocking(move || Some(bytes).filter(is_right)).await.ok_or_else(|| Error::damaged_pack(&copy.pack.to_string()))
    }

    async fn fetch_sums(&self, file: &File, copy: ArchiveCopy, reader: Reader) -> Result<Sums> {
        let [_, part] = parts(file.hash, file.bytes, copy.offset);
        let sums = Sums::of_chunks(self.fetch(copy, part, 0..part.bytes, reader).await?);
        if sums.file_hash() == file.hash { Ok(sums) } else { Err(Error::damaged_pack(&copy.pack.to_string())) }
    }

    /// No caller queues behind requests that hang. It would keep its place in the node from questions that need no archive.
    ///
    /// Those ahead get their time first. Else an old problem would end every read of several requests, and so never be cleared.
    async fn slot<'a>(&self, window: &'a Window, packs: &Packs, silence: Duration) -> Result<Slot<'a>> {
        let trouble = async {
            loop {
                match packs.problem().filter(|_| window.standstill() >= SILENCE && !self.has_replied_within(silence)) {
                    Some(problem) => return Error::Unreachable(problem),
                    None => sleep(HEDGE_AFTER).await,
                }
            }
        };
        tokio::select! {
            biased;
            slot = unconstrained(window.slot()) => Ok(slot),
            error = trouble => Err(error),
        }
    }

    async fn fetch(&self, copy: ArchiveCopy, part: Part, range: Range<u64>, reader: Reader) -> Result<Bytes> {
        let (folder, length) = (self.folder(copy.pack)?, range.end - range.start);
        let Windows { small, large, upkeep, refill, .. } = &self.windows;
        let bulk_reader = self.bulk_reader.get().unwrap_or(&self.reader);
        let (packs, patience, window, longest_silence) = match reader {
            Reader::Caller if length < LARGE_BYTES => (&self.reader, 1, small, SILENCE),
            Reader::Caller => (&self.reader, BULK_PATIENCE, large, LONG_SILENCE),
            Reader::Upkeep => (bulk_reader, BULK_PATIENCE, upkeep, LONG_SILENCE),
            Reader::Refill => (bulk_reader, BULK_PATIENCE, refill, LONG_SILENCE),
        };
        let slot = self.slot(window, packs, longest_silence).await?;
        let attempt = || async {
            {
                let traffic = &mut *self.traffic.lock();
                (traffic.reads, traffic.read_bytes) = (traffic.reads + 1, traffic.read_bytes + length);
            }
            read_part(packs, &folder, copy.pack, part, range.clone()).await
        };
        let transfer = Duration::from_micros(length / HEDGE_BYTES_PER_MICROSECOND);
        let attempts = std::iter::repeat_with(attempt).take(ATTEMPTS).collect();
        let silence = |time: Duration| match patience == BULK_PATIENCE && packs.has_crawled_within(LONG_SILENCE) {
            true => Duration::ZERO,
            false => time.saturating_sub(transfer) / if window.has_queue() { BULK_PATIENCE } else { patience },
        };
        let first = self.hedges.race(attempts, 1, silence).await;
        if first.is_ok() {
            *self.last_reply.lock() = Instant::now();
            if std::ptr::eq(window, small) {
                self.windows.note_look_up(slot.begun());
            }
            slot.note_reply().await;
        }
        first.map(|mut first| first.remove(0)).map_err(|mut errors| errors.remove(ATTEMPTS - 1))
    }
}

/// One request, to this archive or to the one that has lent it `folder`.
pub(super) async fn read_part(
    packs: &Packs,
    folder: &PackFolder,
    pack: CopyName,
    part: Part,
    range: Range<u64>,
) -> Result<Bytes> {
    let name = path(folder, pack);
    if folder.is_lent { packs.read_lent(&name, part, range).await } else { packs.read(&name, part, range).await }
}

/// What a `read` of all of a file says of it. Only damage is an answer, and any other error stays one.
pub(super) fn found_whole(read: Result<()>) -> Result<bool> {
    match read {
        Err(error) if error.is_damaged_pack() => Ok(false),
        read => read.map(|()| true),
    }
}

fn joined(mut pieces: Vec<Bytes>) -> Bytes {
    if pieces.len() == 1 { pieces.remove(0) } else { pieces.concat().into() }
}
