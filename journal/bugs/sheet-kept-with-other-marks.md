# A reconciliation signed the marks of another block

**Found by.** An independent test of holdings and the index by account, run by a model.

**How it showed.** One node had reconciled transactions over a wallet's change of fund. It then answered and certified the old owner's books with other warnings than the other nodes did.

**Cause.** The wallet's balances before the change were made with the marks of the later question's bound, and were cached under their own block.

**Fix.** They are made with their own block's marks. The marks now know their block, and the function that fills the cache asserts that it is the key's. [The other caches were read for the same mistake](../keys-of-caches.md).

**Cost.** One more look-up of the marks for each block at which wallets join or leave.

**Test.** `a_reconciliation_has_its_own_blocks_marks_whatever_its_node_was_asked_before`.
