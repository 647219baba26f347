# A node whose disk hung answered nothing, and looked well

**Found by** an independent test of a node's threads, logs and clock, run by a model.

**How it showed.** One node's file system was frozen. It gave neither answers nor refusals, and `status` had it up and writable.

**Cause.** Each line of the query log was written, under a lock, by whichever async thread had it. A few questions stopped them all,
and with them the task that reports a slow disk. Heartbeats have their own threads, and went on.

**Fix.** A thread of the spool writes the lines. Once a write or sync has taken 5 s, the spool refuses more at once, and the node's
questions are logged by others. A collection first waits for the lines that are queued, and gives up after 10 s, so that collections do
not use up the threads for blocking work. `status` names a write of the ledger or the query log that has taken 10 s, which also covers
nodes that keep no files.

Queries had the same fault with their spill files, and exports when their file was deleted. They now hand their thread's other tasks
on before they touch the disk.

**Cost.** One more hand-over between threads for each line and each write to a spill file. The end of a request, which nobody waits for,
reaches the node's own spool a moment later, so a kill in that moment leaves the entry as it was. A hung disk shows only once something
is written to it.

**Test.** `a_disk_that_hangs_holds_up_no_caller_and_is_soon_given_no_more`. Freezing a real file system needs root, and was done by hand.
Spill files have no test of their own for this.
