# On a narrow link, backfill starved itself

**Found by** an independent test of the core, run by a model.

**How it showed.** Twelve workers shared 4 Mbit/s. After 180 s and more bytes than the history has, a sixth of it was stored. Three workers finished in 140 s.

**Cause.** Each reply had to bring 64 kB/s. One that was dropped was followed by eight requests at once, each slower still.

**Fix.** The first reply that crawls is still dropped, and marks its endpoint as narrow. That endpoint is then asked last, its replies need only 256 bytes a second, and a node reads two at a time (`ingest/src/source/http.rs`).
Just lowering the rate would have let a trickling endpoint hold its share of all requests. One that trickles is still left after 30 s if another is ready. If the others are narrow too, those 30 s are for each frame.

A turn is held for one frame. Held for a whole reply, it would deadlock, since a fetch puts its stream aside while it asks for single blocks.

That alone did not finish the backfill: ranges were also [taken from working holders](ranges-taken-from-working-holders.md).

Ethereum had the same mistake. Two endpoints that took no batches and 1.2 s a call were each left for the other every 30 s, and 256 blocks were not certified after 700 calls. One that would need 30 s for a window now counts as narrow too,
and a reply gives its frames request by request. That takes 81 s and 323 calls.

**Cost.** A lone endpoint that trickles is read to the end, where a new request might have been quicker.

**Tests.** `a_reply_that_crawls_is_read_to_its_end_if_no_endpoint_is_quicker`, which fails without the fix. `an_endpoint_that_trickles_does_not_hold_w_while_another_has_the_blocks` guards the other side.
The rule for several endpoints has `a_long_reply_is_left_only_if_it_stands_still_or_another_endpoint_may_be_quicker` and `an_ethereum_endpoint_that_needs_minutes_for_a_window_is_not_taken_for_a_quicker_one`.
