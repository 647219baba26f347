# Open transactions can leave a stopping node no time for its query log

**Found by** an independent test of [the orderly stop](orderly-stop-leaves-entries-behind.md), run by a model. It is open, and no fix has been tried.

**How it shows.** Clients went on asking in open PostgreSQL transactions, and the bucket took 100 ms for a request. After SIGTERM the log named a possible loss, and a restore lacked 12 to 16 of 91 answered entries.

**Cause.** Connections may take 25 s of the 28 that a stop has, and the last round then has 1 s. A fix must take time from the questions, or make the stop longer than the 30 s that supervisors usually allow.

**Test.** None.
