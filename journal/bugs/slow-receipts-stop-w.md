# One block with slow receipts stops W

**Found by** an independent test of clients and connectors, run by a model on 0.7.0.

**How it showed.** The only endpoint took 20 s for one block's receipts, and was prompt otherwise. W stood for the 150 s that were watched, and a gap said that no endpoint served the block.

**Cause.** All calls to an endpoint share one time-out. A silence doubles it, but each prompt poll of the tip takes a tenth off, so every retry has 5 s again.

**Fix.** None has been tried.

**Test.** `known_issue_prompt_polls_take_back_the_time_that_slow_receipts_need`.
