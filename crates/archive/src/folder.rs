//! Objects as files in a folder, which may be on NFS.
//!
//! Each call opens the top folder, finds the marker in it, and goes on from that descriptor. So it acts on one mounted
//! archive from start to end, or fails. Opening each folder on the way also makes an NFS client drop the names that it
//! had cached as absent.

use crate::marker;
use crate::storage::{Blocks, Download, Page, Storage};
use async_trait::async_trait;
use bytes::Bytes;
use net::Progress;
use rustix::fs::{self, AtFlags, Mode, OFlags};
use rustix::io::Errno;
use std::fs::File;
use std::io::{Error, ErrorKind, Read, Result, Seek, SeekFrom, Write};
use std::ops::Range;
use std::os::unix::fs::{MetadataExt, fchown};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use tokio::sync::Semaphore;

/// A call on a hung mount holds its thread for good, so it may hold only so many.
const MOST_THREADS: usize = 32;

/// The room that large objects leave to the record: this much, or a twentieth of a small disk.
const RESERVE_BYTES: u64 = 1 << 30;

/// A large object is written in pieces of about this size, whose addresses and lengths are aligned for the device.
const WRITE_BYTES: usize = 2 << 20;
const ALIGNMENT: usize = 4096;

const READ_BYTES: u64 = 512 << 10;

#[cfg(target_os = "linux")]
const DIRECT: OFlags = OFlags::DIRECT;
#[cfg(not(target_os = "linux"))]
const DIRECT: OFlags = OFlags::empty();

#[derive(Clone)]
pub struct Folder {
    path: Arc<PathBuf>,
    threads: Arc<Semaphore>,
}

impl Folder {
    pub fn new(path: &Path) -> Self {
        Self { path: Arc::new(path.into()), threads: Arc::new(Semaphore::new(MOST_THREADS)) }
    }

    async fn blocking<T: Send + 'static>(&self, work: impl FnOnce() -> Result<T> + Send + 'static) -> Result<T> {
        let permit = self.threads.clone().acquire_owned().await.map_err(Error::other)?;
        tokio::task::spawn_blocking(move || (work(), permit).0).await?
    }

    /// Runs `work` on the folder that holds `name`, and on the name's last part. None if that folder is absent.
    async fn at<T: Send + 'static>(
        &self,
        name: &str,
        makes_folders: bool,
        work: impl FnOnce(&File, &str) -> Result<T> + Send + 'static,
    ) -> Result<Option<T>> {
        let (path, name) = (self.path.clone(), name.to_owned());
        self.blocking(move || {
            let mut dir = match (name == marker::NAME, makes_folders) {
                (true, true) => make_top(&path)?,
                (true, false) if !path.try_exists()? => return Ok(None),
                (true, false) => File::open(&*path)?,
                (false, _) => open_marked(&path)?,
            };
            let (folders, last) = name.rsplit_once('/').unwrap_or(("", &name));
            for part in folders.split_terminator('/') {
                dir = match open(&dir, part)? {
                    // Its maker may have crashed before it synced.
                    Some(inner) if makes_folders => dir.sync_all().map(|()| inner)?,
                    Some(inner) => inner,
                    None if makes_folders => make_folder(&dir, part)?,
                    None => return Ok(None),
                };
            }
            work(&dir, last).map(Some)
        })
        .await
    }

    /// Writes and syncs a file under a temporary name, which `publish` turns into `name`.
    async fn write(
        &self,
        name: &str,
        bytes: Bytes,
        progress: &Progress,
        publish: fn(&File, &str, &str) -> Result<bool>,
    ) -> Result<bool> {
        let progress = progress.clone();
        let written = self.at(name, true, move |dir, name| {
            let temporary = format!(".{:032x}.partial", rand::random::<u128>());
            let file = make_file(dir, &temporary)?;
            let written = bytes.chunks(WRITE_BYTES).try_for_each(|piece| write_piece(&file, piece, &progress));
            let synced = written.and_then(|()| file.sync_all());
            drop(file);
            let published = synced.and_then(|()| publish(dir, &temporary, name));
            let durable = published.and_then(|is_new| dir.sync_all().map(|()| is_new));
            fs::unlinkat(dir, &temporary, AtFlags::empty()).ok();
            durable
        });
        Ok(written.await? == Some(true))
    }
}

