//! The entries on one node's disk that have not been collected yet.
//!
//! A spool is files of [lines](crate::line), named by a number and a random word. A line counts once it is synced. The
//! ledger holds the position up to which the spool was collected. One that does not have that position has lost
//! something: its disk is empty or older, or its folder was replaced while it ran.

use crate::bad_sectors::BadSectors;
use crate::disk_thread::{DiskThread, HANGS};
use crate::room::{self, Claim, Gauge};
use crate::sync::{Soundness, SpoolFile, Syncer, start_syncer};
use bytes::Bytes;
use futures::FutureExt;
use futures::future::BoxFuture;
use ledger::query_log::Position;
use net::durable;
use parking_lot::Mutex;
use std::fs::{self, File};
use std::io;
use std::ops::Range;
use std::os::unix::fs::{FileExt, MetadataExt};
use std::path::PathBuf;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, mpsc};
use std::time::Duration;
use tokio::sync::oneshot;

const FILE_PREFIX: &str = "entries-";
pub const FILE_SUFFIX: &str = ".jsonl";

/// 0.3.0 counted lines before it synced them, and meanwhile kept an empty file of this name and the boot's ID.
const MARKER_PREFIX: &str = "unsynced-";
const BOOT_ID: &str = "/proc/sys/kernel/random/boot_id";

/// How long a listing waits for an earlier one, and for earlier lines. Each that waits takes a thread.
const LISTING_PATIENCE: Duration = Duration::from_secs(10);

type Job = Box<dyn FnOnce() + Send>;

/// Ends when a line counts, or with why it does not.
pub type Appended = BoxFuture<'static, Result<(), String>>;

pub struct Spool {
    dir: PathBuf,
    gauge: Gauge,
    state: Mutex<State>,
    /// Held to list, rename or remove files.
    listing: Mutex<()>,
    /// The file that it started last, by name. A folder without that very file may lack lines that counted.
    newest: Mutex<Option<(String, Arc<SpoolFile>)>>,
    process: AtomicU64,
    /// Apart from the syncer, so that a line survives the process without waiting for the last sync.
    writer: DiskThread<Job>,
    syncer: Syncer,
    soundness: Arc<Soundness>,
    pub bad_sectors: BadSectors,
}

struct State {
    /// With its length. Each process starts a file of its own, so an older disk never grows back to a position that it
    /// has lost.
    open: Option<(Arc<SpoolFile>, u64)>,
    next_number: u64,
}

impl Spool {
    pub fn open(dir: PathBuf, gauge: Gauge) -> io::Result<Arc<Self>> {
        durable::create_dir(&dir)?;
        let state = Mutex::new(State { open: None, next_number: 0 });
        let writer = DiskThread::<Job>::start("query-log-write", |jobs| jobs.into_iter().for_each(|job| job()))?;
        let (listing, newest, soundness, bad_sectors) = Default::default();
        let (syncer, process) = (start_syncer()?, AtomicU64::new(rand::random()));
        Ok(Arc::new(Self { writer, syncer, dir, gauge, state, listing, newest, process, soundness, bad_sectors }))
    }

    /// A number that it draws at its start, and again in a folder that has replaced its own.
    pub fn process(&self) -> u64 {
        self.process.load(Relaxed)
    }

    /// It returns at once, and the line is written even if nobody waits for it.
    pub fn append(self: &Arc<Self>, line: Bytes, claim: Claim) -> Appended {
        let (spool, (waiter, appended)) = (self.clone(), oneshot::channel());
        self.writer.send(Box::new(move || match spool.write(&line, claim) {
            Ok(file) => spool.syncer.send((file, waiter)),
            Err(error) => drop(waiter.send(Err(error.to_string()))),
        }));
        appended.map(|outcome| outcome.unwrap_or_else(|_| Err(HANGS.into()))).boxed()
    }

    pub fn stall(&self) -> Duration {
        self.writer.stall().max(self.syncer.stall())
    }

    /// Waits until the lines that were appended so far have been written.
    fn catch_up(&self) -> io::Result<()> {
        let (reached, written) = mpsc::channel();
        self.writer.send(Box::new(move || _ = reached.send(())));
        written.recv_timeout(LISTING_PATIENCE).map_err(|_| io::Error::other(HANGS))
    }

    /// Fails if a line of so many `bytes` would be refused. This blocks.
    pub fn check_room(&self, bytes: u64, claim: Claim) -> io::Result<()> {
        self.soundness.check()?;
        // A disk that cannot say how full it is may still take the line.
        (self.gauge)(&self.dir).map_or(Ok(()), |space| room::check(space, bytes, claim))
    }

    /// Mends the folder, unless a listing is under way and does so. This blocks.
    pub fn keep_folder(&self) -> io::Result<()> {
        self.listing.try_lock().map_or(Ok(()), |_listing| self.mend_folder())
    }

