//! The disk that queries spill to. It never includes the reserve that the ledger needs, and all that is read back from it
//! is checked.

use super::spill_folder::SpillFolder;
use bytes::Bytes;
use datafusion::common::Result;
use datafusion::execution::disk_manager::DiskManagerBuilder;
use datafusion::execution::spill_file::{SpillFile, SpillWriter, TempFileFactory};
use futures::{Stream, stream};
use net::on_disk::{OnDisk, waiting};
use std::path::{Path, PathBuf};
use std::sync::{Arc, OnceLock, Weak};
use std::{fs::File, io, pin::Pin, time::Duration};
use store::Checksums;

/// The spilled files that one step merges at once. With no limit, a sort's merge takes all that is free.
const MERGED_FILES: usize = 16;
/// How soon room that others took or gave back is noticed.
const MEASURING_INTERVAL: Duration = Duration::from_millis(500);
/// What a sort or an aggregate reads of a file at once.
const READ_BYTES: usize = 128 << 10;

pub(crate) struct Disk {
    /// Empty until `dir` takes writes. The node serves all that needs no spilling meanwhile.
    folder: OnceLock<SpillFolder>,
    dir: PathBuf,
    most_bytes: u64,
}

impl Disk {
    pub fn new(dir: &Path, most_bytes: u64) -> Arc<Self> {
        let disk = Self { folder: OnceLock::new(), dir: dir.into(), most_bytes };
        if let Err(error) = disk.limit() {
            tracing::warn!(%error, folder = %dir.display(), "queries cannot spill until this folder takes writes");
        }
        Arc::new(disk)
    }

    /// Has DataFusion's own steps spill here.
    pub fn manager(self: Arc<Self>) -> DiskManagerBuilder {
        DiskManagerBuilder::default().with_temp_file_factory(self).with_max_spill_merge_fan_in(MERGED_FILES)
    }

    pub fn create(&self, purpose: &str) -> Result<Spill> {
        let folder = self.folder.get().ok_or_else(|| io::Error::other("the folder to spill to takes no writes"))?;
        Ok(Spill { file: OnDisk::new(waiting(|| folder.files.create_tmp_file(purpose))?), sums: Arc::default() })
    }

    /// Limits what is spilled to what the folder has room for now. A disk that cannot tell has none.
    fn limit(&self) -> Result<()> {
        let SpillFolder { files, .. } = match self.folder.get() {
            Some(folder) => folder,
            None => SpillFolder::open(&self.dir).map(|opened| self.folder.get_or_init(|| opened))?,
        };
        let room = files.used_disk_space() + store::room_on_disk(&self.dir).unwrap_or(0);
        files.set_max_temp_directory_size(self.most_bytes.min(room))
    }

    /// Keeps that limit up to date for as long as the disk is used.
    pub async fn follow_room(disk: Weak<Self>) {
        while let Some(disk) = disk.upgrade() {
            store::blocking(move || disk.limit()).await.ok();
            tokio::time::sleep(MEASURING_INTERVAL).await;
        }
    }
}

impl TempFileFactory for Disk {
    fn create_temp_file(&self, purpose: &str) -> Result<Arc<dyn SpillFile>> {
        Ok(Arc::new(self.create(purpose)?))
    }
}

/// A file that is written once. It does not tell its path, so that nothing reads it unchecked.
pub(crate) struct Spill {
    file: OnDisk<Arc<dyn SpillFile>>,
    sums: Arc<Checksums>,
}

impl Spill {
    pub fn open_reader(&self) -> io::Result<Reader> {
        let path = self.file.path().ok_or(io::ErrorKind::NotFound)?;
        Ok(Reader { file: OnDisk::new(waiting(|| File::open(path))?), sums: self.sums.clone() })
    }
}

impl SpillFile for Spill {
    fn size(&self) -> Option<u64> {
        self.file.size()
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
        Ok(Box::new(Writer { file: OnDisk::new(waiting(|| self.file.open_writer())?), sums: self.sums.clone() }))
    }
}

pub(crate) struct Reader {
    file: OnDisk<File>,
    sums: Arc<Checksums>,
}

impl Reader {
    /// Fewer than `most` only at the end of what was written. It waits for the disk.
    pub fn read(&self, offset: u64, most: usize) -> io::Result<Bytes> {
        self.sums.read(&self.file, offset, most)
    }
}

struct Writer {
    file: OnDisk<Box<dyn SpillWriter>>,
    sums: Arc<Checksums>,
}

impl io::Write for Writer {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        waiting(|| self.file.write(bytes)).inspect(|&written| self.sums.add(&bytes[..written]))
    }

    fn flush(&mut self) -> io::Result<()> {
        waiting(|| self.file.flush())
    }
}

impl SpillWriter for Writer {
    fn finish(&mut self) -> Result<()> {
        waiting(|| self.file.finish())
    }
}