fn make_top(path: &Path) -> Result<File> {
    let absent = path.ancestors().take_while(|folder| !folder.exists()).count();
    std::fs::create_dir_all(path)?;
    std::path::absolute(path)?.ancestors().skip(1).take(absent).try_for_each(|above| File::open(above)?.sync_all())?;
    File::open(path)
}

fn open_marked(path: &Path) -> Result<File> {
    let dir = File::open(path)?;
    open(&dir, marker::NAME)?.map(|_| dir).ok_or(ErrorKind::NotFound.into())
}

fn open(dir: &File, name: &str) -> Result<Option<File>> {
    match fs::openat(dir, name, OFlags::RDONLY | OFlags::CLOEXEC, Mode::empty()) {
        Err(Errno::NOENT) => Ok(None),
        opened => Ok(Some(opened?.into())),
    }
}

fn make_file(dir: &File, name: &str) -> Result<File> {
    let flags = OFlags::WRONLY | OFlags::CREATE | OFlags::EXCL | OFlags::CLOEXEC;
    let file = File::from(fs::openat(dir, name, flags, Mode::from(0o600))?);
    inherit(&file, dir, 0o666).map(|()| file)
}

fn write_piece(mut file: &File, piece: &[u8], progress: &Progress) -> Result<()> {
    file.write_all(piece).map(|()| progress.advance(piece.len()))
}

/// Writes past the kernel's page cache where that is allowed, since filling it costs more CPU than the encryption.
fn write_blocks(mut file: &File, size: u64, blocks: &mut dyn Blocks, progress: &Progress) -> Result<()> {
    let mut buffer = vec![0; ALIGNMENT + WRITE_BYTES.min(size as usize)];
    let start = buffer.as_ptr().align_offset(ALIGNMENT);
    let (buffer, mut filled) = (&mut buffer[start..], 0);
    fs::fcntl_setfl(file, DIRECT).ok();
    while let added @ 1.. = blocks.fill(&mut buffer[filled..]) {
        filled += added;
        let aligned = filled - filled % ALIGNMENT;
        write_piece(file, &buffer[..aligned], progress)?;
        buffer.copy_within(aligned..filled, 0);
        filled -= aligned;
    }
    fs::fcntl_setfl(file, OFlags::empty())?;
    file.write_all(&buffer[..filled])
}

fn make_folder(dir: &File, name: &str) -> Result<File> {
    let made = fs::mkdirat(dir, name, Mode::from(dir.metadata()?.mode() & 0o777));
    let inner = open(dir, name)?.ok_or(made.err().unwrap_or(Errno::NOENT))?;
    if made.is_ok() {
        inherit(&inner, dir, 0o2777)?;
    }
    dir.sync_all().map(|()| inner)
}

/// Gives a new file its folder's owner and permissions, so that what an operator writes as root stays open to the nodes.
/// Some file systems have neither.
fn inherit(file: &File, dir: &File, bits: u32) -> Result<()> {
    let of_dir = dir.metadata()?;
    fchown(file, Some(of_dir.uid()), Some(of_dir.gid())).or_else(|_| fchown(file, None, Some(of_dir.gid()))).ok();
    fs::fchmod(file, Mode::from(of_dir.mode() & bits)).ok();
    Ok(())
}

