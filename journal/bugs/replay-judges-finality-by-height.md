# A replay called a block finalized by its height alone

**Found by** looking for [the signer's mistake](the-signer-signed-an-orphan.md) elsewhere.

**How it showed.** Behind a load balancer, one node could give the finalized height and another the blocks of a fork. `verify` then said that the reader need not trust the signer.

**Fix.** The replay asks the signer's own code whether parent hashes lead from the finalized block to the certified one.

**Cost.** Up to 4,096 more calls at the end of a replay. If they fail, the verdict only leaves that sentence out.

**Test.** `a_block_is_not_called_finalized_if_the_endpoints_finalized_block_is_of_another_history`, which fails without the fix.
