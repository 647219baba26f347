# `backup` fails after a restore, for losses within the restore's own

**Found by** an independent test of the operator's tools, run by a model. The old cluster was killed a few seconds after its last questions, and restored. `backup` then exited 2, and named
a possible loss of the query log for each of the three nodes. All lay within the restore's own loss, for which it should not fail. No marked question was missing.

It showed in both runs with a bucket, and in neither with a folder. **It is open.** The cause is not traced, and no test shows it.
