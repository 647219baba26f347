# A node whose configuration named no present member never came back

**Found by** an independent test of the operator's tools, run by a model.

**How it showed.** After all the first members had been replaced, a node that was given a new disk never joined, and said that too
few members were up.

**Cause.** An empty node knows only the addresses in its configuration, and nobody told it of others. A node without the ledger
role was as lost after any restart.

**Fix.** Every second, the leader tells the nodes that are listed as down where it is. A starting member announces itself to that
address too. The restart rule is the same: it goes by the members in the best log that it hears of.

**Cost.** One small call a second to each node that is down. A node at an address that the ledger does not list, with no log of
its own, still needs a present member in its configuration.

**Test.** `a_node_with_a_new_disk_is_found_although_it_is_configured_with_no_present_member`.
