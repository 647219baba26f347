# A node took its own receipt for another's

**Found by** an independent test of host names and proxies, run by a model.

**How it showed.** One node's hosts file gave its own address for a neighbour's name, as on a cloned machine. It answered 40 questions
and lost its disk. All 40 were missing from the query log, and `losses` was empty.

**Cause.** Every node's certificate has the same name, so TLS does not say who answered, and a call did not say whom it was for. The
node wrote both copies of each entry to its own spool. A collection could likewise list the wrong spool, and `check`, repair and the
stages of a query could reach the wrong node.

**Fix.** A call carries the name of its node, and the server of any other node turns it away before a handler sees it. The caller
treats that node as unreachable, with the name of the one that it reached, and so tries the next. The ledger's calls keep a bare
address: Raft's name a member's ID, the replies to announcements and to reads say who gave them, and any member may answer the rest.

A first version gave the error of a call that is not understood. A wide query fails on that error, where it moves on from a node that is
unreachable.

**Cost.** A few bytes in each call. The protocol between nodes is now `ledgerproof/3`, so these nodes and 0.3.0's do not connect.

**Tests.** `no_kind_of_call_is_handled_by_another_node_than_it_names` and
`a_node_that_reaches_itself_at_another_address_is_no_second_copy`.
