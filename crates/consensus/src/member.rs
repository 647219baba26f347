//! The life of a member: open the disk, pass the restart rule, run Raft, and start over if the disk allows.

use crate::answers::Answers;
use crate::folder::{Folder, StartError};
use crate::leader::PROBLEM_KEY;
use crate::local::{LocalMember, LocalNode, Phase};
use crate::machine::Machine;
use crate::restart::{Announce, unused_term};
use crate::types::{Raft, Vote};
use crate::witness::Testimony;
use crate::{membership, origin, transport, unreadable};
use net::on_disk::waiting;
use openraft::SnapshotPolicy;
use std::io::{self, ErrorKind};
use std::sync::atomic::Ordering;
use std::{convert::Infallible, sync::Arc, time::Duration};
use tokio::{task::spawn_blocking, time::Instant};

/// Raft's timers, in milliseconds. A follower campaigns after the longer timeout plus a random time between the two,
/// so a leader may stall for 1.1 s, and a dead one is replaced within 1.4 s.
const RAFT_HEARTBEAT_MS: u64 = 100;
const ELECTION_TIMEOUT_MIN_MS: u64 = 400;
const ELECTION_TIMEOUT_MAX_MS: u64 = 700;

/// Entries between snapshots. It bounds the replay at a start.
const SNAPSHOT_INTERVAL: u64 = 10_000;

/// Entries kept behind a snapshot, so that a member that was away briefly needs none.
const ENTRIES_KEPT: u64 = 10_000;

/// How long a start waits for answers before it says whom it is waiting for, or takes the operator's word instead.
const QUIET_WAIT: Duration = Duration::from_secs(3);

/// The pause before a member that stopped is started again.
const REOPEN_INTERVAL: Duration = Duration::from_secs(1);

/// How often a member looks for room before it starts without. Its log may have room within, after all.
const LOOKS_FOR_ROOM: usize = 60;

/// What the log's database writes beside new entries, which it may also pad to twice their size.
const LOG_OVERHEAD_BYTES: usize = 64 << 10;

/// How long the commit index waits for an append to carry it to the disk. A sync of its own would delay that append.
const COMMIT_SAVE_INTERVAL: Duration = Duration::from_millis(100);

/// How often a running member renews its anchor, which takes four small syncs: see `origin`.
const ADOPT_INTERVAL: Duration = Duration::from_secs(5);

const REPLACED: &str = "it has started elsewhere, from a copy of its folder; stop this process";

impl LocalNode {
    pub fn start_member(self: &Arc<Self>, folder: Folder, routes: &mut net::Routes) -> Result<(), StartError> {
        if let Some(conflict) = folder.conflict()? {
            self.alarm.raise(conflict);
            self.alarm.publish();
        }
        transport::serve(self, routes);
        unreadable::serve(self.clone(), routes);
        let local = self.clone();
        routes.handle(move |announce: Announce| {
            let addressee = local.addressee();
            async move { addressee?.answer(announce).await }
        });
        tokio::spawn(net::supervisor::vital("ledger member", self.clone().supervise(folder)));
        Ok(())
    }

    async fn supervise(self: Arc<Self>, folder: Folder) {
        tokio::select! {
            biased;
            _ = self.alarm.raised() => {}
            () = self.keep_running(&folder) => {}
        }
        let conflict = self.alarm.raised().await;
        self.vitals.set_problem(PROBLEM_KEY, Some("its ledger member has stopped at a conflict".into()));
        if let Some(member) = self.stop().await {
            member.log.save_history().await.ok();
        }
        // The log stays open, so that it cannot be kept or discarded under a running node.
        let _log = loop {
            let (marked, conflict) = (folder.clone(), conflict.clone());
            let noted = spawn_blocking(move || marked.mark_conflict(&conflict)).await.unwrap_or(Ok(()));
            self.alarm.publish();
            match noted.and(self.read_committed(&folder).await) {
                Ok(log) => break log,
                Err(error) => tracing::warn!(%error, "cannot note the conflict or read the ledger yet"),
            }
            tokio::time::sleep(REOPEN_INTERVAL).await;
        };
        std::future::pending().await
    }

    /// Returns once the disk is not to be trusted again, or the member has started elsewhere.
    async fn keep_running(self: &Arc<Self>, folder: &Folder) {
        loop {
            let Err(error) = self.run(folder).await;
            let member = self.stop().await;
            tracing::error!(%error, "this node's ledger member has stopped");
            if member.as_ref().is_some_and(|member| member.replaced.initialized()) {
                *self.phase.lock() = Phase::Replaced;
                return self
                    .vitals
                    .set_problem(PROBLEM_KEY, Some(format!("its ledger member has stopped: {REPLACED}")));
            }
            let write_failure = member.as_ref().and_then(|member| member.log.disk().failure());
            let cause = write_failure.unwrap_or(&error);
            let why = if unreadable::is_failed_read(cause) { cause.to_string() } else { cause.kind().to_string() };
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
            tokio::time::sleep(REOPEN_INTERVAL).await;
            // Every start costs the others a term, and Raft would stop again at the same entries or snapshot.
            for _ in 0..LOOKS_FOR_ROOM {
                if unwritten == 0 || waiting(|| folder.has_room(2 * unwritten + LOG_OVERHEAD_BYTES)) {
                    break;
                }
                tokio::time::sleep(REOPEN_INTERVAL).await;
            }
            while let Some(snapshot) = &snapshot
                && snapshot.clone().retry_save().await.is_err()
            {
                tokio::time::sleep(REOPEN_INTERVAL).await;
            }
        }
    }

