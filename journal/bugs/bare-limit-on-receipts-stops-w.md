# A bare "limit exceeded" for a block's receipts stopped W

**Found by** an independent test of the fixes to endpoints and leases, run by a model.

**How it showed.** An endpoint answered `eth_getBlockReceipts` with -32005 "limit exceeded", and served single receipts. W stopped, and `status` said that it limited the rate.

**Cause.** That code and those words are also the standard ones for a rate limit.

**Fix.** Falling back on every such reply would send hundreds of calls for one to an endpoint that asks for fewer. So the client first waits the limit out for 10 s, as before. It then asks for one receipt, and falls back only if that comes.
A block's receipts are tried again at doubling intervals, since each try takes those 10 s.

**Cost.** A real limit that begins between a block and its receipts takes 20 s, for 10, to be given up on.

**Test.** `single_receipts_are_enough_if_only_a_blocks_meet_a_bare_limit`.
