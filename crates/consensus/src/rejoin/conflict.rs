//! How a conflict stops a cluster, and how an operator starts it again.
//!
//! A conflict takes an archive and most disks that went back together, and a node that remembers more and came too late.
//! Clients may have been told of both histories, so neither is overwritten. A node that finds one tells the members, and
//! they give it as their reply to every other node. It finds it again at each start.

use crate::halt::Halt;
use crate::node::{LocalMember, LocalNode};
use crate::record::{self, End, Entry, Header, RecordLog};
use crate::rejoin::founding::{OwnLog, beginning, giving_up, mending};
use crate::rejoin::upgrade::Stake;
use crate::replica::Replica;
use crate::storage::folder::{Folder, StartError};
use crate::storage::{head_start::HeadStart, recovery};
use crate::types::MemberInfo;
use archive::{Archive, Error};
use futures::future::join_all;
use ledger::{NodeInfo, Revision, State, stored::Versioned};
use std::time::Duration;
use std::{path::Path, sync::Arc};
use tokio::time::sleep;

/// An operator's choice skips so many generations, to come after all that the other history may have had.
const SKIPPED_GENERATIONS: u64 = 1 << 12;

const TELL_INTERVAL: Duration = Duration::from_millis(500);

pub fn start(local: Arc<LocalNode>, routes: &mut net::Routes) {
    tokio::spawn(net::supervisor::vital("telling of a halt", keep_telling(local.clone())));
    routes.handle(move |halt: Halt| {
        local.alarm.raise(halt);
        std::future::ready(())
    });
}

async fn keep_telling(local: Arc<LocalNode>) {
    let halt = local.alarm.raised().await;
    loop {
        let members = local.member_addresses();
        join_all(members.iter().map(|member| local.peers.call(member, halt, 4 * TELL_INTERVAL))).await;
        sleep(TELL_INTERVAL).await;
    }
}

/// The ledger of a member that is not running.
pub struct StoppedMember {
    /// Its whole log. If the record agrees with that and is whole, it has what the record adds too.
    pub state: State,
    /// Whether that is so.
    pub agrees_with_record: bool,
    is_empty: bool,
    info: MemberInfo,
    record: RecordLog,
    end: End,
}

/// The last entry of the history that `member` is of, unless the record lacks what the member remembers.
///
/// That history ends before an operator's choice that the member has not followed, since the choice may be of another.
async fn last_agreed(record: &RecordLog, end: &End, member: &LocalMember) -> archive::Result<Option<Header>> {
    let remembered = member.remembered();
    if remembered.number > end.last || record.reading(end, remembered).await?.contradicts {
        return Ok(None);
    }
    let is_own = |entry: &Entry| remembered.number == 0 || entry.header.overrules <= member.generation.number;
    if end.entry.as_ref().is_none_or(is_own) {
        return Ok(end.entry.as_ref().map(|last| last.header.clone()));
    }
    let (mut number, mut last) = (remembered.number, None);
    while let Some(entry) = record.get_sound(number).await?.filter(is_own) {
        (number, last) = (number + 1, Some(entry.header));
    }
    Ok(last)
}

impl StoppedMember {
    pub async fn open(dir: &Path, node: &NodeInfo, archive: &Archive) -> Result<Self, StartError> {
        let (folder, record) = (Folder::open_used(dir)?, RecordLog::new(archive));
        let opened = recovery::open(&folder, &node.name, &[], &Arc::new(Replica::new(false)), None).await;
        let (log, machine) = opened.map_err(|cause| StartError::Io { dir: dir.into(), cause })?;
        let member = LocalMember::new(log, &machine, machine.generation());
        let (own, end) = (OwnLog::replay(&HeadStart::begin(&member.log, &machine)).await?, record.end().await?);
        let agreed = last_agreed(&record, &end, &member).await?;
        let is_predecessors =
            |last: &Header| own.state.current().is_some_and(|it| it.predecessors.contains(&last.cluster));
        let stake = own.stake(&record, agreed.as_ref()).await?;
        let level = match agreed.as_ref().filter(|last| stake == Stake::Nothing && !is_predecessors(last)) {
            Some(last) => match own.level_with(&record, last).await {
                Ok((state, _)) => Some((record::closing(&state, last.end), Versioned::from(state))),
                Err(Error::Damaged { .. } | Error::Lacks { .. }) => None,
                Err(error) => return Err(error.into()),
            },
            None => None,
        };
        let agrees_with_record = level.is_some() && agreed.is_some_and(|last| last.end.number == end.last);
        let (closing, state) = level.unwrap_or((None, own.state));
        let is_empty = state.revision() == Revision(0);
        // A generation of its own shows the changes that wait to be recorded.
        let (entry, before) = (end.last.max(member.remembered().number) + 1, member.generation.number);
        let before = before.max(end.entry.as_ref().map_or(0, |last| last.header.generation.number));
        let above = end.entry.as_ref().map_or(Revision(0), |last| last.header.end.revision).max(state.revision());
        let above = Revision(above.0 + SKIPPED_GENERATIONS * ledger::COUNTS_PER_GENERATION);
        let begin = beginning(entry, before + SKIPPED_GENERATIONS, &[[node.name.clone()].into()].into(), above);
        let state = record::apply(state, closing.into_iter().chain([begin]).collect()).await?;
        let info = MemberInfo { name: node.name.clone(), address: node.address.clone() };
        Ok(Self { state, agrees_with_record, is_empty, info, record, end })
    }

    /// Makes [`StoppedMember::state`] the end of the record, with this member as its only voter. The others give up their logs
    /// and join it.
    ///
    /// Another history may have shown a higher W. So answers wait for the chain's newest checkpoint, unless `allows_lower_watermark`.
    pub async fn keep(self, cluster: &str, allows_lower_watermark: bool) -> Result<(), StartError> {
        let writers = [self.end.entry.map(|last| last.header.cluster), self.record.owner().await?];
        if writers.iter().flatten().any(|writer| writer != cluster && !self.state.predecessors.contains(writer)) {
            return Err(StartError::TakenOver);
        }
        if self.is_empty {
            return Err(StartError::NothingToKeep);
        }
        let (entry, before, voters) = {
            let record = &self.state.record;
            (record.head.number, record.generation.number, record.voters.clone())
        };
        let steps = giving_up(allows_lower_watermark).into_iter().chain((!self.agrees_with_record).then(mending));
        let requests = steps.chain([beginning(entry, before, &voters, Revision(0))]).collect();
        let state = record::apply(self.state.into(), requests).await?;
        let header = Header {
            cluster: cluster.into(),
            generation: state.record.generation,
            overrules: state.record.generation.number,
            voters,
            members: vec![self.info],
            after: state.revision,
            end: state.record.head,
            snapshot: self.record.save(entry, state).await?,
        };
        Ok(self.record.start_anew(&header).await.map(drop)?)
    }
}
