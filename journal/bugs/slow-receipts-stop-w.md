# One block with slow receipts stopped W

**Found by** an independent test of clients and connectors, run by a model on 0.7.0.

**How it showed.** The only endpoint took 20 s for one block's receipts, and was prompt otherwise. W stood for the 150 s that were watched, and a gap said that no endpoint served the block.

**Cause.** All calls to an endpoint shared one time-out. A silence doubled it, but each prompt poll of the tip took a tenth off, so every retry had 5 s again.

**Fix.** The time now belongs to the call and to its method (`ethereum-rpc/src/silence.rs`). A call that timed out has the full 40 s when it is asked again. A method that was slow keeps twice what it took for a minute.
Giving the whole method 40 s after one time-out was rejected: behind a balancer that loses a request now and then, each loss would then cost 40 s.

The script's block now passes after 25 s and 2 requests.

**Cost.** An endpoint that has gone silent gets 5 s and then 40 s for the same call, where the times rose through 10 and 20.

**Test.** `prompt_replies_do_not_take_back_the_time_that_slow_receipts_need`.
