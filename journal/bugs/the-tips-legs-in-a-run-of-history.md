# The tip's legs could have a whole run of history refused

**Found by** a model that read the intake, after a rehearsal between machines had lost whole first runs for a like reason.

**How it showed.** It was not seen in a run. No answer could be wrong, but one node would read a large run's events again, up to three minutes later.

**Cause.** During a backfill, the tip's owner kept the legs of settled checkpoints in its next large run. Those blocks had no run meanwhile, so compaction gave their legs to another node's large run too.
If both were on their way at once, the ledger refused the whole of the second.

**Fix.** While a node seals history, the tip's legs and those that it reads from stored events get runs of their own, at once.

**Cost.** A backfill has one more small run of each family for each checkpoint, until those are merged.

**Test.** `the_tips_legs_do_not_wait_in_a_run_of_history`, which failed without the fix.
