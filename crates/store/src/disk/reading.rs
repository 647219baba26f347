//! Reading local copies. No byte leaves unchecked, and a copy that fails is noted for the ledger.

use super::{Disk, Stored, admitted, cached, direct};
use crate::chunks::{self, Summer, Sums};
use bytes::Bytes;
use rustix::{buffer::spare_capacity, io::Errno};
use std::{fs, io, ops::Range, sync::Arc};

/// The chunk hashes of a copy up to this size are not saved: hashing it again costs less than one more file.
const SMALL_BYTES: u64 = 512 << 10;

/// The most that is read and hashed on the caller's thread. It takes under 0.1 ms.
const SHORT_READ_BYTES: u64 = 2 * chunks::CHUNK_BYTES as u64;

#[derive(Debug, thiserror::Error)]
pub(crate) enum ReadError {
    /// The copy is of no more use.
    #[error("the copy is lost: {0}")]
    Damaged(String),
    /// It says nothing about the copy: the process may be out of descriptors, for one.
    #[error(transparent)]
    Other(io::Error),
}

impl From<io::Error> for ReadError {
    fn from(error: io::Error) -> Self {
        match Errno::from_io_error(&error) {
            Some(Errno::NOENT | Errno::IO | Errno::BADMSG) => Self::Damaged(error.to_string()),
            _ => Self::Other(error),
        }
    }
}

impl Disk {
    /// `range` must be within the copy.
    pub async fn read(self: &Arc<Self>, copy: Stored, range: Range<u64>) -> Result<Bytes, ReadError> {
        let whole = chunks::covering(&range, copy.bytes);
        let wanted = (range.start - whole.start) as usize..(range.end - whole.start) as usize;
        let bytes = match self.read_from_memory(&copy, &whole) {
            Some(bytes) => bytes,
            None => self.read_from_disk(copy, whole).await?,
        };
        Ok(Bytes::from(bytes).slice(wanted))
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
            direct::set_direct(file, true).ok();
            scan(&copy, file).map(drop)
        })
        .await
    }

    /// Checks only that the copy is there, with its size.
    pub async fn confirm(self: &Arc<Self>, copy: Stored) -> Result<(), ReadError> {
        self.with_file(copy, move |_, file| check_size(&copy, file)).await
    }

    async fn with_file<T: Send + 'static>(
        self: &Arc<Self>,
        copy: Stored,
        work: impl FnOnce(&Disk, &fs::File) -> Result<T, ReadError> + Send + 'static,
    ) -> Result<T, ReadError> {
        let disk = self.clone();
        admitted(Some(&self.readers), move || {
            let result = fs::File::open(disk.path(copy.name)).map_err(Into::into).and_then(|file| work(&disk, &file));
            if let Err(ReadError::Damaged(cause)) = &result
                && disk.damaged.lock().insert((copy.file, copy.name))
            {
                tracing::warn!(copy = %copy.name, cause, "a copy is absent or damaged");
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
                None => scan(copy, file).inspect(|sums| self.save_sums(copy, sums)),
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

fn scan(copy: &Stored, file: &fs::File) -> Result<Sums, ReadError> {
    let mut summer = Summer::default();
    direct::scan(file, copy.bytes, |piece| summer.update(piece))?;
    check_whole(copy, summer.finish())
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
