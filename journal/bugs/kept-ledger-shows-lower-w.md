# A kept ledger showed its lower W, and a restore named the wrong block

**Found by** an independent test of the fixes to ingest, restores and copies, run by a model. No release has the wait that it concerns.

**How it showed.** After `resolve-conflict --keep`, questions got 503, but `/v1/watermark` gave a W below the old one. A restore that stood at a gap
said that it waited for a block which it had passed, and not how to go on.

**Cause.** The HTTP layer had its own test for a restore, which needed a backup's W, and named that.

**Fix.** It asks the ledger's state whether it is restoring, and to which block. At a gap above the backup's W, the refusal names `--allow-lower-watermark`.

**Cost.** None.

**Tests.** `a_kept_ledger_shows_no_w_though_it_never_had_a_backups` and `a_restored_cluster_shows_no_lower_w_than_the_old_one_unless_that_is_allowed`.
