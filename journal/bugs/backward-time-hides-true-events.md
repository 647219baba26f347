# An unsigned header's time was never checked

**Found by** an independent test of invented tip blocks, run by a model: `backward-time-hides-true-events` and
`huge-time-breaks-provisional-sql`.

**How it showed.** Beside an honest endpoint, another added empty blocks dated 1970 to the true head. A provisional count of the events
since some time was 0 in place of about 1,600. One block dated 2^62 ms made provisional SQL fail with an overflow.

**Cause.** The chain's format says that times rise, and scans are pruned by a binary search on them. Below a checkpoint the chain's key
vouches for that. Above it nobody does, and the tip's owner checked only heights and parents.

**Fix.** A header extends a branch only if its time is later than its parent's, and before the year 2262, where nanoseconds stop fitting
64 bits. An endpoint that serves another is treated as one whose headers do not link. The node's own clock plays no part, since it may be
wrong by any amount.

**What I first got wrong.** I took the first parent's time from its stored segment, and let any time pass if there was none yet, as during
every backfill. An independent test of the fix found that (`backward-time-at-the-frontier`). The owner now asks for the settled block's own
header, which the checkpoint signs.

**Tests.** `a_header_whose_time_does_not_rise_or_is_no_date_extends_no_branch` and
`on_a_settled_block_that_is_not_stored_yet_its_header_gives_the_time`.
