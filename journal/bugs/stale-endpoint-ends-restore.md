# One stuck endpoint ended a restore's wait

*Partly reversed: a restore now [reads the old W from the archive](../restore-from-the-archive.md). One that has none waits for every endpoint, with no limit of 60 s.*

**Found by** an independent test of the fixes to ingest, restores and copies, run by a model. No release has that wait.

**How it showed.** One endpoint was quick and stuck at the backup's checkpoint, and the other current and slow. The restored cluster gave a W 256 blocks
below the old one's for 15 s.

**Cause.** The wait ended on any node's finding that some endpoint was not behind the ledger, and the ledger knew only the backup's checkpoint.

**Fix.** While a restore waits for the newest checkpoint, a node reports no finding until each of its endpoints has given one, or it has listened for 60 s
(`ingest/src/source/problems.rs`). Its own pauses do not count. The ledger waits for the finding of every watcher that is up, since their endpoints may differ.

**What it leaves.** W can still go back if every current endpoint is out for that minute, or is known only to nodes that are down, while a stuck one answers.

**Cost.** A dead endpoint delays the end of a restore until 60 s after the nodes' start.

**Tests.** `a_restore_with_no_record_waits_for_every_endpoint` and
`a_ledger_that_went_back_is_restoring_until_w_is_at_a_checkpoint_that_a_node_found_the_newest`.
