# A node that was told to stop sometimes aborted

**Found by** running the project's tests again and again on a busy machine.

**How it showed.** `a_node_answers_and_stops_although_the_reader_of_its_log_has_gone` once saw its node end by a signal, and not with
status 143. Of 348 nodes that were sent SIGTERM just after their start, one ended with SIGABRT. No data is at risk: a node may be killed at any moment.

**Cause.** `exit` runs the destructors of C libraries while the other threads go on. AWS-LC's free its source of entropy, and a thread
that then begins its first TLS handshake aborts. A return from `main` runs them too, beside whatever a node or a command has left running.

**Wrong guess.** That some thread did not block SIGTERM.

**Fix.** Both ways out end in `_exit`, after the log or standard output has been flushed.

**Cost.** None.

**Test.** `no_destructor_runs_beside_the_threads_of_a_node_or_command_that_ends`.
