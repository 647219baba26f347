# A failed sync beside the log was only logged

**Found by** an independent test of the record, copies and the query log, run by a model. It showed no loss.

**How it showed.** Syncs of a member's folder failed for 12 s. The member went on writing, and `status` had no problem.

**Cause.** Every error in renewing [the anchor](copies-pass-for-originals.md) was taken as harmless. But that sync also serves the folder's other files.

**Fix.** A failed sync there stops the member until its node is restarted, as one of its log does.

**Test.** `a_failed_sync_beside_the_log_stops_a_member_too`.
