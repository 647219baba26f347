# While the archive took no writes, the spools' files grew without end

**Found by** an independent test of 0.6.0, run by a model, as a lead.

**How it showed.** In 25 minutes each spool had over 3,600 files, and one node's CPU rose from 0.05 to 0.30 cores.

**Cause.** A node checked only that it could read the archive before a round. So every few seconds a round ended all streams, read all spools, and then failed at its first write.

**Fix.** After a failed round, a node makes one small write before it tries the next. The spools still grow by the entries themselves, up to their limit.

**Test.** `an_archive_that_takes_no_writes_ends_no_further_streams`.
