# A batch that was cut before any reply was never halved

**Found by** an independent test of the Ethereum connector, run by a model.

**How it showed.** A gateway hung up on batches of over 20 calls. After 170 such cuts they still had 64, and there was no W.

**Cause.** Any failure before the reply's first byte counted as an unreachable endpoint.

**Fix.** Only a failure to connect does (`ethereum-rpc/src/http.rs`). A batch that stays unanswered for the longest silence, 40 s, is halved too.

**Cost.** An endpoint that hangs up on everything gets about a dozen requests before it counts as failed.

**Test.** `a_batch_on_which_the_endpoint_hangs_up_is_halved`, which fails without the fix.
