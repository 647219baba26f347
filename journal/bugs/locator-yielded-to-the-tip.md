# The locator's last merge waited 70 s after a large backfill

**Found by** reading the schedule while counting the runs of a backfill of 11 billion events. It writes about 520 runs of the locator and merges 256 at a time, so few may be left at the end.

**How it showed.** In a test only. With fewer than 64 runs, the merge began 70 s after the last run, and `index_backlog` counted it all that time.

**Cause.** The merge yields to the index by account for up to 60 s, and then waits for 10 quiet seconds. Any lease of that index counts, and the tip takes one at each checkpoint. The rule is meant for a small cluster, whose first answers need the cores.

**Fix.** It yields only with fewer than 16 workers.

**Cost.** On a larger cluster the merge may run beside the last merges of the index by account.

**Test.** `many_workers_merge_without_waiting_for_the_index_by_account`, which took 70.4 s of virtual time without the fix.
