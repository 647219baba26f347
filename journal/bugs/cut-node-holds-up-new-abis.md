# A node that was cut from the bucket held up new ABIs

**Found by** an independent test of 0.7.0's core under faults, run by a model.

**How it showed.** One node of five could not reach the bucket. A new ABI, and so `period close`, waited for 67 s to over 150 s, where it needs 8 s.

**Cause.** The node kept the lease of each decoding through six attempts of 10 s at the archive. Others stood in after 5 s and did the work, but could not get the lease. The node then took the job again.

**Fix.** [Another worker races the holder, which then rests](../sick-workers.md). The script now closes the period after 14 s, on a debug build.

**Test.** `a_sick_node_holds_up_no_decoding`, with a holder that hangs, crawls, fails or panics. Its neighbours do the same for compaction, first runs and merges.
