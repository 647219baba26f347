# The query log can name a loss that is not real

**Found by** an independent test of scarce resources, run by a model. Two other ways to it were reasoned, and documented.

**How it showed.** 300 analysts asked nodes that could have 1,024 open files. No node stopped and no entry was lost, but `log` named
lasting losses and `backup` exited 2.

**Cause.** A spool opened its folder for each sync, and took any error for a failed sync. It then counted as having lost lines.

**Fix.** A spool keeps its folder open, and since [lines count only once synced](query-log-answers-before-its-sync.md), no error of a
sync makes it doubt the earlier ones.

**Where no fix is possible.** A loss is also named for good when a disk is replaced while the other nodes restart. Take two histories. In one, an image
of n1 is taken, n0 and n1 sync an entry, n0's disk is replaced, and n1 starts on the image. In the other nothing is asked. Every disk is then the same
in both, and every process is new, so both get the same report. Only the alarm is true of both. A commit before each answer would tell them apart,
but only by moving the same doubt to the voters' disks.

**A second fix.** A loss was also named for good when a disk was replaced while another node was down, and that node was then removed or came back. Any
two lapses that overlapped counted together. A first attempt to tell them apart was given up, because a silent spool could still take entries. Now that
[it has none that the next round does not save](missed-spool-hides-a-loss.md), a lapse or restart that begins after that round is not put on record
against it. Losses that are on record stay. Two nodes that do not answer are still named until one is back, however far apart they fell silent.

**Tests.** `a_moment_in_which_a_spools_folder_cannot_be_opened_is_no_loss` and
`a_disk_that_is_replaced_while_another_node_is_down_is_no_loss_whether_that_returns_or_is_removed` fail without the fixes. The case with no fix is
`known_issue_a_disk_replaced_during_a_total_restart_is_named_as_a_loss`.
