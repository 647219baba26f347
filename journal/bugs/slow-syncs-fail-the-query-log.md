# Syncs of 2.8 s failed the query log, and made it sync more

**Found by** two independent tests of 0.7.0, and a review of its design, each by a model.

**How it showed.** While every disk took 2.8 s to sync, over a fifth of six questions a second got 503.

**Causes.**

1. A line waits for the sync under way, then for its own, and once more if a round ends its stream. It was given up after 5 s in all.
2. A holder that took over 0.2 s was replaced. When all are slow, a writer so tried every node in turn, and each new stream costs syncs on its holders and on the voters. In a test with 40 slow holders, two questions opened 20 streams.

**Fix.** A line is given up only when no line has counted for 10 s, which is also when `status` says that a disk hangs. A holder is replaced once it takes twice as long as the call that last made a line count, and each replacement doubles that time.

A named loss begins 5 s before its stream's opening, which rested on the old limit. A stream with an older line is now dated back to match, so the ledger's rules did not change.

**Cost.** If too few disks work because they hang, a question gets its 503 after 10 s and not 5. A sync of over 10 s still counts as a hang.

**Tests.** `an_entry_that_waits_for_one_slow_sync_and_then_for_its_own_is_written` and `a_writer_does_not_try_every_node_when_all_have_slow_syncs`.
