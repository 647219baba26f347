# A provisional transaction outlived a fork

**Found by.** An independent test of the clients and connectors, run by a model.

**How it showed.** After a fork, the node's other connections no longer had an orphaned transfer. A transaction's new queries still counted it, although the manual promises `40001`. The answers were marked provisional.

**Cause.** A transaction keeps its view for a minute, and meanwhile looked only for a dispute of a certified block. A fork was noticed when the view was taken anew.

**Fix.** Each query compares a provisional block's hash with that in the confirmed view. A branch that is shorter than the block gets `40001` too. A cursor that is already open still runs to its end, as any running query does.

**Cost.** Each later query of a provisional transaction looks up one block's hash.

**Test.** `a_provisional_transaction_ends_once_a_fork_has_replaced_its_block`.
