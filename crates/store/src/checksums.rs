//! Checksums for a temporary file. They stay in memory, since the file does not outlive its process.

use parking_lot::Mutex;
use std::{fs::File, io, os::unix::fs::FileExt};
use xxhash_rust::xxh3::{Xxh3Default, xxh3_64};

/// A read is widened to whole pages. Each takes 8 bytes of memory.
const PAGE_BYTES: u64 = 16 << 10;

/// Of a file that is only appended to. It may be read while it grows.
#[derive(Default)]
pub struct Checksums(Mutex<Pages>);

#[derive(Default)]
struct Pages {
    full: Vec<u64>,
    last: Xxh3Default,
    length: u64,
}

impl Checksums {
    /// Notes bytes that have been appended.
    pub fn add(&self, mut bytes: &[u8]) {
        let Pages { full, last, length } = &mut *self.0.lock();
        while !bytes.is_empty() {
            let (part, rest) = bytes.split_at(bytes.len().min((PAGE_BYTES - *length % PAGE_BYTES) as usize));
            last.update(part);
            (*length, bytes) = (*length + part.len() as u64, rest);
            if *length % PAGE_BYTES == 0 {
                full.push(std::mem::take(last).digest());
            }
        }
    }

    /// The bytes that have been noted.
    pub fn length(&self) -> u64 {
        self.0.lock().length
    }

    /// The `most` bytes from `offset`, or as many as there are. It fails if they are not those that were appended.
    pub fn read(&self, file: &File, offset: u64, most: usize) -> io::Result<bytes::Bytes> {
        let (start, wanted_end) = (offset - offset % PAGE_BYTES, offset + most as u64);
        let (sums, end) = {
            let Pages { full, last, length } = &*self.0.lock();
            if offset >= *length {
                return Ok(bytes::Bytes::new());
            }
            let end = wanted_end.next_multiple_of(PAGE_BYTES).min(*length);
            let sum = |page: u64| full.get(page as usize).copied().unwrap_or_else(|| last.digest());
            (Vec::from_iter((start / PAGE_BYTES..end.div_ceil(PAGE_BYTES)).map(sum)), end)
        };
        let mut pages = vec![0; (end - start) as usize];
        file.read_exact_at(&mut pages, start)?;
        if !pages.chunks(PAGE_BYTES as usize).map(xxh3_64).eq(sums) {
            tracing::error!("the disk gave back other bytes than a temporary file was given");
            return Err(io::Error::new(io::ErrorKind::InvalidData, "this node's disk has damaged a temporary file"));
        }
        Ok(bytes::Bytes::from(pages).slice((offset - start) as usize..(wanted_end.min(end) - start) as usize))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn any_range_is_read_as_it_was_written_or_not_at_all() {
        let (file, sums) = (tempfile::tempfile().unwrap(), Checksums::default());
        let whole: Vec<u8> = (0..3 * PAGE_BYTES + 5).map(|nth| (nth % 251) as u8).collect();
        for part in whole.chunks(7001) {
            file.write_all_at(part, sums.length()).unwrap();
            sums.add(part);
            let written = sums.length() as usize;
            for offset in [0, 1, written / 2, written - 1, written] {
                for most in [0, 1, PAGE_BYTES as usize, whole.len()] {
                    let read = sums.read(&file, offset as u64, most).unwrap();
                    assert_eq!(read, whole[offset..written.min(offset + most)]);
                }
            }
        }
        for offset in [0, PAGE_BYTES - 1, PAGE_BYTES, sums.length() - 1] {
            file.write_all_at(&[whole[offset as usize] ^ 1], offset).unwrap();
            assert_eq!(sums.read(&file, offset, 1).unwrap_err().kind(), io::ErrorKind::InvalidData);
            file.write_all_at(&whole, 0).unwrap();
        }
        file.set_len(sums.length() - 1).unwrap();
        assert!(sums.read(&file, 0, whole.len()).is_err());
    }
}
