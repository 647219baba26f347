# `status` called an empty archive whole

**Found by** independent tests of the operator's tools and of the core under faults, each run by a model.

**How it showed.** For up to nine seconds after `set-archive` had made an empty bucket, `status` said `archived through W`. A script that waited for those words gave up the disks, and nothing was left to restore.

**Cause.** `status` repeated what the ledger believed, and the ledger learned of the loss only from the leader's next write or its slow reading.

**Fix.** `status` looks for the newest object of each kind before it says so, and starts the repair if one is absent. A node that cannot reach the archive says that it cannot vouch for it.
Whoever puts an object of the query log back now tells the ledger, so that no node vouches for the log until all of it has been compared.
A leader that finds the archive lost again during a repair begins that repair again. It used to go on with the first one, whose listing might be of the archive that had gone. We found that by reading, and it has no test of its own.

**Cost.** Up to five small reads of the archive for each `status`, at once, and up to three seconds while the archive hangs unnoticed. The metrics make none.

**Test.** `the_disks_may_go_once_status_vouches_for_a_new_archive`, `the_disks_may_go_once_status_vouches_for_an_archive_that_went_back`, `the_disks_may_go_once_status_vouches_for_an_archive_that_lost_a_folder`, `a_reader_that_puts_one_object_back_has_the_ledger_doubt_the_rest`.
