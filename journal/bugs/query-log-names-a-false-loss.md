# The query log can name a loss that is not real

**Found by** an independent test of scarce resources, run by a model. Two other ways to it were reasoned, and documented.

**How it showed.** 300 analysts asked nodes that could have 1,024 open files. No node stopped and no entry was lost, but `log` named
lasting losses and `backup` exited 2.

**Cause.** A spool opened its folder for each sync, and took any error for a failed sync. It then counted as having lost lines.

**Fix.** A spool keeps its folder open, and since [lines count only once synced](query-log-answers-before-its-sync.md), no error of a
sync makes it doubt the earlier ones.

**Still open.** A loss is also named for good when a disk is replaced while the other nodes restart, or while another node is down and is
then removed. In the first case the disks are the same as if a node had come back [on a recent image](recent-image-hides-lost-entries.md).
In the second, the ledger does not know whether the two nodes shared an entry that had no third copy. Both err on the safe side.

**Tests.** `a_moment_in_which_a_spools_folder_cannot_be_opened_is_no_loss`, which fails without the fix. The first open case is
`known_issue_a_disk_replaced_during_a_total_restart_is_named_as_a_loss`.
