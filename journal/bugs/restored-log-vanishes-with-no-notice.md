# A restored cluster that lost its archive at once lost the whole query log, and said nothing

**Found by** an independent test of the operator's tools, run by a model.

**How it showed.** The archive was lost after `restore`, and before the new cluster's first round of the log. Once it had been replaced, the log was empty and named no loss, and `status --check`, `check` and `backup` passed.

**Cause.** The spools notice a log that has gone back, since each remembers the last round. A restored cluster's spools were new, and all that it knew of the old log was in the archive.

**Fix.** `restore` writes the log's last round into the members' new spools. From there on the usual rules apply: the loss is named, and it ends if the rounds come back.
The ledger's time of the restore could have named the loss too. That would have been a second rule, and a notice that nothing could withdraw.

**Test.** `a_restored_cluster_that_loses_its_archive_before_it_starts_says_that_its_query_log_is_lost`.
