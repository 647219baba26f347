//! The life of a member: open the disk, come to a generation, run Raft, and start over when that ends or the disk allows.

use crate::node::{LocalMember, LocalNode, Phase, Raft};
use crate::raft::leader::PROBLEM_KEY;
use crate::raft::{intake, membership, purging::keep_log_short, transport};
use crate::rejoin::founding::{Founded, LONGEST_INTERVAL, SURVEY_INTERVAL, Start};
use crate::rejoin::survey::{self, Surveyor};
use crate::rule::Decision;
use crate::storage::folder::Folder;
use crate::storage::head_start::HeadStart;
use crate::storage::machine::Machine;
use crate::storage::read_errors::is_failed_read;
use crate::types::{MemberId, new_member_id};
use ledger::Generation;
use openraft::SnapshotPolicy;
use std::io::{self, ErrorKind};
use std::sync::atomic::Ordering;
use std::{convert::Infallible, sync::Arc, time::Duration};
use tokio::task::spawn_blocking;
use tokio::time::{sleep, sleep_until};

/// Raft's timers, in milliseconds. A follower campaigns after the longer timeout plus a random time between the two,
/// so a leader may stall for 1.1 s, and a dead one is replaced within 1.4 s.
const RAFT_HEARTBEAT_MS: u64 = 100;
const ELECTION_TIMEOUT_MIN_MS: u64 = 400;
const ELECTION_TIMEOUT_MAX_MS: u64 = 700;

/// Entries between snapshots. It bounds the replay at a start.
const SNAPSHOT_INTERVAL: u64 = 10_000;

/// The pause before a member that stopped is started again.
const REOPEN_INTERVAL: Duration = Duration::from_secs(1);

/// How often a member looks for room before it starts without. Its log may have room within, after all.
const LOOKS_FOR_ROOM: usize = 60;

/// What the log's database writes beside new entries, which it may also pad to twice their size.
const LOG_OVERHEAD_BYTES: usize = 64 << 10;

const JOINING: &str = "its ledger member is joining";

impl LocalNode {
    pub fn start_member(self: &Arc<Self>, folder: Folder, routes: &mut net::Routes) {
        transport::serve(self, routes);
        intake::serve(self.clone(), routes);
        survey::serve(self.clone(), routes);
        tokio::spawn(net::supervisor::vital("ledger member", self.clone().supervise(folder)));
    }

    async fn supervise(self: Arc<Self>, folder: Folder) {
        tokio::select! {
            biased;
            _ = self.alarm.raised() => {}
            () = self.keep_running(&folder) => {}
        }
        let halt = self.alarm.raised().await;
        self.vitals.set_problem(PROBLEM_KEY, Some(format!("its ledger member has stopped: {halt}")));
        self.stop().await;
        std::future::pending().await
    }

    /// Returns once the disk is not to be trusted again.
    async fn keep_running(self: &Arc<Self>, folder: &Folder) {
        loop {
            let ran = self.run(folder).await;
            let member = self.stop().await;
            let Err(error) = ran else {
                // The log's writer lets go of the file a moment after the last of its users.
                if let Some(closed) = member.map(|member| member.log.disk().closed()) {
                    closed.wait().await;
                }
                continue;
            };
            tracing::error!(%error, "this node's ledger member has stopped");
            let write_failure = member.as_ref().and_then(|member| member.log.disk().failure());
            let cause = write_failure.unwrap_or(&error);
            let why = if is_failed_read(cause) { cause.to_string() } else { cause.kind().to_string() };
            self.vitals.set_problem(PROBLEM_KEY, Some(format!("its ledger member has stopped: {why}")));
            // After a failed sync, whatever it says, pages that were never written can read back as if they had been.
            let is_lack_of_room =
                matches!(cause.kind(), ErrorKind::StorageFull | ErrorKind::QuotaExceeded | ErrorKind::FileTooLarge);
            if net::durable::is_failed_sync(cause) {
                return self.vitals.note_failed_sync();
            }
            if write_failure.is_some() && !is_lack_of_room {
                return;
            }
            let unwritten = member.as_ref().map_or(0, |member| member.log.disk().unwritten_bytes());
            let snapshot = member.map(|member| member.snapshot.clone());
            sleep(REOPEN_INTERVAL).await;
            // Every start costs the others a term, and Raft would stop again at the same entries or snapshot.
            for _ in 0..LOOKS_FOR_ROOM {
                if unwritten == 0 || folder.waiting(|folder| folder.has_room(2 * unwritten + LOG_OVERHEAD_BYTES)) {
                    break;
                }
                sleep(REOPEN_INTERVAL).await;
            }
            while let Some(snapshot) = &snapshot
                && snapshot.clone().retry_save().await.is_err()
            {
                sleep(REOPEN_INTERVAL).await;
            }
        }
    }

