# A cluster with a new chain key waits for the stolen key's W

**Found by** an independent test of the fixes to moves, restores and stores, run by a model.

**How it showed.** A stolen key had certified blocks past the true tip. After `restore --chain-key --dispute-resolved`, every question got 503 until the true chain was as long.

**Cause.** A successor waits for all blocks that its predecessor held to be undisputed.

**Fix.** With a new key, it waits only for the checkpoint that the new key has signed.

**Test.** `a_successor_with_a_new_chain_key_does_not_wait_for_blocks_that_only_the_old_key_signed`.
