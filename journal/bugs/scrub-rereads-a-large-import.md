# The leader read a large import again each second

**Found by** an independent test, run by a model, from the code and before any release had it.

**How it showed.** After an import of under 3 MiB, an idle leader read 11.8 MiB from the archive in about six seconds. It would have gone on until the next snapshot, which an idle ledger never makes.

**Cause.** The scrub was paced by the number of entries, whatever their size.

**Fix.** After each batch it pauses, to average 256 KiB a second. It still looks at the last entry each second. The price is that damage to an older entry is found later: up to about four minutes for each 64 MiB since the snapshot.

**Tests.** `the_leader_does_not_read_a_large_entry_again_each_second`.
