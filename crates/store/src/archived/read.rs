//! Ranged reads from the archive, checked against the ledger's hash like those from a disk.

use super::window::{Lane, REQUEST_BYTES, Slot};
use super::{Archived, parts, path};
use crate::CHUNK_BYTES;
use crate::blocking;
use crate::chunks::{Sums, covering, pieces};
use crate::hedging::Hedges;
use crate::threads::can_wait;
use archive::{Error, Packs, Part, Result};
use bytes::Bytes;
use futures::{Stream, StreamExt, TryStreamExt, future::try_join_all, stream};
use ledger::{ArchiveCopy, CopyName, File, PackFolder};
use std::{ops::Range, sync::Arc, time::Duration};
use tokio::task::{self, JoinSet, unconstrained};
use tokio::time::{Instant, sleep};

/// The wait before a request is made again beside the first, plus a microsecond for every [`HEDGE_BYTES_PER_MICROSECOND`].
/// It is about the 95th percentile of a bucket's first byte.
const HEDGE_AFTER: Duration = Duration::from_millis(150);
const HEDGE_BYTES_PER_MICROSECOND: u64 = 20;
const ATTEMPTS: usize = 3;

/// The requests of one long read that may be under way.
const REQUESTS_IN_FLIGHT: usize = 4;

/// A read of up to this much goes through the cache, since a look-up makes several in the same chunks.
const SHORT_BYTES: u64 = 2 * CHUNK_BYTES as u64;

/// An archive that has replied within this time is only busy, however slow some requests are. The second is for large transfers.
const SILENCE: Duration = Duration::from_secs(2);
pub(super) const LONG_SILENCE: Duration = Duration::from_secs(15);

/// Any request but a look-up's is so many times more patient before it is made again. So is that, while others queue.
const BULK_PATIENCE: u32 = 20;

/// Who waits for a read.
#[derive(Clone, Copy)]
struct Reader {
    lane: Lane,
    task: Option<task::Id>,
}

impl Reader {
    const UPKEEP: Self = Self { lane: Lane::Upkeep, task: None };
    const REFILL: Self = Self { lane: Lane::Refill, task: None };

    /// A look-up that shared a cache's entry with any other would wait for that one's turn to fill it.
    fn is_look_up(self) -> bool {
        self.lane == Lane::LookUp
    }
}

impl Archived {
    /// It runs as a task, so that a caller who pauses it keeps no turn from others. Dropping it ends the task.
    pub async fn read(self: &Arc<Self>, file: &File, copy: ArchiveCopy, range: Range<u64>) -> Result<Bytes> {
        // Jobs read whole segments, on whichever thread.
        let lane = if can_wait() || range.end - range.start > *REQUEST_BYTES.end() { Lane::Scan } else { Lane::LookUp };
        let reader = Reader { lane, task: task::try_id() };
        let (this, file, mut task) = (self.clone(), file.clone(), JoinSet::new());
        task.spawn(async move { this.read_range(&file, copy, range, reader).await });
        match task.join_next().await.expect("it was spawned above") {
            Ok(read) => read,
            Err(error) if error.is_panic() => std::panic::resume_unwind(error.into_panic()),
            Err(_runtime_is_ending) => std::future::pending().await,
        }
    }

    async fn read_range(&self, file: &File, copy: ArchiveCopy, range: Range<u64>, reader: Reader) -> Result<Bytes> {
        self.traffic.lock().cache_misses += 1;
        self.missed.lock().extend(self.is_bucket().then_some(file.id));
        let whole = covering(&range, file.bytes);
        let read = if whole.end - whole.start <= SHORT_BYTES {
            let cached = async |chunk: Range<u64>| {
                let key = (file.hash, chunk.start, reader.is_look_up());
                self.chunks.get_or_insert_async(&key, self.checked(file, copy, chunk, reader)).await
            };
            try_join_all(pieces(whole.clone(), CHUNK_BYTES as u64).map(cached)).await
        } else {
            self.stream(file, copy, whole.clone(), reader).try_collect().await
        };
        let bytes = joined(read.inspect_err(|error| self.doubt(file, error))?);
        Ok(bytes.slice((range.start - whole.start) as usize..(range.end - whole.start) as usize))
    }

