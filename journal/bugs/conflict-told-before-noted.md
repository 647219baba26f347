# A member told of a conflict before it had noted it

**Found by** reading the code, after a member that had just answered 503 for a conflict was stopped and had no mark of it in its folder.

**How it showed.** The reason says to stop every node. A member that was stopped at once forgot the conflict, so `resolve-conflict --keep`
would refuse it. If all forgot, and the node with the lost entries stayed away, they would answer again from the ledger that lacks those.

**Cause.** Clients got the reason as soon as the alarm was raised. The mark was written only after Raft had shut down and the log had synced.

**Fix.** The member still stops at once and tells the other nodes. It gives clients and the metric the reason only after it has written the
mark, or failed to. A crash before that is like one just before the conflict was found. A node without the ledger role keeps no mark,
and tells of a conflict at once.

**Cost.** The reason comes a few syncs later. While the member's disk hangs, its 503 gives a general one.

**Test.** `a_member_tells_of_a_conflict_only_once_that_would_outlive_a_crash`.
