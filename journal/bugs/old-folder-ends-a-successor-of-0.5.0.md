# A replaced cluster's folder could move the archive of a successor that 0.5.0 had restored

**Found by** an independent test of the operator's tools, run by a model.

**How it showed.** `set-archive` on the old folder marked the archive as moved, and every node of the successor ended.

**Cause.** The guard read only the archive's owner, which 0.5.0 did not write. Its test had restored with the new build.

**Fix.** With no owner, the writer of the record's last entry counts.

**Test.** `a_replaced_cluster_cannot_move_an_archive_that_names_no_owner`.