    /// Makes the folder again if it has gone, but not the data folder above it. If it is not the one that the spool was
    /// writing to, its files get new names. Either way the spool then lacks its position, like one on a new disk.
    fn mend_folder(&self) -> io::Result<()> {
        if !self.dir.try_exists()? {
            self.dir.parent().map(fs::metadata).transpose()?;
            self.soundness.note(durable::create_dir(&self.dir))?;
        }
        if self.has_newest()? {
            return Ok(());
        }
        let mut state = self.state.lock();
        state.open = None;
        self.process.store(rand::random(), Relaxed);
        self.numbered()?.iter().try_for_each(|name| self.rename(&mut state, name))?;
        self.soundness.note(durable::sync_dir(&self.dir))?;
        let (name, file) = self.create_file(&mut state)?;
        *self.newest.lock() = Some((name, file.clone()));
        state.open = Some((file, 0));
        tracing::warn!(folder = %self.dir.display(), "the query log's folder had gone or was replaced");
        Ok(())
    }

    fn has_newest(&self) -> io::Result<bool> {
        let Some((name, newest)) = self.newest.lock().clone() else { return Ok(true) };
        let identity = |metadata: fs::Metadata| (metadata.dev(), metadata.ino());
        match self.dir.join(name).metadata() {
            Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(false),
            named => Ok(identity(named?) == identity(newest.file.metadata()?)),
        }
    }

    fn check_folder(&self) -> io::Result<()> {
        self.has_newest()?.then_some(()).ok_or_else(|| io::Error::other("the query log's folder was replaced"))
    }

    /// Called before the spool itself takes a file's name away.
    fn release(&self, name: &str) {
        self.newest.lock().take_if(|(newest, _)| newest == name);
    }

    fn write(&self, line: &[u8], claim: Claim) -> io::Result<Arc<SpoolFile>> {
        self.check_room(line.len() as u64, claim)?;
        let mut state = self.state.lock();
        let (open, length) = match state.open.take() {
            Some(open) => open,
            None => self.start_file(&mut state)?,
        };
        let written = open.file.write_all_at(line, length);
        // No line may follow one that is cut short.
        state.open = match written {
            Ok(()) => Some((open.clone(), length + line.len() as u64)),
            Err(_) => open.file.set_len(length).ok().map(|()| (open.clone(), length)),
        };
        written.map(|()| open)
    }

    /// The end of each file, oldest first, after removing those before `collected`. There is at least one. This blocks.
    pub fn list(&self, collected: Option<&Position>) -> io::Result<Vec<Position>> {
        self.catch_up()?;
        let _listing = self.listing.try_lock_for(LISTING_PATIENCE).ok_or_else(|| io::Error::other(HANGS))?;
        self.mend_folder()?;
        self.rename_strays()?;
        let mut files = self.ends()?;
        let spent = collected.and_then(|collected| files.iter().position(|end| end.file == collected.file));
        for end in files.drain(..spent.unwrap_or(0)) {
            self.release(&end.file);
            fs::remove_file(self.dir.join(end.file))?;
        }
        if files.last().is_none_or(|last| last.offset > 0) {
            // The position will be in this new file, so all the others can go. A full disk is collected without one.
            let mut state = self.state.lock();
            match self.start_file(&mut state) {
                Ok(open) => state.open = Some(open),
                Err(error) if files.is_empty() => return Err(error),
                Err(_) => {}
            }
        }
        let files = self.ends()?;
        self.check_folder()?;
        // The position must survive a power loss.
        if let Some(last) = files.last().filter(|&last| Some(last) != collected) {
            if last.offset > 0 {
                self.sync(&last.file)?;
            }
            self.soundness.note(durable::sync_dir(&self.dir))?;
        }
        Ok(files)
    }

    /// Whether it has lines after `position`. This blocks.
    pub fn goes_past(&self, position: &Position) -> io::Result<bool> {
        let is_past = |end: &Position| end.offset > 0 && (&end.file, end.offset) > (&position.file, position.offset);
        Ok(self.ends()?.iter().any(is_past))
    }

    /// This blocks.
    pub fn read(&self, file: &str, range: Range<u64>) -> io::Result<Bytes> {
        self.bad_sectors.read(&self.dir.join(file), range).map(Bytes::from)
    }

    fn ends(&self) -> io::Result<Vec<Position>> {
        // No line is half written meanwhile.
        let _state = self.state.lock();
        let files = self.numbered()?.into_iter();
        files.map(|file| Ok(Position { offset: self.dir.join(&file).metadata()?.len(), file })).collect()
    }

    /// Gives new names to the files of an earlier version or a backup. If 0.3.0 lost power with lines unsynced, it gives
    /// them to all, so that the spool does not have its position.
    fn rename_strays(&self) -> io::Result<()> {
        let names = self.names()?;
        let files = || names.iter().filter(|name| name.ends_with(FILE_SUFFIX));
        let boots = Vec::from_iter(names.iter().filter_map(|name| name.strip_prefix(MARKER_PREFIX)));
        let mut has_lost_power = false;
        if !boots.is_empty() {
            let own = if cfg!(target_os = "linux") { fs::read_to_string(BOOT_ID)? } else { String::new() };
            has_lost_power = boots != [own.trim()];
            files().try_for_each(|name| self.sync(name))?;
        }
        for name in files().filter(|name| has_lost_power || number(name).is_none()) {
            let mut state = self.state.lock();
            state.open = None;
            self.release(name);
            self.rename(&mut state, name)?;
        }
        for boot in boots {
            self.soundness.note(durable::sync_dir(&self.dir))?;
            fs::remove_file(self.dir.join(format!("{MARKER_PREFIX}{boot}")))?;
        }
        Ok(())
    }

