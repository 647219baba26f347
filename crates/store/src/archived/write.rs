//! Writing new files to the archive in place of some stores. If it fails or stands still, more stores are written after all.

use super::Archived;
use crate::chunks::Sums;
use crate::node::Local;
use crate::put::{Parcel, Placement, Receipts};
use crate::{Priority, StoreError};
use itertools::izip;
use ledger::{ArchiveCopy, COPIES, COPIES_BESIDE_BUCKET, COPIES_BESIDE_FOLDER, NodeName, Task};
use net::Progress;

/// A smaller write is uploaded behind, with the others of its lease. A request costs more than its third copy.
const LEAST_BYTES: u64 = 256 << 10;

impl Local {
    /// Stores `parcel` safely enough for a commit. The archive has all of its files, or none.
    pub async fn write_everywhere(
        &self,
        parcel: &Parcel,
        sums: &[Sums],
        set: &[NodeName],
        placement: Placement,
    ) -> Result<(Receipts, Vec<ArchiveCopy>), StoreError> {
        let view = self.ledger.view();
        let task = view.leases.get(parcel.copies[0].name.epoch).map(|lease| lease.task.clone());
        let must_archive = task.as_ref().is_some_and(|task| view.must_archive(task));
        let is_backfill = matches!(task, Some(Task::Range(_)));
        let is_large = parcel.priority == Priority::Bulk && parcel.size() >= LEAST_BYTES;
        let is_for_cache = is_large && self.is_cache();
        let is_crowded = is_for_cache && self.is_crowded(&view);
        drop(view);
        let set = match is_for_cache {
            true => &self.stores_with_room(set, parcel.size(), is_backfill, is_crowded).await?,
            false => set,
        };
        let on_stores = |most, receipts| self.replicate(parcel, sums, set, most, receipts);
        if placement == Placement::Lone {
            return Ok((on_stores(1, Vec::new()).await?, Vec::new()));
        }
        let is_passed_over =
            |it: &Archived| it.is_troubled() && !it.is_replying() && self.config.slack.is_zero() && !is_crowded;
        let Some(archived) = self.archived.as_ref().filter(|it| must_archive || (is_large && !is_passed_over(it)))
        else {
            return Ok((on_stores(COPIES, Vec::new()).await?, Vec::new()));
        };
        // One is safe beside a bucket. A second also answers while it and a store are both down, unless it soon goes.
        let most = match task {
            Some(Task::Workpapers) => COPIES,
            _ if (is_crowded && is_backfill) || (is_for_cache && placement == Placement::Interim) => {
                COPIES_BESIDE_BUCKET
            }
            _ => COPIES_BESIDE_FOLDER,
        };
        let progress = Progress::default();
        let upload = archived.write_parcel(parcel, sums, progress.clone());
        if must_archive {
            // Nothing is collected during an outage, so attempts that cannot be committed must not fill the disks.
            let copies = upload.await.map_err(StoreError::NotArchived)?;
            return Ok((on_stores(most, Vec::new()).await?, copies));
        }
        // A busy bucket sets the pace. An upload behind would slow it more, and W would wait for that.
        let upload = async {
            Ok(if is_for_cache { Some(upload.await) } else { parcel.terms().unless_stalled(&progress, upload).await })
        };
        match tokio::try_join!(on_stores(most, Vec::new()), upload)? {
            (receipts, Some(Ok(copies))) => Ok((on_stores(most, receipts).await?, copies)),
            (receipts, _) => Ok((on_stores(COPIES, receipts).await?, Vec::new())),
        }
    }
}

impl Archived {
    /// The pack has the last file's name, so it can be published for as long as any of them.
    async fn write_parcel(
        &self,
        parcel: &Parcel,
        sums: &[Sums],
        progress: Progress,
    ) -> archive::Result<Vec<ArchiveCopy>> {
        let name = parcel.copies.iter().map(|copy| copy.name).max().expect("a parcel has files");
        self.write(name, izip!(parcel.copies.clone(), parcel.bytes.clone(), sums.to_vec()).collect(), progress).await
    }
}
