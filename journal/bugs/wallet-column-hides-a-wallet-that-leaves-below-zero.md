# Transactions that name wallets hid a wallet that left below zero

**Found by** an independent test of the clients and of packages, run by a model.

**How it showed.** A wallet paid 400 that it had never received, and left its fund. Books that had 390 agreed under a threshold, and neither the run nor its package warned. With `--sum-wallets` both did.

**Cause.** [The earlier fix](wallet-leaves-below-zero-unseen.md) marked only a fund's sums. A single wallet's balance was judged at the two ends of the period, and a wallet that has left has nothing at the end.

**Fix.** The comparison marks a wallet that joins or leaves in the period with a negative balance. It has those amounts already, so the node and a replay share the rule. Both verifiers take such a mark as attested until a replay.

**Test.** `a_wallet_that_leaves_below_zero_is_warned_of_and_replayed` now also asks with a column of wallets.
