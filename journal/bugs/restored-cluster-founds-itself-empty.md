# A restored cluster that lost its archive before it started had no registers, and said nothing

**Found by** a second independent test of the operator's tools, run by a model.

**How it showed.** The nodes said that the archive was gone, and `set-archive` made a new one. The cluster came up with its users and lists. Every check passed, IDs began again at 1, and the next backup would have replaced the last file with the registers.

**Cause.** The founders fall back on their file when the record is empty, and that file did not mention the registers.

**Fix.** It lists their parts, with no files. So the registers are refused as lost, `status --check` fails, no ID is used again, and `backup` leaves the older file alone. `restore --accept-loss` then brings them back from that.
We did not have `set-archive` refuse. It sees only the operator's copy of the nodes' folders, which looks unstarted for good once they have been handed out. Nor can the file hold the registers, which may be 256 GiB.

**Cost.** None.

**Test.** `a_restored_cluster_that_loses_its_archive_before_it_starts_says_that_its_registers_are_lost`.
