# During a dispute, no ABI was built and no lost block fetched again

**Found by** an independent test of the operator's tools, run by a model.

**How it showed.** After `abi add` in a dispute, `period close` and `period diff` of undisputed blocks said "try again later" for good. Undisputed blocks that lost every copy stayed unreadable, though an endpoint had them.

**Cause.** A dispute stopped all upkeep, so the new version was never built. That did little harm until a close began to wait for the newest ABI.

**Options.** Refusing the ABI leaves those that came just before the dispute. Closing under the older version would leave a token's ABI out of a period that never changes.

**Fix.** Decoding and restoring go on during a dispute, and only merging stops. A rival history cannot get in that way, since the ledger refuses a rewrite that holds other blocks.
So a lost segment that reaches into the dispute needs an endpoint with the history that it had.

**Cost.** Disputed blocks are decoded too, for nothing.

**Test.** `new_decoder_versions_take_over_during_a_dispute` and `undisputed_blocks_that_are_lost_during_a_dispute_are_fetched_again`.
