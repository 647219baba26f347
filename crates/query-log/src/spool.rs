//! The entries on one node's disk that have not been collected yet.
//!
//! A spool is files of JSON lines, named by a number and a random word. The ledger holds the position up to which it was
//! collected. A spool that does not have that position has lost something: its disk is empty or older, or it has renamed
//! its files because it may have lost unsynced lines.
//!
//! Lines are not synced before they count. Instead a marker, which names this boot of the machine, is on disk whenever one
//! may be unsynced. Finding another boot's marker means that power was lost at such a moment.

use bytes::Bytes;
use ledger::query_log::Position;
use net::durable;
use parking_lot::Mutex;
use std::fs::{self, File};
use std::io::{self, Write};
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;
use store::blocking;
use tokio::sync::Notify;

const FILE_PREFIX: &str = "entries-";
pub const FILE_SUFFIX: &str = ".jsonl";
const MARKER_PREFIX: &str = "unsynced-";
const BOOT_ID: &str = "/proc/sys/kernel/random/boot_id";

/// The pause after a sync. More of them would delay the ledger's.
const SYNC_PAUSE: Duration = Duration::from_millis(50);

/// Time without a line after which the marker goes. The next line then waits for it to be made again.
const IDLE: Duration = Duration::from_secs(3);

pub struct Spool {
    dir: PathBuf,
    marker: String,
    state: Mutex<State>,
    /// Held to make or remove the marker.
    marking: Arc<tokio::sync::Mutex<()>>,
    /// Held to list, rename or remove files.
    listing: Mutex<()>,
    appended: Notify,
}

#[derive(Default)]
struct State {
    /// Each process starts a file of its own, so an older disk never grows back to a position that it has lost.
    open: Option<Arc<File>>,
    next_number: u64,
    unsynced: Vec<Arc<File>>,
    is_marked: bool,
    /// Lines may have been lost, and the files are not renamed yet.
    is_doubted: bool,
}

impl Spool {
    pub fn open(dir: PathBuf) -> io::Result<Arc<Self>> {
        durable::create_dir(&dir)?;
        let boot = if cfg!(target_os = "linux") { fs::read_to_string(BOOT_ID)? } else { String::new() };
        let (state, marking, listing, appended) = Default::default();
        let spool = Self { dir, marker: format!("{MARKER_PREFIX}{}", boot.trim()), state, marking, listing, appended };
        let (names, mut state) = (spool.names()?, State::default());
        for name in &names {
            state.next_number = state.next_number.max(number(name).map_or(0, |number| number + 1));
            state.is_marked |= *name == spool.marker;
            state.is_doubted |= spool.is_stale_marker(name);
            if name.ends_with(FILE_SUFFIX) {
                state.unsynced.push(File::open(spool.dir.join(name))?.into());
            }
        }
        let spool = Arc::new(Self { state: Mutex::new(state), ..spool });
        tokio::spawn(spool.clone().keep_synced());
        Ok(spool)
    }

    /// The line then survives the process. Returns whether it counts already. If not, it does after [`Spool::mark`].
    pub fn append(&self, line: &[u8]) -> io::Result<bool> {
        let mut state = self.state.lock();
        let file = match state.open.clone() {
            Some(file) => file,
            None => self.start_file(&mut state)?,
        };
        (&*file).write_all(line)?;
        if !state.unsynced.last().is_some_and(|last| Arc::ptr_eq(last, &file)) {
            state.unsynced.push(file);
            self.appended.notify_one();
        }
        Ok(state.is_marked)
    }

    pub async fn mark(self: Arc<Self>) -> io::Result<()> {
        let marking = self.marking.clone().lock_owned().await;
        if self.state.lock().is_marked {
            return Ok(());
        }
        blocking(move || {
            File::create(self.dir.join(&self.marker))?;
            durable::sync_dir(&self.dir)?;
            self.state.lock().is_marked = true;
            drop(marking);
            Ok(())
        })
        .await
    }

