# Lists within their limits ended nodes

**Found by** an independent test of the clients under real memory limits, run by a model.

**How it showed.** Nodes of the manual's 1 GiB ended at 7.6 and 11.4 million wallets. Once two voters ended together, and the ledger had no leader.

**Cause.** Every node keeps the lists, and takes [up to three times their stated size](../lists-in-memory.md). The manual allowed nothing for them, and no import asked whether the nodes could hold it.

**Fix.** The manual's sizing has the lists. An import of funds or tokens gets `limit` if any node that is up has too little memory for it, and the message names that node.

**Cost.** One call to each node for an import that takes the lists past 16 MiB. A node that hangs delays it by 5 s.

**Test.** `an_import_is_refused_if_any_node_is_too_small_for_it`.
