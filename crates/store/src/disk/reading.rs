//! Reading local copies. No byte leaves unchecked, and a copy that fails twice running is noted for the ledger.

use super::cached::Miss;
use super::loading::{BULK_BYTES, Load};
use super::{Disk, Stored, cached, direct};
use crate::chunks::{self, Summer, Sums};
use crate::threads::is_background;
use bytes::Bytes;
use corvid::B256;
use ledger::CopyName;
use runtime::{Activity, Pool};
use rustix::{buffer::spare_capacity, io::Errno};
use std::{fs, io, ops::Range, sync::Arc};

/// The sums of a copy up to this size are not saved: hashing it again costs less than one more file.
const SMALL_BYTES: u64 = 512 << 10;

/// The most that is read and hashed on the caller's thread. It covers a page of events, and takes about 0.2 ms.
const SHORT_READ_BYTES: u64 = 8 * crate::CHUNK_BYTES as u64;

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
        if let Some(bytes) = self.read_small(&copy, range.clone()).await {
            return Ok(bytes);
        }
        let _waiting = Activity::Disk.begin();
        self.with_file(copy, move |disk, file| disk.read_from_disk(&copy, file, range.clone())).await
    }

    /// Without a thread of its own. Whatever goes wrong is left to the long way.
    async fn read_small(&self, copy: &Stored, range: Range<u64>) -> Option<Bytes> {
        let load = match self.read_or_load(copy, range.clone())? {
            Ok(bytes) => return Some(bytes),
            Err(load) => load,
        };
        self.loads.note_miss(&range);
        let _waiting = Activity::Disk.begin();
        self.loads.wait(load).await.then(|| self.read_cached(copy, range))?
    }

    /// A short read from the page cache needs no other thread. Whatever goes wrong is left to the long way.
    pub fn read_cached(&self, copy: &Stored, range: Range<u64>) -> Option<Bytes> {
        self.read_or_load(copy, range)?.ok()
    }

    /// [`Disk::read_cached`], which tells if it only has to wait for the device.
    fn read_or_load(&self, copy: &Stored, range: Range<u64>) -> Option<Result<Bytes, Load>> {
        let least = Some(chunks::covering_leaves(&range, copy.bytes)).filter(|it| is_short(it) && !range.is_empty())?;
        if least == (0..copy.bytes) {
            // Most such files are the tip's, which would push the others out of those that are kept open.
            let bytes = cached::read(&cached::open(&self.path(copy.name))?, least).ok()?;
            return check_whole(copy, Sums::of(&bytes)).is_ok().then(|| Ok(part(bytes, 0, range)));
        }
        let sums = self.cached_sums.get(&copy.hash)?;
        let open = self.open_cached(copy.name, copy.bytes > SMALL_BYTES)?;
        let end = chunks::list_bytes(copy.bytes) + chunks::leaves_of(&(0..copy.bytes), copy.bytes).end;
        let mut absent_sums = None;
        let read_saved = |range: Range<u64>| match self.read_sums(&open, range, end) {
            Err(Miss::Absent(range)) => {
                absent_sums = Some(range);
                Err(Miss::Absent(least))
            }
            saved => Ok(saved.ok()),
        };
        match read_checked(copy, &sums, range, |range| cached::read(&open.file, range), read_saved) {
            Ok(bytes) => bytes.map(Ok),
            Err(Miss::Absent(range)) => Some(Err(Load { copy: open, range, sums: absent_sums })),
            Err(Miss::Unable) => None,
        }
    }

    fn read_from_disk(&self, copy: &Stored, file: &fs::File, range: Range<u64>) -> Result<Bytes, ReadError> {
        if chunks::covering_leaves(&range, copy.bytes) == (0..copy.bytes) {
            let bytes = self.read_in_turns(file, 0..copy.bytes)?;
            return check_whole(copy, Sums::of(&bytes)).map(|_| part(bytes, 0, range));
        }
        cached::stop_reading_ahead(file);
        let sums = self.sums_of(copy, file)?;
        let bytes = read_checked(
            copy,
            &sums,
            range.clone(),
            |it| self.read_in_turns(file, it),
            |it| Ok(self.read_saved(copy, it).map(Bytes::from)),
        )?;
        bytes.ok_or_else(|| ReadError::Damaged(format!("bytes {range:?} have changed")))
    }

    /// Bulk reads give way to look-ups.
    fn read_in_turns(&self, file: &fs::File, range: Range<u64>) -> Result<Vec<u8>, ReadError> {
        if !self.loads.is_contested() || (is_short(&range) && !is_background()) {
            return read_at(file, range);
        }
        cached::stop_reading_ahead(file);
        let mut bytes = Vec::with_capacity((range.end - range.start) as usize);
        for piece in chunks::pieces(range, BULK_BYTES) {
            let _turn = self.loads.bulk_turn();
            bytes.extend(read_at(file, piece)?);
        }
        Ok(bytes)
    }

    /// Checks every byte, as the device has it where the file system can read past its cache.
    ///
    /// It mends the saved leaves, without which small reads are right but dear.
    pub async fn verify(self: &Arc<Self>, copy: Stored) -> Result<(), ReadError> {
        self.with_file(copy, move |disk, file| {
            check_size(&copy, file)?;
            let (sums, start) = (check_whole(&copy, scan_device(file)?)?, chunks::list_bytes(copy.bytes));
            if disk.read_saved(&copy, start..start + sums.leaves.len() as u64).is_none_or(|it| it != sums.leaves) {
                disk.save_sums(&copy, &sums);
            }
            Ok(())
        })
        .await
    }

    /// The hash of whatever is under `name`, read as [`Disk::verify`] reads.
    pub async fn hash(&self, name: CopyName) -> io::Result<B256> {
        let path = self.path(name);
        self.readers().run(move || Ok(scan_device(&fs::File::open(path)?)?.file_hash())).await
    }

    fn readers(&self) -> &Pool {
        &self.readers[usize::from(is_background())]
    }

    async fn with_file<T: Send + 'static>(
        self: &Arc<Self>,
        copy: Stored,
        work: impl Fn(&Disk, &fs::File) -> Result<T, ReadError> + Send + 'static,
    ) -> Result<T, ReadError> {
        let disk = self.clone();
        self.readers()
            .run(move || {
                let attempt = || work(&disk, &fs::File::open(disk.path(copy.name))?);
                let result = attempt().or_else(|_| attempt());
                if let Err(ReadError::Damaged(cause)) = &result {
                    disk.damaged.lock().insert((copy.file, copy.name), cause.clone());
                }
                result
            })
            .await
    }

    /// From memory, or else from beside the copy, or else from the copy. The file's hash vouches for them.
    fn sums_of(&self, copy: &Stored, file: &fs::File) -> Result<Sums, ReadError> {
        self.cached_sums.get_or_insert_with(&copy.hash, || {
            let saved = self.read_saved(copy, 0..chunks::list_bytes(copy.bytes));
            if let Some(sums) = saved.and_then(|saved| check_whole(copy, Sums::of_chunks(saved.into())).ok()) {
                return Ok(sums);
            }
            let sums = check_whole(copy, scan(file, copy.bytes)?)?;
            self.save_sums(copy, &sums);
            Ok(if copy.bytes > SMALL_BYTES { Sums::of_chunks(sums.chunks) } else { sums })
        })
    }

    /// Part of the file that has the copy's chunks' hashes, and then their leaves. 0.4.0 and earlier saved no leaves.
    fn read_saved(&self, copy: &Stored, range: Range<u64>) -> Option<Vec<u8>> {
        read_at(&fs::File::open(self.sums_path(copy.name)).ok()?, range).ok()
    }

    /// They are not synced, and a failure is ignored, because they can be made again.
    pub(super) fn save_sums(&self, copy: &Stored, sums: &Sums) {
        if copy.bytes > SMALL_BYTES {
            fs::write(self.sums_path(copy.name), [&sums.chunks[..], &sums.leaves].concat()).ok();
            self.open_copies.remove(&copy.name);
        }
    }
}

