# A restore that failed at its last files could not be run again

**Found by** an independent test of the operator's tools, run by a model.

**Cause.** Once the first data folder or key was in place, the folder counted as a cluster's, although it had no `cluster.json` and so no admin's token. `init` had the same fault.

**Fix.** The folder stays marked as unfinished until `cluster.json` is written. A second run then replaces its files, but no data folder that holds anything more than the first run wrote.
The lack of `cluster.json` alone would not do, since an operator may keep that file elsewhere.

**Test.** `a_restore_that_fails_at_its_last_files_can_be_run_again_and_one_that_has_ended_cannot`.
