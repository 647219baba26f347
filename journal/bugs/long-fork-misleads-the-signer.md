# A long fork behind a load balancer misled the signer

**Found by** reasoning about [the fix for a signed orphan](the-signer-signed-an-orphan.md).

**Cause.** An old checkpoint was linked only to the block 4,096 above it. If a node on an abandoned fork served that block, the signer asked for each lower one again until it got the fork's. It so passed over the other node's contradictions.

**Fix.** If any of the 64 blocks at the top is contradicted, the distance is doubled, up to the finalized block (`signer/witness.rs`). That costs nothing while the endpoint has one history.

**What stays open.** A balancer may send the call for the finalized block to one node, and every call for old blocks to one that has followed a fork for over 4,096 blocks. Only reading every header would show that,
which on mainnet takes hours or days at each start of the signer. A quorum of independent endpoints outvotes such a one. A replay's word on finality has the same limit.

**Tests.** `an_old_block_of_a_long_fork_behind_one_endpoint_is_not_signed`, which fails without the fix, and `outside_the_fault_model_a_long_fork_is_signed_if_the_endpoint_serves_nothing_else_there`.
