# A planned restore shut out the rounds of the query log since its backup

**Found by** an independent test of the latest fixes, run by a model.

**How it showed.** The archive's folder of the log was put back to an earlier copy while the nodes were stopped. `restore` from an older backup asked nothing, and 20 entries that the old disks had were gone.

**Cause.** A log that has lost its end looks whole, and only the backup said how far it had gone.

**Fix.** A collector names each round in the object `last-round`, outside the log's folder, before any spool forgets its entries. `restore` refuses unless the log has that round. The object can only make a restore refuse, and it does so if it is damaged.

I weighed a note in the ledger's record, which no restore can do without. But a round needs no leader, so the last rounds of a cluster that has lost its majority would have gone unnoted. Each read of the log would also have waited for the record.

**Cost.** One small write a round. If the object goes back with the folder, nothing tells that from an older copy of the whole archive. Entries that no round has taken yet, of about the last 20 seconds, are still only covered by the notice around a restore.

**Test.** `a_restore_refuses_a_query_log_that_has_gone_back_since_its_backup`, `a_log_that_has_lost_just_its_last_slot_or_its_last_round_too_is_not_whole`.
