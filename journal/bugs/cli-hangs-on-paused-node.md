# The command waited for ever for a node that was paused during its reply

**Found by.** An independent test of the clients, run by a model.

**How it showed.** 75 s after its node was paused, an export still waited, with no mark in the file and nothing on standard error.

**Cause.** The command watched its node's health only until the response's headers came.

**Fix.** It watches until the last byte. A reply that is printed whole is read whole within the attempt, so the next node is asked. An export
that has begun ends with `INCOMPLETE_EXPORT` and exit code 2.

**Cost.** None known.

**Test.** `an_export_whose_node_is_paused_halfway_ends_as_incomplete` and `a_table_whose_node_is_paused_halfway_is_asked_of_the_next`.
