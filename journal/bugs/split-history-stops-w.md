# W stopped where two endpoints' histories met

**Found by** an independent test of the Ethereum connector, run by a model.

**How it showed.** One node had pruned the blocks below 306, and another had just those. W stayed at 255. So it did with two whole nodes that failed for different blocks of one window.

**Cause.** Headers were only ever asked for as a whole window, and a reply ends at the first that is absent or fails. So nobody was asked for those above it.

**Fix.** If the window's headers are not complete after that, the highest missing one is asked for by itself, from every endpoint, and so on down (`ingest/src/fetch/window.rs`).
Letting Ethereum's replies skip absent blocks would have mended pruning only, and not errors, nor Corvid.

**Cost.** Up to 64 requests in a row for such a window, and one more for each probe of a gap.

**Tests.** `two_endpoints_whose_histories_meet_inside_a_window_are_enough` and `two_endpoints_that_fail_for_different_blocks_of_one_window_are_enough`. Both fail without the fix.
