# An endpoint's error for one block held W far below it, with no gap

**Found by** an independent test of the core, run by a model.

**How it showed.** The only endpoint gave HTTP 500 for any request that included block 1000. After 45 s W was 127 and nothing was listed.
It was much the same with an endpoint that gave 413 for replies over 1 MB.

**Cause.** Backfill always asked for all the rest of its range, and took any error for a passing one. So each window of 64 blocks cost
seconds of repeats, and then came block by block.

**Fix.** `Source::blocks`, through which every stream now goes, halves its request after an HTTP error and doubles it after a reply. An
error that is left is one for a single block, which is then asked of every endpoint and listed.

The same kind, found by reading: if a window's headers were refused too, all the rest of the range was listed as unanswered and never
fetched. Now that happens only if no endpoint answers at all. Otherwise the gap ends at the first window whose headers are served.

**Cost.** An endpoint that begins to refuse everything gets up to 16 more requests for each open range before it rests. One that refuses
only long replies is no longer shown as a problem.

**Tests.** `a_block_for_which_the_endpoint_gives_an_error_is_listed_and_w_comes_up_to_it`,
`an_endpoint_that_refuses_long_replies_is_asked_for_short_ones` and `blocks_whose_headers_are_refused_too_keep_no_later_ones_from_being_fetched`.
All fail without the fix.
