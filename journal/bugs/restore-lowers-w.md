# A restore lowered W, and undid changes

**Found by** a model's review of 0.4.0's known issues, with a script.

**How it showed.** A cluster showed W at 1919 and was restored from an earlier backup, with its one endpoint 576 blocks behind. Within 2 s it showed 1343. A token that was
revoked after the backup worked again, and a key's rotation was undone.

**Cause.** Nothing outside the lost cluster knew what had come after the backup. The restore took the endpoints' newest checkpoint for a bound on the old W.

**Fix.** The archive records every change and each W before anyone sees it, and [`restore` starts from that](../restore-from-the-archive.md).

**Tests.** `a_restore_loses_nothing_that_came_after_the_backup`, in a folder and in a bucket, and
`a_restored_cluster_shows_no_lower_w_than_the_old_one_whatever_its_source_says`.
