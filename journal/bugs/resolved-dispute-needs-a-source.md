# A resolved dispute made a restore fetch undisputed blocks

**Found by** a test of the ledger, which stood as a known issue in 0.5.0.

**How it showed.** A segment had blocks 64 to 191, and a dispute began at 128. After `restore --dispute-resolved`, every question got 503 until a source had served blocks 64 to 127 again.

**Cause.** W can stand only between two segments, so the restore gave up the whole segment.

| Option | Against it |
|---|---|
| Let the ledger list part of a segment | Every reader would have to leave out the disputed rest |
| Let `restore` cut the segment | A second way for files to come to exist, with no lease and no commit |
| Put it with what the tip has saved | Backfill reads those once for every 64 blocks, and only after it has tried the endpoints |
| **Keep it aside, and let backfill cut it** | |

**Fix.** The new ledger keeps the segment's files off the log, and its undisputed blocks are pending. A worker reads them there, and commits them like any range, so the ledger checks their checkpoint and their seam.
The old files go once the record has a W above those blocks. Until then a second restore keeps them too.

My first version overlooked that no worker takes a lease before an endpoint has answered.

**Cost.** One more field in the ledger's state. Questions get 503 for as long as it takes to store one segment.

**Tests.** `the_segment_that_a_resolved_dispute_begins_in_is_kept_until_its_undisputed_blocks_are_stored_again`, and with real nodes and no source, `a_restore_finds_the_last_undisputed_checkpoint_within_a_segment`.
