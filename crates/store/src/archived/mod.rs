//! The archive's copies of files.
//!
//! A large `write` goes there at once, `upload` sends the rest behind, and `stragglers` are sent twice.
//! `read` gives checked ranges of them, within a `window`. `scrub` finds
//! those that are altered, and `collect` those that are absent or no longer needed. `caching` decides which a store keeps too,
//! by their `worth` and within its `room`.
//!
//! The files of one write share a pack. Each is two parts of it: its bytes, and then the hashes of its chunks.

mod caching;
pub(crate) mod collect;
pub(crate) mod offline;
mod read;
pub(crate) mod room;
pub(crate) mod scrub;
mod stragglers;
mod upload;
mod window;
mod worth;
mod write;

use crate::CHUNK_BYTES;
use crate::chunks::Sums;
use crate::disk::Stored;
use crate::node::Local;
use crate::{Cache, cache};
use archive::{Archive, Error, Packs, Part};
use bytes::Bytes;
use corvid::B256;
use futures::{StreamExt, stream::FuturesUnordered};
use ledger::{ArchiveCopy, ArchiveReport, Command, CopyName, File, FileId, Ledger, LedgerError, PackFolder};
use net::{Progress, supervisor::restarting};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use std::{collections::BTreeSet, sync::Arc, time::Duration};
use tokio::sync::OnceCell;
use tokio::time::Instant;

/// Memory for the chunks that short reads have fetched, and for their files' hashes. The second covers 256 GiB of files.
const CHUNK_CACHE_BYTES: u64 = 64 << 20;
const SUMS_CACHE_BYTES: u64 = 128 << 20;

/// Files in one ledger entry, which keeps it under 100 KB.
const FILES_PER_REPORT: usize = 4096;

/// A large file is read by several requests at once, and a small one by one.
const LARGE_FILES_AT_ONCE: usize = 4;
const SMALL_FILES_AT_ONCE: usize = 16;
const SMALL_BYTES: u64 = 4 << 20;

/// What one process has asked of the archive's files since it started.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Traffic {
    /// Reads of any file, and those of them that only the archive could answer.
    pub file_reads: u64,
    pub cache_misses: u64,
    pub reads: u64,
    pub read_bytes: u64,
    pub writes: u64,
    pub written_bytes: u64,
}

pub(crate) struct Archived {
    ledger: Arc<dyn Ledger>,
    archive: Archive,
    reader: Packs,
    /// Opened by the first write, so that its connections run on a thread for bulk copies.
    writer: OnceCell<Packs>,
    /// The same for reads that no question waits for.
    bulk_reader: OnceCell<Packs>,
    stragglers: stragglers::Stragglers,
    window: Arc<window::Window>,
    last_reply: Mutex<Instant>,
    /// Both are by the file's hash, and by whether a look-up has asked.
    chunks: Cache<(B256, u64, bool), Bytes>,
    sums: Cache<(B256, bool), Sums>,
    /// The files that a read has found damaged or unreadable.
    doubted: Mutex<BTreeSet<FileId>>,
    unreadable: scrub::Unreadable,
    /// The files that have been read from the archive since `caching` last looked.
    missed: Mutex<BTreeSet<FileId>>,
    pub heat: caching::Heat,
    traffic: Mutex<Traffic>,
}

impl Archived {
    pub fn new(archive: Archive, ledger: Arc<dyn Ledger>, slack: Duration) -> archive::Result<Self> {
        Ok(Self {
            ledger,
            reader: archive.packs()?,
            archive,
            writer: OnceCell::new(),
            bulk_reader: OnceCell::new(),
            stragglers: stragglers::Stragglers::new(slack),
            window: Arc::default(),
            last_reply: Instant::now().into(),
            chunks: cache(CHUNK_CACHE_BYTES, |_, chunk| chunk.len()),
            sums: cache(SUMS_CACHE_BYTES, |_, sums| sums.chunks.len()),
            doubted: Mutex::default(),
            unreadable: scrub::Unreadable::default(),
            missed: Mutex::default(),
            heat: caching::Heat::default(),
            traffic: Mutex::default(),
        })
    }

    /// Its background work on `node`.
    pub async fn tend(self: Arc<Self>, node: Arc<Local>) {
        self.bulk_reader.get_or_try_init(async || self.archive.packs()).await.ok();
        let disk = node.disk.wait().await;
        let as_store = async {
            if node.config.keeps_files {
                tokio::join!(
                    restarting("caching", || caching::run(&node, &self, disk)),
                    restarting("archive's collection", || collect::run(&node, &self)),
                    restarting("archive's scrubber", || scrub::run(&node, &self)),
                );
            }
        };
        let doubts = restarting("archive's doubts", || scrub::follow_doubts(&self));
        tokio::join!(restarting("uploads", || upload::run(&node, &self)), doubts, as_store);
    }

    pub fn is_bucket(&self) -> bool {
        self.archive.is_bucket()
    }

    /// One that does not answer may be lost, and then the stores' copies are all that there is.
    pub async fn is_there(&self) -> bool {
        self.archive.check().await.is_ok() && self.ledger.view().record.mended_at.is_none()
    }

    /// Whether the last write failed or was slow.
    pub fn is_troubled(&self) -> bool {
        self.writer.get().and_then(Packs::problem).is_some() || self.do_writes_crawl()
    }

