# Full stores refused every larger fund

**Found by** an independent test of 0.7.0's holdings, run by a model. 0.6.0 had answered.

**How it showed.** The stores filled before the index was written. A fund of 40 wallets then got `not_ready` for as long as they were full.

**Cause.** Any lease for runs or sums counted as proof that sums were coming, and workers took one for each attempt that failed.

**Fix.** Nothing counts as coming while the stores take no writes, so the script's fund is answered with no refusal. For any other cause, each node remembers the stage of the work that a question waits for: the open jobs over its first
lacking block, and before those the holes of history and the shards of large merges. Once that has not changed for a minute, the fund is summed directly.

**What would not do.** Any commit of a run or of sums cannot count as progress, since the tip makes one at every checkpoint.

**Cost.** If one job alone runs for over a minute, questions about its fund begin a direct sum beside it.

**Tests.** `no_sums_are_waited_for_while_the_stores_take_no_writes` and `sums_that_get_no_further_are_waited_for_only_so_long`.
