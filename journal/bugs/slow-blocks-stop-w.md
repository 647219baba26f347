# An endpoint that was slow only for blocks was never waited for

**Found by** an independent test of the core, run by a model.

**How it showed.** Replies of blocks began after 2.5 s, and all others at once. Nothing was stored in 75 s. An endpoint that was as slow for everything gave W in 14 s.

**Cause.** The latency was measured by asking for the chain's ID, and any quick reply took the allowance back. A pause after the reply's head had none at all.

**Fix.** The node also repeats the request that timed out, and measures its pause. The allowance is for that kind of request, anywhere in the reply, and stands until a minute after it was last needed (`ingest/src/source/allowances.rs`).
Doubling it at each time-out would need no probe, but an endpoint that only hangs would then hold each request for 30 s.

**Cost.** One repeated request for each kind that has timed out. Such an endpoint is asked last for a minute.

**Test.** `an_endpoint_that_is_slow_only_for_blocks_is_waited_for`, which fails without the fix.
