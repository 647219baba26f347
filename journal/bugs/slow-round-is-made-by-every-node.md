# Every node made the same slow round of the query log

**Found by** the log's benchmark and an independent test, run by a model. It was never released.

**How it showed.** At 10,000 entries a second on twelve nodes that shared four cores, entries took 70 s to reach the archive, and `log` took 53 s.

**Cause.** A node learnt of another's round only when that ended, and nodes are due 2 s apart. So a longer round was joined by the next node, which slowed both, until all twelve read the same spools.

**Fix.** Nodes queue. Each asks the others for their places, and waits for one that collects or has waited longer. The archive still decides between two rounds, so a mistake of the queue costs only work.

| Option | Why not |
|---|---|
| A node whose spool has just been listed puts its turn off by 15 s | It waits as long for a dead collector, and readers still collide |
| Ask only whether another node collects | When that one dies, all who waited start at once |
| A lease in the ledger | The log would need a leader |

A node that does not answer within 1 s is passed over, and so is one that has collected for 15 s. A node joins the queue only after it has read from the archive. Otherwise each node of a zone that is cut off from there would use up a turn.

**What it leaves.** A round of over 15 s is joined by one more node every 15 s. Nodes whose archive answers reads and hangs on writes cost a turn each. The benchmark was not run again.

**Tests.** `a_slow_round_is_made_once_however_many_nodes_are_due_or_asked` counts the passes over the spools. Also `a_collector_that_hangs_is_passed_over_when_its_turn_has_run_out` and
`a_collector_that_dies_or_freezes_is_passed_over_before_that`.
