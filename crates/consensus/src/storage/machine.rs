//! Raft's state machine: the ledger's state, and its snapshot on disk.

use crate::replica::{self, Replica};
use crate::storage::folder::{Folder, checked, seal};
use crate::storage::read_errors::failed_read;
use crate::storage::watchdog::Watchdog;
use crate::types::{AppliedState, Encoded, LogId, Membership, SnapshotMeta, Types, Vote};
use bytes::Bytes;
use futures::{Stream, TryStreamExt};
use ledger::{Generation, Revision, State, stored::Versioned};
use openraft::storage::{EntryResponder, RaftSnapshotBuilder, RaftStateMachine};
use openraft::type_config::alias::{SnapshotOf, StoredMembershipOf};
use openraft::{EntryPayload, StoredMembership};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use std::path::PathBuf;
use std::{fs, io, sync::Arc, time::Instant};
use tokio::task::spawn_blocking;

const FILE: &str = "snapshot";

/// A replay that is dropped ends within so many requests.
const REPLAYED_AT_ONCE: usize = 256;

pub type Snapshot = SnapshotOf<Types, Contents>;

/// A sealed `(SnapshotMeta, Versioned)`, the same on disk and on the wire.
pub enum Contents {
    /// In the file, which is read only when it can be sent. Raft asks for it again and again while a member is dead.
    Saved,
    /// With its state. Raft answers no heartbeat while it installs a snapshot, so that is decoded before.
    Received(Bytes, Box<Versioned>),
}

/// All of a generation's first snapshot but its state.
#[derive(Clone, Serialize, Deserialize)]
pub struct Outline {
    meta: SnapshotMeta,
    pub revision: Revision,
    pub bytes: usize,
    checksum: [u8; blake3::OUT_LEN],
}

impl Outline {
    /// The very snapshot that it outlines, if `requests` turn `state` into that one's.
    ///
    /// Equal lineages would not show that, since an entry that was never committed may share its ID with a refusal.
    pub fn rebuild(self, mut state: Versioned, requests: &[Encoded]) -> Option<Snapshot> {
        requests.iter().try_for_each(|request| state.apply(&request.0).map(drop)).ok()?;
        let sealed = seal(&(&self.meta, &state));
        let is_same = sealed.ends_with(&self.checksum);
        is_same.then(|| Snapshot { meta: self.meta, snapshot: Contents::Received(sealed.into(), state.into()) })
    }
}

/// The newest snapshot.
pub struct SnapshotFile {
    path: PathBuf,
    watchdog: Arc<Watchdog>,
    /// On a founder.
    first: Option<Outline>,
    meta: Mutex<SnapshotMeta>,
    /// One that could not be saved. Locked while the file is written.
    unsaved: Mutex<Option<(SnapshotMeta, Bytes)>>,
}

impl SnapshotFile {
    fn new(folder: &Folder, first: Option<Outline>) -> Self {
        let (path, watchdog) = (folder.data().join(FILE), folder.watchdog());
        Self { path, watchdog, first, meta: Mutex::default(), unsaved: Mutex::default() }
    }

    fn write(&self, sealed: &[u8]) -> io::Result<()> {
        self.watchdog.during(2, sealed.len(), || net::durable::write(&self.path, sealed))
    }

    pub fn meta(&self) -> SnapshotMeta {
        self.meta.lock().clone()
    }

    /// That of the newest snapshot, if this member has founded its generation with it.
    pub fn outline(&self) -> Option<Outline> {
        self.first.clone().filter(|first| first.meta == self.meta())
    }

    /// A snapshot that took long to build must not replace a newer one from the leader.
    fn save(&self, meta: &SnapshotMeta, sealed: &Bytes) -> io::Result<()> {
        let mut unsaved = self.unsaved.lock();
        if meta.last_log_id > self.meta().last_log_id {
            self.write(sealed).inspect_err(|_| *unsaved = Some((meta.clone(), sealed.clone())))?;
            *self.meta.lock() = meta.clone();
        }
        Ok(())
    }

