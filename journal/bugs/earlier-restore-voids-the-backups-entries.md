# After any restore, an older backup gave nothing of a file that had grown

**Found by** an independent test that followed only the manual, run by a model.

**How it showed.** A cluster was restored as planned, and made one more entry. When that file rotted, a restore from the first backup took none of the approvals that it had.

**Cause.** A backup's entries may be used only if they are the first of the cluster's. The only proof was that no restore had come between, and every restore now leaves that mark.

**Fix.** The ledger has the digest of the entries at the end of each file, and before each of the last 10,000 entries. If one equals the backup's, that is proof too.

**Cost.** There is still no proof if a restore came between and over 10,000 entries followed, or if 0.7.0 made the entry after the backup. A new backup after each restore avoids both.

**Test.** `a_backup_from_before_an_earlier_restore_still_gives_the_beginning_of_a_rotten_file`.
