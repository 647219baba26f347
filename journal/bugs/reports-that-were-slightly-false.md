# Four reports were false in small ways

**Found by** the simulation of ingest, tests of full stores and a reading of `status`, all run by a model. No answer rested on any of them.

## Blocks below a fork were listed as orphaned

**Cause.** A rollback takes whole segments. The tip's owner found the first orphan within one from the branch that it had last followed, and a new owner has none.

**Options.** The ledger could keep the hash of each unsettled block. But the segment has them.
The first try used the read that salvages its true blocks, and the test still failed: that read passes over holders that have just restarted, and still count as down.

**Fix.** Every owner compares the segment's records with its branch, and remembers none.

**Cost.** A rollback waits for that read, for 1 s at most. If it fails, the whole segment is listed.

**Test.** `a_fork_that_outlasts_the_tips_owner_is_listed_with_only_its_orphans`.

## A full store logged a copy that it had evicted as damaged

**Cause.** A full store deletes an evicted copy without waiting for readers, who go on to the bucket. The disk logged their failed read, and only the collector knew that the copy was no longer listed.
Each such read also brought the next sweep of the whole disk forward.

**Fix.** The collector logs the damage, and only of a copy that is listed. **Cost.** The warning comes at its next round. Whether this explains the warnings once seen on 0.2.0 is not known.

**Test.** `a_read_of_an_absent_copy_is_taken_for_damage_only_while_the_copy_is_listed`.

## `status` showed no lag if all endpoints were equally late

**Cause.** The settled tip is the endpoints' word. Endpoints that are all late serve just what a chain that has stopped would, so the true lag in blocks cannot be known.

**Options.** Calling the lag unknown once W is older than some limit would be wrong for every development chain, and for a node whose clock is wrong.

**Fix.** The command and the console say whose tip it is, and give W's age beside the lag. The alert `SourceIsStale` already went by that age. `lag_blocks` is unchanged.

**Test.** `the_age_of_w_shows_that_every_endpoint_is_late`.

## Open: a block that only some workers can fetch is a gap for a while

A worker lists a block once its own endpoints have failed. The others then take turns of 3 s at it, and the one that can fetch it clears the gap.
Until then the block is truly missing and W waits for it. What is false is the note's "no endpoint", which speaks only for the worker that wrote it.

| Option | Why not |
|---|---|
| List a gap only after every worker's turn | Every true gap would be late by 3 s for each worker, while W stood with no reason given |
| Wait only for workers with other `sources` | The ledger does not know them, and equal lists can differ in reach |
| Ask the other workers for the block directly | It would work, but workers have no calls between them, and the simulation has no network for any. Not tried |

**Test.** `known_issue_a_block_that_only_another_worker_can_fetch_is_listed_for_a_while`.
