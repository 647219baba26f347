//! Holds whole files on disk until they are sent or read. They have no name, so none outlives its request or the process.

use super::Parts;
use crate::http::error::{ApiError, Result};
use admission::{Budget, Held};
use futures::{StreamExt, TryStreamExt, stream};
use parking_lot::Mutex;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;
use std::{fs::File, io, os::unix::fs::FileExt};
use store::Checksums;
use tokio::sync::mpsc;
use tokio::task::block_in_place;

/// The disk that one user's waiting files may take.
const SPOOL_BYTES: usize = 16 << 30;

/// How long a client may take to read a file, so that one that has stopped gives its room back.
const SENDING_TIME: Duration = Duration::from_secs(600);

const PART_BYTES: usize = 1 << 20;

pub struct Spool {
    dir: PathBuf,
    room: Budget,
}

/// A file that keeps its room until it is dropped.
pub struct Spooled {
    file: net::on_disk::OnDisk<File>,
    sums: Checksums,
    room: Mutex<Held>,
}

impl Spooled {
    pub fn length(&self) -> u64 {
        self.sums.length()
    }
}

/// Reads are checked, and only [`Spool::append`] writes.
impl FileExt for Spooled {
    fn read_at(&self, bytes: &mut [u8], offset: u64) -> io::Result<usize> {
        let read = self.sums.read(&self.file, offset, bytes.len())?;
        bytes[..read.len()].copy_from_slice(&read);
        Ok(read.len())
    }

    fn write_at(&self, _: &[u8], _: u64) -> io::Result<usize> {
        Err(io::ErrorKind::Unsupported.into())
    }
}

impl Spool {
    pub fn new(dir: PathBuf) -> Self {
        Self { dir, room: Budget::new("room for whole files", SPOOL_BYTES) }
    }

    /// An empty file, which is charged to the user that this task works for.
    pub fn create(&self) -> Result<Arc<Spooled>> {
        let file = block_in_place(|| tempfile::tempfile_in(&self.dir)).map_err(disk_failure)?;
        Ok(Arc::new(Spooled {
            file: net::on_disk::OnDisk::new(file),
            sums: Checksums::default(),
            room: self.room.account(&admission::current_user()).hold(0).into(),
        }))
    }

    /// The part can be read on return.
    pub fn append(&self, spooled: &Spooled, part: &[u8]) -> Result<()> {
        let length = spooled.length() as usize + part.len();
        let fits_alone = || length <= self.room.account(&admission::current_user()).limit();
        spooled.room.lock().try_grow_to(length).map_err(|busy| if fits_alone() { busy.into() } else { too_large() })?;
        let write = || spooled.file.write_all_at(part, spooled.length());
        block_in_place(|| store::Space::taking(&self.dir, part.len(), write)).map_err(disk_failure)?;
        spooled.sums.add(part);
        Ok(())
    }

    /// Reads `parts` to their end, and gives the same bytes again, with their number.
    pub(super) async fn hold(&self, mut parts: Parts) -> Result<(Parts, u64)> {
        let spooled = self.create()?;
        while let Some(part) = parts.try_next().await? {
            self.append(&spooled, &part)?;
        }
        let length = spooled.length();

        // In a task, because a reply's body is not polled while its client reads nothing.
        let (sender, mut receiver) = mpsc::channel(1);
        let sending = admission::spawn(tokio::time::timeout(SENDING_TIME, async move {
            for offset in (0..length).step_by(PART_BYTES) {
                let spooled = spooled.clone();
                let part = store::blocking(move || spooled.sums.read(&spooled.file, offset, PART_BYTES)).await?;
                if sender.send(part).await.is_err() {
                    break;
                }
            }
            Ok(())
        }));
        let failure = stream::once(sending.caught()).filter_map(async |ended| match ended {
            Ok(Ok(read)) => read.err().map(|error| Err(disk_failure(error))),
            Ok(Err(_)) => Some(Err(ApiError::limit(format!("the file was not read within {SENDING_TIME:?}")))),
            Err(panic) => Some(Err(query::QueryError::from(&panic).into())),
        });
        Ok((stream::poll_fn(move |context| receiver.poll_recv(context)).map(Ok).chain(failure).boxed(), length))
    }
}

fn disk_failure(error: io::Error) -> ApiError {
    ApiError::unavailable(format!("this node's disk cannot hold the file until it is whole: {error}"))
}

fn too_large() -> ApiError {
    ApiError::limit(format!(
        "a file that is not streamed may take {} GiB of a node's disk: ask for less, or stream over \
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
        let spool = Spool { dir: dir.path().into(), room: Budget::new("room", 10) };
        let parts = |count| stream::repeat_with(|| Ok(Bytes::from_static(b"abcd"))).take(count).boxed();
        assert_eq!(spool.hold(parts(3)).await.err().unwrap().code, "limit");
        let (held, length) = spool.hold(parts(2)).await.unwrap();
        assert_eq!((held.try_collect::<Vec<_>>().await.unwrap().concat(), length), (b"abcdabcd".to_vec(), 8));
        assert_eq!(std::fs::read_dir(dir.path()).unwrap().count(), 0);
    }

    #[tokio::test(flavor = "multi_thread")]
    async fn one_users_files_leave_room_for_anothers() {
        let (dir, users) = (tempfile::tempdir().unwrap(), Budget::new("memory", 1));
        let spool = Spool { dir: dir.path().into(), room: Budget::new("room", 16) };
        let write = |user, bytes: &[u8]| {
            users.account(user).enter(|| spool.create().and_then(|file| spool.append(&file, bytes).map(|()| file)))
        };
        let _all = write("ann", &[0; 16]).unwrap();
        assert_eq!(write("ann", &[0]).err().unwrap().code, "unavailable");
        assert_eq!(write("bob", &[0; 4]).unwrap().length(), 4);
    }

    #[tokio::test(flavor = "multi_thread")]
    async fn a_file_that_the_disk_damages_is_not_sent() {
        let dir = tempfile::tempdir().unwrap();
        let (spool, folder) = (Spool::new(dir.path().into()), dir.path().canonicalize().unwrap());
        let damage = async move {
            let open = std::fs::read_dir("/proc/self/fd").unwrap().map(|entry| entry.unwrap().path());
            for path in open.filter(|path| path.read_link().is_ok_and(|file| file.starts_with(&folder))) {
                File::options().write(true).open(path).unwrap().write_all_at(b"9", 0).unwrap();
            }
            Ok(Bytes::from_static(b" tokens"))
        };
        let parts = stream::iter([Ok(Bytes::from_static(b"100"))]).chain(stream::once(damage));
        let (held, _) = spool.hold(parts.boxed()).await.unwrap();
        assert_eq!(held.try_collect::<Vec<_>>().await.unwrap_err().code, "unavailable");
    }
}
