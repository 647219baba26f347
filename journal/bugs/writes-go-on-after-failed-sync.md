# A node went on taking copies after its ledger's sync had failed

**Found by** an independent test of the core, run by a model.

**How it showed.** The log's `fdatasync` gave an I/O error, and the member stopped. The node stayed writable, and took 137 copies
on that disk in 5 s. No loss was seen.

**Cause.** The member and the store each kept their own record of a failed sync.

**Fix.** The member notes it for the whole node. The next heartbeat says that the node is not writable, and within half a second
its store refuses writes until a restart. The other way round is unchanged: a store's failed sync does not stop the member, whose
log is synced by itself, since two such stores of three would stop all reads.

**The query log** at first gave up only the file whose sync had failed, went on in a new one on the same disk, and showed nothing. An independent review by a
model held that this broke the promise, and that for the store only the guarantee's wording was at fault: 0.3.0's page on recovery already gave the store and
the member a row each. The spool now takes no line until a restart, and the node no copies. What it has is still collected, and its neighbours log its questions.

**Cost.** A store on another disk than the ledger's takes no copies either until the restart. After failed syncs of the query log on two nodes of three,
questions get 503 until one is restarted.

**Test.** `a_node_is_not_writable_after_a_sync_of_its_ledger_has_failed` and
`a_store_takes_no_copy_after_a_sync_of_its_nodes_ledger_has_failed`, and for the query log
`after_a_failed_sync_a_spool_takes_no_line_and_still_gives_those_that_it_has`.

An independent test of that fix, run by a model, found that a failed sync of the spool's folder during a collection was still ignored. It now counts too:
`after_a_failed_sync_of_its_folder_in_a_collection_a_spool_takes_no_entry_until_a_restart` and `a_failed_sync_counts_too_when_a_lost_folder_is_made_again`.
Both were seen to fail without that. My first form of them did not, since a spool that has just missed a collection takes no entry in any case.
