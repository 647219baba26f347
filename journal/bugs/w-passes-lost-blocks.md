# W advanced over blocks that had no copy

**Found by** an independent test of the core, run by a model.

**How it showed.** A gap held W at 63. The files of the blocks above were lost on every node, and `gaps` said so. When the gap cleared,
W went to 1279, and every scan at the default bound got 503.

**Cause.** W asked whether a segment was linked, settled and decoded, and not whether it could be read.

**Fix.** W stops below a segment that has no copy on a node that is up, and `status` gives that as the reason. It goes on when a holder
is back or the blocks are fetched again. 0.3.0's log is replayed by its own rule, or W would differ from what was issued.

**Cost.** W waits while all holders of a new segment are down. Answers at the higher W would have been refused.

**Test.** `w_stops_below_blocks_that_cannot_be_read_and_goes_on_when_they_can`.
