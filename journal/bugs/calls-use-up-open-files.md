# Calls between nodes used up the open files, and healthy disks were blamed

**Found by** an independent test of crashes, hangs and leaks, run by a model.

**How it showed.** Five nodes with 1,024 open files each were asked by 300 analysts. Questions failed with "too many open files", and
stores stopped taking writes because their disks were said to fail.

**Cause.** Only clients' sockets had a budget. Each call under way takes a connection, and each runtime kept up to 2,048 idle ones. The
store took any error of a write for the disk's.

**Fix.** Calls share an eighth of the limit, in equal parts for each peer, and wait beyond that. So a node is also called about that
much. Idle connections of other runtimes are closed to make room. Each kind of call has one more place at each peer, since a handler may
make calls of another kind, and a probe must not wait for scans. A call that waits counts as silent only if those ahead get no reply.
The store does not blame its disk for a lack of open files.

The ledger's calls, copies and the streams of wide queries never wait. Their number is bounded by nodes, workers and turns, but not by
the limit on open files.

**Cost.** Under a low limit, questions wait for connections. Under the usual 65,536 there are 8,192 places, which is 81 for each of 100 peers.

**Test.** `calls_beyond_the_limit_wait_for_a_connection`, `connections_that_one_runtime_leaves_idle_give_way_to_those_of_another`,
`a_lack_of_open_files_is_not_the_disks_fault`, and those in `net/src/shares.rs`.
