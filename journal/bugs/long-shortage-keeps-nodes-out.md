# After a long shortage of room, no node could return

**Found by** reading, by a model, and then shown in a test with a lower limit.

**How it showed.** The stores were full, and more entries waited than a round may hold in memory, which is 256 MiB compressed. A node that came back on
a new disk never became ready.

**Cause.** The round failed at that limit, and a spool takes entries only after a committed round.

**Fix.** The round drops what it cannot hold, and commits as [one that could not copy every entry](lone-entry-keeps-nodes-out.md) does.

**What it leaves.** Such a round makes no second copies, so its restarts and lost disks count together with later ones until there is room. `log` and
`backup` still get 503, because they would show only a part.

**Test.** `more_waiting_entries_than_a_round_can_hold_keep_no_node_out_and_their_loss_is_named`.
