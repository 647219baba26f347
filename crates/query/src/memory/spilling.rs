//! The disk that queries spill to. It never includes the reserve that the ledger needs, all that is read back from it is
//! checked, and each wait for it is noted.

use super::spill_folder::SpillFolder;
use super::waits::{DiskWait, DiskWaits};
use admission::{Account, Budget, Held};
use bytes::Bytes;
use datafusion::common::Result;
use datafusion::execution::disk_manager::{DiskManager, DiskManagerBuilder};
use datafusion::execution::spill_file::{SpillFile, SpillWriter, TempFileFactory};
use futures::{Stream, stream};
use net::on_disk::{OnDisk, waiting};
use parking_lot::Mutex;
use std::path::Path;
use std::sync::{Arc, OnceLock, Weak};
use std::{fs::File, io, pin::Pin, time::Duration};
use store::{Checksums, Space};

/// The spilled files that one step merges at once. With no limit, a sort's merge takes all that is free.
const MERGED_FILES: usize = 16;
/// How often a folder that takes no writes is tried.
const OPENING_INTERVAL: Duration = Duration::from_millis(500);
/// What a sort or an aggregate reads of a file at once.
const READ_BYTES: usize = 128 << 10;

pub(crate) struct Disk {
    /// Empty until `dir` takes writes. The node serves all that needs no spilling meanwhile.
    folder: OnceLock<SpillFolder>,
    dir: Arc<Path>,
    room: Budget,
    pub waits: DiskWaits,
}

/// The disk as one user's queries see it.
pub(crate) struct DiskShare {
    disk: Arc<Disk>,
    room: Account,
}

impl Disk {
    /// One user may have `most_bytes`.
    pub fn new(dir: &Path, most_bytes: u64, waits: DiskWaits) -> Arc<Self> {
        let room = Budget::new("room to spill", most_bytes as usize);
        let disk = Self { folder: OnceLock::new(), dir: dir.into(), room, waits };
        if let Err(error) = disk.open() {
            tracing::warn!(%error, folder = %dir.display(), "queries cannot spill until this folder takes writes");
        }
        Arc::new(disk)
    }

    pub fn share_of(self: &Arc<Self>, user: &str) -> DiskShare {
        DiskShare { disk: self.clone(), room: self.room.account(user) }
    }

    fn open(&self) -> Result<()> {
        let folder = SpillFolder::open(&self.dir)?;
        // Each write takes its room from its user's share.
        self.folder.get_or_init(|| folder).files.set_max_temp_directory_size(u64::MAX)
    }

    /// Ends once the folder takes writes, or the disk is no longer used.
    pub async fn keep_opening(disk: Weak<Self>) {
        while let Some(disk) = disk.upgrade().filter(|disk| disk.folder.get().is_none()) {
            store::blocking(move || disk.open()).await.ok();
            tokio::time::sleep(OPENING_INTERVAL).await;
        }
    }
}

impl DiskShare {
    /// Has DataFusion's own steps spill here.
    pub fn manager(self) -> Arc<DiskManager> {
        let builder = DiskManagerBuilder::default().with_temp_file_factory(Arc::new(self));
        Arc::new(builder.with_max_spill_merge_fan_in(MERGED_FILES).build().expect("it opens no folder of its own"))
    }

    pub fn create(&self, purpose: &str) -> Result<Spill> {
        let Disk { folder, dir, waits, .. } = &*self.disk;
        let folder = folder.get().ok_or_else(|| io::Error::other("the folder to spill to takes no writes"))?;
        let file = step(waits, 0, || folder.files.create_tmp_file(purpose))?;
        let (sums, room) = (Checksums::default(), self.room.hold(0).into());
        Ok(Spill(Open::new(file, Arc::new(Shared { dir: dir.clone(), waits: waits.clone(), sums, room }))))
    }
}

/// Does `work`, which waits for the disk to deal with about so many bytes.
fn step<T>(waits: &DiskWaits, bytes: usize, work: impl FnOnce() -> T) -> T {
    waiting(|| {
        let _wait = waits.begin(bytes as u64);
        work()
    })
}

/// What the handles of one file have in common.
struct Shared {
    dir: Arc<Path>,
    waits: DiskWaits,
    sums: Checksums,
    room: Mutex<Held>,
}

/// A handle of a file. Dropping the last one deletes the file.
struct Open<T> {
    file: OnDisk<T>,
    shared: Arc<Shared>,
    /// It is dropped after `file`.
    closing: Option<DiskWait>,
}

impl<T> Open<T> {
    fn new(file: T, shared: Arc<Shared>) -> Self {
        Self { file: OnDisk::new(file), shared, closing: None }
    }

    fn another<U, E>(&self, open: impl FnOnce() -> Result<U, E>) -> Result<Open<U>, E> {
        Ok(Open::new(step(&self.shared.waits, 0, open)?, self.shared.clone()))
    }
}

impl<T> Drop for Open<T> {
    fn drop(&mut self) {
        self.closing = Some(self.shared.waits.begin(self.shared.sums.length()));
    }
}

impl TempFileFactory for DiskShare {
    fn create_temp_file(&self, purpose: &str) -> Result<Arc<dyn SpillFile>> {
        Ok(Arc::new(self.create(purpose)?))
    }
}