    async fn stop(&self) -> Option<Arc<LocalMember>> {
        let member = self.member();
        *self.phase.lock() = Phase::Stopped;
        if let Some(raft) = member.as_ref().and_then(|member| member.raft.get()) {
            raft.shutdown().await.ok();
        }
        member
    }

    /// One member, under one ID. Returns once its generation is over.
    async fn run(self: &Arc<Self>, folder: &Folder) -> io::Result<()> {
        let surveyor = Surveyor::knock(self);
        let (mut member, mut machine) = self.open(folder, new_member_id(), None, None).await?;
        let head_start = HeadStart::begin(&member.log, &machine);
        *self.phase.lock() = Phase::Open(member.clone());
        self.vitals.set_problem(PROBLEM_KEY, Some(JOINING.into()));
        let start = self.await_generation(folder, &member, &head_start, surveyor).await;
        let (generation, is_founder) = match &start {
            Start::Join(generation) | Start::GiveWay(generation) => (*generation, false),
            Start::Founded(founded) => (founded.state.record.generation, true),
        };
        folder.waiting(Folder::unmark_trusted)?;
        let head_start = Some(head_start).filter(|_| generation != member.generation && !is_founder);
        if generation != member.generation {
            let founded = self.replace_files(folder, start).await?;
            (member, machine) = self.open(folder, member.id, Some(generation), founded).await?;
        }
        *member.head_start.lock() = head_start.map(Arc::new);
        self.last_run.store(generation.number, Ordering::Relaxed);
        self.vitals.set_problem(PROBLEM_KEY, Some(JOINING.into()));

        let network = transport::Network { from: Arc::downgrade(&member), peers: self.peers.clone() };
        let raft = Raft::new(member.id, raft_config(), network, member.log.clone(), machine).await;
        let raft = raft.map_err(io::Error::other)?;
        let raft = member.start(raft);
        *self.phase.lock() = Phase::Open(member.clone());
        tracing::info!(id = member.id, generation = generation.number, "this node's ledger member is running");
        tokio::select! {
            () = self.until_over(&member) => Ok(()),
            never = self.take_seat(&member, raft, is_founder) => match never {},
            never = drop_trust(self, &member, folder) => match never {},
            never = member.keep_timing_itself() => match never {},
            never = keep_log_short(&member, raft) => match never {},
            never = self.keep_looking(&member) => match never {},
            fatal = self.follow_leadership(&member, raft) => Err(io::Error::other(fatal)),
            error = member.log.disk().failed() => Err(error),
        }
    }

    /// Leaves a founder with its generation's first snapshot, whose machine it gives, and any other member with nothing.
    async fn replace_files(&self, folder: &Folder, start: Start) -> io::Result<Option<Machine>> {
        if matches!(start, Start::GiveWay(_)) {
            // They may have the only copy of acknowledged changes.
            let kept = folder.waiting(|folder| folder.set_aside("discarded"))?;
            tracing::warn!(kept = %kept.display(), "this node has given up its ledger for the one that was chosen");
            return Ok(None);
        }
        folder.waiting(Folder::clear)?;
        let Start::Founded(founded) = start else { return Ok(None) };
        let Founded { state, membership, bridge, not_before } = *founded;
        tracing::info!(generation = state.record.generation.number, "this node has founded a generation of the ledger");
        self.replica.bridge(bridge, state.revision);
        let (folder, replica) = (folder.clone(), self.replica.clone());
        let machine = spawn_blocking(move || Machine::found(&folder, state, membership, replica)).await??;
        sleep_until(not_before).await;
        Ok(Some(machine))
    }

