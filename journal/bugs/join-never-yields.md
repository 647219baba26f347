# An abandoned join went on, and kept others' queries waiting

**Found by.** An independent test of overload, run by a model.

**How it showed.** An analyst hung up on a self-join whose condition passed few pairs. Every node computed for the ten minutes that were
watched, and another user's query got no reply. A costly filter went on for 10 s.

**Cause.** A task stops, and gives up its thread, only where it yields. DataFusion yields after 128 batches of output. Such a join has none, and 128
batches of powers take many seconds.

**Fix.** Every step that makes batches yields by the clock. A join with a condition, and any semi-join or anti-join, runs in a task of its own
beside the runtime's threads, and its condition fails once the join's stream is dropped. Exact functions look for a stop too, and long arithmetic does so for each row.

**Wrong guesses.** Failing the condition was not enough: a join that is still wanted also held one of the few threads. Yielding between batches
was not enough for powers, of which one batch took over 2 s.

**Cost.** Each such join costs a task and a change of threads for each batch. It was not measured apart.

**Limit.** One pass of the planner and one search by a regular expression are library calls that cannot be interrupted (K39). Both are bounded
by the limits on a statement's and a value's size. That was not enough, and both were mended later: see [the search](one-search-cannot-be-stopped.md) and [the planner](planning-cannot-be-stopped.md).

**Test.** `work_that_gives_no_rows_stops_when_its_client_has_gone` and `joins_that_pass_no_pair_keep_no_thread_from_another_user`.