    /// Tries again to save the snapshot that could not be saved, if there is one.
    pub async fn retry_save(self: Arc<Self>) -> io::Result<()> {
        let retry = move || {
            let unsaved = self.unsaved.lock().take();
            unsaved.map_or(Ok(()), |(meta, sealed)| self.save(&meta, &sealed))
        };
        spawn_blocking(retry).await?
    }

    pub fn read(&self) -> io::Result<Bytes> {
        fs::read(&self.path).map(Bytes::from).map_err(failed_read)
    }
}

/// A clone is pinned, and so serves to build a snapshot while the original moves on.
#[derive(Clone)]
pub struct Machine {
    applied: SnapshotMeta,
    state: Versioned,
    pub snapshot: Arc<SnapshotFile>,
    /// How far it has got, for those who confirm reads.
    pub shown: Arc<Mutex<AppliedState>>,
    pub replica: Arc<Replica>,
}

impl Machine {
    /// Loads the snapshot in `folder`, if there is one.
    pub fn open(folder: &Folder, replica: Arc<Replica>) -> io::Result<Self> {
        let snapshot = SnapshotFile::new(folder, None);
        let (applied, state) =
            if snapshot.path.try_exists()? { decode(&snapshot.read()?)? } else { Default::default() };
        Ok(Self::new(applied, state, snapshot, replica))
    }

    /// Writes the snapshot from which a generation starts. Its log begins after that, so every other member needs it.
    pub fn found(folder: &Folder, state: State, membership: Membership, replica: Arc<Replica>) -> io::Result<Self> {
        let last_log_id = Some(LogId::new(Vote::new(0, 0).leader_id, 1));
        let meta = SnapshotMeta { last_log_id, last_membership: StoredMembership::new(last_log_id, membership) };
        let (revision, state) = (state.revision, Versioned::from(state));
        let sealed = seal(&(&meta, &state));
        let checksum = *sealed.last_chunk().expect("it is sealed");
        let outline = Outline { meta: meta.clone(), revision, bytes: sealed.len(), checksum };
        let snapshot = SnapshotFile::new(folder, Some(outline));
        snapshot.write(&sealed)?;
        Ok(Self::new(meta, state, snapshot, replica))
    }

    fn new(applied: SnapshotMeta, state: Versioned, snapshot: SnapshotFile, replica: Arc<Replica>) -> Self {
        *snapshot.meta.lock() = applied.clone();
        let machine = Self { applied, state, snapshot: Arc::new(snapshot), shown: Arc::default(), replica };
        machine.show();
        machine
    }

    /// Offers its state to the node's replica.
    pub fn publish(&self) {
        self.state.current().inspect(|state| self.replica.publish(state, &[]));
    }

    /// Number 0 for an empty folder, or one of 0.4.0 or earlier.
    pub fn generation(&self) -> Generation {
        self.state.current().map(|state| state.record.generation).unwrap_or_default()
    }

    pub fn last_applied(&self) -> Option<LogId> {
        self.applied.last_log_id
    }

    /// The state that `requests` would lead to. Nothing sees it.
    pub fn after(&self, requests: Vec<Encoded>) -> impl Future<Output = io::Result<Versioned>> + use<> {
        let (mut state, unseen) = (self.state.clone(), Arc::new(Replica::new(false)));
        async move {
            for some in requests.chunks(REPLAYED_AT_ONCE) {
                replica::advance(&unseen, &mut state, some.to_vec()).await?;
            }
            Ok(state)
        }
    }

    fn show(&self) {
        let record = self.state.current().map(|state| &state.record);
        *self.shown.lock() = AppliedState {
            generation: self.generation(),
            entry: self.applied.last_log_id,
            membership: self.applied.last_membership.membership().clone(),
            revision: self.state.revision(),
            recorded: record.map(|record| record.head).unwrap_or_default(),
            recorded_voters: record.map(|record| record.voters.clone()).unwrap_or_default(),
        };
    }
}

