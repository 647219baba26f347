# A spool with an unreadable sector was never collected again

**Found by** an independent test of the operator's tools, run by a model.

**How it showed.** One sector of a node's spool gave EIO. No later round collected that spool, and `status` showed no problem. With
garbage in that sector it healed.

**Cause.** The collector took every failed read for a node that does not answer, and the node itself took no note of it.

**Fix.** The node reports a file that it cannot read. If that has lasted 5 s, the unreadable sectors read as damaged lines, so the rest
is collected and the usual rule for damage decides whether there is a loss. They do not read as zeros, which at a file's end would pass
for an unfinished line. The file is kept under a second name, since the error may yet pass.

**Cost.** Such a file takes room until an operator deletes it. On a file system without hard links it is reported and not collected.

**Test.** `a_sector_that_stays_unreadable_is_reported_and_counts_as_damage_and_one_that_fails_once_does_not`.
