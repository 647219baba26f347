//! Frames that wait to be read: the first few in the user's memory, and the rest in a spill file.

use super::Cluster;
use crate::QueryError;
use crate::memory::spilling::{DiskShare, Reader, Spill};
use bytes::Bytes;
use datafusion::execution::memory_pool::MemoryReservation;
use datafusion::execution::spill_file::{SpillFile, SpillWriter};
use futures::{StreamExt, stream, stream::BoxStream};
use parking_lot::Mutex;
use std::{io, sync::Arc};

/// A buffer keeps up to this fraction of a user's memory, and the next once the disk has no more room for it.
const HELD_SHARE: usize = 64;
const HELD_SHARE_WITHOUT_DISK: usize = 2;
/// Each running part has a buffer for its results, but a whole task has only one for an exchange.
const EXCHANGE_SHARE: usize = 16;
/// Frames are read, and sent, about this much at a time.
const READ_BYTES: usize = 512 << 10;

pub(super) struct OutputBuffer {
    frames: Vec<Frame>,
    memory: MemoryReservation,
    memory_bytes: usize,
    share: usize,
    /// `None` once a write has failed, and may have left the file with any length.
    disk: Option<DiskShare>,
    spilled: Option<Spilled>,
}

enum Frame {
    Held(Bytes),
    Spilled { start: u64, length: usize },
}

struct Spilled {
    writer: Mutex<Box<dyn SpillWriter>>,
    reader: Reader,
    end: u64,
    _file: Spill,
}

impl Spilled {
    fn create(disk: &DiskShare) -> io::Result<Self> {
        let file = disk.create("rows that wait")?;
        Ok(Self { writer: Mutex::new(file.open_writer()?), reader: file.open_reader()?, end: 0, _file: file })
    }
}

impl OutputBuffer {
    pub fn new(cluster: &Cluster) -> Self {
        let (memory_bytes, disk) = (cluster.node.memory_bytes, cluster.node.disk.share_of(&cluster.user));
        Self {
            frames: Vec::new(),
            memory: cluster.reservation(),
            memory_bytes,
            share: HELD_SHARE,
            disk: Some(disk),
            spilled: None,
        }
    }

    pub fn for_exchange(cluster: &Cluster) -> Self {
        let mut buffer = Self::new(cluster);
        buffer.share = EXCHANGE_SHARE;
        buffer
    }

    pub fn len(&self) -> usize {
        self.frames.len()
    }

    pub fn push(&mut self, frame: Bytes) -> Result<(), QueryError> {
        let share = if self.disk.is_some() { self.share } else { HELD_SHARE_WITHOUT_DISK };
        if self.memory.size() + frame.len() <= self.memory_bytes / share && self.memory.try_grow(frame.len()).is_ok() {
            self.frames.push(Frame::Held(frame));
            return Ok(());
        }
        let disk = self.disk.take().ok_or_else(QueryError::out_of_disk)?;
        match self.spill(&disk, &frame) {
            Ok(spilled) => self.frames.push(spilled),
            Err(error) => {
                tracing::warn!(%error, "a query's rows cannot be spilled");
                return self.push(frame);
            }
        }
        self.disk = Some(disk);
        Ok(())
    }

    fn spill(&mut self, disk: &DiskShare, frame: &[u8]) -> io::Result<Frame> {
        let spilled = match &mut self.spilled {
            Some(spilled) => spilled,
            none => none.insert(Spilled::create(disk)?),
        };
        spilled.writer.get_mut().write_all(frame)?;
        let start = spilled.end;
        spilled.end += frame.len() as u64;
        Ok(Frame::Spilled { start, length: frame.len() })
    }

    pub fn frame_bytes(&self, nth: usize) -> usize {
        match &self.frames[nth] {
            Frame::Held(frame) => frame.len(),
            Frame::Spilled { length, .. } => *length,
        }
    }

    /// These frames, one after another. It may wait for the disk.
    pub fn joined(&self, frames: &[usize]) -> Result<Bytes, QueryError> {
        let frame = |nth: usize| match self.frames[nth] {
            Frame::Held(ref frame) => Ok(frame.clone()),
            Frame::Spilled { start, length } => {
                let read = self.spilled.as_ref().expect("a frame was spilled").reader.read(start, length);
                read.map_err(|error| QueryError::Unavailable(format!("spilled rows cannot be read: {error}")))
            }
        };
        if let &[only] = frames {
            return frame(only);
        }
        let mut joined = Vec::with_capacity(frames.iter().map(|&nth| self.frame_bytes(nth)).sum());
        for &nth in frames {
            joined.extend_from_slice(&frame(nth)?);
        }
        Ok(joined.into())
    }

    /// These frames, several to an item.
    pub fn read(self: Arc<Self>, frames: impl Iterator<Item = usize>) -> BoxStream<'static, Result<Bytes, QueryError>> {
        let (mut groups, mut bytes) = (Vec::<Vec<usize>>::new(), READ_BYTES);
        for nth in frames {
            if bytes >= READ_BYTES {
                groups.push(Vec::new());
                bytes = 0;
            }
            bytes += self.frame_bytes(nth);
            groups.last_mut().expect("a group was begun").push(nth);
        }
        let read = move |group: Vec<usize>| {
            let buffer = self.clone();
            async move {
                match buffer.spilled {
                    Some(_) => store::blocking(move || buffer.joined(&group)).await,
                    None => buffer.joined(&group),
                }
            }
        };
        stream::iter(groups).then(read).boxed()
    }

    pub fn read_all(self) -> BoxStream<'static, Result<Bytes, QueryError>> {
        let frames = 0..self.len();
        Arc::new(self).read(frames)
    }
}

impl Drop for OutputBuffer {
    /// Deleting a large file takes long enough to hold up the node's other calls.
    fn drop(&mut self) {
        if let (Some(spilled), Ok(runtime)) = (self.spilled.take(), tokio::runtime::Handle::try_current()) {
            runtime.spawn_blocking(move || drop(spilled));
        }
    }
}