    async fn stop(&self) -> Option<Arc<LocalMember>> {
        let member = self.member();
        *self.phase.lock() = Phase::Failed;
        if let Some(raft) = member.as_ref().and_then(|member| member.raft.get()) {
            raft.shutdown().await.ok();
        }
        member
    }

    async fn run(self: &Arc<Self>, folder: &Folder) -> io::Result<Infallible> {
        let (member, machine) = self.open(folder).await?;
        tokio::select! {
            biased;
            _ = member.replaced.wait() => Err(io::Error::other(REPLACED)),
            stopped = self.take_part(folder, member.clone(), machine) => stopped,
        }
    }

    async fn take_part(
        self: &Arc<Self>,
        folder: &Folder,
        member: Arc<LocalMember>,
        machine: Machine,
    ) -> io::Result<Infallible> {
        member.hear_of(Testimony::of(&self.node.name, self.remembered.max(*self.witnessed.lock())));
        *self.phase.lock() = Phase::Open(member.clone());
        let mut answers = Answers::new(member.state());
        let joining = |answers: &Answers| {
            answers.membership().get_node(&member.id).is_none().then(|| "its ledger member is joining".to_owned())
        };
        self.vitals.set_problem(PROBLEM_KEY, joining(&answers));
        self.await_answers(folder, &member, &mut answers).await?;
        self.note_accepted_loss(folder);
        let joining = joining(&answers);
        self.vitals.set_problem(PROBLEM_KEY, joining.clone());
        *member.floor.lock() = answers.floor().unwrap_or_else(|| answers.best_log().map(|(last, _)| last));
        let highest = answers.highest_ballot();
        let ballot = if answers.is_vouched_for() { highest } else { Vote::new(unused_term(highest.term), 0).leader_id };
        // Saved as not yet won, or Raft would first sit out that leader's lease, which no read here relies on.
        member.log.amend(|header| header.vote = Vote { leader_id: ballot, committed: false }).await?;

        let network = transport::Network { from: Arc::downgrade(&member), peers: self.peers.clone() };
        let raft = Raft::new(member.id, raft_config(), network, member.log.clone(), machine).await;
        let raft = raft.map_err(io::Error::other)?;
        member.note_contact();
        let raft = member.raft.get_or_init(|| raft);
        tracing::info!(id = member.id, confirmed = answers.floor().is_some(), "this node's ledger member is running");

        let stand_when_fit = async {
            self.catch_up(&member, &mut answers).await?;
            raft.runtime_config().elect(true);
            if member.is_copy {
                // Raft shows entries before they are synced.
                member.log.amend(|_| {}).await?;
                adopt(folder).await?;
            }
            self.vitals.set_problem(PROBLEM_KEY, joining);
            let has_joined =
                |metrics: &_| membership::has_joined(metrics, &self.replica.view().nodes, &self.node.address);
            if raft.wait(None).metrics(has_joined, "joining").await.is_ok() {
                self.vitals.set_problem(PROBLEM_KEY, None);
                self.has_joined.store(true, Ordering::Relaxed);
            }
            loop {
                tokio::time::sleep(ADOPT_INTERVAL).await;
                adopt(folder).await?;
            }
        };
        let save_commits = async {
            loop {
                tokio::time::sleep(COMMIT_SAVE_INTERVAL).await;
                member.log.save_history().await?;
            }
        };
        tokio::select! {
            never = stand_when_fit => never,
            failed = save_commits => failed,
            never = member.keep_announcing_move(self, raft) => match never {},
            fatal = self.follow_leadership(&member, raft) => Err(io::Error::other(fatal)),
            error = member.log.disk().failed() => Err(error),
        }
    }

