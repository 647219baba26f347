# The query log of a release before 0.5.0 could be lost during its move

**Found by** an independent test of the operator's tools, run by a model. It made two finds in the same upgrade, and each lost 4,745 of 4,747 entries.

## The archive was lost just after the move

**Cause.** The old files were given up once two stores had the new round. But no spool remembered that round, so after the archive's loss the log went on from an earlier one, and nothing led to the copies.

**Fix.** The move makes an ordinary round before it gives up its source. I first meant to have only its own spool remember the round. But a collector takes a remembered round as proof that all earlier ones have their copies, which would not have been true.

**Test.** `what_has_been_moved_outlives_an_archive_that_is_lost_at_once`.

## The disks were given up before the move

**Cause.** The inventory did not count the old pieces and spools that the ledger still listed. So `status` said `archived through W`, and `restore` asked for no consent.

**Fix.** It counts them, but for pieces that have no copy left.

**Test.** `the_archive_lacks_an_earlier_versions_log_until_that_has_been_moved`.
