# Answers by time were certified after the chain's clock had gone back

**Found by** an independent test against anvil, run by a model.

**How it showed.** Block 63 had the time 22:14:23, and block 64 had 22:13:30. W stopped at 63, but holdings at 22:14:00 were certified without block 64.

**Cause.** A time stands for the block before the first later one, which is right only if times never fall. W stopped at a fall, and nothing else knew of it.
Within a segment it was a gap with a text for a reason, which named the wrong block and was fetched again without end. At the tip it was not recorded at all.
Provisional answers went past a fall between two segments, and were then pruned by a search on times that were out of order.

| Option | Why or why not |
|---|---|
| Give each block the latest time so far | W would go on. But a block's time would not be its header's, and a range could not be sealed before those below it |
| Refuse only the times from the fallen one on | The tip reads nothing above a fall, so a later block may be earlier still |
| Act only on signed blocks | A development node may never make the 64 blocks that the next signature needs |
| **Refuse every time once a fall is known** | Questions by block go on |

**Fix.** `State::time_falls_at` finds a fall in the gaps or between stored segments. Bounds and SQL's limits then take no time, and provisional answers end below it.
The tip's owner lists an unsigned fall if more than half of its endpoints serve it, so that a minority cannot stop answers. Another block at that height clears it.

An answer that was given before the cluster read that block cannot be prevented.

**Test.** `once_the_clock_is_set_back_only_blocks_are_answered_for`.
