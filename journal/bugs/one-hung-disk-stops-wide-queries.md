# One store's hung disk stopped wide queries on healthy nodes

**Found by.** An independent test of SQL and the clients, run by a model.

**How it showed.** With the file system of one store of four frozen, a large `GROUP BY` that was asked of another node ran into its limit of
ten minutes. With that store paused altogether, it took under 2 s.

**Cause.** A spill has no deadline, and a node sent `Working` on a timer, whether or not its parts moved. The stuck parts also kept their
turns, so later tasks on that node waited behind them.

**Fix.** Each step on a spill file is noted while it lasts: creating, opening, writing, reading and deleting. While one is overdue, after 10
s and a second for each 50 MiB, the node's tasks report it as lost in place of `Working`, and are run elsewhere. Wide queries have a low
priority, so time alone would blame the disk on a busy machine. Linux is therefore asked for the threads' states, and the disk is not blamed
while an overdue one could run. A scan's reads needed no change: the store already tries another copy after a silence, and gives each a
deadline.

**Limit.** A disk that is slow, but ends each step in time, is still waited for. The stuck threads, and their memory, are freed only when
the disk answers.

**Cost.** The first query to meet the disk takes about 10 s longer. Each step takes a short lock twice.

**Test.** `the_parts_of_a_store_that_is_stuck_in_its_disk_go_to_the_others`,
`a_file_that_does_not_open_counts_as_a_hung_disk_until_it_does`, `a_disk_hangs_only_while_a_step_sleeps_past_its_deadline` and
`a_thread_that_could_run_is_not_stuck_in_the_disk`.
