//! What a node does between SIGTERM and its exit, so that a restart loses no question.

use anyhow::Context;
use consensus::Consensus;
use futures::future::join_all;
use ledger::{Command, Lease, Ledger, Task};
use query_log::QueryLog;
use runtime::stopping::{self, Closer, STOP_LIMIT, TERMINATED};
use std::time::Duration;
use tokio::time::{Instant, sleep, timeout, timeout_at};

/// How long a node takes new connections after `/readyz` has begun to fail, so that load balancers notice first.
const NOTICE: Duration = Duration::from_secs(5);

/// The end of [`STOP_LIMIT`], which is kept for the query log, for giving up leases and for the log.
const LAST_STEPS: Duration = Duration::from_secs(3);

/// The pause between two attempts at handing over. An election may have made this node the leader again.
const HANDOVER_INTERVAL: Duration = Duration::from_secs(2);

pub async fn stop_on_sigterm(ledger: &Consensus, query_log: &QueryLog, clients: Closer) -> ! {
    stopping::sigterm().await;
    let deadline = Instant::now() + STOP_LIMIT - LAST_STEPS;
    ledger.vitals().note_stopping();
    let handing_over = async {
        loop {
            revoke(ledger, |lease| lease.task == Task::Tip).await;
            ledger.give_up_leading().await;
            sleep(HANDOVER_INTERVAL).await;
        }
    };
    let finishing = async {
        sleep(NOTICE).await;
        if timeout_at(deadline, clients.close_all()).await.is_err() {
            tracing::warn!("some questions are still running, and are cut off");
        }
        let closed = timeout_at(deadline + LAST_STEPS / 3, query_log.close()).await;
        if let Err(error) = closed.context("the archive is slow").flatten() {
            tracing::warn!(error = format!("{error:#}"), "the query log's last entries may be on the disks alone");
        }
    };
    tokio::select! {
        () = handing_over => {}
        () = finishing => {}
    }
    // Others would otherwise wait for them to lapse.
    timeout(LAST_STEPS / 3, revoke(ledger, |_| true)).await.ok();
    stopping::stop(TERMINATED)
}

async fn revoke(ledger: &Consensus, is_given_up: impl Fn(&Lease) -> bool) {
    let is_own = |lease: &&Lease| lease.holder == *ledger.vitals().node() && is_given_up(lease);
    let epochs = Vec::from_iter(ledger.view().leases.iter().filter(is_own).map(|lease| lease.epoch));
    join_all(epochs.into_iter().map(|epoch| ledger.submit(Command::Revoke(epoch)))).await;
}
