//! Writing and scrubbing past the kernel's page cache, which costs as much CPU as all the rest of storing a file.
//!
//! It also leaves the cache to queries, and leaves no long flush for the tip's syncs to wait behind.

use std::fs::File;
use std::io::{self, Write};
use std::os::unix::fs::FileExt;

/// What devices ask of the address, the offset and the length of a direct write.
const ALIGNMENT: usize = 4096;

/// The size of each write, and so the least that is worth writing this way.
pub(super) const BLOCK_BYTES: usize = 1 << 20;

/// Gathers bytes into aligned blocks.
pub(super) struct Blocks {
    /// It never grows, so it never moves.
    buffer: Vec<u8>,
    start: usize,
}

impl Blocks {
    /// For a file that is still empty. `None` if its file system has no direct writes.
    pub fn new(file: &File) -> Option<Self> {
        set_direct(file, true).ok()?;
        let mut buffer = Vec::<u8>::with_capacity(ALIGNMENT + BLOCK_BYTES);
        let start = buffer.as_ptr().align_offset(ALIGNMENT);
        buffer.resize(start, 0);
        Some(Self { buffer, start })
    }

    pub fn write(&mut self, mut file: &File, mut bytes: &[u8]) -> io::Result<()> {
        while !bytes.is_empty() {
            let (now, later) = bytes.split_at(bytes.len().min(self.start + BLOCK_BYTES - self.buffer.len()));
            self.buffer.extend_from_slice(now);
            if self.buffer.len() == self.start + BLOCK_BYTES {
                file.write_all(&self.buffer[self.start..])?;
                self.buffer.truncate(self.start);
            }
            bytes = later;
        }
        Ok(())
    }

    /// Writes what is left the ordinary way. That also leaves a Parquet file's footer in the cache.
    pub fn finish(self, mut file: &File) -> io::Result<()> {
        set_direct(file, false)?;
        file.write_all(&self.buffer[self.start..])
    }
}

/// Passes the first `bytes` of a file, or all that it has, to `visit`, in a way that suits direct reads too.
pub(super) fn scan(file: &File, bytes: u64, mut visit: impl FnMut(&[u8])) -> io::Result<()> {
    let block = BLOCK_BYTES.min((bytes as usize).next_multiple_of(ALIGNMENT));
    let mut buffer = vec![0; ALIGNMENT + block];
    let start = buffer.as_ptr().align_offset(ALIGNMENT);
    let (buffer, mut offset) = (&mut buffer[start..start + block], 0);
    while offset < bytes
        && let read @ 1.. = file.read_at(buffer, offset)?
    {
        visit(&buffer[..read]);
        offset += read as u64;
    }
    Ok(())
}

#[cfg(target_os = "linux")]
pub(super) fn set_direct(file: &File, direct: bool) -> io::Result<()> {
    use rustix::fs::{OFlags, fcntl_setfl};
    Ok(fcntl_setfl(file, if direct { OFlags::DIRECT } else { OFlags::empty() })?)
}

#[cfg(not(target_os = "linux"))]
pub(super) fn set_direct(_: &File, _: bool) -> io::Result<()> {
    Err(io::ErrorKind::Unsupported.into())
}
