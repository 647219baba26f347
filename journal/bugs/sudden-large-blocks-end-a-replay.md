# Large blocks after quiet ones ended a replay

**Found by** an independent test of clients and connectors, run by a model on 0.7.0.

**How it showed.** `verify --replay` failed with "sends malformed replies" at 70 blocks in a row with 4.2 MB of logs each. The cluster had indexed them.

**Cause.** Quiet blocks grow a batch to 64 blocks, whose receipts then pass [the limit of 256 MiB](large-receipts-stop-w.md). Each attempt begins its range again, so the same quiet blocks grow the batch again.

**Fix.** If a batch is too large, the client gives the first eighth of its blocks, and its caller asks for the rest. Joining the parts in the client was rejected, since a liar could then have it hold 64 blocks of the largest size.
The next batch is also sized by the blocks' bytes. It went only by the number of logs, and these blocks have three.

**Test.** `a_batch_that_large_blocks_overfill_gives_its_first_blocks`.
