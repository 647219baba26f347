# A slow node keeps its job of sums, and is sent copies meanwhile

**Found by** [the fourth run at 11 billion events](../where-the-time-goes.md#the-fourth-run).

**How it shows.** One machine lost about 60% of its CPU to its host. It had the last jobs of sums for three minutes, while 94 others were idle, and the last fund got `not_ready` until 476 s.
Its reads from sound stores took 10 to 13 s each. Meanwhile up to 88 nodes moved copies to even out the disks, and it received 100 MB/s of them.

**Cause, by reading the logs.** A lease is kept by any progress, however slow, and nobody runs a job of sums beside its holder. The balancing seems to pick the emptiest store, which the slowest worker is.

**Repeated on one machine.** Eight nodes backfilled 26 million events. A node that is stopped most of the time hardly shows it, since it is as slow to take work as to do it. It shows if the node shares one core with busy loops:
its heartbeats and its requests for leases then run at the usual priority, and its jobs at a low one. Beside two loops, nothing was owed 12.6 s after W, and beside eight 27 and 49 s after.

**Fix.** [An idle worker races the holder, which then rests](../sick-workers.md). Beside eight loops, nothing is now owed 9.8 and 11.5 s after W, with two or three races.
Those are two runs each of release builds, on four cores of a shared machine, and the newer build has other changes too. With the node killed, half as many events took 1.3 s. It has not run again at 11 billion events.

**Tests.** `a_job_whose_holder_hangs_is_done_beside_it_and_the_holder_rests`, and `a_sick_node_holds_up_no_merge` with its neighbours.
