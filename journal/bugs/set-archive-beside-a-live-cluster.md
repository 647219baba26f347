# `set-archive` left a running cluster on the old copy

**Found by** an independent test of the operator's tools, run by a model.

**How it showed.** It was run before the nodes were stopped, as its own last line suggested. They acknowledged a revocation on the old copy, and a start with empty disks on the new one lost it.

**Cause.** It made no roll call. Having nodes look for the note of a move more often would only have narrowed the time.

**Fix.** It makes the restore's roll call on every copy that it leaves behind, and then compares them again.

**Cost.** A move takes 25 s.

**Test.** `the_archive_of_a_running_cluster_is_not_left_behind`.
