# `restore` took an absent query log for an empty one

**Found by** an independent test that followed only the manual, run by a model.

**How it showed.** The archive's whole folder of the log was gone. A planned `restore` asked for no consent, and shut out the old disks, which had every entry.

**Cause.** `restore` read all that the log's newest round leads to. With no round, or with only older ones, that found nothing missing.

**Fix.** A backup names the time of the last round, and `restore` wants one as late. With no backup, or one of 0.7.0, it wants any round, since every cluster writes one as it starts.
`status` also looks for the last round's slot, so that it vouches for no log that `restore` would refuse.

**Cost.** If only the rounds since the backup are gone, this does not show it. [A later fix](restore-misses-the-log-since-the-backup.md) does.

**Test.** `a_restore_refuses_an_archive_that_lacks_the_end_of_the_query_log_or_all_of_it`, `a_log_that_has_lost_its_end_or_everything_is_not_whole`.
