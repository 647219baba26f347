# Nodes that had given up the store role kept the query log to themselves

**Found by** an independent test of the operator's tools, run by a model.

**How it showed.** An operator added three stores, made the first three nodes plain workers, and then lost the archive. All 20 entries were gone, although their copies lay on the disks of running nodes. `nodes remove` then let those nodes go.

**Cause.** One function answered two questions: who may be given a copy, and who may have one. Both went by today's roles.

**Fix.** Reads, listings and removals now ask every node that is or has been a store. The ledger already keeps a node's capacity across a change of roles, so nothing new is stored.
A former store also hands its copies on as it starts, before it is ready, so that a rolling change of roles leaves no moment at which only former stores have the log.
My first version did that only for a disk that had once been complete. The test's nodes had never finished their first comparison, and handed nothing on. A real disk can be in that state too.

Asking every node would have needed no rule, but a cluster with hundreds of workers would send each a call for every folder.

**Cost.** Each start of a former store lists the log's objects once. Its copies stay on its disk, in the folder `query-log.copies`. While two stores or former stores are down and not removed, a new archive does not count as having the log.

**Tests.** `former_stores_give_a_lost_archive_its_log_back`, `a_former_store_is_removed_only_once_the_stores_have_its_copies`, `a_former_store_hands_its_copies_on_before_it_is_ready`.