impl RaftStateMachine<Types> for Machine {
    type SnapshotData = Contents;
    type SnapshotBuilder = Self;

    async fn applied_state(&mut self) -> io::Result<(Option<LogId>, StoredMembershipOf<Types>)> {
        Ok((self.applied.last_log_id, self.applied.last_membership.clone()))
    }

    async fn apply<S>(&mut self, mut entries: S) -> io::Result<()>
    where
        S: Stream<Item = io::Result<EntryResponder<Types>>> + Unpin + Send,
    {
        let (mut requests, mut responders) = (Vec::new(), Vec::new());
        while let Some((entry, responder)) = entries.try_next().await? {
            self.applied.last_log_id = Some(entry.log_id);
            responders.push((responder, matches!(entry.payload, EntryPayload::Normal(_))));
            match entry.payload {
                EntryPayload::Normal(request) => requests.push(request),
                EntryPayload::Membership(membership) => {
                    self.applied.last_membership = StoredMembership::new(Some(entry.log_id), membership);
                }
                EntryPayload::Blank => {}
            }
        }
        let mut results = replica::advance(&self.replica, &mut self.state, requests).await?.into_iter();
        self.show();
        for (responder, is_request) in responders {
            let result = if is_request { results.next() } else { None };
            if let Some(responder) = responder {
                responder.send(result.map(|result| (result, self.state.revision())));
            }
        }
        Ok(())
    }

    async fn get_snapshot_builder(&mut self) -> Self {
        self.clone()
    }

    async fn install_snapshot(&mut self, meta: &SnapshotMeta, contents: Contents) -> io::Result<()> {
        let Contents::Received(sealed, state) = contents else { unreachable!("only a leader's snapshot is installed") };
        let mut next = self.clone();
        (next.applied, next.state) = (meta.clone(), *state);
        let install = move || {
            next.snapshot.save(&next.applied, &sealed)?;
            next.publish();
            io::Result::Ok(next)
        };
        let replaced = std::mem::replace(self, spawn_blocking(install).await??);
        self.show();
        spawn_blocking(|| drop(replaced));
        Ok(())
    }

    async fn get_current_snapshot(&mut self) -> io::Result<Option<Snapshot>> {
        let meta = self.snapshot.meta();
        Ok(meta.last_log_id.map(|_| Snapshot { meta, snapshot: Contents::Saved }))
    }
}

impl RaftSnapshotBuilder<Types> for Machine {
    type SnapshotData = Contents;

    async fn build_snapshot(&mut self) -> io::Result<Snapshot> {
        let Self { applied, state, snapshot, .. } = self.clone();
        let build = move || {
            let started = Instant::now();
            let sealed = Bytes::from(seal(&(&applied, &state)));
            snapshot.save(&applied, &sealed)?;
            tracing::debug!(bytes = sealed.len(), took = ?started.elapsed(), "saved a snapshot of the ledger");
            Ok(Snapshot { meta: applied, snapshot: Contents::Saved })
        };
        spawn_blocking(build).await?
    }
}

fn decode(sealed: &[u8]) -> io::Result<(SnapshotMeta, Versioned)> {
    let (meta, state) = postcard::take_from_bytes(checked(sealed)?).map_err(io::Error::other)?;
    Ok((meta, Versioned::decode(state).map_err(io::Error::other)?))
}

/// Verifies a snapshot's bytes without decoding its state.
pub fn check_snapshot(sealed: Bytes) -> io::Result<Bytes> {
    checked(&sealed)?;
    Ok(sealed)
}

pub fn receive_snapshot(sealed: Bytes) -> io::Result<Snapshot> {
    let (meta, state) = decode(&sealed)?;
    Ok(Snapshot { meta, snapshot: Contents::Received(sealed, state.into()) })
}