    fn rename(&self, state: &mut State, name: &str) -> io::Result<()> {
        fs::rename(self.dir.join(name), self.dir.join(self.new_name(state)?))
    }

    /// Fails in a folder that has replaced the spool's own, until that is mended.
    fn start_file(&self, state: &mut State) -> io::Result<(Arc<SpoolFile>, u64)> {
        let (name, file) = self.create_file(state)?;
        // No line may go to a file that another follows.
        state.open = None;
        self.check_folder()?;
        *self.newest.lock() = Some((name, file.clone()));
        Ok((file, 0))
    }

    fn create_file(&self, state: &mut State) -> io::Result<(String, Arc<SpoolFile>)> {
        let (name, folder) = (self.new_name(state)?, File::open(&self.dir)?);
        let file = File::create_new(self.dir.join(&name))?;
        Ok((name, SpoolFile::new(file, folder, self.soundness.clone())))
    }

    /// It follows every name in the folder, and every one that this process has given.
    fn new_name(&self, state: &mut State) -> io::Result<String> {
        let free = self.names()?.iter().filter_map(|name| number(name)).max().map_or(0, |last| last + 1);
        let number = state.next_number.max(free);
        state.next_number = number + 1;
        Ok(format!("{FILE_PREFIX}{number:012}-{:016x}{FILE_SUFFIX}", rand::random::<u64>()))
    }

    fn sync(&self, name: &str) -> io::Result<()> {
        self.soundness.note(File::open(self.dir.join(name))?.sync_data().map_err(durable::failed_sync))
    }

    fn numbered(&self) -> io::Result<Vec<String>> {
        Ok(self.names()?.into_iter().filter(|name| number(name).is_some()).collect())
    }

    fn names(&self) -> io::Result<Vec<String>> {
        let names = fs::read_dir(&self.dir)?.map(|entry| Ok(entry?.file_name().to_string_lossy().into_owned()));
        let mut names = names.collect::<io::Result<Vec<_>>>()?;
        names.sort();
        Ok(names)
    }
}

fn number(name: &str) -> Option<u64> {
    name.strip_prefix(FILE_PREFIX)?.split_once('-')?.0.parse().ok()
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::replicate::WRITE_TIMEOUT;
    use futures::executor::block_on;

    /// A pipe cannot be synced, and stands for the spool's folder.
    #[test]
    fn after_a_failed_sync_a_spool_takes_no_line_and_still_gives_those_that_it_has() {
        let dir = tempfile::tempdir().unwrap();
        let spool = Spool::open(dir.path().into(), store::Space::of).unwrap();
        let append = |line: &'static str| block_on(spool.append(line.into(), Claim::Ordinary));
        assert_eq!(append("kept\n"), Ok(()));
        let pipe = File::from(std::os::fd::OwnedFd::from(io::pipe().unwrap().1));
        let failing = SpoolFile::new(tempfile::tempfile().unwrap(), pipe, spool.soundness.clone());
        spool.state.lock().open = Some((failing, 0));
        assert!(append("dropped\n").is_err());

        let end = spool.list(None).unwrap().remove(0);
        assert_eq!(spool.read(&end.file, 0..end.offset).unwrap(), "kept\n");
        assert!(append("in a new file\n").is_err());
        assert!(spool.check_room(0, Claim::Ordinary).is_err_and(|error| durable::is_failed_sync(&error)));
    }

    /// Holding the state stands for a write that the disk never finishes.
    #[test]
    fn a_disk_that_hangs_holds_up_no_caller_and_is_soon_given_no_more() {
        let dir = tempfile::tempdir().unwrap();
        let (spool, (returned, appended)) =
            (Spool::open(dir.path().into(), store::Space::of).unwrap(), mpsc::channel());
        let (hung, caller) = (spool.state.lock(), spool.clone());
        std::thread::spawn(move || returned.send(caller.append("first\n".into(), Claim::Ordinary)).ok());
        let first = appended.recv_timeout(Duration::from_secs(60)).expect("the caller waits for the disk");
        while spool.stall() < WRITE_TIMEOUT {
            std::thread::sleep(Duration::from_millis(50));
        }
        assert_eq!(spool.append("refused\n".into(), Claim::Ordinary).now_or_never(), Some(Err(HANGS.into())));
        assert_eq!(spool.list(None).unwrap_err().to_string(), HANGS);

        drop(hung);
        assert_eq!(block_on(first), Ok(()));
        while spool.stall() >= WRITE_TIMEOUT {
            std::thread::yield_now();
        }
        drop(spool.append("last\n".into(), Claim::Ordinary));
        let end = spool.list(None).unwrap().remove(0);
        assert_eq!(spool.read(&end.file, 0..end.offset).unwrap(), "first\nlast\n");
    }
}
