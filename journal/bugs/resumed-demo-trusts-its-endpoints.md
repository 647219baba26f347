# A resumed demo trusted the endpoints that it was told not to

**Found by** an independent test, run by a model.

**How it showed.** Two anvils shared 70 blocks. In block 71 the true one paid a wallet 20, and the false one paid it 666. A demo with
`--rpc FALSE --finality-rpc TRUE` rightly stopped at block 63. It was stopped, and resumed with only `--rpc FALSE`. It then certified the 666, under
the same chain key. Resumed with no option, it did not. If the true block 127 had been signed first, the result was a dispute.

**Cause.** The default of `--finality-rpc` is each `--rpc`, and it was applied again on every resume that changed the endpoints.

**Fix.** The demo records that endpoints were named for finality. Only another `--finality-rpc` replaces them.

**Test.** `a_resumed_demo_keeps_the_endpoints_that_it_was_told_to_trust`.
