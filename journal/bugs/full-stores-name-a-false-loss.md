# Beside full stores the query log named a false loss

**Found by** an independent test of the record, copies and the query log, run by a model.

**How it showed.** The stores were full. One node was restarted, and 25 s later another got a new disk. No entry was missing, but `losses` named the
second for good, and `backup` exited 2.

**Cause.** A round that can store no piece committed nothing. So the whole shortage was one round, in which any restart counted against any lost disk.
The alarm was not idle: had the restart been on a recent image, some entries would have had one copy for as long as the shortage lasted.

**Fix.** Such a round counts the spools that have each entry, and copies to a second spool any that only one has (`query-log/src/copies.rs`). Then it
commits, and leaves each position and time where it was. What a round stands for still holds: whatever came before it survives one more fault.

**What it leaves.** If a spool has damaged lines, or no second spool has room, the alarm errs on the safe side, as before
([lone-entry-keeps-nodes-out.md](lone-entry-keeps-nodes-out.md)).

**Cost.** While the stores are full, each start or stop of a node has the spools read a second time, with about 16 bytes of memory for each line.

**Tests.** `beside_full_stores_a_restart_and_later_lost_disks_lose_nothing_and_name_nothing`, which fails without the fix, and
`a_node_that_returns_beside_full_stores_takes_entries_again`.
