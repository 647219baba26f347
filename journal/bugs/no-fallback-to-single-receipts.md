# Single receipts were not enough

**Found by** an independent test of the Ethereum connector, run by a model.

**How it showed.** W never started behind an endpoint that refused `eth_getBlockReceipts` by a list of methods, for taking no hash, or for the reply's size.

**Cause.** Only the two codes for an unknown method led to `eth_getTransactionReceipt`.

**Fix.** Any refusal does, but for an outage or a limit on the rate (`ethereum-rpc/src/blocks.rs`). A longer list of codes would have missed the next gateway's. If a block's receipts are called absent, one single receipt is tried.
After two refusals in a row, the method is tried again only once in 16 times.

Each refusal would have halved the endpoint's batches down to one call, just when the calls become hundreds of times as many. So a smaller size is now remembered only once it has helped.

**Cost.** One more call for a block whose receipts are really absent.

**Test.** `single_receipts_are_enough_however_a_blocks_are_refused`, which fails without the fix.
