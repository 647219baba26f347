# A cut-off node judged tokens by its old view

**Found by** the project's own checker, whose rule was then loosened to allow it, and by independent tests of the clients and of the
operator's tools, run by a model (`new-token-refused-by-cut-off-node`, `cut-off-node-silences-alerts`).

**How it showed.** A node without a quorum gave its status, metrics and the console's map to a token that had been revoked meanwhile.
It told a new, valid token that it was "unknown or revoked", so `status` exited 2 without trying the other nodes. And its metrics went on
saying that no node was down, which silenced every alert that takes the minimum over nodes.

**Cause.** Status was meant to work "when it is most wanted", so it fell back on the node's last view, for the token as for the figures.

**Fix.** All three start from `status::observer`. If no view is confirmed in 2 s, the reply is a 503 that says why: the conflict, or the
members that are waited for. The command line then asks the next node, which gives a true status in place of an old one. `/metrics`
gives `stalled`, `has_quorum` and `ledger_conflict` and nothing else, because the alerts need them to tell a conflict from an outage.
The checker's rule on revoked tokens is back as it was, and so is the guarantee.

My first plan was a 200 with only `stalled` filled in. That is a revoked token being accepted, which the old rule of the checker
rightly calls a fault, and a program would read the empty fields as a healthy cluster.

**Cost.** Without a quorum there is no list of nodes to look at. Each node's log and its 503 remain.

**Test.** `a_node_without_a_quorum_says_so_and_does_not_answer_from_the_past`, which gets the whole status from 0.3.0.
