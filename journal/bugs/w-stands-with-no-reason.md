# W stands on Ethereum with no reason

**Found by** an independent test of the fixes to endpoints and leases, run by a model.

**How it showed.** While the only endpoint hung, `stalled` gave a reason for about 3 s after each timeout, and none in between. While it had stopped following the chain and the signer went on, `status` showed a lag of 0 and no problem.

**Causes.** A problem lapsed after 5 s, which was meant to outlast a timeout. [Timeouts now grow](slow-blocks-stop-w.md) to 40 s. And an endpoint that lags announced the last checkpoint that it could serve, with no word of the newer one.

**Fix.** On a node that watches the chain, an endpoint's latest failure stands until it replies. One that lacks the signer's newest checkpoint is named, and still serves the blocks that it has.
The signer also gave no reason while one of its two nodes was stuck. It now reports a missed quorum once half of them are well ahead.

**Tests.** `one_of_two_endpoints_that_is_stuck_is_reported`, `a_watched_endpoints_latest_failure_stands_until_it_replies` and `an_endpoint_that_stops_below_the_signers_checkpoint_is_named`.
