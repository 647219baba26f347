# A restore dropped the dispute in its backup

**Found by** an independent test, run by a model. It was never released.

**How it showed.** The archive was gone when the chain signed a second history. The cluster refused block 200, and a backup of that time had the dispute.
The cluster was then lost, and the archive came back. The restored cluster certified block 200. With the archive in place all along, it refused.

**Cause.** `restore` took the whole state from the record, as if that were never older than a backup. But a dispute takes effect at its commit, and is recorded later.

**Fix.** A backup says whether changes were waiting for the record. If so, its dispute stands unless the record has a lower one, or `--dispute-resolved` is given.

Always keeping a backup's dispute was rejected: an old backup would bring back one that a later restore had settled. Comparing revisions does not work either,
since each new generation raises them whatever it has lost.

**What it leaves.** A dispute that neither the record nor the backup has is lost, until a source serves both checkpoints again.
A revocation that waited for the record is lost too, but its admin got 503.

**Test.** `a_cluster_that_is_lost_while_its_archive_is_gone_hands_on_its_dispute_and_names_the_gap_in_its_log`.
