# Two kinds of copy passed for the original

**Found by** an independent test of the fixes to the ledger's members, run by a model.

**How it showed.** Four of five folders were restored and went on without the fifth, so a revoked token worked. The copies had been taken
under 0.3.0, or were put back by `rsync --inplace`.

**Cause.** A folder of 0.3.0 has no note of its origin, and was adopted. And rsync kept the log's inode and skipped the anchor, which never changed.

**Fix.** A member replaces its anchor at each start and every 5 s, so an older note names a file that has gone. Two names take turns, so
that a power cut leaves a true note. A folder of an earlier format is a copy if its log was last written before it was 0.25 s old: a copy
that keeps times is even written before its birth. To doubt every folder with no note would stop an upgrade with one member dead.
The first limit was 1 s, which took the folders of a cluster that had run for a second for copies.

**What stays open.** A copy that is written back in place passes if it is from 0.3.0. ([Others no longer do](fresh-copy-in-place-passes.md).)
So does a copy from 0.3.0 whose log took over 0.25 s to copy without its times, or that is on a file system with no times of birth.
These are as safe as [images of whole disks](older-copies-go-on-alone.md).

**Cost.** Four small syncs at each start, and every 5 s. Several folders that are copied to new disks for an upgrade need every member at that start.

**Tests.** `consensus/tests/cluster/copies.rs`.