    /// The end of each file, oldest first, after removing those before `collected`. There is at least one. This blocks.
    pub fn list(&self, collected: Option<&Position>) -> io::Result<Vec<Position>> {
        let _listing = self.listing.lock();
        self.rename_strays()?;
        let mut files = self.ends()?;
        let spent = collected.and_then(|collected| files.iter().position(|end| end.file == collected.file));
        files.drain(..spent.unwrap_or(0)).try_for_each(|end| fs::remove_file(self.dir.join(end.file)))?;
        if files.last().is_none_or(|last| last.offset > 0) {
            // The position will be in this new file, so all the others can go. A full disk is collected without one.
            let started = self.start_file(&mut self.state.lock());
            if files.is_empty() {
                started?;
            }
        }
        let files = self.ends()?;
        if collected.map(|collected| &collected.file) != files.last().map(|last| &last.file) {
            durable::sync_dir(&self.dir)?;
        }
        Ok(files)
    }

    /// This blocks.
    pub fn read(&self, file: &str, range: Range<u64>) -> io::Result<Bytes> {
        let mut bytes = vec![0; (range.end - range.start) as usize];
        File::open(self.dir.join(file))?.read_exact_at(&mut bytes, range.start)?;
        Ok(bytes.into())
    }

    fn ends(&self) -> io::Result<Vec<Position>> {
        // No line is half written meanwhile.
        let _state = self.state.lock();
        let files = self.names()?.into_iter().filter(|name| number(name).is_some());
        files.map(|file| Ok(Position { offset: self.dir.join(&file).metadata()?.len(), file })).collect()
    }

    /// Gives new names to the files of an earlier version or a backup, and to all files if they are doubted.
    fn rename_strays(&self) -> io::Result<()> {
        let mut state = self.state.lock();
        let (names, is_doubted) = (self.names()?, state.is_doubted);
        for name in names.iter().filter(|name| name.ends_with(FILE_SUFFIX) && (is_doubted || number(name).is_none())) {
            state.open = None;
            fs::rename(self.dir.join(name), self.dir.join(new_name(&mut state)))?;
        }
        if is_doubted {
            durable::sync_dir(&self.dir)?;
            let mut markers = names.iter().filter(|name| self.is_stale_marker(name));
            markers.try_for_each(|name| fs::remove_file(self.dir.join(name)))?;
            state.is_doubted = false;
        }
        Ok(())
    }

    fn start_file(&self, state: &mut State) -> io::Result<Arc<File>> {
        let file = File::options().create_new(true).append(true).open(self.dir.join(new_name(state)))?;
        Ok(state.open.insert(file.into()).clone())
    }

    fn names(&self) -> io::Result<Vec<String>> {
        let names = fs::read_dir(&self.dir)?.map(|entry| Ok(entry?.file_name().to_string_lossy().into_owned()));
        let mut names = names.collect::<io::Result<Vec<_>>>()?;
        names.sort();
        Ok(names)
    }

    fn is_stale_marker(&self, name: &str) -> bool {
        name.starts_with(MARKER_PREFIX) && name != self.marker
    }

    async fn keep_synced(self: Arc<Self>) {
        loop {
            let is_idle = tokio::time::timeout(IDLE, self.appended.notified()).await.is_err();
            let spool = self.clone();
            let synced = blocking(move || spool.sync().and_then(|()| if is_idle { spool.unmark() } else { Ok(()) }));
            if let Err(error) = synced.await {
                tracing::warn!(%error, "could not sync the query log");
            }
            tokio::time::sleep(SYNC_PAUSE).await;
        }
    }

    fn sync(&self) -> io::Result<()> {
        let files = std::mem::take(&mut self.state.lock().unsynced);
        let synced = files.iter().try_for_each(|file| file.sync_data().and_then(|()| durable::sync_dir(&self.dir)));
        if synced.is_err() {
            self.state.lock().is_doubted = true;
            let _listing = self.listing.lock();
            self.rename_strays()?;
        }
        synced
    }

    fn unmark(&self) -> io::Result<()> {
        let _marking = self.marking.blocking_lock();
        let mut state = self.state.lock();
        if !state.is_marked || state.is_doubted || !state.unsynced.is_empty() {
            return Ok(());
        }
        state.is_marked = false;
        drop(state);
        fs::remove_file(self.dir.join(&self.marker))?;
        durable::sync_dir(&self.dir)
    }
}

fn new_name(state: &mut State) -> String {
    state.next_number += 1;
    format!("{FILE_PREFIX}{:012}-{:016x}{FILE_SUFFIX}", state.next_number - 1, rand::random::<u64>())
}

fn number(name: &str) -> Option<u64> {
    name.strip_prefix(FILE_PREFIX)?.split_once('-')?.0.parse().ok()
}
