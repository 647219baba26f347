//! Writing a batch of copies, from bytes that may arrive in pieces.

use super::direct::{self, BLOCK_BYTES};
use super::{Disk, Stored, admitted};
use crate::Priority;
use crate::blocking;
use crate::chunks::{Summer, Sums};
use crate::load::Intake;
use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, stream};
use net::Upload;
use std::collections::VecDeque;
use std::io::{self, Write};
use std::{fs, sync::Arc, time::Duration};
use tokio::time::timeout;

/// Syncs issued at once. The file system then covers them with one commit of its journal.
const CONCURRENT_SYNCS: usize = 8;

/// The silence after which an upload gives its place to another.
const UPLOAD_PATIENCE: Duration = Duration::from_secs(10);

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
    is_direct: bool,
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
    /// Writes and syncs the copies from `parts`, one for each.
    pub async fn store(self, parts: Vec<Bytes>) -> io::Result<()> {
        let (batch, ()) = self.step(move |batch| parts.iter().try_for_each(|part| batch.write(part))).await?;
        batch.sync().await
    }

    /// Writes and syncs the copies from `upload`, all through one buffer.
    pub async fn receive(mut self, mut upload: Upload, mut intake: Option<Intake<'_>>) -> io::Result<()> {
        let (mut buffer, start) = direct::block_buffer(self.bytes.min(BLOCK_BYTES as u64) as usize);
        while !self.is_complete() {
            let bytes = self.next_piece_bytes();
            buffer.truncate(start);
            let piece = timeout(UPLOAD_PATIENCE, upload.fill(buffer, bytes)).await??;
            (self, buffer) = self.step(move |batch| batch.write(&piece[start..]).map(|()| piece)).await?;
            intake.iter_mut().for_each(|intake| intake.took(bytes as u64));
        }
        self.sync().await
    }

    /// Small files share a piece. A large one starts its own, so that its blocks lie aligned in the buffer.
    fn next_piece_bytes(&self) -> usize {
        let current = self.current.as_ref().map(|current| current.bytes_left);
        let mut sizes = current.into_iter().chain(self.waiting.iter().map(|(copy, _)| copy.bytes));
        let mut piece = sizes.next().unwrap_or(0).min(BLOCK_BYTES as u64);
        while let Some(bytes) = sizes.next().filter(|bytes| piece + bytes < BLOCK_BYTES as u64) {
            piece += bytes;
        }
        piece as usize
    }

    async fn step<T: Send + 'static>(
        mut self,
        work: impl FnOnce(&mut Self) -> io::Result<T> + Send + 'static,
    ) -> io::Result<(Self, T)> {
        let limit = (self.priority == Priority::Bulk).then(|| self.disk.bulk_writers.clone());
        admitted(limit.as_ref(), move || {
            if self.current.is_none() && self.written.is_empty() {
                self.disk.health.admit(self.bytes)?;
            }
            work(&mut self).map(|value| (self, value))
        })
        .await
    }

    fn is_complete(&self) -> bool {
        self.current.is_none() && self.waiting.is_empty()
    }

    /// Once this returns, every copy has the right hash and will survive a power loss.
    async fn sync(self) -> io::Result<()> {
        if !self.is_complete() {
            return Err(io::Error::other("the bytes are fewer than their files'"));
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

    /// Unless `bytes` end a file, they must end one of its blocks.
    fn write(&mut self, mut bytes: &[u8]) -> io::Result<()> {
        while let Some(mut current) = self.next_unfinished()? {
            let (now, later) = bytes.split_at(bytes.len().min(current.bytes_left as usize));
            if current.known_sums.is_none() {
                current.summer.update(now);
            }
            self.disk.health.writing(now.len() as u64, || {
                if current.is_direct { direct::append(&current.file, now) } else { current.file.write_all(now) }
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
        if bytes.is_empty() { Ok(()) } else { Err(io::Error::other("the bytes are more than their files'")) }
    }

    fn next_unfinished(&mut self) -> io::Result<Option<Unfinished>> {
        if self.current.is_some() {
            return Ok(self.current.take());
        }
        let Some((copy, known_sums)) = self.waiting.pop_front() else { return Ok(None) };
        let file = self.disk.health.writing(0, || fs::File::create_new(self.disk.path(copy.name)))?;
        self.disk.created.lock().push(copy.name);
        let is_large = self.priority == Priority::Bulk && copy.bytes >= BLOCK_BYTES as u64;
        let is_direct = is_large && direct::set_direct(&file, true).is_ok();
        Ok(Some(Unfinished { copy, file, is_direct, bytes_left: copy.bytes, known_sums, summer: Summer::default() }))
    }

    fn finish(&mut self, Unfinished { copy, file, known_sums, summer, .. }: Unfinished) -> io::Result<()> {
        let sums = known_sums.unwrap_or_else(|| summer.finish());
        if sums.file_hash() != copy.hash {
            return Err(io::Error::other(format!("{} arrived with another hash", copy.name)));
        }
        self.disk.save_sums(&copy, &sums);
        self.written.push(file);
        Ok(())
    }
}
