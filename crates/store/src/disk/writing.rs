//! Writing a batch of copies, from bytes that may arrive in pieces.

use super::direct::{self, LEAST_FILE_BYTES, WRITE_BYTES};
use super::loading::BULK_BYTES;
use super::space::Claim;
use super::{Disk, Stored, admitted};
use crate::Priority;
use crate::chunks::{Summers, Sums};
use crate::load::Intake;
use crate::threads::uncounted;
use bytes::Bytes;
use futures::future::try_join_all;
use net::{BATCH_BYTES, Progress, Upload};
use parking_lot::Mutex;
use std::collections::VecDeque;
use std::io::{self, Write};
use std::{fs, sync::Arc, time::Duration};

/// The threads that sync the tip's files at once. The file system then covers them with one commit of its journal.
/// Bulk files are synced by one thread, which takes longer and costs less.
const TIP_SYNCS: usize = 8;

/// The silence after which an upload gives its place to another.
const UPLOAD_PATIENCE: Duration = Duration::from_secs(10);

/// Held until a folder that is made again is synced, so that no copy in it is acknowledged before.
static REMAKING: Mutex<()> = Mutex::new(());

/// Copies that are being written, one after another.
pub(crate) struct Batch {
    disk: Arc<Disk>,
    priority: Priority,
    bytes: u64,
    /// On the bytes that are still to be written, from the first write on.
    claim: Option<Claim>,
    waiting: VecDeque<Stored>,
    sums: Summers,
    current: Option<Unfinished>,
    written: Vec<fs::File>,
}

struct Unfinished {
    copy: Stored,
    file: fs::File,
    is_direct: bool,
    bytes_left: u64,
}

impl Disk {
    pub fn batch(self: &Arc<Self>, copies: Vec<Stored>, priority: Priority) -> Batch {
        let (bytes, sums) = (copies.iter().map(|copy| copy.bytes).sum(), Summers::default());
        Batch {
            disk: self.clone(),
            priority,
            bytes,
            claim: None,
            waiting: copies.into(),
            sums,
            current: None,
            written: Vec::new(),
        }
    }

    /// Makes `files` and `sums` again if they have gone. Not so the folder above, which goes with an unmounted disk.
    fn remake_folders(&self) -> io::Result<()> {
        let _remaking = REMAKING.lock();
        for folder in [&self.files, &self.sums] {
            if fs::symlink_metadata(folder).is_err_and(|error| error.kind() == io::ErrorKind::NotFound) {
                let home = self.health.writing(0, || {
                    let home = fs::File::open(folder.with_file_name(""))?;
                    fs::create_dir(folder).map(|()| home)
                })?;
                tracing::warn!(folder = %folder.display(), "a folder of the store had gone, and is made again");
                self.health.sync(0, &home)?;
            }
        }
        Ok(())
    }
}

impl Batch {
    /// Writes and syncs the copies from `parts`, one for each. This process has just made `sums` from the same bytes.
    pub async fn store(mut self, parts: Vec<Bytes>, sums: Vec<Sums>, progress: Progress) -> io::Result<()> {
        self.sums.finished = sums.into();
        let write = move |batch: &mut Self| {
            // A file may be empty.
            let mut pieces = std::iter::once(&[][..]).chain(parts.iter().flat_map(|part| part.chunks(WRITE_BYTES)));
            pieces.try_for_each(|piece| batch.write(piece).map(|()| progress.advance(piece.len())))
        };
        let (batch, ()) = self.step(write).await?;
        batch.sync().await
    }

    /// Writes and syncs the copies from `upload`, all through one buffer.
    pub async fn receive(mut self, mut upload: Upload, mut intake: Option<Intake<'_>>) -> io::Result<()> {
        self.sums.lacking = self.waiting.iter().map(|copy| copy.bytes).collect();
        self.sums.update(&[]);
        let (mut buffer, start) = direct::block_buffer(self.bytes.min(WRITE_BYTES as u64) as usize);
        while !self.is_complete() {
            let end = start + self.next_piece_bytes();
            buffer.truncate(start);
            for from in (start..end).step_by(BATCH_BYTES) {
                let (progress, fill) = (upload.progress(), upload.fill(buffer, BATCH_BYTES.min(end - from)));
                buffer = progress.unless_stalled(UPLOAD_PATIENCE, fill).await.ok_or(io::ErrorKind::TimedOut)??;
                // They are still in the core's cache.
                self.sums.update(&buffer[from..]);
            }
            (self, buffer) = self.step(move |batch| batch.write(&buffer[start..]).map(|()| buffer)).await?;
            intake.iter_mut().for_each(|intake| intake.took((end - start) as u64));
        }
        self.sync().await
    }

