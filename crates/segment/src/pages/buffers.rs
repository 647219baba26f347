//! Memory that passes from one file to the next.
//!
//! The allocator would fill a freed file's place with smaller things, and the next file would then touch fresh pages, which
//! costs as much as hashing and encrypting it.

use bytes::Bytes;
use parking_lot::Mutex;
use std::sync::{Arc, Weak};

/// A little over the room of a usual segment, so that any buffer fits most files. What is not used is never touched.
const LEAST_BYTES: usize = 41 << 20;

/// The buffers of files that are done with. They are freed with it.
#[derive(Default)]
pub struct Buffers(Mutex<Vec<Vec<u8>>>);

/// A file's bytes, which stand after some padding so that a disk can take them from where they are.
pub(super) struct Buffer {
    pub bytes: Vec<u8>,
    pub origin: usize,
    /// As it was at first.
    capacity: usize,
    home: Weak<Buffers>,
}

impl Buffer {
    pub fn new(capacity: usize, buffers: Option<&Arc<Buffers>>) -> Self {
        let spare = buffers.and_then(|it| it.0.lock().pop()).filter(|it| it.capacity() - it.len() >= capacity);
        let least = buffers.map_or(0, |_| LEAST_BYTES);
        let bytes = spare.unwrap_or_else(|| store::block_buffer(capacity.max(least)).0);
        Self {
            origin: bytes.len(),
            capacity: bytes.capacity(),
            bytes,
            home: buffers.map(Arc::downgrade).unwrap_or_default(),
        }
    }

    pub fn freeze(self) -> Bytes {
        Bytes::from_owner(self)
    }
}

impl AsRef<[u8]> for Buffer {
    fn as_ref(&self) -> &[u8] {
        &self.bytes[self.origin..]
    }
}

impl Drop for Buffer {
    fn drop(&mut self) {
        // One that has grown may have moved off its alignment.
        if let Some(home) = self.home.upgrade().filter(|_| self.bytes.capacity() == self.capacity) {
            self.bytes.truncate(self.origin);
            home.0.lock().push(std::mem::take(&mut self.bytes));
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_buffer_is_used_again_only_once_its_file_is_dropped() {
        let buffers = Arc::default();
        let file = |byte| {
            let mut buffer = Buffer::new(1, Some(&buffers));
            buffer.bytes.push(byte);
            buffer.freeze()
        };
        let (first, second) = (file(1), file(2));
        let place = first.as_ptr();
        assert_eq!((&first[..], &second[..]), (&[1][..], &[2][..]));
        drop(first);
        assert_eq!(buffers.0.lock().len(), 1);
        let third = file(3);
        assert_eq!((third.as_ptr(), &third[..]), (place, &[3][..]));
    }
}
