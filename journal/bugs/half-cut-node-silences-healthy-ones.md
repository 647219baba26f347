# A half-cut collector made sound nodes refuse questions

**Found by.** An independent check of a record of clients' requests under cut links, run by a model. The
[fix for a cut link to the leader](cut-from-leader-stops-w.md) brought it.

**How it showed.** The query log's collector reached only one member. Three sound nodes of five gave 503 for half a minute, while `/readyz` passed. On three
nodes, one cut link to the leader made a ready node refuse every question (`cut-node-ready-but-refuses`).

**Cause.** Such a node now stays up, so it stayed the collector, and marked the nodes that it could not reach as silent. A silent spool takes no entries.
Readiness asked only once whether the node's spool had been collected.

**Fix.** A node that reaches the leader only through another member leaves the collection to the next in line. A node is not ready while the last
collection has missed it.

**A second fix.** `log` or `backup` through such a node still collected, and so did a collector that reached the leader and few others. A collector now
reaches a node that is up through a ledger member, if its own link fails or is silent for 100 ms (`query-log/src/relay.rs`).

**Cost.** Beside a node that is cut from the leader, collections are about 15 s apart. Each round begins with one more small call to each node,
and waits 0.4 s longer for one that hangs.

**Tests.** `a_node_that_is_cut_from_the_leader_leaves_the_collection_to_others`, `a_node_is_not_ready_while_the_last_collection_has_missed_it` and
`a_collector_that_reaches_one_other_node_collects_all_through_it_and_silences_none`.
