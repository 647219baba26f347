# Tests kept a member's log that need not have had their last write

**Found by** running the project's tests again and again on a busy machine, with file operations delayed at random.

**How it showed.** Once in over 30 runs, `a_restarted_node_stops_a_ledger_that_has_gone_back_until_an_operator_keeps_that` lacked a mark at its end.

**Cause.** This was read from the test, and not traced in the failed run. A write through member 0 is acknowledged once any majority has it. The test then
stopped the cluster, kept member 0's log and discarded the others, which loses the write if member 0 was slowest. Three tests in `conflicts.rs` assumed the same.

**Fix.** Each waits until the write is in the log that it will keep or read. No assertion was changed.

**Cost.** None.