    async fn take_seat(&self, member: &LocalMember, raft: &Raft, is_founder: bool) -> Infallible {
        // The others have empty logs, so nobody else could campaign.
        while is_founder && raft.current_leader().await.is_none() {
            raft.trigger().elect(true).await.ok();
            sleep(SURVEY_INTERVAL).await;
        }
        let has_joined = |metrics: &_| membership::has_joined(metrics, &self.replica.view().nodes, &self.node.address);
        if raft.wait(None).metrics(has_joined, "joining").await.is_ok() {
            tracing::debug!(id = member.id, "this node's ledger member has joined");
            self.vitals.set_problem(PROBLEM_KEY, None);
            self.has_joined.store(true, Ordering::Relaxed);
            self.missed_turns.store(0, Ordering::Relaxed);
        }
        std::future::pending().await
    }

    async fn until_over(self: &Arc<Self>, member: &LocalMember) {
        let (mut surveyor, mut surveys) = (Surveyor::default(), 0);
        while self.ended.load(Ordering::Relaxed) < member.generation.number {
            sleep(SURVEY_INTERVAL).await;
            if !member.is_left_out() {
                (surveyor, surveys) = (Surveyor::default(), 0);
                continue;
            }
            surveyor.read_record(self, member).await;
            surveyor.ask_members(self, member).await;
            surveyor.note_turns(self, member);
            if member.is_left_out() && surveyor.decide(&self.standing(member), false) != Decision::Stay {
                break;
            }
            // One that was removed is left out for good.
            surveys += 1;
            sleep(LONGEST_INTERVAL.min(SURVEY_INTERVAL / 4 * surveys)).await;
        }
        tracing::warn!(generation = member.generation.number, "this generation of the ledger is over");
    }

    /// `generation` is the one that it joins, if its files were cleared for that.
    async fn open(
        self: &Arc<Self>,
        folder: &Folder,
        id: MemberId,
        generation: Option<Generation>,
        founded: Option<Machine>,
    ) -> io::Result<(Arc<LocalMember>, Machine)> {
        let (log, machine) = match self.read_files(folder, founded).await {
            Err(error) if error.kind() == ErrorKind::InvalidData => {
                tracing::error!(%error, "this node's ledger files are damaged; it will rejoin as an empty member");
                return folder.waiting(|folder| folder.set_aside("damaged")).and(Err(error));
            }
            opened => opened?,
        };
        // Its vote is saved as not yet won, or Raft would first sit out that leader's lease, which no read here relies on.
        log.amend(|header| (header.id, header.vote.committed) = (id, false)).await?;
        folder.waiting(Folder::unmark_founder)?;
        Ok((Arc::new(LocalMember::new(log, &machine, generation.unwrap_or(machine.generation()))), machine))
    }
}

/// A member that has a leader waits for nobody. An operator's word that the others are gone must not wait for a later outage.
async fn drop_trust(local: &LocalNode, member: &LocalMember, folder: &Folder) -> Infallible {
    loop {
        sleep(LONGEST_INTERVAL).await;
        let (read, changed) = (folder.clone(), folder.clone());
        if member.is_in_touch()
            && spawn_blocking(move || read.is_trusted()).await.unwrap_or(false)
            && local.has_working_leader().await
        {
            spawn_blocking(move || changed.unmark_trusted()).await.ok();
        }
    }
}

fn raft_config() -> Arc<openraft::Config> {
    let config = openraft::Config {
        cluster_name: "ledger".into(),
        heartbeat_interval: RAFT_HEARTBEAT_MS,
        election_timeout_min: ELECTION_TIMEOUT_MIN_MS,
        election_timeout_max: ELECTION_TIMEOUT_MAX_MS,
        snapshot_policy: SnapshotPolicy::LogsSinceLast(SNAPSHOT_INTERVAL),
        // `keep_log_short` purges.
        max_in_snapshot_log_to_keep: u64::MAX,
        backoff: Some("25ms 50ms 100ms ...200ms".into()),
        enable_pre_vote: Some(true),
        enable_leader_restore: Some(false),
        // A machine that is resumed from an image of its memory has a shorter log under the same ID.
        allow_log_reversion: Some(true),
        // Replaying a long log must not hold up votes and heartbeats.
        enable_unbounded_state_machine_buffer: Some(true),
        broadcast_submitted_on_append: Some(true),
        ..Default::default()
    };
    Arc::new(config.validate().expect("the constants agree with one another"))
}
