//! Storing a job's files and committing them, with the retries that every writer needs.

use crate::put::Placement;
use crate::{Priority, Store, StoreError};
use bytes::Bytes;
use futures::future::try_join_all;
use ledger::{File, Grant, LedgerError, Work};
use std::time::Duration;
use tokio::{sync::Semaphore, time::sleep};

/// Attempts at storing and at committing before finished work is thrown away. They outlast a node's time-out.
const ATTEMPTS: u32 = 6;
/// The pause after the first failed attempt. It doubles.
const FIRST_PAUSE: Duration = Duration::from_millis(100);

/// The most that one job has on its way. If all of a run's shards shared the disk and the link, each would seem to crawl.
const BYTES_AT_ONCE: usize = 128 << 20;

/// The files of one write.
pub struct NewFiles<'a> {
    grant: &'a Grant,
    named: Vec<(Placement, ledger::CopyName, Bytes)>,
}

impl NewFiles<'_> {
    pub fn add(&mut self, bytes: &Bytes) -> ledger::FileId {
        self.push(Placement::Near, bytes)
    }

    /// Adds a file that is written by [`Store::put_keyed`].
    pub fn add_keyed(&mut self, key: u64, bytes: &Bytes) -> ledger::FileId {
        self.push(Placement::Keyed(key), bytes)
    }

    /// Adds a file that is written by [`Store::put_interim`].
    pub fn add_interim(&mut self, bytes: &Bytes) -> ledger::FileId {
        self.push(Placement::Interim, bytes)
    }

    fn push(&mut self, placement: Placement, bytes: &Bytes) -> ledger::FileId {
        let name = self.grant.next_name();
        self.named.push((placement, name, bytes.clone()));
        name
    }
}

/// Why work was not committed. Its lease is to be given up, and the work is then anyone's.
#[derive(Debug, thiserror::Error)]
pub enum Unpublished {
    #[error(transparent)]
    Store(#[from] StoreError),
    #[error(transparent)]
    Ledger(#[from] LedgerError),
}

impl dyn Store {
    /// Stores the files that `name` adds, under new names at each attempt.
    pub async fn put_named<T>(
        &self,
        grant: &Grant,
        priority: Priority,
        name: impl Fn(&mut NewFiles<'_>) -> T,
    ) -> Result<(T, Vec<File>), StoreError> {
        let mut attempt = 0;
        loop {
            let mut files = NewFiles { grant, named: Vec::new() };
            let named = name(&mut files);
            if files.named.is_empty() {
                return Ok((named, Vec::new()));
            }
            let room = &Semaphore::new(BYTES_AT_ONCE);
            // Interim files are large, and each is a pack of its own.
            let puts = Vec::from_iter(files.named.chunk_by(|a, b| a.0 == b.0 && a.0 != Placement::Interim).map(
                |alike| async move {
                    let bytes = alike.iter().map(|(.., bytes)| bytes.len()).sum::<usize>();
                    let _room = room.acquire_many(bytes.min(BYTES_AT_ONCE) as u32).await;
                    let files = alike.iter().map(|(_, name, bytes)| (*name, bytes.clone())).collect();
                    match alike[0].0 {
                        Placement::Near => self.put(files, priority),
                        Placement::Keyed(key) => self.put_keyed(key, files),
                        Placement::Interim | Placement::Lone => self.put_interim(files),
                    }
                    .await
                },
            ));
            match try_join_all(puts).await {
                Ok(files) => return Ok((named, files.concat())),
                Err(error) if !pause(&mut attempt).await => return Err(error),
                Err(_) => {}
            }
        }
    }

    /// Stores the files that `work` adds, and commits it with those and `stored_before`. Returns them all, in that order.
    ///
    /// It never looks whether the lease still stands: only the ledger's answer to the commit can tell.
    pub async fn publish(
        &self,
        grant: &Grant,
        priority: Priority,
        stored_before: &[File],
        work: impl Fn(&mut NewFiles<'_>) -> Work,
    ) -> Result<Vec<File>, Unpublished> {
        let mut attempt = 0;
        loop {
            let (work, mut files) = self.put_named(grant, priority, &work).await?;
            tracing::debug!(lease = grant.lease().epoch.0, "stored");
            files.extend_from_slice(stored_before);
            let mut result = grant.commit(files.clone(), work.clone()).await;
            // Of two equal commits at most one lists its files, so one whose fate is unknown can be sent again.
            while matches!(result, Err(LedgerError::Unavailable(_))) && pause(&mut attempt).await {
                result = grant.commit(files.clone(), work.clone()).await;
            }
            tracing::debug!(lease = grant.lease().epoch.0, ?result, "committed");
            let needs_new_copies = matches!(&result, Err(LedgerError::Refused(refusal)) if refusal.needs_new_copies());
            if !needs_new_copies || !pause(&mut attempt).await {
                return Ok(result.map(|()| files)?);
            }
        }
    }
}

/// Waits before the next attempt, unless there is to be none.
async fn pause(attempt: &mut u32) -> bool {
    *attempt += 1;
    if *attempt < ATTEMPTS {
        sleep(FIRST_PAUSE * (1 << (*attempt - 1))).await;
    }
    *attempt < ATTEMPTS
}

#[cfg(test)]
mod tests {
    use super::*;
    use ledger::{CopyName, Ledger, LocalLedger, NodeInfo, Roles, Task};
    use std::{ops::Range, sync::Arc};
    use tokio::time::Instant;

    /// Takes a second for each write, and keeps nothing.
    struct Sink;

    #[async_trait::async_trait]
    impl Store for Sink {
        async fn put(&self, _: Vec<(CopyName, Bytes)>, _: Priority) -> Result<Vec<File>, StoreError> {
            sleep(Duration::from_secs(1)).await;
            Ok(Vec::new())
        }

        async fn read(&self, _: &File, _: Range<u64>) -> Result<Bytes, StoreError> {
            unreachable!("nothing is read")
        }
    }

    #[tokio::test(start_paused = true)]
    async fn large_shards_are_written_few_at_once_and_small_ones_together() {
        let info = NodeInfo { name: "a".into(), address: String::new(), zone: None, roles: Roles::ALL };
        let ledger: Arc<dyn Ledger> = LocalLedger::new(info);
        let grant = Grant::acquire(&ledger, Some(Task::Copy)).await.unwrap();
        for (bytes, rounds) in [(1000, 1), (BYTES_AT_ONCE / 4, 8), (BYTES_AT_ONCE + 1, 32)] {
            let (shard, began) = (Bytes::from(vec![0; bytes]), Instant::now());
            let add = |files: &mut NewFiles<'_>| (0..32).for_each(|key| _ = files.add_keyed(key, &shard));
            (&Sink as &dyn Store).put_named(&grant, Priority::Bulk, add).await.unwrap();
            assert_eq!(began.elapsed().as_secs(), rounds);
        }
    }
}
