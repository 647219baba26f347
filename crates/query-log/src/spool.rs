//! One node's copies of the streams that are not in the archive yet: a file for each.
//!
//! Only the process that made a file adds to it, and only until a collector lists it. So a listed length is final.

use crate::closing::Handover;
use crate::line;
use crate::room::{self, Gauge};
use crate::round::RoundId;
use crate::stream::{Header, Mark, StreamId};
use bytes::Bytes;
use jiff::Timestamp;
use net::durable;
use parking_lot::{Mutex, RwLock, RwLockReadGuard};
use serde::{Deserialize, Serialize, de::DeserializeOwned};
use std::collections::{BTreeMap, HashMap};
use std::fs::{self, File};
use std::io::{self, BufRead, BufReader, ErrorKind};
use std::ops::Range;
use std::os::unix::fs::{FileExt, MetadataExt};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::{Duration, Instant};

const STREAM_SUFFIX: &str = ".stream";
const MARK_SUFFIX: &str = ".mark";
const MADE_FILE: &str = "made";
const LAST_ROUND_FILE: &str = "last-round";
const HANDOVER_FILE: &str = "handover";

/// A file that is given nothing for so long is sealed, so that dead writers' files do not stay open.
const IDLE_TIME: Duration = Duration::from_secs(300);

/// Asks a holder to add bytes to its copy of a stream.
#[derive(Serialize, Deserialize)]
pub(crate) struct Append {
    pub stream: StreamId,
    pub offset: u64,
    pub bytes: Bytes,
    pub syncs: bool,
    pub has_long_lines: bool,
}

#[derive(Debug, Serialize, Deserialize)]
pub(crate) enum Refusal {
    /// The copy is closed or gone. The holder would take a new stream.
    Sealed,
    Unable(String),
}

impl From<io::Error> for Refusal {
    fn from(error: io::Error) -> Self {
        Self::Unable(error.to_string())
    }
}

/// The newest round that has listed a spool.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct LastRound {
    pub number: u64,
    pub time: Timestamp,
    /// 0.5.0 noted neither this nor the slot that names the round.
    #[serde(default)]
    pub nonce: Option<u64>,
    #[serde(default)]
    pub slot: u64,
}

impl LastRound {
    pub fn id(self) -> RoundId {
        RoundId { number: self.number, nonce: self.nonce }
    }
}

#[derive(Serialize, Deserialize)]
pub(crate) struct Listing {
    pub copies: BTreeMap<StreamId, StreamCopy>,
    /// When the folder was made, which tells it from any other that the node has had.
    pub made: Timestamp,
    /// When the process opened it.
    pub started: Timestamp,
    pub taken_up: Handover,
    pub last_round: Option<LastRound>,
    pub has_legacy_files: bool,
}

#[derive(Serialize, Deserialize)]
pub(crate) struct StreamCopy {
    pub length: u64,
    /// `None` if it cannot be read.
    pub header: Option<Header>,
}

struct OpenCopy {
    file: File,
    length: u64,
    /// Until it has been synced with the file's name in it.
    folder: Option<File>,
    used: Instant,
}

pub(crate) struct Spool {
    pub dir: PathBuf,
    started: Timestamp,
    /// The one that this process has taken up, or else an empty one.
    taken_up: Mutex<Handover>,
    /// Whoever adds a line or a mark holds it meanwhile.
    is_closed: RwLock<bool>,
    gauge: Gauge,
    /// A disk hangs if one sync takes so long.
    timeout: Duration,
    /// When the folder was made, while that cannot be written there.
    unsaved: Mutex<Option<Timestamp>>,
    /// A copy is taken out of its slot when it is sealed.
    open: Mutex<HashMap<StreamId, Arc<Mutex<Option<OpenCopy>>>>>,
    /// When each job that is under way began, and how long it may take.
    jobs: Mutex<Vec<(Instant, Duration)>>,
    /// The next sync would succeed without what the failed one dropped, so no later line counts.
    has_failed_sync: AtomicBool,
    /// Whether it has refused lines for lack of room, since this was last cleared.
    pub was_full: AtomicBool,
}

impl Spool {
    pub fn open(dir: PathBuf, gauge: Gauge, timeout: Duration) -> io::Result<Arc<Self>> {
        durable::create_dir(&dir)?;
        let (taken_up, is_closed, unsaved, open, jobs, has_failed_sync, was_full) = Default::default();
        let started = Timestamp::now();
        let spool =
            Self { dir, started, taken_up, is_closed, gauge, timeout, unsaved, open, jobs, has_failed_sync, was_full };
        spool.made().ok();
        Ok(Arc::new(spool))
    }

