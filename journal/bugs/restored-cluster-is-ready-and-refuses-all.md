# A restored cluster was ready, and refused every question

**Found by** an independent test of 0.3.0, run by a model. Only the name of its finding was kept, so the case here is rebuilt from that.

**How it showed.** A backup with 2,500 questions of 200 KB each was restored. `/readyz` passed, and `select 1` got 503: "fewer than two
nodes wrote the query log in time".

**Cause.** A spool takes no entries until its first collection. After a restore that collection moves the whole log into the store, and
can last longer than the chain takes to come back. `/readyz` did not look at the log.

**Fix.** A node with a spool is ready only if that spool has the position that the ledger gives it, and another node takes entries too.
That also makes a node with a new disk wait until the entries that it had lost a copy of are collected, before the next disk goes.

**Cost.** The restored cluster is ready later, and answers no sooner. A node that is new, or has a new disk, is not ready while the stores are too full for a collection.

**Test.** `a_node_with_a_new_spool_is_ready_only_once_that_has_been_collected`.
