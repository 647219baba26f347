//! A running member: Raft's messages, and the leader's work on requests, membership and the record.

mod abdication;
pub mod intake;
pub mod leader;
pub mod membership;
pub mod progress;
pub mod proposals;
pub mod purging;
mod recorder;
mod succession;
mod suspicion;
pub mod transport;
