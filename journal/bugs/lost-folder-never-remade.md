# A store that lost its `files` folder took no more copies

**Found by** an independent test of the core, run by a model.

**How it showed.** After the folder was removed under a running store, its disk went from failing to well and back for ever, and
no copy was made again.

**Cause.** Only a start made the folder. The test write goes beside it, and so passed.

**Fix.** Each batch of writes first makes `files` and `sums` again if they are absent, and syncs that. If the folder above them
has gone too, the disk may be unmounted, so it stays listed as failing.

**Cost.** Two look-ups of a path for each batch.

**Test.** `a_store_that_loses_its_folders_makes_them_again`.
