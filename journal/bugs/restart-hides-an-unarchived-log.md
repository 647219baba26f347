# After a restart, `status` vouched for a query log that was only in the spools

**Found by** an independent test that followed only the manual, run by a model.

**How it showed.** Questions were answered while the archive was away for over a minute. The nodes restarted with the archive back, and `status --check` passed before their first round. The disks were given up then, and the restored log lacked those questions.

**Cause.** The only sign of a backlog was a problem that a node set after a failed round, in memory. A restart cleared it, and a round that was merely slow never set it.

**Fix.** `status` asks every running spool whether it has a copy or a mark of a stream that is over a minute old, and that no round has taken over. It also reads the last round, whose accounts show lines that are only on holders which are down.

We first thought of doubting the log after every start, until the first round. That would have missed slow rounds and absent holders.

**Cost.** Each `status` makes a small call to each node with a spool, and reads a round and its slot where it only looked for the round. A node that does not answer in two seconds is passed over, since others know of its streams.

**Test.** `an_entry_that_is_overdue_in_the_archive_is_seen_after_a_restart_and_a_new_one_is_no_fault`, `an_entry_stays_overdue_while_all_of_its_holders_are_down`.
