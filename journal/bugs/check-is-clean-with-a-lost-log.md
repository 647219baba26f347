# `check` was clean though part of the query log was gone

**Found by** an independent check that wiped six of 14 disks at once, run by a model. It was documented as a limit.

**How it showed.** `check` listed pieces of the query log in `lost`, and still said `clean` and exited 0. A script that reads only the
exit code took the cluster for whole.

**Cause.** Files that nothing can make again were left out of the verdict on purpose, so that a cluster could be clean once more.

**Fix.** `check` is clean only if no file is lost. A piece whose three copies are all gone cannot be made again, since no other record
of it exists but a backup. It stays listed, and is used again if a disk that has it comes back.

**Cost.** After such a loss `check` fails for good. `beyond_repair` tells these files from those that repair still owes.

**Test.** `a_log_that_lost_every_copy_says_so_and_leaves_no_file_short`.