    fn do_writes_crawl(&self) -> bool {
        self.writer.get().is_some_and(|writer| writer.has_crawled_within(read::LONG_SILENCE))
    }

    /// Whether a transfer has lately ended or got further. If it is slow, it is then only busy.
    pub fn is_replying(&self) -> bool {
        self.has_replied_within(read::LONG_SILENCE)
    }

    fn has_replied_within(&self, time: Duration) -> bool {
        let mut handles = [Some(&self.reader), self.bulk_reader.get(), self.writer.get()].into_iter().flatten();
        self.last_reply.lock().elapsed() < time || handles.any(|packs| packs.has_crawled_within(time))
    }

    pub fn traffic(&self) -> Traffic {
        Traffic { file_reads: self.heat.total(), ..*self.traffic.lock() }
    }

    /// Writes `files` as the pack `name`, or under a name made from that. The results are in their order.
    ///
    /// Only a write to a folder shows in `progress`.
    pub async fn write(
        &self,
        name: CopyName,
        files: Vec<(Stored, Bytes, Sums)>,
        progress: Progress,
    ) -> archive::Result<Vec<ArchiveCopy>> {
        let (mut copies, mut contents, mut offset) = (Vec::new(), Vec::new(), 0);
        for (file, bytes, sums) in files {
            copies.push(ArchiveCopy { pack: name, offset, in_bucket: self.is_bucket(), is_damaged: false });
            let [of_bytes, of_sums] = parts(file.hash, file.bytes, offset);
            contents.extend([(of_bytes.id, bytes), (of_sums.id, sums.chunks)]);
            offset = of_sums.end();
        }
        let writer = self.writer().await?;
        let (folder, contents) = (&self.folder(name)?, &contents);
        let create =
            |name, progress| async move { writer.create(&path(folder, name), contents.clone(), progress).await };
        if self.is_bucket() {
            let pack = self
                .stragglers
                .race(&self.ledger.vitals().retries, name, offset, |name| create(name, Progress::default()))
                .await?;
            copies.iter_mut().for_each(|copy| copy.pack = pack);
        } else {
            create(name, progress).await?;
        }
        *self.last_reply.lock() = Instant::now();
        let traffic = &mut *self.traffic.lock();
        (traffic.writes, traffic.written_bytes) = (traffic.writes + 1, traffic.written_bytes + offset);
        Ok(copies)
    }

    async fn writer(&self) -> archive::Result<&Packs> {
        self.writer.get_or_try_init(async || self.archive.packs()).await
    }

    pub async fn check_writer(&self) -> archive::Result<()> {
        self.writer().await?.check().await
    }

    fn folder(&self, pack: CopyName) -> archive::Result<PackFolder> {
        let view = self.ledger.view();
        let folder = view.pack_folder(pack).cloned();
        folder.ok_or_else(|| Error::Unreachable(format!("{}has no pack {pack} that this node knows of", Error::PREFIX)))
    }

    async fn report(
        &self,
        files: &[(FileId, CopyName)],
        report: impl Fn(Vec<(FileId, CopyName)>) -> ArchiveReport,
    ) -> Result<(), LedgerError> {
        for files in files.chunks(FILES_PER_REPORT) {
            self.ledger.submit(Command::ReportArchive(report(files.to_vec()))).await?;
        }
        Ok(())
    }
}

/// Why a round of background work ended early. The next round finds the same work.
#[derive(Debug, thiserror::Error)]
pub(crate) enum Setback {
    #[error(transparent)]
    Archive(#[from] Error),
    #[error(transparent)]
    Ledger(#[from] LedgerError),
    #[error(transparent)]
    Store(#[from] crate::StoreError),
}

/// What the `steps` for `files` achieve. After one has failed, no more begin.
async fn until_setback<T>(
    files: &[File],
    steps: Vec<impl Future<Output = Result<Option<T>, Setback>>>,
) -> (Vec<T>, Option<Setback>) {
    let are_small = files.iter().map(|file| file.bytes).sum::<u64>() <= SMALL_BYTES * files.len() as u64;
    let at_once = if are_small { SMALL_FILES_AT_ONCE } else { LARGE_FILES_AT_ONCE };
    let (mut waiting, mut done, mut first_setback) = (steps.into_iter(), Vec::new(), None);
    let mut running = FuturesUnordered::from_iter(waiting.by_ref().take(at_once));
    while let Some(step) = running.next().await {
        match step {
            Ok(step) => done.extend(step),
            Err(setback) => first_setback = first_setback.or(Some(setback)),
        }
        running.extend(waiting.next().filter(|_| first_setback.is_none()));
    }
    (done, first_setback)
}

fn path(folder: &PackFolder, pack: CopyName) -> String {
    format!("{}/{pack}", folder.name())
}

/// Those of a file that begins at `offset`: its bytes, and its chunks' hashes.
fn parts(hash: B256, bytes: u64, offset: u64) -> [Part; 2] {
    let first = Part { id: hash.0, offset, bytes };
    let id = blake3::derive_key("LedgerProof chunk hashes", &hash.0);
    [first, Part { id, offset: first.end(), bytes: bytes.div_ceil(CHUNK_BYTES as u64) * blake3::OUT_LEN as u64 }]
}
