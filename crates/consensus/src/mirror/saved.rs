//! A mirror's state on its own disk, so that hundreds that start at once need only what they have missed.
//!
//! The file may be old, damaged, of another cluster, or of a log that an operator has discarded since. So nothing sees
//! it until it has been brought up to a confirmed revision, and then has the lineage of a member's own state.

use crate::client::Consensus;
use crate::messages::{Answer, Ask, READ_PATIENCE};
use crate::mirror::feed::CatchUp;
use crate::node::LocalNode;
use crate::replica::{self, Replica};
use crate::storage::folder::{checked, seal};
use futures::{Stream, StreamExt, stream::FuturesUnordered};
use ledger::{Revision, State, stored::Versioned};
use std::path::{Path, PathBuf};
use std::{fs, future::ready, io, ops::Range, sync::Arc, time::Duration};
use tokio::{task::spawn_blocking, time::sleep};

const FILE: &str = "mirror";

/// Requests between two saves. The number is drawn, so that the mirrors do not all save at once.
const SAVE_AFTER_REQUESTS: Range<u64> = 1000..2000;

/// The least time between two saves, however busy the ledger.
const SAVE_INTERVAL: Duration = Duration::from_secs(60);

/// How long one member may pause in sending what was missed, while all its other mirrors ask too.
const CATCH_UP_TIMEOUT: Duration = Duration::from_secs(3);

/// The head start that followers have over the leader, in being asked for what was missed.
const FOLLOWERS_FIRST: Duration = Duration::from_millis(200);

pub async fn load(dir: &Path) -> Option<Versioned> {
    let path = dir.join(FILE);
    match spawn_blocking(move || read(&path)).await.ok()? {
        Ok(saved) => Some(saved),
        Err(error) if error.kind() == io::ErrorKind::NotFound => None,
        Err(error) => {
            tracing::warn!(%error, "this node's copy of the ledger cannot be read, so it fetches a new one");
            None
        }
    }
}

/// Publishes a `saved` state if it can be brought up to date, and returns the revision that it had.
pub async fn resume(consensus: &Arc<Consensus>, saved: Versioned) -> Option<Revision> {
    let local = &consensus.local;
    // A client's read may need a view to look past, and there is none until this returns.
    let Answer::Read(applied) = consensus.ask_leader(Ask::Read, READ_PATIENCE).await else { return None };
    let call = CatchUp { seen: saved.revision(), confirmed: applied.revision };
    let mut resumed = None;
    let mut members = answering_members(consensus);
    while let Some(member) = members.next().await {
        let missed = local.peers.transfer(&member, &call, &[], &net::Transfer::default(), CATCH_UP_TIMEOUT).await;
        let Ok(Some((requests, lineage))) = missed else { continue };
        let mut state = saved.clone();
        replica::advance(&Arc::new(Replica::new(false)), &mut state, requests).await.ok()?;
        resumed = state.current().filter(|state| state.lineage == lineage).cloned();
        break;
    }
    resumed.as_ref().inspect(|state| local.replica.publish(state, &[]));
    tracing::info!(revision = call.seen.0, is_used = resumed.is_some(), "found a copy of the ledger");
    spawn_blocking(|| drop(saved));
    resumed.map(|_| call.seen)
}

/// The members, as they answer. After a restart of all only the founder has what was missed, and it usually leads. Asking
/// the others in turn would cost a time-out for each that is silent.
fn answering_members(consensus: &Arc<Consensus>) -> impl Stream<Item = String> + Unpin {
    let leader = consensus.local.leader.newest().map(|lead| lead.info.callee());
    let probe = |member: String| {
        let pause = if Some(&member) == leader.as_ref() { FOLLOWERS_FIRST } else { Duration::ZERO };
        async move {
            sleep(pause).await;
            // One that is still being sent the generation's first state has nothing to give.
            match consensus.ask_in_background(&member, Ask::Position).await {
                Ok(Some(Answer::Position(it))) if it.applied.generation == it.generation => Some(member),
                _ => None,
            }
        }
    };
    FuturesUnordered::from_iter(consensus.members_to_follow().into_iter().map(probe)).filter_map(ready)
}

/// Saves the state now and then. `saved` is the revision that `dir` has already.
pub async fn keep_saving(local: Arc<LocalNode>, dir: PathBuf, mut saved: Revision) {
    // After a restart of all, every node's is due at once, while cores and disks are needed to start.
    if saved > Revision(0) {
        sleep(rand::random_range(SAVE_INTERVAL / 4..SAVE_INTERVAL / 2)).await;
    }
    loop {
        let due = Revision(saved.0 + rand::random_range(SAVE_AFTER_REQUESTS));
        let (state, dir) = (State::clone(&*local.replica.reach(due).await), dir.clone());
        saved = state.revision;
        let write = move || {
            net::durable::create_dir(&dir)?;
            net::durable::write(&dir.join(FILE), &seal(&Versioned::from(state)))
        };
        if let Ok(Err(error)) = spawn_blocking(write).await {
            tracing::warn!(%error, "this node's copy of the ledger cannot be saved, so its next start may be slower");
        }
        sleep(SAVE_INTERVAL).await;
    }
}

fn read(path: &Path) -> io::Result<Versioned> {
    Versioned::decode(checked(&fs::read(path)?)?).map_err(io::Error::other)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_file_with_any_change_is_refused_before_it_is_decoded() {
        let (dir, sound) = (tempfile::tempdir().unwrap(), seal(&Versioned::from(State::default())));
        let reads =
            |bytes: &[u8]| fs::write(dir.path().join(FILE), bytes).map(|()| read(&dir.path().join(FILE)).is_ok());
        assert!(reads(&sound).unwrap());
        for at in 0..sound.len() {
            let (before, after) = (&sound[..at], &sound[at + 1..]);
            let endless = [before, &[0xff; 7], &[1], after].concat();
            for bytes in [before, after, &[before, &[sound[at] ^ 1], after].concat(), &endless] {
                assert!(!reads(bytes).unwrap(), "byte {at}");
            }
        }
    }
}
