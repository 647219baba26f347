# A killed restore left a cluster that started without its query log

**Found by** an independent test of the operator's tools, run by a model.

**How it showed.** `restore` was killed while it wrote the log. A second run said that the folder held a cluster, which then started with
none of the entries and named no loss.

**Cause.** The log was written last, after the configurations and the founders' marks.

**Fix.** The data folders are written under a temporary name, and renamed once all are whole. The configurations follow them. A second run
removes what the first left unfinished. One that is killed after the renaming leaves whole folders, which a second run names and will not overwrite.

**Test.** `a_restore_that_is_killed_in_the_query_log_leaves_no_node_and_can_be_run_again` has the kernel kill it at a limit of file size, so
that it rests on no timing. It fails on 0.3.0.
