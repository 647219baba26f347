# A kept ledger gave out file names again

**Found by** an independent check of a record under faults, run by a model.

**How it showed.** After a ledger was kept that had missed a backfill, writes failed with "File exists" and `status` blamed healthy disks. With 250 ranges,
questions got 503 for 141 s, against 11 s with empty stores.

**Cause.** A name begins with its lease's epoch, and the kept ledger counted on from its own last one.

**Fix.** `AcceptLoss` ends every lease, and epochs skip to that moment in milliseconds, as [versions do](lost-versions-numbers.md). That makes all of
the lost ledger's files rubbish at once, so it came together with [taking back its query log](kept-ledger-loses-merged-log.md).

**Cost.** Later epochs have 13 digits, and take six bytes in the ledger.

**What it leaves.** The clock must be later than it was at the loss before. Disks that go back unnoticed skip nothing.

**Test.** `a_lost_ledgers_file_is_in_no_writes_way_and_stays_until_it_has_been_seen`.
