//! Whether the archive could give the cluster back, found by reading what a restore would.

use crate::node::Node;
use consensus::Record;
use corvid::{Height, Span};
use ledger::{Command, Ledger, RecordStep};
use std::time::Duration;
use store::NodeCheck;
use tokio::time::{Instant, sleep};

/// How long files that were found damaged have to be uploaded again.
const UPLOAD_PATIENCE: Duration = Duration::from_secs(20);
const POLL: Duration = Duration::from_millis(100);

/// Why a restore would fail, or lack something. `files` is what reading the archive's files has just shown.
pub async fn archive_flaws(node: &Node, files: &NodeCheck) -> Vec<String> {
    let unread = files.error.as_ref().map(|error| format!("its files could not all be read: {error}"));
    let (record, (missing, workpapers)) = tokio::join!(record_flaw(node), lacking(node));
    let missing = (missing > 0).then(|| format!("it lacks {missing} certified blocks"));
    let workpapers = (workpapers > 0).then(|| format!("it lacks {workpapers} files of the registers of breaks"));
    [record, unread, missing, workpapers].into_iter().flatten().collect()
}

async fn record_flaw(node: &Node) -> Option<String> {
    let recorded = node.ledger.view().record.head.number;
    match Record::read(&node.archive).await.map(|record| record.map_or(0, |it| it.position.number)) {
        Ok(last) => (last < recorded).then(|| format!("its record ends at entry {last}, and should reach {recorded}")),
        Err(error) => {
            if Record::calls_for_new_start(&error) {
                // The leader's own slow reading might take half an hour to come to it.
                node.ledger.submit(Command::Record(RecordStep::Mend)).await.ok();
            }
            Some(format!("its record could not be read: {error}"))
        }
    }
}

/// Certified blocks, and files of the workpapers.
async fn lacking(node: &Node) -> (u64, usize) {
    let deadline = Instant::now() + UPLOAD_PATIENCE;
    loop {
        let view = node.ledger.view();
        let (missing, are_lost) = (view.unarchived_blocks(), view.losses_in(Span::new(0, Height::MAX)).count() > 0);
        let workpapers = view.unarchived_workpapers();
        if ((missing == 0 || are_lost) && workpapers == 0) || Instant::now() >= deadline {
            return (missing, workpapers);
        }
        sleep(POLL).await;
    }
}
