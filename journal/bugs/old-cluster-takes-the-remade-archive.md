# A replaced cluster took an archive that was made anew for its successor

**Found by** an independent test of the operator's tools, run by a model.

**How it showed.** The archive was lost, the replaced nodes restarted, and the successor's operator made it again while the successor was stopped. The old cluster began a record there, a revoked token worked, and the successor stopped in a conflict.

**Cause.** The name of the owner was lost with the archive.

**Fix.** `set-archive` notes in an empty archive whom it is for, and no other cluster begins a record there. Writing the owner would have been less code. But a wrong owner stops a cluster for good, and a slip with `--dir` would then have ended the one whose disks had the only copies.

**What failed.** At first only a founding read the note, and nothing removed it. An independent test let paused old nodes wake and fill the archive, and showed that a stale note kept a later successor from starting.
A leader now reads it too, and a restore deletes it. A second test showed that a refused `set-archive` had already written the note, which now follows the checks.

**Test.** `a_running_cluster_fills_no_archive_that_was_made_anew_for_another` and `a_replaced_cluster_begins_no_record_in_an_archive_that_was_made_anew_for_its_successor`.
