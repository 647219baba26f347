# After a restore, a missing file of sign-offs could not be put back

**Found by** an independent test of the operator's tools, run by a model.

**How it showed.** The pack with the last approval was absent at a restore. The operator then put it back from the bucket's older versions, as the manual says. The approval stayed lost, even after a second restore.

**Cause.** It was a fault of [an earlier fix](live-copy-loses-old-sign-offs.md). `restore` takes the first entries of such a file from an earlier form of it, and makes the rest a lost part. It also took the file off the ledger's list, so nothing looked for it again, and the collector could delete it.

**Fix.** The rest keeps the file. A part's file now ends with that part's entries, and may begin before them, so the ledger needs no new field. Whoever reads the file drops what comes before.

**Cost.** `breaks give-up` can accept such a loss only once the cluster has itself found the file missing.

**Test.** `a_file_of_entries_that_a_restore_has_split_counts_again_if_it_is_put_back`.
