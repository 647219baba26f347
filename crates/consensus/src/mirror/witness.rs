//! What a mirror remembers of the record, also across its restarts.
//!
//! If the archive and every member have gone back together, only a mirror can tell. So it takes the state of another
//! generation only if the record still has the last entry that it knew of, and otherwise raises a conflict.

use crate::halt::Halt;
use crate::node::LocalNode;
use crate::rule::Head;
use crate::storage::folder::{seal, unseal};
use ledger::{Generation, Mark};
use serde::{Deserialize, Serialize};
use std::path::{Path, PathBuf};
use std::{fs, io, os::unix::fs::FileExt, sync::Arc, time::Duration};
use tokio::task::spawn_blocking;
use tokio::time::{sleep, timeout};

const FILE: &str = "remembered";

/// A mirror's reads wait for the check, and must not wait for a slow archive. It is then made up for later.
const CHECK_PATIENCE: Duration = Duration::from_secs(1);

const NOTE_INTERVAL: Duration = Duration::from_millis(100);
const RECHECK_INTERVAL: Duration = Duration::from_secs(1);

/// The last entry that a node knows to be in the record, and the generation that told it so.
#[derive(Clone, Copy, Default, PartialEq, Serialize, Deserialize)]
pub struct Remembered(Generation, Mark);

impl LocalNode {
    pub fn viewed(&self) -> Remembered {
        let record = &self.replica.view().record;
        Remembered(record.generation, record.head)
    }

    /// Whether the leader's state may replace what this node remembers.
    pub async fn may_forget(&self, remembered @ Remembered(own, _): Remembered) -> bool {
        match self.leader.current() {
            _ if own.number == 0 => true,
            None => false,
            Some(lead) if lead.generation == own => true,
            Some(_) => {
                let checked = timeout(CHECK_PATIENCE, self.is_in_record(remembered)).await;
                checked.ok().and_then(Result::ok).unwrap_or_else(|| self.alarm.check().is_ok())
            }
        }
    }

    /// Also true if an operator has given it up. It raises a conflict if the ledger has gone on without it.
    async fn is_in_record(&self, Remembered(generation, mark): Remembered) -> archive::Result<bool> {
        let (_, reading) = self.read_record(mark).await?;
        let is_overruled = reading.head.as_ref().is_some_and(|head| generation.number < head.overrules);
        let is_short = mark.number > reading.last;
        let is_led = |head: &Head| self.leader.current().is_some_and(|it| it.generation == head.generation);
        let has_gone_on = reading.head.as_ref().is_some_and(|head| head.generation != generation && is_led(head));
        if !is_overruled && (reading.contradicts || (is_short && has_gone_on)) {
            self.alarm.raise(Halt::Conflict { node: self.node.name.clone(), entry: mark.number });
        }
        Ok(is_overruled || !(is_short || reading.contradicts))
    }
}

/// Returns once the node may take the ledger's state, and keeps its note in `dir` current from then on.
pub async fn start(local: &Arc<LocalNode>, dir: &Path) {
    let (path, cluster) = (dir.join(FILE), local.cluster.clone());
    let noted = spawn_blocking(move || read(&path, &cluster)).await.ok().flatten().unwrap_or_default();
    while !local.may_forget(noted).await {
        sleep(NOTE_INTERVAL).await;
    }
    tokio::spawn(net::supervisor::vital("noting the record's end", keep_noting(local.clone(), dir.into(), noted)));
}

async fn keep_noting(local: Arc<LocalNode>, dir: PathBuf, mut noted: Remembered) {
    loop {
        sleep(NOTE_INTERVAL).await;
        let viewed = local.viewed();
        if viewed == noted || viewed.0.number == 0 {
            continue;
        }
        if noted.0.number > 0 && noted.0 != viewed.0 && local.is_in_record(noted).await != Ok(true) {
            sleep(RECHECK_INTERVAL).await;
            continue;
        }
        noted = viewed;
        let (dir, sealed) = (dir.clone(), seal(&(&local.cluster, noted)));
        if let Ok(Err(error)) = spawn_blocking(move || write(&dir, &sealed)).await {
            tracing::debug!(%error, "cannot note the record's end");
        }
    }
}

/// A file that is absent, damaged or of another cluster says nothing.
fn read(path: &Path, cluster: &str) -> Option<Remembered> {
    let (writer, noted): (String, _) = unseal(&fs::read(path).ok()?).ok()?;
    (writer == cluster).then_some(noted)
}

/// It is not synced, which would delay the tip's syncs. Any whole note that a power cut leaves is true.
fn write(dir: &Path, sealed: &[u8]) -> io::Result<()> {
    if !dir.exists() {
        net::durable::create_dir(dir)?;
    }
    let file = fs::File::options().write(true).create(true).truncate(false).open(dir.join(FILE))?;
    file.write_all_at(sealed, 0).and_then(|()| file.set_len(sealed.len() as u64))
}
