# `--accept-older-copy` was refused if the backup was newer than the copy

**Found by** an independent test of the operator's tools, run by a model.

**How it showed.** Only last week's copy of the archive and last night's backup were left. `restore` refused, and the only way out that it named gave up the copy's whole query log.

**Cause.** The check that the archive has reached the backup knew nothing of the option.

**Fix.** The option now covers that case. The refusal names both ways out, and what each gives up. A dispute that only the backup has is kept.

An independent test of that fix, run by a model, then saw W go below the backup's behind an endpoint that lagged. A backup's checkpoint had been taken only in a dispute, since it could not be newer than the archive. It is now taken in that case too.

**What stays.** No restore takes the lists from the backup and the query log from the copy.

**Test.** `a_copy_that_is_older_than_the_backup_is_restored_with_consent_and_keeps_its_query_log`.

The test's check of W failed at its first run, by my mistake: it read the restored node's genesis file after the start, which deletes that file. It now reads it before.
