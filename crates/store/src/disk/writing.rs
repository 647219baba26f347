//! Writing a batch of copies, from bytes that may arrive in pieces.

use super::direct::{BLOCK_BYTES, Blocks};
use super::{Disk, Stored, admitted, blocking};
use crate::Priority;
use crate::chunks::{Summer, Sums};
use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, stream};
use std::collections::VecDeque;
use std::io::{self, Write};
use std::{fs, sync::Arc};

/// Syncs issued at once. The file system then covers them with one commit of its journal.
const CONCURRENT_SYNCS: usize = 8;

/// Copies that are being written, one after another.
pub(crate) struct Batch {
    disk: Arc<Disk>,
    priority: Priority,
    bytes: u64,
    /// Each with its chunk hashes, if this process has just made them from the same bytes.
    waiting: VecDeque<(Stored, Option<Sums>)>,
    current: Option<Unfinished>,
    written: Vec<fs::File>,
}

struct Unfinished {
    copy: Stored,
    file: fs::File,
    direct: Option<Blocks>,
    bytes_left: u64,
    known_sums: Option<Sums>,
    summer: Summer,
}

impl Disk {
    pub fn batch(self: &Arc<Self>, copies: VecDeque<(Stored, Option<Sums>)>, priority: Priority) -> Batch {
        let bytes = copies.iter().map(|(copy, _)| copy.bytes).sum();
        Batch { disk: self.clone(), priority, bytes, waiting: copies, current: None, written: Vec::new() }
    }
}

impl Batch {
    /// Writes the next bytes of the copies.
    pub async fn append(mut self, parts: Vec<Bytes>) -> io::Result<Self> {
        let limit = (self.priority == Priority::Bulk).then(|| self.disk.bulk_writers.clone());
        admitted(limit.as_ref(), move || {
            if self.current.is_none() && self.written.is_empty() {
                self.disk.health.admit(self.bytes)?;
            }
            parts.iter().try_for_each(|part| self.write(part)).map(|()| self)
        })
        .await
    }

    pub fn is_complete(&self) -> bool {
        self.current.is_none() && self.waiting.is_empty()
    }

    /// Once this returns, every copy has the right hash and will survive a power loss.
    pub async fn sync(self) -> io::Result<()> {
        if !self.is_complete() {
            return Err(io::Error::other("the upload is cut short"));
        }
        let files = self.written.into_iter().map(Some).chain([None]);
        let syncs = stream::iter(files).map(|file| {
            let (disk, bytes) = (self.disk.clone(), self.bytes);
            blocking(move || {
                let file_or_folder = file.map_or_else(|| disk.health.writing(0, || fs::File::open(&disk.files)), Ok)?;
                disk.health.sync(bytes, &file_or_folder)
            })
        });
        syncs.buffer_unordered(CONCURRENT_SYNCS).try_collect().await
    }

    fn write(&mut self, mut bytes: &[u8]) -> io::Result<()> {
        while let Some(mut current) = self.next_unfinished()? {
            let (now, later) = bytes.split_at(bytes.len().min(current.bytes_left as usize));
            if current.known_sums.is_none() {
                current.summer.update(now);
            }
            self.disk.health.writing(now.len() as u64, || match &mut current.direct {
                Some(blocks) => blocks.write(&current.file, now),
                None => current.file.write_all(now),
            })?;
            self.disk.health.hold(|held| held + now.len() as u64);
            current.bytes_left -= now.len() as u64;
            if current.bytes_left > 0 {
                self.current = Some(current);
                return Ok(());
            }
            self.finish(current)?;
            bytes = later;
        }
        if bytes.is_empty() { Ok(()) } else { Err(io::Error::other("the upload is longer than its files")) }
    }

    fn next_unfinished(&mut self) -> io::Result<Option<Unfinished>> {
        if self.current.is_some() {
            return Ok(self.current.take());
        }
        let Some((copy, known_sums)) = self.waiting.pop_front() else { return Ok(None) };
        let file = self.disk.health.writing(0, || fs::File::create_new(self.disk.path(copy.name)))?;
        self.disk.created.lock().push(copy.name);
        let is_large = self.priority == Priority::Bulk && copy.bytes >= BLOCK_BYTES as u64;
        let direct = is_large.then(|| Blocks::new(&file)).flatten();
        Ok(Some(Unfinished { copy, file, direct, bytes_left: copy.bytes, known_sums, summer: Summer::default() }))
    }

    fn finish(&mut self, Unfinished { copy, file, direct, known_sums, summer, .. }: Unfinished) -> io::Result<()> {
        if let Some(blocks) = direct {
            self.disk.health.writing(0, || blocks.finish(&file))?;
        }
        let sums = known_sums.unwrap_or_else(|| summer.finish());
        if sums.file_hash() != copy.hash {
            return Err(io::Error::other(format!("{} arrived with another hash", copy.name)));
        }
        self.disk.save_sums(&copy, &sums);
        self.written.push(file);
        Ok(())
    }
}
