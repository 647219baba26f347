//! A node's regular look at the archive: it reports what is wrong, and answers `restore`'s roll call.

use anyhow::Result;
use archive::{Archive, Error};
use consensus::{Consensus, Halt};
use futures::{StreamExt, stream};
use ledger::{Command, Ledger, RecordStep, Vitals};
use std::{ops::RangeInclusive, time::Duration};
use tokio::time::{Instant, sleep};

/// Between two checks of the marker, on a member of the ledger and on the others, of which there may be hundreds.
const MEMBERS_REST: RangeInclusive<Duration> = Duration::from_secs(1)..=Duration::from_secs(120);
const OTHERS_REST: RangeInclusive<Duration> = Duration::from_secs(10)..=Duration::from_secs(120);

/// Ends only if the archive that the node was started with turns out to be one that it must not use. A node that has
/// used its archive goes on answering whatever becomes of it, unless the cluster has another.
pub async fn watch(archive: &Archive, ledger: &Consensus, is_member: bool) -> Result<()> {
    tokio::select! {
        refused = check(archive, if is_member { MEMBERS_REST } else { OTHERS_REST }) => Err(refused.into()),
        stray = ledger.stray_archive() => Err(stray.into()),
        () = answer_roll_calls(archive, ledger), if is_member => unreachable!("a member listens for as long as it runs"),
        never = mend_when_remade(archive, ledger), if is_member => never,
        never = report(archive, ledger.vitals()) => never,
    }
}

async fn check(archive: &Archive, rest: RangeInclusive<Duration>) -> Error {
    let (mut was_usable, mut sound_since) = (false, Instant::now());
    loop {
        match archive.check().await {
            Err(refusal @ Error::Refused(_)) if !was_usable => return refusal,
            checked => was_usable |= checked.is_ok(),
        }
        let due = Instant::now() + archive.rest(sound_since.elapsed(), rest.clone());
        while Instant::now() < due {
            sleep(*rest.start()).await;
            // It is shown until a request succeeds.
            if archive.problem().is_some() {
                sound_since = Instant::now();
                break;
            }
        }
    }
}

/// It looks at its start, and after each problem. So does whoever would call the archive whole.
async fn mend_when_remade(archive: &Archive, ledger: &Consensus) -> ! {
    let mut is_due = true;
    loop {
        sleep(*MEMBERS_REST.start()).await;
        is_due = archive.problem().is_some() || (is_due && mend_if_remade(archive, ledger).await.is_err());
    }
}

/// Has the cluster put back all that the archive lacks, if `set-archive` has found a part of it gone.
pub async fn mend_if_remade(archive: &Archive, ledger: &Consensus) -> Result<()> {
    if archive.is_remade().await? {
        ledger.submit(Command::Record(RecordStep::Mend)).await?;
        archive.forget_remade().await?;
    }
    Ok(())
}

/// With a bucket, the others leave this to the leader for as long as that can do it.
async fn answer_roll_calls(archive: &Archive, ledger: &Consensus) {
    let node = ledger.vitals().node();
    let is_able = |leader| ledger.view().nodes.get(&leader).is_some_and(|it| complaint(&it.health.problems).is_none());
    let listen = |()| async {
        let is_relieved = archive.is_bucket() && ledger.leader().filter(|leader| leader != node).is_some_and(is_able);
        if !is_relieved && ledger.halt() != Some(&Halt::TakenOver) {
            ledger.heed_roll_call().await;
        }
    };
    stream::repeat(Archive::ROLL_CALL_INTERVAL).then(sleep).for_each_concurrent(None, listen).await;
}

/// The one among a node's problems that is about the archive.
pub fn complaint(problems: &[String]) -> Option<&String> {
    problems.iter().find(|problem| problem.starts_with(Error::PREFIX))
}

/// Apart from the looks, which take long just when there is something to report.
async fn report(archive: &Archive, vitals: &Vitals) -> ! {
    loop {
        vitals.set_problem("archive", archive.problem());
        sleep(Archive::ROLL_CALL_INTERVAL / 4).await;
    }
}
