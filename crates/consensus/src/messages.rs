//! What a node asks of a member, the answers, and how long it waits for them.

use crate::halt::Halt;
use crate::types::{Applied, AppliedState, Ballot, Encoded, MemberId, MemberInfo};
use ledger::{Generation, Heartbeat, NodeName, Revision};
use serde::{Deserialize, Serialize};
use std::time::{Duration, SystemTime};

/// The wait for a reply to a small message. It is also how long a healed partition can go unnoticed.
pub const BASE_TIMEOUT: Duration = Duration::from_secs(1);

/// The slowest rate at which a large message is expected to be synced and applied, once it has come.
const SLOWEST_BYTES_PER_SECOND: f64 = 2e6;

/// How long a request is retried, besides the time that its size calls for. It outlasts several elections.
pub const SUBMIT_PATIENCE: Duration = Duration::from_secs(10);

/// How long a client waits to hear that the state cannot be confirmed. It outlasts one election.
pub const READ_PATIENCE: Duration = Duration::from_secs(4);

/// How long a call of this size may stand still. The time in which its bytes move does not count.
pub fn timeout_for(bytes: usize) -> Duration {
    BASE_TIMEOUT + time_to_save(bytes)
}

pub fn time_to_save(bytes: usize) -> Duration {
    Duration::from_secs_f64(bytes as f64 / SLOWEST_BYTES_PER_SECOND)
}

#[derive(Clone, Serialize, Deserialize)]
pub enum Ask {
    Submit(Encoded, Option<Deadline>),
    /// For the leader's time.
    Clock,
    /// For a revision that includes everything committed so far.
    Read,
    /// With the ID of the sender's member, if it has one.
    Beat(Heartbeat, Option<MemberId>),
    WhoLeads,
    /// Any member answers this one.
    Position,
    /// What keeps a node's member from its work. It is answered even if that has stopped.
    Problem,
    /// For a member to pass to the leader of this ballot, which does not answer the sender: see `detour`.
    Forward(Ballot, Box<Ask>),
    /// It shows that its node is up, and not that its member can work with this leader.
    ForwardedBeat(Heartbeat),
}

/// After this time by its own clock, a leader appends another request, which has the same ID and is refused.
#[derive(Clone, Serialize, Deserialize)]
pub struct Deadline {
    pub time: SystemTime,
    pub refusal: Encoded,
}

#[derive(Serialize, Deserialize)]
pub enum Answer {
    Applied(Applied),
    Clock(SystemTime),
    Read(Box<AppliedState>),
    /// With the leader's revision, and the time that its commits usually take.
    Heard(Revision, Duration),
    Position(Box<Position>),
    Elsewhere(Option<Lead>),
    Problem(Option<String>),
}

impl net::Call for Ask {
    const NAME: &'static str = "ledger.ask";
    type Reply = Result<Answer, Halt>;
}

/// How far a member has got.
#[derive(Clone, Serialize, Deserialize)]
pub struct Position {
    pub id: MemberId,
    pub name: NodeName,
    pub generation: Generation,
    /// The index of the last entry in its log.
    pub last: Option<u64>,
    pub applied: AppliedState,
    /// Whether it has lately looked for a later generation, and knows of none.
    pub vouches: bool,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Lead {
    pub generation: Generation,
    pub ballot: Ballot,
    pub info: MemberInfo,
}
