# One hung disk fills the other stores

**Found by** an independent test of the core under faults, run by a model on 0.7.0.

**How it showed.** One node's disk hung for writes. No store deleted a file from then on, so the sound ones filled and W stopped.

**Cause.** By reading, collection and repair each keep a view of the ledger across their calls to the disk. The node's heartbeats report that view, and only its silence lets the reader floor rise past it.

**Fix.** No view counts for ever. The leader remembers which revision the ledger had at each time. A view on a node whose disk takes no writes counts for 30 s after a newer one was made, as a dead node's does.
On any other node it counts for 15 minutes, or for as long as the node has a job's lease. Newer views on the same node still count, so its short questions are safe.

Having the collector and repair drop their views would have mended two holders. A query, a merge and ingest hold views across calls to the disk too, so the bound is at the one place where they all meet.

**Cost.** On a node whose disk is full or has failed, a query of over 30 s can fail if its files are replaced meanwhile.

**Tests.** `an_old_view_on_a_node_whose_disk_hangs_holds_files_back_no_longer_than_a_dead_nodes` and `an_old_view_on_a_sound_node_outlasts_the_longest_query_and_does_not_count_for_ever`. They show the leader's part, with no real disk.

## A second find

An independent test of the fix, run by a model, hung the disk of a store that was being drained, and of a node with no store. Neither gets a timed write, so both still said that they took writes, and their views counted for 15 minutes or more.
A node now also says that it takes no writes while the disk of its ledger or its query log hangs. The test is `a_node_with_any_hung_disk_says_that_it_takes_no_writes`.
