# A repair of the archive was shown before the record had it

**Found by** an end-to-end test of 0.7.0, which was then changed so that it no longer met the moment.

**How it showed.** `status` said that the query log was back, the cluster was killed, and `restore` refused since the log was still being put back.

**Cause.** `status` went by the committed state, and `restore` goes by the recorded one. By reading we found the same for blocks that the archive lacked and a merge then replaced.

**Fix.** The ledger remembers both until the record has them. The test is as it was before the change.

**Cost.** None.

**Test.** `the_query_log_is_back_only_once_the_record_says_so`, `blocks_that_the_archive_lacked_count_as_missing_until_their_replacement_is_recorded`, `entries_outlive_the_archive_and_then_every_disk`.
