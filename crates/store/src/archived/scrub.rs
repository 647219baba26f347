//! Finding altered copies in the archive: slowly and always, at once after a failed read, and at full speed on demand.
//!
//! A damaged copy is only reported. Its file is then uploaded again, or made again like any that is lost.

use super::{Archived, Setback, until_setback};
use crate::disk::Stored;
use crate::node::Local;
use crate::placement::homes;
use crate::scrub::{SCRUB_BYTES_PER_MICROSECOND, SCRUB_REST, share};
use archive::Error;
use futures::{StreamExt, stream};
use ledger::{ArchiveReport, CopyName, File, FileId, NodeName, Nodes};
use parking_lot::Mutex;
use std::{collections::BTreeMap, sync::Arc, time::Duration};
use tokio::time::{Instant, sleep};

/// What even the smallest file counts as, since a bucket charges for each request.
const LEAST_BYTES: u64 = 16 << 20;
const LEAST_BYTES_IN_FOLDER: u64 = 1 << 20;

/// With a bucket, each rest is several times as long as all that came before it, up to a week.
const RESTS_PER_ROUND: u32 = 8;
const LONGEST_REST: Duration = Duration::from_secs(7 * 24 * 3600);

const DOUBT_INTERVAL: Duration = Duration::from_millis(500);
const DOUBTS_AT_ONCE: usize = 8;

/// A pack that cannot be read for so long, while other objects can, is given up.
const ROT_PATIENCE: Duration = Duration::from_secs(60);

/// One round of so many also reads damaged copies that are their files' last, since an operator may have put them back.
const ROUNDS_PER_RETRY: usize = 10;
const RETRIES_AT_ONCE: usize = 64;

/// The archive's copy of `file`, if it is for `node` to check.
pub(crate) fn checked_by(node: &NodeName, nodes: &Nodes, file: &File) -> Option<Stored> {
    let copy = Stored::named(file.archived?.pack, file);
    (homes(nodes, file.id.epoch).first()?.info.name == *node).then_some(copy)
}

pub(crate) async fn run(node: &Arc<Local>, archived: &Archived) {
    let least_bytes = if archived.is_bucket() { LEAST_BYTES } else { LEAST_BYTES_IN_FOLDER };
    // Each run of the process starts at another file, so that frequent restarts leave none out for ever.
    let mut draw = jobs::rendezvous_hash(node.ledger.vitals().incarnation().0, node.name()) as usize;
    let started = Instant::now();
    loop {
        sleep(archived.archive.rest(started.elapsed() * RESTS_PER_ROUND, SCRUB_REST..=LONGEST_REST)).await;
        let copies: Vec<_> = share(node.clone(), checked_by).map(|copy| (copy.file, copy.bytes)).collect().await;
        for &(file, bytes) in &copies[std::mem::take(&mut draw) % copies.len().max(1)..] {
            if node.ledger.view().files.get(file).is_some() {
                sleep(Duration::from_micros(bytes.max(least_bytes) / SCRUB_BYTES_PER_MICROSECOND)).await;
                archived.examine(file).await.ok();
            }
        }
    }
}

pub(super) async fn follow_doubts(archived: &Archived) {
    let mut retried = 0;
    for round in 1.. {
        sleep(DOUBT_INTERVAL).await;
        let mut files = std::mem::take(&mut *archived.doubted.lock());
        if round % ROUNDS_PER_RETRY == 0 {
            let lost = archived.ledger.view().inventory().lost;
            retried = if retried < lost.len() { retried } else { 0 };
            files.extend(lost.keys().skip(retried).take(RETRIES_AT_ONCE));
            retried += RETRIES_AT_ONCE;
        }
        let examine = async |file| drop(archived.examine(file).await);
        stream::iter(files).for_each_concurrent(DOUBTS_AT_ONCE, examine).await;
    }
}

/// The files that the archive has failed to serve at every try, each with its pack and the time of the first.
///
/// Only time tells rot from trouble that passes, so such a file is tried again and again before it is given up.
#[derive(Default)]
pub(super) struct Unreadable(Mutex<BTreeMap<FileId, (CopyName, Instant)>>);

impl Unreadable {
    /// Notes one more failure, and says whether its pack has been failing for too long.
    fn has_rotted(&self, file: FileId, pack: CopyName) -> bool {
        let mut files = self.0.lock();
        let since = files.values().filter(|it| it.0 == pack).map(|it| it.1).min().unwrap_or_else(Instant::now);
        files.insert(file, (pack, since));
        since.elapsed() >= ROT_PATIENCE
    }

    fn forget(&self, file: FileId) {
        self.0.lock().remove(&file);
    }
}

impl Archived {
    /// Those of `files` that it gives back whole, each with its pack, and why it went no further. None is begun after `time`.
    pub async fn read_back(&self, files: &[File], time: Duration) -> (Vec<(FileId, CopyName)>, Option<Setback>) {
        let copies = files.iter().filter_map(|file| Some((file.id, file.archived?.pack)));
        let began = Instant::now();
        let read =
            |copy @ (id, _)| async move { Ok((began.elapsed() < time && self.examine(id).await?).then_some(copy)) };
        let reads = Vec::from_iter(copies.map(read));
        until_setback(files, reads).await
    }

    /// Whether the archive's copy of a file is whole. The ledger knows it too when this returns. One that has none passes.
    pub async fn examine(&self, id: FileId) -> Result<bool, Setback> {
        let file = self.ledger.view().files.get(id).cloned();
        let Some(file @ File { archived: Some(copy), .. }) = file else {
            self.unreadable.forget(id);
            return Ok(true);
        };
        let read = match self.is_whole(&file, copy).await {
            Err(Error::Unreadable { .. }) if copy.is_damaged || self.unreadable.has_rotted(id, copy.pack) => Ok(false),
            Err(error @ Error::Unreadable { .. }) => {
                self.doubt(&file, &error);
                return Err(error.into());
            }
            read => read,
        };
        self.unreadable.forget(id);
        let is_whole = read?;
        if is_whole == copy.is_damaged {
            tracing::warn!(file = %id, pack = %copy.pack, is_whole, "reporting a copy in the archive");
            let report = if is_whole { ArchiveReport::Whole } else { ArchiveReport::Damaged };
            self.report(&[(id, copy.pack)], report).await?;
        }
        Ok(is_whole || self.ledger.view().files.get(id).is_none())
    }
}
