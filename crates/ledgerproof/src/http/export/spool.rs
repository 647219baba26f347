//! Holds whole files on disk until they are sent or read. They have no name, so none outlives its request or the process.

use super::Parts;
use crate::http::error::{ApiError, Result};
use bytes::BytesMut;
use futures::{StreamExt, TryStreamExt, stream};
use std::os::unix::fs::FileExt;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;
use tokio::fs::File;
use tokio::io::AsyncReadExt;
use tokio::sync::{OwnedSemaphorePermit, Semaphore, mpsc};
use tokio::task::block_in_place;

/// The disk that all of a node's waiting files may take.
const SPOOL_BYTES: usize = 16 << 30;

/// How long a client may take to read a file, so that one that has stopped gives its room back.
const SENDING_TIME: Duration = Duration::from_secs(600);

const PART_BYTES: usize = 1 << 20;

pub struct Spool {
    dir: PathBuf,
    /// One permit for each free byte.
    room: Arc<Semaphore>,
}

/// A file that keeps its room until it is dropped.
pub struct Spooled {
    pub file: std::fs::File,
    pub length: u64,
    room: Vec<OwnedSemaphorePermit>,
}

impl Spool {
    pub fn new(dir: PathBuf) -> Self {
        Self { dir, room: Arc::new(Semaphore::new(SPOOL_BYTES)) }
    }

    /// An empty file.
    pub fn create(&self) -> Result<Spooled> {
        let file = block_in_place(|| tempfile::tempfile_in(&self.dir)).map_err(disk_failure)?;
        Ok(Spooled { file, length: 0, room: Vec::new() })
    }

    /// The part can be read on return. The file's own position stays at its start.
    pub fn append(&self, spooled: &mut Spooled, part: &[u8]) -> Result<()> {
        let taken = u32::try_from(part.len()).ok().map(|bytes| self.room.clone().try_acquire_many_owned(bytes));
        spooled.room.push(taken.and_then(|taken| taken.ok()).ok_or_else(too_large)?);
        let write = || match store::room_on_disk(&self.dir)? < part.len() as u64 {
            true => Err(std::io::ErrorKind::StorageFull.into()),
            false => spooled.file.write_all_at(part, spooled.length),
        };
        block_in_place(write).map_err(disk_failure)?;
        spooled.length += part.len() as u64;
        Ok(())
    }

    /// Reads `parts` to their end, and gives the same bytes again, with their number.
    pub(super) async fn hold(&self, mut parts: Parts) -> Result<(Parts, u64)> {
        let mut spooled = self.create()?;
        while let Some(part) = parts.try_next().await? {
            self.append(&mut spooled, &part)?;
        }
        let Spooled { file, length, room } = spooled;
        let mut file = File::from_std(file);

        // In a task, because a reply's body is not polled while its client reads nothing.
        let (sender, mut receiver) = mpsc::channel(1);
        let sending = tokio::spawn(tokio::time::timeout(SENDING_TIME, async move {
            let _room = room;
            loop {
                let mut part = BytesMut::with_capacity(PART_BYTES);
                if file.read_buf(&mut part).await? == 0 || sender.send(part.freeze()).await.is_err() {
                    return Ok::<_, std::io::Error>(());
                }
            }
        }));
        let failure = stream::once(sending).filter_map(async |ended| match ended {
            Ok(Ok(read)) => read.err().map(|error| Err(disk_failure(error))),
            Ok(Err(_)) => Some(Err(ApiError::limit(format!("the file was not read within {SENDING_TIME:?}")))),
            Err(panic) => Some(Err(ApiError::unavailable(panic))),
        });
        Ok((stream::poll_fn(move |context| receiver.poll_recv(context)).map(Ok).chain(failure).boxed(), length))
    }
}

fn disk_failure(error: std::io::Error) -> ApiError {
    ApiError::unavailable(format!("this node's disk cannot hold the file until it is whole: {error}"))
}

fn too_large() -> ApiError {
    ApiError::limit(format!(
        "files that are not streamed may take {} GiB of a node's disk together: ask for less, or stream over \
         HTTP/1.1 (in nginx, `proxy_http_version 1.1`)",
        SPOOL_BYTES >> 30
    ))
}

#[cfg(test)]
mod tests {
    use super::*;
    use bytes::Bytes;

    #[tokio::test(flavor = "multi_thread")]
    async fn a_file_past_the_room_is_refused_and_gives_back_what_it_took() {
        let dir = tempfile::tempdir().unwrap();
        let spool = Spool { dir: dir.path().into(), room: Arc::new(Semaphore::new(10)) };
        let parts = |count| stream::repeat_with(|| Ok(Bytes::from_static(b"abcd"))).take(count).boxed();
        assert_eq!(spool.hold(parts(3)).await.err().unwrap().code, "limit");
        let (held, length) = spool.hold(parts(2)).await.unwrap();
        assert_eq!((held.try_collect::<Vec<_>>().await.unwrap().concat(), length), (b"abcdabcd".to_vec(), 8));
        assert_eq!(std::fs::read_dir(dir.path()).unwrap().count(), 0);
    }
}
