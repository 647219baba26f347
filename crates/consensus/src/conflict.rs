//! Two nodes that know different entries to be committed: how the cluster stops, and how an operator starts it again.
//!
//! It takes several disks that went back in time, and a member with the lost entries that came too late for the restart
//! rule. Clients may have been told of both logs, so neither is overwritten. A node that finds a conflict, or is told
//! of one, stops for good and gives it as its reply to every other node. A member also notes it in its folder.

use crate::folder::{Folder, StartError, trust_copy};
use crate::local::{LocalMember, LocalNode};
use crate::types::{Entry, LogId, MemberInfo, Membership, Vote};
use crate::{leader, log::Log, machine::Machine, recovery, replica::Replica, restart};
use ledger::{Command, NodeInfo, NodeName, View};
use openraft::{EntryPayload, storage::RaftLogStorageExt};
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;
use std::path::{Path, PathBuf};
use std::{io, sync::Arc};
use tokio::sync::SetOnce;

/// Each choice of an operator begins an era, which is the top ten bits of a term. Starts skip terms far more slowly.
const TERMS_PER_ERA: u64 = 1 << 54;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, thiserror::Error)]
#[error(
    "{} and {} disagree on what the ledger committed by entry {index}, so disks have gone back in time. Nothing is \
    answered or certified: stop every node, and see `ledgerproof resolve-conflict --help`",
    nodes[0],
    nodes[1]
)]
pub struct Conflict {
    pub nodes: [NodeName; 2],
    pub index: u64,
    /// The highest term that its finder knew on either side. The ledger that is kept must overrule that too.
    pub term: u64,
}

/// The first conflict that this node has found or been told of.
#[derive(Clone, Default)]
pub struct Alarm {
    conflict: Arc<SetOnce<Conflict>>,
    published: Arc<SetOnce<()>>,
}

impl Alarm {
    pub fn raise(&self, conflict: Conflict) -> Conflict {
        if self.conflict.set(conflict.clone()).is_ok() {
            tracing::error!(%conflict, "the ledger has stopped");
        }
        conflict
    }

    pub fn check(&self) -> Result<(), Conflict> {
        self.conflict.get().cloned().map_or(Ok(()), Err)
    }

    pub async fn raised(&self) -> &Conflict {
        self.conflict.wait().await
    }

    /// Lets clients be told why the node has stopped. An operator who is told stops the process, so a member first notes
    /// the conflict in its folder, or tries to.
    pub fn publish(&self) {
        self.published.set(()).ok();
    }

    pub fn published(&self) -> Option<&Conflict> {
        self.published.get().and(self.conflict.get())
    }

    pub async fn until_published(&self) {
        tokio::join!(self.raised(), self.published.wait());
    }
}

impl LocalMember {
    /// Raises the alarm if `other` knows an entry to be committed that cannot be in this member's log.
    pub fn compare(&self, other: &NodeName, committed: &[LogId]) -> Result<(), Conflict> {
        self.log.first_contradiction(committed).map_or(Ok(()), |id| Err(self.conflict_with(other.clone(), id)))
    }

    /// Whether an operator has chosen this member's log since `id` was written, and so given up every other.
    pub fn has_overruled(&self, id: &LogId) -> bool {
        id.leader_id.term / TERMS_PER_ERA < self.log.header().vote.leader_id.term / TERMS_PER_ERA
    }

    pub fn conflict_with(&self, other: NodeName, at: LogId) -> Conflict {
        let (own, heard) = (self.log.header(), self.heard().map_or(at, |heard| heard.committed.max(at)));
        let term = own.vote.leader_id.term.max(heard.leader_id.term);
        self.alarm.raise(Conflict { nodes: [own.name, other], index: at.index, term })
    }
}

impl LocalNode {
    /// Gives a stopped member its own committed state, so that it can report its status. Returns the open log.
    pub async fn read_committed(&self, folder: &Folder) -> io::Result<Log> {
        let (log, mut machine) = recovery::open(folder, &self.node.name, &[], &self.replica).await?;
        recovery::replay(&log, &mut machine, log.history().last()).await?;
        Ok(log)
    }
}

