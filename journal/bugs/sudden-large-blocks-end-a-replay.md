# Large blocks after quiet ones end a replay

**Found by** an independent test of clients and connectors, run by a model on 0.7.0.

**How it showed.** `verify --replay` failed with "sends malformed replies" at 70 blocks in a row with 4.2 MB of logs each. The cluster had indexed them.

**Cause.** Quiet blocks grow a batch to 64 blocks, whose receipts then pass [the limit of 256 MiB](large-receipts-stop-w.md). Each attempt begins its range again, so the same quiet blocks grow the batch again.

**Fix.** None has been tried.

**Test.** `known_issue_quiet_blocks_grow_a_batch_that_large_ones_overfill`. It shows one attempt's reads.
