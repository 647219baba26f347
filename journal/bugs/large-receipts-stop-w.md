# A block with over 256 MiB of receipts stopped W

**Found by** an independent test of clients and connectors, run by a model on 0.7.0.

**How it showed.** A valid block on anvil, of 294 million gas, had 266 MiB of receipts. W stood, no gap was listed, and `status` said that the endpoint sent malformed replies.

**Cause.** A reply may have 256 MiB, which was chosen for 60 million gas. Receipts that were fetched one by one shared the same total, so neither a retry nor another endpoint helped.

**Fix.** A larger limit would let a liar fill a node, so it stays. Single receipts are now asked for in parts, and each part's texts are turned into the block's body and dropped before the next.
The body has under a tenth of the text's bytes here, and has the same limit of its own. A reply that is too large is no longer called malformed, and is not asked for again unchanged. If it states its length, it is not read at all.

**Cost.** Where replies state no length, 256 MiB are read in vain for the block's receipts, and again for the first batch of single ones.

**Tests.** `a_block_with_over_256_mib_of_receipts_is_fetched_in_parts`, and `one_receipt_of_over_256_mib_is_not_kept` for the limit that stays.
