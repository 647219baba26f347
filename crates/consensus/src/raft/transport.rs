//! Raft's messages between members. Each names one member of one generation, and any other refuses it.
//!
//! A member whose disk hangs sends none and takes none.

use crate::messages::{BASE_TIMEOUT, timeout_for};
use crate::node::{LocalMember, LocalNode, Raft};
use crate::storage::machine::{Contents, Outline, Snapshot, check_snapshot, receive_snapshot};
use crate::types::{Ballot, Encoded, LogId, MemberId, MemberInfo, Types, Vote};
use bytes::Bytes;
use ledger::{Generation, Revision};
use openraft::errors::{RPCError, ReplicationClosed, StreamingError, Unreachable};
use openraft::network::{RPCOption, RaftNetworkFactory, v2::RaftNetworkV2};
use openraft::raft::{
    AppendEntriesRequest, AppendError, AppendResult, ConflictHint, SnapshotResponse, TransferLeaderRequest,
    TransferLeaderResponse, VoteRequest, VoteResponse,
};
use serde::{Deserialize, Serialize, de::DeserializeOwned};
use std::sync::{Arc, Weak};
use std::time::Duration;
use tokio::{task::spawn_blocking, time::Instant};

/// The longest wait for a member that shows that it is at work. One whose disk hangs says so much sooner.
const SYNC_TIMEOUT: Duration = Duration::from_mins(2);

/// How long a member may be silent that is asked for its vote. Nothing else waits on that call.
const VOTE_SILENCE: Duration = Duration::from_secs(10);

/// Sending entries of this size may keep a leader from answering promptly.
const LARGE_BYTES: usize = 256 << 10;

/// A follower whose sync has taken longer than this is falling behind.
const MAX_STALL: Duration = Duration::from_millis(200);

#[derive(Serialize, Deserialize)]
pub struct Envelope<M> {
    pub to: MemberId,
    pub generation: Generation,
    pub message: M,
}

#[derive(Debug, Serialize, Deserialize, thiserror::Error)]
#[error("that member is not running there")]
pub struct Absent;

pub trait Message: Serialize + DeserializeOwned + Send + Sync + 'static {
    const NAME: &'static str;
    type Reply: Serialize + DeserializeOwned + Send + 'static;

    fn deliver(
        self,
        to: &LocalMember,
        raft: &Raft,
        body: net::Upload,
    ) -> impl Future<Output = Result<Self::Reply, Absent>> + Send;
}

impl<M: Message> net::Call for Envelope<M> {
    const NAME: &'static str = M::NAME;
    type Reply = Result<M::Reply, Absent>;
}

