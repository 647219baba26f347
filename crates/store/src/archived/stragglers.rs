//! Sends a pack again, under another name, if it takes far longer than others of its size.
//!
//! A bucket shares names among its servers. Without this, uploads pile up at the slowest, which then sets the pace of all.

use crate::hedging::Hedges;
use crate::pace::{Paces, SLOWER};
use ledger::{CopyName, RetryBudget};
use std::time::Duration;
use tokio::time::Instant;

/// An upload straggles no sooner than this.
const LEAST_WAIT: Duration = Duration::from_secs(2);

/// A pack's names differ in the bits from this one up, which no lease's own names reach.
const ATTEMPT_SHIFT: u32 = 48;
const ATTEMPTS: u64 = 3;

pub(super) struct Stragglers {
    least_wait: Duration,
    paces: Paces,
}

impl Stragglers {
    pub fn new(slack: Duration) -> Self {
        Self { least_wait: LEAST_WAIT + slack, paces: Paces::default() }
    }

    /// The name under which `upload` succeeded first. The others' packs are never listed, and are collected.
    ///
    /// Only a failure under the first name ends it.
    pub async fn race<F: Future<Output = archive::Result<()>>>(
        &self,
        budget: &RetryBudget,
        name: CopyName,
        bytes: u64,
        upload: impl Fn(CopyName) -> F,
    ) -> archive::Result<CopyName> {
        let (began, least, upload) = (Instant::now(), self.least_wait, &upload);
        let attempt = |nth: u64| async move {
            let name = CopyName { seq: name.seq | nth << ATTEMPT_SHIFT, ..name };
            let began = Instant::now();
            match upload(name).await {
                Err(_) if nth > 0 => Err(()),
                result => Ok(result.map(|()| (name, began.elapsed()))),
            }
        };
        let lateness = |time: Duration| match self.paces.usual_time(bytes, began) {
            Some(usual) => time.mul_f64(least.div_duration_f64(usual.mul_f64(SLOWER).max(least))),
            None => Duration::ZERO,
        };
        // An upload takes nothing from the disks that questions wait for, so it counts for little.
        let hedges = Hedges { budget, pages: 1, patience: least, usual_time: least };
        let first = hedges.race((0..ATTEMPTS).map(attempt).collect(), lateness, |_| false).await;
        let (name, took) = first.expect("the first attempt always ends the race").result?;
        self.paces.note(bytes, took);
        Ok(name)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::archived::Archived;
    use crate::{chunks::Sums, disk::Stored};
    use archive::{Fault, Memory};
    use bytes::Bytes;
    use ledger::{Command, Epoch, LocalLedger, NodeInfo, RecordStep, Roles};
    use tokio::time::sleep;

    const NAME: CopyName = CopyName { epoch: Epoch(1), seq: 5 };

    /// Each attempt takes so many seconds, and succeeds or not. Gives the one that succeeded, and when the race ended.
    async fn race(stragglers: &Stragglers, mib: u64, attempts: &[(u64, bool)]) -> (Option<u64>, u64) {
        let upload = async |name: CopyName| {
            let (seconds, succeeds) = attempts[(name.seq >> ATTEMPT_SHIFT) as usize];
            sleep(Duration::from_secs(seconds)).await;
            if succeeds { Ok(()) } else { Err(archive::Error::Unreachable(String::new())) }
        };
        let began = Instant::now();
        let name = stragglers.race(&RetryBudget::default(), NAME, mib << 20, upload).await;
        (name.ok().map(|it| it.seq >> ATTEMPT_SHIFT), began.elapsed().as_secs())
    }

    #[tokio::test(start_paused = true)]
    async fn only_an_upload_that_is_far_slower_than_its_like_is_sent_again() {
        let after = async |mib, attempts| {
            let stragglers = Stragglers::new(Duration::ZERO);
            race(&stragglers, 4, &[(1, true)]).await;
            race(&stragglers, mib, attempts).await
        };
        assert_eq!(after(4, &[(3, true)]).await, (Some(0), 3));
        assert_eq!(after(4, &[(99, true), (1, true)]).await, (Some(1), 5));
        assert_eq!(after(8, &[(99, true), (1, true)]).await, (Some(1), 9));
        assert_eq!(after(4, &[(99, true), (99, true), (1, true)]).await, (Some(2), 9));
        assert_eq!(after(4, &[(20, true), (1, false), (1, false)]).await, (Some(0), 20));
        assert_eq!(after(4, &[(1, false)]).await, (None, 1));
        assert_eq!(after(64, &[(999, true)]).await, (Some(0), 999));
    }

    #[tokio::test(start_paused = true)]
    async fn a_lone_upload_is_held_against_the_last_that_arrived() {
        let stragglers = Stragglers::new(Duration::ZERO);
        race(&stragglers, 4, &[(1, true)]).await;
        for _ in 0..2 {
            sleep(Duration::from_secs(60)).await;
            assert_eq!(race(&stragglers, 4, &[(99, true), (1, true)]).await, (Some(1), 5));
        }
    }

    #[tokio::test(start_paused = true)]
    async fn a_bucket_that_has_become_slow_for_all_gets_each_pack_once() {
        let stragglers = Stragglers::new(Duration::ZERO);
        race(&stragglers, 4, &[(1, true)]).await;
        race(&stragglers, 4, &[(30, true); 3]).await;
        assert_eq!(race(&stragglers, 4, &[(30, true)]).await, (Some(0), 30));
    }

    #[tokio::test(start_paused = true)]
    async fn files_are_read_from_the_pack_that_arrived() {
        let info = NodeInfo { name: "a".into(), address: String::new(), zone: None, roles: Roles::ALL };
        let (bucket, ledger, (voters, above)) = (Memory::new(), LocalLedger::new(info), Default::default());
        ledger.apply(Command::Record(RecordStep::Begin { entry: 1, generation: 1, voters, above })).unwrap();
        let grant = ledger::Grant::acquire(&(ledger.clone() as _), Some(ledger::Task::Copy)).await.unwrap();
        let archived = Archived::new(bucket.archive(), ledger, Duration::ZERO).unwrap();
        let (bytes, [first, second]) = (Bytes::from(vec![7; 1000]), [(); 2].map(|()| grant.next_name()));
        let sums = Sums::of(&bytes);
        let write = |name| {
            let file = Stored { file: name, name, hash: sums.file_hash(), bytes: 1000 };
            archived.write(name, vec![(file, bytes.clone(), sums.clone())], Default::default())
        };
        assert_eq!(write(first).await.unwrap()[0].pack, first);
        bucket.set(Fault::Slow(Duration::from_secs(3600)));
        let recover = async {
            sleep(Duration::from_secs(1)).await;
            bucket.set(Fault::None);
        };
        let copy = tokio::join!(write(second), recover).0.unwrap()[0];
        assert_ne!(copy.pack, second);
        let path = crate::archived::path(&archived.folder(copy.pack).unwrap(), copy.pack);
        let [part, _] = crate::archived::parts(sums.file_hash(), 1000, copy.offset);
        assert_eq!(archived.reader.read(&path, part, 0..1000).await.unwrap(), bytes);
        grant.commit(Vec::new(), ledger::Work::Upload(vec![(second, copy)])).await.unwrap();
    }
}
