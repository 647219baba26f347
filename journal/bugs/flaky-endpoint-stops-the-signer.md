# An endpoint that failed now and then stopped the signer

**Found by** an independent test of the fixes to restores, copies and the signer, run by a model.

**How it showed.** The signer's endpoint took no batches, and gave 502 for one request in ten. There was no W after 60 s. 0.5.0 reached block 319 in 2 s.

**Cause.** Since [the signer links its blocks](the-signer-signed-an-orphan.md), a vote needed 64 calls in a row. The client repeated a failed batch in smaller ones, but never a single call, and the signer kept nothing after a failure.

**Fix.** The client sends a single call up to six times (`ethereum-rpc/src/client.rs`). Repeating it in the signer alone would have left the same fault in ingest, replays and `balances`.
The signer also keeps how far it has come within 64 blocks (`signer/witness.rs`), so neither a failure nor the two minutes that a vote may take undo its work.

Linking had also made a vote cost one round trip for each 64 blocks, one after another. Eight are now read at once, and are checked against each other afterwards.

**Cost.** An error that stays is reported 0.3 s later, after five more calls.

**Tests.** `a_single_call_that_fails_now_and_then_is_repeated` and `an_endpoint_that_takes_no_batches_and_fails_now_and_then_is_enough`. Both fail without the fix.
