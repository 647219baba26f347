# A restored cluster lacked the backup's whole query log, and named no loss

**Found by** an independent test of the operator's tools, run by a model.

**How it showed.** The first two members of a restored cluster did not come up, and the other three were started with `trust-disk`. The log
had 0 of 50 entries, `losses` was empty, and `backup` exited 0. The same happened when one was not started and the other crashed during
the first collection.

**Cause.** `restore` left the log in two spools, and nothing else knew of it. A node that never registered is not asked, and a spool that
was never collected counts as intact.

**Fix.** The genesis says when it was restored, and the ledger is founded with a loss of everything before then. The restored file ends
with the line for [the gap](restore-hides-its-gap-in-the-log.md). The commit that brings that line, from a copy with no damaged one,
takes the loss away. The log goes to three members, so any majority of five has it.

**Cost.** The first collection reads a third copy. A log of more than 16 MiB is stored once for each copy that is read, until its pieces merge.

**Tests.** `a_restored_log_needs_one_of_three_nodes_and_names_what_came_after_the_backup`, which fails without the fix, and
`a_restored_log_is_a_loss_until_one_copy_is_read_whole_and_its_gap_stays_one`.
