# A bare "limit exceeded" for a block's receipts stops W (open)

**Found by** an independent test of the fixes to endpoints and leases, run by a model.

**How it shows.** An endpoint answers `eth_getBlockReceipts` with -32005 "limit exceeded", and serves single receipts. W stops, and `status` says that it limits the rate.

**Cause.** That code and those words are also the standard ones for a rate limit.

**What to try.** Falling back on every such reply would send hundreds of calls for one to an endpoint that asks for fewer. It would have to follow several refusals of that method alone, with other calls answered in between. That has not been built.

**Test.** `known_issue_a_bare_limit_on_a_blocks_receipts_passes_for_a_rate_limit`.