    pub(super) async fn read_all(&self, file: &File, copy: ArchiveCopy) -> Result<Bytes> {
        let read = self.stream(file, copy, 0..file.bytes, Reader::REFILL).try_collect().await;
        read.map(joined).inspect_err(|error| self.doubt(file, error))
    }

    /// Reads all that the archive has of `file`, past every cache.
    pub(super) async fn is_whole(&self, file: &File, copy: ArchiveCopy) -> Result<bool> {
        let read = async {
            self.sums.insert((file.hash, false), self.fetch_sums(file, copy, Reader::UPKEEP).await?);
            self.stream(file, copy, 0..file.bytes, Reader::UPKEEP).try_for_each(async |_| Ok(())).await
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
        let piece = move |start: u64| start..chunks.end.min(start + self.window.request_bytes());
        let mut start = chunks.start;
        let pieces =
            std::iter::from_fn(move || Some(piece(start)).filter(|it| !it.is_empty()).inspect(|it| start = it.end));
        stream::iter(pieces).map(move |piece| self.checked(file, copy, piece, reader)).buffered(REQUESTS_IN_FLIGHT)
    }

    async fn checked(&self, file: &File, copy: ArchiveCopy, chunks: Range<u64>, reader: Reader) -> Result<Bytes> {
        let ([part, _], start, hash) = (parts(file.hash, file.bytes, copy.offset), chunks.start, file.hash);
        // A whole file is checked by itself.
        let sums = async {
            let key = (hash, reader.is_look_up());
            match chunks == (0..file.bytes) {
                true => Ok(None),
                false => self.sums.get_or_insert_async(&key, self.fetch_sums(file, copy, reader)).await.map(Some),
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
    async fn slot(&self, reader: Reader, bytes: u64, packs: &Packs) -> Result<Slot> {
        let silence = if reader.is_look_up() { SILENCE } else { LONG_SILENCE };
        let stands_still = || self.window.standstill(reader.lane) >= SILENCE && !self.has_replied_within(silence);
        let trouble = async {
            loop {
                match packs.problem().filter(|_| stands_still()) {
                    Some(problem) => return Error::Unreachable(problem),
                    None => sleep(HEDGE_AFTER).await,
                }
            }
        };
        tokio::select! {
            biased;
            slot = unconstrained(self.window.slot(reader.lane, reader.task, bytes)) => Ok(slot),
            error = trouble => Err(error),
        }
    }

    async fn fetch(&self, copy: ArchiveCopy, part: Part, range: Range<u64>, reader: Reader) -> Result<Bytes> {
        let (folder, length) = (self.folder(copy.pack)?, range.end - range.start);
        let packs = match reader.lane {
            Lane::LookUp | Lane::Scan => &self.reader,
            Lane::Upkeep | Lane::Refill => self.bulk_reader.get().unwrap_or(&self.reader),
        };
        let slot = self.slot(reader, length, packs).await?;
        let attempt = || async {
            {
                let traffic = &mut *self.traffic.lock();
                (traffic.reads, traffic.read_bytes) = (traffic.reads + 1, traffic.read_bytes + length);
            }
            read_part(packs, &folder, copy.pack, part, range.clone()).await
        };
        let transfer = Duration::from_micros(length / HEDGE_BYTES_PER_MICROSECOND);
        let attempts = std::iter::repeat_with(attempt).take(ATTEMPTS).collect();
        let silence = |time: Duration| match reader.is_look_up() {
            true if !self.window.has_queue() => time.saturating_sub(transfer),
            false if packs.has_crawled_within(LONG_SILENCE) => Duration::ZERO,
            _ => time.saturating_sub(transfer) / BULK_PATIENCE,
        };
        let (budget, pages) = (&self.ledger.vitals().retries, length.div_ceil(CHUNK_BYTES as u64));
        let hedges = Hedges { budget, pages, patience: HEDGE_AFTER, usual_time: HEDGE_AFTER + transfer };
        let first = hedges.race(attempts, silence, |_| false).await;
        if first.is_ok() {
            *self.last_reply.lock() = Instant::now();
            slot.note_reply();
        }
        first.map(|first| first.result).map_err(|mut errors| errors.remove(ATTEMPTS - 1))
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