/// What an operator accepts in going on from one member's ledger.
#[derive(Clone, Copy, Debug, Default)]
pub struct Keeping {
    /// It has met no conflict, and the members that might have more are gone.
    pub accept_loss: bool,
    /// Answers need not wait for the chain's newest checkpoint.
    pub allow_lower_watermark: bool,
}

/// The ledger in the folder of a member that is not running.
pub struct StoppedMember {
    dir: PathBuf,
    folder: Folder,
    info: MemberInfo,
    member: LocalMember,
    machine: Machine,
    replica: Arc<Replica>,
}

impl StoppedMember {
    pub async fn open(dir: &Path, node: &NodeInfo) -> Result<Self, StartError> {
        let (folder, replica) = (Folder::open_used(dir)?, Arc::new(Replica::new(false)));
        let opened = recovery::open(&folder, &node.name, &[], &replica).await;
        let (log, machine) = opened.map_err(|cause| StartError::Io { dir: dir.into(), cause })?;
        let member = LocalMember::new(log, &machine, node, Alarm::default(), folder.is_copy(), rand::random());
        let info = MemberInfo { name: node.name.clone(), address: node.address.clone() };
        Ok(Self { dir: dir.into(), folder, info, member, machine, replica })
    }

    /// The conflict that stopped it, unless it was down at the time.
    pub fn conflict(&self) -> Result<Option<Conflict>, StartError> {
        self.folder.conflict()
    }

    /// The state that [`StoppedMember::keep`] would go on from.
    pub async fn state(&mut self) -> Result<View, StartError> {
        let replayed = recovery::replay(&self.member.log, &mut self.machine, self.member.log.last()).await;
        replayed.map(|()| self.replica.view()).map_err(|cause| StartError::Io { dir: self.dir.clone(), cause })
    }

    /// Makes this member the only voter, so that the others can join it as empty members.
    ///
    /// They stay listed as learners. So one that goes on with another log is called, and the conflict is found again.
    pub async fn keep(self, keeping: Keeping) -> Result<(), StartError> {
        let rival_term = self.conflict()?.map(|conflict| conflict.term).or(keeping.accept_loss.then_some(0));
        let Some(rival_term) = rival_term else { return Err(StartError::NoConflict { dir: self.dir }) };
        let (own, mut log) = (self.member.state(), self.member.log);
        let others = own.membership.nodes().map(|(id, info)| (*id, info.clone()));
        let nodes: BTreeMap<_, _> = others.chain([(own.id, self.info)]).collect();
        let membership = Membership::new(vec![[own.id].into()], nodes).expect("the voter is listed");
        let next_era = (own.vote.leader_id.term.max(rival_term) + 1).next_multiple_of(TERMS_PER_ERA);
        let vote = Vote::new(restart::unused_term(next_era), own.id);
        let awaiting = leader::encode(Command::AwaitSettledTip(!keeping.allow_lower_watermark));
        let payloads = [EntryPayload::Membership(membership), EntryPayload::Normal(awaiting)];
        let ids = (own.last.map_or(0, |last| last.index + 1)..).map(|index| LogId::new(vote.leader_id, index));
        let entries = Vec::from_iter(ids.zip(payloads).map(|(log_id, payload)| Entry { log_id, payload }));
        let keep = async {
            log.amend(|header| header.vote = vote).await?;
            log.blocking_append(entries).await?;
            self.folder.unmark_conflict()
        };
        trust_copy(&self.dir)?;
        keep.await.map_err(|cause| StartError::Io { dir: self.dir, cause })
    }

    /// Moves this member's log and snapshot aside, so that it joins as an empty member. Returns where they are.
    pub fn discard(self) -> Result<PathBuf, StartError> {
        let moved = self.folder.set_aside("discarded").and_then(|to| {
            // An operator's word was about the log that is gone.
            self.folder.unmark_trusted()?;
            self.folder.unmark_accepted_loss()?;
            self.folder.unmark_conflict().map(|()| to)
        });
        moved.map_err(|cause| StartError::Io { dir: self.dir, cause })
    }
}
