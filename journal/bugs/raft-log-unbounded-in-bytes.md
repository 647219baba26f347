# The Raft log has no limit in bytes

**Found by** reading the code before 0.5.0.

**How it showed.** Twenty requests of 16 MiB stayed in the log, on disk and in memory. So would 20,000, as when a large list of funds is imported again and again.

**Cause.** Raft takes a snapshot and drops entries by their count alone.

**Fix.** Each member looks at its log once a second. Past 256 MiB it takes a snapshot, and keeps the newest 128 MiB.

**A wrong test.** The first one stopped the member to read its log, and passed without the fix. A lone member's start founds a generation, whose log is new. It now copies the log of a paused member.

**Cost.** A member that was away for more than those 128 MiB needs the snapshot.

**Test.** `a_log_of_few_but_large_requests_is_cut_short`.
