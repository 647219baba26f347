//! Lays pages out as a file.

use super::buffers::{Buffer, Buffers};
use super::{Chunks, Content, Cut, Directory, File, MAGIC, Scope, VERSION, nibbles};
use crate::Damage;
use crate::error::bad;
use bytes::Bytes;
use std::sync::Arc;

/// A page's values in one column.
#[derive(Clone, Copy)]
pub enum Values<'a> {
    Bytes(&'a [u8]),
    /// Mostly under 15.
    Small(&'a [u32]),
}

/// Writes one file to memory. It must stay under 4 GiB, which the limit on a segment's size sees to.
pub struct Writer {
    file: Buffer,
    pub directory: Directory,
}

impl Writer {
    /// `capacity` is a little over the file's size in bytes.
    pub fn new(content: Content, capacity: usize, buffers: Option<&Arc<Buffers>>) -> Self {
        let (last_hash, contracts, decoders, cuts, signatures) = Default::default();
        let directory = Directory { content, last_hash, contracts, decoders, cuts, signatures, borders: vec![0] };
        Self { file: Buffer::new(capacity, buffers), directory }
    }

    /// Adds a page with values for each column.
    pub fn page(&mut self, cut: Cut, values: &[Values<'_>]) {
        self.start_page(cut);
        for (column, values) in values.iter().enumerate() {
            self.chunk(column, |out| match values {
                Values::Bytes(bytes) => out.extend_from_slice(bytes),
                Values::Small(numbers) => nibbles::put_numbers(numbers, out),
            });
        }
    }

    /// Starts a page, whose chunks must follow in the order of their columns.
    pub fn start_page(&mut self, cut: Cut) {
        self.directory.cuts.push(cut);
    }

    /// Adds what `write` appends as the open page's next chunk.
    pub fn chunk(&mut self, column: usize, write: impl FnOnce(&mut Vec<u8>)) {
        let Directory { cuts, borders, .. } = &self.directory;
        assert_eq!(borders.len() - 1, (cuts.len() - 1) * self.directory.columns() + column);
        write(&mut self.file.bytes);
        self.directory.borders.push(self.bytes().len().try_into().expect("a segment's size is limited"));
    }

    /// The file so far.
    pub fn bytes(&self) -> &[u8] {
        self.file.as_ref()
    }

    /// The open page as it stands in the file.
    pub fn open_page(&self) -> Chunks<'_> {
        Chunks::in_bytes(&self.directory, self.directory.cuts.len() - 1, self.bytes())
    }

    /// Ends the file, and reads its directory back. The pages must hold just what `scope` says.
    pub fn finish(self, scope: Scope) -> Result<Bytes, Damage> {
        let (mut file, directory) = (self.file, Directory { last_hash: scope.last_hash, ..self.directory });
        let start = file.bytes.len();
        directory.put(&mut file.bytes);
        file.bytes.extend(((file.bytes.len() - start) as u32).to_le_bytes());
        file.bytes.push(VERSION);
        file.bytes.extend(MAGIC);
        let file = file.freeze();
        (*File::whole(&file, directory.role(), scope)?.directory == directory)
            .then_some(file)
            .ok_or_else(|| bad("directory"))
    }
}