/// A file that is written once. It does not tell its path, so that nothing reads it unchecked.
pub(crate) struct Spill(Open<Arc<dyn SpillFile>>);

impl Spill {
    pub fn open_reader(&self) -> io::Result<Reader> {
        let path = self.0.file.path().ok_or(io::ErrorKind::NotFound)?;
        self.0.another(|| File::open(path)).map(Reader)
    }
}

impl SpillFile for Spill {
    fn size(&self) -> Option<u64> {
        self.0.file.size()
    }

    fn read_stream(&self) -> Result<Pin<Box<dyn Stream<Item = Result<Bytes>> + Send>>> {
        let next = async |(reader, offset): (Reader, u64)| {
            let (part, reader) = store::blocking(move || (reader.read(offset, READ_BYTES), reader)).await;
            let part = Some(part?).filter(|part| !part.is_empty());
            Ok(part.map(|part| (offset + part.len() as u64, part)).map(|(end, part)| (part, (reader, end))))
        };
        Ok(Box::pin(stream::try_unfold((self.open_reader()?, 0), next)))
    }

    fn open_writer(&self) -> Result<Box<dyn SpillWriter>> {
        Ok(Box::new(Writer(self.0.another(|| self.0.file.open_writer())?)))
    }
}

pub(crate) struct Reader(Open<File>);

impl Reader {
    /// Fewer than `most` only at the end of what was written. It waits for the disk.
    pub fn read(&self, offset: u64, most: usize) -> io::Result<Bytes> {
        let Open { file, shared, .. } = &self.0;
        let _wait = shared.waits.begin(most as u64);
        shared.sums.read(file, offset, most)
    }
}

struct Writer(Open<Box<dyn SpillWriter>>);

impl io::Write for Writer {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        let Open { file, shared, .. } = &mut self.0;
        shared.room.lock().try_grow_to(shared.sums.length() as usize + bytes.len()).map_err(io::Error::other)?;
        let write = || Space::taking(&shared.dir, bytes.len(), || file.write(bytes));
        step(&shared.waits, bytes.len(), write).inspect(|&written| shared.sums.add(&bytes[..written]))
    }

    fn flush(&mut self) -> io::Result<()> {
        step(&self.0.shared.waits, 0, || self.0.file.flush())
    }
}

impl SpillWriter for Writer {
    fn finish(&mut self) -> Result<()> {
        step(&self.0.shared.waits, 0, || self.0.file.finish())
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use std::{fs, time::Instant};

    #[test]
    fn each_write_asks_the_disk_for_its_room() {
        let home = tempfile::tempdir().unwrap();
        let [folder, link] = ["folder", "link"].map(|name| home.path().join(name));
        fs::create_dir(&folder).and_then(|()| std::os::unix::fs::symlink(&folder, &link)).unwrap();
        let disk = Disk::new(&link, 1 << 30, DiskWaits::new(Duration::ZERO));
        let file = disk.share_of("ann").create("a sort").unwrap();
        let mut writer = file.open_writer().unwrap();
        writer.write_all(b"rows").unwrap();
        // The open file would still take more, but a disk that cannot tell its room has none.
        fs::remove_file(&link).unwrap();
        assert!(writer.write_all(b"rows").is_err());
        assert_eq!(file.size(), Some(4));
    }

    #[test]
    fn one_users_spilled_files_leave_room_for_anothers() {
        let dir = tempfile::tempdir().unwrap();
        let disk = Disk::new(dir.path(), 16, DiskWaits::new(Duration::ZERO));
        let write = |user, bytes: &[u8]| {
            let file = disk.share_of(user).manager().create_tmp_file("a sort").unwrap();
            file.open_writer().unwrap().write_all(bytes).map(|()| file).ok()
        };
        let all = write("ann", &[0; 16]).unwrap();
        assert!(write("ann", &[0]).is_none() && write("bob", &[0; 5]).is_none());
        assert!(write("bob", &[0; 4]).is_some());
        drop(all);
        assert!(write("bob", &[0; 16]).is_some());
    }

    #[test]
    #[cfg(target_os = "linux")]
    fn a_file_that_does_not_open_counts_as_a_hung_disk_until_it_does() {
        let dir = tempfile::tempdir().unwrap();
        let disk = Disk::new(dir.path(), 1 << 30, DiskWaits::new(Duration::ZERO));
        let spill = disk.share_of("ann").create("a sort").unwrap();
        let path = spill.0.file.path().unwrap().to_owned();
        // A pipe opens for reading only once it has a writer.
        fs::remove_file(&path).unwrap();
        rustix::fs::mkfifoat(rustix::fs::CWD, &path, rustix::fs::Mode::RWXU).unwrap();
        let (reading, began) = (std::thread::spawn(move || spill.open_reader().map(drop)), Instant::now());
        while !disk.waits.is_hung() {
            assert!(began.elapsed() < Duration::from_secs(120), "the wait is not noticed");
            std::thread::sleep(Duration::from_millis(1));
        }
        let _writer = File::options().write(true).open(&path).unwrap();
        reading.join().unwrap().unwrap();
        assert!(!disk.waits.is_hung());
    }
}
