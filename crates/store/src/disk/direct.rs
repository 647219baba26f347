//! Writing and scrubbing past the kernel's page cache, which costs as much CPU as all the rest of storing a file.
//!
//! It also leaves the cache to queries, and leaves no long flush for the tip's syncs to wait behind.

use std::fs::File;
use std::io::{self, Write};
use std::os::unix::fs::FileExt;

/// What devices ask of the address, the offset and the length of a direct write.
const ALIGNMENT: usize = 4096;

/// The least that is worth writing this way.
pub(super) const LEAST_FILE_BYTES: u64 = 1 << 20;

/// The size of each write. It is a whole number of blocks.
pub(super) const WRITE_BYTES: usize = 4 << 20;
const BLOCK_BYTES: usize = 128 << 10;

const SCAN_BYTES: usize = 1 << 20;

/// A buffer to whose end `bytes` can be added at an aligned address, and its length.
///
/// A large file that is built there goes to its writer's disk with no copy in memory.
pub fn block_buffer(bytes: usize) -> (Vec<u8>, usize) {
    let mut buffer = Vec::<u8>::with_capacity(ALIGNMENT + bytes);
    let start = buffer.as_ptr().align_offset(ALIGNMENT);
    buffer.resize(start, 0);
    (buffer, start)
}

/// Appends to a file that is direct and has only whole blocks. The device takes aligned bytes from where they are.
///
/// Less than a block ends the file, and is written the ordinary way. That leaves a Parquet file's footer in the cache.
pub(super) fn append(mut file: &File, bytes: &[u8]) -> io::Result<()> {
    let (blocks, rest) = bytes.split_at(bytes.len() / BLOCK_BYTES * BLOCK_BYTES);
    if bytes.as_ptr().align_offset(ALIGNMENT) == 0 {
        blocks.chunks(WRITE_BYTES).try_for_each(|piece| file.write_all(piece))?;
    } else {
        let (mut buffer, start) = block_buffer(WRITE_BYTES.min(blocks.len()));
        for piece in blocks.chunks(WRITE_BYTES) {
            buffer.truncate(start);
            buffer.extend_from_slice(piece);
            file.write_all(&buffer[start..])?;
        }
    }
    if !rest.is_empty() {
        set_direct(file, false)?;
        file.write_all(rest)?;
    }
    Ok(())
}

/// Passes the first `bytes` of a file, or all that it has, to `visit`, in a way that suits direct reads too.
pub(super) fn scan(file: &File, bytes: u64, mut visit: impl FnMut(&[u8])) -> io::Result<()> {
    let block = SCAN_BYTES.min((bytes as usize).next_multiple_of(ALIGNMENT));
    let (mut buffer, start) = block_buffer(block);
    buffer.resize(start + block, 0);
    let (buffer, mut offset) = (&mut buffer[start..], 0);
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
