# A replaced cluster gave its successor's query log a false loss

**Found by** an independent test of the operator's tools, run by a model.

**How it showed.** After `restore --take-over`, old nodes that ran on wrote a round. The new log then said for good that most voters had lost their disks, and `backup` exited 2.

**Cause.** Any round closed the restore's gap and noted its own disks.

**Fix.** A node that knows of the take-over leaves the gap open, and writes no round once the log has other disks than its cluster's. Forbidding all its rounds would have lost its last entries.
We first meant to name the owner in the log. But then an archive that went back, or two restores at once, could have shut out the right cluster for good.
An independent test of that fix kept asking the old nodes. Their refusals left marks in the archive, which the successor took for lost entries. Such a node now logs no new request, and answers none.

**Test.** `a_replaced_cluster_archives_its_last_entries_and_gives_its_successor_no_false_loss`.
