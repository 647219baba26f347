# A loss of power or of two disks took entries of answered questions

**Found by** an independent check under faults, run by a model. It was then documented as a limit, and the checker was made to excuse it.

**How it showed.** After a total power loss, the entry of an export that had ended just before was gone, and `losses` did not name it.
With two older disks, up to 21 judged entries were lost, in periods that the log named.

**Cause.** An answer waited until its entry was written on two nodes, and the sync followed within 50 ms. A power loss was inferred from
a new boot ID beside a marker file, so a disk that dropped writes under a running kernel went unnoticed. Until the next collection, up
to 10 s later, there were only those two copies.

**Fix.** An entry goes to three spools at once, and its answer waits until two have synced it. Each spool has one thread whose sync
serves every line that came during the last. The third copy is finished after the answer, for up to 64 entries at a time. A failed sync
fails the lines that waited for it and ends their file. The marker is no longer written, and one that 0.3.0 left is still heeded.

The checker's `--log-losses` is gone, so it fails on any missing entry, as it did before 0.3.0.

**What remains.** An entry is lost if every node that has it loses its disk before a collection. That is three nodes, or two if no third
answered. The ledger does not know which entries got a third copy, so two lost spools are still named as a possible loss.

**Cost.** Each answer waits for the second fastest of three syncs, and spools take half as many lines again. A slow disk on two of those
nodes now slows answers. One client asked 1,500 times for a fund's holdings, on three nodes that shared one ext4 disk. These are
development builds, alternating on a machine with a load of 30 to 50, so only the differences count. Times are in milliseconds.

| | p50 | p99 |
|---|---|---|
| Before | 5.6, 5.1, 4.4 | 15, 11, 6.5 |
| After | 5.5, 5.9, 5.2 | 11, 47, 15 |

**Tests.** `every_answered_question_stays_in_the_query_log` cuts the power of every node while clients ask. It replaces
`a_lone_question_stays_in_the_query_log`, which slept 2 s before the cut. `a_third_spool_keeps_what_two_recent_images_lack`. Both fail
without the fix.
