# A log line that could not be written ended its task, and nobody noticed

**Found by** an independent test of a node's threads, logs and clock, run by a model.

**How it showed.** The nodes logged into pipes whose reader went away. Then one node was killed. The tip never had an owner again, while
`/readyz` said 200 and `status` named no problem.

**Cause.** Each task wrote its own lines to standard error. When that failed, the logging library complained on standard error, which
panics. A full pipe blocked the task's thread instead. And no one looked at how a background task had ended, except for those of ingest.

**Fix.** Lines and panics go into a queue of 4 MiB, which one thread writes out. What does not fit or cannot be written is counted, and
the count is logged later. A process that ends waits up to 2 s for that thread, and logs a signal that ends it.

Lasting tasks run under `net::supervisor`. My first plan was to end the process whenever one stops. But a block or an import that makes a
worker panic would then end every worker at every start, and take the reads with it. So tasks that work on such input are restarted after
2 s and named in `status`. The ledger's, the store's own and the threads that guard memory and write the query log end the process.

A node once ended with no known cause in a test of upgrades. A panic in a log line could do that, but nothing shows that it did.

**Cost.** Lines that still wait when a process is killed with `SIGKILL` are lost.

**Test.** `a_node_answers_and_stops_although_the_reader_of_its_log_has_gone`, `a_node_answers_and_stops_although_its_log_is_a_full_pipe`,
`lines_that_nobody_reads_are_dropped_whole_and_counted`, `an_import_is_indexed_although_its_worker_panics`, and those in
`net/src/supervisor.rs`. No test makes a vital task of a real node stop.
