//! The life of a member: open the disk, pass the restart rule, run Raft, and start over if the disk allows.

use crate::folder::{Folder, damage};
use crate::machine::Machine;
use crate::post::{Incumbent, Phase, Post};
use crate::restart::{Announce, Hearing};
use crate::types::{Raft, Vote};
use crate::{recovery, seating, transport};
use openraft::SnapshotPolicy;
use std::io::{self, ErrorKind};
use std::{sync::Arc, time::Duration};
use tokio::time::Instant;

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

const PROBLEM_KEY: &str = "ledger";

impl Post {
    pub fn start_member(self: &Arc<Self>, folder: Folder, routes: &mut net::Routes) {
        transport::serve(self, routes);
        let post = self.clone();
        routes.handle(move |announce: Announce| {
            let incumbent = post.incumbent();
            async move { incumbent?.answer(announce).await }
        });
        tokio::spawn(self.clone().supervise(folder));
    }

    async fn supervise(self: Arc<Self>, folder: Folder) {
        loop {
            let Err(error) = self.run(&folder).await;
            let incumbent = self.incumbent();
            *self.phase.lock() = Phase::Failed;
            if let Some(raft) = incumbent.as_ref().and_then(|incumbent| incumbent.raft.get()) {
                raft.shutdown().await.ok();
            }
            let snapshot = incumbent.as_ref().map(|incumbent| incumbent.snapshot.clone());
            let write_failure = incumbent.and_then(|incumbent| incumbent.log.disk().failure().map(io::Error::kind));
            tracing::error!(%error, "this node's ledger member has stopped");
            let cause = write_failure.unwrap_or(error.kind());
            self.vitals.set_problem(PROBLEM_KEY, Some(format!("its ledger member has stopped: {cause}")));
            // After a failed sync, pages that were never written can read back as if they had been.
            let is_lack_of_room =
                |kind| matches!(kind, ErrorKind::StorageFull | ErrorKind::QuotaExceeded | ErrorKind::FileTooLarge);
            if write_failure.is_some_and(|kind| !is_lack_of_room(kind)) {
                return;
            }
            tokio::time::sleep(REOPEN_INTERVAL).await;
            // Every start costs the others a term, and Raft would stop again at the same snapshot.
            while let Some(snapshot) = &snapshot
                && snapshot.clone().retry_save().await.is_err()
            {
                tokio::time::sleep(REOPEN_INTERVAL).await;
            }
        }
    }

    async fn run(self: &Arc<Self>, folder: &Folder) -> io::Result<std::convert::Infallible> {
        let (incumbent, machine) = self.open(folder).await?;
        *self.phase.lock() = Phase::Open(incumbent.clone());
        let mut hearing = Hearing::new(incumbent.standing());
        let report_if_new = |hearing: &Hearing| {
            let is_new = hearing.membership().get_node(&incumbent.id).is_none();
            self.vitals.set_problem(PROBLEM_KEY, is_new.then(|| "its ledger member is joining".into()));
        };
        report_if_new(&hearing);
        self.await_answers(folder, &incumbent, &mut hearing).await?;
        report_if_new(&hearing);
        *incumbent.floor.lock() = hearing.floor().flatten();
        // Saved as not yet won, or Raft would first sit out that leader's lease, which no read here relies on.
        incumbent
            .log
            .amend(|header| header.vote = Vote { leader_id: hearing.highest_ballot(), committed: false })
            .await?;

        let network = transport::Network { from: Arc::downgrade(&incumbent), peers: self.peers.clone() };
        let raft = Raft::new(incumbent.id, raft_config(), network, incumbent.log.clone(), machine).await;
        let raft = raft.map_err(io::Error::other)?;
        incumbent.note_contact();
        let raft = incumbent.raft.get_or_init(|| raft);
        tracing::info!(
            id = incumbent.id,
            confirmed = hearing.floor().is_some(),
            "this node's ledger member is running"
        );

        let is_above_floor = |hearing: &Hearing| {
            let mut floor = incumbent.floor.lock();
            *floor = hearing.floor().map_or(*floor, |lower| lower.min(*floor));
            incumbent.log.last() >= *floor
        };
        let stand_when_fit = async {
            incumbent.canvass(self, &mut hearing, is_above_floor).await;
            raft.runtime_config().elect(true);
            if raft.wait(None).metrics(seating::is_seated, "a seat").await.is_ok() {
                self.vitals.set_problem(PROBLEM_KEY, None);
            }
            std::future::pending().await
        };
        tokio::select! {
            never = stand_when_fit => never,
            fatal = self.attend(&incumbent, raft) => Err(io::Error::other(fatal)),
            error = incumbent.log.disk().failed() => Err(error),
        }
    }

    async fn await_answers(
        &self,
        folder: &Folder,
        incumbent: &Arc<Incumbent>,
        hearing: &mut Hearing,
    ) -> io::Result<()> {
        let quiet_until = Instant::now() + QUIET_WAIT;
        let mut next_warning = quiet_until;
        let is_enough = |hearing: &Hearing| {
            if Instant::now() > next_warning {
                let silent = hearing.silent_voters().join(", ");
                tracing::warn!(silent, "the ledger waits for more members to confirm that this disk is not an old one");
                self.vitals.set_problem(PROBLEM_KEY, Some(format!("its ledger member is waiting for {silent}")));
                next_warning += QUIET_WAIT * 5;
            }
            hearing.floor().is_some() || (Instant::now() > quiet_until && folder.is_trusted())
        };
        tokio::select! {
            () = incumbent.canvass(self, hearing, is_enough) => folder.unmark_trusted(),
            error = incumbent.log.disk().failed() => Err(error),
        }
    }

    async fn open(self: &Arc<Self>, folder: &Folder) -> io::Result<(Arc<Incumbent>, Machine)> {
        let (post, folder_) = (self.clone(), folder.clone());
        let read = move || recovery::read(&folder_, &post.node.name, &post.founders, post.replica.clone());
        // redb may panic on a damaged page.
        let read = tokio::task::spawn_blocking(read).await;
        let (log, machine) =
            match read.unwrap_or_else(|error| Err(if error.is_panic() { damage(error) } else { error.into() })) {
                Err(error) if error.kind() == ErrorKind::InvalidData => {
                    tracing::error!(%error, "this node's ledger files are damaged; it will rejoin as an empty member");
                    return folder.set_aside().and(Err(error));
                }
                read => read?,
            };
        log.amend(|header| header.starts.insert(rand::random())).await?;
        folder.unmark_founder()?;
        Ok((Arc::new(Incumbent::new(log, machine.snapshot.clone())), machine))
    }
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