    /// Waits until the log has reached the floor, and lowers that if the member with the best log has gone.
    ///
    /// An empty member joins under a new ID, which takes a quorum, and one of two voters is none. So there it starts over
    /// under the old ID, as the oldest disk that this ever had. The other voter has everything that was committed.
    async fn catch_up(&self, member: &Arc<LocalMember>, answers: &mut Answers) -> io::Result<()> {
        let quiet_until = Instant::now() + QUIET_WAIT;
        let seat = |answers: &Answers| answers.own_seat_of_two().filter(|_| member.log.last().is_none());
        let is_above_floor = |answers: &mut Answers| {
            let (best, mut floor) = (answers.best_log(), member.floor.lock());
            // That member may have been the reason not to wait for the others, who may have its entries too.
            if answers.is_complete() || answers.floor().is_none() {
                *floor = answers.floor().unwrap_or(best.map(|(last, _)| last)).min(*floor);
            }
            if let Some((_, holder)) = best.filter(|_| Instant::now() > quiet_until && !member.is_in_touch()) {
                let problem = format!("its ledger member is waiting for entries that {holder} has");
                self.vitals.set_problem(PROBLEM_KEY, Some(problem));
            }
            member.log.last() >= *floor || seat(answers).is_some()
        };
        member.announce_until(self, answers, is_above_floor).await;
        let Some(id) = seat(answers) else { return Ok(()) };
        member.log.amend(|header| header.id = id).await?;
        Err(io::Error::new(ErrorKind::Interrupted, "it starts again in the place of this node's earlier member"))
    }

    async fn await_answers(&self, folder: &Folder, member: &Arc<LocalMember>, answers: &mut Answers) -> io::Result<()> {
        let quiet_until = Instant::now() + QUIET_WAIT;
        let mut next_warning = quiet_until;
        let mut is_enough = |answers: &mut Answers, is_repeat: bool| {
            // Only until the floor is set. After that, fewer answers would lower it.
            let starts = member.log.header().starts;
            answers.discount(|start| starts.has_ended(start));
            let silent = answers.awaited().join(", ");
            if Instant::now() > next_warning && !silent.is_empty() {
                tracing::warn!(silent, "the ledger waits for more members to confirm that this disk is not an old one");
                self.vitals.set_problem(PROBLEM_KEY, Some(format!("its ledger member is waiting for {silent}")));
                next_warning += QUIET_WAIT * 5;
            }
            (answers.allows_start() && (!is_repeat || answers.is_heard()))
                || (Instant::now() > quiet_until && waiting(|| folder.is_trusted()))
        };
        let announce = async {
            member.announce_until(self, answers, |answers| is_enough(answers, false)).await;
            while member.end_forgotten_starts().await? && answers.allows_start() {
                answers.ask_anew();
                member.announce_until(self, answers, |answers| is_enough(answers, true)).await;
            }
            waiting(|| folder.unmark_trusted())
        };
        tokio::select! {
            announced = announce => announced,
            error = member.log.disk().failed() => Err(error),
        }
    }

    async fn open(self: &Arc<Self>, folder: &Folder) -> io::Result<(Arc<LocalMember>, Machine)> {
        let (log, machine) = match self.read_files(folder).await {
            Err(error) if error.kind() == ErrorKind::InvalidData => {
                tracing::error!(%error, "this node's ledger files are damaged; it will rejoin as an empty member");
                return waiting(|| folder.set_aside("damaged")).and(Err(error));
            }
            opened => opened?,
        };
        let start = rand::random();
        log.amend(|header| header.starts.begin(header.id, start)).await?;
        let is_copy = waiting(|| folder.unmark_founder().map(|()| folder.is_copy()))?;
        if is_copy {
            tracing::warn!("this node's ledger files are a copy, and may lack what it has acknowledged");
        } else {
            adopt(folder).await?;
        }
        Ok((Arc::new(LocalMember::new(log, &machine, &self.node, self.alarm.clone(), is_copy, start)), machine))
    }
}

/// It fails only with a sync, which may have lost more of the folder. After any other error the earlier note stands.
async fn adopt(folder: &Folder) -> io::Result<()> {
    let dir = folder.data();
    match spawn_blocking(move || origin::adopt(&dir)).await {
        Ok(Err(error)) if net::durable::is_failed_sync(&error) => return Err(error),
        Ok(Err(error)) => tracing::warn!(%error, "cannot note that the ledger's files are the originals"),
        _ => {}
    }
    Ok(())
}

fn raft_config() -> Arc<openraft::Config> {
    let config = openraft::Config {
        cluster_name: "ledger".into(),
        heartbeat_interval: RAFT_HEARTBEAT_MS,
        election_timeout_min: ELECTION_TIMEOUT_MIN_MS,
        election_timeout_max: ELECTION_TIMEOUT_MAX_MS,
        snapshot_policy: SnapshotPolicy::LogsSinceLast(SNAPSHOT_INTERVAL),
        max_in_snapshot_log_to_keep: ENTRIES_KEPT,
        backoff: Some("25ms 50ms 100ms ...200ms".into()),
        enable_pre_vote: Some(true),
        // A member campaigns only once its log has reached its floor. Leader restore would campaign regardless.
        enable_elect: false,
        enable_leader_restore: Some(false),
        allow_log_reversion: Some(true),
        // Replaying a long log must not hold up votes and heartbeats.
        enable_unbounded_state_machine_buffer: Some(true),
        broadcast_submitted_on_append: Some(true),
        ..Default::default()
    };
    Arc::new(config.validate().expect("the constants agree with one another"))
}
