# A node that was held down lost its readers' files

**Found by.** An independent test of the fixes to the stores' health, run by a model. The [fix for crash loops](crash-loop-stops-w.md) brought it.

**How it showed.** A query node was restarted five times quickly, and then lasted. A transaction that began in its first 3 s failed 12 s later with "the copy is lost".

**Cause.** Such a node was left out of the reader floor, since each new process begins with an old view. But it takes questions.

**Fix.** Only a process that has not registered is left out.

**Limit.** A question in the quarter of a second before the first heartbeat after that can still lose a file. It gets an error.

**Test.** `the_reader_floor_waits_for_a_node_that_is_held_down_once_its_process_has_registered`.