pub(crate) fn is_short(range: &Range<u64>) -> bool {
    range.end - range.start <= SHORT_READ_BYTES
}

/// Reads the leaves that hold `range`, or failing that the chunks. It gives `None` if those are damaged.
///
/// Only a whole chunk can show damage, since the saved leaves are not synced.
fn read_checked<E>(
    copy: &Stored,
    sums: &Sums,
    range: Range<u64>,
    read: impl Fn(Range<u64>) -> Result<Vec<u8>, E>,
    read_saved: impl FnOnce(Range<u64>) -> Result<Option<Bytes>, E>,
) -> Result<Option<Bytes>, E> {
    let (least, whole) = (chunks::covering_leaves(&range, copy.bytes), chunks::covering(&range, copy.bytes));
    let (Range { start, end }, list) = (chunks::leaves_of(&least, copy.bytes), sums.chunks.len() as u64);
    let leaves = match sums.leaves.is_empty() {
        _ if least == whole || !is_short(&least) => None,
        true => read_saved(list + start..list + end)?,
        false => Some(sums.leaves.slice(start as usize..end as usize)),
    };
    if let Some(leaves) = leaves {
        let bytes = read(least.clone())?;
        if sums.vouch_for_leaves(least.start, &bytes, &leaves) {
            return Ok(Some(part(bytes, least.start, range)));
        }
    }
    let bytes = read(whole.clone())?;
    Ok(sums.vouch_for(whole.start, &bytes).then(|| part(bytes, whole.start, range)))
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
