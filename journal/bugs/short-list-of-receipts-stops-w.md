# A short list of receipts stopped W

**Found by** an independent test of public reports, run by a model.

**How it showed.** An endpoint left the last receipt out of a block's list, and served each one by itself. W stopped at that block.

**Cause.** Single receipts were asked for only if the list was absent or empty.

**Fix.** They are asked for if it has fewer than the block has transactions, and the endpoint gives the last one.

**Cost.** One more call for such a block.

**Test.** `single_receipts_are_asked_for_if_a_blocks_list_is_short`.
