# A change that waited in a paused node undid a later one

**Found by** an independent test of a record under faults, run by a model.

**How it showed.** A client sent an import to a paused node, with no `Ledger-Revision`, and gave up without closing its connection. It repeated and
corrected the import elsewhere. The node woke, and the old import was in force again.

**Cause.** Such a change was fenced at the revision that the node confirmed after reading it. I had written that no fix could cover this, and an
independent review disagreed.

**Fix.** It is fenced at the revision that the ledger had when it arrived. Linux says how long a socket's data has waited (`http/arrival.rs`), and every
node remembers when it published each view (`consensus/src/recency.rs`). A node that was behind at that moment would refuse a change for the one
before it, so it asks the leader. Only spans of time pass between them. This also covers a pause after the read, and a wait in the node's queue. That was
[not enough](later-bytes-hide-the-wait.md) for a socket that gets more bytes.

**What it leaves.** A wait before the node's kernel has the request: in a proxy, the network, a TLS handshake or a paused machine. Nothing in such a
request tells it from a new one, so only the header covers it. A later change in the first 0.11 s counts as concurrent, and may come first.

**Cost.** One system call for each request, which is the product's only unsafe code, and at times a call to the leader for each change. A change that arrives while the
whole ledger starts may get 503 once.

**Tests.** `a_change_that_waited_in_a_paused_node_undoes_no_later_one_though_it_names_no_revision`, which fails without the fix, and
`changes_in_turn_on_different_nodes_do_not_hinder_each_other`.
