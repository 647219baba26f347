# A cluster that was lost without its archive left no loss in the query log

**Found by** an independent test, run by a model. It was documented, and never released.

**How it showed.** The archive was gone, 30 questions were answered, and every node was lost. The restored cluster's log had none of them, and named no loss.

**Cause.** Only marks in the archive showed a loss, and none could be written.

**Fix.** `restore` names the period from the last round until the new cluster's first as a possible loss. `backup` does not fail for it.

So every restore names a loss, also one that lost nothing. A heartbeat in the archive would narrow the period, at the price of writes from an idle cluster.
It could not remove it, since the silence after the last heartbeat is the same whether the cluster was dead or cut off.

**What it leaves.** A cluster whose disks all go back, or are all emptied, while the archive is out of reach, and which then starts without a `restore`.
With images, that looks just like a loss of power at the moment they were taken. To name it, every loss of power would have to be named as well.

**Tests.** `a_cluster_that_is_lost_while_the_archive_is_gone_leaves_a_named_loss_however_often_it_is_restored`, and
`a_cluster_that_is_lost_while_its_archive_is_gone_hands_on_its_dispute_and_names_the_gap_in_its_log`.
