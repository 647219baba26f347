//! Reading local copies. No byte leaves unchecked, and a copy that fails twice running is noted for the ledger.

use super::{Disk, Stored, admitted, cached, direct};
use crate::chunks::{self, Summer, Sums};
use bytes::Bytes;
use corvid::B256;
use ledger::CopyName;
use rustix::{buffer::spare_capacity, io::Errno};
use std::{fs, io, ops::Range, sync::Arc};

/// The chunk hashes of a copy up to this size are not saved: hashing it again costs less than one more file.
const SMALL_BYTES: u64 = 512 << 10;

/// The most that is read and hashed on the caller's thread. It covers a page of events, and takes about 0.2 ms.
const SHORT_READ_BYTES: u64 = 8 * chunks::CHUNK_BYTES as u64;

#[derive(Debug, thiserror::Error)]
pub(crate) enum ReadError {
    /// The copy is of no use now, and should be replaced. It may yet read well again.
    #[error("the copy is lost: {0}")]
    Damaged(String),
    /// It says nothing about the copy.
    #[error(transparent)]
    Other(io::Error),
}

impl From<io::Error> for ReadError {
    fn from(error: io::Error) -> Self {
        if blames_the_disk(&error) { Self::Damaged(error.to_string()) } else { Self::Other(error) }
    }
}

/// Every error does, unless the process is short of something, or the device refuses a direct read.
pub(crate) fn blames_the_disk(error: &io::Error) -> bool {
    let others = [Errno::MFILE, Errno::NFILE, Errno::NOMEM, Errno::AGAIN, Errno::INTR, Errno::INVAL];
    Errno::from_io_error(error).is_none_or(|errno| !others.contains(&errno))
}

impl Disk {
    /// `range` must be within the copy.
    pub async fn read(self: &Arc<Self>, copy: Stored, range: Range<u64>) -> Result<Bytes, ReadError> {
        if let Some(bytes) = self.read_cached(&copy, range.clone()) {
            return Ok(bytes);
        }
        let whole = chunks::covering(&range, copy.bytes);
        Ok(part(self.read_from_disk(copy, whole.clone()).await?, whole.start, range))
    }

    pub fn read_cached(&self, copy: &Stored, range: Range<u64>) -> Option<Bytes> {
        let whole = chunks::covering(&range, copy.bytes);
        Some(part(self.read_from_memory(copy, &whole)?, whole.start, range))
    }

    /// A short read that cannot wait for the disk needs no other thread. Whatever goes wrong is left to the long way.
    fn read_from_memory(&self, copy: &Stored, whole: &Range<u64>) -> Option<Vec<u8>> {
        let length = Some(whole.end - whole.start).filter(|length| *length <= SHORT_READ_BYTES)?;
        let sums = if length == copy.bytes { None } else { Some(self.cached_sums.get(&copy.hash)?) };
        let bytes = cached::read(&self.path(copy.name), whole.start, length as usize)?;
        let is_whole = match sums {
            Some(sums) => sums.vouch_for(whole.start, &bytes),
            None => check_whole(copy, Sums::of(&bytes)).is_ok(),
        };
        is_whole.then_some(bytes)
    }

    async fn read_from_disk(self: &Arc<Self>, copy: Stored, whole: Range<u64>) -> Result<Vec<u8>, ReadError> {
        self.with_file(copy, move |disk, file| {
            if whole.end - whole.start < copy.bytes {
                cached::stop_reading_ahead(file);
            }
            let bytes = read_at(file, whole.clone())?;
            if bytes.len() as u64 == copy.bytes {
                check_whole(&copy, Sums::of(&bytes))?;
            } else if !disk.sums_of(&copy, file)?.vouch_for(whole.start, &bytes) {
                return Err(ReadError::Damaged(format!("bytes {whole:?} have changed")));
            }
            Ok(bytes)
        })
        .await
    }

    /// Checks every byte, as the device has it where the file system can read past its cache.
    pub async fn verify(self: &Arc<Self>, copy: Stored) -> Result<(), ReadError> {
        self.with_file(copy, move |_, file| {
            check_size(&copy, file)?;
            check_whole(&copy, scan_device(file)?).map(drop)
        })
        .await
    }

    /// The hash of whatever is under `name`, read as [`Disk::verify`] reads.
    pub async fn hash(&self, name: CopyName) -> io::Result<B256> {
        let path = self.path(name);
        admitted(Some(&self.readers), move || Ok(scan_device(&fs::File::open(path)?)?.file_hash())).await
    }

    /// Checks only that the copy is there, with its size.
    pub async fn confirm(self: &Arc<Self>, copy: Stored) -> Result<(), ReadError> {
        self.with_file(copy, move |_, file| check_size(&copy, file)).await
    }

