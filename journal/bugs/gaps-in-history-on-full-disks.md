# While the disks were full, no gap in history was listed

**Found by** the fix of [the same fault at the tip](gaps-unlisted-on-full-disks.md), which left it as a known issue.

**How it showed.** With no store taking writes, `gaps` was empty although the source withheld an event of a range that was not fetched yet.

**Cause.** Backfill takes no range that it could not store, so nobody looked at those blocks.

**Options.** Every worker could go on and store nothing. That fetches all of history at full speed for nothing, and leaves every range marked as faulty.

**Fix.** After 3 s, one worker fetches the waiting ranges, lowest first, a batch at a time and with no lease. It leases only a faulty window, to list its gaps.

A gap still clears only once its block is stored. Until then the event is missing, so the row is true.

**Cost.** The blocks that this worker gets through are fetched twice.

**Test.** `gaps_in_history_and_at_the_tip_are_listed_while_the_stores_that_take_writes_are_too_few_or_in_one_zone`.
