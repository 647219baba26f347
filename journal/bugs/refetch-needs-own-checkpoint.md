# Lost blocks that had settled under a later checkpoint were never fetched again

**Found by** an independent test of the core, run by a model.

**How it showed.** One checkpoint was served with a bad signature, so its 64 blocks settled under the next. When their copies were lost,
they stayed lost, although the endpoint served them.

**Cause.** Restoring used backfill's fetch, which takes blocks only under their own checkpoint.

**Fix.** If the ledger never had that checkpoint, the headers are linked down from the ledger's hash of the segment's last block. The
commit checks, as for any rewrite, that the blocks are the same. Segments whose records hold checkpoints still wait for those.

**Cost.** None.

**Test.** `lost_blocks_that_settled_under_a_later_checkpoint_are_fetched_again`.