    /// Small files share a piece. A large one starts its own, so that its blocks lie aligned in the buffer.
    fn next_piece_bytes(&self) -> usize {
        let current = self.current.as_ref().map(|current| current.bytes_left);
        let mut sizes = current.into_iter().chain(self.waiting.iter().map(|copy| copy.bytes));
        let mut piece = sizes.next().unwrap_or(0).min(WRITE_BYTES as u64);
        while let Some(bytes) = sizes.next().filter(|&it| it < LEAST_FILE_BYTES && piece + it < WRITE_BYTES as u64) {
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
            if self.claim.is_none() {
                self.claim = Some(self.disk.health.admit(self.bytes)?);
                self.disk.remake_folders()?;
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
        let mut shares: Vec<Vec<_>> = Vec::new();
        shares.resize_with(if self.priority == Priority::Tip { TIP_SYNCS } else { 1 }, Vec::new);
        (0..shares.len()).cycle().zip(files).for_each(|(nth, file)| shares[nth].push(file));
        let syncs = shares.into_iter().filter(|share| !share.is_empty()).map(|share| {
            let (disk, bytes) = (self.disk.clone(), self.bytes);
            let sync = move |file: Option<fs::File>| {
                let file_or_folder = file.map_or_else(|| disk.health.writing(0, || fs::File::open(&disk.files)), Ok)?;
                disk.health.sync(bytes, &file_or_folder)
            };
            uncounted(move || share.into_iter().try_for_each(sync))
        });
        try_join_all(syncs).await.map(drop)
    }

    /// Unless `bytes` end a file, they must end one of its blocks.
    fn write(&mut self, mut bytes: &[u8]) -> io::Result<()> {
        while let Some(mut current) = self.next_unfinished()? {
            let gives_way = current.is_direct && self.disk.loads.is_contested();
            let most = current.bytes_left.min(if gives_way { BULK_BYTES } else { u64::MAX });
            let (now, later) = bytes.split_at(bytes.len().min(most as usize));
            let turn = gives_way.then(|| self.disk.loads.bulk_turn());
            self.disk.health.writing(now.len() as u64, || {
                if current.is_direct { direct::append(&current.file, now) } else { current.file.write_all(now) }
            })?;
            drop(turn);
            self.disk.health.hold(|held| held + now.len() as u64);
            self.claim.iter_mut().for_each(|claim| claim.spend(now.len() as u64));
            current.bytes_left -= now.len() as u64;
            if current.bytes_left > 0 {
                self.current = Some(current);
                if later.is_empty() {
                    return Ok(());
                }
            } else {
                self.finish(current)?;
            }
            bytes = later;
        }
        if bytes.is_empty() { Ok(()) } else { Err(io::Error::other("the bytes are more than their files'")) }
    }

    fn next_unfinished(&mut self) -> io::Result<Option<Unfinished>> {
        if self.current.is_some() {
            return Ok(self.current.take());
        }
        let Some(copy) = self.waiting.pop_front() else { return Ok(None) };
        let file = self.disk.health.writing(0, || fs::File::create_new(self.disk.path(copy.name)))?;
        self.disk.created.lock().push(copy.name);
        let is_large = self.priority == Priority::Bulk && copy.bytes >= LEAST_FILE_BYTES;
        let is_direct = is_large && direct::set_direct(&file, true).is_ok();
        Ok(Some(Unfinished { copy, file, is_direct, bytes_left: copy.bytes }))
    }

    fn finish(&mut self, Unfinished { copy, file, .. }: Unfinished) -> io::Result<()> {
        let sums = self.sums.finished.pop_front().expect("bytes are hashed before they are written");
        if sums.file_hash() != copy.hash {
            return Err(io::Error::other(format!("{} arrived with another hash", copy.name)));
        }
        self.disk.save_sums(&copy, &sums);
        // A fenced writer's copy may have been collected before its sums were there.
        self.disk.created.lock().push(copy.name);
        self.written.push(file);
        Ok(())
    }
}
