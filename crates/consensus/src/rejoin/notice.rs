//! How long a founder waits until no earlier generation confirms a read.
//!
//! Usually it can see that the earlier processes have ended, since their nodes have started again in the same places.
//! Otherwise they may still run, and be slow to read the archive.

use crate::node::LocalNode;
use crate::node::watch::VOUCHES_FOR;
use crate::record::Header;
use crate::rule::{Standing, is_vouched_for};
use crate::types::MemberInfo;
use archive::{Archive, Error};
use std::{net::SocketAddr, time::Duration};

/// The members that take part in a founding, each with its `name@address`.
type Present = [(Standing, String)];

impl LocalNode {
    /// Gives the wait of a founder whose entry has followed `last`. If it fails, nobody ever runs that generation.
    pub async fn give_notice(&self, last: Option<&Header>, present: &Present) -> archive::Result<Duration> {
        match self.may_have_rivals(last.cloned(), present).await {
            Ok(false) => return Ok(VOUCHES_FOR),
            // An entry that is never served may hide a rival.
            Ok(true) | Err(Error::Unreadable { .. }) => self.record.0.archive().begin_roll_call().await?,
            Err(error) => return Err(error),
        };
        tracing::warn!("the voters have moved, so the ledger waits until any old processes have noticed");
        Ok(Archive::ROLL_CALL_TIME)
    }

    async fn may_have_rivals(&self, mut entry: Option<Header>, present: &Present) -> archive::Result<bool> {
        while let Some(later) = entry {
            if may_still_vouch(&later, present) {
                return Ok(true);
            }
            // A generation that has only its first entry may have ended during its own wait.
            let was_awaited = |earlier: &Header| {
                earlier.generation != later.generation
                    && (&earlier.cluster, earlier.overrules) == (&later.cluster, later.overrules)
            };
            entry = self.record.get_sound(later.end.number - 1).await?.map(|it| it.header).filter(was_awaited);
        }
        Ok(false)
    }
}

/// Whether the generation that wrote `entry` may have enough processes left.
///
/// One has ended if a member that is present has its address. A host's name can pass to another machine, so that member
/// must then have a log too.
fn may_still_vouch(entry: &Header, present: &Present) -> bool {
    let has_ended = |old: &MemberInfo| {
        let is_numeric = old.address.parse::<SocketAddr>().is_ok();
        present.iter().any(|(member, callee)| *callee == old.callee() && (is_numeric || member.last.is_some()))
    };
    is_vouched_for(&entry.voters, |name| entry.members.iter().any(|old| old.name == *name && !has_ended(old)))
}
