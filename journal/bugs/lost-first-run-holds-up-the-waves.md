# A first run that its writer lost held up every wave of sums

**Found by** reading the feed, after [the fourth run at 11 billion events](../where-the-time-goes.md#the-fourth-run) had no wave before W. The schedule's model then repeated that with one lost run. That the real run lost one is [an inference](../backfill-phases.md#why-the-waves-came-late).

**How it showed.** The first job of sums began 40 s after W, for blocks that had been stored three minutes earlier.

**Cause.** A worker lets go of a run's legs if two attempts to write it fail, and a restart loses all that it holds. While it is up, those blocks were left to it until they were overdue, and it followed that rule too.
The feed looks at the log once in 90 s, so a block of the first 90 s is overdue at second 180. A wave has no hole before it, and then also waits for the late run's merge.

**Fix.** A worker knows which ranges it has sealed, and which segments it had stored before it started. It reads those at once unless it has their legs. Other workers wait as before, so no two write the same blocks.

**Cost.** A worker that cannot write runs reads and sorts their blocks again and again from the start, where it used to begin that after 90 s. Where some workers have no store, a restart still leaves a hole for 90 to 180 s. It has not run at 11 billion events.

**Tests.** `a_worker_that_could_not_write_a_run_reads_its_blocks_again_at_once` and `a_worker_that_restarts_during_a_backfill_reads_at_once_what_it_had_in_memory`. In the model, `a_first_run_that_is_made_up_for_late_holds_up_every_wave`.
