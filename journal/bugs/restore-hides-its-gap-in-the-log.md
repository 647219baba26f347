# A restored log did not name the time after its backup

**Found by** an independent test, run by a model.

**How it showed.** Questions that were answered between a backup and the loss of its cluster are in no restored log, and `losses` was empty
for that period. An auditor would conclude that nothing had been asked.

**Cause.** A restore carried over the losses that the backup named, and added none of its own.

**Fix.** A backup says up to when its log is whole, and `restore` adds a lasting loss from then until its own time. A backup of 0.3.0 or
earlier has no such time, so its newest entry's is used, less the 5 s that a write may take. `backup` keeps this loss in its file and does
not fail for it, since whoever restored the cluster knows of it.

**A second find.** The gap first ended when `restore` ran. An independent test let the old nodes answer after that, and found those 20 questions in no
named period (`restore-gap-ends-too-early`). It now ends at the new cluster's first collection, before which that cluster answers nothing.

**Cost.** `losses` is never empty on a restored cluster, for a period that includes the gap. Clusters that 0.3.0 restored name none.

**Test.** `a_restored_log_needs_one_of_three_nodes_and_names_what_came_after_the_backup`, which fails without the fix, and
`a_restored_log_is_a_loss_until_one_copy_is_read_whole_and_its_gap_stays_one`, which fails without the second.
