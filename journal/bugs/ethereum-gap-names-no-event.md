# On Ethereum, a gap names no transaction or event

**Found by** a comparison of the promises with the tests on anvil, run by a model.

**How it showed.** Every endpoint dropped one log of block 2. `gaps` listed block 2, with no transaction or event.

**Cause.** The header commits to the receipts by one hash. That shows that a copy is false, and not where.

**Why no fix is possible.** Take two blocks whose receipts are the same, except that one has a further log in its first transaction, and the other in its second. An endpoint drops that log from each.
The two copies are then equal, and so are the blooms if the log is like another of its transaction. Only the roots differ, and to learn the place from a root is to guess the log's 32 bytes of data.

| Option | Why not |
|---|---|
| Holes in `logIndex`, or a receipt's own bloom | They come from the endpoint that has just lied, and nothing checks them until the whole block is right. A gap could then name an event that is there |
| Compare two endpoints' false copies | It shows where they differ, and not which is right, nor what both lack |
| Run the block's transactions | It needs an Ethereum node's machine and the parent's state. Whoever has those has the true receipts, and no gap |

**What is done.** Once a true copy comes, `status` names the event that was false. Events that are lost later are named from the cluster's own records.

**Test.** `false_logs_stop_w_at_their_block_and_are_named_once_a_true_copy_comes`.