#[async_trait]
impl Storage for Folder {
    /// A hard link is the one way to publish a whole file only if its name is free that NFS has too. If NFS repeats the
    /// call after a lost reply, it reports that the name is taken, and the caller finds its own bytes there.
    async fn create(&self, name: &str, bytes: Bytes, progress: &Progress) -> Result<bool> {
        self.write(name, bytes, progress, |dir, temporary, name| {
            match fs::linkat(dir, temporary, dir, name, AtFlags::empty()) {
                Err(Errno::EXIST) => Ok(false),
                linked => Ok(linked.map(|()| true)?),
            }
        })
        .await
    }

    async fn put(&self, name: &str, bytes: Bytes, progress: &Progress) -> Result<()> {
        let rename = |dir: &File, from: &str, to: &str| Ok(fs::renameat(dir, from, dir, to).map(|()| true)?);
        self.write(name, bytes, progress, rename).await.map(drop)
    }

    async fn create_large(
        &self,
        name: &str,
        size: u64,
        mut blocks: Box<dyn Blocks>,
        progress: &Progress,
    ) -> Result<()> {
        let progress = progress.clone();
        let write = move |dir: &File, name: &str| {
            let disk = fs::fstatvfs(dir)?;
            let reserve = RESERVE_BYTES.min(disk.f_blocks * disk.f_frsize / 20);
            if disk.f_blocks > 0 && disk.f_bavail * disk.f_frsize < size + reserve {
                return Err(ErrorKind::StorageFull.into());
            }
            let file = make_file(dir, name)?;
            let written = write_blocks(&file, size, &mut *blocks, &progress).and_then(|()| file.sync_all());
            written.and_then(|()| dir.sync_all()).inspect_err(|_| _ = fs::unlinkat(dir, name, AtFlags::empty()))
        };
        self.at(name, true, write).await?.ok_or(ErrorKind::NotFound.into())
    }

    async fn get(&self, name: &str, range: Option<Range<u64>>, progress: Progress) -> Result<Option<Download>> {
        let opened = self.at(name, false, move |dir, name| {
            let Some(mut file) = open(dir, name)? else { return Ok(None) };
            let metadata = file.metadata()?;
            // The temporary name stays until the folder is synced. Nobody may rely on an object that can still vanish.
            if metadata.nlink() > 1 {
                dir.sync_all()?;
            }
            let Range { start, end } = range.unwrap_or(0..u64::MAX);
            file.seek(SeekFrom::Start(start))?;
            Ok(Some(file.take(metadata.len().min(end).saturating_sub(start))))
        });
        let Some(mut file) = opened.await?.flatten() else { return Ok(None) };
        let (folder, size) = (self.clone(), file.limit());
        let read = move || {
            let mut bytes = Vec::with_capacity(size as usize);
            while let read @ 1.. = file.by_ref().take(READ_BYTES).read_to_end(&mut bytes)? {
                progress.advance(read);
            }
            Ok(bytes.into())
        };
        Ok(Some(Download { size, bytes: Box::pin(async move { folder.blocking(read).await }) }))
    }

    async fn delete(&self, name: &str) -> Result<()> {
        let delete = |dir: &File, name: &str| match fs::unlinkat(dir, name, AtFlags::empty()) {
            Ok(()) | Err(Errno::NOENT) => dir.sync_all(),
            Err(error) => Err(error.into()),
        };
        self.at(name, false, delete).await.map(drop)
    }

    async fn list(&self, folder: &str, _: Option<String>) -> Result<Page> {
        let name = format!("{folder}/");
        let names = self.at(&name, false, |dir, _| {
            let names = fs::Dir::read_from(dir)?.map(|entry| Ok(entry?.file_name().to_string_lossy().into_owned()));
            names.filter(|name: &Result<String>| !name.as_ref().is_ok_and(|name| name.starts_with('.'))).collect()
        });
        Ok(Page { names: names.await?.unwrap_or_default(), next: None })
    }

    fn reopen(&self, levels_up: usize) -> Result<Box<dyn Storage>> {
        Ok(Box::new(Self::new(self.path.ancestors().nth(levels_up).ok_or(ErrorKind::NotFound)?)))
    }

    fn is_bucket(&self) -> bool {
        false
    }
}
