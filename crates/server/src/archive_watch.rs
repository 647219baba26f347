//! A node's regular look at the archive: it reports what is wrong, and answers `restore`'s roll call.

use anyhow::Result;
use archive::{Archive, Error};
use bytes::Bytes;
use consensus::{Consensus, Halt};
use ledger::{Ledger, Vitals};
use std::time::Duration;

/// A cluster may have hundreds of nodes without the ledger role, and a bucket charges for each request.
const OTHERS_INTERVAL: Duration = Duration::from_secs(10);

/// Ends only if the archive that the node was started with turns out to be one that it must not use. A node that has
/// used its archive goes on answering whatever becomes of it.
pub async fn watch(archive: &Archive, ledger: &Consensus, is_member: bool) -> Result<()> {
    let vitals = ledger.vitals();
    let looks = async {
        let (mut was_usable, mut answered) = (false, Bytes::new());
        loop {
            match archive.check().await {
                Err(refusal @ Error::Refused(_)) if !was_usable => return Err(refusal.into()),
                checked => was_usable |= checked.is_ok(),
            }
            if is_member && ledger.halt() != Some(&Halt::TakenOver) {
                archive.answer_roll_call(&vitals.node().to_string(), &mut answered).await.ok();
            }
            tokio::time::sleep(if is_member { Archive::ROLL_CALL_INTERVAL } else { OTHERS_INTERVAL }).await;
        }
    };
    tokio::select! {
        refused = looks => refused,
        never = report(archive, vitals) => never,
    }
}

/// The one among a node's problems that is about the archive.
pub fn complaint(problems: &[String]) -> Option<&String> {
    problems.iter().find(|problem| problem.starts_with(Error::PREFIX))
}

/// Apart from the looks, which take long just when there is something to report.
async fn report(archive: &Archive, vitals: &Vitals) -> ! {
    loop {
        vitals.set_problem("archive", archive.problem());
        tokio::time::sleep(Archive::ROLL_CALL_INTERVAL / 4).await;
    }
}
