# A block with over 256 MiB of receipts stops W

**Found by** an independent test of clients and connectors, run by a model on 0.7.0.

**How it showed.** A valid block on anvil, of 294 million gas, had 266 MiB of receipts. W stood, no gap was listed, and `status` said that the endpoint sent malformed replies.

**Cause.** A reply may have 256 MiB, which was chosen for 60 million gas. Receipts that are fetched one by one share the same total, so neither a retry nor another endpoint helps.

**Fix.** None has been tried.

**Test.** `known_issue_a_block_with_over_256_mib_of_receipts_is_called_malformed`. It shows the limit on one reply.
