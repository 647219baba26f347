# One hung disk fills the other stores

**Found by** an independent test of the core under faults, run by a model on 0.7.0.

**How it showed.** One node's disk hung for writes. No store deleted a file from then on, so the sound ones filled and W stopped.

**Cause.** By reading, collection and repair each keep a view of the ledger across their calls to the disk. The node's heartbeats report that view, and only its silence lets the reader floor rise past it.

**Fix.** None has been tried.

**Test.** `known_issue_one_nodes_old_view_keeps_every_store_from_deleting`. It shows the leader's part, with no real disk.
