# A copy of a running member had no tally, and passed

**Found by** an independent test of the fixes to ingest, restores and copies, run by a model. No release has the check that it got past.

**How it showed.** `rsync` of a running member mostly misses [the tally](fresh-copy-in-place-passes.md), which is renamed meanwhile. Four such copies were written back in
place within 5 s, and answered without an acknowledged user. The same review noted that `trust-disk` accepted a log that alone had been overwritten.

**Cause.** A folder with no tally counted as an original, since a start removed the tally before it made the next. And only a start read the log's count.

**Fix.** A start keeps the file that it finds, so no crash leaves a folder without. The note of origin says whether there was a tally, once that is durable, and then
a folder that lacks one is a copy. An upgraded folder, or one on which none could be made, has no such note. `trust-disk` reads the log's count from a copy
in memory, so it takes no lock from a member that starts.

**Cost.** `trust-disk` and `resolve-conflict --keep` read the whole log into memory.

**Tests.** `a_copy_of_a_running_member_that_missed_the_tally_is_known` and `a_log_that_alone_is_overwritten_in_place_is_known`.