    async fn with_file<T: Send + 'static>(
        self: &Arc<Self>,
        copy: Stored,
        work: impl Fn(&Disk, &fs::File) -> Result<T, ReadError> + Send + 'static,
    ) -> Result<T, ReadError> {
        let disk = self.clone();
        admitted(Some(&self.readers), move || {
            let attempt = || work(&disk, &fs::File::open(disk.path(copy.name))?);
            let result = attempt().or_else(|_| attempt());
            if let Err(ReadError::Damaged(cause)) = &result
                && disk.damaged.lock().insert((copy.file, copy.name))
            {
                tracing::warn!(copy = %copy.name, cause, "a copy is absent, unreadable or damaged");
            }
            result
        })
        .await
    }

    /// From memory, or else from beside the copy, or else from the copy. The file's hash vouches for them.
    fn sums_of(&self, copy: &Stored, file: &fs::File) -> Result<Sums, ReadError> {
        self.cached_sums.get_or_insert_with(&copy.hash, || {
            let saved = fs::read(self.sums_path(copy.name)).ok();
            match saved.and_then(|saved| check_whole(copy, Sums(saved.into())).ok()) {
                Some(sums) => Ok(sums),
                None => check_whole(copy, scan(file, copy.bytes)?).inspect(|sums| self.save_sums(copy, sums)),
            }
        })
    }

    /// They are not synced, and a failure is ignored, because they can be made again.
    pub(super) fn save_sums(&self, copy: &Stored, sums: &Sums) {
        if copy.bytes > SMALL_BYTES {
            fs::write(self.sums_path(copy.name), &sums.0).ok();
        }
    }
}

/// `range` of a file, from its `bytes` that begin at `start`.
fn part(bytes: Vec<u8>, start: u64, range: Range<u64>) -> Bytes {
    Bytes::from(bytes).slice((range.start - start) as usize..(range.end - start) as usize)
}

fn scan(file: &fs::File, bytes: u64) -> io::Result<Sums> {
    let mut summer = Summer::default();
    direct::scan(file, bytes, |piece| summer.update(piece))?;
    Ok(summer.finish())
}

fn scan_device(file: &fs::File) -> io::Result<Sums> {
    direct::set_direct(file, true).ok();
    scan(file, file.metadata()?.len())
}

fn check_whole(copy: &Stored, sums: Sums) -> Result<Sums, ReadError> {
    if sums.file_hash() == copy.hash { Ok(sums) } else { Err(ReadError::Damaged("its hash has changed".into())) }
}

fn check_size(copy: &Stored, file: &fs::File) -> Result<(), ReadError> {
    if file.metadata()?.len() == copy.bytes { Ok(()) } else { Err(ReadError::Damaged("its size has changed".into())) }
}

fn read_at(file: &fs::File, range: Range<u64>) -> Result<Vec<u8>, ReadError> {
    let length = (range.end - range.start) as usize;
    let mut bytes = Vec::with_capacity(length);
    while bytes.len() < length {
        let offset = range.start + bytes.len() as u64;
        if rustix::io::pread(file, spare_capacity(&mut bytes), offset).map_err(io::Error::from)? == 0 {
            return Err(ReadError::Damaged("it is cut short".into()));
        }
    }
    bytes.truncate(length);
    Ok(bytes)
}

#[cfg(test)]
mod tests {
    use super::*;
    use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

    /// Whether a read succeeds, and whether its copy is noted as damaged, if its first `failures` attempts give `errno`.
    async fn outcome(errno: Errno, failures: usize) -> (bool, bool) {
        let dir = tempfile::tempdir().unwrap();
        let disk = Arc::new(Disk::open(dir.path(), &"n1".into(), &Default::default()).unwrap());
        let name = CopyName { epoch: ledger::Epoch(1), seq: 0 };
        fs::write(disk.path(name), "").unwrap();
        let (copy, attempts) = (Stored { file: name, name, hash: B256::ZERO, bytes: 0 }, AtomicUsize::new(0));
        let read = disk.with_file(copy, move |_, _| match attempts.fetch_add(1, Relaxed) < failures {
            true => Err(io::Error::from(errno).into()),
            false => Ok(()),
        });
        (read.await.is_ok(), !disk.take_damaged().is_empty())
    }

    #[tokio::test]
    async fn only_an_error_that_lasts_and_is_not_the_processs_own_counts_against_a_copy() {
        assert_eq!(outcome(Errno::IO, 1).await, (true, false));
        for errno in [Errno::IO, Errno::ACCESS, Errno::STALE] {
            assert_eq!(outcome(errno, usize::MAX).await, (false, true), "{errno}");
        }
        for errno in [Errno::MFILE, Errno::NFILE, Errno::NOMEM] {
            assert_eq!(outcome(errno, usize::MAX).await, (false, false), "{errno}");
        }
    }
}
