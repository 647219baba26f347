# An endpoint that limits spans was never followed at the tip

**Found by** an independent test of the core, run by a model.

**How it showed.** The endpoint gave 413 for spans of over 100 blocks. Backfill adapted, but the tip stored nothing, and W followed a whole checkpoint late.

**Cause.** Only requests for blocks were halved after an error. The tip asks for 192 headers, a gap's report for 64, and the watcher for the checkpoints of up to 448 blocks.

**Options.** The tip could ask for fewer, which leaves the other two and any lower limit. It could halve its own request, but each refusal that reaches it has already put the endpoint to rest.

**Fix.** `Source::in_parts` halves every request that has a span. The tip's request ends at the first part that is empty.

**Cost.** The limit is not remembered, so each request finds it again. An endpoint that errs on everything gets up to eight requests for headers where it got one.

**Test.** `the_tip_is_followed_although_the_endpoint_limits_spans` and `a_block_that_is_left_out_is_named_although_the_endpoint_limits_spans`.
