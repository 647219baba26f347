# The list of forks called blocks orphaned that were not

**Found by** a model's review of a test that had been loosened. The console's test had seen a rollback begin one block before the fork, and that was put down
to a fork of the chain's own. But the test's chain has `fork_rate = 0`.

**Cause.** A tip owner that is behind stores several blocks in one segment. A fork within it drops the whole segment, and the ledger listed all of its blocks and events as
orphaned. No answer depends on that list.

**Fix.** The owner compares the new branch with the last one that it followed, and names the first orphan in its commit. It stores the blocks below that as a
segment of their own, which gives the ledger their events to subtract. The console's test is strict again.

**What is left.** An owner that has just taken over knows no earlier branch, and still names the segment's first block. Reading the segment's headers would mend
that, but a rollback would then wait for the stores.

**Test.** `a_fork_within_a_segment_is_listed_with_only_its_orphans`.
