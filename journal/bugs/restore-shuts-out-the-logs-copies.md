# A restore shut out the last copies of the query log

**Found by** an independent test of the operator's tools, run by a model.

**How it showed.** A cluster was stopped while it refilled a lost archive, with the blocks back and the log not. `restore` exited 0, and 30 of 30 entries that the old stores had were lost. The new log named that.

**Cause.** The restore asked only whether the disks had blocks that the archive lacked. The ledger knew that the log was owed, but only `status` read that.

**Fix.** The restore is refused while it is owed. Its return is now recorded at once, so that the refusal ends with it.

**Cost.** Any mending of the record makes the log owed, for some seconds if it is whole. If every disk is lost just then, the restore needs `--accept-missing-blocks`.

**What failed.** `a_running_cluster_mends_an_archive_that_went_back` kills its cluster in just those seconds now and then, and met the new refusal in a full run. The refusal is right there.
The test keeps its timing, and gives consent to that one refusal, which now comes after the check of the blocks.

**Test.** `a_restore_waits_until_a_lost_archive_has_the_query_log_again`.