    /// Makes the folder of a spool that remembers `round`.
    pub fn found(dir: &Path, round: LastRound) -> io::Result<()> {
        durable::create_dir(dir)?;
        durable::write(&dir.join(LAST_ROUND_FILE), &line::encode(&round))
    }

    pub fn is_unopened(dir: &Path) -> bool {
        file_names(dir).is_ok_and(|names| names == [LAST_ROUND_FILE])
    }

    /// `archived` is the handover that has just been deleted from the archive.
    pub fn resume(&self, archived: Handover) -> io::Result<()> {
        if self.read_note(HANDOVER_FILE)?.as_ref() == Some(&archived) {
            *self.taken_up.lock() = archived;
        }
        unless_absent(fs::remove_file(self.dir.join(HANDOVER_FILE))).map(drop)
    }

    /// Takes no more lines or marks, and leaves a handover.
    pub fn close(&self) -> io::Result<Handover> {
        *self.is_closed.write() = true;
        let handover = self.taken_up.lock().after(self.started);
        self.write_note(HANDOVER_FILE, &handover).map(|()| handover)
    }

    fn while_open(&self) -> io::Result<RwLockReadGuard<'_, bool>> {
        Some(self.is_closed.read())
            .filter(|is_closed| !**is_closed)
            .ok_or_else(|| io::Error::other("the node is stopping"))
    }

    /// A folder that does not say is new. A full disk can still be listed, and saves the time once it has room.
    fn made(&self) -> io::Result<Timestamp> {
        let mut unsaved = self.unsaved.lock();
        if let Some(made) = self.read_note(MADE_FILE)? {
            return Ok(made);
        }
        let made = unsaved.unwrap_or_else(Timestamp::now);
        *unsaved = self.write_note(MADE_FILE, &made).is_err().then_some(made);
        Ok(made)
    }

    pub fn last_round(&self) -> io::Result<Option<LastRound>> {
        self.read_note(LAST_ROUND_FILE)
    }

    /// `None` if the file is absent or damaged.
    pub fn read_note<T: DeserializeOwned>(&self, name: &str) -> io::Result<Option<T>> {
        Ok(unless_absent(fs::read(self.dir.join(name)))?.and_then(|text| line::parse(text.get(1..)?)))
    }

    pub fn write_note(&self, name: &str, note: &impl Serialize) -> io::Result<()> {
        durable::write(&self.dir.join(name), &line::encode(note))
    }

    /// Runs `job`, which may call the methods below: they all block. A disk that hangs is given no more jobs.
    pub async fn run<T: Send + 'static, E: From<io::Error> + Send + 'static>(
        self: Arc<Self>,
        job: impl FnOnce(&Self) -> Result<T, E> + Send + 'static,
    ) -> Result<T, E> {
        self.check_hang()?;
        store::blocking(move || self.run_here(job)).await
    }

    /// The same on the caller's thread.
    pub fn run_here<T, E: From<io::Error>>(&self, job: impl FnOnce(&Self) -> Result<T, E>) -> Result<T, E> {
        self.check_hang()?;
        // One that writes a file syncs that, and then its folder.
        self.watched(2 * self.timeout, || job(self))
    }

    fn watched<T>(&self, limit: Duration, job: impl FnOnce() -> T) -> T {
        let listed = (Instant::now(), limit);
        self.jobs.lock().push(listed);
        let result = job();
        self.jobs.lock().extract_if(.., |job| *job == listed).next();
        result
    }

    fn check_hang(&self) -> io::Result<()> {
        let hangs = self.jobs.lock().iter().any(|(began, limit)| began.elapsed() >= *limit);
        if hangs { Err(io::Error::other("the disk hangs")) } else { Ok(()) }
    }

    /// How long the oldest job that is under way has taken so far. This does not block.
    pub fn stall(&self) -> Duration {
        self.jobs.lock().first().map_or(Duration::ZERO, |(began, _)| began.elapsed())
    }

    pub fn append(&self, append: &Append) -> Result<(), Refusal> {
        let _open = self.while_open()?;
        self.check_room(append.bytes.len(), append.has_long_lines)
            .inspect_err(|_| self.was_full.store(true, Relaxed))?;
        let slot = self.slot(append)?;
        let mut slot = slot.lock();
        // It stays out if a step fails, so that nothing follows a line that is cut short.
        let mut copy = slot.take().filter(|copy| append.offset <= copy.length).ok_or(Refusal::Sealed)?;
        copy.file.write_all_at(&append.bytes, append.offset)?;
        (copy.length, copy.used) = (copy.length.max(append.offset + append.bytes.len() as u64), Instant::now());
        if append.syncs {
            let synced = self.watched(self.timeout, || sync(&copy.file, copy.folder.take()));
            self.note_sync(synced.map_err(durable::failed_sync))?;
        }
        // If the folder was removed or replaced, or a volume was mounted over it, no collector would find these bytes.
        let identity = |metadata: fs::Metadata| (metadata.dev(), metadata.ino());
        if self.path(append.stream).metadata().map(identity).ok() != Some(identity(copy.file.metadata()?)) {
            return Err(Refusal::Sealed);
        }
        *slot = Some(copy);
        Ok(())
    }

    fn slot(&self, append: &Append) -> Result<Arc<Mutex<Option<OpenCopy>>>, Refusal> {
        let mut open = self.open.lock();
        if let Some(slot) = open.get(&append.stream) {
            return Ok(slot.clone());
        } else if append.offset > 0 {
            return Err(Refusal::Sealed);
        }
        self.keep_folder()?;
        let folder = Some(File::open(&self.dir)?);
        let file = match File::create_new(self.path(append.stream)) {
            Err(error) if error.kind() == ErrorKind::AlreadyExists => return Err(Refusal::Sealed),
            file => file?,
        };
        let copy = OpenCopy { file, length: 0, folder, used: Instant::now() };
        Ok(open.entry(append.stream).or_insert(Arc::new(Mutex::new(Some(copy)))).clone())
    }

    /// Fails if so many `bytes` of lines would be refused.
    pub fn check_room(&self, bytes: usize, are_long: bool) -> io::Result<()> {
        if self.has_failed_sync.load(Relaxed) {
            return Err(durable::failed_sync(io::Error::other("the node must be restarted")));
        }
        // A disk that cannot say how full it is may still take the lines.
        (self.gauge)(&self.dir).map_or(Ok(()), |space| room::check(space, bytes, are_long))
    }

    /// Passes on the outcome of a step that syncs. Its other errors, such as a lack of open files, drop nothing.
    fn note_sync(&self, outcome: io::Result<()>) -> io::Result<()> {
        if let Some(error) = outcome.as_ref().err().filter(|error| durable::is_failed_sync(error)) {
            self.has_failed_sync.store(true, Relaxed);
            tracing::warn!(%error, "could not sync the query log");
        }
        outcome
    }

    /// Makes the folder again if it has gone, but not the data folder above it.
    pub fn keep_folder(&self) -> io::Result<()> {
        if !self.dir.try_exists()? {
            self.dir.parent().map(fs::metadata).transpose()?;
            self.note_sync(durable::create_dir(&self.dir))?;
        }
        Ok(())
    }

    pub fn seal_idle_copies(&self) {
        let is_used = |copy: &Option<OpenCopy>| copy.as_ref().is_some_and(|copy| copy.used.elapsed() < IDLE_TIME);
        self.open.lock().retain(|_, slot| slot.try_lock().is_none_or(|copy| is_used(&copy)));
    }

    pub fn streams(&self) -> io::Result<Vec<StreamId>> {
        self.streams_with(STREAM_SUFFIX)
    }

    fn streams_with(&self, suffix: &str) -> io::Result<Vec<StreamId>> {
        let stream = |name: &String| StreamId::parse(name.strip_suffix(suffix)?);
        Ok(file_names(&self.dir)?.iter().filter_map(stream).collect())
    }

    /// Keeps the mark of a stream that other nodes hold, until a round takes it over.
    pub fn keep_mark(&self, stream: StreamId, mark: &Mark) -> io::Result<()> {
        let (_open, text) = (self.while_open()?, line::encode(mark));
        self.check_room(text.len(), false)?;
        durable::write(&self.mark_path(stream), &text)
    }

    /// A damaged mark says nothing.
    pub fn marks(&self) -> io::Result<Vec<(StreamId, Mark)>> {
        self.keep_folder()?;
        let read = |stream| Ok(self.read_note(&format!("{stream}{MARK_SUFFIX}"))?.map(|mark| (stream, mark)));
        self.streams_with(MARK_SUFFIX)?.into_iter().map(read).filter_map(Result::transpose).collect()
    }

    /// When the oldest stream was opened of which it has a copy or a mark, among those that `is_wanted` picks.
    pub fn first_opening(&self, is_wanted: impl Fn(&StreamId) -> bool) -> io::Result<Option<Timestamp>> {
        let witnessed = self.marks()?.into_iter().filter(|(stream, _)| is_wanted(stream)).map(|(_, mark)| mark.header);
        let copies = self.streams()?.into_iter().filter(&is_wanted);
        let held = copies.filter_map(|stream| read_header(File::open(self.path(stream)).ok()?));
        Ok(witnessed.chain(held).map(|header| header.opened).min())
    }

    /// Seals and lists the copies of the streams that `is_wanted` picks.
    pub fn list(&self, is_wanted: impl Fn(&StreamId) -> bool) -> io::Result<Listing> {
        self.keep_folder()?;
        let mut copies = BTreeMap::new();
        for stream in self.streams()?.into_iter().filter(is_wanted) {
            let slot = self.open.lock().remove(&stream);
            drop(slot.map(|slot| slot.lock().take()));
            let Some(file) = unless_absent(File::open(self.path(stream)))? else { continue };
            copies.insert(stream, StreamCopy { length: file.metadata()?.len(), header: read_header(file) });
        }
        let (made, last_round) = (self.made()?, self.last_round()?);
        let has_legacy_files = !crate::legacy::spool_files(&self.dir)?.is_empty();
        let (started, taken_up) = (self.started, self.taken_up.lock().clone());
        Ok(Listing { copies, made, started, taken_up, last_round, has_legacy_files })
    }

    pub fn read(&self, stream: StreamId, range: Range<u64>) -> io::Result<Bytes> {
        let mut bytes = vec![0; (range.end - range.start) as usize];
        File::open(self.path(stream))?.read_exact_at(&mut bytes, range.start).map(|()| bytes.into())
    }

    /// Removes the copies that `round` has archived, each up to the length that it listed, and the marks that it took over.
    pub fn release(&self, archived: &[(StreamId, u64)], marks: &[StreamId], round: LastRound) -> io::Result<()> {
        for &stream in marks {
            unless_absent(fs::remove_file(self.mark_path(stream)))?;
        }
        for &(stream, length) in archived {
            // A late first append may have made the file anew.
            let (open, path) = (self.open.lock(), self.path(stream));
            if !open.contains_key(&stream) && path.metadata().is_ok_and(|file| file.len() <= length) {
                fs::remove_file(path)?;
            }
        }
        let (path, text) = (self.dir.join(LAST_ROUND_FILE), line::encode(&round));
        if fs::read(&path).is_ok_and(|known| known == text) {
            return Ok(());
        }
        durable::write(&path, &text)
    }

    fn mark_path(&self, stream: StreamId) -> PathBuf {
        self.dir.join(format!("{stream}{MARK_SUFFIX}"))
    }

    fn path(&self, stream: StreamId) -> PathBuf {
        self.dir.join(format!("{stream}{STREAM_SUFFIX}"))
    }
}

/// Both at once. On a slow disk, the lines that wait behind a stream's first would otherwise wait for three syncs.
fn sync(file: &File, folder: Option<File>) -> io::Result<()> {
    let Some(folder) = &folder else { return file.sync_data() };
    std::thread::scope(|scope| {
        let beside = std::thread::Builder::new().spawn_scoped(scope, || folder.sync_all());
        let synced = file.sync_data();
        synced.and(beside.map_or_else(|_| folder.sync_all(), |thread| thread.join().expect("a sync does not panic")))
    })
}

fn read_header(file: File) -> Option<Header> {
    line::parse(&BufReader::new(file).split(b'\n').nth(1)?.ok()?)
}

pub(crate) fn file_names(dir: &Path) -> io::Result<Vec<String>> {
    fs::read_dir(dir)?.map(|entry| Ok(entry?.file_name().to_string_lossy().into_owned())).collect()
}

pub(crate) fn unless_absent<T>(result: io::Result<T>) -> io::Result<Option<T>> {
    match result {
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(None),
        result => result.map(Some),
    }
}
