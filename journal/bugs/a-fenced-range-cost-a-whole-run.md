# A fenced range cost its worker a whole run

**Found by** a rehearsal on six machines with 400M events, run by a model. One node was paused for 20 s.

**How it showed.** For about 15 s after W nobody held a lease, and 68M events had no run. The nodes' logs had several commits that were refused as taken, each on a node that had had a range fenced before. No answer was wrong.

**Cause.** A worker keeps a sealed range's legs, and confirmed them once the ledger had settled those blocks with that hash, whoever had stored them. After a pause, or when a slow range was given to another, two workers had the same legs.
If their runs were on their way at once, the ledger refused the whole of the second. Its events were read again only after the backfill, by one node.

We first blamed the timer after which a segment's holder reads it again. That could not have run out so early.

**Fix.** A range's legs are bound to its lease, and are dropped if another lease stores the blocks. A run whose own lease has ended is stored once more from memory.

Keeping all legs until their run is committed would mend any refusal. It was not built, since by estimate it takes 400 MiB more on each node of a small cluster.

**Cost.** The legs of the tip and of compaction are confirmed only once their commit has returned, which may be a quarter of a second later.

**Test.** `a_worker_drops_the_legs_of_a_range_that_another_has_stored_in_its_place` and `a_run_whose_lease_has_ended_is_stored_again_from_memory`. Both fail without the fix. The rehearsal was not repeated for this entry.