#[derive(Serialize, Deserialize)]
pub struct Rejection(#[serde(with = "AppendErrorFields")] AppendError<Types>);

#[derive(Serialize, Deserialize)]
#[serde(remote = "AppendError<Types>")]
enum AppendErrorFields {
    Conflict {
        log_id: LogId,
        #[serde(skip)]
        hint: Option<ConflictHint<Types>>,
    },
    HigherVote(Vote),
}

impl Message for AppendEntriesRequest<Types> {
    const NAME: &'static str = "raft.append";
    type Reply = Result<Option<LogId>, Rejection>;

    async fn deliver(self, to: &LocalMember, raft: &Raft, _: net::Upload) -> Result<Self::Reply, Absent> {
        if let bytes @ LARGE_BYTES.. = self.entries.iter().map(crate::storage::log::size).sum() {
            to.doubts.lock().excused_until = Some(Instant::now() + timeout_for(bytes));
        }
        let result = raft.append_entries(self).await.or(Err(Absent))?;
        // Heartbeats go on while a disk hangs, but entries do not.
        if to.log.disk().stall() < MAX_STALL {
            to.note_contact();
        }
        Ok(result.map_err(Rejection))
    }
}

#[derive(Serialize, Deserialize)]
struct Poll {
    request: VoteRequest<Types>,
    is_pre_vote: bool,
}

impl Message for Poll {
    const NAME: &'static str = "raft.vote";
    type Reply = VoteResponse<Types>;

    async fn deliver(self, _: &LocalMember, raft: &Raft, _: net::Upload) -> Result<Self::Reply, Absent> {
        let reply = if self.is_pre_vote { raft.pre_vote(self.request).await } else { raft.vote(self.request).await };
        reply.or(Err(Absent))
    }
}

impl Message for TransferLeaderRequest<Types> {
    const NAME: &'static str = "raft.transfer";
    type Reply = TransferLeaderResponse<Types>;

    async fn deliver(self, _: &LocalMember, raft: &Raft, _: net::Upload) -> Result<Self::Reply, Absent> {
        raft.handle_transfer_leader(self).await.or(Err(Absent))
    }
}

/// Asks whether a member runs, before a snapshot is read for it.
#[derive(Serialize, Deserialize)]
struct Probe;

impl Message for Probe {
    const NAME: &'static str = "raft.probe";
    /// The revision of its head start.
    type Reply = Option<Revision>;

    async fn deliver(self, to: &LocalMember, _: &Raft, _: net::Upload) -> Result<Self::Reply, Absent> {
        Ok(to.head_start.lock().as_ref().map(|head_start| head_start.revision))
    }
}

/// Asks which leader a voter suspects, and where its log ends.
#[derive(Serialize, Deserialize)]
pub struct AskOpinion;

#[derive(Serialize, Deserialize)]
pub struct Opinion {
    pub suspects: Option<Ballot>,
    pub last: Option<LogId>,
}

impl Message for AskOpinion {
    const NAME: &'static str = "raft.opinion";
    type Reply = Opinion;

    async fn deliver(self, to: &LocalMember, _: &Raft, _: net::Upload) -> Result<Opinion, Absent> {
        let suspects = to.doubts.lock().suspected;
        Ok(Opinion { suspects, last: to.log.last() })
    }
}

/// The snapshot follows as an upload.
#[derive(Serialize, Deserialize)]
struct Install {
    vote: Vote,
}

impl Message for Install {
    const NAME: &'static str = "raft.snapshot";
    type Reply = SnapshotResponse<Types>;

    async fn deliver(self, to: &LocalMember, raft: &Raft, mut body: net::Upload) -> Result<Self::Reply, Absent> {
        let head_start = to.head_start.lock().take();
        spawn_blocking(|| drop(head_start));
        let bytes = body.fill(Vec::new(), body.bytes_left() as usize).await.or(Err(Absent))?;
        let received = spawn_blocking(move || receive_snapshot(bytes.into())).await;
        let Ok(Ok(snapshot)) = received else { return Err(Absent) };
        raft.install_full_snapshot(self.vote, snapshot).await.or(Err(Absent))
    }
}

/// Has a member make the generation's first snapshot from its head start and these requests.
#[derive(Serialize, Deserialize)]
struct Rebuild {
    vote: Vote,
    outline: Outline,
    requests: Vec<Encoded>,
}

impl Message for Rebuild {
    const NAME: &'static str = "raft.rebuild";
    /// Nothing if they lead to another state, as they do from a log that has parted from the founder's.
    type Reply = Option<SnapshotResponse<Types>>;

    async fn deliver(self, to: &LocalMember, raft: &Raft, _: net::Upload) -> Result<Self::Reply, Absent> {
        let (Self { vote, outline, requests }, head_start) = (self, to.head_start.lock().clone());
        let Some(head_start) = head_start else { return Ok(None) };
        let Ok(state) = head_start.state().await else { return Ok(None) };
        let (first, bridge) = (outline.revision, [&head_start.requests[..], &requests].concat());
        let Ok(Some(snapshot)) = spawn_blocking(move || outline.rebuild(state, &requests)).await else {
            return Ok(None);
        };
        let after = Revision(head_start.revision.0.saturating_sub(head_start.requests.len() as u64));
        to.replica.bridge((after, bridge), first);
        let response = raft.install_full_snapshot(vote, snapshot).await.or(Err(Absent))?;
        to.head_start.lock().take();
        Ok(Some(response))
    }
}

pub fn serve(local: &Arc<LocalNode>, routes: &mut net::Routes) {
    route::<AppendEntriesRequest<Types>>(local.clone(), routes);
    route::<Poll>(local.clone(), routes);
    route::<TransferLeaderRequest<Types>>(local.clone(), routes);
    route::<AskOpinion>(local.clone(), routes);
    route::<Probe>(local.clone(), routes);
    route::<Rebuild>(local.clone(), routes);
    route::<Install>(local.clone(), routes);
}

fn route<M: Message>(local: Arc<LocalNode>, routes: &mut net::Routes) {
    routes.handle_upload(move |envelope: Envelope<M>, body| {
        let to = local.member().filter(|to| (to.id, to.generation) == (envelope.to, envelope.generation));
        async move {
            let to = to.ok_or(Absent)?;
            let raft = to.raft.get().ok_or(Absent)?;
            tokio::select! {
                biased;
                () = to.log.disk().watchdog().until_hung() => Err(Absent),
                reply = envelope.message.deliver(&to, raft, body) => reply,
            }
        }
    });
}

/// Makes a [`Link`] for each member that Raft talks to.
#[derive(Clone)]
pub struct Network {
    pub from: Weak<LocalMember>,
    pub peers: net::Peers,
}

pub struct Link {
    network: Network,
    to: MemberId,
    listed: MemberInfo,
}

impl RaftNetworkFactory<Types> for Network {
    type Network = Link;

    async fn new_client(&mut self, to: MemberId, info: &MemberInfo) -> Link {
        Link { network: self.clone(), to, listed: info.clone() }
    }
}

impl Link {
    fn from(&self) -> Result<Arc<LocalMember>, Unreachable<Types>> {
        let from = self.network.from.upgrade().filter(|from| !from.log.disk().watchdog().is_hung());
        from.ok_or_else(|| Unreachable::new(&Absent))
    }

    /// Tells the leader how the sending of entries or of a snapshot has ended.
    fn note_sent<T>(&self, reply: Result<T, Unreachable<Types>>) -> Result<T, Unreachable<Types>> {
        if let Some(leading) = self.from()?.leader_state.lock().as_mut() {
            leading.progress.note_sent(self.to, reply.is_ok(), Instant::now());
        }
        reply
    }

    /// Sends the newest snapshot, which may be newer than Raft asked for.
    async fn send_snapshot(&self, vote: Vote) -> Result<SnapshotResponse<Types>, Unreachable<Types>> {
        let from = self.from()?;
        if let Some((seen, outline)) = self.send(Probe).await?.zip(from.snapshot.outline())
            && let Some(requests) = from.replica.bridged(seen, outline.revision)
        {
            let patience = timeout_for(outline.bytes);
            if let Some(response) = self.send_for_sync(Rebuild { vote, outline, requests }, &[], patience).await? {
                return Ok(response);
            }
        }
        let file = from.snapshot.clone();
        let read = spawn_blocking(move || file.read().and_then(check_snapshot));
        match read.await.unwrap_or_else(|cancelled| Err(cancelled.into())) {
            Ok(sealed) => {
                tracing::info!(to = %self.listed.name, bytes = sealed.len(), "sending the ledger's whole state");
                self.send_for_sync(Install { vote }, std::slice::from_ref(&sealed), timeout_for(sealed.len())).await
            }
            Err(error) => {
                tracing::warn!(%error, "the ledger's snapshot cannot be read, so a new one is made");
                if let Some(raft) = from.raft.get() {
                    raft.trigger().snapshot().await.ok();
                }
                Err(Unreachable::new(&error))
            }
        }
    }

    /// For a short message that needs no disk.
    async fn send<M: Message>(&self, message: M) -> Result<M::Reply, Unreachable<Types>> {
        self.transfer(message, &[], &net::Transfer::default(), BASE_TIMEOUT + self.from()?.slack()).await
    }

    /// It waits past `patience` for a member that shows that it is at work. Entries that were sent again would have
    /// newer ones with them, and so wait for another sync: on slow disks, none would ever be committed.
    async fn send_for_sync<M: Message>(
        &self,
        message: M,
        body: &[Bytes],
        patience: Duration,
    ) -> Result<M::Reply, Unreachable<Types>> {
        let (transfer, patience) = (net::Transfer::default(), patience + self.from()?.slack());
        let mut reply = std::pin::pin!(self.transfer(message, body, &transfer, patience + SYNC_TIMEOUT));
        loop {
            let left = patience.saturating_sub(transfer.pulse.silence());
            match transfer.progress.unless_stalled(left, &mut reply).await {
                Some(reply) => return reply,
                None if transfer.pulse.silence() < patience => {}
                None => return Err(Unreachable::new(&std::io::Error::other("it fell silent"))),
            }
        }
    }

    async fn transfer<M: Message>(
        &self,
        message: M,
        body: &[Bytes],
        transfer: &net::Transfer,
        patience: Duration,
    ) -> Result<M::Reply, Unreachable<Types>> {
        let envelope = Envelope { to: self.to, generation: self.from()?.generation, message };
        let reply = self.network.peers.transfer(&self.listed.callee(), &envelope, body, transfer, patience).await;
        reply.map_err(|error| Unreachable::new(&error))?.map_err(|absent| Unreachable::new(&absent))
    }
}

type Sent<T> = Result<T, RPCError<Types>>;

impl RaftNetworkV2<Types> for Link {
    type SnapshotData = Contents;

    async fn append_entries(
        &mut self,
        request: AppendEntriesRequest<Types>,
        _: RPCOption,
    ) -> Sent<AppendResult<Types>> {
        let patience = timeout_for(request.entries.iter().map(crate::storage::log::size).sum());
        let reply = match request.entries.is_empty() {
            true => self.send(request).await,
            false => self.note_sent(self.send_for_sync(request, &[], patience).await),
        };
        Ok(reply?.map_err(|Rejection(error)| error))
    }

    async fn vote(&mut self, request: VoteRequest<Types>, _: RPCOption) -> Sent<VoteResponse<Types>> {
        Ok(self.send_for_sync(Poll { request, is_pre_vote: false }, &[], VOTE_SILENCE).await?)
    }

    async fn pre_vote(&mut self, request: VoteRequest<Types>, _: RPCOption) -> Sent<VoteResponse<Types>> {
        if !self.from()?.may_campaign() {
            return Err(Unreachable::new(&std::io::Error::other("it does not stand for election yet")).into());
        }
        Ok(self.send(Poll { request, is_pre_vote: true }).await?)
    }

    async fn transfer_leader(
        &mut self,
        request: TransferLeaderRequest<Types>,
        _: RPCOption,
    ) -> Sent<TransferLeaderResponse<Types>> {
        Ok(self.send(request).await?)
    }

    async fn full_snapshot(
        &mut self,
        vote: Vote,
        _: Snapshot,
        cancel: impl Future<Output = ReplicationClosed> + Send + 'static,
        _: RPCOption,
    ) -> Result<SnapshotResponse<Types>, StreamingError<Types>> {
        tokio::select! {
            reply = self.send_snapshot(vote) => Ok(self.note_sent(reply)?),
            closed = cancel => Err(closed.into()),
        }
    }
}
