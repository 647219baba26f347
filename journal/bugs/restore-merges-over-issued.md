# A restore during a dispute answered 503 for ever

**Found by** an independent test of [the fix for disputes](restore-certifies-disputed-blocks.md), run by a model. That fix brought it.

**How it showed.** A gap held the restored cluster's W for 45 s. When it cleared, nothing was left to fetch, and W never got to the backup's.

**Cause.** W stands only between two segments, and in a dispute it may go no further than the backup's block. Upkeep had been idle for long
enough to merge the segments on both sides of that block. It knew only W's own border.

**Fix.** `State::watermark_borders` names both, for the planner of merges and for the ledger's check of one.

**Test.** `no_merge_takes_the_border_that_a_restore_must_bring_w_to`.
