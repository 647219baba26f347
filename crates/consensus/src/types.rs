//! How Raft's types are filled in.

use bytes::Bytes;
use ledger::{Command, Generation, Mark, NodeName, Outcome, Refusal, Request, Revision, Voters};
use openraft::type_config::alias;
use serde::{Deserialize, Serialize};
use std::{collections::BTreeMap, fmt};

/// Names one start of a member. No ID is used twice, so nobody counts on what an earlier start promised.
pub type MemberId = u64;

/// No member has this ID, and a ballot under it outranks every other of its term.
pub const NOBODY: MemberId = MemberId::MAX;

/// Five voters survive two failures. Further nodes with the ledger role stand by as learners.
pub const MAX_VOTERS: usize = 5;

pub fn new_member_id() -> MemberId {
    rand::random_range(1..NOBODY)
}

/// The voting members by ID: one set, or two while they change.
pub type Seats = Vec<BTreeMap<MemberId, NodeName>>;

pub fn seats(membership: &Membership) -> Seats {
    let seat = |id: &MemberId| Some((*id, membership.get_node(id)?.name.clone()));
    membership.get_joint_config().iter().map(|voters| voters.iter().filter_map(seat).collect()).collect()
}

/// Where a member's log lives.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct MemberInfo {
    pub name: NodeName,
    pub address: String,
}

impl MemberInfo {
    pub fn callee(&self) -> String {
        self.name.at(&self.address)
    }
}

/// A [`ledger::Request`], encoded once by its sender. Raft and the feed pass it on without copying or parsing.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Encoded(pub Bytes);

impl fmt::Display for Encoded {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "a request of {} bytes", self.0.len())
    }
}

/// Makes a request with a new ID.
pub fn encode(command: Command) -> Encoded {
    Encoded(Request { id: rand::random(), command }.encode().into())
}

/// A request's result, and a revision that includes the request.
pub type Applied = (Result<Outcome, Refusal>, Revision);

openraft::declare_raft_types!(pub Types: D = Encoded, R = Option<Applied>, NodeId = MemberId, Node = MemberInfo);

pub type Entry = alias::EntryOf<Types>;
pub type LogId = alias::LogIdOf<Types>;
pub type Vote = alias::VoteOf<Types>;
pub type Ballot = alias::LeaderIdOf<Types>;
pub type SnapshotMeta = alias::SnapshotMetaOf<Types>;
pub type Membership = openraft::Membership<MemberId, MemberInfo>;
pub type Metrics = openraft::RaftMetrics<Types>;

/// The last entry that a member has applied, and what held as of that entry.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct AppliedState {
    pub generation: Generation,
    pub entry: Option<LogId>,
    pub membership: Membership,
    pub revision: Revision,
    pub recorded: Mark,
    pub recorded_voters: Voters,
}
